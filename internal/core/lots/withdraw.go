package lots

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A Cause is the caller's number, below 8, for why an obligation ends. Zero says that it does not.
type Cause uint8

const causeBits = 3

// A Withdrawal says which obligations a cycle ends while they are in lots.
type Withdrawal struct {
	// Named is sorted. The lots on the pages of those obligations are read, and so are all that are due before the day DueBefore.
	Named     []intake.Ref
	DueBefore protocol.Date
	// Judge is called from several goroutines at once.
	Judge func(r *Row, named bool) Cause
	// Ended is given the obligations that end, a few at a time and in no order, on one goroutine at a time.
	Ended func([]Row)
	// RewriteIn, unless it is zero, is the cycle that writes anew each lot that loses any. Version 1 does that.
	RewriteIn uint64
}

type ending struct {
	index uint32
	shard uint16
	cause Cause
}

// Endings are the obligations of one shard and first cycle that a cycle ends in their lots, in order.
// A suspension may end hundreds of millions, so each takes about a byte.
type Endings struct {
	// Last is the obligation that Next last gave, and at first the shard's first of that cycle.
	Last intake.Ref
	list []byte
}

// Next moves to the next obligation and returns its cause, if it is below an index. Otherwise it returns zero.
func (e *Endings) Next(below uint32) Cause {
	step, size := binary.Uvarint(e.list)
	index := e.Last.Index + uint32(step>>causeBits)
	if size == 0 || index >= below {
		return 0
	}
	e.Last.Index = index
	e.list = e.list[size:]
	return Cause(step % (1 << causeBits))
}

// Withdraw returns the set without the obligations that end, and lists those in order.
func (s Set) Withdraw(records machine.Records, w Withdrawal) (Set, []Endings) {
	itself := func(ref intake.Ref) intake.Ref { return ref }
	endings := make([][]Endings, len(s.groups))
	var telling sync.Mutex
	rest := s.change(records, func(g *group) bool { return g.firstDue < w.DueBefore || len(ofCycle(w.Named, itself, g.cycle)) > 0 }, func(index int, lots []lot) []lot {
		var list []ending
		var rows []Row
		for i := range lots {
			l := &lots[i]
			var named pageSet
			for _, ref := range onPage(w.Named, itself, l.page) {
				named.add(offsetOf(ref))
			}
			if l.due >= w.DueBefore && named == (pageSet{}) {
				continue
			}
			data := l.read(records)
			rows = rows[:0]
			l.remove(data, func(r *Row) bool {
				cause := w.Judge(r, named.has(offsetOf(r.Ref)))
				if cause != 0 {
					list = append(list, ending{index: r.Ref.Index, shard: r.Ref.Shard, cause: cause})
					rows = append(rows, *r)
				}
				return cause != 0
			})
			if len(rows) > 0 && l.count > 0 && w.RewriteIn != 0 {
				*l = l.rewritten(data, w.RewriteIn)
			}
			telling.Lock()
			w.Ended(rows)
			telling.Unlock()
		}
		endings[index] = byShard(s.groups[index].cycle, list)
		return lots
	})
	return rest, slices.Concat(endings...)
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
		own.list = wire.AppendUint(own.list, uint64(e.index-last)<<causeBits|uint64(e.cause))
		last = e.index
	}
	return endings
}

// EndHolds returns the set without some holds. It reads only the lots that have marks.
func (s Set) EndHolds(records machine.Records, ending func(*Row) protocol.Party) Set {
	return s.change(records, func(*group) bool { return true }, func(_ int, lots []lot) []lot {
		for i := range lots {
			l := &lots[i]
			if len(l.marks) == 0 {
				continue
			}
			table := l.marks.table()
			for r := range l.rows(l.read(records)) {
				table[offsetOf(r.Ref)] = conditionsMark(r.HeldBy&^ending(r), r.UrgentBy)
			}
			l.marks = table.marks()
		}
		return lots
	})
}
