//go:build long

package faults

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/protocol"
)

// These benchmarks time recovery at the brief's size, and check the record as the tests do:
//
//	go test -tags long ./test/faults -run '^$' -bench Resume -benchtime 1x -v -timeout 1h   # 5 minutes
//	go test -tags long ./test/faults -run '^$' -bench AfterADay -benchtime 1x -v -timeout 1h   # 10 minutes, 30 GB of disk

var (
	dayCycles = flag.Int("day-cycles", 288, "how many `cycles` of history BenchmarkAfterADay makes")
	dayCycle  = flag.Duration("day-cycle", time.Second, "the time into which it compresses each")
)

func brief(b *testing.B, cycles int, cycle time.Duration) *workload.Workload {
	o := generate.Defaults(generate.Brief)
	o.Cycles, o.CycleMs = cycles, cycle.Milliseconds()
	w, err := generate.Workload(o)
	if err != nil {
		b.Fatal(err)
	}
	return w
}

// allCores lifts the limit that the tests put on each node.
func allCores(_ *protocol.Genesis, o *localnet.Options) { o.Env = nil }

func (s *story) report(name string, value float64, unit string) {
	s.t.Logf("%s: %.2f %s", name, value, unit)
	s.t.(*testing.B).ReportMetric(value, unit+"/"+strings.ReplaceAll(name, " ", "-"))
}

// stopwatch returns a function that reports the time since. Beside it goes the most processor time
// that any node has used meanwhile, which says more when the host is shared.
func (s *story) stopwatch() (lap func(name string)) {
	var before [protocol.Nodes]time.Duration
	for _, id := range everyone {
		before[id] = s.Local.Usage(id).CPU
	}
	start := time.Now()
	return func(name string) {
		s.report(name, time.Since(start).Seconds(), "s")
		var most time.Duration
		for _, id := range everyone {
			most = max(most, s.Local.Usage(id).CPU-before[id])
		}
		load, _ := os.ReadFile("/proc/loadavg")
		s.t.Logf("\tthe busiest node used %.2f s of processor time; load %.6s", most.Seconds(), load)
	}
}

// outage begins just after a cut-off, while that cycle is being settled, and lasts at least until another is due. It
// reports the time from its end until both ledgers apply a cycle that it held up, and until they have applied all such.
func (s *story) outage(name string, lasts time.Duration, begin, end func()) {
	s.settles()
	cycle := s.next()
	s.sleep(time.Until(s.Network.Cutoff(cycle).Add(30 * time.Millisecond)))
	begin()
	s.sleep(max(lasts, time.Until(s.Network.Cutoff(cycle+1).Add(300*time.Millisecond))))
	first, last := max(cycle, s.settled(everyone...)+1), s.next()-1
	if len(s.Local.Running()) == 0 && s.step(cycle).bonds != unsent {
		first = cycle + 1 // That one may need nothing but the ledgers' own disks.
	}
	lap := s.stopwatch()
	end()
	s.awaitCycle(first)
	lap(name)
	s.awaitCycle(last)
	lap(name + " backlog")
}

func (s *story) restartEverything(name string) {
	s.outage(name, 0, func() { s.kill(everyone...) }, func() { s.each(s.Local.StartNode, everyone...) })
}

// BenchmarkResume sends 40,000 obligations every five seconds, which is 60 times the brief's pace, and goes on sending through each outage.
func BenchmarkResume(b *testing.B) {
	run := tell(b, brief(b, 52, 5*time.Second), allCores, func(s *story) {
		for _, lasts := range []time.Duration{5 * time.Second, time.Minute} {
			for _, away := range []nodes{authorities[:4], reserve} {
				partition := func() { s.must(s.Local.Partition(away...)) }
				s.outage(fmt.Sprintf("%s away %v", away[0].Group(), lasts), lasts, partition, s.Local.Heal)
			}
		}
		for i := range 3 {
			s.restartEverything(fmt.Sprint("restart ", i+1))
		}
	})
	b.Log("\n", run.Figures)
}

func (s *story) megabytes(id protocol.NodeID, folder string) (size float64) {
	for _, path := range s.allFiles(id) {
		if info, err := os.Stat(path); err == nil && strings.HasPrefix(path, filepath.Join(s.Local.DataDir(id), folder)) {
			size += float64(info.Size()) / 1e6
		}
	}
	return size
}

// BenchmarkAfterADay compresses a day of the brief's trading, and then hurts the cluster while trading goes on at a few times the true pace.
func BenchmarkAfterADay(b *testing.B) {
	const extraCycles, stretch = 2, 60
	w := brief(b, *dayCycles+extraCycles, *dayCycle)
	dayMs := float64(int64(*dayCycles) * w.CycleMs)
	var dayTrades uint64
	for i := range w.Trades {
		if t := &w.Trades[i]; t.AtMs > dayMs {
			t.AtMs = dayMs + stretch*(t.AtMs-dayMs)
		} else {
			dayTrades++
		}
	}
	run := tell(b, w, allCores, func(s *story) {
		for quarter := 1; quarter <= 4; quarter++ {
			_, _, err := s.AwaitCycle(s.ctx, *dayCycles*quarter/4)
			s.must(err)
			for _, id := range victims {
				s.report(fmt.Sprintf("%s log at quarter %d", id.Group(), quarter), s.megabytes(id, "log"), "MB")
			}
			s.kill(victims[0])
			lap := s.stopwatch()
			s.start(victims[0])
			lap(fmt.Sprint("one authority restarts at quarter ", quarter))
		}
		// Intake may have fallen behind the schedule.
		for n, tried, decided := 1, uint64(0), uint64(0); tried < dayTrades; n++ {
			cycle, _, err := s.AwaitCycle(s.ctx, n)
			s.must(err)
			decided += cycle.Settled + cycle.Rejected
			if tried = decided + cycle.Carried; tried >= dayTrades {
				b.Logf("%d obligations were in by cycle %d", tried, n)
			}
		}
		for i := range 2 {
			s.restartEverything(fmt.Sprint("restart ", i+1))
			s.awaitReady(everyone...)
		}

		for _, id := range victims[:2] {
			s.report(fmt.Sprint(id.Group(), " disk"), s.megabytes(id, ""), "MB")
			s.must(s.Local.Wipe(id))
			lap := s.stopwatch()
			s.start(id)
			lap(fmt.Sprint("wiped ", id.Group(), " ready"))
			s.leanOn(nodes{id}, func() {
				if answer := s.submit([]protocol.Obligation{s.sign(w.Trades[0])})[0]; !answer.Saved() || answer.Cycle > s.CyclesBefore+uint64(*dayCycles)/2 {
					s.failf("a retry of the day's first obligation got %+v", answer.Answer)
				}
				lap(fmt.Sprint("wiped ", id.Group(), " needed"))
			})
		}
	})
	b.Log("\n", run.Figures)
}
