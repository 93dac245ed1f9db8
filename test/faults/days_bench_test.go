//go:build long

package faults

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/tools/recovery"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/clockshift"
	"korvane.example/korvane/test/harness"
)

var (
	agedDays   = flag.Int("aged-days", 60, "how many days BenchmarkAge plays")
	tradesADay = flag.Int("trades-a-day", 100_000, "for BenchmarkAge")
	cyclesADay = flag.Int("cycles-a-day", 24, "for BenchmarkAge")
)

// BenchmarkAge prints what each day's export and audit cost, and around day 10 and the last day what a rebuild and the council's recovery do.
func BenchmarkAge(b *testing.B) {
	const traders = 40
	g := protocol.DefaultGenesis("age")
	g.ObligationLimit = max(g.ObligationLimit, int64(*tradesADay))
	var cash, bonds []protocol.Posting
	for i := range traders {
		g.Members = append(g.Members, protocol.MemberInfo{Name: fmt.Sprint("firm-", i)})
		cash = append(cash, protocol.Posting{Member: g.Members[i].Name, Asset: protocol.CashName, Amount: 1 << 44})
		bonds = append(bonds, protocol.Posting{Member: g.Members[i].Name, Asset: "GILT", Amount: 1 << 40})
	}
	age(b, g, localnet.Options{Binary: harness.Build(b, clockshift.Program)}, *agedDays+1, *cyclesADay, func(a *aging) {
		a.issue(protocol.Transaction{Ledger: protocol.ReserveLedger, Kind: protocol.Mint, ID: "cash", Postings: cash})
		a.issue(protocol.Transaction{Ledger: protocol.TitleNet, Kind: protocol.Mint, ID: "bonds", Postings: bonds})
		fmt.Println("day\texport: cpu s\tMB\taudit: cpu s\tMB read\tMB kept\trecovery: cpu s\tMB read\trebuild: s\tcpu s\tMB")
		for a.today < *agedDays {
			a.tradeForADay(g.Members[:traders])
			a.endDay()
			time.Sleep(time.Second) // The nodes are closing the day, on the same cores.
			exported, kept := megabytesIn(a.path("history")), megabytesIn(a.path("results"))
			exportCPU, _ := costOf(a.exportDay)
			line := fmt.Sprintf("%d\t%.2f\t%.1f", a.today, exportCPU, megabytesIn(a.path("history"))-exported)
			measured := slices.Contains([]int{9, 10, 11, *agedDays - 2, *agedDays - 1, *agedDays}, a.today)
			var recoveryCPU, recoveryRead float64
			if measured { // The results are still yesterday's, so there is a whole day to run again.
				recoveryCPU, recoveryRead = costOf(a.rehearseRecovery)
			}
			auditCPU, auditRead := costOf(func() {
				if r := a.auditDay(); r.Figures.Settled != uint64(a.today**tradesADay) {
					a.failf("the audit of day %d says %v", a.today, &r)
				}
			})
			line += fmt.Sprintf("\t%.2f\t%.1f\t%.1f", auditCPU, auditRead, megabytesIn(a.path("results"))-kept)
			if measured {
				line += fmt.Sprintf("\t%.2f\t%.1f\t%s", recoveryCPU, recoveryRead, a.rebuild(authorities[6]))
			}
			fmt.Println(line)
		}
	})
}

// tradeForADay has a day's trades saved. A few sellers are far busier than the rest.
func (a *aging) tradeForADay(traders []protocol.MemberInfo) {
	var handles []*client.Handle
	for _, m := range traders {
		handles = append(handles, a.as(m.Name))
	}
	date := a.Network.Day(uint64(a.today*a.cyclesADay + 1))
	var all errgroup.Group
	for buyer := range traders {
		all.Go(func() error {
			random := rand.New(rand.NewPCG(uint64(a.today), uint64(buyer)))
			sellers := rand.NewZipf(random, 1.1, 1, uint64(len(traders)-2))
			var trades []protocol.Obligation
			for i := buyer; i < *tradesADay; i += len(traders) {
				seller := int(sellers.Uint64())
				if seller >= buyer {
					seller++
				}
				o := protocol.Obligation{
					Identity: protocol.Identity{TradeDate: date, Buyer: traders[buyer].Name, Seller: traders[seller].Name, TradeID: fmt.Sprintf("%03d-%d", a.today, i)},
					Terms:    protocol.Terms{ISIN: "GILT", Quantity: 1 + random.Uint64N(1000), Cash: 1 + random.Uint64N(100_000)},
				}
				if err := errors.Join(handles[buyer].SignObligation(&o), handles[seller].SignObligation(&o)); err != nil {
					return err
				}
				trades = append(trades, o)
			}
			_, err := handles[buyer].Submit(a.ctx, trades...) // The audit counts them.
			return err
		})
	}
	a.must(all.Wait())
}

// rehearseRecovery plans the council's recovery and restores one node, as each signer does.
func (a *aging) rehearseRecovery() {
	key, err := config.ReadKey(a.path("auditor/member.key"))
	a.must(err)
	r, err := recovery.RehearseDismissal(a.ctx, a.client.Network(), a.path("history"), nil, nil, nil, slog.New(slog.DiscardHandler), recovery.Results{Dir: a.path("results"), Key: key})
	if a.must(err); r.From == "" {
		a.failf("the recovery begins at the genesis")
	}
}

// rebuild wipes a node, and says what it has used by the time that it is ready.
func (a *aging) rebuild(id protocol.NodeID) string {
	a.kill(id)
	a.each(a.Local.Wipe, id)
	began, before := time.Now(), a.Local.Usage(id).CPU
	a.start(id)
	took := time.Since(began)
	dir := a.Local.DataDir(id)
	return fmt.Sprintf("%.2f\t%.2f\t%.1f", took.Seconds(), (a.Local.Usage(id).CPU - before).Seconds(), megabytesIn(filepath.Join(dir, "blobs"))+megabytesIn(filepath.Join(dir, "lasting")))
}

// costOf returns the processor seconds that this process and its finished children spend on some work, and the megabytes that they read.
func costOf(work func()) (seconds, megabytes float64) {
	used := func() (seconds, megabytes float64) {
		for _, who := range []int{syscall.RUSAGE_SELF, syscall.RUSAGE_CHILDREN} {
			var usage syscall.Rusage
			_ = syscall.Getrusage(who, &usage) // Its arguments are right.
			seconds += time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
		}
		counts, _ := os.ReadFile("/proc/self/io") // Without it the figure is zero.
		_, _ = fmt.Sscanf(string(counts), "rchar: %f", &megabytes)
		return seconds, megabytes / 1e6
	}
	before, read := used()
	work()
	seconds, megabytes = used()
	return seconds - before, megabytes - read
}

func megabytesIn(dir string) (total float64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error { // At first there is no folder.
		if err == nil {
			total += float64(info.Size()) / 1e6
		}
		return nil
	})
	return total
}
