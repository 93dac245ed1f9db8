package overhead

import (
	"context"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// Turn is the processor time that one turn allows, which is enough for a TLS handshake.
	Turn = 500 * time.Microsecond
	// TurnsPerSecond comes to a quarter of a core, and SavedTurns to a burst of one second.
	TurnsPerSecond = 500
	SavedTurns     = 2000
)

// A Turnstile shares a quarter of a core among the addresses that connect to a port. When there is not enough for all, the
// addresses take turns, however many connections each has. The caller must bound the number of those that wait.
type Turnstile struct {
	turns *rate.Limiter

	mu        sync.Mutex
	byAddress map[string]*line
}

// A line is the connections of one address that wait. Only the one at its front waits for a turn.
type line struct {
	front  chan struct{}
	length int
}

// NewTurnstile returns a turnstile that has saved its whole burst.
func NewTurnstile() *Turnstile {
	return &Turnstile{turns: rate.NewLimiter(TurnsPerSecond, SavedTurns), byAddress: map[string]*line{}}
}

// Wait returns when an address has had a turn, or ctx has ended.
func (t *Turnstile) Wait(ctx context.Context, address string) error {
	l := t.join(address)
	defer t.leave(address, l)
	select {
	case l.front <- struct{}{}:
		defer func() { <-l.front }()
		return t.turns.Wait(ctx)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (t *Turnstile) join(address string) *line {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := t.byAddress[address]
	if l == nil {
		l = &line{front: make(chan struct{}, 1)}
		t.byAddress[address] = l
	}
	l.length++
	return l
}

func (t *Turnstile) leave(address string, l *line) {
	t.mu.Lock()
	defer t.mu.Unlock()
	l.length--
	if l.length == 0 {
		delete(t.byAddress, address)
	}
}

// Address names the party at the other end of a connection. One party usually has a whole /64 of IPv6.
func Address(c net.Conn) string {
	remote, isTCP := c.RemoteAddr().(*net.TCPAddr)
	if !isTCP {
		return "local"
	}
	address := remote.AddrPort().Addr().Unmap()
	prefix, _ := address.Prefix(min(address.BitLen(), 64))
	return prefix.String()
}
