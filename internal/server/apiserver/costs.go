package apiserver

import (
	"korvane.example/korvane/api"
	"korvane.example/korvane/protocol"
)

// This file has all that the scheduler knows of the kinds of call. The tables in internal/COSTS.md are generated from it: go run ./test/manual.

// A Class is work that takes turns on the processor with work of the same class. What may wait for one
// thing while it has a core is in another class than what may not, so that it cannot hold that up.
type Class int

// The classes, in the order in which they get a core that comes free, when they have equally many.
const (
	ServingTerms Class = iota
	Checking
	Decoding
	Reading
	Paging
	Indexing
	Recalling
	RecallingTerms
	Answering
	Greeting
	classCount
)

var classes = [classCount]struct {
	work string
	// share is the most that it may have of the cores. It can always have one.
	share float64
	// settles says that a cycle may be waiting for it. It then waits for no other class.
	settles bool
	// reads says that it comes out of the readers' share, and all but stops while a cycle settles.
	reads bool
}{
	ServingTerms:   {work: "encoding a cycle's terms for other authorities", share: 0.25, settles: true},
	Checking:       {work: "checking the signatures of members' rows and peers' batches", share: 1},
	Decoding:       {work: "decoding requests of over 32 KiB", share: 0.5},
	Reading:        {work: "reading a state machine, and making proofs", share: 0.5, reads: true},
	Paging:         {work: "reading pages of feeds and statements", share: 0.25, reads: true},
	Indexing:       {work: "indexing cycles for feeds", share: 0.25, reads: true},
	Recalling:      {work: "reading archived days for members", reads: true},
	RecallingTerms: {work: "reading archived cycles for other authorities", settles: true},
	Answering:      {work: "TLS, HTTP and encoding for members' reads", share: 0.25, reads: true},
	Greeting:       {work: "handshakes, and calls without an auth token", share: 0.125, reads: true},
}

// A Room bounds the rows that calls of some kinds have in progress at one process. Calls that
// may wait for different things have different rooms, so that those which are stuck keep no others out.
type Room int

// The rooms.
const (
	Obligations Room = iota
	BondRequests
	CashRequests
	MixedRequests
	Transactions
	Mandates
	Seals
	Journals
	Ballots
	Reads
	Proofs
	Feeds
	Waits
	Overruns
	Funding
	Relays
	Positions
	Statements
	Holders
	Verdicts
	AuditLogCalls
	Overviews
	WatcherReads
	roomCount
)

// An audience is who may enter a room. Others are refused before they take any of it.
type audience int

const (
	anybody   audience = iota // with a good auth token
	operators                 // of the authorities
	stewards                  // who run the node's group: operators, or a ledger's issuer
	watcher                   // who has the node's own watch key
)

// endless is far more rows than all the calls for which a node has memory can have together.
const endless = 1 << 29

var rooms = [roomCount]struct {
	// calls names those that enter, with the rows for which one counts if that is more than minCost.
	calls string
	// size is for all callers together, and share for one.
	size, share int
	audience    audience
	// ofLog says that it shrinks while its log lags. Any other room bounds only memory.
	ofLog bool
	// ofStreams says that its calls last as long as their callers like.
	ofStreams bool
}{
	Obligations: {calls: "`Submit`: its rows", ofLog: true},
	// These rows go through a log, where a cut or a lock queues behind them. So those of one log come to about a block.
	BondRequests:  {calls: "`Reserve` of bonds, until TitleNet answers", size: 4 << 10, share: 2 * api.MaxRequests, ofLog: true},
	CashRequests:  {calls: "`Reserve` of cash, until ReserveLedger answers", size: 4 << 10, share: 2 * api.MaxRequests, ofLog: true},
	MixedRequests: {calls: "`Reserve` of both, until both answer", size: 4 << 10, share: 2 * api.MaxRequests, ofLog: true},
	Transactions:  {calls: "`PlaceOrders`: its transactions, or an eighth of its postings", size: 8 << 10, share: 2 * api.MaxRequests, ofLog: true},
	Mandates:      {calls: "`SubmitMandates`: its mandates", size: 32 << 10, share: 2 * api.MaxRequests},
	Seals:         {calls: "`SubmitSeal`, `GetSeal`, `KeepRecords` of up to 16 KiB", size: 64 << 10, share: 256},
	Journals:      {calls: "a longer `KeepRecords`: one for each 4 KiB; `GetRecords`: 256", size: 32 << 10, share: 2 << 10},
	Ballots:       {calls: "`CastBallot`, `GetMotions`", size: 1 << 10, share: 128, audience: operators},

	Reads: {
		calls: "`GetStatus`, `GetSides`, `GetVetoes`: their rows; `FindModifications`: 16 for each; `GetCycle`, `GetReservation`: 256; `ListSides`: 1,024; `ListReservations`, `GetMandates`: 4,096",
		size:  128 << 10, share: 32 << 10,
	},
	// Each of these may hold a whole batch in memory, and hash it.
	Proofs:        {calls: "`GetOutcomeProof`, `GetRowProof`, `GetCommitProof`: 4,096", size: 32 * api.MaxRows, share: 4 * api.MaxRows},
	Feeds:         {calls: "`GetOutcomes`, `GetUnsettled`, `GetLastBatch`, `GetEvents`", size: 64 << 10, share: 128},
	Waits:         {calls: "`AwaitEvents`, `AwaitCredits`; when it is full, the member with the most loses its oldest", size: 32 << 10, share: 1 << 10, ofStreams: true},
	Overruns:      {calls: "`GetOverruns`", size: 4 << 10, share: 32},
	Funding:       {calls: "`GetFunding`", size: 8 << 10, share: 64},
	Relays:        {calls: "a read about one shard that is passed on to a worker", size: 16 << 10, share: 256},
	Positions:     {calls: "`GetPositions`: one for each 64 assets; `GetOrders`: its ids", size: 16 << 10, share: 1 << 10},
	Statements:    {calls: "`GetMovements`, `GetCredits`, `GetBalances`, `GetFinality`", size: 4 << 10, share: 32},
	Holders:       {calls: "`GetHolders`", size: 64, share: 64, audience: stewards},
	Verdicts:      {calls: "`WatchVerdicts`; when it is full, the member with the most streams loses its oldest", size: 32 << 10, share: 512, ofStreams: true},
	AuditLogCalls: {calls: "`SignTape`, `ReadTape`", size: 2 * protocol.Authorities * 64, share: 64, audience: stewards},
	Overviews:     {calls: "`GetOverview`", size: 256, share: 128, audience: watcher},
	WatcherReads:  {calls: "`ListTimelines`, `GetExposure`, `ListShortfalls`, `FindObligation`", size: 64, share: 32, audience: watcher},
}

// bounds returns the room's bounds in a process whose callers share so many cores.
func (room Room) bounds(cores int) bounds {
	switch r := rooms[room]; {
	case room == Obligations:
		return submitBounds(cores)
	case r.ofLog:
		return logBounds(r.size, r.share)
	case r.ofStreams:
		return memoryBounds(endless, r.share)
	default:
		return memoryBounds(r.size, r.share)
	}
}
