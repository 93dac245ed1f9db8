package authority

import (
	"context"
	"crypto/sha256"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/internal/server/shards"
	"korvane.example/korvane/protocol"
)

// forgers are three peers who agree on a chunk of their own making. The others are out of reach.
type forgers struct {
	transport.Network
	chunk       []byte
	hashRequest string
	sending     func()
}

func (forgers) Alive(int) bool { return true }

func (l forgers) Call(_ context.Context, to int, _ transport.Topic, request []byte) ([]byte, error) {
	if to > protocol.Council.Faults()+1 {
		return nil, transport.ErrDown
	}
	if string(request) == l.hashRequest {
		hash := sha256.Sum256(l.chunk)
		return hash[:], nil
	}
	l.sending()
	return l.chunk, nil
}

func TestARetiredAuthorityHasNoSayInAChunkOfTerms(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		world := cast.New()
		links := &forgers{chunk: []byte("forged"), hashRequest: string(shards.ChunkRequest{HashOnly: true}.Encode()), sending: func() {}}
		self := &replica.Self{Options: replica.Options{Config: &config.Node{Network: world.Net}, Links: links, Log: slog.New(slog.DiscardHandler)}}
		f := &scheduler{node: &replica.Node{Self: self, Fetcher: &replica.Fetcher{Self: self}}}
		if f.fromPeers(t.Context(), shards.ChunkRequest{}) == nil {
			t.Fatal("three authorities were not believed")
		}
		synctest.Wait() // The other calls end.
		links.sending = sync.OnceFunc(func() { world.Succeed(3) })
		if chunk := f.fromPeers(t.Context(), shards.ChunkRequest{}); chunk != nil {
			t.Errorf("it took %q", chunk)
		}
	})
}
