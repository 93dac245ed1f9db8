package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"korvane.example/korvane/internal/machine"
	"korvane.example/korvane/internal/wire"
	"korvane.example/korvane/protocol"
)

// A holding is one account. Reserved and locked are parts of the total.
type holding struct{ total, reserved, locked int64 }

func (h holding) available() int64 { return h.total - h.reserved - h.locked }

// How much of the recent past can be read: so many blocks that changed
// something, with so many changes in all, but never fewer than the minimum.
const (
	maxPastBlocks  = 1 << 14
	maxPastChanges = 1 << 19
	minPastBlocks  = 8
)

// books are the accounts, and enough of their recent past that two replicas, or
// two ledgers, can be read as of the same moment.
type books struct {
	version  uint64                        // the last height applied
	settled  uint64                        // the last cycle committed
	holdings []map[protocol.Asset]*holding // by member; one that is emptied stays, to be used again
	supply   []int64                       // by asset
	changes  map[protocol.Account]int64    // not yet reported to the council

	// The past is not part of a snapshot: losing it only makes a reader ask elsewhere.
	oldest      uint64 // the earliest version that can be read
	past        []undo
	pastChanges int
	current     undo
}

// An undo takes the books from a version back to the one before it.
type undo struct {
	version uint64
	settled uint64
	before  []former // in the order of change
}

type former struct {
	account protocol.Account
	holding holding
}

func newBooks(net *protocol.Network) books {
	return books{
		holdings: make([]map[protocol.Asset]*holding, len(net.Members)),
		supply:   make([]int64, len(net.Securities)+1),
		changes:  map[protocol.Account]int64{},
	}
}

func (b *books) begin(version uint64) {
	b.version, b.current = version, undo{version: version, settled: b.settled}
}

func (b *books) end() {
	if len(b.current.before) > 0 || b.current.settled != b.settled {
		b.past, b.pastChanges = append(b.past, b.current), b.pastChanges+len(b.current.before)
	}
	for len(b.past) > maxPastBlocks || len(b.past) > minPastBlocks && b.pastChanges > maxPastChanges {
		b.oldest, b.pastChanges = b.past[0].version, b.pastChanges-len(b.past[0].before)
		b.past[0] = undo{}
		b.past = b.past[1:]
	}
}

func (b *books) holding(a protocol.Account) holding {
	if h := b.holdings[a.Member()][a.Asset()]; h != nil {
		return *h
	}
	return holding{}
}

// open returns the account itself, which it makes if need be.
func (b *books) open(a protocol.Account) *holding {
	m := a.Member()
	h := b.holdings[m][a.Asset()]
	if h == nil {
		if h = new(holding); b.holdings[m] == nil {
			b.holdings[m] = map[protocol.Asset]*holding{}
		}
		b.holdings[m][a.Asset()] = h
	}
	return h
}

// update edits an account on behalf of a cycle, whose legs the council knows.
func (b *books) update(a protocol.Account, edit func(*holding)) {
	h := b.open(a)
	b.current.before = append(b.current.before, former{a, *h})
	if edit(h); h.total < 0 || h.reserved < 0 || h.locked < 0 || h.available() < 0 {
		panic(fmt.Sprintf("account %x would be %+v", a, *h))
	}
}

// expect makes room for the past of so many more updates.
func (b *books) expect(updates int) { b.current.before = slices.Grow(b.current.before, updates) }

// change edits an account for any other cause, and notes that for the council.
func (b *books) change(a protocol.Account, edit func(*holding)) {
	before := b.holding(a)
	b.update(a, edit)
	if b.changes[a] += b.holding(a).available() - before.available(); b.changes[a] == 0 {
		delete(b.changes, a)
	}
}

func (b *books) move(a protocol.Account, amount int64) {
	b.change(a, func(h *holding) { h.total += amount })
}

// report returns the changes that the council has not yet been told.
func (b *books) report() []protocol.Leg {
	changes := machine.SortedLegs(b.changes)
	b.changes = map[protocol.Account]int64{}
	return changes
}

// Version returns the last height applied.
func (b *books) Version() uint64 { return b.version }

// Settled returns the last cycle committed.
func (b *books) Settled() uint64 { return b.settled }

// A Position is what a member holds of one asset. Locked includes reservations.
type Position struct {
	Asset             protocol.Asset
	Available, Locked int64
}

// Positions returns all that a member held at a version, and the last cycle
// that this includes. It fails if the version is to come, or no longer kept.
func (b *books) Positions(m protocol.Member, version uint64) (positions []Position, cycle uint64, ok bool) {
	if version < b.oldest || version > b.version {
		return nil, 0, false
	}
	holdings := make(map[protocol.Asset]holding, len(b.holdings[m]))
	for asset, h := range b.holdings[m] {
		holdings[asset] = *h
	}
	cycle = b.settled
	for _, u := range slices.Backward(b.past) {
		if u.version <= version {
			break
		}
		cycle = u.settled
		for _, f := range slices.Backward(u.before) {
			if f.account.Member() == m {
				holdings[f.account.Asset()] = f.holding
			}
		}
	}
	for asset, h := range holdings {
		if h.total != 0 {
			positions = append(positions, Position{asset, h.available(), h.reserved + h.locked})
		}
	}
	slices.SortFunc(positions, func(a, b Position) int { return cmp.Compare(a.Asset, b.Asset) })
	return positions, cycle, true
}

// LastVersionOf returns the latest version whose last committed cycle is this
// one, which the ledger must have reached.
func (l *Ledger) LastVersionOf(cycle uint64) uint64 {
	if next, ok := machine.Lookup(l.records, cycleKey(keyCommit, cycle+1), (*wire.Reader).Uint); ok {
		return next - 1
	}
	return l.version
}
