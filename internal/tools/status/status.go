// Package status says whether a network is settling and, if not, what it waits for.
//
// It goes by what all 15 nodes tell anybody, so it needs no key and works when they cannot agree on
// anything. A figure counts only if more nodes vouch for it than may be Byzantine. An authority's
// watch key adds what the council is doing just now.
package status

import (
	"context"
	"slices"
	"sync"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// A State is the verdict on a network.
type State string

// Only Settling means that neither a cycle nor intake is being held up.
const (
	Settling    State = "settling"
	Late        State = "late"       // every group has its quorum, and yet a cycle is overdue
	Overloaded  State = "overloaded" // cycles settle, but obligations wait long to be acknowledged
	Stalled     State = "stalled"    // some group has no quorum
	Halted      State = "halted"     // by governance
	Ahead       State = "ahead"      // cycles have been cut too early, so the next cut-off is too far off
	Unreachable State = "unreachable"
)

// A Health is the verdict on a node. Only one that is Signing is ready. One that is InHandover counts towards a quorum too.
type Health string

// The kinds of health.
const (
	Signing      Health = "signing"
	Down         Health = "no answer"
	CatchingUp   Health = "catching up"
	Behind       Health = "behind"
	InHandover   Health = "in handover" // its log is not past the latest handover
	NoVote       Health = "no vote yet" // its log is not past the handover that gave it its seat
	CutOff       Health = "cut off"
	OtherGenesis Health = "other genesis"
	Equivocated  Health = "has equivocated"
)

// A Report is one look at a network.
type Report struct {
	Network  string            `json:"network"`
	Currency protocol.Currency `json:"currency"`
	At       time.Time         `json:"at"`
	State    State             `json:"state"`
	Headline string            `json:"headline"`
	// WaitingFor says what holds settlement up, and Warnings what may come to.
	WaitingFor []string `json:"waiting_for"`
	Warnings   []string `json:"warnings"`

	// The last cycles that the council has cut and committed, and that both ledgers have applied.
	// Like the figures of intake, they are zero if too few nodes sign to vouch for any.
	Closed    uint64 `json:"closed_cycle"`
	Committed uint64 `json:"committed_cycle"`
	Final     uint64 `json:"final_cycle"`
	// CouncilUnknown says that too few authorities sign to vouch for any figure of theirs.
	CouncilUnknown bool `json:"council_unknown,omitzero"`
	// UnheardLedgers are those in which too few replicas sign to vouch for any. It is then not known whether a cycle after Final is final.
	UnheardLedgers []string `json:"unheard_ledgers,omitzero"`
	// Due is the cut-off of the oldest cycle that is not final, if enough nodes agree on it.
	Due time.Time `json:"due,omitzero"`
	// LeastCommitted is the lowest committed cycle that any authority gives that signs. It may be a liar's word, so it is never shown.
	LeastCommitted uint64 `json:"-"`

	Intake   Intake   `json:"intake"`
	Versions Versions `json:"protocol_version"`

	Groups []Group `json:"groups"`
	// Council is nil without a watch key that an authority takes.
	Council *Council `json:"council,omitempty"`
}

// A Group is the health of the council or of a ledger.
type Group struct {
	Name    string `json:"name"`
	Quorum  int    `json:"quorum"`
	Signing int    `json:"signing"`
	// Spare is how many more signers can be lost. Below zero, so many must come back.
	Spare int    `json:"spare"`
	Nodes []Node `json:"nodes"`
}

// A Node is what one node says of itself, and the verdict on it.
type Node struct {
	Name    string `json:"name"`
	Health  Health `json:"health"`
	Height  uint64 `json:"height"`
	Settled uint64 `json:"settled_cycle"`
	// MissingArchiveDays counts the days of archived history that it lacks.
	MissingArchiveDays uint32 `json:"missing_archive_days,omitempty"`
	// An authority has so many workers, and so many of them report to it.
	Workers     int `json:"workers,omitempty"`
	LiveWorkers int `json:"live_workers,omitempty"`
	// Error says why it gave no answer.
	Error string `json:"error,omitempty"`
}

// Council is what one authority has told its operator.
type Council struct {
	Source string `json:"source"`
	// Current is false if that authority is behind, cut off or catching up. Its figures may then be of any age.
	Current        bool    `json:"current"`
	LockAgeSeconds float64 `json:"lock_age_seconds"`
	// LockAgeIsBound says that the lock may be younger, since that authority did not see it begin.
	LockAgeIsBound bool   `json:"lock_age_is_bound,omitempty"`
	Carried        uint64 `json:"carried"`
	Waiting        uint64 `json:"waiting"`
	Reservations   uint64 `json:"reservations"`
	OpenRequests   uint64 `json:"open_requests"`
	// Totals is nil in the first protocol version.
	Totals *Totals `json:"totals_used_percent,omitempty"`
}

// An observations value holds the answers from which a report is made.
type observations struct {
	network     *protocol.Network
	roster      *protocol.Roster // whose holders were asked
	at          time.Time
	took        time.Duration // until the last answer had come
	infos       [protocol.Nodes]client.Info
	errs        [protocol.Nodes]error
	equivocated [protocol.Nodes]bool
	overviews   [protocol.Authorities]*pb.GetOverviewResponse
	refused     [protocol.Authorities]bool
	unreachable [protocol.Authorities][]uint32 // shards
	// archiveDays is the setting of a node whose disk is to be given up.
	archiveDays uint32
}

// Take asks every node at once, and waits so long for those that are silent.
func Take(ctx context.Context, c *client.Client, timeout time.Duration, watchers ...*client.Watcher) Report {
	s := look(ctx, c, timeout, watchers)
	r := s.judge()
	if r.State == Stalled || r.State == Unreachable || r.At.Sub(r.Due) <= minGrace && r.Versions.InForce <= s.network.ProtocolVersion() {
		return r
	}
	// Whether that is late depends on the length of a cycle, which a motion may have changed. A switch may have left nodes behind.
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_ = c.Refresh(ctx) // Even if it fails, the client keeps whatever any authority has proved.
	s.network = c.Network()
	return s.judge()
}

func look(ctx context.Context, c *client.Client, timeout time.Duration, watchers []*client.Watcher) *observations {
	for first := true; ; first = false {
		// If the answers told of a node that has been replaced, it was its predecessor that was asked.
		// One that has moved is asked again only once, since a liar could move without end.
		epoch, moves := c.Network().Epoch(), c.Network().KnownMoves()
		s := ask(ctx, c, timeout, watchers)
		if moved := first && !slices.Equal(moves, c.Network().KnownMoves()); c.Network().Epoch() == epoch && !moved {
			return s
		}
	}
}

func ask(ctx context.Context, c *client.Client, timeout time.Duration, watchers []*client.Watcher) *observations {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	s := &observations{network: c.Network(), at: time.Now()}
	s.roster = s.network.Roster()
	var calls sync.WaitGroup
	var mu sync.Mutex
	for id := range protocol.NodeID(protocol.Nodes) {
		calls.Go(func() { s.infos[id], s.errs[id] = c.UnconfirmedInfo(ctx, id) })
		calls.Go(func() { _ = c.LearnRoster(ctx, id) }) // Any node that answers can tell where the others are.
		calls.Go(func() {
			equivocations, _ := c.Evidence(ctx, id) // The other call tells of a node that is silent.
			mu.Lock()
			defer mu.Unlock()
			for _, equivocation := range equivocations {
				for _, equivocator := range equivocation.Equivocators {
					s.equivocated[equivocator] = true
				}
			}
		})
	}
	for authority := range s.unreachable {
		calls.Go(func() { s.unreachable[authority] = c.UnconfirmedUnreachableShards(ctx, authority) })
	}
	for _, o := range watchers {
		calls.Go(func() {
			overview, err := o.Overview(ctx)
			mu.Lock()
			defer mu.Unlock()
			s.overviews[o.Node] = overview
			s.refused[o.Node] = api.ReasonOf(err) == protocol.BadPass
		})
	}
	calls.Wait()
	s.took = time.Since(s.at)
	if waiting := nodesOf(protocol.Council, func(id protocol.NodeID) bool { return s.infos[id].ClosedCycle > s.infos[id].SettledCycle }); len(waiting) >= protocol.Council.Quorum() {
		_ = c.Refresh(ctx) // An amendment may say why. If this fails, the report only lacks that.
		s.network = c.Network()
	}
	return s
}
