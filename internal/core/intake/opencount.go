package intake

import (
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// Most dated obligations settle days before their last. So from version 3, five authorities sign how many of those that were due a commit
// has left open. That, with all that the shard has saved since or for later days, is a second bound on what is open. The shard goes by the lower.

const (
	// mostCounts bounds the length of an OpenCount.
	mostCounts = 4096
	// mostUncounted is how many groups a shard keeps before it lets those of one date share a group.
	mostUncounted = 64
)

// A Holder is one member's part, or with AllMembers the whole, of what a shard has saved from a venue or from none.
type Holder struct {
	Shard  uint16
	Venue  protocol.Venue
	Member protocol.Member
}

// AllMembers is no member's number.
const AllMembers = ^protocol.Member(0)

func (h Holder) compare(other Holder) int {
	return cmp.Or(cmp.Compare(h.Shard, other.Shard), cmp.Compare(h.Venue, other.Venue), cmp.Compare(h.Member+1, other.Member+1))
}

// An OpenCount says what a cycle left open, of the dated obligations that were due by its day, and of all closes.
type OpenCount struct {
	Cycle uint64
	Day   protocol.Date
	// Counts has a floor, and then each count that is above it.
	Counts []byte
}

// CountOpen makes a cycle's count. If there are many holders, it lists only the largest.
func CountOpen(cycle uint64, day protocol.Date, open map[Holder]int64) OpenCount {
	var floor int64
	if len(open) > mostCounts {
		floor = slices.Sorted(maps.Values(open))[len(open)-mostCounts-1]
	}
	listed := slices.DeleteFunc(slices.SortedFunc(maps.Keys(open), Holder.compare), func(h Holder) bool { return open[h] <= floor })
	return OpenCount{Cycle: cycle, Day: day, Counts: wire.AppendList(wire.AppendUint(nil, uint64(floor)), listed, func(h Holder, b []byte) []byte {
		return wire.AppendUint(wire.AppendUint(wire.AppendUint(wire.AppendUint(b, h.Shard), h.Venue), h.Member+1), uint64(open[h]))
	})}
}

// Bulletin returns what the authorities sign.
func (c OpenCount) Bulletin() machine.Bulletin {
	item := append(wire.AppendUint(nil, c.Day), c.Counts...)
	return machine.Bulletin{Claim: protocol.Claim{Slot: protocol.Slot{Kind: protocol.LeftOpen, Number: c.Cycle}, Root: sha256.Sum256(item)}, Items: [][]byte{item}}
}

// An uncounted is obligations of one settlement date that no count has covered. The last was saved for a cycle.
type uncounted struct {
	due    protocol.Date
	cycle  uint64
	counts placeCounts
}

// An openBound is the second bound. Until it has begun, there is none.
type openBound struct {
	begun bool
	// counted has what the count of a cycle lists for this shard, less the floor that it gives everybody.
	cycle     uint64
	floor     int64
	counted   placeCounts
	uncounted []uncounted
	// held is the sum of counted and uncounted.
	held placeCounts
}

// begin takes over what was saved before version 3.
func (b *openBound) begin(cohorts []cohort, cycle uint64) {
	if b.begun {
		return
	}
	b.begun = true
	for _, c := range cohorts {
		u := uncounted{due: c.date, cycle: cycle}
		u.counts.addAll(c.counts)
		b.uncounted = append(b.uncounted, u)
	}
	b.sum()
}

func (b *openBound) sum() {
	b.held = nil
	b.held.addAll(b.counted)
	for _, u := range b.uncounted {
		b.held.addAll(u.counts)
	}
}

// groupFor returns the group that takes an obligation which is being saved for a cycle.
func (b *openBound) groupFor(due protocol.Date, cycle uint64, today protocol.Date) *uncounted {
	at := len(b.uncounted) - 1
	for at >= 0 && b.uncounted[at].due != due {
		at--
	}
	if at < 0 || b.uncounted[at].cycle != cycle && len(b.uncounted) < mostUncounted && due <= today {
		at = len(b.uncounted)
		b.uncounted = append(b.uncounted, uncounted{due: due})
	}
	b.uncounted[at].cycle = cycle
	return &b.uncounted[at]
}

// lower returns the lower bound, given a count of the cohorts and the same of held.
func (b *openBound) lower(ofCohorts, held int64) int64 {
	if !b.begun {
		return ofCohorts
	}
	return min(ofCohorts, b.floor+held)
}

func (s *Shard) takeOpenCount(e machine.Entry) {
	b := &s.places.open
	if e.Claim.Number <= b.cycle || e.Claim.Number > s.closed || !s.net.FreesSettledPlaces() {
		e.Ignore()
		return
	}
	b.begin(s.places.cohorts, s.Open())
	r := wire.NewReader(e.Items[0])
	day := protocol.Date(r.Uint32())
	b.cycle = e.Claim.Number
	b.floor = int64(r.Uint32())
	b.counted = nil
	for range r.UpTo(mostCounts) {
		shard := r.Uint()
		venue := protocol.Venue(r.UpTo(uint64(len(s.net.Venues))))
		member := int(r.UpTo(uint64(len(s.net.Members))))
		count := int64(r.Uint32()) - b.floor
		switch {
		case shard != uint64(s.index):
		case member == 0:
			b.counted.of(venue).all = count
		default:
			counts := b.counted.of(venue)
			counts.byMember = append(counts.byMember, make([]int64, max(0, member-len(counts.byMember)))...)
			counts.byMember[member-1] = count
		}
	}
	b.uncounted = slices.DeleteFunc(b.uncounted, func(u uncounted) bool { return u.cycle <= b.cycle && u.due <= day })
	b.sum()
}

func (b *openBound) append(to []byte) []byte {
	to = b.counted.append(wire.AppendInt(wire.AppendUint(wire.AppendBool(to, b.begun), b.cycle), b.floor))
	for _, counts := range b.counted {
		to = wire.AppendInt(to, counts.all)
	}
	return wire.AppendList(to, b.uncounted, func(u uncounted, to []byte) []byte {
		return u.counts.append(wire.AppendUint(wire.AppendUint(to, u.due), u.cycle))
	})
}

func readOpenBound(r *wire.Reader, net *protocol.Network) (b openBound) {
	b.begun = r.Bool()
	b.cycle = r.Uint()
	b.floor = r.Int()
	b.counted = readPlaceCounts(r, net)
	for venue := range b.counted {
		b.counted[venue].all = r.Int()
	}
	b.uncounted = wire.List(r, 3, func(r *wire.Reader) uncounted {
		return uncounted{
			due:    protocol.Date(r.Uint32()),
			cycle:  r.Uint(),
			counts: readPlaceCounts(r, net),
		}
	})
	b.sum()
	return b
}
