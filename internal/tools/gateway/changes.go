package gateway

import (
	"context"
	"fmt"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

// A mark is one of a member's conditions of a trade.
type mark uint8

const (
	holdMark mark = iota + 1
	urgentMark
)

func (m mark) in(c *protocol.Conditions) *bool {
	if m == urgentMark {
		return &c.Urgent
	}
	return &c.Hold
}

func (g *Gateway) planChange(f *form, m *gw.Target, which mark, on bool) plan {
	t := g.target(f, m)
	t.ahead = which == holdMark && on
	// A release can send a transfer that was withheld.
	return plan{target: &t, mark: which, on: on, atLedger: which == holdMark && !on, bar: g.barChange(t, func(f *finding) bool {
		return f.trade.Own.Version > 0 && *which.in(&f.trade.Own) == on
	})}
}

// barChange ends a change of which the folder has signed nothing, unless the network shows that it may have acted all the same.
func (g *Gateway) barChange(t target, mayHaveActed func(*finding) bool) sender {
	return func(ctx context.Context, e *store.Entry) *gw.Result {
		f := &finding{target: t, number: e.Number}
		switch err := g.look(ctx, []*finding{f}); {
		case err != nil:
			return ofError(err)
		case f.forgotten():
			return f.shows()
		case f.saved() && f.trade.PastChange():
			return tooLate(f.trade.Status)
		case mayHaveActed(f):
			return result(refused, overtaken, "It is not sent, but what it asks for is in force already.")
		}
		return barred(e)
	}
}

func tooLate(s client.Status) *gw.Result {
	if s.IsRepo() {
		return result(refused, alreadyEnded, fmt.Sprintf("The repo's open is %s, and nothing can hold or cancel a close. Both parties can give it up.", s.Parts[0].State))
	}
	return result(refused, alreadyEnded, fmt.Sprintf("The trade has ended: it is %s.", s.State))
}

// stands reports whether a change is still the firm's word.
func stands(e *store.Entry) bool {
	return !ended(e) && e.Outcome != store.Stopped && e.Outcome != store.Closed
}

// A subject is what changes are about: a saved trade, or until there is one the instruction or the name that may become it.
type subject struct {
	name      protocol.SideID
	reference string
	mark      mark
}

func (f *finding) subject(which mark) subject {
	switch {
	case f.saved():
		return subject{name: protocol.SideID{Identity: f.id}, mark: which}
	case f.maker != nil:
		return subject{reference: f.maker.entry.Reference, mark: which}
	}
	return subject{name: f.name, reference: f.target.own, mark: which}
}

// overruled reports of each change whether the firm has since said the opposite of the same subject, by any of its names.
//
// It comes after the read of the versions. So a word that it misses can only be sent for those versions or later ones, and ends up last.
func (g *Gateway) overruled(ctx context.Context, orders []*order, found []*finding) ([]bool, error) {
	later, err := viewLatest(ctx, g, func(tx *store.Tx) []*order { return g.names(tx).laterChanges(orders, found) })
	if err != nil {
		return nil, err
	}
	theirs, err := g.findEach(ctx, later, itsTarget)
	if err != nil {
		return nil, err
	}
	last := map[subject]*order{}
	note := func(orders []*order, found []*finding) {
		for i, o := range orders {
			if s := found[i].subject(o.mark); last[s] == nil || byNumber(last[s], o) < 0 {
				last[s] = o
			}
		}
	}
	note(orders, found)
	note(later, theirs)
	overruled := make([]bool, len(orders))
	for i, o := range orders {
		f := found[i]
		overruled[i] = last[f.subject(o.mark)].on != o.on
		// An instruction on hold that came after a release is a later word too.
		if m := f.maker; o.mark == holdMark && !o.on && m != nil && m.entry.Hold && (f.target.reference() == "" || m.hold && !o.fresh) && byNumber(o, m) < 0 {
			overruled[i] = true
		}
	}
	return overruled, nil
}

// laterChanges returns the other holds, releases and marks that were given after these, and may have the same subjects.
func (n *names) laterChanges(orders []*order, found []*finding) (later []*order) {
	after := map[store.Topic]uint64{}
	seen := map[uint64]bool{}
	pairs := map[protocol.Identity]bool{}
	for i, o := range orders {
		f := found[i]
		seen[o.entry.Number] = true
		topics := []store.Topic{store.ChangesOf(f.id), store.ChangesNaming(f.target.reference())}
		if f.maker != nil {
			topics[1] = store.ChangesNaming(f.maker.entry.Reference)
		}
		if protocol.IsPairID(f.name.TradeID) {
			// The id of a pair does not tell its references.
			topics[1] = store.ChangesByReference
			pairs[protocol.Identity{TradeDate: f.id.TradeDate, Buyer: f.id.Buyer, Seller: f.id.Seller}] = true
		}
		for _, t := range topics {
			if first, known := after[t]; !known || o.entry.Number < first {
				after[t] = o.entry.Number
			}
		}
	}
	for topic, first := range after {
		for _, e := range n.About(topic, first) {
			if seen[e.Number] || !stands(e) || n.order(e).mark == 0 {
				continue
			}
			c := n.order(e)
			if topic == store.ChangesByReference {
				f := &finding{target: *c.target, number: e.Number}
				n.resolve(f)
				if !pairs[f.name.Identity] {
					continue
				}
			}
			seen[e.Number] = true
			later = append(later, c)
		}
	}
	return later
}
