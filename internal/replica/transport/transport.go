// Package transport gives the nodes authenticated, encrypted links to each other.
//
// A node dials each peer once for each lane, and sends only on connections that it
// dialled, so two nodes never have to agree which of two connections to keep. The
// urgent lane carries small one-way messages in frames of our own. Nothing comes back on
// it but echoes: single bytes by which the peer says that it still hears us. The bulk lane
// is Connect over HTTP/2, which gives each call a stream that has its own flow control and
// can be cancelled, and has one more stream for large one-way messages.
//
// Delivery is in order and at most once. Messages may be lost whenever a link
// breaks or its queue is full, and the protocols above must repeat what matters.
//
// Silence is counted in ticks, not by the clock, so a node that was itself
// paused does not blame its peers. A silent connection is not closed at once: a
// new one is dialled beside it, and takes over only if the old one stays silent
// though the peer answers on the new. A slow peer thus keeps its connection,
// and a connection that leads nowhere is replaced as soon as the path is back.
package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"korvane.example/korvane/internal/base/eviction"
	"korvane.example/korvane/internal/base/host"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/overhead"
	"korvane.example/korvane/internal/base/tlspin"
)

// A Topic says which handler a message or request is for.
type Topic uint8

// A Lane is a connection of its own, so that votes never wait behind blobs.
type Lane uint8

// The lanes.
const (
	Urgent Lane = iota
	Bulk
	lanes
)

// String returns the lane's name.
func (l Lane) String() string { return [lanes]string{"urgent", "bulk"}[l] }

// MaxMessage is the most bytes in a one-way message.
const MaxMessage = 4 << 20

// ShortMessage is the length up to which a message is no bulk. It fits in one TLS record.
const ShortMessage = recordSize - headerSize

const (
	tick = 100 * time.Millisecond

	// These say how many ticks of silence it takes.
	aliveTicks   = 4   // Alive turns false.
	callTicks    = 12  // Calls fail.
	abandonTicks = 100 // The connection is closed.
)

// Network is what the rest of a node sees of the transport. Peers are named by their position in
// [Config.Peers], and their workers by [At].
type Network interface {
	// Send queues msg and never blocks. The slice is shared, so nobody may modify
	// it afterwards. It is dropped if the link is down, the queue is full, or to
	// is this node or one that it has no link to.
	Send(to int, lane Lane, topic Topic, msg []byte)
	// Backlog returns how many bytes of bulk messages for a peer have yet to be sent.
	Backlog(to int) int
	// Call sends a request on a stream of its own and waits for the reply. If ctx ends, it returns,
	// and the peer stops sending. It fails promptly if either direction is or goes down, but another node's reply that has
	// begun to come outlasts a silence for as long as its connection does. It also fails if no chunk of the reply comes for 20 s,
	// but a peer may drip one for hours. The request is shared as in Send. See also [WithProgress] and [WithMaxReply].
	Call(ctx context.Context, to int, topic Topic, request []byte) ([]byte, error)
	// Handle sets the handler for a topic's messages, before Start. It owns msg.
	// It runs on the reader of that peer's lane, which waits for it, within the peer's [PeerCores].
	Handle(topic Topic, h func(from int, msg []byte))
	// AfterLate sets a function, before Start, that follows each message whose link had ended by the time its handler returned.
	// It is given the key of that link, and runs on the same reader.
	AfterLate(f func(from int, key [32]byte))
	// Lingers reports whether a handler, or the function given to AfterLate, may still be running for an ended link
	// of a node that had another key than this one. It takes no lock.
	Lingers(node int, key [32]byte) bool
	// Serve sets the handler for a topic's requests, before Start. It runs on
	// goroutines of its own, within a quota for each other node. Its reply is shared
	// as in Send, and the caller gets its error as a [RemoteError].
	Serve(topic Topic, h func(from int, request []byte) ([]byte, error))
	// Alive reports whether the peer was heard from in the last 300 to 400 ms.
	// It turns false as soon as the peer's connection closes. A node is alive to itself.
	Alive(peer int) bool
	// Connected reports whether the peer's connection is open, though the peer may be silent.
	Connected(peer int) bool
	// Greets reports whether a node at the peer's address has begun a handshake in the last few seconds.
	// A distant peer does so several round trips before it is alive. Nothing has been authenticated by then.
	Greets(peer int) bool
	// Rest says whether healthy links are to be tested only once a second, which spares an idle
	// node's processor. Alive then turns false up to a second later.
	Rest(resting bool)
	// Watch has the round trips to other nodes timed, before Start.
	Watch(w Watcher)
	// Link sets a peer's key and address, at any time. If either changes, the old
	// connections end. With no address, the peer is neither dialled nor accepted. It does not wait for handlers.
	Link(peer int, to Peer)
	// Post sets the announcement that anyone may read with [Enquire], at any time.
	Post(announcement []byte)
	// Start listens and begins to dial. It does not wait for any peer.
	Start() error
	// Close ends all links, fails all calls, and waits for handlers to return.
	Close() error
}

// A Peer is a node as genesis lists it.
type Peer struct {
	Key [32]byte
	// Address is where to dial it. If it is empty, the peer is neither dialled nor accepted.
	Address string
	// OtherAddress, unless it is empty, is dialled in turn with Address. The peer's key shows which of them is right.
	OtherAddress string
	// Fallback, unless it is empty, is dialled after each attempt that finds nobody listening at Address.
	Fallback string
	// Only, unless zero, is the one topic on which the peer is heard or answered.
	Only Topic
}

// Config describes one node's place in the transport.
type Config struct {
	Self   int // This node's position in Peers.
	Worker int // Which of the node's workers this process is, or 0.
	Peers  []Peer
	Key    ed25519.PrivateKey
	Listen string
	Host   host.Host
	// Genesis is a hash that both ends of a link must agree on.
	Genesis [32]byte
	// Preface begins every announcement that is posted.
	Preface []byte
	// Probe, unless it is nil, is put to each node that dials this process.
	Probe *Probe
	Log   *slog.Logger // Nil logs nothing.
}

// A Transport is a [Network] over TCP and TLS.
type Transport struct {
	config Config
	key    [32]byte
	log    *slog.Logger
	// process tells this run of the node from earlier ones, and from a twin on its key.
	process  uint64
	tls      *tls.Config
	peers    atomic.Pointer[table]
	ended    atomic.Pointer[[]*peer] // Those that were delivering a message when they were replaced.
	linking  sync.Mutex              // Held to replace peers, and to start or close.
	resting  atomic.Bool
	handlers [256]func(from int, msg []byte)
	servers  [256]func(from int, request []byte) ([]byte, error)
	late     func(from int, key [32]byte)

	watcher      Watcher // It may be nil.
	watchedSince time.Time

	received atomic.Int64 // The bytes that have come from other nodes, but for echoes.

	quotas  quotas
	budgets [256]*budgets // By node. They outlast its connections, and need linking.
	rooms   [256]*room    // The same.
	serving sync.RWMutex  // Read-locked while a stream is being served.

	listener        net.Listener
	handshakePool   *eviction.Pool      // the connections that have not yet proven who they are, by address
	turnstile       *overhead.Turnstile // for their handshakes and enquiries
	announcement    atomic.Pointer[posted]
	unauthenticated throttle
	ctx             context.Context
	stop            context.CancelFunc
	goroutines      sync.WaitGroup
}

var _ Network = (*Transport)(nil)

// A peer is everything that we keep about one other process.
type peer struct {
	Peer
	outdated atomic.Pointer[uint64] // The process that gets no link, if there is one. See outdated.go.

	transport *Transport
	index     int // Of its node.
	worker    int
	ctx       context.Context
	drop      context.CancelFunc
	tls       *tls.Config
	log       *slog.Logger
	out       [lanes]dialer
	budgets   *budgets
	room      *room

	stopwatch stopwatch
	greetedAt atomic.Pointer[time.Time] // When its address last greeted a dial of ours.

	silence   atomic.Int32         // Ticks since anything came from it.
	connected atomic.Bool          // Whether it has an urgent connection to us.
	delivery  [lanes]chan struct{} // Holds a token while a lane's handler runs, whatever the connection.
	calling   chan struct{}        // Holds a token for each call of ours.

	replied atomic.Int64 // The bytes that have come on our bulk connections to it.

	// delivering counts a message from before its link is looked at. So once it is zero after the link has ended, no handler runs again.
	delivering atomic.Int32

	mu    sync.Mutex
	in    [lanes][]*inbound // Oldest first.
	calls []*call           // Oldest first.
}

// New checks the configuration and returns a transport that is not yet started.
func New(c Config) (*Transport, error) {
	if c.Self < 0 || c.Self >= len(c.Peers) {
		return nil, fmt.Errorf("transport: node %d is not among the %d peers", c.Self, len(c.Peers))
	}
	if len(c.Key) != ed25519.PrivateKeySize || [32]byte(c.Key.Public().(ed25519.PublicKey)) != c.Peers[c.Self].Key {
		return nil, fmt.Errorf("transport: the private key is not that of node %d", c.Self)
	}
	m := &Transport{config: c, key: c.Peers[c.Self].Key, log: c.Log, process: rand.Uint64(), handshakePool: eviction.NewPool(maxHandshakes)}
	m.turnstile = overhead.NewTurnstile()
	if m.log == nil {
		m.log = slog.New(slog.DiscardHandler)
	}
	m.ctx, m.stop = context.WithCancel(context.Background())
	m.tls = tlspin.MutualServer(c.Key, m.knows)
	m.tls.DynamicRecordSizingDisabled = true
	m.quotas.of = map[[2]int]*quota{}
	m.peers.Store(&table{})
	m.ended.Store(new([]*peer))
	for i, other := range c.Peers {
		if i != c.Self && other.Address != "" && (other.Key == m.key || slices.ContainsFunc(c.Peers[:i], func(p Peer) bool { return p.Key == other.Key && p.Address != "" })) {
			return nil, fmt.Errorf("transport: node %d shares its key with another", i)
		}
		m.Link(i, other)
	}
	return m, nil
}

// Handle implements [Network].
func (m *Transport) Handle(topic Topic, h func(from int, msg []byte)) {
	if m.listener != nil || m.handlers[topic] != nil {
		panic(fmt.Sprintf("transport: handler for topic %d set twice or after Start", topic))
	}
	m.handlers[topic] = h
}

// AfterLate implements [Network].
func (m *Transport) AfterLate(f func(from int, key [32]byte)) {
	if m.listener != nil || m.late != nil {
		panic("transport: AfterLate called twice or after Start")
	}
	m.late = f
}

// Serve implements [Network].
func (m *Transport) Serve(topic Topic, h func(from int, request []byte) ([]byte, error)) {
	if m.listener != nil || m.servers[topic] != nil {
		panic(fmt.Sprintf("transport: server for topic %d set twice or after Start", topic))
	}
	m.servers[topic] = h
}

// Start implements [Network].
func (m *Transport) Start() error {
	if m.listener != nil || m.ctx.Err() != nil {
		return errors.New("transport: started twice or after Close")
	}
	listener, err := m.config.Host.Listen(m.config.Listen)
	if err != nil {
		return fmt.Errorf("listening for peers: %w", err)
	}
	m.linking.Lock()
	defer m.linking.Unlock()
	m.listener = listener
	m.goroutines.Go(m.accept)
	m.goroutines.Go(m.keepTime)
	for _, p := range m.table() {
		p.start()
	}
	return nil
}

// Stop is Close, but waits for nothing.
func (m *Transport) Stop() {
	m.linking.Lock()
	defer m.linking.Unlock()
	m.stop()
	if m.listener != nil {
		m.listener.Close()
	}
}

// Close implements [Network].
func (m *Transport) Close() error {
	m.Stop()
	m.goroutines.Wait()
	m.serving.Lock()
	defer m.serving.Unlock()
	return nil
}

// Send implements [Network].
func (m *Transport) Send(to int, lane Lane, topic Topic, msg []byte) {
	p := m.peer(to)
	if p == nil {
		return
	}
	err := p.out[lane].push(frame{kind: kindMessage, topic: topic, body: msg}, p.queueLimit(lane))
	if err != nil && err != ErrDown && p.room.complaints.allow() {
		p.log.Warn("dropping messages", "lane", lane, "topic", topic, "err", err)
	}
}

// Backlog implements [Network].
func (m *Transport) Backlog(to int) int {
	p := m.peer(to)
	if p == nil {
		return 0
	}
	out := p.out[Bulk].current.Load()
	if out == nil {
		return 0
	}
	out.mu.Lock()
	defer out.mu.Unlock()
	return out.backlog
}

// Alive implements [Network].
func (m *Transport) Alive(peer int) bool {
	p := m.peer(peer)
	if p == nil {
		return peer == m.self()
	}
	return p.connected.Load() && p.silence.Load() < aliveTicks
}

// Connected implements [Network].
func (m *Transport) Connected(peer int) bool {
	p := m.peer(peer)
	return p != nil && p.connected.Load()
}

// Greets implements [Network].
func (m *Transport) Greets(peer int) bool {
	p := m.peer(peer)
	if p == nil {
		return false
	}
	at := p.greetedAt.Load()
	return at != nil && time.Since(*at) < handshakeTimeout
}

// Rest implements [Network].
func (m *Transport) Rest(resting bool) { m.resting.Store(resting) }

// keepTime is the one timer of a healthy transport, so an idle node seldom wakes.
func (m *Transport) keepTime() {
	var testing idle.Routine
	var pulse idle.Pulse
	for pulse.Beat(m.ctx, tick) == nil {
		due := testing.Due(m.resting.Load())
		for _, p := range m.table() {
			p.tick(due)
		}
	}
}

// tick lets a tick pass on a peer's links. Unless it is due, none passes while nothing is awaited from the peer.
func (p *peer) tick(due bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !due && len(p.calls) == 0 && p.out[Urgent].current.Load().mayRest() && p.out[Bulk].current.Load().mayRest() {
		return
	}
	if p.connected.Load() {
		p.silence.Add(1)
	}
	for lane := range lanes {
		if out := p.out[lane].current.Load(); out != nil {
			out.tick()
		}
		for _, in := range p.in[lane] {
			in.tick()
		}
	}
	p.tickCalls()
}

// A throttle keeps a recurring fault from flooding the log.
type throttle struct{ last atomic.Pointer[time.Time] }

func (t *throttle) allow() bool {
	last := t.last.Load()
	if last != nil && time.Since(*last) < 10*time.Second {
		return false
	}
	return t.last.CompareAndSwap(last, new(time.Now()))
}

// signal wakes whoever waits on c, which has room for one.
func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
