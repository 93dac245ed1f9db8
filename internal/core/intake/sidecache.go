package intake

import "korvane.example/korvane/protocol"

// recentSides is how many rows all the shards of an authority keep in memory together, in 48 MB.
const recentSides = 1 << 18

// A sideCache has the rows of the sides that were kept last, since a counterpart mostly comes soon. No answer depends on what is in it.
type sideCache []*[slabSides]cachedSide

// A cachedSide has what its [unmatchedSide] lacks. A match needs the side's seal, and not its signature.
type cachedSide struct {
	number                rowNumber
	quantity, cash        uint64
	timing                protocol.Timing
	seal                  protocol.Seal
	security              protocol.Asset
	tolerance             uint16
	shape                 uint8
	hold                  bool
	idSize, referenceSize uint8
	texts                 [102]byte // the trade id, and then the reference
}

// entry returns where a side is cached if it is, or nil.
func (c sideCache) entry(h handle) *cachedSide {
	if slab := c[int(h/slabSides)%len(c)]; slab != nil {
		return &slab[h%slabSides]
	}
	return nil
}

// put caches a side that is being kept, if an entry can hold all of it.
func (c sideCache) put(h handle, number rowNumber, row *Row, seal protocol.Seal) {
	if c.entry(h) == nil {
		c[int(h/slabSides)%len(c)] = new([slabSides]cachedSide)
	}
	e := c.entry(h)
	*e = cachedSide{
		quantity: row.Quantity, cash: row.Cash, timing: row.Timing, seal: seal, security: row.Security, shape: row.Shape,
		tolerance: uint16(row.Side.Tolerance), hold: row.Side.Hold,
	}
	e.idSize = uint8(copy(e.texts[:], row.TradeID))
	e.referenceSize = uint8(copy(e.texts[e.idSize:], row.Side.Reference))
	if int(e.idSize+e.referenceSize) == len(row.TradeID)+len(row.Side.Reference) && row.Venue == 0 && row.Side == e.side(row.Side.From, row.Side.Reference) {
		e.number = number
	}
}

func (e *cachedSide) side(from protocol.Party, reference string) protocol.Side {
	return protocol.Side{From: from, Reference: reference, Tolerance: uint64(e.tolerance), Hold: e.hold}
}

// recall gives w the row and the seal of an unmatched side, and reports whether those are cached. The row's signature is unread.
func (m *matching) recall(h handle, w *waitingSide) bool {
	e := m.recent.entry(h)
	if h == 0 || e == nil || e.number != m.unmatched.at(h).number {
		return false
	}
	u, texts := m.unmatched.at(h), string(e.texts[:e.idSize+e.referenceSize])
	w.Row = Row{
		TradeDate: u.date, Buyer: u.sender, Seller: u.counterparty, TradeID: texts[:e.idSize], Kind: protocol.SideRow, Shape: e.shape,
		Security: e.security, Quantity: e.quantity, Cash: e.cash, Timing: e.timing, Side: e.side(u.from, texts[e.idSize:]), Signatures: unread,
	}
	if u.from == protocol.SellerParty {
		w.Buyer, w.Seller = w.Seller, w.Buyer
	}
	w.cachedSeal = e.seal
	return true
}

// seal returns the seal of the side as it was signed.
func (w *waitingSide) seal(net *protocol.Network) protocol.Seal {
	if w.Signatures == unread {
		return w.cachedSeal
	}
	return new(w.Obligation(net)).Seal()
}

// warmedSides is how many rows' counterparts are fetched from memory together.
const warmedSides = 32

// warm loads what some sides' slots lead to. Each step's loads wait for memory together, which those of rows that are answered in turn cannot.
// It returns a sum of what it has read, so that the compiler keeps the loads.
func (m *matching) warm(slots []place) (sum uint64) {
	var firsts [warmedSides]handle
	for i := range slots {
		firsts[i] = *m.unmatched.bucket(&spot{place: slots[i]})
	}
	for _, h := range firsts[:len(slots)] {
		if e := m.recent.entry(h); h != 0 && e != nil {
			u := m.unmatched.at(h)
			sum += uint64(u.number) + uint64(u.inPage) + uint64(e.number) + uint64(e.security) + uint64(e.texts[len(e.texts)-1])
		}
	}
	return sum
}
