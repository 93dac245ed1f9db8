//go:build long

package faults

import (
	"bytes"
	"errors"
	"os"
	"testing"
	"time"

	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
)

// The mount points still hold the marks that were left before the volumes were first mounted.
func TestReplicasThatBootBeforeTheirVolumesWaitForThem(t *testing.T) {
	t.Parallel()
	g := protocol.DefaultGenesis("volumes")
	g.CycleMS = time.Second.Milliseconds()
	tellQuietly(t, g, 0, 0, func(s *story) {
		replicas := members(protocol.ReserveLedger)
		unmounted := replicas[:3]
		s.awaitCycle(2)
		s.kill(replicas...)
		for _, id := range unmounted {
			folder := s.Local.DataDir(id)
			s.must(errors.Join(os.Rename(folder, folder+".volume"), config.MarkFounding(folder), s.Local.StartNode(id)))
		}
		for _, id := range unmounted {
			s.await("a replica to say why it waits", func() bool {
				said, _ := os.ReadFile(s.Local.LogPath(id))
				return bytes.Contains(said, []byte("3 of its group began on empty data folders"))
			})
			if files := s.files(id, "log/blocks/*.blocks"); len(files) > 0 {
				s.failf("%s has begun another history: %v", id, files)
			}
		}
		s.kill(unmounted...)
		for _, id := range unmounted {
			folder := s.Local.DataDir(id)
			s.must(errors.Join(os.RemoveAll(folder), os.Rename(folder+".volume", folder)))
		}
		s.start(replicas...)
		s.awaitCycle(s.Network.Due(time.Now()) + 1)
	})
}
