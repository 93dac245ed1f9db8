package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"golang.org/x/term"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/check"
	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/replay"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/tools/console"
	"korvane.example/korvane/protocol"
)

// The demo's plot. One member buys some lots of bonds in one cycle, and then takes
// out the cash for most of them.
const (
	demoShortCycle    = 2
	demoLots          = 10
	demoLotUnits      = 1_000
	demoLotCents      = 1_000_000_00
	demoWithdrawCents = 7 * demoLotCents
	// demoWithdrawLeadMs is too late for the council to hear of the withdrawal before it
	// proposes, and early enough for ReserveLedger to take it before the lock.
	demoWithdrawLeadMs = 5
	// demoTradingShare is the part of each cycle in which trades arrive, evenly, so that even a small host
	// has taken them all in by the cut-off.
	demoTradingShare = 0.85
)

var demoVictims = []workload.Target{{Group: workload.Authority, Node: 2}, {Group: workload.Authority, Node: 5}}

func demoCommand() *cobra.Command {
	var stay, asJSON bool
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Watch a local cluster settle, abort and re-net, and outlive two authorities",
		Long: `Demo starts 15 processes on this host and settles a few full-sized cycles on
them, in under a minute. On the way a member runs short and two authorities are
killed. It then checks what the members saw. All the while a web console shows it.

At a terminal it then stays up, with light trading, until Ctrl-C. In the console you
can kill nodes, cut them off and bring them back. It leaves nothing behind.

It exits with 3 if a promise was broken.`,
		Example: `  korvane demo
  korvane demo --stay=false`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			d, err := newDemo(cmd.OutOrStdout(), runtime.GOMAXPROCS(0))
			if err != nil {
				return err
			}
			d.stay = stay
			if asJSON {
				d.out = cmd.ErrOrStderr()
				d.events = json.NewEncoder(cmd.OutOrStdout())
			}
			return d.run(cmd.Context())
		},
	}
	cmd.Flags().BoolVar(&stay, "stay", term.IsTerminal(int(os.Stdout.Fd())), "keep the cluster and its console up after the story; the default at a terminal")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the console's address and the check's report as JSON, and the story on standard error")
	return cmd
}

// A demo is a workload, and the telling of it.
type demo struct {
	w       *workload.Workload
	size    generate.Options
	short   workload.Member
	lots    []workload.Trade
	remarks []remark

	stay       bool
	events     *json.Encoder // nil without --json
	console    *console.Console
	example    protocol.Identity // for the console to suggest
	playground playground

	mu  sync.Mutex
	out io.Writer
}

// A remark tells of a step in the plot when it is taken.
type remark struct {
	atMs float64
	text string
}

func newDemo(out io.Writer, cores int) (*demo, error) {
	// Every authority checks every signature, so a cycle costs the same processor time on any host.
	o := generate.Defaults(generate.Brief)
	o.CycleMs = int64(3+20/cores) * 1000
	o.Short = 0
	o.Cycles = int(min(max(40_000/o.CycleMs, 3), 6))
	d := &demo{size: o, out: out}

	// The last member is added here, so that all that it holds and owes is known.
	o.Members--
	market, err := generate.Workload(o)
	if err != nil {
		return nil, err
	}
	spec, name := market.Spec, fmt.Sprintf("M%04d", d.size.Members)
	spec.Members = append(spec.Members, name)
	w, cycleMs := workload.New(spec), float64(o.CycleMs)
	d.w = w
	d.short = workload.Member(o.Members)

	for i, t := range market.Trades {
		t.ID = w.InternTradeID(market.TradeID(t.ID))
		t.AtMs = cycleMs * (float64(i/o.Obligations) + demoTradingShare*float64(i%o.Obligations)/float64(o.Obligations))
		w.Trades = append(w.Trades, t)
	}
	w.Balances = append(market.Balances, workload.Balance{Member: d.short, Asset: workload.Cash, Amount: demoLots * demoLotCents})
	for i := range demoLots {
		lot := workload.Trade{
			AtMs: (demoShortCycle - 0.9) * cycleMs, ID: w.InternTradeID(fmt.Sprint("LOT", i+1)),
			Buyer: d.short, Seller: workload.Member(i), ISIN: workload.Asset(i + 1), Quantity: demoLotUnits, Cash: demoLotCents,
		}
		d.lots = append(d.lots, lot)
		w.Balances = append(w.Balances, workload.Balance{Member: lot.Seller, Asset: lot.ISIN, Amount: demoLotUnits})
	}
	w.Trades = append(w.Trades, d.lots...)
	slices.SortStableFunc(w.Trades, func(a, b workload.Trade) int { return cmp.Compare(a.AtMs, b.AtMs) })

	withdrawMs := demoShortCycle*cycleMs - demoWithdrawLeadMs
	depositMs := (demoShortCycle + 0.4) * cycleMs
	killMs := (demoShortCycle + 0.5) * cycleMs
	w.Events = []workload.Event{
		{AtMs: withdrawMs, ID: "out", Kind: workload.Withdraw, Member: d.short, Amount: demoWithdrawCents},
		{AtMs: depositMs, ID: "in", Kind: workload.Deposit, Member: d.short, Amount: demoWithdrawCents},
	}
	w.Faults = []workload.Fault{{AtMs: killMs, Action: workload.Kill, Targets: demoVictims}}
	d.remarks = []remark{
		{atMs: 0, text: "Trading opens."},
		{atMs: withdrawMs, text: fmt.Sprintf("%s owes %s for %d purchases, and withdraws %s of it just before the cut-off.",
			name, money(demoLots*demoLotCents), demoLots, money(demoWithdrawCents))},
		{atMs: depositMs, text: fmt.Sprintf("%s deposits %s.", name, money(demoWithdrawCents))},
		{atMs: killMs, text: fmt.Sprintf("%s and %s are killed in the middle of trading. Five are left: a bare quorum.", demoVictims[0], demoVictims[1])},
	}
	return d, nil
}

func (d *demo) run(ctx context.Context) error {
	fmt.Fprintf(d.out, `%d members trade %s bonds. A cycle of %s obligations closes every %d s (five minutes in production).
Seven authorities govern, and four replicas each keep the bonds (TitleNet) and the cash (ReserveLedger).

Signing %s obligations and starting 15 processes...
`, d.size.Members, thousands(d.size.Securities), thousands(d.size.Obligations), d.size.CycleMs/1000, thousands(len(d.w.Trades)))
	dir, err := os.MkdirTemp("", "korvane-demo-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	defer func() {
		if d.console != nil {
			d.console.Close()
		}
	}()
	result, err := replay.Run(ctx, d.w, replay.Options{Data: dir, During: d.tell, Adjust: func(g *protocol.Genesis, _ *localnet.Options) { g.Name = "demo" }})
	if err != nil {
		return err
	}
	report := check.Record(d.w, result.Record, check.Options{})
	fmt.Fprintf(d.out, "\n%s", report)
	d.announce("report", report)
	if !report.Passed {
		return exitError{error: errors.New("a promise was broken"), code: exitNo}
	}
	if d.stay {
		if err := d.linger(ctx, dir); ctx.Err() == nil {
			return err
		}
	}
	return nil
}

func (d *demo) announce(name string, value any) {
	if d.events != nil {
		_ = d.events.Encode(map[string]any{name: value}) // Like the story, it may go unheard.
	}
}

func (d *demo) openConsole(cluster *localnet.Cluster, listen string) (err error) {
	o := console.Options{Network: cluster.Network(), Keys: config.WatchKeysBeside(cluster.GenesisPath()), Demo: true, Example: &d.example, Listen: listen}
	if d.stay {
		o.Controls = &d.playground
	}
	d.console, err = console.Start(o)
	return err
}

// linger starts all 15 nodes again on their disks, with links that can be cut.
func (d *demo) linger(ctx context.Context, dir string) error {
	cluster, err := localnet.Open(dir, localnet.Options{Relays: true})
	if err != nil {
		return err
	}
	defer cluster.Close()
	// The nodes may have other ports now, and the page has to keep its own.
	d.console.Close()
	if err := d.openConsole(cluster, strings.TrimPrefix(d.console.URL, "http://")); err != nil {
		return err
	}
	if err := cluster.Start(ctx, time.Now()); err != nil {
		return err
	}
	fmt.Fprintf(d.out, "\nAll 15 nodes are up again, and trading goes on. Kill some, or cut them off, at %s\nPress Ctrl-C to end.\n", d.console.URL)
	return d.playground.run(ctx, cluster)
}

// tell follows the cluster as a member would, and says what it sees.
func (d *demo) tell(ctx context.Context, stage *replay.Stage) error {
	d.example = stage.Identity(&d.lots[demoLots-1])
	if err := d.openConsole(stage.Local, anyLocalPort); err != nil {
		return err
	}
	fmt.Fprintf(d.out, "\nWatch it in the console: %s\n", d.console.URL)
	d.announce("console", d.console.URL)
	say := func(text string) {
		d.mu.Lock()
		defer d.mu.Unlock()
		fmt.Fprintf(d.out, "\n%5.1f s  %s\n", time.Since(stage.At(0)).Seconds(), strings.ReplaceAll(text, "\n", "\n           "))
	}
	voices, ctx := errgroup.WithContext(ctx)
	voices.Go(func() error {
		for _, r := range d.remarks {
			select {
			case <-time.After(time.Until(stage.At(r.atMs))):
				say(r.text)
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	voices.Go(func() error {
		for n, left := 1, len(d.w.Trades); left > 0; n++ {
			cycle, finality, err := stage.AwaitCycle(ctx, n)
			if err != nil {
				return err
			}
			text := describeCycle(cycle, finality)
			if n >= demoShortCycle {
				lots, err := d.describeLots(ctx, stage, cycle.Number)
				if err != nil {
					return err
				}
				text += lots
			}
			say(text)
			left -= int(cycle.Settled + cycle.Rejected)
		}
		say("Trading is over. Reading every outcome and every replica's books, to hold them against the promises...")
		return nil
	})
	return voices.Wait()
}

func describeCycle(cycle client.Cycle, finality time.Duration) string {
	var b strings.Builder
	fmt.Fprintf(&b, "Cycle %d: %s obligations are final on both ledgers, %d ms after the cut-off.",
		cycle.Number, thousands(int(cycle.Settled)), finality.Milliseconds())
	for _, a := range cycle.Attempts {
		var signers []string
		for _, share := range a.Certificate.Shares {
			signers = append(signers, fmt.Sprint(share.Signer))
		}
		verdict := strings.ToUpper(a.Verdict.String())
		if a.Verdict == protocol.Abort {
			verdict += " (" + a.Cause + ")"
		}
		fmt.Fprintf(&b, "\nattempt %d, digest %x, %s legs: %s, certified by authorities %s",
			a.Attempt, a.Digest[:5], thousands(int(a.Legs)), verdict, strings.Join(signers, " "))
	}
	return b.String()
}

// describeLots says what the cycle did with the short member's purchases, if anything.
func (d *demo) describeLots(ctx context.Context, stage *replay.Stage, number uint64) (string, error) {
	identities := make([]protocol.Identity, len(d.lots))
	for i := range d.lots {
		identities[i] = stage.Identity(&d.lots[i])
	}
	buyer := stage.Member(d.short)
	statuses, err := buyer.Status(ctx, identities...)
	var settled, excluded int
	var short client.Shortfall
	for _, s := range statuses {
		if s.Cycle == number && s.State == client.Settled {
			settled++
		} else if s.Cycle == number {
			excluded++
			if s.Shortfall.ShortfallAmount > 0 { // The buyer is told only the amounts that it lacked itself.
				short = s.Shortfall
			}
		}
	}
	switch {
	case excluded > 0 && short.ShortfallAmount == 0:
		return fmt.Sprintf("\nThe cycle was netted without %d of %s's purchases, whose sellers were short.", excluded, buyer.Name()), err
	case excluded > 0:
		shortfall := fmt.Sprintf("%s of %s", thousands(int(short.ShortfallAmount)), short.Asset)
		if short.Asset == protocol.CashName {
			shortfall = money(int(short.ShortfallAmount)) + " in cash"
		}
		return fmt.Sprintf("\nThe cycle was netted without %d of %s's purchases, which are carried on.\nThe status of the last says why: %s lacked %s for it.",
			excluded, buyer.Name(), short.Member, shortfall), err
	case settled > 0:
		return fmt.Sprintf("\n%d of %s's purchases settled with it.", settled, buyer.Name()), err
	}
	return "", err
}

func money(cents int) string { return fmt.Sprintf("%s.%02d", thousands(cents/100), cents%100) }

func thousands(n int) string {
	if n < 1000 {
		return fmt.Sprint(n)
	}
	return fmt.Sprintf("%s,%03d", thousands(n/1000), n%1000)
}
