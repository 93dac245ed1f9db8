package gateway

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

// A modification replaces one version of the member's conditions of a trade. Each is on the disk before it is signed. Once its version
// has been replaced, to send it again changes nothing, and tells whether it was the one that did it. So a repeat learns what became of
// its earlier tries, and whether any version since is the work of another desk.

// A modification is a row before it is signed.
type modification struct {
	id   protocol.Identity
	side protocol.Side
}

// A marking carries out the holds, releases and marks of one call.
type marking struct {
	*Gateway
	answers map[modification]client.Answer
}

// A tradeChanges is what a round of a marking has for one saved trade. All its changes go in one row.
type tradeChanges struct {
	id     protocol.Identity
	status client.Status
	// first is the version with which it began, and maker its instruction, if that is known.
	first uint64
	maker *order
	// places has those of its orders in the round, and riding those of them that wait for the row.
	places, riding []int
	row            modification
}

func (t *tradeChanges) subject() string { return string(t.id.Append([]byte("conditions "))) }

// once takes each change a step further. It gives no result to one whose version was taken meanwhile.
func (m *marking) once(ctx context.Context, orders []*order) error {
	found, err := m.findEach(ctx, orders, itsTarget)
	if err != nil {
		return err
	}
	committed := pointsOf(ctx).committed()
	if err := m.readOwnSides(ctx, orders, found); err != nil {
		return err
	}
	overruled, err := m.overruled(ctx, orders, found)
	if err != nil {
		return err
	}
	trades := byTrade(found)
	earlier, err := store.View(ctx, m.store, func(tx *store.Tx) (rows []modification) {
		for _, t := range trades {
			rows = append(rows, m.unasked(t, m.triesOn(tx, t, orders), orders)...)
		}
		return rows
	})
	if err == nil {
		err = m.send(ctx, earlier)
	}
	if err != nil {
		return err
	}
	err = m.update(ctx, orders, func(n *names, orders []*order) {
		for i, o := range orders {
			if e := n.reload(o); e.Outcome != store.Unknown && e.Outcome != provisional {
				o.result = resultOf(e)
			} else if !found[i].saved() {
				n.changeNothing(o, found[i], overruled[i])
			}
		}
		for _, t := range trades {
			m.decide(n, t, orders, overruled)
		}
	})
	if err != nil {
		return err
	}
	trades = slices.DeleteFunc(trades, func(t *tradeChanges) bool { return t.riding == nil })
	var rows []modification
	for _, t := range trades {
		rows = append(rows, t.row)
	}
	err = m.send(ctx, rows)
	for _, t := range trades {
		a := m.answers[t.row]
		for _, i := range t.riding {
			o := orders[i]
			othersFault := a.Reason == protocol.NotHoldable && (o.mark != holdMark || !o.on)
			if a.Answered && a.Reason != protocol.StaleVersion && !othersFault && (!overruled[i] || !a.Saved()) {
				o.result = ofAnswer(a, nil)
			}
			if first := max(t.status.FirstCycle, committed+1); o.result != nil && o.mark == holdMark && o.on && first < o.result.Cycle {
				o.result.Advice = fmt.Sprintf("Cycle %d was cut before the hold, and can still settle the trade if it is due.", first)
			}
		}
	}
	return err
}

// readOwnSides finds the firm's side of each trade that a repeat names by its id. Only that tells whether the first version is the side's own hold.
func (m *marking) readOwnSides(ctx context.Context, orders []*order, found []*finding) error {
	sides, ids := map[protocol.SideID]client.SideStatus{}, map[*finding]protocol.SideID{}
	for i, f := range found {
		if orders[i].fresh || f.arrived() || f.trade.OwnReference == "" {
			continue
		}
		id := protocol.SideID{Identity: f.id, From: f.name.From, Reference: f.trade.OwnReference}
		if protocol.IsPairID(id.TradeID) {
			id.TradeID = ""
		}
		ids[f] = id
		sides[id] = client.SideStatus{}
	}
	err := fill(ctx, sides, m.network.SideStatus)
	for f, id := range ids {
		f.side = sides[id]
	}
	return err
}

func byTrade(found []*finding) (trades []*tradeChanges) {
	known := map[protocol.Identity]*tradeChanges{}
	for i, f := range found {
		if !f.saved() {
			continue
		}
		if known[f.id] == nil {
			known[f.id] = &tradeChanges{id: f.id, status: f.trade.Status, first: 1}
			trades = append(trades, known[f.id])
		}
		t := known[f.id]
		t.places = append(t.places, i)
		t.first = min(t.first, f.firstVersion())
		t.maker = cmp.Or(t.maker, f.maker)
	}
	return trades
}

func laterWord() *gw.Result {
	return result(refused, overtaken, "A later instruction says the opposite, so this one is not sent from now on. See that the later one is saved.")
}

// changeNothing answers a change whose trade is not saved.
func (n *names) changeNothing(o *order, f *finding, overruled bool) {
	o.result = ofError(f.whyNoTrade())
	if o.result.Outcome != provisional {
		return
	}
	if overruled {
		o.result = laterWord()
	}
	n.RaiseBasis(&o.entry, 0)
}

// firstVersion returns 1 if the trade begins with the hold of its side, or may, and otherwise 0.
func (f *finding) firstVersion() uint64 {
	unheld := f.maker != nil && !f.maker.entry.Hold
	if f.side.HoldTold {
		unheld = !f.side.Hold
	}
	if f.arrived() && unheld || f.saved() && !f.trade.Matched || f.maker != nil && f.maker.GetTrade() != nil {
		return 0
	}
	return 1
}

// triesOn returns the tries on a trade. For a repeat it adds those that it would have made, since 0856bba noted none.
func (m *marking) triesOn(tx *store.Tx, t *tradeChanges, orders []*order) []store.Try {
	tries := tx.Tries(m.scoped(t.subject()))
	tried := map[uint64]bool{}
	for _, try := range tries {
		tried[try.Entry] = true
	}
	for _, i := range t.places {
		o := orders[i]
		if e, version := &o.entry, max(o.entry.Basis, t.first); !o.fresh && !tried[e.Number] && e.Basis != store.NoBasis && t.past(version) {
			for _, other := range []bool{false, true} {
				c := protocol.Conditions{Version: version, Hold: other, Urgent: other}
				*o.mark.in(&c) = o.on
				tries = append(tries, store.Try{Entry: e.Number, Version: version, Row: m.rowOf(t, o.rowName(), c).side.AppendSide(nil)})
			}
		}
	}
	return tries
}

// past reports whether a row that names a version can no longer change what becomes of the trade.
func (t *tradeChanges) past(version uint64) bool {
	return version < t.status.Own.Version || t.status.PastChange()
}

func (t *tradeChanges) modification(try store.Try) modification {
	return modification{id: t.id, side: protocol.ReadSide(wire.NewReader(try.Row))}
}

// pseudonym names a row after an instruction, and does not show the network its reference.
func pseudonym(reference string) string {
	hash := sha256.Sum256([]byte(reference))
	return hex.EncodeToString(hash[:16])
}

// rowName tells a change from another that a desk with its own folder has given under the same reference.
func (o *order) rowName() string { return fmt.Sprintf("%d %t %s", o.mark, o.on, o.entry.Reference) }

func (m *marking) rowOf(t *tradeChanges, name string, c protocol.Conditions) modification {
	return modification{id: t.id, side: t.id.Modification(t.id.PartyOf(m.firm.Name()), pseudonym(name), c).Side}
}

// since returns the first version whose replacement by another desk overtakes a change.
func (t *tradeChanges) since(o *order, tries []store.Try) uint64 {
	switch {
	case o.fresh && !o.meantUnsent: // What comes during its own call may be taken to have come before it.
		return store.NoBasis
	case o.entry.Basis == 0 && !slices.ContainsFunc(tries, func(try store.Try) bool { return try.Version == 0 }):
		return t.first // It was given before the trade was saved.
	case o.entry.Basis != store.NoBasis, o.mark == holdMark && o.on:
		return o.entry.Basis
	}
	// It was given in an outage, so of what came since the folder's last try, nobody knows which was first. A hold then goes ahead, and nothing else does.
	since := t.first
	for _, try := range tries {
		if try.Last != 0 && try.Last < o.entry.Number {
			since = max(since, try.Version)
		}
	}
	return since
}

// unasked returns the earlier rows whose fate is needed, and not yet known.
func (m *marking) unasked(t *tradeChanges, tries []store.Try, orders []*order) (rows []modification) {
	since, own := uint64(store.NoBasis), map[uint64]bool{}
	for _, i := range t.places {
		since = min(since, t.since(orders[i], tries))
		own[orders[i].entry.Number] = true
	}
	for _, try := range tries {
		row := t.modification(try)
		if t.past(try.Version) && (own[try.Entry] || try.Version >= since && !t.status.PastChange()) && !m.answers[row].Answered {
			rows = append(rows, row)
		}
	}
	return rows
}

// decide gives its result to each change of a trade that needs no row, and notes the row for the others. It notes those
// results in the same transaction, so that no other call can make a try for a change that is refused here.
func (m *marking) decide(n *names, t *tradeChanges, orders []*order, overruled []bool) {
	t.riding = nil // The transaction may run again.
	tries := m.triesOn(n.Tx, t, orders)
	if m.unasked(t, tries, orders) != nil {
		return // Another call has made a try meanwhile.
	}
	now := t.status.Own
	effective, pending := map[uint64]client.Answer{}, map[uint64]bool{} // by entry
	ours := map[uint64]bool{}                                           // by version
	for _, try := range tries {
		if a := m.answers[t.modification(try)]; a.Saved() && (!t.status.PastChange() || a.Cycle <= lastCycle(t.status)) {
			effective[try.Entry] = a
			ours[try.Version] = true
		}
		pending[try.Entry] = pending[try.Entry] || !t.past(try.Version)
	}
	// All the versions from this one on were replaced by this folder.
	unbroken := now.Version
	for ours[unbroken-1] {
		unbroken--
	}
	wanted, name := now, "" // No other name is empty, so that names a row which only uses up the version.
	for _, i := range t.places {
		o := orders[i]
		switch a, done := effective[o.entry.Number]; {
		case o.result != nil:
			continue
		case m.isVenue():
			o.result = result(refused, badField, "The trade is saved, so only its parties can hold or release it.")
		case done:
			o.result = ofAnswer(a, nil)
			continue
		case t.status.PastChange():
			o.result = tooLate(t.status)
			if !o.fresh {
				o.result.Advice += " A try from before an upgrade of the gateway may have taken effect."
			}
		case overruled[i] && !pending[o.entry.Number]:
			o.result = laterWord()
		case overruled[i]: // Its try could still arrive, until another row has used up that version.
		case unbroken > t.since(o, tries) && *o.mark.in(&now) != o.on && !pending[o.entry.Number] && !n.outrunByOwnRelease(t, o, unbroken-1, pending):
			o.result = result(refused, overtaken, "The trade was held, released or marked meanwhile. Look at it, and give a new instruction if need be.")
		default:
			*o.mark.in(&wanted) = o.on
			if name == "" || o.mark == holdMark {
				name = o.rowName()
			}
		}
		if o.result == nil {
			t.riding = append(t.riding, i)
		} else {
			setResult(&o.entry, o.result)
			n.Save(&o.entry)
		}
	}
	t.row = m.rowOf(t, name, wanted)
	for _, i := range t.riding {
		try := store.Try{Version: now.Version, Row: t.row.side.AppendSide(nil)}
		if !overruled[i] {
			try.Entry = orders[i].entry.Number
			n.RaiseBasis(&orders[i].entry, now.Version)
		}
		n.AddTry(n.g.scoped(t.subject()), try)
	}
}

// outrunByOwnRelease reports whether a hold may have lost a version to an earlier release that has no try, as none of 0856bba has.
func (n *names) outrunByOwnRelease(t *tradeChanges, o *order, version uint64, tried map[uint64]bool) bool {
	earlier := n.About(store.ChangesOf(t.id), 0)
	if t.maker != nil {
		earlier = append(earlier, n.About(store.ChangesNaming(t.maker.entry.Reference), 0)...)
	}
	return o.GetHold() != nil && slices.ContainsFunc(earlier, func(e *store.Entry) bool {
		_, hasTry := tried[e.Number]
		return e.Number < o.entry.Number && !hasTry && e.Basis == version && n.order(e).GetRelease() != nil
	})
}

// lastCycle returns the cycle in which a trade ended, or the open of a repo.
func lastCycle(s client.Status) uint64 {
	if s.IsRepo() {
		return s.Parts[0].Cycle
	}
	for _, part := range s.Parts {
		s.Cycle = max(s.Cycle, part.Cycle)
	}
	return s.Cycle
}

// send signs and submits some rows, and notes the answers that it gets.
func (m *marking) send(ctx context.Context, modifications []modification) error {
	rows := make([]protocol.Obligation, len(modifications))
	for i, row := range modifications {
		rows[i] = protocol.Obligation{Identity: row.id, Side: row.side}
	}
	rows, err := m.signRows(ctx, rows)
	if err != nil || len(rows) == 0 {
		return err
	}
	answers, err := m.firm.Submit(ctx, rows...)
	for i, row := range modifications {
		m.answers[row] = answers[i]
	}
	return err
}
