package replica

import (
	"crypto/ed25519"
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"testing"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// posting returns the address of a peer who gives every enquirer this notice.
func posting(t *testing.T, notice []byte) string {
	_, key, _ := ed25519.GenerateKey(nil)
	self := transport.Peer{Key: protocol.Key(key.Public().(ed25519.PublicKey))}
	for {
		spare := must(net.Listen("tcp", "127.0.0.1:0"))
		spare.Close()
		links := must(transport.New(transport.Config{Peers: []transport.Peer{self}, Key: key, Listen: spare.Addr().String()}))
		t.Cleanup(func() { links.Close() })
		if links.Post(notice); links.Start() == nil { // Somebody else may have taken the port.
			return spare.Addr().String()
		}
	}
}

// A Byzantine node who could send the retired node away, and then fell silent, would leave a ledger
// with two votes for the blocks that let the newcomer in.
func TestARetiredNodeDoesNotStopOnOnePeersWord(t *testing.T) {
	const g = protocol.TitleNet
	id, keys := g.Node(3), must(config.EnsureNodeKeys(filepath.Join(t.TempDir(), "node.key")))
	c := cast.New(func(genesis *protocol.Genesis) { genesis.TitleNet.Replicas[3] = keys.Info("", "") })
	done := appendHandovers(wire.AppendUint(nil, 1), []protocol.Handover{c.Succeed(id)})
	conf := &config.Node{ID: id, Network: c.Net, DataDir: t.TempDir(), Keys: keys, PeerAddresses: make([]string, protocol.Nodes)}
	conf.PeerAddresses[g.Node(0)], conf.PeerAddresses[g.Node(1)] = posting(t, done), posting(t, done)

	var stopped error
	n := must(Open(Options{
		Config: conf, Log: slog.New(slog.DiscardHandler), Fatal: func(err error) { stopped = err },
		Links: logWires{self: id, queues: new([protocol.Nodes]chan wired)},
	}, noRole{}, Alone{}))
	defer n.Registrar.consensusLog.Close()
	n.retired.Store(true)
	for range 3 {
		if n.Registrar.ask(t.Context(), g.Node(0)); stopped != nil {
			t.Fatalf("on one peer's word: %v", stopped)
		}
	}
	// An enquiry may time out on a busy host, and is then made again.
	for stopped == nil {
		n.Registrar.ask(t.Context(), g.Node(0))
		n.Registrar.ask(t.Context(), g.Node(1))
	}
	if !errors.Is(stopped, ErrRetired) {
		t.Errorf("on two peers' word: %v", stopped)
	}
}
