package shards

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/server/apiserver"
)

func TestAFloodOfArchivedCyclesTakesOneCoreAndDelaysNoRecentCycle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const settled, calls = 100_000, 24 // Each of six peers may have four calls under way.
		node := &replica.Node{Self: &replica.Self{Options: replica.Options{Config: &config.Node{Network: cast.New().Net}}}}
		set := &Set{node: node, verdicts: new(verdicts), chunkCores: apiserver.NewCores(0), archiveCore: apiserver.NewCores(0)}
		set.LearnCycles(settled, settled)
		slow := make(chan struct{})
		var archived, recent atomic.Int32
		for range calls {
			go set.encodeForPeer(1, true, func(bool) {
				archived.Add(1)
				<-slow
			})
		}
		synctest.Wait()
		go set.encodeForPeer(settled-10, true, func(bool) { recent.Add(1) })
		synctest.Wait()
		story.Want(t, "archived cycles being read", archived.Load(), 1)
		story.Want(t, "recent cycles served meanwhile", recent.Load(), 1)
		close(slow)
		synctest.Wait()
		story.Want(t, "archived cycles served in the end", archived.Load(), calls)
	})
}
