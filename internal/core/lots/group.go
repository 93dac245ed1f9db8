package lots

import (
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A group is the lots of the obligations that were saved for one cycle. It never changes.
type group struct {
	cycle     uint64
	catalogue catalogue
	// packed is as in a snapshot: it says how the lots that have records differ from the catalogue. unwritten has those that await their commit, as packLots has them.
	packed    []byte
	unwritten [][]byte
	// edits are made whenever the lots are unpacked, and for good by the next commit. Their results could take gigabytes. The fields below do not know of them.
	edits []edit
	size  int
	// These let a cycle pass over the group without a look at its lots.
	firstDue     Moment
	firstOver    int64 // the first cut-off at which any open is over
	firstWritten uint64
	lastPages    []intake.Ref // of each stretch, once all the lots have records
}

// An edit has one of three kinds of change.
type edit struct {
	withdrawal    *Withdrawal
	modifications []intake.Modification
	// released says, by member, whether its holds end.
	released []bool
}

// apply changes a copy of a group's lots.
func (e edit) apply(records machine.Records, lots []lot) {
	switch {
	case e.withdrawal != nil:
		e.withdrawal.remove(records, lots, func(*Row, protocol.Reason) {})
	case e.released != nil:
		endHolds(records, lots, e.released)
	default:
		modify(records, lots, e.modifications)
	}
}

// newGroup takes lots that are in order of their pages. It returns nil if they are all empty.
func newGroup(lots []lot) *group { return catalogue{}.groupOf(nil, lots) }

// groupOf is newGroup for a group with this catalogue, which lists some lots.
func (c catalogue) groupOf(listed, lots []lot) *group {
	lots = slices.DeleteFunc(lots, func(l lot) bool { return l.count == 0 })
	if len(lots) == 0 {
		return nil
	}
	g := &group{cycle: lots[0].page.Cycle, catalogue: c, firstDue: lots[0].fallsDue(), firstOver: lots[0].repo.until(), firstWritten: lots[0].written}
	written := make([]lot, 0, len(lots))
	var unwritten []lot
	for i, l := range lots {
		g.count(&l)
		if i+1 == len(lots) || lots[i+1].page.Shard != l.page.Shard || lots[i+1].page.Index/intake.StretchRows != l.page.Index/intake.StretchRows {
			g.lastPages = append(g.lastPages, l.page)
		}
		if l.data == nil {
			written = append(written, l)
		} else {
			unwritten = append(unwritten, l)
		}
	}
	if len(unwritten) > 0 {
		g.unwritten = [][]byte{packLots(g.cycle, unwritten)}
	}
	g.packed = packNames(g.cycle, differences(listed, written))
	return g
}

func (g *group) count(l *lot) {
	g.size += int(l.count)
	if g.firstDue.After(l.fallsDue()) {
		g.firstDue = l.fallsDue()
	}
	g.firstOver = min(g.firstOver, l.repo.until())
	g.firstWritten = min(g.firstWritten, l.written)
}

// with returns a group that has some more lots, which await their commit and are in order of their pages. The group may be nil.
func (g *group) with(added []lot) *group {
	switch {
	case len(added) == 0:
		return g
	case g == nil:
		return newGroup(added)
	}
	grown := *g
	grown.unwritten = append(slices.Clip(g.unwritten), packLots(g.cycle, added))
	for i := range added {
		grown.count(&added[i])
	}
	return &grown
}

// unpack returns a copy of the group's lots, in order of their pages.
func (g *group) unpack(records machine.Records) []lot {
	if g == nil {
		return nil
	}
	return g.given(records, g.catalogue.read(records, g.cycle))
}

// given is unpack for one who has read the catalogue.
func (g *group) given(records machine.Records, listed []lot) []lot {
	lots := amended(listed, unpackNames(wire.NewReader(g.packed), g.cycle))
	for _, packed := range g.unwritten {
		lots = append(lots, unpackLots(packed, g.cycle)...)
		slices.SortStableFunc(lots, func(a, b lot) int { return a.page.Compare(b.page) })
	}
	for _, e := range g.edits {
		e.apply(records, lots)
		lots = slices.DeleteFunc(lots, func(l lot) bool { return l.count == 0 })
	}
	return lots
}

// edited returns the group of the lots that a function makes of a copy of these. That is nil if none is left.
func (g *group) edited(records machine.Records, edit func([]lot) []lot) *group {
	listed := g.catalogue.read(records, g.cycle)
	return g.catalogue.groupOf(listed, edit(g.given(records, listed)))
}
