package council

import (
	"cmp"
	"slices"

	"korvane.example/korvane/internal/base/sorted"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// A cycle heeds the modifications that the shards saved before its cut, and no others. A held obligation is struck from the book,
// and is then carried or rejected as one that fails. Of all an obligation's modifications the council keeps only the conditions
// that the last one left, and only while the obligation is open: in its note, or beside its lot while it waits.

// conditions say which parties hold an obligation, and which have marked it urgent.
type conditions struct{ heldBy, urgentBy protocol.Party }

func conditionsOf(m *intake.Modification) conditions {
	return conditions{heldBy: m.HeldBy, urgentBy: m.UrgentBy}
}

// placedConditions are those of the obligation at a position.
type placedConditions struct {
	position uint32
	conditions
}

func compareModifications(a, b intake.Modification) int { return a.Ref.Compare(b.Ref) }

// endHolds takes out of an opening the holds that a motion has ended with the last cut.
func (b *Backlog) endHolds(o Opening) Opening {
	released := make([]bool, len(b.rules.Members))
	for member := range released {
		released[member] = b.rules.network().HoldsReleased(protocol.Member(member)) == b.cycle
	}
	if !slices.Contains(released, true) {
		return o
	}
	before := o.carried
	o.carried = packCarried(before.len(), func(position int) entry {
		e := before.at(position)
		e.heldBy &^= b.rules.network().HoldsEndingIn(b.cycle, e.terms.Buyer, e.terms.Seller)
		return e
	})
	o.waiting.lots = o.waiting.lots.EndHolds(released)
	return o
}

// beginConditions lists the carried obligations that have any conditions.
func (t *Tally) beginConditions() {
	for position := range t.carried.len() {
		if c := t.carried.note(position).conditions; c != (conditions{}) {
			t.carriedConditions = append(append(t.carriedConditions, make([]conditions, position-len(t.carriedConditions))...), c)
		}
	}
}

// heedModifications strikes the held obligations that nothing else has struck, and returns the urgent ones.
// A modification that was saved after its obligation's outcome finds nothing due, which decides the race.
func (d *due) heedModifications() (urgent []netting.Urgency) {
	var changed []placedConditions
	for shard := range d.shards {
		for _, m := range d.shards[shard].modified {
			if position, found := positionOf(d.strands, m.Ref); found {
				changed = append(changed, placedConditions{position: position, conditions: conditionsOf(&m)})
			} else if m.SettlementDate > d.dates.day || d.waiting.deferred > 0 {
				d.modifiedEarly = append(d.modifiedEarly, m)
			}
		}
	}
	byPosition := func(a, b placedConditions) int { return cmp.Compare(a.position, b.position) }
	d.conditions = sorted.LastOfEach(changed, byPosition)
	for c := range d.allConditions {
		switch _, struck := slices.BinarySearch(d.struck, c.position); {
		case struck:
		case c.heldBy != 0:
			d.held = append(d.held, c.position)
		case c.urgentBy != 0:
			urgent = append(urgent, netting.Urgency{Position: c.position, By: c.urgentBy})
		}
	}
	if len(d.held) > 0 {
		d.struck = union(d.held, d.struck)
	}
	return urgent
}

// allConditions yields, in order, the conditions that this cycle heeds. It leaves out only obligations that have none.
func (d *due) allConditions(yield func(placedConditions) bool) {
	changed := d.conditions
	for position := 0; position < len(d.carriedConditions) || len(changed) > 0; position++ {
		var c placedConditions
		if position < len(d.carriedConditions) && (len(changed) == 0 || int(changed[0].position) > position) {
			c = placedConditions{position: uint32(position), conditions: d.carriedConditions[position]}
		} else {
			c = changed[0]
			changed = changed[1:]
		}
		if !yield(c) {
			return
		}
	}
}

// noteAt returns the note of the obligation at a position, with the conditions that this cycle heeds.
func (d *due) noteAt(position int) note {
	n := d.Tally.noteAt(position)
	if i, found := slices.BinarySearchFunc(d.conditions, uint32(position), func(c placedConditions, position uint32) int {
		return cmp.Compare(c.position, position)
	}); found {
		n.conditions = d.conditions[i].conditions
	}
	return n
}
