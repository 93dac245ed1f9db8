//go:build long

package faults

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/replay"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/clockshift"
	"korvane.example/korvane/test/harness"
)

// This benchmark times finality on 15 processes beside obligations that wait, fall due and go on failing. Allow it 40 GB of memory:
//
//	go test -tags long ./test/faults -run '^$' -bench Dates -benchtime 1x -v -timeout 1h

var (
	waitingRows   = flag.Int("waiting", 11_520_000, "how many `obligations` wait and then fall due in BenchmarkDates")
	laterRows     = flag.Int("waiting-longer", 23_520_000, "how many more `obligations` wait for a later day")
	datedMeasured = flag.Int("dated-cycles", 7, "how many `cycles` of each kind BenchmarkDates times")
)

// A datedMarket has 600 members, of whom 20 hold each of 3,000 securities. Trading is uneven in both. In 3% of the
// trades the seller is none of the holders, and so fails. A venue sends them all, because that is the quickest way in.
type datedMarket struct {
	*story
	venue  *client.Handle
	offset time.Duration // of the nodes' clocks
	cycle  uint64        // the open one
	calls  uint64
}

const datedMembers, datedSecurities, datedHolders, ordinaryRows = 600, 3000, 20, 40_000

func (m *datedMarket) holder(security, rank int) string {
	return m.Network.Members[(rank*(1+security%29))%(datedMembers-datedHolders)].Name
}

// at puts all clocks at a time.
func (m *datedMarket) at(now time.Time) {
	m.offset = time.Until(now)
	m.passTime(m.offset)
	key, err := config.ReadKey(m.Local.VenueKeyPath(m.Network.Venues[0].Name))
	m.must(err)
	m.venue = m.client.As(m.Network.Venues[0].Name, key)
}

func (m *datedMarket) open() {
	m.at(time.Now())
	var bonds, cash []protocol.Posting
	var mandates []protocol.Mandate
	for _, member := range m.Network.Members {
		cash = append(cash, protocol.Posting{Member: member.Name, Asset: protocol.CashName, Amount: 1 << 52})
		mandate := protocol.Mandate{Member: member.Name, Venue: m.venue.Name(), Number: 1, Limits: protocol.Limits{Cash: 1 << 62, Face: 1 << 62}}
		m.must(m.as(member.Name).SignMandate(&mandate))
		mandates = append(mandates, mandate)
	}
	for security, isin := range m.Network.Securities {
		for rank := range datedHolders {
			bonds = append(bonds, protocol.Posting{Member: m.holder(security, rank), Asset: isin, Amount: 1 << 40})
		}
	}
	m.issue(protocol.Transaction{Ledger: protocol.ReserveLedger, Kind: protocol.Mint, ID: "cash", Postings: cash})
	for some := range slices.Chunk(bonds, protocol.MaxPostings) {
		m.issue(protocol.Transaction{Ledger: protocol.TitleNet, Kind: protocol.Mint, ID: some[0].Asset + some[0].Member, Postings: some})
	}
	var givers errgroup.Group
	givers.SetLimit(64)
	for _, mandate := range mandates {
		handle := m.as(mandate.Member)
		givers.Go(func() error {
			_, err := handle.SubmitMandates(m.ctx, mandate)
			return err
		})
	}
	m.must(givers.Wait())
}

// send has so many new trades saved.
func (m *datedMarket) send(rows int, timing protocol.Timing) {
	const callRows = 4000
	var calls errgroup.Group
	calls.SetLimit(32)
	for range rows / callRows {
		m.calls++
		call := m.calls
		calls.Go(func() error {
			dice := rand.New(rand.NewPCG(call, 0))
			busy, trades := rand.NewZipf(dice, 1.3, 1, datedSecurities-1), make([]protocol.Obligation, callRows)
			for i := range trades {
				security, rank := int(busy.Uint64()), dice.IntN(1+dice.IntN(datedHolders))
				buyer, seller := m.holder(security, rank), m.holder(security, (rank+1+dice.IntN(datedHolders-1))%datedHolders)
				if dice.IntN(100) < 3 {
					seller = m.Network.Members[datedMembers-1-dice.IntN(datedHolders)].Name
				}
				quantity := uint64(100 * (1 + dice.ExpFloat64()*10))
				trades[i] = protocol.Obligation{
					Identity: protocol.Identity{TradeDate: m.Network.Day(m.cycle), Buyer: buyer, Seller: seller, TradeID: fmt.Sprint(call, "-", i), Venue: m.venue.Name()},
					Terms:    protocol.Terms{ISIN: m.Network.Securities[security], Quantity: quantity, Cash: quantity * (9500 + dice.Uint64N(1000)), Timing: timing},
				}
			}
			answers, err := m.venue.Submit(m.ctx, trades...)
			if i := slices.IndexFunc(answers, func(a client.Answer) bool { return !a.Saved() }); err == nil && i >= 0 {
				return fmt.Errorf("a trade is answered with %s", answers[i].Reason)
			}
			return err
		})
	}
	m.must(calls.Wait())
}

// closeCycle lets the time pass until shortly before the cut-off, and returns how long it is from there until both ledgers report the commit.
func (m *datedMarket) closeCycle(notice time.Duration) time.Duration {
	cutoff := m.Network.Cutoff(m.cycle)
	m.at(cutoff.Add(-notice))
	var watchers errgroup.Group
	for _, ledger := range protocol.Ledgers {
		verdicts := m.as(m.Network.Members[0].Name).WatchVerdicts(m.ctx, ledger, m.cycle)
		watchers.Go(func() error {
			for applied, err := range verdicts {
				if err != nil || applied.Verdict == protocol.Commit {
					return err
				}
			}
			return m.ctx.Err()
		})
	}
	m.must(watchers.Wait())
	m.cycle++
	return time.Now().Add(m.offset).Sub(cutoff).Round(time.Millisecond)
}

// ordinary times cycles of the brief's size, each with so many more trades that have a timing.
func (m *datedMarket) ordinary(name string, dated int, timing protocol.Timing) {
	var took []time.Duration
	for range *datedMeasured {
		m.send(ordinaryRows, protocol.Timing{})
		m.send(dated, timing)
		took = append(took, m.closeCycle(2500*time.Millisecond))
	}
	slices.Sort(took)
	m.t.Logf("%s: median %v of %v", name, took[len(took)/2], took)
}

func BenchmarkDates(b *testing.B) {
	g := protocol.DefaultGenesis("dates")
	g.BookTotal = g.BookLimit() // The other limits are lifted only so that three days can be sent in a few cycles.
	g.RaiseLimits(protocol.MaxObligationLimit)
	g.CycleMS = (30 * time.Minute).Milliseconds()
	addOutsiders(&g, datedMembers)
	for i := range datedSecurities {
		g.Securities = append(g.Securities, fmt.Sprint("BOND", i))
	}
	replay.AdmitVenues(&g)
	clocks := clockshift.Clocks(b.TempDir())
	local, err := localnet.Create(filepath.Join(harness.Dir(b), "cluster"), g, localnet.Options{Binary: harness.Build(b, clockshift.Program), Env: []string{clocks.Env()}})
	if err != nil {
		b.Fatal(err)
	}
	defer local.Close()
	if err := local.Start(b.Context(), time.Now()); err != nil {
		b.Fatal(err)
	}
	s := &story{Stage: &replay.Stage{Local: local, Network: local.Network()}, t: b, ctx: b.Context(), clocks: clocks, client: client.New(local.Network())}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		(&datedMarket{story: s, cycle: 1}).play()
	}()
	<-ended
	if s.client.Close(); s.err != nil {
		b.Fatal(s.err)
	}
}

func (m *datedMarket) play() {
	m.open()
	due := protocol.Timing{SettlementDate: m.Network.Day(1).AddDays(2)}
	m.ordinary("none wait", 0, due)
	const loads = 12
	for range loads {
		m.send((*waitingRows-*datedMeasured*ordinaryRows)/loads, due)
		m.send(*laterRows/loads, protocol.Timing{SettlementDate: due.SettlementDate.AddDays(1)})
		m.closeCycle(0)
	}
	m.ordinary("as many again are saved for later", ordinaryRows, due)
	m.ordinary("all wait", 0, due)

	m.kill(authorities...)
	began := time.Now()
	m.must(m.clocks.Set(m.offset, m.offset, everyone...))
	m.start(authorities...)
	m.t.Logf("all authorities restart in %v", time.Since(began).Round(time.Millisecond))
	for m.Network.Day(m.cycle+1) < due.SettlementDate {
		m.cycle++
	}
	m.closeCycle(0)
	m.send(ordinaryRows, protocol.Timing{})
	took := m.closeCycle(15 * time.Second) // A real cycle gives the tally five minutes.
	cycle, err := m.as(m.Network.Members[0].Name).Cycle(m.ctx, m.cycle-1)
	m.must(err)
	m.t.Logf("all fall due: %v, with %d settled and %d carried", took, cycle.Settled, cycle.Carried)
	m.ordinary("those go on failing", 0, due)
	m.t.Logf("since its restart, an authority has needed %d MB", m.Local.Usage(protocol.Council.Node(0)).PeakRSS/1e6)
}
