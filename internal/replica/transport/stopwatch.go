package transport

import (
	"encoding/binary"
	"sync"
	"time"
)

// A Watcher is told how long round trips take. They are timed by the heartbeats that are sent anyway, so an idle
// network sends no more messages for that.
// Its methods must not wait.
type Watcher interface {
	// Report returns a few bytes to go with each heartbeat.
	Report() []byte
	// Heard is given the round trip that a node's heartbeat has ended, and that node's report.
	// The node can make its own round trip seem longer or shorter, and nobody else's.
	Heard(from int, roundTrip time.Duration, report []byte)
}

// stamps begins the body of a heartbeat. Each time is in nanoseconds by its writer's own clock, so clocks need not agree.
type stamps struct {
	Sent int64
	// Echo, unless zero, is Sent of a heartbeat that came the other way, and Held is how long ago that was read.
	Echo, Held int64
}

// A stopwatch holds the slowest of a peer's heartbeats that has come since our last.
// A node that stutters reads several at once, and the latest of them would hide that.
type stopwatch struct {
	mu         sync.Mutex
	sent, read int64
}

// Watch implements [Network].
func (m *Transport) Watch(w Watcher) {
	if m.listener != nil || m.watcher != nil {
		panic("transport: Watch called twice or after Start")
	}
	m.watcher = w
	m.watchedSince = time.Now()
}

// stamp does not follow a jump of the host's clock.
func (m *Transport) stamp() int64 {
	return m.watchedSince.UnixNano() + int64(time.Since(m.watchedSince))
}

// timed reports whether the peer is the main process of a seat's holder, and somebody watches.
func (p *peer) timed() bool {
	return p.transport.watcher != nil && p.worker == 0 && p.Only == 0 && p.ctx.Err() == nil
}

func (p *peer) heartbeat() frame {
	if !p.timed() {
		return frame{kind: kindHeartbeat}
	}
	w := &p.stopwatch
	w.mu.Lock()
	now := p.transport.stamp()
	s := stamps{Sent: now, Echo: w.sent, Held: now - w.read}
	w.sent = 0
	w.mu.Unlock()
	body, _ := binary.Append(nil, binary.BigEndian, s) // It fails only for a type without a fixed size.
	return frame{kind: kindHeartbeat, body: append(body, p.transport.watcher.Report()...)}
}

func (p *peer) onHeartbeat(body []byte) {
	var s stamps
	size, err := binary.Decode(body, binary.BigEndian, &s)
	if err != nil || !p.timed() {
		return
	}
	m, w := p.transport, &p.stopwatch
	w.mu.Lock()
	now := m.stamp()
	if w.sent == 0 || now-w.read > s.Sent-w.sent {
		w.sent = s.Sent
		w.read = now
	}
	w.mu.Unlock()
	// An earlier echo is of a heartbeat from before this node's restart.
	if s.Echo >= m.watchedSince.UnixNano() && s.Held >= 0 && s.Held <= now-s.Echo {
		m.watcher.Heard(p.index, time.Duration(now-s.Echo-s.Held), body[size:])
	}
}
