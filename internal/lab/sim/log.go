package sim

import (
	"slices"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A log stands in for a group's consensus. It promises no more than the real one: while a quorum can
// talk it decides blocks, and all see the same blocks. What is in them is up to their proposers, who
// may be Byzantine.
type log struct {
	*world
	group  protocol.Group
	blocks [][][]byte // the first has height 1
	epochs []uint32   // of each block
	epoch  uint32     // of the next
	pool   []pooled
}

type pooled struct {
	key   protocol.Hash
	entry []byte
}

func (l *log) height() uint64 { return uint64(len(l.blocks)) }

// voters returns the nodes that can decide a block together, or nil.
func (l *log) voters() []*node {
	var sides [2][]*node
	for _, n := range l.world.group(l.group) {
		if n.ready {
			sides[n.side] = append(sides[n.side], n)
		}
	}
	for _, side := range sides {
		if len(side) >= l.group.Quorum() {
			return side
		}
	}
	return nil
}

// submit offers an entry. It may be lost, or ordered twice.
func (l *log) submit(from *node, entry []byte) {
	if !slices.Contains(l.voters(), from) || l.chance(l.weather.loss) {
		return
	}
	key, _, ok := machine.Admit(l.Net, l.group, entry)
	if !ok || slices.ContainsFunc(l.pool, func(p pooled) bool { return p.key == key }) {
		return
	}
	l.pool = append(l.pool, pooled{key: key, entry: entry})
	if len(l.pool) == 1 {
		l.after(l.roundTime(), l.propose)
	}
}

func (l *log) roundTime() millis { return l.between(1, 3*l.weather.latency) }

func (l *log) propose() {
	voters := l.voters()
	if voters == nil {
		l.pool = nil
		return
	}
	var block [][]byte
	for _, i := range l.Perm(len(l.pool)) {
		block = append(block, l.pool[i].entry)
	}
	handoversFirst(block)
	if pick(l.world, voters...).byzantine {
		block = l.tamper(block)
	}
	if !l.healed && l.chance(15) {
		// All have seen the proposal, but the round fails, and the next may differ.
		l.after(l.roundTime(), l.propose)
		return
	}

	l.append(block)
	l.pool = nil
	l.check.decided(l.group, l.height(), block)
	for _, n := range voters {
		n.stored = l.height()
		l.after(l.between(0, l.weather.latency), n.work)
	}
}
