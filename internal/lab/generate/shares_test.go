package generate

import (
	"cmp"
	"slices"
	"testing"

	"korvane.example/korvane/internal/lab/workload"
)

func TestSharesAddUpToAWorkloadWithAsManyShort(t *testing.T) {
	const count = 7
	o := Defaults(Brief)
	o.Cycles = 3
	whole := &workload.Workload{Spec: workload.Spec{CycleMs: o.CycleMs, CarryCycles: o.CarryCycles}}
	opening := map[account]int64{}
	for number := range count {
		o.Share = workload.Share{Number: number, Count: count}
		w := generate(t, o)
		whole.Trades, whole.Events = append(whole.Trades, w.Trades...), append(whole.Events, w.Events...)
		for _, b := range w.Balances {
			opening[account{b.Member, b.Asset}] += b.Amount
		}
	}
	for a, amount := range opening {
		whole.Balances = append(whole.Balances, workload.Balance{Member: a.member, Asset: a.asset, Amount: amount})
	}
	slices.SortStableFunc(whole.Trades, func(a, b workload.Trade) int { return cmp.Compare(a.AtMs, b.AtMs) })
	for c, f := range settle(whole, 0) {
		// Each share rounds its 3% up.
		if f.fresh != 40000 || f.legs < 11500 || f.legs > 12500 || f.short != 1204 || c > 0 && f.cured == 0 {
			t.Errorf("cycle %d has %d rows and %d legs, with %d short and %d cured", c, f.fresh, f.legs, f.short, f.cured)
		}
	}
}

func TestEveryGoodRowAndEveryEventHasAnIDOfItsShare(t *testing.T) {
	o := small(Messy)
	o.Share = workload.Share{Number: 2, Count: 5}
	w := generate(t, o)
	var ids []string
	for i := range w.Trades {
		if w.Wrong(&w.Trades[i]) == "" {
			ids = append(ids, w.TradeID(w.Trades[i].ID))
		}
	}
	for _, e := range w.Events {
		ids = append(ids, e.ID)
	}
	for _, id := range ids {
		if home := workload.ShareOf([]byte(id), 5); home != 2 {
			t.Errorf("%q belongs to share %d", id, home)
		}
	}
}
