//go:build long

package faults

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

// bytesOfBlobs returns the size of a node's batches and volumes.
func (s *story) bytesOfBlobs(id protocol.NodeID) (size int64) {
	_ = filepath.WalkDir(filepath.Join(s.Local.DataDir(id), "blobs", "segments"), func(_ string, e fs.DirEntry, err error) error {
		if err == nil && !e.IsDir() {
			if info, err := e.Info(); err == nil {
				size += info.Size()
			}
		}
		return nil
	})
	return size
}

// Promise 17: a slow link only makes a rebuild slower. The network is at rest, so the link carries next to nothing else.
func TestAWipedNodeIsRebuiltOverAVeryThinLink(t *testing.T) {
	t.Parallel()
	const calls, rows, bitsPerSecond = 24, 4096, 1_500_000
	g := protocol.DefaultGenesis("thin")
	g.CycleMS, g.Shards = day.Milliseconds(), 1
	g.RaiseLimits(1_000_000)
	options := localnet.Options{Binary: harness.Build(t, "korvane.example/korvane/test/faults/shortlog"), Relays: true}
	tellQuietlyWith(t, g, options, 0, func(s *story) {
		id, buyer, seller := authorities[6], s.as(outsider(1)), s.as(outsider(2))
		for call := range calls {
			trades := make([]protocol.Obligation, rows)
			for i := range trades {
				o := &trades[i]
				o.Identity = protocol.Identity{TradeDate: s.Network.Day(1), Buyer: outsider(1), Seller: outsider(2), TradeID: time.Duration(call*rows + i).String()}
				o.Terms = protocol.Terms{ISIN: "GILT", Quantity: 1, Cash: 1}
				s.must(buyer.SignObligation(o))
				s.must(seller.SignObligation(o))
			}
			_, err := buyer.Submit(s.ctx, trades...)
			s.must(err)
		}
		s.pruneLogs(protocol.Council)
		history := s.bytesOfBlobs(authorities[0])
		needed := time.Duration(float64(history) * 8 / bitsPerSecond * float64(time.Second))

		s.kill(id)
		s.must(s.Local.Wipe(id))
		s.Local.SetLink(id, localnet.Link{BitsPerSecond: bitsPerSecond, RoundTrip: 30 * time.Millisecond})
		s.must(s.Local.StartNode(id))
		var info client.Info
		began, looked := time.Now(), time.Now()
		if !s.within(3*needed, func() bool {
			if time.Since(looked) > 30*time.Second {
				looked = time.Now()
				t.Logf("after %v it has received %d bytes, and stored %d", time.Since(began).Round(time.Second), s.Local.Received(id), s.bytesOfBlobs(id))
			}
			s.sleep(time.Second)
			info = s.infos(nodes{id})[0]
			return info.Signing
		}) {
			log, _ := os.ReadFile(s.Local.LogPath(id))
			t.Logf("its log ends with %s", log[max(0, len(log)-600):])
			s.failf("the link can carry the %d bytes of history in %v. After three times that the node has received %d bytes, and stored %d",
				history, needed.Round(time.Second), s.Local.Received(id), s.bytesOfBlobs(id))
		}
		t.Logf("%d bytes of history took %v, and %d were received", history, time.Since(began), s.Local.Received(id))
	})
}
