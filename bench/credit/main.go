// Credit plays a workload on a cluster of this host, while every member borrows from one lender by automatic credit. It reports
// the value that settled in its first cycle, finality, and the credit that this took. It fails if the lender's own feed shows a limit passed.
//
// The lender is a korvane gateway. The borrowers are gateways in this process, each with its own folder, that run only their credit.
// A bond's price is that of its first trade.
//
//	go build -o korvane ./cmd/korvane && go run ./bench/credit WORKLOAD
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/replay"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/internal/tools/gateway"
	"korvane.example/korvane/internal/tools/gateway/credit"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

var (
	program = flag.String("korvane", "./korvane", "the `program` to measure")
	cycle   = flag.Duration("cycle", 30*time.Second, "the length to which the workload's cycles are stretched")
	lead    = flag.Duration("lead", 10*time.Second, "how long before the cut-off borrowers ask; on a few cores their reads are rationed, and need more")
	late    = flag.Float64("late", 3.3, "the `percent` of each cycle's trades that come after they have asked, as in an even flow with cycles of five minutes")
	cycles  = flag.Int("cycles", 0, "play only so many cycles, unless it is 0")
	limit   = flag.Uint64("limit", 1<<50, "each borrower's limit, in `cents`; with 0 nobody borrows")
	haircut = flag.Uint64("haircut", 10, "in `percent`")
	face    = flag.Uint64("face", 1000_00, "the face value of a unit, in `cents`")
)

const (
	lender     = "LENDER"
	lenderCash = 1 << 55
	rate       = 3 * credit.Percent
	timeout    = time.Minute
)

func main() {
	flag.Parse()
	if flag.NArg() != 1 || *lead >= *cycle {
		log.Fatal("give the folder of a workload, and a lead that is shorter than the cycle")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

type market struct {
	*workload.Workload
	dir     string
	cycles  int
	value   float64
	folders map[string]*store.Store
}

func run(ctx context.Context) (err error) {
	m := market{folders: map[string]*store.Store{}}
	m.Workload, err = workload.Load(flag.Arg(0))
	if err != nil {
		return err
	}
	m.stretch()
	*program, err = filepath.Abs(*program)
	if err != nil {
		return err
	}
	m.dir, err = os.MkdirTemp("", "credit-bench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(m.dir)
	options := replay.Options{Lead: 20 * time.Second, Adjust: func(g *protocol.Genesis, o *localnet.Options) {
		g.Members = append(g.Members, protocol.MemberInfo{Name: lender})
		g.DefaultFaceValue = *face
		defaults := protocol.DefaultGenesis("")
		g.SideTotal = defaults.SideTotal
		o.Binary = *program
	}}
	options.Timeout = time.Duration(m.CarryCycles)**cycle + 2*timeout // The gateways go on after the last trade.
	if *limit > 0 {
		if err := m.makeFolders(ctx); err != nil {
			return err
		}
		options.During = m.lend
	}
	result, err := replay.Run(ctx, m.Workload, options)
	if result != nil {
		fmt.Println(result.Figures)
		fmt.Printf("first cycle, by value: %.2f%%\n", 100*result.FirstCycleByValue)
	}
	return err
}

// stretch spreads each cycle's trades evenly before the borrowers ask, but for the late ones, which it spreads over the last fifth of the lead.
func (m *market) stretch() {
	length, asks, played := float64(cycle.Milliseconds()), float64((*cycle - *lead).Milliseconds()), 0
	for played < len(m.Trades) && (*cycles == 0 || m.cycles < *cycles) {
		rows := m.Trades[played:]
		for i := range rows {
			if int(rows[i].AtMs)/int(m.CycleMs) > m.cycles {
				rows = rows[:i]
				break
			}
		}
		early := float64(len(rows)) * (1 - *late/100)
		for i := range rows {
			at := asks * float64(i) / early
			if float64(i) > early {
				at = length - (length-asks)/5*(float64(len(rows)-i))/(float64(len(rows))-early)
			}
			rows[i].AtMs = float64(m.cycles)*length + at
			m.value += float64(rows[i].Cash)
		}
		played += len(rows)
		m.cycles++
	}
	m.Trades = m.Trades[:played]
	m.CycleMs = cycle.Milliseconds()
}

// makeFolders gives everybody the same terms, and daily sums without a limit.
func (m *market) makeFolders(ctx context.Context) error {
	terms, priced := credit.Change{Rate: new(uint64(rate)), Lead: lead}, map[workload.Asset]bool{}
	for _, t := range m.Trades {
		if m.Wrong(&t) == "" && !priced[t.ISIN] {
			priced[t.ISIN] = true
			terms.Bonds = append(terms.Bonds, store.Bond{ISIN: m.AssetName(t.ISIN), Price: uint64(t.Cash/t.Quantity) * 100 * credit.Percent / *face, Haircut: *haircut * credit.Percent})
		}
	}
	create := func(name string, role store.Role, parties ...string) error {
		s, err := store.Create(filepath.Join(m.dir, name))
		if err != nil {
			return err
		}
		m.folders[name] = s
		s.Later(ctx, func(tx *store.Tx) { tx.SetDailySums(store.Sums{Cash: protocol.NoLimit, Face: protocol.NoLimit}) })
		own := terms
		for _, party := range parties {
			own.Lines = append(own.Lines, store.Line{Party: party, Limit: *limit})
		}
		return credit.Set(ctx, s, "the benchmark", role, own, protocol.DefaultGenesis("").Currency)
	}
	for _, member := range m.Members {
		if err := create(member, store.Borrower, lender); err != nil {
			return err
		}
	}
	return create(lender, store.Lender, m.Members...)
}

// lend runs the gateways until the workload's last trade has had its last try.
func (m *market) lend(ctx context.Context, stage *replay.Stage) error {
	c := client.New(stage.Network, client.ProofsOnDemand())
	defer c.Close()
	issuer, err := stage.Local.IssuerKey(protocol.ReserveLedger)
	if err != nil {
		return err
	}
	mint := protocol.Transaction{Ledger: protocol.ReserveLedger, Kind: protocol.Mint, ID: lender, Postings: []protocol.Posting{{Member: lender, Asset: protocol.CashName, Amount: lenderCash}}}
	bank := c.As("", issuer)
	if err := bank.SignTransaction(&mint); err != nil {
		return err
	}
	if results, err := bank.SubmitTransactions(ctx, protocol.ReserveLedger, mint); err != nil || !results[0].Applied() {
		return errors.Join(err, errors.New("the lender got no cash"))
	}
	as := func(name string) (*client.Handle, error) {
		key, err := client.LoadKey(stage.Local.MemberKeyPath(name))
		return c.As(name, key), err
	}

	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	process := exec.CommandContext(ctx, *program, "gateway", "--member", lender, "--genesis", stage.Local.GenesisPath(), "--key", stage.Local.MemberKeyPath(lender),
		"--dir", filepath.Join(m.dir, lender), "--listen", "127.0.0.1:0", "--timeout", timeout.String())
	process.Stderr = os.Stderr
	if err := process.Start(); err != nil {
		return err
	}
	running.Go(func() { _ = process.Wait() }) // It is killed.
	var starting errgroup.Group
	starting.SetLimit(16)
	for _, member := range m.Members {
		starting.Go(func() error {
			firm, err := as(member)
			if err != nil {
				return err
			}
			g, err := gateway.New(ctx, c, firm, m.folders[member], timeout, slog.Default().With("member", member))
			if err == nil {
				running.Go(func() { g.RunCredit(ctx) })
			}
			return err
		})
	}
	if err := starting.Wait(); err != nil {
		return err
	}
	last := m.cycles + m.CarryCycles
	if err := idle.For(ctx, time.Until(stage.At(float64(last)*float64(m.CycleMs)))); err != nil {
		return err
	}
	if _, _, err := stage.AwaitCycle(ctx, last); err != nil {
		return err
	}
	firm, err := as(lender)
	if err != nil {
		return err
	}
	return m.report(ctx, firm, stage.CyclesBefore)
}

// report goes by the lender's feed alone.
func (m *market) report(ctx context.Context, firm *client.Handle, before uint64) error {
	principal, owed := map[protocol.Identity]uint64{}, map[string]uint64{}
	var peak, largest uint64
	var repos int
	for n := range uint64(m.cycles) {
		var opened, unopened, overdue int
		number := before + n + 1
		var outcomes []client.Outcome
		for page, err := range firm.Outcomes(ctx, client.Cursor{Cycle: number}, number) {
			if err != nil {
				return err
			}
			outcomes = append(outcomes, page.Outcomes...)
		}
		for _, o := range outcomes {
			switch id := o.Trade(); {
			case o.Leg() == protocol.OpenLeg && o.State == client.Settled:
				principal[id] = o.Cash
				owed[id.Seller] += o.Cash
				opened++
			case o.Leg() == protocol.OpenLeg:
				unopened++
			case o.State == client.Settled:
				owed[id.Seller] -= principal[id]
			case o.State == client.Carried:
				overdue++
			}
		}
		var all uint64
		var borrowers int
		for name, cash := range owed {
			if cash > *limit {
				return fmt.Errorf("%s owes %d after cycle %d, which is over its limit", name, cash, n+1)
			}
			all += cash
			largest = max(largest, cash)
			borrowers += int(min(cash, 1))
		}
		peak = max(peak, all)
		repos += opened
		fmt.Printf("cycle %d: %d repos opened, %d did not, %d overdue; %d borrowers owe %.1f%% of a cycle's value\n", n+1, opened, unopened, overdue, borrowers, m.share(all))
	}
	fmt.Printf("peak credit: %.1f%% of a cycle's value, and %.1f%% to one borrower; %d repos a cycle\n", m.share(peak), m.share(largest), repos/m.cycles)
	return nil
}

func (m *market) share(cash uint64) float64 { return 100 * float64(cash) * float64(m.cycles) / m.value }
