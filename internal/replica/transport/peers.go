package transport

import (
	"context"
	"maps"
	"slices"

	"korvane.example/korvane/internal/base/tlspin"
)

// MaxWorker is the highest number that a worker may have.
const MaxWorker = 255

// At names one process of a node: worker 0 is the node's own, and is named like the
// node. All of them hold the node's key, so a handler is told only the node.
func At(node, worker int) int { return node | worker<<8 }

func nodeOf(at int) int   { return at & 0xff }
func workerOf(at int) int { return at >> 8 }

// A table is the peers, by [At]. It is replaced, and never changed.
type table map[int]*peer

func (m *Transport) table() table { return *m.peers.Load() }

func (m *Transport) peer(at int) *peer { return m.table()[at] }

// Link implements [Network].
func (m *Transport) Link(at int, to Peer) {
	m.linking.Lock()
	defer m.linking.Unlock()
	old := m.peer(at)
	switch {
	case at == m.self() || old != nil && old.Peer == to:
	case to.Address != "":
		m.put(at, m.newPeer(at, to))
	case old != nil:
		m.put(at, nil)
	}
}

func (m *Transport) self() int { return At(m.config.Self, m.config.Worker) }

// put replaces a peer, and so ends its connections and fails its calls. It needs m.linking.
func (m *Transport) put(at int, p *peer) {
	next := maps.Clone(m.table())
	if old := next[at]; old != nil {
		old.drop()
		ended := append(slices.Clone(*m.ended.Load()), old)
		m.ended.Store(new(slices.DeleteFunc(ended, func(p *peer) bool { return p.delivering.Load() == 0 })))
		old.room.links.Add(-1)
		delete(next, at)
	}
	if p != nil {
		next[at] = p
		p.room.links.Add(1)
		if m.listener != nil {
			p.start()
		}
	}
	m.peers.Store(&next)
}

// Lingers implements [Network].
func (m *Transport) Lingers(node int, key [32]byte) bool {
	return slices.ContainsFunc(*m.ended.Load(), func(p *peer) bool { return p.index == node && p.Key != key && p.delivering.Load() > 0 })
}

func (m *Transport) newPeer(at int, to Peer) *peer {
	p := &peer{
		Peer:      to,
		transport: m,
		index:     nodeOf(at),
		worker:    workerOf(at),
		tls:       tlspin.MutualClient(m.config.Key, to.Key),
		log:       m.log.With("peer", nodeOf(at)),
		calling:   make(chan struct{}, maxCalls),
	}
	if m.budgets[p.index] == nil {
		m.budgets[p.index] = newBudgets()
		m.rooms[p.index] = newRoom()
	}
	p.room = m.rooms[p.index]
	p.budgets = m.budgets[p.index]
	if workerOf(at) != 0 {
		p.log = p.log.With("its_worker", workerOf(at))
	}
	p.ctx, p.drop = context.WithCancel(m.ctx)
	p.tls.DynamicRecordSizingDisabled = true
	for lane := range lanes {
		p.out[lane] = dialer{peer: p, lane: lane, hurry: make(chan struct{}, 1)}
		p.delivery[lane] = make(chan struct{}, 1)
	}
	return p
}

// start needs Transport.linking.
func (p *peer) start() {
	if p.Address == "" || p.ctx.Err() != nil {
		return
	}
	for lane := range lanes {
		p.transport.goroutines.Go(p.out[lane].run)
	}
}

// knows reports whether a key is worth a handshake.
func (m *Transport) knows(key [32]byte) bool {
	for _, p := range m.table() {
		if p.Key == key {
			return true
		}
	}
	// A node may dial a worker a moment before that is told to link to it, and is not hostile.
	return key == m.key || m.config.Worker != 0 && slices.ContainsFunc(m.config.Peers, func(p Peer) bool { return p.Key == key })
}

// caller returns the peer that has dialled us, or nil. A node hears its own workers
// before it has a link to them, since that is how it learns where they are.
func (m *Transport) caller(key [32]byte, worker int) *peer {
	m.linking.Lock()
	defer m.linking.Unlock()
	for at, p := range m.table() {
		if p.Key == key && workerOf(at) == worker {
			return p
		}
	}
	if key != m.key || worker == 0 || m.config.Worker != 0 {
		return nil
	}
	at := At(m.config.Self, worker)
	m.put(at, m.newPeer(at, Peer{Key: key}))
	return m.peer(at)
}
