package council

import (
	"bytes"
	"slices"
	"sync"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// openCounts is what the council has to tell the shards of the dated obligations, so that those which have ended give up their places.
type openCounts struct {
	latest intake.OpenCount
	// ordered is the cycle of the last count that the log has.
	ordered uint64
	// none says that the last commit left no dated obligation open at all.
	none bool
}

// countOpen is called as the oldest cycle without a commit is committed. It counts only what is carried, and closes. So it makes no count
// while something that is due waits for its turn, or a repair of the schedule may have put back to wait what an earlier count has covered.
func (c *Council) countOpen() {
	o := &c.openCounts
	d, end := c.settling.due, c.settling.cycleOutcomes
	hasNew := slices.ContainsFunc(d.dates.stretches, func(s timingStretch) bool { return s.last != 0 })
	if !c.rules.FreesSettledPlaces() || o.none && !hasNew {
		return
	}
	o.none = false
	if end.waiting.deferred > 0 || d.dates.day < o.latest.Day {
		return
	}
	open := end.carried.countDated()
	end.waiting.closes.addTo(open)
	o.none = len(open)+end.waiting.size == 0
	count := intake.CountOpen(d.cycle, d.dates.day, open)
	neverAny := o.none && o.latest.Cycle == 0 && c.waiting.size == 0
	if hasNew || !neverAny && (count.Day != o.latest.Day || !bytes.Equal(count.Counts, o.latest.Counts)) {
		o.latest = count
	}
}

// countDated counts the dated obligations of each holder. Readers wait for that, so it uses all cores.
func (c *carried) countDated() map[intake.Holder]int64 {
	open := map[intake.Holder]int64{}
	var mu sync.Mutex
	parallel.Stretches(c.len(), 4*leastStretch, func(start, end int) {
		some := map[intake.Holder]int64{}
		for position := start; position < end; position++ {
			if n := c.note(position); n.dated() {
				holder := intake.Holder{Shard: c.ref(position).Shard, Venue: c.venue(position)}
				terms := c.terms(position)
				for _, member := range [...]protocol.Member{terms.Buyer, terms.Seller, intake.AllMembers} {
					holder.Member = member
					some[holder]++
				}
			}
		}
		mu.Lock()
		defer mu.Unlock()
		for holder, count := range some {
			open[holder] += count
		}
	})
	return open
}

func (c *Council) takeOpenCount(e machine.Entry) {
	if o := &c.openCounts; o.ordered < e.Claim.Number && e.Claim.Number <= o.latest.Cycle {
		o.ordered = e.Claim.Number
	} else {
		e.Ignore()
	}
}

// OpenCount returns the latest count of the dated obligations, and the cycle of the last that the log has. The authorities sign it if it is of a later one.
func (c *Council) OpenCount() (latest intake.OpenCount, ordered uint64) {
	return c.openCounts.latest, c.openCounts.ordered
}

func (o *openCounts) append(b []byte) []byte {
	b = wire.AppendBytes(wire.AppendUint(wire.AppendUint(b, o.latest.Cycle), o.latest.Day), o.latest.Counts)
	return wire.AppendBool(wire.AppendUint(b, o.ordered), o.none)
}

func readOpenCounts(r *wire.Reader) (o openCounts) {
	o.latest.Cycle = r.Uint()
	o.latest.Day = protocol.Date(r.Uint32())
	o.latest.Counts = []byte(r.Text())
	o.ordered = r.UpTo(o.latest.Cycle)
	o.none = r.Bool()
	return o
}
