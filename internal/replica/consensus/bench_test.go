package consensus

import (
	"slices"
	"testing"
	"time"
)

// BenchmarkLatency times one entry at a time from Submit to Read at the same node.
// The nodes share one process and one disk, and every sync is real.
func BenchmarkLatency(b *testing.B) {
	for _, bench := range []struct {
		name          string
		n, dead, size int
		roundTrip     time.Duration
	}{
		{"7", 7, 0, 200, 0},
		{"4", 4, 0, 200, 0},
		{"7-two-dead", 7, 2, 200, 0},
		{"4-one-dead", 4, 1, 200, 0},
		{"7-30ms", 7, 0, 200, 30 * time.Millisecond},
		{"7-100ms", 7, 0, 200, 100 * time.Millisecond},
		{"7-80KB", 7, 0, 80_000, 0},
	} {
		b.Run(bench.name, func(b *testing.B) {
			c := newCluster(b, bench.n)
			c.quiet, c.delay = true, bench.roundTrip/2
			for _, n := range c.nodes[:bench.n-bench.dead] {
				n.start()
			}
			c.converge()
			n, height := c.nodes[0], uint64(1)
			n.read(height)
			var times []time.Duration
			for b.Loop() {
				start := time.Now()
				c.check(n.log.Load().Submit(c.entry(bench.size), true))
				for height++; len(n.read(height).Entries) == 0; height++ {
				}
				times = append(times, time.Since(start))
			}
			slices.Sort(times)
			b.ReportMetric(times[len(times)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(times[len(times)*99/100].Seconds()*1000, "p99-ms")
		})
	}
}

// BenchmarkRecovery times the first entry after a fault ends, under load.
func BenchmarkRecovery(b *testing.B) {
	for name, fault := range map[string]func(*cluster){
		"partition": func(c *cluster) {
			c.setDrop(func(from, to *node, _ []byte) bool { return from.id < 4 != (to.id < 4) })
		},
		"rounds-spin": func(c *cluster) {
			c.setDrop(func(_, _ *node, msg []byte) bool { return msg[0] == kindProposal })
		},
		"all-stopped": (*cluster).stopAll,
	} {
		b.Run(name, func(b *testing.B) {
			c := newCluster(b, 7).startAll()
			defer c.load()()
			var worst time.Duration
			for b.Loop() {
				fault(c)
				time.Sleep(5 * time.Second)
				start := time.Now()
				c.heal()
				c.startAll().nodes[0].order(1, 100)
				worst = max(worst, time.Since(start))
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(worst.Seconds()*1000, "worst-ms")
		})
	}
}
