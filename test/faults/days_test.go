//go:build long

package faults

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/storage/daily"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

var (
	daysToRun  = flag.Int("costed-days", 0, "how many days TestCostOfADay runs")
	tradesADay = flag.Int("trades-a-day", 100_000, "how many trades each of those has")
	cyclesADay = flag.Int("cycles-a-day", 288, "how many cycles each of those has")
)

// An auditor works at a terminal.
type auditor struct {
	*story
	program string
}

// run wants a command to exit with a code, and returns its standard output and the processor time that it took.
func (a auditor) run(code int, args ...string) (string, time.Duration) {
	var said bytes.Buffer
	cmd := exec.CommandContext(a.ctx, a.program, append(args, "--genesis", a.Local.GenesisPath())...)
	cmd.Stderr = &said
	out, _ := cmd.Output() // The exit code says what the error would.
	if cmd.ProcessState.ExitCode() != code {
		a.failf("korvane %s exits with %d, and prints %s%s", args, cmd.ProcessState.ExitCode(), out, &said)
	}
	return string(out), cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
}

func (a auditor) wantOutput(want string, code int, args ...string) {
	if out, _ := a.run(code, args...); !strings.Contains(out, want) {
		a.failf("korvane %s prints %s, which lacks %q", args, out, want)
	}
}

// exportDay does what export --daily does, until a cycle is there. The command itself cannot be told that days have passed, so its auth tokens would be stale.
func (s *story) exportDay(history string, cycle int) {
	s.await("the day to be exported", func() bool {
		day, _, err := audit.ExportDay(s.ctx, s.client, history, audit.AllParts(s.Local.GenesisPath()), false, hung, nil)
		if !errors.Is(err, client.ErrNoBase) {
			s.must(err)
		}
		return day >= daily.DayIn(history, uint64(cycle)).Dir
	})
}

// goOn audits a history after an earlier report, which may be empty.
func (a auditor) goOn(history string, earlier audit.Report) (report audit.Report, took time.Duration) {
	args := []string{"audit", "--json", "--history", history, "--results", history + "-results"}
	if earlier.Passed {
		args = append(args, "--after", fmt.Sprintf("%x", earlier.Result[:]))
	}
	out, took := a.run(0, args...)
	a.must(json.Unmarshal([]byte(out), &report))
	return report, took
}

// endDay lets the days pass up to one, and waits for so many cycles to settle.
func (s *story) endDay(number int, cycles uint64) {
	s.passTime(time.Duration(number) * day)
	s.await("the day to end", func() bool {
		return !slices.ContainsFunc(s.infos(everyone), func(info client.Info) bool { return info.SettledCycle < cycles })
	})
}

// One auditor follows the network from its genesis, and throws each day away once it is audited. Two others join at bases.
func TestAHistoryIsExportedAndAuditedADayAtATime(t *testing.T) {
	t.Parallel()
	g, program := protocol.DefaultGenesis("days"), harness.Korvane(t)
	g.Shards = 2
	tellOverDays(t, g, 1, 1, func(s *story) {
		a := auditor{story: s, program: program}
		whole, early, late := filepath.Join(t.TempDir(), "whole"), t.TempDir(), t.TempDir()
		cash := func(kind protocol.TransactionKind, id string, amount uint64) {
			s.issue(protocol.Transaction{Ledger: protocol.ReserveLedger, Kind: kind, ID: id, Postings: []protocol.Posting{{Member: outsider(1), Asset: protocol.CashName, Amount: amount}}})
		}
		s.exportDay(t.TempDir(), 1) // The nodes have then saved yesterday's bases.
		export := []string{"export", "--daily", "--timeout", hung.String(), "--history"}
		a.wantOutput("cycle-0000000001", 0, append(export, whole)...)
		a.wantOutput("No day has ended", 0, append(export, whole)...)
		a.wantOutput("Wrote", 0, append(export, early, "--base")...)

		s.issue(protocol.Transaction{Ledger: protocol.TitleNet, Kind: protocol.Mint, ID: "bonds", Postings: []protocol.Posting{{Member: outsider(2), Asset: "GILT", Amount: 9}}})
		cash(protocol.Mint, "first", 90)
		paid, unpaid := s.trade("paid", s.Network.Day(2), 10), s.trade("unpaid", s.Network.Day(2), 1000)
		s.wantAnswer(paid, protocol.Answer{Cycle: 2}, client.Pending)
		s.wantAnswer(unpaid, protocol.Answer{Cycle: 2}, client.Pending)
		s.endDay(1, 2)
		s.exportDay(whole, 2)
		_, _, err := audit.ExportDay(s.ctx, s.client, late, audit.AllParts(s.Local.GenesisPath()), true, hung, nil)
		s.must(err)
		first, _ := a.goOn(whole, audit.Report{})

		s.wantAnswer(paid, protocol.Answer{Cycle: 2}, client.Settled)
		cash(protocol.Mint, "second", 1000)
		cash(protocol.Burn, "third", 30)
		s.endDay(2, 3)
		for _, history := range []string{whole, early, late} {
			s.exportDay(history, 3)
		}
		a.wantOutput("sound, from the genesis to the end of cycle 3", 0, "audit", "--history", whole)
		s.must(errors.Join(os.RemoveAll(daily.DayIn(whole, 1).Dir), os.RemoveAll(daily.DayIn(whole, 2).Dir)))
		a.wantOutput("FAILED", 3, "audit", "--history", whole)
		if second, _ := a.goOn(whole, first); second.Start != (audit.Start{After: 2, Result: first.Result}) || second.Figures.Settled != 2 || first.Figures.Open != 1 {
			s.failf("the first report is\n%v\nand the second\n%v", &first, &second)
		}

		a.wantOutput("cycles 2 to 3 follow from the base of cycle 1.\nNOT CHECKED", 0, "audit", "--history", early)
		a.wantOutput(fmt.Sprintf("%q,CASH,50,0\n", outsider(1)), 0, "audit", "--history", late, "--balances", "3")
		a.wantOutput(fmt.Sprintf("amount\nreserve,3,mint,second,%[1]q,CASH,1000\nreserve,3,burn,third,%[1]q,CASH,-30\n", outsider(1)), 0, "audit", "--history", late, "--issuance")
	})
}

// TestCostOfADay is a benchmark, and runs only with -costed-days. Each day's trades go in as fast as they can, and then the clocks skip a day.
func TestCostOfADay(t *testing.T) {
	if *daysToRun == 0 {
		t.Skip("give -costed-days 60")
	}
	const traders = 40
	g, program := protocol.DefaultGenesis("cost-of-a-day"), harness.Korvane(t)
	g.CycleMS = day.Milliseconds() / int64(*cyclesADay)
	g.ObligationLimit = max(g.ObligationLimit, int64(*tradesADay))
	var cash, bonds []protocol.Posting
	for i := range traders {
		g.Members = append(g.Members, protocol.MemberInfo{Name: fmt.Sprint("firm-", i)})
		cash = append(cash, protocol.Posting{Member: g.Members[i].Name, Asset: protocol.CashName, Amount: 1 << 40})
		bonds = append(bonds, protocol.Posting{Member: g.Members[i].Name, Asset: "GILT", Amount: 1 << 40})
	}
	tellQuietlyWith(t, g, localnet.Options{Binary: harness.Build(t, "korvane.example/korvane/test/clockshift/node")}, 0, func(s *story) {
		s.issue(protocol.Transaction{Ledger: protocol.ReserveLedger, Kind: protocol.Mint, ID: "cash", Postings: cash})
		s.issue(protocol.Transaction{Ledger: protocol.TitleNet, Kind: protocol.Mint, ID: "bonds", Postings: bonds})
		a, history := auditor{story: s, program: program}, filepath.Join(t.TempDir(), "history")
		var report audit.Report
		fmt.Println("day\texport s\tits MB\taudit s\tits cpu\tresult MB\trestarts s\trebuilds s")
		for number := 1; number <= *daysToRun; number++ {
			s.tradeForADay(number, g.Members[:traders])
			s.endDay(number, uint64(number**cyclesADay))
			time.Sleep(time.Second) // The nodes are archiving a day, on the same cores.
			exported, kept := megabytesIn(history), megabytesIn(history+"-results")
			var auditCPU time.Duration
			exportTime := secondsOf(func() { s.exportDay(history, (number-1)**cyclesADay+1) })
			auditTime := secondsOf(func() { report, auditCPU = a.goOn(history, report) })
			if f := report.Figures; f.Settled != uint64(number**tradesADay) {
				s.failf("after day %d the audit finds %+v", number, f)
			}
			var restarts, rebuilds []float64
			for i := 0; i < 3 && (number == 10 || number == *daysToRun); i++ {
				s.kill(authorities[6])
				restarts = append(restarts, secondsOf(func() { s.start(authorities[6]) }))
			}
			for range restarts {
				s.kill(authorities[6])
				s.each(s.Local.Wipe, authorities[6])
				rebuilds = append(rebuilds, secondsOf(func() { s.start(authorities[6]) }))
			}
			fmt.Printf("%d\t%.2f\t%.1f\t%.2f\t%.2f\t%.1f\t%.2f\t%.2f\n", number, exportTime, megabytesIn(history)-exported,
				auditTime, auditCPU.Seconds(), megabytesIn(history+"-results")-kept, restarts, rebuilds)
		}
	})
}

// tradeForADay has a day's trades saved. A few sellers are far busier than the rest.
func (s *story) tradeForADay(number int, traders []protocol.MemberInfo) {
	var handles []*client.Handle
	for _, m := range traders {
		handles = append(handles, s.as(m.Name))
	}
	date := s.Network.Day(s.infos(authorities[:1])[0].ClosedCycle + 1)
	var all errgroup.Group
	for buyer := range traders {
		all.Go(func() error {
			random := rand.New(rand.NewPCG(uint64(number), uint64(buyer)))
			sellers := rand.NewZipf(random, 1.1, 1, uint64(len(traders)-2))
			var trades []protocol.Obligation
			for i := buyer; i < *tradesADay; i += len(traders) {
				seller := int(sellers.Uint64())
				if seller >= buyer {
					seller++
				}
				o := protocol.Obligation{
					Identity: protocol.Identity{TradeDate: date, Buyer: traders[buyer].Name, Seller: traders[seller].Name, TradeID: fmt.Sprintf("%03d-%d", number, i)},
					Terms:    protocol.Terms{ISIN: "GILT", Quantity: 1 + random.Uint64N(1000), Cash: 1 + random.Uint64N(100_000)},
				}
				if err := errors.Join(handles[buyer].SignObligation(&o), handles[seller].SignObligation(&o)); err != nil {
					return err
				}
				trades = append(trades, o)
			}
			_, err := handles[buyer].Submit(s.ctx, trades...) // The audit counts them.
			return err
		})
	}
	s.must(all.Wait())
}

func secondsOf(work func()) float64 {
	began := time.Now()
	work()
	return time.Since(began).Seconds()
}

func megabytesIn(dir string) (total float64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error { // At first there is no folder.
		if err == nil {
			total += float64(info.Size()) / 1e6
		}
		return err
	})
	return total
}
