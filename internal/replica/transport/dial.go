package transport

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/overhead"
	"korvane.example/korvane/internal/base/tlspin"
)

const (
	// redialAfter is the wait after a connection is refused or breaks.
	redialAfter = 100 * time.Millisecond
	// knockEvery is the wait before another attempt starts beside unanswered ones.
	// They overlap because TCP takes a second or more to repeat what was lost.
	// The wait grows, and a late answer still counts: the peer may only be overloaded,
	// and would stay so if each attempt were replaced before it came to it.
	knockEvery   = 200 * time.Millisecond
	knockAtMost  = 600 * time.Millisecond
	knockTimeout = 5 * time.Second
	// handshakeAlone is how long a handshake goes on before another may start beside it.
	handshakeAlone = 2 * time.Second
	// handshakeTimeout allows for a long way and a busy host. Like knockTimeout, it is given anew for each round trip.
	handshakeTimeout = 5 * time.Second
	// misconfiguredWait is the wait after the wrong party answered.
	misconfiguredWait = time.Second
	// lastChance is how long a silent connection has to echo once its successor is ready.
	lastChance = 100 * time.Millisecond
)

// A dialer keeps up our connection to one peer on one lane.
type dialer struct {
	peer    *peer
	lane    Lane
	current atomic.Pointer[outbound] // Nil while the link is down.
	hurry   chan struct{}            // Says that the peer has just dialled us, so it is back.
	dials   atomic.Uint64
}

func (d *dialer) push(f frame, limit int) error {
	if len(f.body) > MaxMessage {
		return ErrTooLarge
	}
	out := d.current.Load()
	if out == nil {
		return ErrDown
	}
	return out.push(f, limit)
}

func (d *dialer) run() {
	ctx := d.peer.ctx
	for ctx.Err() == nil {
		old := d.current.Load()
		if old != nil {
			select {
			case <-old.suspect:
			case <-old.ctx.Done():
				d.replace(old, nil)
				idle.For(ctx, redialAfter)
				continue
			}
			if !old.silent() {
				continue
			}
		}
		if next := d.connect(old); next != nil {
			d.replace(old, next)
		}
	}
	d.replace(d.current.Load(), nil)
}

func (d *dialer) replace(old, next *outbound) {
	p := d.peer
	if old != nil {
		old.close(errors.New("it fell silent, but the peer answers on a new connection"))
		if p.ctx.Err() == nil && p.room.breaks.Allow() {
			p.log.Info("link down", "lane", d.lane, "err", cut(context.Cause(old.ctx).Error()))
		}
	}
	p.mu.Lock()
	d.current.Store(next)
	p.mu.Unlock()
	if next != nil {
		p.log.Debug("link up", "lane", d.lane)
		next.start()
	}
}

// connect dials until it has a connection. It gives up, and returns nil, if the transport closes or
// the old connection, if any, recovers or ends.
func (d *dialer) connect(old *outbound) *outbound {
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(d.peer.ctx)
	defer cancel()
	var recovered, ended <-chan struct{}
	if old != nil {
		recovered = old.recovered
		ended = old.ctx.Done()
	}
	ready, failed := make(chan *outbound), make(chan failure)
	address, nextAddress := d.peer.Address, cmp.Or(d.peer.OtherAddress, d.peer.Address)
	var turn handshakeTurn
	knock := time.NewTimer(0)
	defer knock.Stop()
	for wait := knockEvery; ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ended:
			return nil
		case <-recovered:
			return nil
		case <-d.hurry:
			knock.Reset(0)
		case <-knock.C:
			knock.Reset(wait)
			if !turn.busy() {
				wait = min(2*wait, knockAtMost)
				tried := address
				attempts.Go(func() { d.attempt(ctx, tried, &turn, ready, failed) })
				address = nextAddress
				nextAddress = tried
			}
		case f := <-failed:
			turn.release()
			if errors.Is(f.err, errGenesis) || errors.Is(f.err, errGreeting) || errors.Is(f.err, ErrOutdated) || errors.Is(f.err, tlspin.ErrWrongKey) {
				// The other address is only a guess, so a stranger there is no mistake.
				if f.address == d.peer.Address && d.peer.room.complaints.allow() {
					d.peer.log.Error("cannot link to peer", "address", f.address, "err", f.err)
				}
				idle.For(ctx, misconfiguredWait)
			}
			knock.Reset(redialAfter)
		case next := <-ready:
			if old != nil {
				idle.For(old.ctx, lastChance)
				if old.ctx.Err() == nil && !old.silent() {
					next.close(nil)
					return nil
				}
			}
			return next
		}
	}
}

// A failure says why an address gave no link.
type failure struct {
	address string
	err     error
}

// attempt reports on one try, unless it ends in silence or has become needless.
func (d *dialer) attempt(ctx context.Context, address string, turn *handshakeTurn, ready chan<- *outbound, failed chan<- failure) {
	out, err := d.dial(ctx, address, turn)
	if d.peer.Fallback != "" && nobodyListens(err) {
		address = d.peer.Fallback
		out, err = d.dial(ctx, address, turn)
	}
	if timeout, ok := errors.AsType[net.Error](err); err == errOvertaken || ok && timeout.Timeout() {
		return
	}
	if err != nil {
		select {
		case failed <- failure{address: address, err: err}:
		case <-ctx.Done():
		}
		return
	}
	select {
	case ready <- out:
	case <-ctx.Done():
		out.close(nil)
	}
}

// nobodyListens reports whether a dial has failed because there is no such port or host.
func nobodyListens(err error) bool {
	lookup, ok := errors.AsType[*net.DNSError](err)
	return ok && lookup.IsNotFound || errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.EHOSTUNREACH)
}

var errOvertaken = errors.New("another attempt is ahead")

func (d *dialer) dial(ctx context.Context, address string, turn *handshakeTurn) (*outbound, error) {
	raw, err := d.peer.transport.config.Host.Dialer(&net.Dialer{Timeout: knockTimeout, KeepAlive: -1})(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	// We close a connection only when we no longer want what is still in it. A
	// reset drops that, and does not tie up the port for a minute.
	if socket, ok := raw.(interface{ SetLinger(int) error }); ok {
		_ = socket.SetLinger(0) // If that fails, it closes in the usual way.
	}
	raw.SetDeadline(time.Now().Add(knockTimeout))
	keep := context.AfterFunc(ctx, func() { raw.Close() })
	socket := &corked{Conn: raw}
	secure := overhead.Client(socket, d.peer.tls, func(cost time.Duration) error { return d.peer.afford(d.peer.ctx, d.lane, cost) })
	roundTrip, err := d.handshake(ctx, raw, secure, turn)
	if !keep() {
		err = errOvertaken
	}
	if err != nil {
		raw.Close()
		return nil, err
	}
	raw.SetDeadline(time.Time{})
	if d.lane == Bulk {
		limitUnsent(raw)
	}
	out := newOutbound(d, socket, secure)
	out.distance = int32(roundTrip / tick)
	return out, nil
}

// handshake returns how long its last round trip took, which is handshakeTimeout at most.
func (d *dialer) handshake(ctx context.Context, raw net.Conn, secure *overhead.TLS, turn *handshakeTurn) (time.Duration, error) {
	var greeted [len(greeting)]byte
	if _, err := io.ReadFull(raw, greeted[:]); err != nil {
		return 0, err
	}
	if greeted != greeting {
		return 0, errGreeting
	}
	d.peer.greetedAt.Store(new(time.Now()))
	if !turn.take() {
		return 0, errOvertaken
	}
	if err := d.peer.afford(ctx, d.lane, overhead.Turn); err != nil {
		return 0, err
	}
	raw.SetDeadline(time.Now().Add(handshakeTimeout))
	if err := secure.Handshake(); err != nil {
		return 0, err
	}
	if err := d.peer.checkRelease(secure.ConnectionState()); err != nil {
		return 0, err
	}
	asked := time.Now()
	raw.SetDeadline(asked.Add(handshakeTimeout))
	m := d.peer.transport
	if err := binary.Write(secure, binary.BigEndian, hello{
		Genesis: m.config.Genesis,
		Process: m.process,
		Dial:    d.dials.Add(1),
		Lane:    d.lane,
		Worker:  uint8(m.config.Worker),
	}); err != nil {
		return 0, err
	}
	var genesis [32]byte
	if _, err := io.ReadFull(secure, genesis[:]); err != nil {
		return 0, err
	}
	if genesis != m.config.Genesis {
		return 0, errGenesis
	}
	return time.Since(asked), nil
}

// A handshakeTurn lets only one handshake go ahead when a peer wakes and
// answers many knocks at once.
type handshakeTurn struct {
	mu    sync.Mutex
	taken time.Time
}

func (t *handshakeTurn) take() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.taken) < handshakeAlone {
		return false
	}
	t.taken = time.Now()
	return true
}

func (t *handshakeTurn) busy() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return time.Since(t.taken) < handshakeAlone
}

func (t *handshakeTurn) release() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.taken = time.Time{}
}
