package lots

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// reasons has all for which an obligation may end in its lot. A list of endings has their indexes.
var reasons = [...]protocol.Reason{protocol.Cancelled, protocol.MemberSuspended, protocol.SecurityDelisted, protocol.VenueSuspended, protocol.LastDayOver, protocol.TermOver, protocol.Defaulted}

// In such a list, each index has the obligation's leg below it.
const reasonBits = 3 + legBits

// Bars says, by member, by asset and by venue, from which cycle it was last suspended or delisted, or zero.
// Defaults says the same of each member's default. All are nil if there was none of those.
type Bars struct{ Members, Assets, Venues, Defaults []uint64 }

// ReasonForClose is Reason for the close of a repo, which only a default rejects.
func (b Bars) ReasonForClose(cycle uint64, o netting.Obligation) protocol.Reason {
	if b.Defaults != nil && cycle < max(b.Defaults[o.Buyer], b.Defaults[o.Seller]) {
		return protocol.Defaulted
	}
	return protocol.OK
}

// Reason says why an obligation that was saved for a cycle is rejected, if it was saved before a bar.
// That holds even if the bar has been lifted since: a thief may have signed it.
func (b Bars) Reason(cycle uint64, o netting.Obligation, venue protocol.Venue) protocol.Reason {
	switch {
	case b.Members == nil:
	case cycle < max(b.Members[o.Buyer], b.Members[o.Seller]):
		return protocol.MemberSuspended
	case cycle < b.Assets[o.Security] && o.Quantity > 0: // A delisting does not bar a payment alone.
		return protocol.SecurityDelisted
	case cycle < b.Venues[venue]:
		return protocol.VenueSuspended
	}
	return protocol.OK
}

// A Withdrawal says which obligations a cycle ends while they are in lots. It must not change before the commit.
type Withdrawal struct {
	Cancelled []intake.Ref // sorted
	Bars      Bars
	// Those also end whose last day is before this one.
	LastBefore protocol.Date
	// So do the opens whose closes are due at this cut-off. No bar but a default ends a close.
	Next Moment
	// RewriteIn, unless it is zero, is the cycle that writes anew each lot that loses any. Version 1 does that.
	RewriteIn uint64
}

// Reason says why an obligation ends, if it does.
func (w *Withdrawal) Reason(r *Row) protocol.Reason { return w.reasonAmong(r, w.Cancelled) }

func (w *Withdrawal) reasonAmong(r *Row, cancelled []intake.Ref) protocol.Reason {
	if _, found := slices.BinarySearchFunc(cancelled, r.Ref, intake.Ref.Compare); found {
		return protocol.Cancelled
	}
	bar := w.Bars.Reason(r.Ref.Cycle, r.Terms, r.Venue)
	if r.Repo.Leg() == protocol.CloseLeg {
		bar = w.Bars.ReasonForClose(r.Ref.Cycle, r.Terms)
	}
	switch {
	case bar != protocol.OK:
		return bar
	case r.Last < w.LastBefore:
		return protocol.LastDayOver
	case r.Repo.OverAt(w.Next):
		return protocol.TermOver
	}
	return protocol.OK
}

// reads reports whether lots must be read though no cancellation names them, given their settlement date and when their opens are over.
func (w *Withdrawal) reads(due protocol.Date, over int64) bool {
	return w.Bars.Members != nil || due < w.LastBefore || over <= w.Next.MS
}

// Touches reports whether a withdrawal may end any of the set's obligations.
func (s Set) Touches(w *Withdrawal) bool {
	return slices.ContainsFunc(s.groups, func(g *group) bool { return len(w.Cancelled) > 0 || w.reads(g.firstDue.Day, g.firstOver) })
}

type ending struct {
	index  uint32
	shard  uint16
	reason uint8
}

// Endings are the obligations of one shard and first cycle that a cycle ends in their lots, in order.
// Each takes a byte or two.
type Endings struct {
	// Last is the obligation that Next last gave, and at first the shard's first of that cycle.
	Last intake.Ref
	// Leg says whether that is a leg of a repo.
	Leg  protocol.RepoLeg
	list []byte
	// These are set if the list has not been kept.
	group      *group
	withdrawal *Withdrawal
}

// Open returns a copy for calls of Next.
func (e Endings) Open(records machine.Records) Endings {
	if e.group != nil {
		own := slices.DeleteFunc(e.group.unpack(records), func(l lot) bool { return l.page.Shard != e.Last.Shard })
		e.list = e.withdrawal.list(records, e.Last.Cycle, own, func([]Row) {})[0].list
	}
	return e
}

// Next moves to the next obligation and returns its reason, if it is below an index. Otherwise it returns OK.
func (e *Endings) Next(below uint32) protocol.Reason {
	step, size := binary.Uvarint(e.list)
	index := e.Last.Index + uint32(step>>reasonBits)
	if size == 0 || index >= below {
		return protocol.OK
	}
	e.Last.Index = index
	e.list = e.list[size:]
	e.Leg = Repo(step).Leg()
	return reasons[step%(1<<reasonBits)>>legBits]
}

// Withdraw returns the set without the obligations that end, and lists those in order. The set's length has them until its commit.
// The lists take at most so many bytes, and the others are found anew each time that they are opened.
// Ended is given the obligations, a few at a time and in no order, on one goroutine at a time.
func (s Set) Withdraw(records machine.Records, w *Withdrawal, room int64, ended func([]Row)) (Set, []Endings) {
	endings := make([][]Endings, len(s.groups))
	var mu sync.Mutex
	parallel.Each(len(s.groups), func(index int) {
		g := s.groups[index]
		if !w.reads(g.firstDue.Day, g.firstOver) && len(ofCycle(w.Cancelled, itself, g.cycle)) == 0 {
			return
		}
		found := w.list(records, g.cycle, g.unpack(records), func(rows []Row) {
			mu.Lock()
			defer mu.Unlock()
			ended(rows)
		})
		mu.Lock()
		defer mu.Unlock()
		for i, e := range found {
			room -= int64(cap(e.list))
			if room < 0 {
				found[i] = Endings{Last: e.Last, group: g, withdrawal: w}
			}
		}
		endings[index] = found
	})
	rest := s.change(func(index int, _ *group) bool { return len(endings[index]) > 0 }, edit{withdrawal: w})
	return rest, slices.Concat(endings...)
}

func itself(ref intake.Ref) intake.Ref { return ref }

// list returns what ends in some lots of a cycle, and tells of those obligations.
func (w *Withdrawal) list(records machine.Records, cycle uint64, lots []lot, tell func([]Row)) []Endings {
	var list []ending
	var rows []Row
	w.remove(records, lots, func(r *Row, reason protocol.Reason) {
		list = append(list, ending{index: r.Ref.Index, shard: r.Ref.Shard, reason: uint8(slices.Index(reasons[:], reason))<<legBits | uint8(r.Repo.Leg())})
		rows = append(rows, *r)
		if len(rows) == protocol.PagePositions {
			tell(rows)
			rows = rows[:0]
		}
	})
	tell(rows)
	return byShard(cycle, list)
}

// remove takes what ends out of some lots.
func (w *Withdrawal) remove(records machine.Records, lots []lot, ended func(*Row, protocol.Reason)) {
	for i := range lots {
		l := &lots[i]
		cancelled := onPage(w.Cancelled, itself, l.page)
		if !w.reads(l.due, l.repo.until()) && len(cancelled) == 0 {
			continue
		}
		data, before := l.read(records), l.count
		l.remove(data, func(r *Row) bool {
			reason := w.reasonAmong(r, cancelled)
			if reason != protocol.OK {
				ended(r, reason)
			}
			return reason != protocol.OK
		})
		if 0 < l.count && l.count < before && w.RewriteIn != 0 {
			*l = l.rewritten(data, w.RewriteIn)
		}
	}
}

func byShard(cycle uint64, list []ending) (endings []Endings) {
	slices.SortFunc(list, func(a, b ending) int { return cmp.Or(cmp.Compare(a.shard, b.shard), cmp.Compare(a.index, b.index)) })
	var last uint32
	for i, e := range list {
		if i == 0 || e.shard != list[i-1].shard {
			endings = append(endings, Endings{Last: intake.Ref{Cycle: cycle, Shard: e.shard}})
			last = 0
		}
		own := &endings[len(endings)-1]
		own.list = wire.AppendUint(own.list, uint64(e.index-last)<<reasonBits|uint64(e.reason))
		last = e.index
	}
	return endings
}

// EndHolds returns the set without the holds of the members that are released. It reads only the lots that have states.
func (s Set) EndHolds(released []bool) Set {
	return s.change(func(int, *group) bool { return true }, edit{released: released})
}

func endHolds(records machine.Records, lots []lot, released []bool) {
	for i := range lots {
		l := &lots[i]
		if len(l.rowStates) == 0 {
			continue
		}
		table := l.rowStates.table()
		for r := range l.rows(l.read(records)) {
			ending := flagIf(released[r.Terms.Buyer], uint64(protocol.BuyerParty)) | flagIf(released[r.Terms.Seller], uint64(protocol.SellerParty))
			table[offsetOf(r.Ref)] = conditionsState(r.HeldBy&^protocol.Party(ending), r.UrgentBy)
		}
		l.rowStates = table.rowStates()
	}
}
