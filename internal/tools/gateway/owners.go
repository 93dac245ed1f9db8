package gateway

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

// The network saves one trade under an identity, and acknowledges any further row with the same terms as a retry. But a firm books
// each reference that is confirmed. So of all the instructions with one identity, just one owns the trade.

// maxMakers bounds the instructions with one identity, since all of them are read for each.
const maxMakers = 100

// checkRepeated refuses a new side or trade, if the folder alone shows that it could only be a retry of another.
func (n *names) checkRepeated(o *order) error {
	makers := n.makersOf(o.row.Identity)
	if len(makers) >= maxMakers {
		return refuse(tradeRepeated, "%d instructions have the same date, parties and trade id.", len(makers))
	}
	if o.hold {
		if err := signedAway(o, those(makers, mayBeAbout)); err != nil {
			return err
		}
	}
	for _, m := range makers {
		e := &m.entry
		if o.row.IsSide() || m.row.IsSide() || stopReason(e) != protocol.OK {
			continue // Only the network knows whether a side is still live.
		}
		same := *m.row == *o.row
		if e.Unsent() || e.Outcome == saved || e.Outcome == store.Unknown || same && (e.Outcome == provisional || e.Outcome == signed) {
			return repeats(m)
		}
	}
	return nil
}

func isSigned(m *order) bool { return m.entry.Outcome == signed }

// mayBeAbout reports whether the firm's signature on a whole trade may have left the gateway, and has no veto.
func mayBeAbout(m *order) bool {
	return !m.row.IsSide() && (underWay(&m.entry) || recalled(&m.entry) || m.entry.Outcome == store.Closed)
}

// signedAway fails if another of some instructions that have given out the firm's signature has the same trade. Nothing at the gateway can then keep it back.
func signedAway(o *order, makers []*order) error {
	for _, m := range makers {
		if !m.is(o) && m.row.Terms == o.row.Terms {
			return refuse(tradeRepeated, "The instruction %q has signed the same trade, which can settle under that reference.", m.entry.Reference)
		}
	}
	return nil
}

func repeats(owner *order) error {
	if owner == nil {
		return refuse(tradeRepeated, "Something with another reference has made the trade with this date, parties and trade id.")
	}
	return refuse(tradeRepeated, "The instruction %q has the same date, parties and trade id.", owner.entry.Reference)
}

func (g *Gateway) claimsOn(id protocol.Identity) string {
	return g.scoped(string(id.Append([]byte("claim "))))
}

// claim notes that a whole trade is about to be signed, and that no trade was saved under its identity a moment ago.
// Nothing has then been confirmed under an earlier reference, so this one may take over.
func (n *names) claim(o *order) {
	subject := n.g.claimsOn(o.row.Identity)
	if tries := n.Tries(subject); tries == nil || tries[len(tries)-1].Entry != o.entry.Number {
		n.AddTry(subject, store.Try{Entry: o.entry.Number, Version: uint64(len(tries) + 1)})
	}
}

// outdoTwins notes that a whole trade which is saved belongs to none of the others that could pass for its maker.
func (n *names) outdoTwins(owner *order) {
	for _, m := range those(n.makersOf(owner.row.Identity), n.g.leavesTradeToOthers) {
		if !m.is(owner) {
			n.claim(owner)
		}
	}
}

// leavesTradeToOthers reports whether something else must follow a row before there is a trade.
func (g *Gateway) leavesTradeToOthers(m *order) bool { return m.row.IsSide() || g.onlySigned(m) }

// claimants returns the instructions that could own the trade with an identity, the best claim first.
func (n *names) claimants(id protocol.Identity) []*order {
	makers := those(n.makersOf(id), func(m *order) bool { return m.entry.Outcome != refused })
	for _, m := range makers {
		m.neverMatched = m.row.IsSide() && n.neverMatched(m)
	}
	if len(makers) < 2 {
		return makers
	}
	claims := map[uint64]uint64{}
	for _, t := range n.Tries(n.g.claimsOn(id)) {
		claims[t.Entry] = t.Version
	}
	standing := func(m *order) int {
		switch e := &m.entry; {
		case e.Outcome == saved && claims[e.Number] != 0:
			return 4
		case claims[e.Number] != 0:
			return 3
		case e.Outcome == saved, m.row.IsSide() && bytes.Equal(e.Result, encode(mayBeLost())):
			return 2
		case e.Unsent() || ended(e):
			return 0 // It can have been sent only by another desk.
		}
		return 1
	}
	slices.SortStableFunc(makers, func(a, b *order) int {
		return cmp.Or(cmp.Compare(standing(b), standing(a)), cmp.Compare(claims[b.entry.Number], claims[a.entry.Number]))
	})
	return makers
}

// dropDisowned is for whole trades that are saved, though not yet under a whole trade of the folder. It takes out the claimants that the network
// shows to have been vetoed, and returns their numbers.
func (g *Gateway) dropDisowned(ctx context.Context, claimants map[protocol.Identity][]*order, trades []protocol.Identity) (vetoed map[uint64]bool, err error) {
	var unconfirmed []*order
	for _, id := range trades {
		if !slices.ContainsFunc(claimants[id], func(m *order) bool { return m.entry.Outcome == saved && !m.row.IsSide() }) {
			unconfirmed = append(unconfirmed, claimants[id]...)
		}
	}
	vetoed, err = g.everVetoed(ctx, unconfirmed)
	if err != nil {
		return nil, err
	}
	for _, m := range those(unconfirmed, func(m *order) bool { return vetoed[m.entry.Number] }) {
		claimants[m.row.Identity] = those(claimants[m.row.Identity], func(other *order) bool { return !m.is(other) })
	}
	return vetoed, nil
}

// neverMatched reports whether the folder knows that a side which was saved has ended without a trade.
func (n *names) neverMatched(m *order) bool {
	ends := func(o *order) bool {
		return o.entry.Outcome == saved && endsUnmatched(protocol.Reason(resultOf(&o.entry).Reason))
	}
	return ends(m) || waitsForOther(&m.entry) && slices.ContainsFunc(n.changesOf(m, m.entry.Number), ends)
}

// ownerOf returns the claimant to which a saved trade belongs, or nil if it came another way. Of the sides that the network has
// forgotten only the last can own it, since none is saved after one that has matched. That one yields to whatever is known to be saved.
func ownerOf(trade client.Trade, claimants []*order, sides map[protocol.SideID]client.SideStatus) *order {
	var last *order
	for _, m := range claimants {
		var owns bool
		switch side := sides[m.row.SideID()]; {
		case !m.row.IsSide():
			owns = !trade.Matched && !differs(m.row, trade.Terms, 0)
		case side.State == client.Forgotten:
			fits := protocol.Mismatch(m.row.Terms, trade.Terms, m.row.Side.Tolerance) == 0 && (trade.OwnReference == "" || trade.OwnReference == m.row.Side.Reference)
			if fits && m.entry.Outcome == saved && !m.neverMatched && (last == nil || byNumber(last, m) < 0) {
				last = m
			}
		default:
			// A side has no counterpart if the trade was saved without it.
			owns = side.State == client.Matched && !differs(m.row, side.Terms, side.Tolerance) && (side.Match.Reference != "" || !trade.Matched)
		}
		if owns && (last == nil || m.row.IsSide() || m.entry.Outcome == saved) {
			return m
		}
	}
	return last
}

// differs reports whether the network has other terms under a row's name.
func differs(row *protocol.Obligation, terms protocol.Terms, tolerance uint64) bool {
	return terms != protocol.Terms{} && (terms != row.Terms || tolerance != row.Side.Tolerance)
}
