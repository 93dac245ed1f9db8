package ledger

import (
	"bytes"
	"maps"
	"math"
	"slices"

	"korvane.example/korvane/internal/machine"
	"korvane.example/korvane/internal/wire"
	"korvane.example/korvane/protocol"
)

// Busy implements machine.Machine.
func (l *Ledger) Busy() bool { return l.pending != nil }

// Snapshot implements machine.Machine. It holds only each account's total: what
// is reserved and locked follows from the reservations and the pending proposal.
func (l *Ledger) Snapshot() []byte {
	b := wire.AppendUint(wire.AppendUint(wire.AppendUint(nil, l.version), l.settled), l.taken)
	b = protocol.AppendLegs(append(b, l.previous[:]...), machine.SortedLegs(l.changes))
	for _, holdings := range l.holdings {
		assets := slices.DeleteFunc(slices.Sorted(maps.Keys(holdings)), func(a protocol.Asset) bool { return holdings[a].total == 0 })
		b = wire.AppendList(b, assets, func(a protocol.Asset, b []byte) []byte {
			return wire.AppendInt(wire.AppendUint(b, a), holdings[a].total)
		})
	}
	digests := slices.SortedFunc(maps.Keys(l.reservations), func(a, b protocol.Hash) int { return bytes.Compare(a[:], b[:]) })
	b = wire.AppendList(b, digests, func(digest protocol.Hash, b []byte) []byte {
		r := l.reservations[digest]
		return wire.AppendInt(wire.AppendUint(wire.AppendUint(append(b, digest[:]...), r.account), r.beneficiary), r.amount)
	})
	if b = wire.AppendBool(b, l.pending != nil); l.pending != nil {
		p := l.pending
		b = wire.AppendBool(wire.AppendUint(wire.AppendUint(append(b, p.digest[:]...), p.cycle), p.attempt), p.locked)
		b = protocol.AppendLegs(protocol.AppendLegs(b, p.legs), p.held)
	}
	return b
}

// Restore implements machine.Machine.
func (l *Ledger) Restore(snapshot []byte) error {
	n, r := New(l.net, l.group, l.records), wire.NewReader(snapshot)
	edit := func(a protocol.Account, by holding) {
		if !l.net.Holds(l.group, a) {
			r.Require(false)
			return
		}
		// One field of by is set. Totals come first, so what is held must already be there.
		h, held := n.holding(a), by.reserved+by.locked
		r.Require(by.total+held > 0 && by.total <= math.MaxInt64-n.supply[a.Asset()] && held <= h.available())
		*n.open(a) = holding{h.total + by.total, h.reserved + by.reserved, h.locked + by.locked}
		n.supply[a.Asset()] += by.total
	}

	n.version, n.settled, n.taken, n.previous = r.Uint(), r.Uint(), r.Uint(), r.Hash()
	n.oldest, n.changes = n.version, machine.LegMap(protocol.ReadLegs(r))
	for m := range n.holdings {
		var last protocol.Asset
		for i := range r.Count(2) {
			asset := protocol.Asset(r.Uint32())
			r.Require(i == 0 || last < asset)
			edit(protocol.AccountOf(protocol.Member(m), asset), holding{total: r.Int()})
			last = asset
		}
	}
	var last protocol.Hash
	for range r.Count(35) {
		digest, res := r.Hash(), reservation{protocol.Account(r.Uint()), protocol.Member(r.Uint32()), r.Int()}
		r.Require(bytes.Compare(last[:], digest[:]) < 0)
		n.reservations[digest], last = res, digest
		edit(res.account, holding{reserved: res.amount})
	}
	if r.Bool() {
		n.pending = &pending{r.Hash(), r.Uint(), r.Uint32(), r.Bool(), protocol.ReadLegs(r), protocol.ReadLegs(r)}
		for _, held := range n.pending.held {
			edit(held.Account, holding{locked: held.Amount})
		}
	}
	if err := r.Done(); err != nil {
		return err
	}
	// Reads may be called at any time, so the fields that never change are left alone.
	l.books, l.taken, l.previous, l.pending, l.reservations = n.books, n.taken, n.previous, n.pending, n.reservations
	return nil
}
