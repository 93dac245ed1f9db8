package client

import (
	"context"
	"iter"
	"slices"
	"strings"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// A Balance is all that a member holds of one asset, whether available or locked.
type Balance struct {
	Asset  string
	Amount uint64
}

// A Movement is one change to one of a member's balances. It belongs to the
// first cycle that its ledger applied in the same block or later.
type Movement struct {
	Cycle uint64
	// Kind is "deposit", "withdrawal", "transfer", "draw", or "settlement" for a cycle's net leg.
	Kind string
	// ID is that of the order or the reservation, and Counterparty the other member in a transfer or draw.
	ID, Counterparty string
	Asset            string
	// Amount is negative for what the member lost.
	Amount int64
}

// Balances returns what the member held on a ledger when that had just applied a cycle, however
// long ago. Cycle 0 is the genesis. It waits for a cycle that is to come.
func (h *Handle) Balances(ctx context.Context, ledger protocol.Group, cycle uint64) ([]Balance, error) {
	return agreeAtLedger(ctx, h, ledger, slices.Equal, func(ctx context.Context, n *node, pass *pb.Pass) (balances []Balance, err error) {
		m, err := n.statements.GetBalances(ctx, &pb.GetBalancesRequest{Pass: pass, Cycle: cycle})
		for _, b := range m.GetBalances() {
			balances = append(balances, Balance{b.Asset, b.Amount})
		}
		return balances, err
	})
}

type movementPage struct {
	movements   []Movement
	cycle, step uint64
}

// Movements yields, by cycle, all that took the member's Balances on a ledger from those of the
// cycle before the first to those of the last. It ends after yielding an error.
func (h *Handle) Movements(ctx context.Context, ledger protocol.Group, first, last uint64) iter.Seq2[Movement, error] {
	same := func(a, b movementPage) bool {
		return a.cycle == b.cycle && a.step == b.step && slices.Equal(a.movements, b.movements)
	}
	return func(yield func(Movement, error) bool) {
		for page := (movementPage{cycle: first}); page.cycle <= last; {
			var err error
			cycle, step := page.cycle, page.step
			if page, err = agreeAtLedger(ctx, h, ledger, same, func(ctx context.Context, n *node, pass *pb.Pass) (movementPage, error) {
				m, err := n.statements.GetMovements(ctx, &pb.GetMovementsRequest{Pass: pass, Cycle: cycle, Step: step, ToCycle: last})
				got := movementPage{cycle: m.GetNextCycle(), step: m.GetNextStep()}
				for _, v := range m.GetMovements() {
					kind := strings.ToLower(strings.TrimPrefix(v.Kind.String(), "KIND_"))
					got.movements = append(got.movements, Movement{v.Cycle, kind, v.Id, v.Counterparty, v.Asset, v.Amount})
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

// agreeAtLedger returns what two replicas say of something that never changes.
func agreeAtLedger[V any](ctx context.Context, h *Handle, ledger protocol.Group, same func(a, b V) bool, call func(context.Context, *node, *pb.Pass) (V, error)) (v V, err error) {
	if !ledger.IsLedger() {
		return v, errNotLedger(ledger)
	}
	p := poll[V]{
		client: h.client, group: ledger, pace: &h.client.pagePace, rows: 1, need: believed(ledger), same: same,
		ask: func(ctx context.Context, n *node, _ []int) ([]ballot[V], error) {
			pass, err := h.pass(n)
			if err != nil {
				return nil, err
			}
			v, err := call(ctx, n, pass)
			return []ballot[V]{{value: v, need: believed(ledger)}}, err
		},
	}
	got, err := p.run(ctx)
	return got[0], err
}
