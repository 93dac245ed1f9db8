//go:build long

package faults

import (
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

// An authority's thin line has been full for a minute, while its wiped worker was rebuilt. Then every block needs its vote.
func TestCyclesSettleOnceAThinLineIsNoLongerFull(t *testing.T) {
	t.Parallel()
	const cycles, bitsPerSecond, usualHistory = 16, 5_000_000, 20_500_000
	victim := authorities[6]
	w := harness.Workload(t, generate.Brief, func(o *generate.Options) { o.Cycles, o.Obligations = cycles, 8000 })
	program := harness.Build(t, "korvane.example/korvane/test/faults/shortlog")
	tell(t, w, func(g *protocol.Genesis, o *localnet.Options) {
		o.Binary, g.Shards, o.WorkersAt = program, 1, map[protocol.NodeID]int{victim: 1}
	}, func(s *story) {
		s.awaitCycle(s.CyclesBefore + cycles + 5)
		s.kill(victim)
		s.hurt(workload.Wipe, victim, 1)
		s.Local.Configure(victim, localnet.NodeOptions{StandsBy: true})
		// On a slow host members send rows again, and the history is longer. The line is then wider by as much, so it is full for as long.
		history, began := s.bytesOfBlobs(authorities[0]), time.Now()
		s.Local.SetLink(victim, localnet.Link{BitsPerSecond: int(bitsPerSecond * max(history, usualHistory) / usualHistory)})
		s.start(victim)
		s.Local.SetCap(victim, bitsPerSecond)
		t.Logf("%d bytes of history took %v", history, time.Since(began))

		s.kill(authorities[0], authorities[1])
		next := s.next()
		if !s.within(time.Minute, func() bool { return s.infos(nodes{victim})[0].SettledCycle >= next }) {
			s.failf("with five authorities up, no cycle settled for a minute")
		}
		s.kill(victim)
		s.Local.SetLink(victim, localnet.Link{})
		s.start(authorities[0], authorities[1], victim)
	})
}
