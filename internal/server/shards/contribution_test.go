package shards

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/internal/server/placement"
)

func TestAFloodOfArchivedCyclesTakesOneCoreAndDelaysNoRecentCycle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const settled, calls = 100_000, 24 // Each of six peers may have four calls under way.
		node := &replica.Node{Self: &replica.Self{Options: replica.Options{Config: &config.Node{Network: cast.New().Net}}}}
		scheduler := apiserver.NewScheduler(node)
		set := &Set{node: node, verdicts: new(verdicts), chunkCores: scheduler.Cores(apiserver.ServingTerms), archiveCore: scheduler.Cores(apiserver.RecallingTerms)}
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

// A fixedProcess is as sure of its shards as a test says.
type fixedProcess struct {
	Process
	trusted bool
}

func (p fixedProcess) Trusted() bool { return p.trusted }

type noLinks struct{ transport.Network }

func (noLinks) Handle(transport.Topic, func(int, []byte))                {}
func (noLinks) AfterLate(func(int, [32]byte))                            {}
func (noLinks) Serve(transport.Topic, func(int, []byte) ([]byte, error)) {}

func TestAShardThatIsBehindItsLastHolderDoesNotSayWhatIsSavedSoFar(t *testing.T) {
	options := replica.Options{
		Config: &config.Node{Network: cast.New().Net, DataDir: t.TempDir()},
		Log:    slog.New(slog.DiscardHandler), Links: noLinks{},
	}
	node, err := replica.OpenMirror(options, nil, replica.Alone{})
	if err != nil {
		t.Fatal(err)
	}
	d, err := newBatcher(node, 0, nil) // The node is never run, so the shard stays at height 0.
	if err != nil {
		t.Fatal(err)
	}
	answers := func(trusted bool, handedOverAt uint64) bool {
		set := &Set{node: node, process: fixedProcess{trusted: trusted}, batchers: []*batcher{d}, verdicts: new(verdicts), chunkCores: apiserver.NewScheduler(node).Cores(apiserver.ServingTerms)}
		d.obey(placement.Post{Holder: 1, Successor: 1}, 0)
		d.obey(placement.Post{}, handedOverAt)
		return len(set.Chunk(ChunkRequest{Cycle: 1, Count: MaxChunk, SoFar: true})) > 0
	}
	serves := func(trusted bool) bool {
		answers(trusted, 0)
		return new((&Set{process: fixedProcess{trusted: trusted}, batchers: []*batcher{d}}).Served()).Has(0)
	}
	story.Want(t, "a holder that is level says that it serves", serves(true), true)
	story.Want(t, "one whose council process answers too slowly says so", serves(false), false)
	story.Want(t, "a holder that is level answers", answers(true, 0), true)
	story.Want(t, "one that is a block behind answers", answers(true, 1), false)
	story.Want(t, "one that may have been taken for dead answers", answers(false, 0), false)

	set := &Set{node: node, batchers: []*batcher{d}, verdicts: new(verdicts), chunkCores: apiserver.NewScheduler(node).Cores(apiserver.ServingTerms)}
	story.Want(t, "it says what was saved up to a block that it lacks", len(set.Chunk(ChunkRequest{Cycle: 1, Count: MaxChunk, UpTo: 1})) > 0, false)
}
