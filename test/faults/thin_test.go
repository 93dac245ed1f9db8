//go:build long

package faults

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

// A rebuilding is what it took to bring back a wiped authority.
type rebuilding struct {
	took time.Duration
	// history is the size of a peer's blobs, and received is all that its peers sent it until it was ready.
	history, received int64
}

func (r rebuilding) ratio() float64 { return float64(r.received) / float64(r.history) }

// rebuildOver waits until the council's logs have been pruned, wipes an authority, and starts it behind a link.
func (s *story) rebuildOver(link localnet.Link) (r rebuilding) {
	id := authorities[6]
	for _, peer := range without(authorities, id) {
		s.await("a pruned log", func() bool {
			_, err := os.Stat(filepath.Join(s.Local.DataDir(peer), "log", "blocks", "00000000000000000001.blocks"))
			return err != nil
		})
	}
	s.must(filepath.WalkDir(filepath.Join(s.Local.DataDir(authorities[0]), "blobs"), func(_ string, e fs.DirEntry, err error) error {
		if err != nil || e.IsDir() {
			return err
		}
		if info, err := e.Info(); err == nil {
			r.history += info.Size()
		}
		return nil
	}))
	s.kill(id)
	s.must(s.Local.Wipe(id))
	s.Local.SetLink(id, link)
	began := time.Now()
	s.start(id)
	r.took = time.Since(began)
	r.received = s.Local.Received(id)
	return r
}

// When each slow reply was asked for again from another peer, and none could be cancelled, this never ended.
func TestAWipedNodeIsRebuiltOverAThinLink(t *testing.T) {
	t.Parallel()
	const cycles = 16
	w := harness.Workload(t, generate.Brief, func(o *generate.Options) { o.Cycles, o.Obligations = cycles, 4000 })
	program := harness.Build(t, "korvane.example/korvane/test/faults/shortlog")
	tell(t, w, func(_ *protocol.Genesis, o *localnet.Options) { o.Binary = program }, func(s *story) {
		s.awaitCycle(s.CyclesBefore + cycles + 2)
		r := s.rebuildOver(localnet.Link{BitsPerSecond: 16e6, RoundTrip: 150 * time.Millisecond})
		t.Logf("%d bytes of history took %v, and %.2f times as many were received", r.history, r.took, r.ratio())
	})
}

// BenchmarkRebuild wipes an authority that has about 85 MB of history, and rebuilds it over one link after another.
func BenchmarkRebuild(b *testing.B) {
	const cycles = 100
	w := harness.Workload(b, generate.Brief, func(o *generate.Options) { o.Cycles, o.Obligations = cycles, 4000 })
	program := harness.Build(b, "korvane.example/korvane/test/faults/midlog")
	tell(b, w, func(_ *protocol.Genesis, o *localnet.Options) { o.Binary = program }, func(s *story) {
		s.awaitCycle(s.CyclesBefore + cycles/2)
		s.awaitCycle(s.CyclesBefore + cycles + 2)
		for _, link := range []localnet.Link{
			{BitsPerSecond: 30e6, RoundTrip: 150 * time.Millisecond},
			{BitsPerSecond: 30e6, RoundTrip: 150 * time.Millisecond, Jitter: 30 * time.Millisecond},
			{BitsPerSecond: 10e6, RoundTrip: 30 * time.Millisecond},
			{},
		} {
			r := s.rebuildOver(link)
			name := fmt.Sprintf("%dMbit-%dms-%dms", link.BitsPerSecond/1e6, link.RoundTrip.Milliseconds(), link.Jitter.Milliseconds())
			b.Logf("%s: %.1f MB of history, %.1f MB received, in %.1f s", name, float64(r.history)/1e6, float64(r.received)/1e6, r.took.Seconds())
			b.ReportMetric(r.ratio(), name+"-received/history")
			if r.ratio() > 1.3 {
				b.Errorf("%s: it received %.2f times its history", name, r.ratio())
			}
		}
	})
}
