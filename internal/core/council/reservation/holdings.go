package reservation

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// A Holding is a reservation that a ledger has locked, and has not yet reported as drawn or released.
type Holding struct {
	ID      string
	Account protocol.Account
	// Amount is what is left, after any parts.
	Amount uint64
	// Since is the cycle that was open when it was locked.
	Since       uint64
	Beneficiary protocol.Member
	Action      protocol.Action // margin or guarantee
	// Ending says that it has its certificate.
	Ending bool
	digest protocol.Hash
}

// holdings are the reservations that stand, of which there may be millions. A Holding is replaced, and never changed.
type holdings struct {
	// byDigest has them by the first two bytes of their digests, and then in the order of those.
	byDigest map[uint16][]*Holding
	count    int
	// byParty has those that concern each member, by the member who made them, in the order of their ids.
	byParty map[protocol.Member]map[protocol.Member][]*Holding
	cash    uint64 // their sum, which only a corrupt ledger can make wrap around
	// taken has only those of which a part has been taken.
	taken map[protocol.Hash]Taken
}

func (hs *holdings) place(digest protocol.Hash) (prefix uint16, at int, found bool) {
	prefix = binary.BigEndian.Uint16(digest[:])
	at, found = slices.BinarySearchFunc(hs.byDigest[prefix], digest, func(h *Holding, digest protocol.Hash) int { return bytes.Compare(h.digest[:], digest[:]) })
	return prefix, at, found
}

// find returns nil if no such reservation stands.
func (hs *holdings) find(digest protocol.Hash) *Holding {
	if prefix, at, found := hs.place(digest); found {
		return hs.byDigest[prefix][at]
	}
	return nil
}

// add replaces any that has the same digest.
func (hs *holdings) add(digest protocol.Hash, h *Holding) {
	if hs.byDigest == nil {
		hs.byDigest = map[uint16][]*Holding{}
		hs.byParty = map[protocol.Member]map[protocol.Member][]*Holding{}
	}
	hs.remove(digest)
	h.digest = digest
	prefix, at, _ := hs.place(digest)
	hs.byDigest[prefix] = slices.Insert(hs.byDigest[prefix], at, h)
	hs.count++
	if h.Account.Asset() == protocol.Cash {
		hs.cash += h.Amount
	}
	maker := h.Account.Member()
	for _, party := range h.parties() {
		if hs.byParty[party] == nil {
			hs.byParty[party] = map[protocol.Member][]*Holding{}
		}
		list := hs.byParty[party][maker]
		at, _ := slices.BinarySearchFunc(list, h.ID, func(other *Holding, id string) int { return cmp.Compare(other.ID, id) })
		hs.byParty[party][maker] = slices.Insert(list, at, h)
	}
}

func (h *Holding) parties() []protocol.Member {
	return slices.Compact([]protocol.Member{h.Account.Member(), h.Beneficiary})
}

func (hs *holdings) remove(digest protocol.Hash) {
	prefix, at, found := hs.place(digest)
	if !found {
		return
	}
	h := hs.byDigest[prefix][at]
	if h.Account.Asset() == protocol.Cash {
		hs.cash -= h.Amount
	}
	hs.byDigest[prefix] = slices.Delete(hs.byDigest[prefix], at, at+1)
	hs.count--
	maker := h.Account.Member()
	for _, party := range h.parties() {
		list := slices.DeleteFunc(hs.byParty[party][maker], func(other *Holding) bool { return other == h })
		if len(list) < cap(list)/2 {
			list = slices.Clone(list)
		}
		hs.byParty[party][maker] = list
		if len(list) == 0 {
			delete(hs.byParty[party], maker)
		}
	}
}

// encode works in parts, since a list that grew to hold them all would be copied many times.
func (hs *holdings) encode() (parts [][]byte) {
	const partSize = 1 << 18
	b := wire.AppendUint(nil, hs.count)
	for _, prefix := range slices.Sorted(maps.Keys(hs.byDigest)) {
		for _, h := range hs.byDigest[prefix] {
			b = wire.AppendUint(append(wire.AppendBytes(append(b, h.digest[:]...), h.ID), byte(h.Action)), h.Account)
			b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, h.Beneficiary), h.Amount), h.Since)
			b = hs.appendState(b, h)
		}
		if len(b) > partSize {
			parts = append(parts, slices.Clone(b))
			b = b[:0]
		}
	}
	return append(parts, b)
}

func readHoldings(r *wire.Reader) (hs holdings) {
	var last protocol.Hash
	for range r.Count(39) {
		digest := r.Hash()
		r.Require(bytes.Compare(last[:], digest[:]) < 0)
		h := &Holding{
			ID:          r.Text(),
			Action:      protocol.Action(r.Byte()),
			Account:     protocol.Account(r.Uint()),
			Beneficiary: protocol.Member(r.Uint32()),
			Amount:      r.Uint(),
			Since:       r.Uint(),
		}
		hs.readState(r, digest, h)
		hs.add(digest, h)
		last = digest
	}
	return hs
}

// Hold adds a reservation that its ledger has locked.
func (b *Book) Hold(digest protocol.Hash, h *Holding) { b.held.add(digest, h) }

func (d Desk) hold(o *openRequest) {
	q := &o.request
	member, _ := d.net().Member(q.Member)
	beneficiary, _ := d.net().Member(q.Beneficiary)
	asset, _ := d.net().Asset(q.Asset)
	d.Hold(o.digest, &Holding{
		ID: q.ID, Action: q.Action, Account: protocol.AccountOf(member, asset), Beneficiary: beneficiary, Amount: q.Amount, Since: d.governance.Closed() + 1,
	})
}

// Holdings returns up to so many of the reservations that are held, in no order, and all
// the cash that is reserved. The caller must not modify them.
func (d Desk) Holdings(limit int) (some []*Holding, cash uint64) {
	some = make([]*Holding, 0, min(limit, d.held.count))
	for _, list := range d.held.byDigest {
		if len(some) == limit {
			break
		}
		some = append(some, list[:min(len(list), limit-len(some))]...)
	}
	return some, d.held.cash
}

// A HoldingsQuery selects a page of the reservations that a member has made or that are in its favour.
// They are in the order of the members who made them, and then of their ids.
type HoldingsQuery struct {
	Party protocol.Member
	// The page begins after this id among FirstMaker's, and goes no further than LastMaker's.
	FirstMaker, LastMaker protocol.Member
	AfterID               string
	Limit                 int
}

// HoldingsOf returns a page, which the caller must not modify, and whether another follows.
func (d Desk) HoldingsOf(q HoldingsQuery) (page []*Holding, more bool) {
	for _, maker := range slices.Sorted(maps.Keys(d.held.byParty[q.Party])) {
		if maker < q.FirstMaker || maker > q.LastMaker {
			continue
		}
		for _, h := range d.held.byParty[q.Party][maker] {
			if maker == q.FirstMaker && h.ID <= q.AfterID {
				continue
			}
			if len(page) == q.Limit {
				return page, true
			}
			page = append(page, h)
		}
	}
	return page, false
}
