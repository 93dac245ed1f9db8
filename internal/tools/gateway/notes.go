package gateway

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

// A restored folder takes all that it has forgotten for new. Most instructions have left a row by which the network can tell. For
// the others the gateway leaves a note there: its veto of a made-up trade, whose id is the note's name. A note is recorded together
// with its cause. It is left before a side or a trade is signed, and before anything else is answered. It counts only for a folder that lacks it.

const notePrefix = "note-"

// noteOn names a fact about an instruction's side, trade or target. It has no date if the instruction has none.
func noteOn(fact string, o *order) (n store.Note) {
	n.Name = pseudonym(fact + string(o.entry.Body))
	if o.row != nil {
		n.Date = o.row.TradeDate
	} else if o.target != nil {
		n.Date = o.target.id.TradeDate
	}
	return n
}

// wasRefused says that an instruction was refused for a cause that can pass.
func wasRefused(o *order) store.Note { return noteOn("refused ", o) }

// wasOutdone says that a change must not act any more, or that a side's or a signed trade belongs to another reference.
// A target may be a bare reference, so the date is the trade's.
func wasOutdone(o *order, date protocol.Date) store.Note {
	return store.Note{Name: noteOn("outdone ", o).Name, Date: date}
}

// wasFollowed says that a side or a trade has come after a change that names its trade id. That may yet have been refused.
func wasFollowed(o *order, date protocol.Date) store.Note {
	return store.Note{Name: noteOn("followed ", o).Name, Date: date}
}

// hasAmended says that a hold or a release has acted on a side or a trade that was not yet sent, and so has no name on the network.
func hasAmended(o *order, date protocol.Date) store.Note {
	return store.Note{Name: noteOn("amended ", o).Name, Date: date}
}

// hasClaimed says that a whole trade has followed others with its identity, and so has lifted their vetoes.
func hasClaimed(o *order) store.Note { return noteOn("claimed ", o) }

// owe records a note that an order is the cause of.
func (n *names) owe(cause *order, note store.Note) {
	if !note.Date.Valid() {
		return
	}
	if n.Owe(note) {
		cause.owes = append(slices.Clip(cause.owes), note)
	}
	if cause.entry.Number != 0 {
		n.AddTry(notesOf(cause), store.Try{Version: uint64(note.Date), Row: []byte(note.Name)})
	}
}

// notesOf is the subject of the tries that list a recorded instruction's notes. Equal holds, releases and marks share theirs.
func notesOf(o *order) string {
	if o.mark != 0 {
		t := o.target
		return string(t.id.Identity.Append(fmt.Appendf(nil, "notes %d %t %q ", o.mark, o.on, t.reference())))
	}
	return fmt.Sprint("notes ", o.entry.Number)
}

// withoutNotes leaves the notes that some orders are the cause of, in this call or an earlier one. It returns the orders for which that has failed.
func (g *Gateway) withoutNotes(ctx context.Context, orders []*order) []*order {
	orders = those(orders, func(o *order) bool { return !o.fresh || o.owes != nil || o.mark != 0 })
	if orders == nil {
		return nil
	}
	bySubject, err := store.View(ctx, g.store, func(tx *store.Tx) map[string][]store.Note {
		bySubject := map[string][]store.Note{}
		for _, o := range orders {
			subject := notesOf(o)
			if _, known := bySubject[subject]; known {
				continue
			}
			bySubject[subject] = nil
			for _, t := range tx.Tries(subject) {
				bySubject[subject] = append(bySubject[subject], store.Note{Name: string(t.Row), Date: protocol.Date(t.Version)})
			}
		}
		return bySubject
	})
	if err != nil {
		return orders
	}
	unleft := g.secureNotes(ctx, slices.Concat(slices.Collect(maps.Values(bySubject))...))
	for subject, notes := range bySubject {
		bySubject[subject] = slices.DeleteFunc(notes, func(note store.Note) bool { return !unleft[note] })
	}
	for _, o := range orders {
		o.owes = nil
	}
	return those(orders, func(o *order) bool { return len(bySubject[notesOf(o)]) > 0 })
}

// secureNotes leaves those of some notes that the network is not known to have. It returns those that it may still lack, if it takes any.
func (g *Gateway) secureNotes(ctx context.Context, notes []store.Note) (unleft map[store.Note]bool) {
	if len(notes) == 0 {
		return nil
	}
	unleft = map[store.Note]bool{}
	for _, note := range notes {
		unleft[note] = true
	}
	owed, err := store.View(ctx, g.store, func(tx *store.Tx) []store.Note {
		epoch := g.lastRecovery(&plan{})
		return slices.DeleteFunc(slices.Collect(maps.Keys(unleft)), func(note store.Note) bool { return tx.IsLeft(note, epoch) })
	})
	if err != nil {
		return unleft
	}
	if len(owed) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, g.timeout/2)
	defer cancel()
	if possible, err := g.switchedTo(ctx, (*protocol.Network).TakesProvisos); err != nil {
		return unleft
	} else if !possible {
		return nil
	}
	return g.leaveNotes(ctx, owed)
}

// note records facts that the folder has already, and fails unless the network has them too.
func (g *Gateway) note(ctx context.Context, notes ...store.Note) error {
	if len(notes) == 0 {
		return nil
	}
	g.store.Later(ctx, func(tx *store.Tx) {
		for _, note := range notes {
			tx.Owe(note)
		}
	})
	if len(g.secureNotes(ctx, notes)) > 0 {
		return errUnnoted
	}
	return nil
}

var errUnnoted = errors.New("the network has yet to take the note by which a restored folder would know of this")

// confirmWords takes back the answer of each hold, release and mark whose notes the network lacks. They do not wait for those, since a hold may be urgent.
func (g *Gateway) confirmWords(ctx context.Context, orders []*order) {
	words := those(orders, func(o *order) bool { return o.mark != 0 && isAnswered(o) && o.result.Outcome != refused })
	for _, o := range g.withoutNotes(ctx, words) {
		o.result = unnoted(o.result)
	}
}

// unnoted takes the place of a result whose note the network lacks.
func unnoted(r *gw.Result) *gw.Result {
	return result(store.Unknown, protocol.OK, fmt.Sprintf("It would be %s, but %v. Send the same again.", r.Outcome, errUnnoted))
}

// noteRows returns nil if the firm has no trade that it could veto, and so none that it could send.
func (g *Gateway) noteRows(notes []store.Note) (rows []protocol.Obligation) {
	net, self := g.client.Network(), g.firm.Name()
	other := slices.IndexFunc(net.Members, func(m protocol.MemberInfo) bool { return m.Name != self })
	if len(net.Members) < 2 || len(net.Securities) == 0 {
		return nil
	}
	trade := protocol.Obligation{
		Identity: protocol.Identity{Buyer: self, Seller: net.Members[other].Name}, Terms: protocol.Terms{ISIN: net.Securities[0], Quantity: 1, Cash: 1},
	}
	if g.isVenue() {
		trade.Buyer = net.Members[1].Name
		trade.Venue = self
	} else if _, member := net.Member(self); !member {
		return nil
	}
	for _, note := range notes {
		trade.TradeDate = note.Date
		trade.TradeID = notePrefix + note.Name
		rows = append(rows, trade.WithProviso(protocol.Veto, trade.SignerOf(self), "note", 0))
	}
	return rows
}

// leaveNotes returns those that the network could have taken, and has not.
func (g *Gateway) leaveNotes(ctx context.Context, notes []store.Note) (unleft map[store.Note]bool) {
	rows := g.noteRows(notes)
	if rows == nil || !g.client.Network().TakesProvisos() {
		return nil
	}
	sending, cancel := context.WithTimeout(ctx, g.timeout/4)
	defer cancel()
	epoch := g.lastRecovery(&plan{})
	answers, _ := signAndSend(sending, rows, g.network.SendProvisos) // What has no answer stays owed.
	unleft = map[store.Note]bool{}
	for i, a := range answers {
		if !a.Saved() && a.Reason != protocol.Forgotten {
			unleft[notes[i]] = true
		}
	}
	g.store.Later(ctx, func(tx *store.Tx) {
		for _, note := range notes {
			if !unleft[note] {
				tx.SetLeft(note, epoch)
			}
		}
	})
	return unleft
}

// leaveNotesOf ends a call. It takes back each refusal that the network has yet to note.
func (g *Gateway) leaveNotesOf(ctx context.Context, orders []*order) {
	var notes []store.Note
	for _, o := range orders {
		notes = append(notes, o.owes...)
		for _, m := range o.moved {
			notes = append(notes, m.owes...)
		}
	}
	unleft := g.leaveNotes(ctx, notes)
	for _, o := range orders {
		if o.owes != nil && o.result.GetOutcome() == refused && unleft[wasRefused(o)] {
			o.result = result(store.Unknown, protocol.Reason(o.result.Reason), "The gateway will not send it, but the network has yet to note that. Send the same again.")
		}
	}
}

// leaveOwed leaves a page of the notes that their calls could not, or that a recovery may have lost.
func (g *Gateway) leaveOwed(ctx context.Context) {
	notes, err := store.View(ctx, g.store, func(tx *store.Tx) []store.Note { return tx.Owed(g.lastRecovery(&plan{}), pageSize) })
	if err == nil {
		g.leaveNotes(ctx, notes)
	}
}

// forgottenNotes returns the orders of which the network has a note that the folder lacks.
func (g *Gateway) forgottenNotes(ctx context.Context, orders []*order, notesOn func(*order) []store.Note) ([]*order, error) {
	if possible, err := g.takesProvisos(ctx, orders); err != nil || !possible {
		return nil, err
	}
	var notes []store.Note
	var about []*order
	for _, o := range orders {
		for _, note := range notesOn(o) {
			if note.Date.Valid() {
				notes = append(notes, note)
				about = append(about, o)
			}
		}
	}
	rows := g.noteRows(notes)
	if rows == nil {
		return nil, nil
	}
	statuses, err := g.network.Vetoes(ctx, rows...)
	if err != nil {
		return nil, err
	}
	for _, s := range statuses {
		if s.Reason != protocol.OK {
			return nil, errors.New("the gateway's notes could not be read: " + string(s.Reason))
		}
	}
	return store.View(ctx, g.store, func(tx *store.Tx) (noted []*order) {
		for i, s := range statuses {
			if s.ReferenceEverUsed && !tx.HasNote(notes[i]) {
				noted = append(noted, about[i])
			}
		}
		return slices.Compact(noted)
	})
}
