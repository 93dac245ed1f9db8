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
	const cycles, bitsPerSecond = 16, 5_000_000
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
		s.Local.SetLink(victim, localnet.Link{BitsPerSecond: bitsPerSecond})
		// On a slow host members send rows again, and the history is longer. What is left of it after a minute and a half may
		// come faster. The line must be thin until then, because the stall may not build up on a wider one.
		history, began := s.bytesOfBlobs(authorities[0]), time.Now()
		widen := time.AfterFunc(90*time.Second, func() { s.Local.SetInboundCap(victim, 20*bitsPerSecond) })
		s.start(victim)
		widen.Stop()
		s.Local.SetInboundCap(victim, bitsPerSecond)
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
