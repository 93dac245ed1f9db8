package transport

import (
	"bufio"
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"korvane.example/korvane/internal/base/host"
)

const (
	topicInbox Topic = iota // Messages go to node.inbox, and requests are sent back.
	topicTest               // Free for a test's own handlers.
)

// A proxy stands at a node's address. Cutting it loses the connections that it
// carries for good, and without a word, as a firewall that forgets them would.
type proxy struct {
	net.Listener
	host    host.Host
	target  atomic.Value
	era     atomic.Int32 // Odd while cut.
	carried atomic.Int64
}

func newProxy(t testing.TB, on host.Host) *proxy {
	l, err := on.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	p := &proxy{Listener: l, host: on}
	p.target.Store("")
	go func() {
		for {
			c, err := l.Accept()
			if err != nil {
				return
			}
			go p.carry(c)
		}
	}()
	return p
}

func (p *proxy) carry(near net.Conn) {
	defer near.Close()
	era := p.era.Load()
	far, err := p.host.Dialer(new(net.Dialer))(context.Background(), "tcp", p.target.Load().(string))
	if err != nil {
		return
	}
	pipe := func(to, from net.Conn) {
		defer from.Close()
		for b := make([]byte, 64<<10); ; {
			n, err := from.Read(b)
			open := era%2 == 0 && p.era.Load() == era
			if open {
				p.carried.Add(int64(n))
				to.Write(b[:n])
			}
			if err != nil {
				if open {
					to.Close()
				}
				return
			}
		}
	}
	go pipe(near, far)
	pipe(far, near)
}

type node struct {
	*Transport
	proxy *proxy
	inbox chan []byte
	mu    sync.Mutex
	logs  strings.Builder
}

// Close first turns the proxy away from the port that is about to be free.
// All tests' nodes have the same keys, so another test's node would be taken for this one there.
func (n *node) Close() error {
	n.proxy.target.CompareAndSwap(n.listener.Addr().String(), "")
	return n.Transport.Close()
}

func (n *node) Write(b []byte) (int, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.logs.Write(b)
}

func (n *node) logged(s string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return strings.Contains(n.logs.String(), s)
}

// A pair is room for nodes 0 and 1.
type pair struct {
	testing.TB
	host    host.Host
	proxies [2]*proxy
}

func newPair(t testing.TB) *pair { return newPairOn(t, host.Host{}) }

func newPairOn(t testing.TB, on host.Host) *pair {
	return &pair{TB: t, host: on, proxies: [2]*proxy{newProxy(t, on), newProxy(t, on)}}
}

func keyOf(i int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(i)}, 32))
}

func (p *pair) config(self int) Config {
	c := Config{Self: self, Key: keyOf(self), Listen: "127.0.0.1:0", Host: p.host}
	for i, proxy := range p.proxies {
		c.Peers = append(c.Peers, Peer{Key: [32]byte(keyOf(i)[32:]), Address: proxy.Addr().String()})
	}
	return c
}

func (p *pair) start(c Config, setUp ...func(*Transport)) *node {
	n := &node{proxy: p.proxies[c.Self], inbox: make(chan []byte, 1<<16)}
	c.Log = slog.New(slog.NewTextHandler(n, nil))
	var err error
	if n.Transport, err = New(c); err != nil {
		p.Fatal(err)
	}
	n.Handle(topicInbox, func(_ int, msg []byte) { n.inbox <- msg })
	n.Serve(topicInbox, func(_ int, request []byte) ([]byte, error) { return request, nil })
	for _, f := range setUp {
		f(n.Transport)
	}
	if err := n.Start(); err != nil {
		p.Fatal(err)
	}
	p.Cleanup(func() { n.Close() })
	n.proxy.target.Store(n.listener.Addr().String())
	return n
}

// linked starts both nodes, the second with extra handlers, and waits for their links.
func (p *pair) linked(setUp ...func(*Transport)) (a, b *node) {
	a, b = p.start(p.config(0)), p.start(p.config(1), setUp...)
	eventually(p, "the links are up", func() bool { return a.reaches(1) && b.reaches(0) })
	return a, b
}

func (n *node) reaches(peer int) bool {
	urgent := n.peer(peer).out[Urgent].current.Load()
	_, err := n.Call(context.Background(), peer, topicInbox, nil)
	return err == nil && n.Alive(peer) && urgent != nil && !urgent.silent()
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// getsThrough keeps sending msg until it arrives.
func getsThrough(t testing.TB, from, to *node, lane Lane, msg string) {
	t.Helper()
	eventually(t, msg+" arrives", func() bool {
		from.Send(to.config.Self, lane, topicInbox, []byte(msg))
		for len(to.inbox) > 0 {
			if string(<-to.inbox) == msg {
				return true
			}
		}
		return false
	})
}

// blocking returns handlers for topicTest that wait until release is called.
func blocking() (setUp func(*Transport), entered *atomic.Int32, release func()) {
	gate, entered := make(chan struct{}), new(atomic.Int32)
	wait := func() { entered.Add(1); <-gate }
	return func(m *Transport) {
		m.Handle(topicTest, func(int, []byte) { wait() })
		m.Serve(topicTest, func(int, []byte) ([]byte, error) { wait(); return nil, nil })
	}, entered, sync.OnceFunc(func() { close(gate) })
}

func TestMessagesArriveWholeAndInOrder(t *testing.T) {
	t.Parallel()
	a, b := newPair(t).linked()
	for lane := range lanes {
		var sent [][]byte
		for i := range 2000 {
			sent = append(sent, bytes.Repeat([]byte{byte(i)}, i*i%5000))
		}
		sent = append(sent, bytes.Repeat([]byte("big"), trustedLength), []byte("last"))
		for _, msg := range sent {
			a.Send(1, lane, topicInbox, msg)
			a.Send(1, lane, 99, msg[:0]) // Nobody handles this.
		}
		for i, want := range sent {
			if !bytes.Equal(<-b.inbox, want) {
				t.Fatalf("%v message %d differs", lane, i)
			}
		}
	}
}

func TestCalls(t *testing.T) {
	t.Parallel()
	tooLarge := make([]byte, MaxReply+1)
	a, _ := newPair(t).linked(func(m *Transport) {
		m.Serve(topicTest, func(from int, request []byte) ([]byte, error) {
			if len(request) > 0 {
				return tooLarge, nil
			}
			return nil, fmt.Errorf("nothing for %d", from)
		})
	})
	var calls sync.WaitGroup
	for i := range 10 * maxCalls {
		calls.Go(func() {
			request := fmt.Append(nil, i)
			if reply, err := a.Call(t.Context(), 1, topicInbox, request); err != nil || !bytes.Equal(reply, request) {
				t.Errorf("call %d: %q, %v", i, reply, err)
			}
		})
	}
	calls.Wait()
	for _, c := range []struct {
		to      int
		topic   Topic
		request []byte
		want    error
	}{
		{1, topicTest, nil, RemoteError("nothing for 0")},
		{1, topicTest, []byte{1}, RemoteError(ErrTooLarge.Error())},
		{1, 99, nil, RemoteError("nothing serves topic 99")},
		{1, topicInbox, tooLarge, ErrTooLarge},
		{0, topicInbox, nil, ErrDown},
		{7, topicInbox, nil, ErrDown},
	} {
		if _, err := a.Call(t.Context(), c.to, c.topic, c.request); !errors.Is(err, c.want) {
			t.Errorf("got %v, want %v", err, c.want)
		}
	}
}

func TestAbandonedCallsCannotPileUpAtThePeer(t *testing.T) {
	t.Parallel()
	setUp, entered, release := blocking()
	defer release()
	a, b := newPair(t).linked(setUp)
	for range 4 {
		ctx, cancel := context.WithCancel(t.Context())
		var calls sync.WaitGroup
		for range maxCalls {
			calls.Go(func() { a.Call(ctx, 1, topicTest, nil) })
		}
		eventually(t, "all are open, and some are being served", func() bool {
			return len(a.peer(1).calling) == maxCalls && entered.Load() >= servingPerTopic
		})
		cancel()
		calls.Wait()
		eventually(t, "other topics are served", func() bool { return a.reaches(1) })
	}
	if got := entered.Load(); got != servingPerTopic {
		t.Fatalf("%d calls were served at once", got)
	}
	release()
	eventually(t, "the quota is free", func() bool { return len(b.quota(0, topicTest).serving) == 0 })
}

func TestOneWayCutIsNoticedAndHeals(t *testing.T) {
	for cut := range 2 { // The way of the request, and the way of the reply.
		t.Run(fmt.Sprint("towards node ", cut), func(t *testing.T) {
			t.Parallel()
			setUp, entered, release := blocking()
			defer release()
			p := newPair(t)
			a, b := p.linked(setUp)
			failed := make(chan error)
			go func() { _, err := a.Call(t.Context(), 1, topicTest, nil); failed <- err }()
			eventually(t, "the call is being served", func() bool { return entered.Load() == 1 })

			deaf, other := []*node{a, b}[cut], []*node{b, a}[cut]
			p.proxies[cut].era.Add(1)
			if err := <-failed; err != ErrDown {
				t.Errorf("the call ended with %v", err)
			}
			eventually(t, "only one hears the other", func() bool { return !deaf.Alive(1-cut) && other.Alive(cut) })
			getsThrough(t, deaf, other, Urgent, "the other way")

			p.proxies[cut].era.Add(1)
			getsThrough(t, other, deaf, Urgent, "urgent")
			getsThrough(t, other, deaf, Bulk, "bulk")
			eventually(t, "calls work", func() bool { return a.reaches(1) })
		})
	}
}

func TestRestartedPeerIsFound(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	a, b := p.linked()
	b.Close()
	eventually(t, "it is missed", func() bool { return !a.Alive(1) })
	if _, err := b.Call(t.Context(), 0, topicInbox, nil); err != ErrDown {
		t.Errorf("call after Close: %v", err)
	}
	getsThrough(t, a, p.start(p.config(1)), Urgent, "welcome back")
}

func TestSlowHandlerKeepsItsConnectionAndTheQueueIsBounded(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		setUp, _, release := blocking()
		defer release()
		a, b := newPairInMemory(t).linked(setUp)
		before := a.peer(1).out[Bulk].current.Load()
		msg := make([]byte, 1<<20)
		for range 1000 {
			a.Send(1, Bulk, topicTest, msg)
		}
		before.mu.Lock()
		if limit := queueBytes[Bulk] + len(msg) + frameCost; before.backlog > limit {
			t.Errorf("backlog is %d, over %d", before.backlog, limit)
		}
		before.mu.Unlock()
		getsThrough(t, a, b, Urgent, "overtaking")
		time.Sleep(2 * callTicks * tick)
		release()
		getsThrough(t, a, b, Bulk, "afterwards")
		if a.peer(1).out[Bulk].current.Load() != before {
			t.Error("the connection was replaced")
		}
	})
}

func TestWrongPartiesAreRefused(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*Config)
		log    string
	}{
		"other genesis": {func(c *Config) { c.Genesis[0]++ }, "different genesis"},
		"other key":     {func(c *Config) { c.Key, c.Peers[1].Key = keyOf(9), [32]byte(keyOf(9)[32:]) }, "not the one in the roster"},
		"no address":    {func(c *Config) { c.Peers[0].Address = "" }, "refused an unauthenticated client"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPair(t)
			wrong := p.config(1)
			c.change(&wrong)
			a, b := p.start(p.config(0)), p.start(wrong)
			eventually(t, "it is logged", func() bool { return a.logged(c.log) || b.logged(c.log) })
			if a.Alive(1) || b.Alive(0) {
				t.Error("they are linked")
			}
		})
	}
}

func TestTwinsAreBothHeard(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	a, b := p.linked()
	twin := p.start(p.config(1))
	getsThrough(t, twin, a, Urgent, "from the twin")
	getsThrough(t, b, a, Urgent, "from the first")
	getsThrough(t, p.start(p.config(1)), a, Urgent, "from a third")
}

func TestMalformedFrameCostsOnlyTheConnection(t *testing.T) {
	t.Parallel()
	a, b := newPair(t).linked()
	a.peer(1).out[Urgent].push(frame{kind: kinds}, MaxMessage)
	eventually(t, "it is logged", func() bool { return b.logged("malformed frame") })
	getsThrough(t, a, b, Urgent, "forgiven")
}

func TestIdleUnauthenticatedClientsCannotKeepPeersOut(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	a := p.start(p.config(0))
	for range maxHandshakes + 50 {
		c, err := net.Dial("tcp", a.listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		io.ReadFull(c, make([]byte, len(greeting)))
	}
	if n := a.handshakePool.Weight(); n > maxHandshakes {
		t.Errorf("%d are in the handshake pool", n)
	}
	getsThrough(t, p.start(p.config(1)), a, Urgent, "let in")
}

func FuzzReadFrame(f *testing.F) {
	f.Add(make([]byte, 2*headerSize))
	f.Add([]byte{byte(kindMessage), 7, 0, 0, 0, 2, 'h', 'i'})
	f.Add(binary.BigEndian.AppendUint32(make([]byte, 2), MaxMessage))
	f.Fuzz(func(t *testing.T, data []byte) {
		var again bytes.Buffer
		r, w := bufio.NewReader(bytes.NewReader(data)), bufio.NewWriter(&again)
		for f, err := readFrame(r); err == nil; f, err = readFrame(r) {
			writeFrame(w, f)
		}
		if w.Flush(); !bytes.HasPrefix(data, again.Bytes()) {
			t.Fatalf("%x was encoded back as %x", data, again.Bytes())
		}
	})
}

// BenchmarkHeal times how long both lanes take to work again after a cut that lost their connections.
func BenchmarkHeal(b *testing.B) {
	p := newPair(b)
	from, to := p.linked()
	var worst time.Duration
	for i := 0; b.Loop(); i++ {
		p.proxies[1].era.Add(1)
		time.Sleep(time.Second + time.Duration(i)*37*time.Millisecond)
		p.proxies[1].era.Add(1)
		healed := time.Now()
		getsThrough(b, from, to, Urgent, fmt.Sprint("urgent ", i))
		getsThrough(b, from, to, Bulk, fmt.Sprint("bulk ", i))
		worst = max(worst, time.Since(healed))
	}
	b.ReportMetric(float64(worst.Milliseconds()), "worst-ms")
}

// direct links two nodes without proxies, and has the second answer topicTest with an empty message.
func direct(b *testing.B, setUp ...func(*Transport)) (from, to *node) {
	p := newPair(b)
	configs := []Config{p.config(0), p.config(1)}
	for i, proxy := range p.proxies {
		proxy.Close()
		configs[i].Listen = proxy.Addr().String()
	}
	from, to = p.start(configs[0]), p.start(configs[1], func(m *Transport) {
		m.Handle(topicTest, func(from int, _ []byte) { m.Send(from, Urgent, topicInbox, nil) })
		for _, f := range setUp {
			f(m)
		}
	})
	eventually(b, "the links are up", func() bool { return from.reaches(1) && to.reaches(0) })
	return from, to
}

func BenchmarkRoundTrip(b *testing.B) {
	from, _ := direct(b)
	for msg := make([]byte, 200); b.Loop(); <-from.inbox {
		from.Send(1, Urgent, topicTest, msg)
	}
}

func BenchmarkStream(b *testing.B) {
	for _, size := range []int{200, 256 << 10} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			from, to := direct(b)
			msg, window := make([]byte, size), make(chan struct{}, 256)
			b.SetBytes(int64(size))
			b.ReportAllocs()
			go func() {
				for range b.N {
					window <- struct{}{}
					from.Send(1, Bulk, topicInbox, msg)
				}
			}()
			b.ResetTimer()
			for range b.N {
				<-to.inbox
				<-window
			}
		})
	}
}
