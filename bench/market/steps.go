package main

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"slices"

	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/workload"
)

// makeSteps generates the brief's 600 members, who send at one steady rate after another.
func makeSteps(args []string) error {
	o := generate.Defaults(generate.Brief)
	o.CarryCycles = 0
	flags := flag.NewFlagSet("steps", flag.ExitOnError)
	flags.Int64Var(&o.CycleMs, "cycle-ms", 10_000, "time between cut-offs")
	flags.Uint64Var(&o.Seed, "seed", 1, "seed of all random choices")
	flags.Float64Var(&o.Skew, "skew", o.Skew, "Zipf exponent of members and securities")
	_ = flags.Parse(args) // It exits on an error.

	var steps []step
	for _, text := range flags.Args()[1:] {
		var s step
		if _, err := fmt.Sscanf(text, "%f:%f", &s.rate, &s.seconds); err != nil || s.rate <= 0 || s.seconds <= 0 {
			return fmt.Errorf("write rows a second and seconds such as 50000:60, not %q", text)
		}
		steps = append(steps, s)
	}
	w, err := stepped(o, steps)
	if err != nil {
		return err
	}
	fmt.Printf("%d rows\n", len(w.Trades))
	return w.Save(flags.Arg(0))
}

// A step is a stretch of time in which rows fall due at a steady rate.
type step struct{ rate, seconds float64 }

func (s step) rows() int { return int(s.rate * s.seconds) }

// stepped generates a workload that goes through the steps in turn.
func stepped(o generate.Options, steps []step) (*workload.Workload, error) {
	var rows int
	var seconds float64
	for _, s := range steps {
		rows += s.rows()
		seconds += s.seconds
	}
	o.Cycles = int(math.Ceil(1000 * seconds / float64(o.CycleMs)))
	o.Obligations = rows/max(o.Cycles, 1) + 1
	w, err := generate.Workload(o)
	if err != nil {
		return nil, err
	}
	w.Trades = w.Trades[:rows]
	left, startMs := w.Trades, 0.0
	for _, s := range steps {
		for i := range s.rows() {
			left[i].AtMs = math.Floor(startMs + 1000*float64(i)/s.rate)
		}
		left = left[s.rows():]
		startMs += 1000 * s.seconds
	}
	w.Events = nil
	fund(w)
	return w, nil
}

// fund gives each account its whole outflow, since the generator's balances were for its own pace.
// One member in fifty gets no bonds, so that every cycle has shortfalls.
func fund(w *workload.Workload) {
	places := map[workload.Balance]int{}
	w.Balances = nil
	add := func(member workload.Member, asset workload.Asset, amount workload.Amount) {
		account := workload.Balance{Member: member, Asset: asset}
		if _, known := places[account]; !known {
			places[account] = len(w.Balances)
			w.Balances = append(w.Balances, account)
		}
		w.Balances[places[account]].Amount += int64(amount)
	}
	for i := range w.Trades {
		t := &w.Trades[i]
		add(t.Buyer, workload.Cash, t.Cash)
		if t.Seller%50 != 49 {
			add(t.Seller, t.ISIN, t.Quantity)
		}
	}
}

// lightShare is the share of all rows under which a member counts as sending little.
const lightShare = 0.001

// printSaved says for each stretch of seconds how many rows were acknowledged in it, and how long the rows that were due in it waited.
// It ends with each cycle's time to finality.
func printSaved(workloadDir, recordDir string, bounds []string) error {
	w, err := workload.Load(workloadDir)
	if err != nil {
		return err
	}
	rec, err := workload.LoadRecord(recordDir)
	if err != nil {
		return err
	}
	bought := map[workload.Member]float64{}
	for i := range w.Trades {
		bought[w.Trades[i].Buyer] += 1 / float64(len(w.Trades))
	}
	var shares []float64
	for _, share := range bought {
		shares = append(shares, share)
	}
	slices.SortFunc(shares, func(a, b float64) int { return cmp.Compare(b, a) })
	heavy := slices.IndexFunc(shares, func(share float64) bool { return share < lightShare })
	fmt.Printf("%d members send, the largest %.0f%% of the rows; %d are not light\n", len(shares), 100*shares[0], heavy)

	for _, bound := range bounds {
		var from, to float64
		if _, err := fmt.Sscanf(bound, "%f-%f", &from, &to); err != nil || to <= from {
			return fmt.Errorf("write a stretch of seconds such as 0-900, not %q", bound)
		}
		within := func(ms float64) bool { return from*1000 <= ms && ms < to*1000 }
		var waits, lightWaits []float64
		saved := 0
		for i := range rec.Outcomes {
			o := &rec.Outcomes[i]
			t := &w.Trades[o.Row-1]
			if o.Answer != workload.Acknowledged {
				continue
			}
			if within(o.AnsweredMs) {
				saved++
			}
			if within(t.AtMs) {
				waits = append(waits, o.AnsweredMs-t.AtMs)
			}
			if within(t.AtMs) && bought[t.Buyer] < lightShare {
				lightWaits = append(lightWaits, o.AnsweredMs-t.AtMs)
			}
		}
		all, light := workload.SpreadOf(waits), workload.SpreadOf(lightWaits)
		fmt.Printf("%8s s: offered %6.0f/s, saved %6.0f/s; waits p50 %5.0f, p99 %5.0f, worst %5.0f ms; of light members %5.0f, %5.0f, %5.0f ms\n",
			bound, float64(all.Count)/(to-from), float64(saved)/(to-from), all.P50Ms, all.P99Ms, all.WorstMs, light.P50Ms, light.P99Ms, light.WorstMs)
	}
	fmt.Print("finality by cycle, in ms:")
	for _, a := range rec.Attempts {
		if a.Verdict == workload.Commit {
			fmt.Printf(" %.0f", max(a.TitleNet.Ms, a.Reserve.Ms)-a.CutoffMs)
		}
	}
	fmt.Println()
	return nil
}
