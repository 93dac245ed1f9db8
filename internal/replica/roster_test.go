package replica

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"korvane.example/korvane/internal/base/host"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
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

// posting returns the address of a peer who gives every enquirer this announcement.
func posting(t *testing.T, key ed25519.PrivateKey, genesis protocol.Hash, announcement []byte) string {
	self := transport.Peer{Key: protocol.Key(key.Public().(ed25519.PublicKey))}
	for {
		spare := must(net.Listen("tcp", "127.0.0.1:0"))
		spare.Close()
		links := must(transport.New(transport.Config{Peers: []transport.Peer{self}, Key: key, Listen: spare.Addr().String(), Genesis: genesis}))
		t.Cleanup(func() { links.Close() })
		if links.Post(announcement); links.Start() == nil { // Somebody else may have taken the port.
			return spare.Addr().String()
		}
	}
}

func linkKey(i byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(slices.Repeat([]byte{i}, ed25519.SeedSize))
}

// What an announcement says of a log dismisses a retired node, and lets the next handover be signed.
func TestOnlyASeatsHolderIsBelievedAboutItsLog(t *testing.T) {
	id, other := protocol.TitleNet.Node(0), protocol.TitleNet.Node(3)
	c := cast.New(func(genesis *protocol.Genesis) { genesis.TitleNet.Replicas[0].LinkKey = protocol.Key(linkKey(0)[32:]) })
	done := c.Countersigned(c.Succeed(other), protocol.ReserveLedger).Append(wire.AppendUint(nil, 1))
	for who, poster := range map[string]struct {
		address  string
		believed uint32
	}{
		"the holder":                  {address: posting(t, linkKey(0), c.Net.ID, done), believed: 1},
		"a stranger at its address":   {address: posting(t, linkKey(9), c.Net.ID, done)},
		"its key, in another network": {address: posting(t, linkKey(0), protocol.Hash{1}, done)},
	} {
		conf := &config.Node{Network: c.Net, PeerAddresses: make([]string, protocol.Nodes)}
		conf.PeerAddresses[id] = poster.address
		patiently := func(_ context.Context, address string) (transport.Announcement, error) {
			return must(transport.Enquire(t.Context(), host.Host{}, address)), nil
		}
		if got := (&enquirer{read: patiently, config: conf}).enquire(t.Context(), id).deciding; got != poster.believed {
			t.Errorf("on the word of %s, the log is taken to be in epoch %d", who, got)
		}
	}
}

// A Byzantine node who could send the retired node away, and then fell silent, would leave a ledger
// with two votes for the blocks that let the newcomer in.
func TestARetiredNodeDoesNotStopOnOnePeersWord(t *testing.T) {
	const g = protocol.TitleNet
	id, keys := g.Node(3), must(config.EnsureNodeKeys(filepath.Join(t.TempDir(), "node.key")))
	c := cast.New(func(genesis *protocol.Genesis) {
		genesis.TitleNet.Replicas[0].LinkKey = protocol.Key(linkKey(0)[32:])
		genesis.TitleNet.Replicas[1].LinkKey = protocol.Key(linkKey(1)[32:])
		genesis.TitleNet.Replicas[3] = keys.Info("", "")
	})
	done := c.Countersigned(c.Succeed(id), protocol.ReserveLedger).Append(wire.AppendUint(nil, 1))
	conf := &config.Node{ID: id, Network: c.Net, DataDir: t.TempDir(), Keys: keys, PeerAddresses: make([]string, protocol.Nodes)}
	conf.PeerAddresses[g.Node(0)], conf.PeerAddresses[g.Node(1)] = posting(t, linkKey(0), c.Net.ID, done), posting(t, linkKey(1), c.Net.ID, done)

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

// relinking wires note which seats have been linked anew.
type relinking struct {
	logWires
	keys map[int]protocol.Key
}

func (w relinking) Link(peer int, to transport.Peer) { w.keys[peer] = to.Key }

func TestAPeersWordIsForgottenOnceItsLinkHasEnded(t *testing.T) {
	const g = protocol.TitleNet
	id, peer, keys := g.Node(3), g.Node(1), must(config.EnsureNodeKeys(filepath.Join(t.TempDir(), "node.key")))
	c := cast.New(func(genesis *protocol.Genesis) { genesis.TitleNet.Replicas[3] = keys.Info("", "") })
	links := relinking{logWires: logWires{self: id, queues: new([protocol.Nodes]chan wired)}, keys: map[int]protocol.Key{}}
	n := must(Open(Options{
		Config: &config.Node{ID: id, Network: c.Net, DataDir: t.TempDir(), Keys: keys, PeerAddresses: make([]string, protocol.Nodes)},
		Log:    slog.New(slog.DiscardHandler), Fatal: func(err error) { t.Error(err) }, Links: links,
	}, noRole{}, Alone{}))
	defer n.Registrar.consensusLog.Close()
	var forgotten []int
	n.Registrar.OnPeerReplaced(func(place int) {
		forgotten = append(forgotten, place)
		if links.keys[int(peer)] != c.Net.Node(peer).LinkKey {
			t.Error("the retired key can still speak")
		}
	})
	now := time.Now()
	n.Health.lag.hear(peer.Index(), progress{applied: 9}.encode(), now)
	c.Succeed(protocol.ReserveLedger.Node(2))
	c.Succeed(peer)
	must(0, n.Registrar.adopt(t.Context()))
	if _, reports := n.Health.lag.vouched(g, now); reports != 0 || !slices.Equal(forgotten, []int{peer.Index()}) {
		t.Errorf("%d reports of progress are left, and the places forgotten are %v", reports, forgotten)
	}
}

// A log's status echoes the last one that it has heard from that peer, and so shows whether it remembers any.
func TestTheLogIsToldThatAPeerHasBeenReplaced(t *testing.T) {
	const g = protocol.TitleNet
	id, peer, keys := g.Node(3), g.Node(1), must(config.EnsureNodeKeys(filepath.Join(t.TempDir(), "node.key")))
	c := cast.New(func(genesis *protocol.Genesis) { genesis.TitleNet.Replicas[3] = keys.Info("", "") })
	sent := make(chan wired, 1024)
	links := relinking{logWires: logWires{self: id, queues: &[protocol.Nodes]chan wired{}}, keys: map[int]protocol.Key{}}
	links.queues[peer] = sent
	n := must(Open(Options{
		Config: &config.Node{ID: id, Network: c.Net, DataDir: t.TempDir(), Keys: keys, PeerAddresses: make([]string, protocol.Nodes)},
		Log:    slog.New(slog.DiscardHandler), Fatal: func(err error) { t.Error(err) }, Links: links,
	}, noRole{}, Alone{}))
	defer n.Registrar.consensusLog.Close()

	echoless := (<-sent).msg
	n.Registrar.consensusLog.Receive(peer.Index(), slices.Clone(echoless))
	for slices.Equal((<-sent).msg, echoless) {
	}
	c.Succeed(peer)
	must(0, n.Registrar.adopt(t.Context()))
	for began := time.Now(); !slices.Equal((<-sent).msg, echoless); {
		if time.Since(began) > time.Minute {
			t.Fatal("the log still echoes the retired peer")
		}
	}
}

// lingering links say that a handler of a retired key is still running, for as long as they are told to.
type lingering struct {
	relinking
	running *atomic.Bool
}

func (l lingering) Lingers(int, [32]byte) bool { return l.running.Load() }

// The guard is never taken back. Here it needs two peers, and one of them speaks after its handover is known: before the
// registrar has acted on that, or by a message that has outlasted its link.
func TestARetiredKeyThatIsYetToBeForgottenLetsNoNodePastItsGuard(t *testing.T) {
	const g = protocol.TitleNet
	for _, late := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			id, other, peer, keys := g.Node(3), g.Node(0), g.Node(1), must(config.EnsureNodeKeys(filepath.Join(t.TempDir(), "node.key")))
			c := cast.New(func(genesis *protocol.Genesis) { genesis.TitleNet.Replicas[3] = keys.Info("", "") })
			sent := make(chan wired, 1024)
			links := lingering{relinking{logWires{self: id, queues: &[protocol.Nodes]chan wired{}}, map[int]protocol.Key{}}, new(atomic.Bool)}
			links.queues[other] = sent
			n := must(Open(Options{
				Config: &config.Node{ID: id, Network: c.Net, DataDir: foundersFolder(t), Keys: keys, PeerAddresses: make([]string, protocol.Nodes)},
				Log:    slog.New(slog.DiscardHandler), Fatal: func(err error) { t.Error(err) }, Links: links,
			}, noRole{}, Alone{}))
			log := n.Registrar.consensusLog
			defer func() { must(0, errors.Join(log.Close(), n.Fetcher.Blobs.Close(), n.Fetcher.lasting.Close())) }()
			// The node's own status, once it has been heard and echoed, serves as a peer's answer.
			log.Receive(other.Index(), slices.Clone((<-sent).msg))
			answer := (<-sent).msg
			passesOnTheWordOf := func(seat protocol.NodeID) bool {
				log.Receive(seat.Index(), slices.Clone(answer))
				ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second) // A bare quorum first waits for the rest.
				defer cancel()
				_, err := log.CaughtUp(ctx)
				return err == nil
			}
			if passesOnTheWordOf(other) {
				t.Fatal("one peer was enough")
			}

			retired := c.Net.Node(peer).LinkKey
			c.Succeed(peer)
			if late {
				links.running.Store(true)
				must(0, n.Registrar.adopt(t.Context()))
			}
			if passesOnTheWordOf(peer) {
				t.Errorf("the guard was passed on the retired key's word. Its message was late: %v", late)
			}

			must(0, n.Registrar.adopt(t.Context()))
			n.Registrar.forgetLate(int(peer), retired)
			links.running.Store(false)
			if !passesOnTheWordOf(peer) {
				t.Error("the heir's word does not count")
			}
		})
	}
}

// dawdling links hold up each report of progress on its way into the handler.
type dawdling struct {
	*transport.Transport
	holdUp func()
}

func (l dawdling) Handle(topic transport.Topic, h func(int, []byte)) {
	l.Transport.Handle(topic, func(from int, msg []byte) {
		if topic == TopicProgress {
			l.holdUp()
		}
		h(from, msg)
	})
}

// Ending a link does not wait for its handlers. A link may also end while its key keeps the seat, and nothing is forgotten then.
func TestAWordThatOutlastsItsLinkIsForgottenIfItsKeyIsRetired(t *testing.T) {
	const g, nowhere = protocol.TitleNet, "127.0.0.1:1"
	for retired, want := range map[bool]int{true: 0, false: 1} {
		id, peer, keys := g.Node(3), g.Node(1), must(config.EnsureNodeKeys(filepath.Join(t.TempDir(), "node.key")))
		c := cast.New(func(genesis *protocol.Genesis) {
			genesis.TitleNet.Replicas[1].LinkKey = protocol.Key(linkKey(1)[32:])
			genesis.TitleNet.Replicas[3] = keys.Info("", "")
		})
		peers := make([]transport.Peer, protocol.Nodes)
		peers[peer] = transport.Peer{Key: c.Net.Node(peer).LinkKey, Address: nowhere}
		held, released := make(chan struct{}), make(chan struct{})
		links := dawdling{holdUp: sync.OnceFunc(func() {
			close(held)
			<-released
		})}
		var n *Node
		for started := false; !started; {
			spare := must(net.Listen("tcp", "127.0.0.1:0"))
			spare.Close()
			peers[id] = transport.Peer{Key: c.Net.Node(id).LinkKey, Address: spare.Addr().String()}
			links.Transport = must(transport.New(transport.Config{Self: int(id), Peers: peers, Key: keys.Link, Listen: peers[id].Address}))
			n = must(Open(Options{
				Config: &config.Node{ID: id, Network: c.Net, DataDir: t.TempDir(), Keys: keys, PeerAddresses: slices.Repeat([]string{nowhere}, protocol.Nodes)},
				Log:    slog.New(slog.DiscardHandler), Fatal: func(err error) { t.Error(err) }, Links: links,
			}, noRole{}, Alone{}))
			defer n.Registrar.consensusLog.Close()
			started = links.Start() == nil // Somebody else may have taken the port.
		}
		sender := must(transport.New(transport.Config{Self: int(peer), Peers: peers, Key: linkKey(1), Listen: "127.0.0.1:0"}))
		defer sender.Close()
		must(0, sender.Start())
		began := time.Now()
		for arrived := false; !arrived; {
			sender.Send(int(id), transport.Urgent, TopicProgress, progress{applied: 9}.encode())
			select {
			case <-held:
				arrived = true
			case <-time.After(10 * time.Millisecond):
			}
		}

		if retired {
			c.Succeed(peer)
			must(0, n.Registrar.adopt(t.Context()))
		} else {
			links.Link(int(peer), transport.Peer{})
		}
		close(released)
		links.Close() // It waits for the handler.
		if _, reports := n.Health.lag.vouched(g, began); reports != want {
			t.Errorf("with its key retired: %v, %d reports of the peer's count", retired, reports)
		}
	}
}

func TestNoNodeActsOnAHandoverUntilALedgerHasCountersignedIt(t *testing.T) {
	id, keys := protocol.TitleNet.Node(3), must(config.EnsureNodeKeys(filepath.Join(t.TempDir(), "node.key")))
	c := cast.New(func(genesis *protocol.Genesis) { genesis.TitleNet.Replicas[3] = keys.Info("", "") })
	conf := &config.Node{ID: id, Network: c.Net.WithoutHandovers(), DataDir: t.TempDir(), Keys: keys, PeerAddresses: make([]string, protocol.Nodes)}
	n := must(Open(Options{Config: conf, Log: slog.New(slog.DiscardHandler), Links: logWires{self: id, queues: new([protocol.Nodes]chan wired)}}, noRole{}, Alone{}))
	defer n.Registrar.consensusLog.Close()
	h := c.Succeed(protocol.Council.Node(0))
	entry := machine.HandoverEntry(h).Encode()

	n.Registrar.hear(protocol.News{Handovers: []protocol.Handover{h}}.Append(nil))
	if n.Net().Epoch() != 0 || len(n.Registrar.Offers) != 1 || n.vet(entry) || !n.Registrar.premature(entry) {
		t.Fatal("the council's word alone is taken for more than an offer")
	}
	forged := h
	forged.Attestation.Shares = h.Attestation.Shares[:2]
	if n.Registrar.premature(machine.HandoverEntry(forged).Encode()) {
		t.Error("a forgery gets no vote, so its proposer is never reported")
	}
	n.Registrar.hear(c.Countersigned(h, protocol.ReserveLedger).Append(nil))
	if n.Net().Epoch() != 1 || !n.vet(entry) {
		t.Fatal("a countersigned handover is not taken")
	}
	restarted := *conf
	restarted.Network = c.Net.WithoutHandovers()
	if must(0, errors.Join(KeepRosters(conf), recallRosters(&restarted, n.Log))); restarted.Network.NewsAfter(0).Countersigned == nil {
		t.Error("after a restart the node cannot pass the handover on")
	}
}
