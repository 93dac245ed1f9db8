//go:build long

package faults

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"korvane.example/korvane/api"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/replay"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/clockshift"
	"korvane.example/korvane/test/harness"
)

const day = 24 * time.Hour

// tellOverDays plays a story on a cluster that settles once a day, and has no other traffic.
func tellOverDays(t *testing.T, g protocol.Genesis, workers, daysPast int, plot func(*story)) {
	g.CycleMS = day.Milliseconds()
	tellQuietly(t, g, workers, time.Duration(daysPast)*day, plot)
}

// tellQuietly plays a story on a cluster with long cycles and no other traffic, which began so long before the open cycle.
func tellQuietly(t *testing.T, g protocol.Genesis, workers int, past time.Duration, plot func(*story)) {
	program := harness.Build(t, "korvane.example/korvane/test/faults/shortlog")
	tellQuietlyWith(t, g, localnet.Options{Binary: program, Workers: workers}, past, plot)
}

// tellQuietlyWith is tellQuietly for any program that goes by shifted clocks.
func tellQuietlyWith(t *testing.T, g protocol.Genesis, o localnet.Options, past time.Duration, plot func(*story)) {
	tellFrom(t, g, o, past, 0, plot)
}

// tellFrom begins that story with every clock so far behind, so that days can pass and end at the real time.
func tellFrom(t testing.TB, g protocol.Genesis, o localnet.Options, past, behind time.Duration, plot func(*story)) {
	harness.AwaitRoom(t)
	g.Securities = []string{"GILT"}
	clocks := clockshift.Clocks(t.TempDir())
	const traders, padders = 3, 8
	addOutsiders(&g, traders+padders)
	defer runtime.KeepAlive(&g) // Or a failure could crash the collector. See journal/bugs/sdk-free-object.md.
	o.Env = []string{"GOMAXPROCS=4", clocks.Env()}
	local, err := localnet.Create(filepath.Join(harness.Dir(t), "cluster"), g, o)
	if err != nil {
		t.Fatal(err)
	}
	defer local.Close()
	origin := time.Now().Add(-time.Duration(g.CycleMS)*time.Millisecond/2 - past) // No cut-off comes by itself, for the next is always half a cycle away.
	if behind > 0 {
		origin = time.Now().Add(-behind - past)
		if err := clocks.Set(-behind, 0, everyone...); err != nil {
			t.Fatal(err)
		}
	}
	if err := local.Start(t.Context(), origin); err != nil {
		t.Fatal(err)
	}
	s := &story{
		Stage: &replay.Stage{Local: local, Network: local.Network()}, t: t, ctx: t.Context(), clocks: clocks,
		w: workload.New(workload.Spec{Members: []string{outsider(1)}, Securities: g.Securities}), client: client.New(local.Network(), client.ClockOffset(-behind)),
	}
	for i := range padders {
		s.padders = append(s.padders, outsider(traders+i))
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		plot(s)
		s.must(local.Err())
	}()
	<-ended
	if s.client.Close(); s.err != nil {
		t.Fatal(s.err)
	}
}

// passTime lets every host run on, in an instant, until it is so far ahead of the real time.
func (s *story) passTime(offset time.Duration) {
	s.client.Close()
	s.client = client.New(s.Network, client.ClockOffset(offset))
	s.must(s.clocks.Set(offset, offset, everyone...))
}

// skipTo restarts everything, lets days pass, and waits until so many cycles have settled.
// The days pass while the nodes run, for only running time lets them forget a date.
func (s *story) skipTo(cycles uint64) {
	s.kill(everyone...)
	s.start(everyone...)
	before := map[protocol.NodeID]time.Time{}
	for _, id := range authorities {
		s.await("a running date to be saved", func() bool { return !s.runningDate(id).IsZero() })
		before[id] = s.runningDate(id)
	}
	s.passTime(time.Duration(cycles) * day)
	s.await("the days to pass", func() bool {
		return !slices.ContainsFunc(s.infos(everyone), func(info client.Info) bool { return info.SettledCycle < cycles })
	})
	s.awaitRunningDates(before)
}

// awaitRunningDates waits until the authorities have saved the days that passed. A kill loses the running time
// since the last save, which is a minute at most unless days pass in an instant.
func (s *story) awaitRunningDates(before map[protocol.NodeID]time.Time) {
	saved := func() (n int) {
		for id, at := range before {
			if s.runningDate(id).Sub(at) > day/2 {
				n++
			}
		}
		return n
	}
	s.await("the running dates to be saved", func() bool { return saved() >= protocol.Council.Quorum() })
	// One that read its wall clock just before the skip, and its running time just after, never counts those days.
	s.within(5*time.Second, func() bool { return saved() == len(before) })
}

// runningDate returns the one that an authority has saved, or the zero time.
func (s *story) runningDate(id protocol.NodeID) time.Time {
	for _, path := range s.files(id, "running-date") {
		if data, err := os.ReadFile(path); err == nil && len(data) >= 8 {
			return time.UnixMilli(int64(binary.BigEndian.Uint64(data)))
		}
	}
	return time.Time{}
}

func (s *story) trade(id string, date protocol.Date, cash uint64) protocol.Obligation {
	o := protocol.Obligation{Identity: protocol.Identity{TradeDate: date, Buyer: outsider(1), Seller: outsider(2), TradeID: id}, Terms: protocol.Terms{ISIN: "GILT", Quantity: 1, Cash: cash}}
	s.must(s.as(o.Buyer).SignObligation(&o))
	s.must(s.as(o.Seller).SignObligation(&o))
	return o
}

// wantAnswer submits an obligation, and checks the answer and then, once it is no longer lagging, the status.
func (s *story) wantAnswer(o protocol.Obligation, want protocol.Answer, state client.State) {
	buyer := s.as(o.Buyer)
	answers, err := buyer.Submit(s.ctx, o)
	s.must(err)
	if a := answers[0]; a.Answer != want || a.BuildProof() == nil || a.Forgotten() != (state == client.Forgotten) || a.Refused() != (state == client.Unknown) {
		s.failf("trade %q got %+v, and not %+v", o.TradeID, a, want)
	}
	s.awaitState(o, state)
}

func (s *story) awaitState(o protocol.Obligation, state client.State) {
	s.await("trade "+o.TradeID+" to be "+string(state), func() bool {
		statuses, err := s.as(o.Buyer).Status(s.ctx, o.Identity)
		s.must(err)
		return statuses[0].State == state
	})
}

// TestOldDatesAreForgottenAndStillAudited follows two trades from their day to the archive folder.
func TestOldDatesAreForgottenAndStillAudited(t *testing.T) {
	t.Parallel()
	t.Run("in version 3", func(t *testing.T) { forgetOldDates(t, 3, 0) })
	t.Run("in version 4", func(t *testing.T) { forgetOldDates(t, 4, protocol.MaxReprieves) })
}

// forgetOldDates allows for so many extra tries, which the restarts between the days give the unpaid trade.
func forgetOldDates(t *testing.T, version int, extra uint64) {
	t.Parallel()
	g := protocol.DefaultGenesis("retention")
	g.TradeDays, g.CarryCycles, g.Shards = 1, 0, 2
	g.Version = version
	tellOverDays(t, g, 0, 0, func(s *story) {
		s.issue(protocol.Transaction{Ledger: protocol.TitleNet, Kind: protocol.Mint, ID: "bonds", Postings: []protocol.Posting{{Member: outsider(2), Asset: "GILT", Amount: 9}}})
		s.issue(protocol.Transaction{Ledger: protocol.ReserveLedger, Kind: protocol.Mint, ID: "cash", Postings: []protocol.Posting{{Member: outsider(1), Asset: protocol.CashName, Amount: 90}}})
		date := s.Network.Day(1)
		paid, unpaid, late := s.trade("paid", date, 10), s.trade("unpaid", date, 1000), s.trade("late", date, 10)
		first := protocol.Answer{Cycle: 1}
		s.wantAnswer(paid, first, client.Pending)
		s.wantAnswer(unpaid, first, client.Pending)

		// The window has long passed the date, but one of its trades is still carried, since all those cycles were late.
		s.skipTo(5)
		s.wantAnswer(paid, first, client.Settled)
		s.wantAnswer(unpaid, first, client.Carried)
		s.wantAnswer(late, protocol.Answer{Reason: protocol.StaleTradeDate}, client.Unknown)

		forgotten := func() {
			s.awaitState(paid, client.Forgotten)
			for _, o := range []protocol.Obligation{paid, unpaid, late, s.trade("paid", date, 11)} {
				s.wantAnswer(o, protocol.Answer{Reason: protocol.Forgotten}, client.Forgotten)
			}
		}
		for cycle := range 1 + extra {
			s.skipTo(6 + cycle)
		}
		s.skipTo(8 + extra)
		forgotten()
		s.prune()
		s.skipTo(16 + extra)
		fresh := s.trade("fresh", s.Network.Day(17+extra), 10)
		s.wantAnswer(fresh, protocol.Answer{Cycle: 17 + extra}, client.Pending)
		s.prune()
		s.await("history to move to every archive folder", func() bool {
			return !slices.ContainsFunc(everyone, func(id protocol.NodeID) bool { return s.logged(id, "moved history") == 0 })
		})
		s.await("the indexes of old days to be removed", func() bool {
			old := func(folder string) bool {
				return filepath.Base(folder) < fmt.Sprintf("day-%d", s.Network.Day(14+extra))
			}
			return !slices.ContainsFunc(everyone, func(id protocol.NodeID) bool { return slices.ContainsFunc(s.files(id, "*/index/day-*"), old) })
		})

		// So many nodes lose everything, one of a group at a time, that no quorum is without one of them.
		var wiped nodes
		for _, round := range []nodes{{authorities[0], titleNet[0], reserve[0]}, {authorities[1], titleNet[1], reserve[1]}, {authorities[2]}} {
			s.rebuildWithArchive(round)
			wiped = append(wiped, round...)
		}
		// The others lose their archives, so all of the distant past now comes from the rebuilt.
		others := without(everyone, wiped...)
		s.kill(others...)
		for _, id := range others {
			s.must(os.RemoveAll(filepath.Join(s.Local.DataDir(id), "archive")))
		}
		s.start(others...)
		forgotten()
		s.wantAnswer(fresh, protocol.Answer{Cycle: 17 + extra}, client.Pending)
		s.skipTo(17 + extra)
		s.awaitState(fresh, client.Settled)

		var outcomes []string
		for page, err := range s.as(paid.Buyer).Outcomes(s.ctx, client.Cursor{}, 8+extra) {
			s.must(err)
			for _, o := range page.Outcomes {
				if o.Final() {
					outcomes = append(outcomes, o.TradeID+" "+string(o.State))
				}
			}
		}
		if want := []string{"paid settled", "unpaid rejected"}; !slices.Equal(outcomes, want) {
			s.failf("the outcomes of forgotten days are %q", outcomes)
		}
		var cash []int64
		for m, err := range s.as(paid.Buyer).Movements(s.ctx, protocol.ReserveLedger, 1, 2) {
			s.must(err)
			cash = append(cash, m.Amount)
		}
		closing, err := s.as(paid.Buyer).Balances(s.ctx, protocol.ReserveLedger, 2)
		if s.must(err); !slices.Equal(cash, []int64{90, -10}) || !slices.Equal(closing, []client.Balance{{Asset: protocol.CashName, Amount: 80}}) {
			s.failf("a statement of forgotten days has %v, and closes with %v", cash, closing)
		}
		cycle, err := s.as(paid.Buyer).Cycle(s.ctx, 1)
		if s.must(err); cycle.Attempts[len(cycle.Attempts)-1].Certificate == nil {
			s.failf("the first cycle has no certificate")
		}
		if f := s.audited(); f.Saved != 3 || f.Settled != 2 || f.Rejected != 1 || f.Cycles != 17+extra {
			s.failf("the audit found %+v", f)
		}
	})
}

// TestAForgottenDateIsNoRefusalAtATerminal asks workers about a date from the network's first day, twenty days ago.
func TestAForgottenDateIsNoRefusalAtATerminal(t *testing.T) {
	t.Parallel()
	g, program := protocol.DefaultGenesis("forgotten"), harness.Korvane(t)
	g.Shards = 2
	tellOverDays(t, g, 1, 20, func(s *story) {
		o := s.trade("old", s.Network.Day(1), 10)
		s.awaitState(o, client.Forgotten)
		line, err := protojson.Marshal(api.FromObligation(&o))
		s.must(err)
		for command, code := range map[string]int{"submit": 6, "obligation": 6} {
			cmd := exec.CommandContext(s.ctx, program, command, "--genesis", s.Local.GenesisPath(), "--member", o.Buyer, "--timeout", hung.String())
			cmd.Stdin = bytes.NewReader(line)
			out, _ := cmd.Output()
			if cmd.ProcessState.ExitCode() != code || !bytes.Contains(out, []byte(`"old": forgotten: `)) {
				s.failf("%s exits with %d, and prints %s", command, cmd.ProcessState.ExitCode(), out)
			}
		}
		for _, command := range [][]string{{"request-cancel"}, {"hold"}, {"prove", "--out", filepath.Join(t.TempDir(), "proof")}} {
			cmd := exec.CommandContext(s.ctx, program, append(command, "--genesis", s.Local.GenesisPath(), "--member", o.Buyer, "--timeout", hung.String(),
				"--buyer", o.Buyer, "--seller", o.Seller, "--trade-id", o.TradeID, "--trade-date", fmt.Sprint(o.TradeDate))...)
			if out, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != 6 {
				t.Errorf("%s exits with %d, and prints %s", command[0], cmd.ProcessState.ExitCode(), out)
			}
		}
	})
}

// rebuildWithArchive wipes nodes, and waits until they have their archived history back as well.
func (s *story) rebuildWithArchive(ids nodes) {
	const complete = "all archived history is here"
	s.kill(ids...)
	s.each(s.Local.Wipe, ids...)
	want := map[protocol.NodeID]int{}
	for _, id := range ids {
		want[id] = s.logged(id, complete) + len(auditlog.Names(s.Network, id.Group()))
	}
	s.start(ids...)
	for _, id := range ids {
		s.await("the archive folder to be fetched", func() bool { return s.logged(id, complete) >= want[id] })
		if s.logged(id, "rebuilding from the peers' checkpoint") == 0 || len(s.files(id, "archive/segments/*")) == 0 {
			s.failf("%s was not rebuilt from a checkpoint and the peers' archives", id)
		}
	}
}

// audited exports the whole history, and audits it.
func (s *story) audited() *audit.Figures {
	export := client.Export{Dir: s.t.TempDir()}
	operator, err := config.ReadKey(s.Local.OperatorKeyPath(0))
	s.must(err)
	s.must(s.client.As(protocol.OperatorName(0), operator).Export(s.ctx, protocol.Council, export))
	for _, ledger := range protocol.Ledgers {
		issuer, err := s.Local.IssuerKey(ledger)
		s.must(err)
		s.must(s.client.As("", issuer).Export(s.ctx, ledger, export))
	}
	a, err := audit.New(s.Network, export.Dir)
	s.must(err)
	report, err := a.Run(s.ctx)
	if s.must(err); !report.Passed {
		s.failf("%v", report)
	}
	return report.Figures
}
