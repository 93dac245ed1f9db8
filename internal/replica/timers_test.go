package replica

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"log/slog"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/steadyclock"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// memoryLinks is one node's links to others in the same process.
type memoryLinks struct {
	transport.Network
	self     int
	all      *[protocol.Nodes]*memoryLinks
	handlers [256]func(int, []byte)
	servers  [256]func(int, []byte) ([]byte, error)
	queue    chan func()
	up       atomic.Bool // It is set once the handlers are, since a log sends as soon as it is open.
}

func (l *memoryLinks) Handle(topic transport.Topic, handle func(int, []byte)) {
	l.handlers[topic] = handle
}

func (l *memoryLinks) Serve(topic transport.Topic, serve func(int, []byte) ([]byte, error)) {
	l.servers[topic] = serve
}

func (*memoryLinks) AfterLate(func(int, [32]byte)) {}

func (*memoryLinks) Lingers(int, [32]byte) bool { return false }
func (*memoryLinks) Start() error               { return nil }
func (*memoryLinks) Post([]byte)                {}
func (*memoryLinks) Rest(bool)                  {}
func (*memoryLinks) Watch(transport.Watcher)    {}
func (*memoryLinks) Connected(int) bool         { return false }
func (*memoryLinks) Greets(int) bool            { return false }
func (*memoryLinks) Link(int, transport.Peer)   {}

func (l *memoryLinks) Alive(peer int) bool {
	return peer < protocol.Nodes && l.up.Load() && l.all[peer].up.Load()
}

func (l *memoryLinks) Send(to int, _ transport.Lane, topic transport.Topic, msg []byte) {
	if !l.Alive(to) || l.all[to].handlers[topic] == nil {
		return
	}
	select {
	case l.all[to].queue <- func() { l.all[to].handlers[topic](l.self, slices.Clone(msg)) }:
	default:
	}
}

func (l *memoryLinks) Call(_ context.Context, to int, topic transport.Topic, request []byte) ([]byte, error) {
	if !l.Alive(to) || l.all[to].servers[topic] == nil {
		return nil, transport.ErrDown
	}
	return l.all[to].servers[topic](l.self, request)
}

func (l *memoryLinks) deliver(ctx context.Context) {
	for {
		select {
		case handle := <-l.queue:
			handle()
		case <-ctx.Done():
			return
		}
	}
}

// A testReplica is a whole running node of TitleNet, whose state machine counts instructions.
type testReplica struct {
	*Node
	counter *Follower[*counter, uint64]
}

func foundersFolder(t *testing.T) string {
	dir := t.TempDir()
	must(0, config.MarkFounding(dir))
	return dir
}

// runTitleNet runs four replicas, with real logs and disks, on the clock of the test's bubble.
func runTitleNet(t *testing.T, c *cast.Cast, links *[protocol.Nodes]*memoryLinks) (replicas []testReplica) {
	const g = protocol.TitleNet
	began := time.Now()
	for i := range g.Size() {
		id := g.Node(i)
		seed := sha256.Sum256([]byte(id.String() + " vote"))
		keys := config.Keys{Vote: ed25519.NewKeyFromSeed(seed[:])}
		keys.Link = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		keys.Attest = edsig.NewKey(sha256.Sum256([]byte(id.String())))
		n := must(Open(Options{
			Config: &config.Node{ID: id, Network: c.Net, DataDir: foundersFolder(t), Keys: keys, PeerAddresses: make([]string, protocol.Nodes)},
			Log:    slog.New(slog.DiscardHandler),
			Links:  links[id],
			Enquire: func(context.Context, string) (transport.Announcement, error) {
				return transport.Announcement{}, transport.ErrDown
			},
			Clock: steadyclock.New(func() steadyclock.Reading { return steadyclock.Reading{Wall: time.Now(), Running: time.Since(began)} }),
			Fatal: func(err error) { t.Error(err) },
		}, noRole{}, Alone{}))
		var instructions *Inbox
		f := must(Follow(n, Setup[*counter, uint64]{
			Name:  "counter",
			Build: func(machine.Records) *counter { return new(counter) },
			Emit:  func(_ *counter, taken uint64, _ bool) { instructions.Taken(taken) },
		}))
		instructions = n.Inbox(protocol.Instruction, g, f.Records())
		replicas = append(replicas, testReplica{Node: n, counter: f})
		// A process never closes these, but a bubble cannot end while their goroutines run.
		t.Cleanup(func() {
			synctest.Wait()
			if err := errors.Join(n.Registrar.consensusLog.Close(), f.archive.Close(), n.Fetcher.Blobs.Close(), n.Fetcher.lasting.Close(), n.Folder.Close()); err != nil {
				t.Error(err)
			}
		})
	}
	for _, l := range links {
		l.up.Store(true)
		go l.deliver(t.Context())
	}
	for _, r := range replicas {
		go func() { must(0, r.Run(t.Context())) }()
	}
	return replicas
}

// onFakeClock runs a test in a bubble, on one processor. The race detector has one context for all of a
// bubble's timers, and can crash if two processors fire them at once (https://go.dev/issue/78156).
func onFakeClock(t *testing.T, test func(*testing.T)) {
	before := runtime.GOMAXPROCS(1)
	defer runtime.GOMAXPROCS(before)
	synctest.Test(t, test)
}

func newMemoryLinks() *[protocol.Nodes]*memoryLinks {
	all := new([protocol.Nodes]*memoryLinks)
	for id := range all {
		all[id] = &memoryLinks{self: id, all: all, queue: make(chan func(), 1024)}
	}
	return all
}

func TestANodeThatIsCutOffStopsBeingReadyWhenItsPeersReportsLapse(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		links := newMemoryLinks()
		r := runTitleNet(t, cast.New(), links)[3]
		after := func(wait time.Duration, what string, ready bool) {
			t.Helper()
			time.Sleep(wait)
			if err := r.Health.Readiness(); (err == nil) != ready {
				t.Fatalf("%v after %s, its readiness is: %v", wait, what, err)
			}
		}
		after(time.Minute, "its start", true)
		synctest.Wait() // Peers at rest report at this very instant, and next a second later. The cut must come after these reports.
		links[r.ID].up.Store(false)
		after(progressLifetime-2*RetryInterval, "it was cut off", true)
		after(3*RetryInterval, "that", false)
		links[r.ID].up.Store(true)
		after(2*RetryInterval, "it came back", true)
	})
}

func TestAnInstructionThatWasLostIsAskedForUntilItComes(t *testing.T) {
	t.Run("while a cycle is due", func(t *testing.T) { loseAnInstruction(t, -time.Hour, RetryInterval) })
	t.Run("at rest", func(t *testing.T) { loseAnInstruction(t, time.Hour, idle.RestPeriod) })
}

// loseAnInstruction runs a network whose origin is some time from now, and expects replicas to ask at an interval.
func loseAnInstruction(t *testing.T, untilOrigin, interval time.Duration) {
	onFakeClock(t, func(t *testing.T) {
		const outage = 5 * time.Minute
		c, links := cast.New(func(g *protocol.Genesis) { g.Origin = time.Now().Add(untilOrigin).UnixMilli() }), newMemoryLinks()
		instruction := cast.Instruction(protocol.TitleNet, 1, protocol.BalanceCheck{})
		var answering atomic.Bool
		var asked atomic.Int64
		for signer := range protocol.Council.Quorum() {
			authority := links[protocol.Council.Node(signer)]
			share := machine.Entry{Attestation: c.Attest(instruction.Claim, signer), Items: instruction.Items}.Encode()
			authority.Handle(TopicWant, func(from int, _ []byte) {
				if signer == 0 && from == int(protocol.TitleNet.Node(0)) {
					asked.Add(1)
				}
				if answering.Load() {
					authority.Send(from, transport.Urgent, TopicShare, share)
				}
			})
		}
		replicas := runTitleNet(t, c, links)

		time.Sleep(time.Minute + RetryInterval/2)
		asked.Store(0)
		time.Sleep(outage)
		if got, want := asked.Load(), int64(outage/interval); got != want {
			t.Errorf("in %v one replica asked one authority %d times, and not %d", outage, got, want)
		}
		answering.Store(true)
		time.Sleep(time.Second)
		for _, r := range replicas {
			r.counter.View(func(m *counter) {
				if m.taken != 1 {
					t.Errorf("a second after the authorities began to answer, %s has taken %d instructions", r.ID, m.taken)
				}
			})
		}
	})
}
