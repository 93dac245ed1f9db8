package localnet

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
)

const (
	// A buffer starts small, since most connections to a node in trouble carry nothing.
	firstChunkSize = 2 << 10
	chunkSize      = 64 << 10
	// maxInFlight is how many chunks a slow link holds, as a TCP window would.
	maxInFlight = 512
	// attemptsPerProcess is how many connection attempts a relay holds for each process that dials it: one for each lane.
	attemptsPerProcess = 2
)

// A relay carries the connections that one node dials to one process of another.
//
// While it is cut it is a black hole. A new connection leads nowhere, as if its
// first packet were lost. An old one carries nothing, not even the news that an
// end has closed, and goes on where it stopped once the cut is healed, as TCP does.
//
// A node repeats its attempts to reach a silent peer, and keeps about nine open on each lane.
// One process holds the relays of a whole cluster, so that would be thousands of sockets.
// A relay therefore accepts only a few attempts at once. The others wait in the kernel's
// queue, where they cost no file and look to the node like any other silence.
type relay struct {
	listener net.Listener
	target   func() string // Whoever holds the seat.
	delay    time.Duration // Each way.
	links    func() (dialler, target *shapedLink)
	healed   atomic.Pointer[chan struct{}] // Nil unless the relay is cut.
	attempts chan struct{}                 // Holds a token for each connection on which the dialler has not yet spoken.
}

func (c *Cluster) startRelays() error {
	for _, from := range All() {
		for _, to := range All() {
			if !config.Linked(from, to) {
				continue
			}
			for _, n := range c.processes(to) {
				if n.worker != 0 && from.Group() != protocol.Council {
					break
				}
				// Any port will do, since it is held until the cluster closes.
				listener, err := net.Listen("tcp", loopback(0))
				if err != nil {
					return err
				}
				r := &relay{listener: listener, target: func() string { return c.processes(to)[n.worker].address(peerPort) }}
				r.attempts = make(chan struct{}, attemptsPerProcess*len(c.processes(from)))
				r.links = func() (_, _ *shapedLink) { return c.link(from), c.link(to) }
				r.delay = c.options.Sites.roundTrip(c.options.RTT, from, to) / 2
				c.relays[from][to] = append(c.relays[from][to], r)
				c.goroutines.Go(func() { r.run(c.ctx) })
			}
		}
	}
	return nil
}

// CloseRelaysTo leaves nobody listening at the addresses that the other nodes have for a seat under [peers].
func (c *Cluster) CloseRelaysTo(id protocol.NodeID) {
	for _, from := range All() {
		for _, r := range c.relays[from][id] {
			r.listener.Close()
		}
	}
}

func (r *relay) cut() { r.healed.CompareAndSwap(nil, new(make(chan struct{}))) }

func (r *relay) heal() {
	if healed := r.healed.Swap(nil); healed != nil {
		close(*healed)
	}
}

func (r *relay) run(ctx context.Context) {
	context.AfterFunc(ctx, func() { r.listener.Close() })
	var connections sync.WaitGroup
	defer connections.Wait()
	for ctx.Err() == nil {
		select {
		case r.attempts <- struct{}{}:
		case <-ctx.Done():
			return
		}
		endAttempt := sync.OnceFunc(func() { <-r.attempts })
		near, err := r.listener.Accept()
		if err != nil {
			endAttempt()
			idle.For(ctx, 10*time.Millisecond) // Most likely we are out of file descriptors for now.
			continue
		}
		connections.Go(func() { r.carry(ctx, near, endAttempt) })
	}
}

func (r *relay) carry(ctx context.Context, near net.Conn, endAttempt func()) {
	defer endAttempt()
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	closeWith(ctx, near)
	_, err := near.Write(nil)
	if err != nil {
		return // The dialler gave up while the attempt was in the queue.
	}
	if healed := r.healed.Load(); healed != nil {
		go func() {
			select {
			case <-*healed:
				endAttempt() // This attempt is lost for good, and must not hold up the next.
			case <-ctx.Done():
			}
		}()
		_, _ = io.Copy(io.Discard, near)
		return
	}
	far, err := new(net.Dialer).DialContext(ctx, "tcp", r.target())
	if err != nil {
		return
	}
	closeWith(ctx, far)
	var directions sync.WaitGroup
	dialler, target := r.links()
	outward, back := path{from: dialler, to: target, between: r.delay}, path{from: target, to: dialler, between: r.delay}
	// A direction that cannot write leaves it to the other to pass on the end, behind what is still in flight.
	directions.Go(func() {
		if r.forward(ctx, notifyingWriter{Writer: far, notify: endAttempt}, near, outward) {
			hangUp()
		}
	})
	directions.Go(func() {
		if r.forward(ctx, near, far, back) {
			hangUp()
		}
	})
	directions.Wait()
}

// A notifyingWriter calls notify before each write.
type notifyingWriter struct {
	io.Writer
	notify func()
}

func (w notifyingWriter) Write(data []byte) (int, error) {
	w.notify()
	return w.Writer.Write(data)
}

// closeWith resets c when ctx ends. A polite close would tie up a port for a
// minute, and nodes that knock at a dead peer would soon use them all.
func closeWith(ctx context.Context, c net.Conn) {
	c.(*net.TCPConn).SetLinger(0)
	context.AfterFunc(ctx, func() { c.Close() })
}

// A chunk is what one read gave. The last of a connection has no data.
type chunk struct {
	data []byte
	due  time.Time
}

// forward copies until the source has ended and the news of that has got through.
// It returns false if the destination ended first.
func (r *relay) forward(ctx context.Context, to io.Writer, sender net.Conn, p path) (senderEnded bool) {
	from := p.reader(ctx, sender)
	buffer := make([]byte, firstChunkSize)
	next := func() []byte {
		n, _ := from.Read(buffer) // A socket gives data or an error, never both.
		data := buffer[:n]
		if n == firstChunkSize && len(buffer) < chunkSize {
			buffer = make([]byte, chunkSize)
		}
		return data
	}
	if p.delayed() {
		next = delayed(ctx, p.randomDelay, next)
	}
	for {
		data := next()
		if healed := r.healed.Load(); healed != nil {
			select {
			case <-*healed:
			case <-ctx.Done():
				return false
			}
		}
		if len(data) == 0 {
			return true
		}
		if _, err := to.Write(data); err != nil {
			return false
		}
	}
}

// delayed reads ahead, and hands on each chunk when its time has come.
func delayed(ctx context.Context, delay func() time.Duration, next func() []byte) func() []byte {
	inFlight := make(chan chunk, maxInFlight)
	go func() {
		defer close(inFlight)
		for more := true; more; {
			data := bytes.Clone(next())
			select {
			case inFlight <- chunk{data: data, due: time.Now().Add(delay())}:
				more = len(data) > 0
			case <-ctx.Done():
				return
			}
		}
	}()
	return func() []byte {
		c := <-inFlight
		time.Sleep(time.Until(c.due))
		return c.data
	}
}
