package gateway

import (
	"cmp"
	"context"
	"slices"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

// A restored folder takes a hold or a release that it has forgotten for a new one. But each modification is named after
// its instruction, so the network can tell. It is asked only about trades with a version that the folder has not tried.

// findReplays returns the modifications that some changes have made though the folder has no try of theirs, by entry.
// It also marks those that had acted before their trades were sent.
func (m *marking) findReplays(ctx context.Context, trades []*tradeChanges, orders []*order) (map[uint64]protocol.FoundModification, error) {
	var asking []*order
	dates := map[*order]protocol.Date{}
	questions, err := store.View(ctx, m.store, func(tx *store.Tx) (questions []protocol.Obligation) {
		for _, t := range trades {
			tries := tx.Tries(t.subject())
			for _, i := range t.places {
				e := &orders[i].entry
				if !t.triedAllFrom(t.first, tries) && !slices.ContainsFunc(tries, func(try store.Try) bool { return try.Entry == e.Number }) {
					asking = append(asking, orders[i])
					dates[orders[i]] = t.id.TradeDate
					questions = append(questions, protocol.Obligation{Identity: t.id, Side: m.rowOf(t, orders[i].rowName(), t.status.Own).side})
				}
			}
		}
		return questions
	})
	if err != nil || questions == nil {
		return nil, err
	}
	if possible, err := m.switchedTo(ctx, (*protocol.Network).TellsOwnReferences); err != nil || !possible {
		return nil, err
	}
	amended, err := m.forgottenNotes(ctx, asking, func(o *order) []store.Note { return []store.Note{hasAmended(o, dates[o])} })
	if err != nil {
		return nil, err
	}
	for _, o := range amended {
		o.amendedBefore = true
	}
	found, err := m.firm.FindModifications(ctx, questions...)
	replays := map[uint64]protocol.FoundModification{}
	for i, f := range found {
		if f.Cycle != 0 {
			replays[asking[i].entry.Number] = f
		}
	}
	return replays, err
}

// triedAllFrom reports whether there is a try for each version that has been replaced, from one on.
func (t *tradeChanges) triedAllFrom(version uint64, tries []store.Try) bool {
	for ; version < t.status.Own.Version; version++ {
		if !slices.ContainsFunc(tries, func(try store.Try) bool { return try.Version == version }) {
			return false
		}
	}
	return true
}

// stands reports whether a change that has been found needs no second row. It does if all that has followed it is this folder's
// replay of earlier words, which had left no name on the network.
func (t *tradeChanges) stands(f protocol.FoundModification, tries []store.Try) bool {
	return f.Cycle != 0 && (f.Replaces+1 == t.status.Own.Version || !t.triedAllFrom(f.Replaces+1, tries)) && (!t.status.Final() || f.Cycle <= lastCycle(t.status))
}

// refuseReplays is for cancellations and releases by trade id, of trades that no instruction in the folder has made. If an earlier instruction
// has been ended, this one may have meant that before a restore, and the trade be the correction. A matched trade can be named by its
// side instead. A whole one cannot, so a word goes ahead once the folder has another like it, or a cancellation.
func (g *Gateway) refuseReplays(ctx context.Context, orders []*order, found []*finding) error {
	var all []*order
	dates := map[*order]protocol.Date{}
	uncancelled, err := store.View(ctx, g.store, func(tx *store.Tx) map[*order][]*order {
		n, uncancelled := g.names(tx), map[*order][]*order{}
		for i, o := range orders {
			if f := found[i]; o.cancels && f.target.id.Reference != "" && f.arrived() && f.side.State != client.Withdrawn && !g.hasAskedToCancel(f) {
				dates[o] = f.name.TradeDate // It may have been cancelled before the side came.
			}
			if f := found[i]; f.saved() && f.target.reference() == "" && f.maker == nil && (o.cancels || o.GetRelease() != nil) && !n.hasActed(o, f) {
				dates[o] = f.id.TradeDate
				earlier := func(c *order) bool { return (c.cancels || !o.cancels && c.GetRelease() != nil) && byNumber(c, o) < 0 }
				uncancelled[o] = those(n.makersOf(f.id), func(m *order) bool {
					byID := slices.ContainsFunc(n.About(store.ChangesOf(f.id), m.entry.Number), func(e *store.Entry) bool { return earlier(n.order(e)) })
					return byNumber(m, o) < 0 && (f.trade.Matched || !byID && !slices.ContainsFunc(n.changesOf(m, m.entry.Number), earlier))
				})
				all = append(all, uncancelled[o]...)
			}
		}
		return uncancelled
	})
	if err != nil {
		return err
	}
	sides := sidesAmong(uncancelled)
	vetoed, err := g.everVetoed(ctx, all)
	if err := cmp.Or(err, fill(ctx, sides, g.network.SideStatus)); err != nil {
		return err
	}
	cancellations := those(orders, func(o *order) bool { return o.cancels && dates[o] != 0 })
	outdone, err := g.forgottenNotes(ctx, cancellations, func(o *order) []store.Note {
		return []store.Note{wasRefused(o), wasOutdone(o, dates[o]), wasFollowed(o, dates[o])}
	})
	if err != nil {
		return err
	}
	for _, o := range outdone {
		o.result = result(refused, overtaken, "It was given before the gateway's folder was restored, and was cancelled, or a later instruction has taken this id. If that trade is meant, give a new instruction.")
	}
	for o, makers := range uncancelled {
		if by := callerOf(ctx); len(by.Password) > 0 && by.Name == o.entry.Caller {
			continue // A person's own word is about the trade that the page shows, and nobody replays it.
		}
		if slices.ContainsFunc(makers, func(m *order) bool { return vetoed[m.entry.Number] || sides[m.row.SideID()].State == client.Withdrawn }) {
			o.result = result(refused, overtaken, "What was instructed with this id has been cancelled, and something else has made the trade. If that is meant, give a new instruction, with the reference of your side if it has one.")
		}
	}
	return nil
}

// hasActed reports whether something may have been signed for a change of a saved trade.
func (n *names) hasActed(o *order, f *finding) bool {
	own := func(t store.Try) bool { return t.Entry == o.entry.Number }
	return o.cancels && n.g.hasAskedToCancel(f) || slices.ContainsFunc(n.Tries((&tradeChanges{id: f.id}).subject()), own)
}

// heedOutdone overrules the holds, releases and marks that are over, though the folder has forgotten it. A hold goes ahead if that cannot be read.
func (g *Gateway) heedOutdone(ctx context.Context, orders []*order, found []*finding, overruled []bool) error {
	places := map[*order]int{}
	var words []*order
	for i, o := range orders {
		if !overruled[i] && found[i].saved() && *o.mark.in(&found[i].trade.Own) != o.on {
			places[o] = i
			words = append(words, o)
		}
	}
	heed := func(ctx context.Context, holds bool) error {
		outdone, err := g.forgottenNotes(ctx, those(words, func(o *order) bool { return (o.GetHold() != nil) == holds }), func(o *order) []store.Note {
			f := found[places[o]]
			notes := []store.Note{wasRefused(o), wasOutdone(o, f.id.TradeDate)}
			if f.trade.Matched && f.maker != nil && byNumber(f.maker, o) < 0 {
				return notes // An earlier side has made the trade, so whatever followed with its id has not.
			}
			return append(notes, wasFollowed(o, f.id.TradeDate))
		})
		for _, o := range outdone {
			overruled[places[o]] = true
		}
		return err
	}
	briefly, cancel := context.WithTimeout(ctx, g.timeout/4)
	defer cancel()
	_ = heed(briefly, true)
	return heed(ctx, false)
}

// outdoes reports whether an earlier word of the same trade could harm what an instruction says, if it came again.
// A hold that was saved needs no note, since the network has its name.
func (o *order) outdoes(c *order) bool {
	switch {
	case c.target == nil || byNumber(c, o) >= 0:
		return false
	case o.row != nil:
		return c.target.reference() == "" && (c.cancels || c.GetRelease() != nil || !o.hold && c.GetHold() != nil && c.entry.Outcome == noted)
	}
	return c.mark == o.mark && c.on != o.on && (c.GetHold() == nil || c.entry.Outcome != saved)
}

// outdo notes the earlier words that a call's new sides, trades, holds, releases and marks have outdone.
func (n *names) outdo(orders []*order) {
	type word struct {
		target
		mark mark
		on   bool
	}
	done := map[word]bool{}
	for _, o := range slices.Backward(orders) {
		switch {
		case !o.fresh:
		case o.row != nil:
			n.outdoByID(o, o.row.Identity)
		case o.mark != 0 && !done[word{target: *o.target, mark: o.mark, on: o.on}]:
			done[word{target: *o.target, mark: o.mark, on: o.on}] = true
			n.outdoByID(o, o.target.id.Identity)
			for _, m := range those(n.meant(*o.target, o.entry.Number), isRow) {
				n.outdoChangesOf(o, m)
			}
		}
	}
}

func (n *names) outdoByID(later *order, id protocol.Identity) {
	if id.TradeID == "" {
		return
	}
	note := wasOutdone
	if later.row != nil {
		note = wasFollowed
	}
	for _, e := range n.About(store.ChangesOf(id), 0) {
		if c := n.order(e); later.outdoes(c) {
			n.owe(later, note(c, id.TradeDate))
		}
	}
}

// outdoChangesOf is for a hold, a release or a mark that means a side or a trade.
func (n *names) outdoChangesOf(later, m *order) {
	for _, c := range those(n.changesOf(m, 1), later.outdoes) {
		n.owe(later, wasOutdone(c, m.row.TradeDate))
	}
}
