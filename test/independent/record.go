package main

import (
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/steadyclock"
)

// The kinds of entry that are not named after a call.
const (
	noteGenesis      = "genesis"       // Request is the genesis file, and Text says how the run was made.
	noteEpisode      = "episode"       // The fault that Text names began.
	noteFault        = "fault"         // Text says what was done to Nodes.
	noteForgot       = "forgot"        // Between Sent and Got, Nodes got an old, empty or damaged disk. Text may limit that.
	noteLedgerOut    = "ledger out"    // From Sent to Got a ledger had no quorum, and the council was left alone.
	noteFlood        = "flood"         // From Sent to Got the member in Text flooded the authorities.
	noteBacklog      = "backlog"       // At Got a thin line of Nodes was mended. What it had been given went on arriving until Sent.
	noteCrash        = "crash"         // A node ended by itself.
	noteStall        = "stall"         // With every fault undone, the run gave up waiting for Text.
	noteBeyondBudget = "beyond budget" // Nodes, more than the budget allows, got empty disks. Their group stood still, and the run ended.
	noteLost         = "lost"          // Nodes, which are a whole group, were lost for good.
	noteRecovered    = "recovered"     // That group has been recovered, and every node has settled what was due.
	noteQuiet        = "quiet"         // Everything is answered and settled, so reads from here on are final.
	sdkPositions     = "SDK"           // One ledger's half of a read through the SDK, by the reader in Stream.
	sdkFeed          = "SDK feed"      // The next page of a member's feed through the SDK.
	noteWorkersOut   = "workers out"   // From Sent to Got each of Nodes lacked a worker, and each shard had five holders.
	noteHandoverHeld = "handover held" // From Sent to Got a ledger had no quorum, and a replacement was enacted in Epoch.
	noteRetired      = "retired"       // A process that had lost its seat stopped, unless Text says otherwise.
	noteFreshSDK     = "fresh SDK"     // Text is the state that a new client got for a new member's acknowledged obligation.
	noteOutcomeProof = "testimony"     // Bytes is what the SDK got for the trade id in Text.
	noteUnstaged     = "unstaged"      // Bytes has the hash of each part that builds on a stage, followed by that of the same part with all its legs.
	noteSalts        = "salts"         // Bytes has the hash of each of a ledger's parts of proposals, followed by its salt.
	noteExport       = "export"        // Code is the command's exit code, and Text its output.
	noteAudit        = "audit"         // The same.
	noteForgery      = "forgery"       // The same, of an audit with one bit changed.
	noteScene        = "scene"         // Text says who used the network, if it was not the market.
	noteCommand      = "command"       // Text is a transcript in JSON.
	noteBelief       = "belief"        // Text is a belief in JSON.
	notePayment      = "payment"       // Text is a payment in JSON.
	noteSighting     = "sighting"      // Text is a sighting in JSON.
	noteSlew         = "slew"          // Text is how far the host's clock was corrected during the run, as a duration.
)

// These say which of an authority's processes have forgotten, if not all.
const (
	onlyCouncil = "council"
	onlyShards  = "shards"
)

// An entry is one line of a record: a call and its answer, a message of a stream, or a note.
type entry struct {
	Kind string `json:"kind"`
	// Sent and Got are Unix microseconds.
	Sent int64 `json:"sent"`
	Got  int64 `json:"got"`
	Node int   `json:"node"`
	// Stream is shared by the messages of one stream.
	Stream int64 `json:"stream,omitempty"`
	// Request and Response are the JSON that went over the wire.
	Request  json.RawMessage `json:"request,omitempty"`
	Response json.RawMessage `json:"response,omitempty"`
	// Code is a node's error code. Text is its message, or why nothing came back.
	Code  string `json:"code,omitempty"`
	Text  string `json:"text,omitempty"`
	Nodes []int  `json:"nodes,omitempty"`
	Bytes []byte `json:"bytes,omitempty"`
	// Epoch is the response's header. Worker is the address that was called, if it was not the node's own.
	Epoch  int    `json:"epoch,omitempty"`
	Worker string `json:"worker,omitempty"`
	// AtLeast is the point that the request asked for, and Point the one that the response named.
	AtLeast string `json:"at_least,omitempty"`
	Point   string `json:"point,omitempty"`

	request, response proto.Message
}

func (e *entry) String() string {
	return fmt.Sprintf("%s at %s (sent %d)", e.Kind, nodeName(e.Node), e.Sent)
}

func (e *entry) unanswered() bool { return e.response == nil && e.Code == "" }

// methods gives each call's service and the types of its messages.
var methods = map[string]struct {
	service           string
	request, response proto.Message
}{
	"Submit":           {"ClearingService", &pb.SubmitRequest{}, &pb.SubmitResponse{}},
	"GetStatus":        {"ClearingService", &pb.GetStatusRequest{}, &pb.GetStatusResponse{}},
	"GetCycle":         {"ClearingService", &pb.GetCycleRequest{}, &pb.GetCycleResponse{}},
	"Reserve":          {"ClearingService", &pb.ReserveRequest{}, &pb.ReserveResponse{}},
	"GetReservation":   {"ClearingService", &pb.GetReservationRequest{}, &pb.GetReservationResponse{}},
	"PlaceOrders":      {"LedgerService", &pb.PlaceOrdersRequest{}, &pb.PlaceOrdersResponse{}},
	"GetPositions":     {"LedgerService", &pb.GetPositionsRequest{}, &pb.GetPositionsResponse{}},
	"WatchVerdicts":    {"LedgerService", &pb.WatchVerdictsRequest{}, &pb.WatchVerdictsResponse{}},
	"GetInfo":          {"NodeService", &pb.GetInfoRequest{}, &pb.GetInfoResponse{}},
	"GetEvidence":      {"NodeService", &pb.GetEvidenceRequest{}, &pb.GetEvidenceResponse{}},
	"GetOutcomes":      {"FeedService", &pb.GetOutcomesRequest{}, &pb.GetOutcomesResponse{}},
	"GetUnsettled":     {"FeedService", &pb.GetUnsettledRequest{}, &pb.GetUnsettledResponse{}},
	"GetLastBatch":     {"FeedService", &pb.GetLastBatchRequest{}, &pb.GetLastBatchResponse{}},
	"GetBalances":      {"StatementService", &pb.GetBalancesRequest{}, &pb.GetBalancesResponse{}},
	"GetMovements":     {"StatementService", &pb.GetMovementsRequest{}, &pb.GetMovementsResponse{}},
	"GetFinality":      {"StatementService", &pb.GetFinalityRequest{}, &pb.GetFinalityResponse{}},
	"ListReservations": {"ClearingService", &pb.ListReservationsRequest{}, &pb.ListReservationsResponse{}},
	"GetCommitProof":   {"ProofService", &pb.GetCommitProofRequest{}, &pb.GetCommitProofResponse{}},
	"CastBallot":       {"GovernanceService", &pb.CastBallotRequest{}, &pb.CastBallotResponse{}},
	"GetMotions":       {"GovernanceService", &pb.GetMotionsRequest{}, &pb.GetMotionsResponse{}},
	"GetAmendments":    {"GovernanceService", &pb.GetAmendmentsRequest{}, &pb.GetAmendmentsResponse{}},
	"SignTape":         {"HistoryService", &pb.SignTapeRequest{}, &pb.SignTapeResponse{}},
	"ReadTape":         {"HistoryService", &pb.ReadTapeRequest{}, &pb.ReadTapeResponse{}},
	"GetOutcomeProof":  {"ProofService", &pb.GetOutcomeProofRequest{}, &pb.GetOutcomeProofResponse{}},
	"GetHandovers":     {"RosterService", &pb.GetHandoversRequest{}, &pb.GetHandoversResponse{}},
	"GetRoutes":        {"RouteService", &pb.GetRoutesRequest{}, &pb.GetRoutesResponse{}},
	"SubmitMandates":   {"MandateService", &pb.SubmitMandatesRequest{}, &pb.SubmitMandatesResponse{}},
	"GetSides":         {"MatchingService", &pb.GetSidesRequest{}, &pb.GetSidesResponse{}},
	"GetMandates":      {"MandateService", &pb.GetMandatesRequest{}, &pb.GetMandatesResponse{}},
	"GetOverruns":      {"MandateService", &pb.GetOverrunsRequest{}, &pb.GetOverrunsResponse{}},
	"GetFunding":       {"FundingService", &pb.GetFundingRequest{}, &pb.GetFundingResponse{}},
	sdkFeed:            {"", &pb.GetOutcomesRequest{}, &pb.GetOutcomesResponse{}},
	sdkPositions:       {"", &pb.GetPositionsRequest{}, &pb.GetPositionsResponse{}},
}

func now() int64 { return clock().UnixMicro() }

func toJSON(m proto.Message) []byte {
	data, err := protojson.Marshal(m)
	if err != nil {
		panic(err) // Only invalid UTF-8 does this, and the load makes none.
	}
	return data
}

// fromJSON decodes a message of the same type as like. It returns nil for no data.
func fromJSON(data []byte, like proto.Message) (proto.Message, error) {
	if data == nil {
		return nil, nil
	}
	m := like.ProtoReflect().New().Interface()
	return m, protojson.Unmarshal(data, m)
}

// A recorder writes a record, as lines of JSON in gzip.
type recorder struct {
	mu   sync.Mutex
	file *os.File
	zip  *gzip.Writer
	slew slewMeter
	err  error
	// simulated says that the host's clock plays no part.
	simulated bool
}

func newRecorder(path string) (*recorder, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	zip, err := gzip.NewWriterLevel(file, gzip.BestSpeed)
	return &recorder{file: file, zip: zip}, err
}

// add writes an entry that ends now.
func (r *recorder) add(e entry) {
	e.Got = now()
	e.Sent = cmp.Or(e.Sent, e.Got)
	line, err := json.Marshal(e)
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.simulated {
		r.slew.note(steadyclock.Host())
	}
	if err == nil {
		_, err = r.zip.Write(append(line, '\n'))
	}
	r.err = cmp.Or(r.err, err)
}

func (r *recorder) close() error {
	r.mu.Lock()
	slew := r.slew.spread()
	r.mu.Unlock()
	r.add(entry{Kind: noteSlew, Text: slew.String()})
	r.mu.Lock()
	defer r.mu.Unlock()
	return errors.Join(r.err, r.zip.Close(), r.file.Close())
}

// readRecord returns a record's network, and its entries in the order in which they ended.
func readRecord(path string) (n *network, entries []*entry, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	zip, err := gzip.NewReader(file)
	if err != nil {
		return nil, nil, err
	}
	for lines := json.NewDecoder(zip); ; {
		e := new(entry)
		if err = lines.Decode(e); err == io.EOF {
			break
		}
		if m, ok := methods[e.Kind]; ok && err == nil {
			if e.request, err = fromJSON(e.Request, m.request); err == nil {
				e.response, err = fromJSON(e.Response, m.response)
			}
		} else if e.Kind == noteGenesis {
			n, err = parseGenesis(e.Request)
		}
		if err != nil {
			return nil, nil, fmt.Errorf("%s, line %d: %w", path, len(entries)+1, err)
		}
		e.Request, e.Response = nil, nil
		entries = append(entries, e)
	}
	if n == nil {
		return nil, nil, fmt.Errorf("%s has no genesis", path)
	}
	slices.SortStableFunc(entries, func(a, b *entry) int { return cmp.Compare(a.Got, b.Got) })
	return n, entries, nil
}
