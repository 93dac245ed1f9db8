package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/lab/check"
	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/replay"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/protocol"
)

const rehearseUsage = "market rehearse [flags] KORVANE waiting|due|sides|council-outage|ledger-outage|league|no-league"

// A rehearsal plays one of the market's hard days on 15 local processes, under the default limits, and checks the record.
type rehearsal struct {
	korvane string
	out     io.Writer
	// day is the number of cycles in a shortened day.
	day int
	// squeeze is how many of those are played as one, before a day falls due.
	squeeze int
	// settleAfter, unless it is zero, gives all that waits one settlement date, so many days off.
	settleAfter int
	market      generate.Options
	options     replay.Options
	rules       func(*protocol.Genesis)

	w      *workload.Workload
	result *replay.Result
}

var scenes = map[string]func(*rehearsal, context.Context) error{
	"waiting": (*rehearsal).waiting,
	"due":     (*rehearsal).due,
	"sides":   (*rehearsal).sides,
	"council-outage": func(r *rehearsal, ctx context.Context) error {
		return r.outage(ctx, workload.Authority, protocol.Authorities)
	},
	"ledger-outage": func(r *rehearsal, ctx context.Context) error {
		return r.outage(ctx, workload.ReserveLedger, protocol.Replicas)
	},
	"league":    func(r *rehearsal, ctx context.Context) error { return r.besideLeague(ctx, true) },
	"no-league": func(r *rehearsal, ctx context.Context) error { return r.besideLeague(ctx, false) },
}

func rehearse(ctx context.Context, out io.Writer, args []string) error {
	r := rehearsal{out: out, market: generate.Defaults(generate.Brief), rules: func(*protocol.Genesis) {}}
	flags := flag.NewFlagSet("rehearse", flag.ExitOnError)
	flags.IntVar(&r.day, "day", 288, "cycles in a day; at least 12")
	flags.IntVar(&r.squeeze, "squeeze", 1, "in due, how many cycles before midnight to play as one, so that cycles can be long enough to draw the book before its cut-off")
	flags.IntVar(&r.settleAfter, "settle-after", 0, "in waiting, the days until every trade settles; with 0 they are three to five, for which the shards copy each trade")
	flags.IntVar(&r.market.Obligations, "obligations", r.market.Obligations, "trades in each cycle")
	flags.IntVar(&r.market.Members, "members", r.market.Members, "member firms")
	flags.Int64Var(&r.market.CycleMs, "cycle-ms", 500, "time between cut-offs")
	flags.Uint64Var(&r.market.Seed, "seed", r.market.Seed, "seed of all random choices")
	flags.Float64Var(&r.options.Venues, "venues", 0, "share of the trades that comes through venues, which need a quarter of the disk")
	_ = flags.Parse(args) // It exits on an error.
	scene := scenes[flags.Arg(1)]
	if scene == nil || r.day < 12 || r.squeeze < 1 {
		return errors.New("usage: " + rehearseUsage)
	}
	r.korvane = flags.Arg(0)
	return scene(&r, ctx)
}

func (r *rehearsal) generate(cycles int, days workload.Days) (err error) {
	r.market.Cycles = cycles
	r.market.Days = days
	defer r.timed("Generating")()
	r.w, err = generate.Workload(r.market)
	return err
}

// timed prints how long a phase took, as a replay does for its own.
func (r *rehearsal) timed(phase string) (end func()) {
	began := time.Now()
	return func() { fmt.Fprintf(r.out, "%-24sin %.1f s\n", phase, time.Since(began).Seconds()) }
}

func (r *rehearsal) ms(cycles int) float64 { return float64(int64(cycles) * r.market.CycleMs) }

func (r *rehearsal) play(ctx context.Context) (err error) {
	o := r.options
	o.DefaultLimits = true
	o.Progress = r.out
	o.Timeout = 5*time.Minute + o.PartnersAfter
	o.Adjust = func(g *protocol.Genesis, local *localnet.Options) {
		local.Binary = r.korvane
		r.rules(g)
	}
	for err = replay.ErrLateStart; errors.Is(err, replay.ErrLateStart); o.Lead = 2*o.Lead + 10*time.Second {
		r.result, err = replay.Run(ctx, r.w, o)
	}
	if err != nil {
		return err
	}
	checked := r.timed("Checking")
	report := check.Record(r.w, r.result.Record, check.Options{})
	checked()
	if !report.Passed {
		return errors.New(report.String())
	}
	var peak int64
	for _, p := range r.result.Processes {
		if strings.HasPrefix(p.Node, workload.Authority) {
			peak = max(peak, p.PeakBytes)
		}
	}
	fmt.Fprintf(r.out, "%sThe record keeps every promise. An authority's peak memory was %.2f GB.\n", r.result.Figures, float64(peak)/1e9)
	return nil
}

// finality sums up the cycles after one, up to another.
func (r *rehearsal) finality(after, last int) workload.Spread {
	var waits []float64
	for _, a := range r.result.Record.Attempts {
		if a.Verdict == workload.Commit && int64(after) < a.Cycle && a.Cycle <= int64(last) {
			waits = append(waits, max(a.TitleNet.Ms, a.Reserve.Ms)-a.CutoffMs)
		}
	}
	return workload.SpreadOf(waits)
}

// waiting lets three days' trades wait for their dates, and then restarts an authority.
func (r *rehearsal) waiting(ctx context.Context) error {
	sample := r.day / 12
	cycles := 3*r.day + sample/2
	days := workload.Days{Midnight: int64(cycles), Cycles: int64(r.day), SettleAfter: 5}
	if r.settleAfter > 0 {
		days.Cycles = days.Midnight
		days.SettleAfter = r.settleAfter
	}
	if err := r.generate(cycles, days); err != nil {
		return err
	}
	var restart time.Duration
	r.options.During = func(ctx context.Context, s *replay.Stage) error {
		if err := idle.For(ctx, time.Until(s.At(r.ms(cycles+2)))); err != nil {
			return err
		}
		began := time.Now()
		defer func() { restart = time.Since(began) }()
		return errors.Join(s.Local.Kill(0), s.Local.StartNode(0), s.Local.WaitReady(ctx, 0))
	}
	if err := r.play(ctx); err != nil {
		return err
	}
	fmt.Fprintf(r.out, "%d wait. Median finality was %.1f ms at first, and %.1f ms at last. A restart took %.1f s.\n",
		r.result.Obligations, r.finality(sample, 3*sample).P50Ms, r.finality(cycles-2*sample, cycles).P50Ms, restart.Seconds())
	return nil
}

// due lets a day's trades fall due at once, and goes on trading for two hours.
func (r *rehearsal) due(ctx context.Context) error {
	day, later := r.day/r.squeeze, r.day/12
	cycles := day + 1 + later
	r.market.Obligations *= r.squeeze
	if err := r.generate(cycles, workload.Days{Midnight: int64(day), Cycles: int64(day), SettleAfter: 1}); err != nil {
		return err
	}
	afterMidnight := 0
	r.w.Trades = slices.DeleteFunc(r.w.Trades, func(t workload.Trade) bool {
		if t.AtMs >= r.ms(day) {
			afterMidnight++
		}
		return afterMidnight%r.squeeze != 0
	})
	if err := r.play(ctx); err != nil {
		return err
	}
	fmt.Fprintf(r.out, "%d fell due, and %d settled. Their first cycle was final in %.0f ms, and the last hour's in %.1f ms at worst.\n",
		day*r.market.Obligations, r.result.Settled, r.finality(day, day+1).WorstMs, r.finality(cycles-1-later/2, cycles).WorstMs)
	return nil
}

// sides has every buyer send its sides for just over half a day, before any seller does.
func (r *rehearsal) sides(ctx context.Context) error {
	cycles := r.day * 25 / 48
	if err := r.generate(cycles, workload.Days{}); err != nil {
		return err
	}
	r.options.OneSided = 1
	r.options.PartnersAfter = time.Duration(r.ms(cycles+2)) * time.Millisecond
	return r.play(ctx)
}

// outage stops a whole group for ten hours of a day, with midnight in the middle. The market's usual trades go on throughout. All are funded.
func (r *rehearsal) outage(ctx context.Context, group string, nodes int) error {
	const before = 2
	length := r.day * 10 / 24
	r.market.Short = 0
	if err := r.generate(before+length+3, workload.Days{Midnight: int64(before + length/2)}); err != nil {
		return err
	}
	fundEveryTrade(r.w)
	var targets []workload.Target
	for node := range nodes {
		targets = append(targets, workload.Target{Group: group, Node: node})
	}
	endMs := r.ms(before + length)
	r.w.Faults = []workload.Fault{{AtMs: r.ms(before), Action: workload.Kill, Targets: targets}, {AtMs: endMs, Action: workload.Start, Targets: targets}}
	r.rules = r.scaleIntake
	if err := r.play(ctx); err != nil {
		return err
	}
	var savedMs, finalMs float64
	for _, o := range r.result.Record.Outcomes {
		savedMs = max(savedMs, o.AnsweredMs)
	}
	for _, a := range r.result.Record.Attempts {
		finalMs = max(finalMs, a.TitleNet.Ms, a.Reserve.Ms)
	}
	fmt.Fprintf(r.out, "%d cycles were missed. All was saved %.1f s after the outage, and final %.1f s after it.\n", length, (savedMs-endMs)/1000, (finalMs-endMs)/1000)
	return nil
}

// scaleIntake keeps the limits of a cycle in the proportion that the defaults have to the brief's market.
func (r *rehearsal) scaleIntake(g *protocol.Genesis) {
	for _, rule := range []*int64{&g.ObligationLimit, &g.ObligationTotal} {
		*rule = *rule * int64(r.market.Obligations) / int64(generate.Defaults(generate.Brief).Obligations)
	}
}

// fundEveryTrade opens each account with all that it will owe, since a queue is not saved in its order.
func fundEveryTrade(w *workload.Workload) {
	index := map[workload.Balance]int{}
	w.Balances = slices.Delete(w.Balances, 0, len(w.Balances))
	add := func(account workload.Balance, amount workload.Amount) {
		if _, listed := index[account]; !listed {
			index[account] = len(w.Balances)
			w.Balances = append(w.Balances, account)
		}
		w.Balances[index[account]].Amount += int64(amount)
	}
	for _, t := range w.Trades {
		add(workload.Balance{Member: t.Buyer, Asset: workload.Cash}, t.Cash)
		add(workload.Balance{Member: t.Seller, Asset: t.ISIN}, t.Quantity)
	}
}
