package gateway

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

// A target names an instruction by its own reference, or else a side or a trade as the network does. A trade's id has no reference.
type target struct {
	own string
	id  protocol.SideID
	// ahead lets a trade id mean an instruction that comes later. That may be a correction, which only a hold cannot harm.
	ahead bool
}

func (t target) reference() string { return cmp.Or(t.own, t.id.Reference) }

func (g *Gateway) target(f *form, m *gw.Target) target {
	id := protocol.Identity{TradeDate: f.date("tradeDate", m.GetTradeDate()), Buyer: m.GetBuyer(), Seller: m.GetSeller(), TradeID: m.GetTradeId(), Venue: m.GetVenue()}
	if id == (protocol.Identity{}) {
		f.require(m.GetReference() != "" && len(m.GetReference()) <= protocol.MaxName, "The target", "must have a reference, or a trade's date, parties and id")
		return target{own: m.GetReference()}
	}
	side := protocol.SideID{Identity: id, From: id.PartyOf(g.firm.Name()), Reference: m.Reference}
	if g.isVenue() {
		side.Venue = cmp.Or(side.Venue, g.firm.Name())
	}
	f.require(side.From != 0 || side.Venue == g.firm.Name(), "buyer, seller or venue", "must be this firm, or the account that is named")
	if side.Reference == "" {
		f.check(f.CheckIdentity(&side.Identity))
	} else {
		f.check(f.CheckSideID(&side))
	}
	return target{id: side}
}

// names is the one place that says which instructions a target means. It serves one transaction, and reads each entry once.
type names struct {
	*store.Tx
	g        *Gateway
	byNumber map[uint64]*order
	byTrade  map[protocol.Identity][]*order
	// firstAdded is the number of the first entry that the transaction has added, or 0.
	firstAdded uint64
}

func (g *Gateway) names(tx *store.Tx) *names {
	return &names{Tx: tx, g: g, byNumber: map[uint64]*order{}, byTrade: map[protocol.Identity][]*order{}}
}

// orderOf reads an instruction that was taken earlier. Its plan has the row or the target even beside a fault.
func (g *Gateway) orderOf(e *store.Entry) *order {
	o := &order{entry: *e}
	o.Instruction, o.fault = instructionOf(e)
	if o.fault == nil {
		o.plan, o.fault = g.planOwn(o.Instruction)
	}
	return o
}

func (n *names) order(e *store.Entry) *order {
	if n.byNumber[e.Number] == nil {
		n.byNumber[e.Number] = n.g.orderOf(e)
	}
	return n.byNumber[e.Number]
}

// reload brings an order's entry up to date, as is needed before it is saved.
func (n *names) reload(o *order) *store.Entry {
	if e := n.Numbered(o.entry.Number); e != nil { // Otherwise the transaction has failed.
		o.entry = *e
	}
	return &o.entry
}

// unsent includes an entry that was let through in this very transaction.
func (n *names) unsent(e *store.Entry) bool {
	return e.Unsent() || e.Outcome == store.Unknown && n.firstAdded != 0 && e.Number >= n.firstAdded && n.order(e).target == nil && n.order(e).mandate == nil
}

// makersOf returns the sides and whole trades that were given with an identity, oldest first.
func (n *names) makersOf(id protocol.Identity) []*order {
	makers, known := n.byTrade[id]
	if known || id.TradeID == "" {
		return makers
	}
	for _, e := range n.About(store.MakersOf(id), 0) {
		if m := n.order(e); m.row != nil && m.row.Identity == id {
			makers = append(makers, m)
		}
	}
	n.byTrade[id] = makers
	return makers
}

// meant returns the instructions that a target means, in the instruction with a number. A trade id means all that were given
// with it before then. So a cancellation does not reach what has replaced its target.
func (n *names) meant(t target, number uint64) (meant []*order) {
	if t.reference() == "" {
		for _, m := range n.makersOf(t.id.Identity) {
			if m.entry.Outcome != refused && (m.entry.Number < number || meant == nil && t.ahead) {
				meant = append(meant, m)
			}
		}
		return meant
	}
	e := n.Entry(t.reference())
	if e == nil || !n.g.has(n.order(e)) {
		return nil
	}
	m := n.order(e)
	if t.own == "" {
		// The target may be a side that came another way under the same reference.
		if m.row == nil || e.Outcome == refused {
			return nil
		}
		t.id.TradeID = cmp.Or(t.id.TradeID, m.row.TradeID)
		if t.id.Identity != m.row.Identity {
			return nil
		}
	}
	return []*order{m}
}

// changesOf returns the holds, releases, marks and cancellations that mean an instruction, from a number on and oldest first.
func (n *names) changesOf(m *order, from uint64) (changes []*order) {
	entries := n.About(store.ChangesNaming(m.entry.Reference), from-1)
	if m.row != nil && m.row.TradeID != "" {
		entries = append(entries, n.About(store.ChangesOf(m.row.Identity), from-1)...)
	}
	for _, e := range entries {
		c := n.order(e)
		if c.target != nil && slices.ContainsFunc(n.meant(*c.target, e.Number), m.is) {
			changes = append(changes, c)
		}
	}
	for _, t := range n.Tries(pairOf(m.entry.Reference)) {
		if e := n.Numbered(t.Entry); e != nil && e.Number >= from {
			changes = append(changes, n.order(e))
		}
	}
	slices.SortFunc(changes, byNumber)
	return slices.Compact(changes)
}

func pairOf(reference string) string { return "pair " + reference }

// noteSidesOfPairs notes which side each change means that names a pair by its id. After a recovery, the network may no longer tell.
func (g *Gateway) noteSidesOfPairs(ctx context.Context, orders []*order) error {
	found, err := g.findEach(ctx, orders, itsTarget)
	if err != nil {
		return err
	}
	return g.update(ctx, orders, func(n *names, orders []*order) {
		for i, f := range found {
			side := f.id
			side.TradeID = ""
			if e := n.Entry(f.trade.OwnReference); e != nil && g.has(n.order(e)) && n.order(e).row != nil && n.order(e).row.Identity == side {
				n.AddTry(pairOf(e.Reference), store.Try{Entry: orders[i].entry.Number})
			}
		}
	})
}

// keyOf returns the [store.Entry.Key] of a new instruction: its place among the whole trades with its identity, or what it sets.
func (n *names) keyOf(o *order) []byte {
	name := map[mark]string{holdMark: "hold", urgentMark: "urgent"}[o.mark]
	switch {
	case o.GetTrade() != nil:
		earlier := those(n.makersOf(o.row.Identity), func(m *order) bool { return !m.row.IsSide() })
		return o.row.Identity.Append(fmt.Appendf(nil, "t%d ", len(earlier)))
	case o.mark == 0:
		return nil
	case o.target.reference() != "":
		return fmt.Appendf(nil, "c%s %t reference %s", name, o.on, o.target.reference())
	}
	return o.target.id.Identity.Append(fmt.Appendf(nil, "c%s %t trade ", name, o.on))
}

func (o *order) is(other *order) bool { return other != nil && o.entry.Number == other.entry.Number }

func byNumber(a, b *order) int { return cmp.Compare(a.entry.Number, b.entry.Number) }
