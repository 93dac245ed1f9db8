package replica

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"korvane.example/korvane/internal/base/steadyclock"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/replica/consensus"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/internal/storage/archive"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

// aheadPeers take a checkpoint every minute, and give no blob, as if all were in archive folders that are away.
type aheadPeers struct {
	archivist
	began time.Time
}

func (p *aheadPeers) Call(_ context.Context, _ int, topic transport.Topic, _ []byte) ([]byte, error) {
	latest := checkpoint{height: 2 + uint64(time.Since(p.began)/time.Minute)}
	latest.contents.Today = archive.Day{Date: uint32(protocol.DateOf(time.Now())), Lasting: []protocol.Hash{{1}}}
	data := latest.encode()
	switch manifest := protocol.ManifestOf(data); topic {
	case TopicOffers:
		return wire.AppendList(nil, []offer{{height: latest.height, size: uint64(len(data)), hash: manifest.Leaf()}}, offer.append), nil
	case TopicCheckpoint:
		return manifest.Append(nil), nil
	}
	time.Sleep(time.Hour) // Days then pass in few turns.
	return nil, nil
}

// datedCounter is a counter whose day stands still.
type datedCounter struct {
	counter
	today protocol.Date
}

func (*datedCounter) Serials() []byte { return nil }

func (c *datedCounter) Days() (today, retentionCutoff protocol.Date) { return c.today, 0 }

// behindPeers returns a follower of today whose peers are aheadPeers, and whose node's clock is wrong by so much. It needs a synctest bubble.
func behindPeers(t *testing.T, clockError time.Duration) *Follower[*datedCounter, uint64] {
	began := time.Now()
	self := &Self{Group: protocol.Council, Options: Options{
		Config: &config.Node{DataDir: t.TempDir(), Network: cast.New().Net}, Links: &aheadPeers{began: began}, Log: slog.New(slog.DiscardHandler),
		Clock: steadyclock.New(func() steadyclock.Reading {
			return steadyclock.Reading{Wall: time.Now().Add(clockError), Running: time.Since(began)}
		}),
	}}
	fetcher := must(openFetcher(self, Alone{}))
	c := must(openCheckpoints(self, fetcher, &Followers{Self: self, byName: map[string]*checkpoints{}}, "machine"))
	t.Cleanup(func() {
		time.Sleep(time.Hour) // The last calls end.
		must(0, errors.Join(c.archive.Close(), fetcher.Blobs.Close(), fetcher.lasting.Close()))
	})
	node := &Node{Self: self, Fetcher: fetcher, Registrar: &Registrar{Self: self}}
	return &Follower[*datedCounter, uint64]{checkpoints: c, node: node, stateMachine: &datedCounter{today: protocol.DateOf(began)}}
}

// heldUp returns how long a block that can never be finished holds up a follower, or the limit.
func heldUp(t *testing.T, f *Follower[*datedCounter, uint64], limit time.Duration) (took time.Duration) {
	ctx, stop := context.WithTimeout(t.Context(), limit)
	defer stop()
	began := time.Now()
	f.setup.Work = func(ctx context.Context, _ *datedCounter) (func() uint64, error) {
		<-ctx.Done()
		took = time.Since(began)
		stop()
		return nil, ctx.Err()
	}
	if err := f.applyOrSkip(ctx, consensus.Block{Height: 1}); err == nil {
		t.Error("the block was applied")
	}
	return took
}

const oneDay = 24 * time.Hour

func TestABlockThatGrowsOldWhileItWaitsIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if took := heldUp(t, behindPeers(t, 0), 4*oneDay); took < 2*oneDay || took == 4*oneDay {
			t.Errorf("the block held the follower up for %v", took)
		}
	})
}

func TestACheckpointThatGrowsOldWhileItIsFetchedIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithTimeout(t.Context(), 4*oneDay)
		defer stop()
		began := time.Now()
		_, err := behindPeers(t, 0).obtain(ctx, 1)
		if took := time.Since(began); took < 2*oneDay || !errors.Is(err, errNoCheckpoint) {
			t.Errorf("after %v the fetch ended with: %v", took, err)
		}
	})
}

func TestAnOldBlockIsGivenUpThoughTheClockIsDaysBehind(t *testing.T) {
	knownbug.Expect(t, "days-clock-behind", `held the follower up for 1h`, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			f := behindPeers(t, -9*oneDay)
			f.stateMachine.today = f.stateMachine.today.AddDays(-9)
			if took := heldUp(t, f, time.Hour); took > time.Minute {
				t.Errorf("the block held the follower up for %v", took)
			}
		})
	})
}
