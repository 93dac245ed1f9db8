package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/protocol"
)

// A Request asks for the plan of a recovery.
type Request struct {
	// Network must know the latest roster.
	Network *protocol.Network
	// History is the folder of an export. The lost group's part is whatever has survived, and the others' are from after its loss.
	History string
	// Seats are all those of the lost group, with their new holders.
	Seats []protocol.ReplaceNode
	// Signed are the lost group's heads, as the others keep them.
	Signed []protocol.Mark
	// Confirm is asked about a ledger that is not lost, and whose part is from a disk. It may be nil.
	Confirm Confirm
	// Lapses is when the council's recovery does.
	Lapses time.Time
	// Results lets the audit go on from an earlier one, and the new nodes begin where it does.
	Results Results

	from      *string         // as in the plan that is being checked
	admitted  protocol.Extent // as signed for, by a plan that is being checked
	rehearsal bool            // The ledgers need not have dismissed the council yet.
}

// A Confirm fails unless a running ledger has the audit log that ends with a claim.
type Confirm func(ctx context.Context, end protocol.Claim) error

// GroupOf returns the group whose seats these are. Each must be there once.
func GroupOf(seats []protocol.ReplaceNode) (protocol.Group, error) {
	var named [protocol.Nodes]int
	var g protocol.Group
	for _, seat := range seats {
		named[seat.Node]++
		g = seat.Node.Group()
	}
	for id := range protocol.NodeID(protocol.Nodes) {
		if named[id] > 1 || (named[id] == 1) != (id.Group() == g) {
			return g, fmt.Errorf("describe a new node for each seat of one group, and no other: %s has %d", id, named[id])
		}
	}
	return g, nil
}

// begin returns as much of a recovery as follows from where the lost group's part ends.
func (q Request) begin(ctx context.Context) (r protocol.Recovery, from source, _ error) {
	g, err := GroupOf(q.Seats)
	if err != nil {
		return r, from, err
	}
	r.Group = g
	for _, seat := range q.Seats {
		r.Nodes[seat.Node.Index()] = seat.Info
	}
	from = source{net: q.Network, dir: q.History, group: g}
	height, err := from.reach(ctx)
	if err == nil {
		r.Kept, r.History, err = from.upTo(ctx, height, q.Signed)
	}
	if err != nil {
		return r, from, err
	}
	r.Signed = r.Kept.Including(q.Signed...).Join(q.admitted)
	for _, earlier := range q.Network.Recoveries() {
		if earlier.Group == g && earlier.Height > r.Kept.Height {
			r.Signed = r.Signed.Join(earlier.Signed) // The heads that it went by are of retired keys now, and so not among q.Signed.
			r.Height = earlier.Height
		}
	}
	// The lost keys may have signed for any height, and must not keep the group from going on.
	r.Height = max(r.Height, min(r.Signed.Height, r.Kept.Height+maxGap)) + protocol.RecoveryLeap
	return r, from, nil
}

// ownUp gives a recovery a gap, unless its history is shown to be the signed one.
func (s source) ownUp(ctx context.Context, r *protocol.Recovery, signed []protocol.Mark, settled uint64) error {
	proved, err := s.proves(ctx, r.Kept.Height, signed, settled)
	if !proved {
		stateGap(r)
	}
	return err
}

// stateGap has a recovery count as one block short, at least.
func stateGap(r *protocol.Recovery) {
	r.Signed.Height = max(r.Signed.Height, r.Kept.Height+1)
	r.Height = max(r.Height, r.Kept.Height+1+protocol.RecoveryLeap)
}

// Draft audits a history, and works out how the lost group goes on from it. The plan then needs its signatures.
func Draft(ctx context.Context, q Request) (*Plan, error) {
	r, from, err := q.begin(ctx)
	if err != nil {
		return nil, err
	}
	for back := 0; ; back++ {
		plan, err := q.draft(ctx, r, from, back)
		switch {
		case back > 0 && errors.Is(err, audit.ErrNoResult):
			q.Results = Results{}
		case q.Results.Dir == "" || !errors.Is(err, audit.ErrBeganTooLate):
			return plan, err
		}
	}
}

// draft passes over so many of the latest results.
func (q Request) draft(ctx context.Context, r protocol.Recovery, from source, back int) (*Plan, error) {
	g := r.Group
	a, err := audit.New(q.Network.Original(), q.History)
	if err == nil {
		err = q.Results.use(ctx, a, back)
	}
	if err != nil {
		return nil, err
	}
	var plan *Plan
	var unconfirmed [len(protocol.Groups)]error
	confirm := func(end protocol.Claim) error {
		of := end.Speaker()
		if q.Confirm == nil || !of.IsLedger() {
			return errors.New("export it from the running nodes")
		}
		if err := q.Confirm(ctx, end); err != nil {
			unconfirmed[of] = fmt.Errorf("%s is from one node's disk, and is not confirmed, so try again or export another: %w", auditlog.Ledger(of).File(), err)
		}
		return unconfirmed[of]
	}
	a.Lost(g, confirm, func(remains *audit.Remains) error {
		err := from.ownUp(ctx, &r, q.Signed, remains.Council.Settled())
		if err == nil {
			r.From, err = q.chooseStart(remains)
		}
		if err != nil {
			return err
		}
		if !remains.Council.Network().Recovers() {
			return errors.New("only a network that has switched to protocol version 2 can be recovered")
		} else if g.IsLedger() {
			plan, err = planLedger(ctx, from, r, remains)
		} else {
			plan, err = planCouncil(r, remains, q)
		}
		return err
	})
	report, err := a.Run(ctx)
	if err == nil && !report.Passed {
		err = cmp.Or[error](errors.Join(unconfirmed[:]...), report.Finding) // A ledger that does not answer is no fault of the history.
	}
	return plan, err
}

// maxGap is more blocks than any group orders in a year.
const maxGap = 1 << 32

func planLedger(ctx context.Context, from source, r protocol.Recovery, remains *audit.Remains) (*Plan, error) {
	// A receipt that was still on its way would leave the recovery without effect. One may follow any cut, so one is not enough.
	if remains.Silence[r.Group] < 2 && !remains.Council.Network().ShutsOut(r.Group) {
		return nil, fmt.Errorf("the council was still hearing from %s when it was exported: export it and the other ledger again in two minutes", r.Group)
	}
	lacking := slices.DeleteFunc(remains.Beyond[r.Group], func(x ledger.Exchange) bool { return x.Receipt == nil })
	r.Earlier = remains.Council.Network().RecoveriesEnacted(r.Group)
	plan, err := planReplay(r, remains.Ledgers[r.Group], lacking, remains.Council.Received(r.Group))
	after := remains.TakenBefore
	if r.From == "" {
		after = 0
	}
	if err == nil {
		plan.exchanges, err = from.exchanges(ctx, after, lacking)
	}
	return plan, err
}

// planReplay is given the exchanges that a ledger lacks, and how many receipts the council has taken.
func planReplay(r protocol.Recovery, books *ledger.Ledger, lacking []ledger.Exchange, received uint64) (*Plan, error) {
	replay, err := books.Rehearse(lacking)
	if err != nil {
		return nil, err
	}
	if len(lacking) > 0 { // Those receipts are signed history too, even if no head is kept for them.
		r.Signed = r.Signed.Join(protocol.Extent{AuditRecords: r.Kept.AuditRecords + 1})
	}
	entry := machine.ReplayEntry(replay)
	r.Taken[r.Group] = received
	r.Replay = entry.Claim.Root
	r.Funded = uint32(len(replay.Funding))
	return &Plan{Decree: protocol.Decree{Transition: &protocol.Transition{Recovery: &r}}, Entries: []machine.Entry{entry}}, nil
}
