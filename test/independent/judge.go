package main

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	pb "korvane.example/korvane/api/korvane/v1"
)

// A judge holds a record against the promises. It knows nothing of the load but what the record says.
//
// The record has no answer of a Byzantine node, so every answer of every single node must be true, though it may lag. The judge works out
// what is true from the proofs and the final reads, and then holds all the other answers against that.
type judge struct {
	report
	net     *network
	entries []*entry
	quiet   int64 // from when reads are final, or 0 if the run never came to rest

	// awaiting has the tries that may have been spared for a queue's sake, and whether each certainly was.
	awaiting map[turn]bool
	// slew is how far the host's clock was corrected during the run.
	slew time.Duration
	// closed and committed say when any node first showed each cycle so.
	closed, committed []mark
	// pauses are the halts, and backlogs what authorities showed to be waiting for earlier cycles.
	pauses, backlogs []pause

	corrupted    map[string]int64 // when each node was first made Byzantine
	statements   map[slot]attestation
	certified    map[hash]pb.Verdict
	provedAtRest map[hash]bool
	trades       map[identity]*trade
	cycles       []*cycleFacts // from 1
	transactions map[hash]*outcome
	requests     map[hash]*outcome
	holds        map[usedID]*hold
	books        map[account]*book
	envelopes    map[*pb.Obligation]envelope
	grants       map[mandateID][]*grant // those that were in force, in order
	// overWhenSaved has the parties whose own mandates a trade can have been over, at its place in the log.
	overWhenSaved map[partyTo]bool
	// roomLeft has the least room that it can have left otherwise, under each mandate that it can have met.
	roomLeft        map[partyTo][]exposure
	rows            map[partyTo]uint64 // in the parties' feeds
	sides           map[sideID]*sideFacts
	sidesByIdentity map[identity][]*sideFacts
	sideChecks      []func()
	requested       map[requestID]int64 // when each request to cancel was first sent
	modified        map[version]acknowledgement
	provisos        map[identity][]*proviso
	relisted        map[turn]bool
}

func judgeRecord(n *network, entries []*entry) *report {
	j := &judge{
		net: n, entries: entries, statements: map[slot]attestation{}, certified: map[hash]pb.Verdict{}, provedAtRest: map[hash]bool{},
		trades: map[identity]*trade{}, holds: map[usedID]*hold{}, books: map[account]*book{},
	}
	j.history()
	j.notes()
	j.sightings()
	scenes := j.notesOf(noteScene)
	// The other rules take it that cut-offs rise, and that a second lasts a second.
	if len(scenes) == 0 || scenes[0].Text != days {
		j.configVersionsShown()
		j.duringHalts()
		j.calls()
		j.leftovers()
		j.disturbances()
	}
	if len(scenes) > 0 {
		j.judgeClerks()
		return &j.report
	}
	j.amendmentPaths()
	j.mandates()
	j.openBundles()
	j.collectSides()
	j.submissions()
	j.divideTrades()
	j.motions()
	j.transactionsAndRequests()
	j.certificates()
	j.intakeUnderStress()
	j.afterForgetting()
	j.readiness()
	j.keptBlocks()
	j.recovery()
	if j.quiet != 0 {
		j.pairs()
		j.sideStatuses()
	}
	// The rest needs to know how everything ended.
	if !j.beyondBudget() && j.hold(locksHold, "the run comes to rest", j.quiet != 0, "the rules that need the final state were not applied") &&
		j.attempts() && j.verdicts() && j.statuses() && j.reservations() {
		j.netting()
		j.briefsPromises()
		j.keepBooks()
		j.positions()
		j.supply()
		j.refusals()
		j.excluded()
		j.barredRows()
		j.refusedReservations()
		j.relistings()
		j.feeds()
		j.points()
		j.fundingSums()
		j.exceptionFeeds()
		j.mandateLimits()
		j.allowances()
		j.queues()
		j.waitsForRoom()
		j.aborts()
		j.timeToFund()
		j.overruns(j.byFeed())
		j.venueLimits()
		j.mandateLists()
		j.accountStatements()
		j.runningBalances()
		j.quotas()
		j.nettingCosts()
		j.values()
		j.shapedEndings()
		j.kindEndings()
		j.accountEndings()
		j.proofs()
		j.commitProofs()
		j.audited()
	}
	saved := 0
	for range j.obligations() {
		saved++
	}
	j.heading += fmt.Sprintf("\n%d obligations acknowledged, %d ledger transactions, %d reservation requests, %d cycles, %d amendments, %d handovers.",
		saved, len(j.transactions), len(j.requests), max(0, len(j.cycles)-1), j.net.latest().number, j.net.epoch())
	return &j.report
}

// An exchange is an entry with its messages. The response is nil if none came.
type exchange[Q, R proto.Message] struct {
	*entry
	q Q
	r R
}

// sent yields the exchanges of one kind of call, and answered those that have a response.
func sent[Q, R proto.Message](j *judge) iter.Seq[exchange[Q, R]] {
	return func(yield func(exchange[Q, R]) bool) {
		for _, e := range j.entries {
			if q, ok := e.request.(Q); ok {
				r, _ := e.response.(R)
				if !yield(exchange[Q, R]{e, q, r}) {
					return
				}
			}
		}
	}
}

func answered[Q, R proto.Message](j *judge) iter.Seq[exchange[Q, R]] {
	return func(yield func(exchange[Q, R]) bool) {
		for x := range sent[Q, R](j) {
			if x.response != nil && !yield(x) {
				return
			}
		}
	}
}

func (j *judge) notesOf(kind string) (notes []*entry) {
	for _, e := range j.entries {
		if e.Kind == kind {
			notes = append(notes, e)
		}
	}
	return notes
}

// beyondBudget reports whether the run ended with a group that stood still, as it may when it has lost too many disks.
func (j *judge) beyondBudget() bool { return len(j.notesOf(noteBeyondBudget)) > 0 }

// atRest reports whether a call is one of the final reads.
func (j *judge) atRest(e *entry) bool { return j.quiet != 0 && e.Sent > j.quiet }

func (j *judge) notes() {
	for _, e := range j.notesOf(noteQuiet) {
		j.quiet = e.Got
	}
	for _, e := range j.notesOf(noteSlew) {
		j.slew, _ = time.ParseDuration(e.Text) // A note that does not parse excuses nothing.
	}
	j.corrupted = map[string]int64{}
	for _, e := range j.notesOf(noteFault) {
		for _, node := range e.Nodes {
			if e.Text == "corrupt" && j.corrupted[nodeName(node)] == 0 {
				j.corrupted[nodeName(node)] = e.Got
			}
		}
	}
	for _, e := range j.notesOf(noteStall) {
		j.hold(locksHold, "with every fault undone, the network goes on", false, "gave up waiting for", e.Text, "at", e.Got)
		j.quiet = 0
	}
	j.saw(catchesUp, "a group that had lost too many disks, and stood still", j.beyondBudget())
	crashes := j.notesOf(noteCrash)
	for node := range nodeCount {
		i := slices.IndexFunc(crashes, func(e *entry) bool { return e.Node == node })
		text := ""
		if i >= 0 {
			text = crashes[i].Text
		}
		j.hold(staysUp, "a node ends only when it is killed, or to repair damage that was really done", i < 0, text)
	}
	span := time.Duration(j.entries[len(j.entries)-1].Got-j.entries[0].Got) * time.Microsecond
	j.heading = fmt.Sprintf("A run with %s: %d entries over %s.\n%s.",
		j.notesOf(noteGenesis)[0].Text, len(j.entries), span.Round(time.Second), faultSummary(j.entries))
	if j.slew > 0 {
		j.heading += fmt.Sprintf("\nThe host's clock was corrected by %s meanwhile.", j.slew)
	}
}

// errorCodes are those of spec/api.md for a call that is well formed.
var errorCodes = map[string]string{
	"BAD_PASS": "unauthenticated", "RETRY_LATER": "resource_exhausted", "NOT_READY": "unavailable",
	"NOT_KEPT": "out_of_range", "NOT_A_PARTY": "invalid_argument",
}

// calls checks what is the same for every call: its auth token, and its failure as a whole.
func (j *judge) calls() {
	// settled has what each node has shown since it may last have been started.
	var settled [nodeCount][]mark
	var started int64
	for _, e := range j.entries {
		if e.Kind == noteForgot || e.Kind == noteFault && e.Text == "start" {
			settled, started = [nodeCount][]mark{}, e.Got
		}
		if info, ok := e.response.(*pb.GetInfoResponse); ok && e.Sent > started {
			settled[e.Node] = raise(settled[e.Node], e.Got, info.SettledCycle)
		}
		if e.request == nil || methods[e.Kind].service == "" || e.unanswered() {
			continue
		}
		reason, sentence, _ := strings.Cut(e.Text, ": ")
		if q, ok := e.request.(*pb.GetOutcomeProofRequest); ok && atTheDoor(reason) {
			j.wrongInItself(e, q.Identity, &pb.Refusal{Reason: reason, Message: sentence}, func(ed *configVersion) string { return ed.checkIdentity(q.Identity) })
		} else if ok && reason == "NO_SUCH_PART" {
			j.hold(badInput, "a failed call has a reason, its code and a sentence", e.Code == "invalid_argument" && sentence != "", e, e.Code, e.Text)
		} else if q, ok := e.request.(*pb.ListReservationsRequest); ok && q.Holder != "" && cmp.Or(q.AfterMember, q.Holder) != q.Holder && errorCodes[reason] == "" {
			j.hold(badInput, "a list of one holder's reservations cannot start after another's", reason == "MALFORMED" && e.Code == "invalid_argument" && sentence != "", e, e.Code, e.Text)
		} else if e.response == nil {
			j.hold(badInput, "a failed call has a reason, its code and a sentence", errorCodes[reason] == e.Code && sentence != "", e, e.Code, e.Text)
			j.saw(overload, "RETRY_LATER", reason == "RETRY_LATER")
			j.saw(catchesUp, "NOT_READY", reason == "NOT_READY")
		}
		request, ok := e.request.(interface{ GetPass() *pb.Pass })
		if !ok {
			continue
		}
		// Some clocks are wrong by seconds, so near its limits an auth token may go either way.
		const slack, hour = 10e6, 3600e6
		authToken, group := request.GetPass(), groupOf(e.Node)
		good := func(ed *configVersion) bool {
			return j.net.verify(j.net.key(ed, authToken.GetMember(), group), j.net.authTokenDigest(authToken, group), authToken.GetSignature())
		}
		configVersions, stranger := j.between(int(authToken.GetEdition()), e.Got), j.net.key(j.newest(e.Got), authToken.GetMember(), group) == nil
		signed := !stranger && slices.ContainsFunc(configVersions, good)
		operator := strings.HasPrefix(authToken.GetMember(), "\x01")
		// A worker may lag behind what its council process has shown, so only that process's own calls count here.
		if signed && !good(j.newest(e.Got)) && slices.Contains([]string{"GetCycle", "GetReservation", "GetPositions", "GetMotions"}, e.Kind) &&
			!slices.ContainsFunc(j.between(j.net.configVersionOf(reachedBy(settled[e.Node], e.Sent)).number, e.Got), good) {
			j.hold(replacedKeys, "a replaced key reads nothing at a node that has settled under the new one", e.response == nil, e, authToken.Member)
		}
		page, _ := e.request.(*pb.GetOutcomesRequest)
		wholeFeed := page != nil && !page.ExceptionsOnly
		here := authToken.GetOnly() == 0 && j.net.takesGeneralAuthTokens() || int(authToken.GetOnly()) == slices.Index(groups[group], e.Node)+1
		switch expires := int64(authToken.GetExpiresMs()) * 1000; {
		case !signed || !here || expires < e.Sent-slack || expires > e.Got+hour+slack:
			j.hold(ownBusiness, "a bad auth token gets nothing", e.response == nil, e, authToken)
		case authToken.Member == "" && e.Kind == "GetPositions":
			j.hold(ownBusiness, "an issuer has no positions", e.response == nil, e)
		case e.Kind == "SignTape" && (group == council && !operator || group != council && authToken.Member != ""):
			j.hold(exportGuarded, "an audit log is only for an operator at the council, and the issuer at a ledger", e.response == nil, e, authToken.Member)
		case j.net.latest().venueLimits[authToken.Member] != 0 && (group != council || wholeFeed):
			j.hold(venueApart, "a venue reads no position, and no feed but that of its exceptions", e.response == nil, e, authToken.Member)
		case e.Kind == "GetMotions" && !operator:
			j.hold(ownBusiness, "motions are only for operators", e.response == nil, e)
		case e.Kind == "GetOutcomeProof" && reason == "NOT_A_PARTY":
			id := e.request.(*pb.GetOutcomeProofRequest).Identity
			j.hold(provable, "a party is not turned away", authToken.Member != id.Buyer && authToken.Member != id.Seller, e)
		case good(configVersions[0]) && good(j.newest(e.Got)) && expires > e.Got+slack && expires < e.Sent+hour-slack:
			j.hold(badInput, "a good auth token is taken", reason != "BAD_PASS" && reason != "NOT_A_PARTY", e, e.Text)
		}
	}
	for x := range answered[*pb.GetInfoRequest, *pb.GetInfoResponse](j) {
		j.hold(readsTrue, "a node gives its name and the genesis hash", x.r.Node == nodeName(x.Node) && bytes.Equal(x.r.GenesisHash, j.net.id[:]), x.entry)
		j.hold(cutoffCounts, "no cycle closes before its cut-off", max(x.r.ClosedCycle, x.r.SettledCycle) < j.net.open(x.Got), x.entry, x.r)
	}
	for x := range answered[*pb.GetEvidenceRequest, *pb.GetEvidenceResponse](j) {
		j.hold(evidence, "no node has evidence against an honest one", !slices.ContainsFunc(x.r.Evidence, func(e *pb.Evidence) bool {
			return len(e.Liars) == 0 && !j.againstARetiredLiar(e, x.Got) || !j.haveLied(e.Liars, x.Got)
		}), x.entry, x.r)
		j.saw(evidence, "evidence against a liar", len(x.r.Evidence) > 0)
	}
}

// haveLied reports whether some nodes had all been made Byzantine by a time.
func (j *judge) haveLied(names []string, by int64) bool {
	return !slices.ContainsFunc(names, func(name string) bool { return j.corrupted[name] == 0 || j.corrupted[name] > by })
}

// claim holds an attestation against all the others.
func (j *judge) claim(a attestation, e *entry) {
	if j.atRest(e) && j.net.epoch() > 0 {
		j.hold(pastProved, "in the end every proof holds under the present roster", j.net.holds(a, j.net.epoch(), 5) == nil, e, a.slot, "of epoch", a.epoch)
	}
	if first, ok := j.statements[a.slot]; ok {
		j.hold(evidence, "a slot has one claim", first.root == a.root && first.count == a.count, e, a.slot)
	} else {
		j.statements[a.slot] = a
	}
}

// wrongInItself checks the answer to a row against the reason that it has earned, and reports whether either says that it
// is wrong in itself. A node may lag, but not behind the configuration version in the caller's auth token.
func (j *judge) wrongInItself(e *entry, row proto.Message, refusal *pb.Refusal, earns func(*configVersion) string) bool {
	if refusal != nil {
		j.hold(badInput, "a refusal has a reason and a sentence", refusal.Reason != "" && refusal.Message != "", e, refusal)
	}
	earned, known := earns(j.newest(e.Got)), int(e.request.(interface{ GetPass() *pb.Pass }).GetPass().GetEdition())
	if refusal.GetReason() == "NOT_READY" {
		j.hold(sdkConfigVersions, "a row is put off only for what a configuration version before the auth token's would not know",
			slices.ContainsFunc(j.net.configVersions[:min(known, len(j.net.configVersions))], func(ed *configVersion) bool {
				return dated(earns(ed)) || earns(ed) == "BAD_MODIFICATION"
			}), e, row)
		return true
	}
	if !atTheDoor(earned) && !atTheDoor(refusal.GetReason()) {
		return false
	}
	configVersions := j.between(known, e.Got)
	j.hold(badInput, "a bad row gets the reason of the first check that it fails, and no other row does", atTheDoor(refusal.GetReason()) &&
		(refusal.Reason == earned || slices.ContainsFunc(configVersions, func(ed *configVersion) bool { return earns(ed) == refusal.Reason })), e, row, "got", refusal, "for", earned)
	if earned == "BAD_SIGNATURE" {
		j.hold(ownBusiness, "nothing is done on another's signature", refusal != nil, e, row)
	}
	return true
}

// intakeUnderStress looks for an acknowledgement, of something sent after a cut-off, inside each outage and flood.
func (j *judge) intakeUnderStress() {
	during := func(note *entry) bool {
		for _, t := range j.trades {
			if t.saved != nil && t.saved.Seller != note.Text && t.firstSent >= j.net.cutoff(j.net.open(note.Sent)) && t.acknowledged <= note.Got {
				return true
			}
		}
		return false
	}
	for _, note := range j.notesOf(noteLedgerOut) {
		j.hold(intakeGoesOn, "obligations are acknowledged while a ledger has no quorum", during(note), "from", note.Sent, "to", note.Got)
	}
	for _, note := range j.notesOf(noteWorkersOut) {
		j.hold(workersAway, "obligations are acknowledged while each shard has five holders", during(note), "from", note.Sent, "to", note.Got)
		waiting := slices.Clone(note.Nodes)
		for x := range answered[*pb.GetInfoRequest, *pb.GetInfoResponse](j) {
			if x.Got <= note.Got && x.r.SettledCycle >= j.net.open(note.Sent) {
				waiting = slices.DeleteFunc(waiting, func(node int) bool { return node == x.Node })
			}
		}
		j.hold(workersAway, "an authority whose worker is away settles a cycle that closes meanwhile", len(waiting) == 0, waiting, "from", note.Sent, "to", note.Got)
	}
	for _, note := range j.notesOf(noteHandoverHeld) {
		j.hold(oldRosterServes, "obligations are acknowledged while a handover waits for a ledger", during(note), "from", note.Sent, "to", note.Got)
		j.hold(oldRosterServes, "no node shows the next epoch until the ledger is back",
			!slices.ContainsFunc(j.entries, func(e *entry) bool { return e.Got < note.Got && e.Epoch > note.Epoch }), "from", note.Sent, "to", note.Got)
	}
	for _, note := range j.notesOf(noteFlood) {
		j.hold(overload, "others are acknowledged during a flood", during(note), "from", note.Sent, "to", note.Got)
	}
}

// keptBlocks checks that a node whose disk was left alone never has fewer blocks than it once said it had synced.
func (j *judge) keptBlocks() {
	var heights [nodeCount][]mark
	var since [nodeCount]int64
	for _, e := range j.entries {
		if e.Kind == noteForgot || e.Kind == noteFault && !slices.Contains(harmless, e.Text) {
			for _, node := range e.Nodes {
				heights[node], since[node] = nil, e.Got
				if e.Text == "replace" { // The heir answers from some moment on, and is then noted to have forgotten.
					since[node] = math.MaxInt64
				}
			}
		}
		if info, ok := e.response.(*pb.GetInfoResponse); ok && e.Sent > since[e.Node] {
			before := reachedBy(heights[e.Node], e.Sent)
			j.hold(catchesUp, "a node with a sound disk keeps its last block", info.Height >= before, e, "has", info.Height, "after", before)
			heights[e.Node] = raise(heights[e.Node], e.Got, info.Height)
		}
	}
}

// harmless are the faults that leave what a node has synced as it is.
var harmless = []string{"kill", "start", "pause", "resume", "partition", "mute", "deafen", "kill one process", "pause one process", "cut the power",
	"await a write", "fail syncs", "fill the disks", "slow down the disks", "refuse the spare", "refuse the merge", "mend the disks"}

// afterForgetting checks that a node that lost its memory never answers from before where all the others had come by then.
func (j *judge) afterForgetting() {
	type progress struct{ version, cycle uint64 }
	var said, floor, shardFloor [nodeCount]progress
	var since [nodeCount]int64
	// A change of holder takes a while. What counts is where the others were when it began.
	notes, began := j.notesOf(noteForgot), map[*entry][3]progress{}
	slices.SortStableFunc(notes, func(a, b *entry) int { return cmp.Compare(a.Sent, b.Sent) })
	for _, e := range j.entries {
		for ; len(notes) > 0 && notes[0].Sent <= e.Got; notes = notes[1:] {
			var least [3]progress
			for group, nodes := range groups {
				least[group] = progress{maxAmount, maxAmount}
				for _, other := range nodes {
					if since[other] < notes[0].Sent-1e6 && !slices.Contains(notes[0].Nodes, other) {
						least[group] = progress{min(least[group].version, said[other].version), min(least[group].cycle, said[other].cycle)}
					}
				}
			}
			began[notes[0]] = least
		}
		if e.Kind == noteForgot {
			for _, node := range e.Nodes {
				said[node], floor[node], shardFloor[node], since[node] = progress{}, progress{}, progress{}, e.Got
				if e.Text != onlyShards {
					floor[node] = began[e][groupOf(node)]
				}
				if e.Text != onlyCouncil {
					shardFloor[node] = began[e][council]
				}
				j.saw(catchesUp, "an old, empty or damaged disk", true)
			}
		}
		if info, ok := e.response.(*pb.GetInfoResponse); ok && info.Signing && e.Sent > since[e.Node] {
			said[e.Node] = progress{max(said[e.Node].version, info.Applied), max(said[e.Node].cycle, info.SettledCycle)}
		}
		if e.response == nil || since[e.Node] == 0 || e.Sent < since[e.Node] || e.Kind == sdkPositions {
			continue
		}
		const rule = "it answers from no earlier than its peers were when it forgot"
		least := floor[e.Node]
		switch r := e.response.(type) {
		case *pb.GetPositionsResponse:
			if e.request.(*pb.GetPositionsRequest).AsOf == nil {
				j.hold(catchesUp, rule, r.Version >= least.version && r.Cycle >= least.cycle, e, "has version", r.Version, "and cycle", r.Cycle, "before", least)
			}
		case *pb.GetStatusResponse:
			for i, m := range e.request.(*pb.GetStatusRequest).Identities {
				if t := j.trades[identityIn(m)]; t != nil && t.saved != nil && t.first <= shardFloor[e.Node].cycle && i < len(r.Statuses) {
					j.hold(catchesUp, "its shards know all that its peers had settled when it forgot", r.Statuses[i].State != pb.Status_STATE_UNKNOWN, e, m)
				}
			}
		case *pb.GetCycleResponse:
			if number := e.request.(*pb.GetCycleRequest).Cycle; number <= least.cycle {
				j.hold(catchesUp, rule, r.State == pb.GetCycleResponse_STATE_COMMITTED, e, "cycle", number, r.State, "before", least)
			}
		}
	}
}

// againstARetiredLiar reports whether evidence sets the lone signature of a liar that has since lost its seat against its own, or a quorum's. A node then names nobody.
func (j *judge) againstARetiredLiar(e *pb.Evidence, by int64) bool {
	d := dec{rest: e.Proof}
	first, second := d.attestation(), d.attestation()
	accuses := func(a, other attestation) bool {
		speakers := groups[council]
		if strings.HasPrefix(e.Slot, "receipt") && a.stream < uint64(len(groups)) {
			speakers = groups[a.stream]
		}
		if len(a.signers) != 1 || a.signers[0] >= len(speakers) || a.epoch > j.net.epoch() {
			return false
		}
		seat := speakers[a.signers[0]]
		contradicted := slices.Contains(other.signers, a.signers[0]) || 3*len(other.signers) > 2*len(speakers)
		return contradicted && j.haveLied([]string{nodeName(seat)}, by) && !bytes.Equal(j.net.rosters[a.epoch].nodes[seat].Attest, j.net.rosters[j.net.epoch()].nodes[seat].Attest)
	}
	return accuses(first, second) || accuses(second, first)
}
