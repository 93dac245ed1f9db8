package client

import (
	"context"
	"iter"
	"slices"
	"strings"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// A Balance is all that a member holds of one asset, whether available or locked.
type Balance struct {
	Asset  string
	Amount uint64
	// Pledged is the part of it that is reserved as margin or guarantee.
	Pledged uint64
}

// Available returns what is not pledged. A lock for the next cycle is not counted.
func (b Balance) Available() uint64 { return b.Amount - b.Pledged }

// A Movement is one change to one of a member's balances. It belongs to the
// first cycle that its ledger applied in the same block or later.
type Movement struct {
	Cycle uint64
	// Kind is "deposit", "withdrawal", "transfer", "pledge", "release", "draw", or "settlement" for a cycle's net leg.
	Kind string
	// ID is that of the ledger transaction or the reservation, and Counterparty the other member in a transfer or a reservation.
	ID, Counterparty string
	Asset            string
	// Amount is negative for what the member lost.
	Amount int64
	// Pledged is the change to what the member has reserved as margin or guarantee.
	Pledged int64
	// Applied is when the ledger applied it, in UTC, as its replicas have agreed. It is zero if that is lost, as it can be in a recovery.
	Applied time.Time
}

// Balances returns what the member held on a ledger when that had just applied a cycle, however
// long ago. Cycle 0 is the genesis. It waits for a cycle that is to come.
func (h *Handle) Balances(ctx context.Context, ledger protocol.Group, cycle uint64) ([]Balance, error) {
	return agreeAtLedger(ctx, h, ledger, slices.Equal, func(ctx context.Context, n *node, authToken *pb.Pass) (balances []Balance, err error) {
		m, err := n.statements.GetBalances(ctx, &pb.GetBalancesRequest{Pass: authToken, Cycle: cycle})
		for _, b := range m.GetBalances() {
			balances = append(balances, Balance{Asset: b.Asset, Amount: b.Amount, Pledged: b.Pledged})
		}
		return balances, err
	})
}

type movementPage struct {
	movements   []Movement
	cycle, step uint64
}

// Movements yields, in the order applied, all that took the member's Balances on a ledger from those of the
// cycle before the first to those of the last. It ends after yielding an error.
func (h *Handle) Movements(ctx context.Context, ledger protocol.Group, first, last uint64) iter.Seq2[Movement, error] {
	same := func(a, b movementPage) bool {
		return a.cycle == b.cycle && a.step == b.step && slices.Equal(a.movements, b.movements)
	}
	return func(yield func(Movement, error) bool) {
		for page := (movementPage{cycle: first}); page.cycle <= last; {
			var err error
			cycle, step := page.cycle, page.step
			if page, err = agreeAtLedger(ctx, h, ledger, same, func(ctx context.Context, n *node, authToken *pb.Pass) (movementPage, error) {
				m, err := n.statements.GetMovements(ctx, &pb.GetMovementsRequest{Pass: authToken, Cycle: cycle, Step: step, ToCycle: last})
				got := movementPage{cycle: m.GetNextCycle(), step: m.GetNextStep()}
				for _, v := range m.GetMovements() {
					got.movements = append(got.movements, toMovement(v))
				}
				return got, err
			}); err != nil {
				yield(Movement{}, err)
				return
			}
			for _, m := range page.movements {
				if !yield(m, nil) {
					return
				}
			}
		}
	}
}

func toMovement(m *pb.Movement) Movement {
	return Movement{
		Cycle: m.Cycle, Kind: strings.ToLower(strings.TrimPrefix(m.Kind.String(), "KIND_")), ID: m.Id, Counterparty: m.Counterparty, Asset: m.Asset,
		Amount: m.Amount, Pledged: m.Pledged, Applied: appliedAt(m.AppliedMs, m.TimeLost),
	}
}

// Finality returns when a ledger applied the commit of each cycle from the first to the last, in UTC.
// A time that is lost, as one can be in a recovery, is zero. A cycle is final at the later of its two ledgers' times. It waits for a cycle that is to come.
func (h *Handle) Finality(ctx context.Context, ledger protocol.Group, first, last uint64) ([]time.Time, error) {
	var times []time.Time
	for next := first; next <= last; next += api.MaxRows {
		from, to := next, next+min(last-next, api.MaxRows-1)
		page, err := agreeAtLedger(ctx, h, ledger, slices.Equal, func(ctx context.Context, n *node, authToken *pb.Pass) ([]time.Time, error) {
			m, err := n.statements.GetFinality(ctx, &pb.GetFinalityRequest{Pass: authToken, Cycle: from, ToCycle: to})
			page := make([]time.Time, len(m.GetAppliedMs()))
			for i, ms := range m.GetAppliedMs() {
				_, lost := slices.BinarySearch(m.GetTimesLost(), from+uint64(i))
				page[i] = appliedAt(ms, lost)
			}
			return page, err
		})
		if err != nil {
			return nil, err
		}
		times = append(times, page...)
	}
	return times, nil
}

func appliedAt(ms int64, lost bool) time.Time {
	if lost {
		return time.Time{}
	}
	return time.UnixMilli(ms).UTC()
}

// agreeAtLedger returns what two replicas say of something that never changes.
func agreeAtLedger[V any](ctx context.Context, h *Handle, ledger protocol.Group, same func(a, b V) bool, call func(context.Context, *node, *pb.Pass) (V, error)) (v V, err error) {
	if !ledger.IsLedger() {
		return v, errNotLedger(ledger)
	}
	p := poll[V]{
		client: h.client, group: ledger, pace: &h.client.pagePace, rows: 1, need: believed(ledger), same: same,
		ask: func(ctx context.Context, n *node, _ []int) ([]ballot[V], error) {
			authToken, err := h.authToken(n)
			if err != nil {
				return nil, err
			}
			v, err := call(ctx, n, authToken)
			return []ballot[V]{{value: v, need: believed(ledger)}}, err
		},
	}
	got, err := p.run(ctx)
	if err == nil {
		reportProgress(ctx)
	}
	return got[0], err
}
