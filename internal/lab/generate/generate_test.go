package generate

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"korvane.example/korvane/internal/lab/workload"
)

func generate(t *testing.T, o Options) *workload.Workload {
	t.Helper()
	w, err := Workload(o)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func small(shape Shape) Options {
	o := Defaults(shape)
	o.Members, o.Securities, o.Obligations, o.Cycles = 200, 400, 2000, 4
	return o
}

// cycleFigures is what became of one cycle under a plain rule: each short account drops its newest outflows.
type cycleFigures struct {
	fresh, short, cured, legs, waves int
	shortFirms                       map[workload.Member]bool
}

// settle plays a workload with deposits and no other events. Each row is late by up to slipMs.
func settle(w *workload.Workload, slipMs float64) []cycleFigures {
	held := map[account]int64{}
	for _, b := range w.Balances {
		held[account{b.Member, b.Asset}] = b.Amount
	}
	random, cycleMs := rand.New(rand.NewPCG(1, 1)), float64(w.CycleMs)
	arrivals := make([][]*workload.Trade, int(w.Trades[len(w.Trades)-1].AtMs/cycleMs)+1)
	for i := range w.Trades {
		c := min(int((w.Trades[i].AtMs+slipMs*random.Float64())/cycleMs), len(arrivals)-1)
		arrivals[c] = append(arrivals[c], &w.Trades[i])
	}
	type pending struct {
		*workload.Trade
		since int
		out   bool
	}
	var figures []cycleFigures
	var open []pending
	for c, fresh := range arrivals {
		for _, e := range w.Events {
			if int(e.AtMs/cycleMs) == c && e.Kind == workload.Deposit {
				held[account{e.Member, e.Asset}] += int64(e.Amount)
			}
		}
		for _, t := range fresh {
			open = append(open, pending{Trade: t, since: c})
		}
		f, net := cycleFigures{fresh: len(fresh), shortFirms: map[workload.Member]bool{}}, map[account]int64{}
		move := func(from, to account, amount workload.Amount) { net[from] -= int64(amount); net[to] += int64(amount) }
		for i, p := range open {
			open[i].out = false
			move(account{p.Seller, p.ISIN}, account{p.Buyer, p.ISIN}, p.Quantity)
			move(account{p.Buyer, workload.Cash}, account{p.Seller, workload.Cash}, p.Cash)
		}
		for ; ; f.waves++ {
			lack := map[account]int64{}
			for a, n := range net {
				if held[a]+n < 0 {
					lack[a], f.shortFirms[a.member] = -held[a]-n, true
				}
			}
			if len(lack) == 0 {
				break
			}
			for i, p := range slices.Backward(open) {
				bonds, cash := account{p.Seller, p.ISIN}, account{p.Buyer, workload.Cash}
				if !p.out && (lack[bonds] > 0 || lack[cash] > 0) {
					open[i].out, lack[bonds], lack[cash] = true, lack[bonds]-int64(p.Quantity), lack[cash]-int64(p.Cash)
					move(account{p.Buyer, p.ISIN}, bonds, p.Quantity)
					move(account{p.Seller, workload.Cash}, cash, p.Cash)
				}
			}
		}
		for a, n := range net {
			if held[a] += n; n != 0 {
				f.legs++
			}
		}
		open = slices.DeleteFunc(open, func(p pending) bool {
			if p.out && p.since == c {
				f.short++
			} else if !p.out && p.since < c {
				f.cured++
			}
			return !p.out || c-p.since == w.CarryCycles
		})
		figures = append(figures, f)
	}
	return figures
}

func TestBriefHasTheBriefsSize(t *testing.T) {
	o := Defaults(Brief)
	o.Cycles = 3
	w := generate(t, o)
	for c, f := range settle(w, 0) {
		t.Logf("cycle %d: %d legs, %d short, %d cured, %d firms short", c, f.legs, f.short, f.cured, len(f.shortFirms))
		if f.fresh != 40000 || f.legs < 11500 || f.legs > 12500 || f.short != 1200 || len(f.shortFirms) < 400 || c > 0 && f.cured == 0 {
			t.Errorf("cycle %d is not as the brief has it", c)
		}
	}
	burst := 0
	for _, trade := range w.Trades {
		if int64(trade.AtMs)%o.CycleMs >= o.CycleMs*9/10 {
			burst++
		}
	}
	if share := float64(burst) / float64(len(w.Trades)); share < 0.18 {
		t.Errorf("only %.2f of rows come in the last tenth of a cycle", share)
	}
}

func TestShareShortHoldsAllDayThoughRowsSlip(t *testing.T) {
	o := small(Brief)
	o.Cycles = 288
	for c, f := range settle(generate(t, o), 0.3*float64(o.CycleMs)) {
		if share := float64(f.short) / float64(f.fresh); share < 0.02 || share > 0.04 {
			t.Errorf("cycle %d: %d of %d short", c, f.short, f.fresh)
		}
	}
}

func TestShapes(t *testing.T) {
	for shape, holds := range map[Shape]func(cycleFigures) bool{
		Cascade:  func(f cycleFigures) bool { return f.waves == 70 && f.short == 70 },
		Dealer:   func(f cycleFigures) bool { return f.shortFirms[0] && f.short > 20 },
		Tight:    func(f cycleFigures) bool { return len(f.shortFirms) > 50 },
		Gridlock: func(f cycleFigures) bool { return f.short > 0 && f.short < 150 },
	} {
		for c, f := range settle(generate(t, small(shape)), 0) {
			if !holds(f) {
				t.Errorf("%s, cycle %d: %d short in %d waves, at %d firms", shape, c, f.short, f.waves, len(f.shortFirms))
			}
		}
	}
}

func TestMarginRacesEachCutoff(t *testing.T) {
	o := Defaults(Margin)
	o.Cycles = 1
	kinds := map[workload.Kind]int{}
	for _, e := range generate(t, o).Events {
		if e.Kind == workload.Release || e.Kind == workload.Draw || e.AtMs >= 5000-stormMs && e.AtMs <= 5000+stormMs {
			kinds[e.Kind]++
		}
	}
	if kinds[workload.Reserve]+kinds[workload.Withdraw] != 5000 || kinds[workload.Release] == 0 || kinds[workload.Draw] == 0 {
		t.Errorf("got %v", kinds)
	}
}

func TestLateDepositsFundSalesJustBeforeEachCutoff(t *testing.T) {
	o := small(Brief)
	o.Short = 0
	o.Late = 0.02
	w := generate(t, o)
	cash := 0
	for _, e := range w.Events {
		if before := o.CycleMs - int64(e.AtMs)%o.CycleMs; e.Kind != workload.Deposit || before > o.LateMs {
			t.Fatalf("%+v is not a late deposit", e)
		}
		if e.Asset == workload.Cash {
			cash++
		}
	}
	if len(w.Events) != 40*o.Cycles || cash == 0 || cash == len(w.Events) {
		t.Errorf("%d deposits, of which %d are cash", len(w.Events), cash)
	}
	for c, f := range settle(w, 0) {
		if f.short != 0 {
			t.Errorf("with the deposits, cycle %d has %d short", c, f.short)
		}
	}
	w.Events = nil
	for c, f := range settle(w, 0) {
		if f.short < 40 {
			t.Errorf("without the deposits, cycle %d has only %d short", c, f.short)
		}
	}
}

func TestOnlyMessyHasBadRows(t *testing.T) {
	for _, shape := range Shapes {
		w := generate(t, small(shape))
		kinds := map[string]bool{}
		for i, first := range w.Identities() {
			trade := &w.Trades[i]
			switch {
			case w.Wrong(trade) != "":
				kinds[w.Wrong(trade)] = true
			case trade.BadSignature:
				kinds["bad signature"] = true
			case int(first) != i && trade.Cash == w.Trades[first].Cash:
				kinds["retry"] = true
			case int(first) != i:
				kinds["conflict"] = true
			}
		}
		if shape == Messy && len(kinds) != 8 || shape != Messy && len(kinds) != 0 {
			t.Errorf("%s has %v", shape, kinds)
		}
	}
}

func TestEveryShapeLoadsAtTheSmallestSizes(t *testing.T) {
	for _, shape := range Shapes {
		for seed := range uint64(12) {
			o := Defaults(shape)
			o.Members, o.Securities, o.Obligations, o.CycleMs = 10+int(seed%3), 2+int(seed%4), 1+int(seed*seed), 10
			o.Short, o.CarryCycles, o.Seed, o.Faults = float64(seed%2)/2, int(seed%3), seed, RandomFaults
			for _, o.Late = range []float64{0, 0.25} {
				dir := t.TempDir()
				if err := generate(t, o).Save(dir); err != nil {
					t.Fatal(err)
				}
				if _, err := workload.Load(dir); err != nil {
					t.Errorf("%+v: %v", o, err)
				}
			}
		}
	}
}

func TestTheSeedDecides(t *testing.T) {
	for _, shape := range Shapes {
		o := small(shape)
		o.Faults = RandomFaults
		a, b := generate(t, o), generate(t, o)
		o.Seed++
		other := generate(t, o)
		rows := func(w *workload.Workload) []any { return []any{w.Trades, w.Events, w.Balances, w.Faults} }
		if !reflect.DeepEqual(rows(a), rows(b)) || reflect.DeepEqual(a.Trades, other.Trades) {
			t.Errorf("%s does not follow its seed", shape)
		}
	}
}

func TestISINsHaveTheirCheckDigit(t *testing.T) {
	for n, want := range map[int]string{0: "XS0000000009", 1: "XS0000000017", 11: "XS0000000116", 10444098: "XS0104440986"} {
		if got := ISIN(n); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestRandomFaultsKeepTheBudgetAndEndWell(t *testing.T) {
	for seed := range uint64(200) {
		o := Defaults(Brief)
		o.Cycles, o.Faults, o.Seed, o.FaultGapMs = 100, RandomFaults, seed, int64(seed%5)*700
		var (
			partitioned bool
			actions     = map[workload.Action]bool{}
			undo        = map[workload.Target]workload.Action{}
			backedUp    = map[workload.Target]bool{}
			forgot      = map[string]map[int]bool{workload.Authority: {}, workload.TitleNet: {}, workload.ReserveLedger: {}}
		)
		for _, f := range schedule(o) {
			actions[f.Action] = true
			ok := f.AtMs <= float64(int64(o.Cycles)*o.CycleMs)
			for _, node := range f.Targets {
				// While a leader is down, nothing else may touch its group, for nobody knows which node it is.
				leader := workload.Target{Group: node.Group, Node: workload.Leader}
				ok = ok && (undo[leader] == "" || node == leader && f.Action == undo[leader] || node != leader && f.Action == workload.Partition)
			}
			switch f.Action {
			case workload.Partition, workload.Heal:
				ok = ok && partitioned == (f.Action == workload.Heal)
				partitioned = !partitioned
			case workload.Start, workload.Resume:
				ok = ok && undo[f.Targets[0]] == f.Action
				delete(undo, f.Targets[0])
			case workload.Backup:
				backedUp[f.Targets[0]] = true
			case workload.Pause:
				ok = ok && undo[f.Targets[0]] == ""
				undo[f.Targets[0]] = workload.Resume
			default:
				node := f.Targets[0]
				ok = ok && undo[node] == "" && (f.Action != workload.Rollback || backedUp[node])
				undo[node] = workload.Start
				if f.Action != workload.Kill {
					ok = ok && node.Node != workload.Leader
					forgot[node.Group][node.Node] = true
				}
			}
			if !ok {
				t.Fatalf("seed %d: %v makes no sense", seed, f)
			}
		}
		if len(forgot[workload.Authority]) > 2 || len(forgot[workload.TitleNet]) > 1 || len(forgot[workload.ReserveLedger]) > 1 {
			t.Errorf("seed %d: %v lose their memory", seed, forgot)
		}
		if partitioned || len(undo) > 0 || len(actions) != 9 {
			t.Errorf("seed %d: partitioned %v, still to undo %v, actions %v", seed, partitioned, undo, actions)
		}
	}
}
