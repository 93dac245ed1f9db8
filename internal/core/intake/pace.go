package intake

import (
	"cmp"
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// After an outage of the council, a venue has many cycles' trades to send, and its members' mandates have room for few. The council
// would reject the rest. So the shards pace each mandate: a cycle takes trades for three quarters of its limits, which leaves room for
// what is carried, and puts off the others. A mandate is paced until a cycle has used under half of that, which shows that its queue is gone.
const (
	// pacedAfter is the shortest run of missed cycles after which mandates are paced.
	pacedAfter = time.Minute
	// firstPacedCycles is how many cycles pace every mandate, since a venue may take a while to come back.
	firstPacedCycles = 3
)

type mandateID struct {
	venue  protocol.Venue
	member protocol.Member
}

// A pace says which mandates are paced.
type pace struct {
	// all is for how many more cycles every mandate is.
	all uint64
	// used has what the open cycle has saved under each mandate that is paced.
	used map[mandateID]protocol.Limits
}

// pacedLimits returns this shard's part of what one cycle takes under a mandate that is paced.
func (s *Shard) pacedLimits(id mandateID) protocol.Limits {
	part := func(limit uint64) uint64 {
		if limit == protocol.NoLimit {
			return math.MaxUint64
		}
		return (limit - limit/4) / uint64(s.net.Shards)
	}
	limits := s.governance.Mandates().Of(id.venue, id.member).Limits
	return protocol.Limits{Cash: part(limits.Cash), Face: part(limits.Face)}
}

// A draw is what a trade takes of a mandate.
type draw struct {
	mandateID
	protocol.Limits
}

func (s *Shard) drawsOf(trade *Row) [2]draw {
	high, face := bits.Mul64(trade.Quantity, s.net.FaceValue(s.net.AssetName(trade.Security)))
	if high > 0 {
		face = math.MaxUint64
	}
	return [2]draw{
		{mandateID: mandateID{venue: trade.Venue, member: trade.Buyer}, Limits: protocol.Limits{Cash: trade.Cash}},
		{mandateID: mandateID{venue: trade.Venue, member: trade.Seller}, Limits: protocol.Limits{Cash: trade.Cash, Face: face}},
	}
}

func plus(a, b protocol.Limits) protocol.Limits {
	return protocol.Limits{Cash: a.Cash + min(b.Cash, math.MaxUint64-a.Cash), Face: a.Face + min(b.Face, math.MaxUint64-a.Face)}
}

func exceeds(a, limits protocol.Limits) bool { return a.Cash > limits.Cash || a.Face > limits.Face }

func (p *pace) any() bool { return p.all > 0 || len(p.used) > 0 }

// aheadOfPace reports whether a venue's trade must wait for the next cycle. A mandate's first trade in a cycle never does.
func (s *Shard) aheadOfPace(trade *Row) bool {
	if !s.pace.any() {
		return false
	}
	draws := s.drawsOf(trade)
	return slices.ContainsFunc(draws[:], func(d draw) bool {
		used := s.pace.used[d.mandateID]
		return used.Cash > 0 && exceeds(plus(used, d.Limits), s.pacedLimits(d.mandateID))
	})
}

// keepPace is called for each trade that is saved.
func (s *Shard) keepPace(trade *Row) {
	p := &s.pace
	if !p.any() || trade.bundledBy() == 0 {
		return
	}
	for _, d := range s.drawsOf(trade) {
		if used, paced := p.used[d.mandateID]; paced || p.all > 0 {
			p.used[d.mandateID] = plus(used, d.Limits)
		}
	}
}

// renewPace is called as the open cycle is closed, and so many with it.
func (s *Shard) renewPace(missed uint64) {
	p := &s.pace
	for id, used := range p.used {
		p.used[id] = protocol.Limits{}
		if !exceeds(plus(used, used), s.pacedLimits(id)) {
			delete(p.used, id)
		}
	}
	p.all -= min(p.all, 1)
	if s.net.HoldsTheMarket() && s.net.Cutoff(s.Open()+missed).Sub(s.net.Cutoff(s.Open())) >= pacedAfter {
		*p = pace{all: firstPacedCycles, used: map[mandateID]protocol.Limits{}}
	}
}

func (p *pace) append(b []byte) []byte {
	return wire.AppendList(wire.AppendUint(b, p.all), slices.SortedFunc(maps.Keys(p.used), mandateID.compare), func(id mandateID, b []byte) []byte {
		return p.used[id].Append(wire.AppendUint(wire.AppendUint(b, id.venue), id.member))
	})
}

func (id mandateID) compare(other mandateID) int {
	return cmp.Or(cmp.Compare(id.venue, other.venue), cmp.Compare(id.member, other.member))
}

func readPace(r *wire.Reader) pace {
	p := pace{all: r.UpTo(firstPacedCycles), used: map[mandateID]protocol.Limits{}}
	var last mandateID
	for range r.Count(4) {
		id := mandateID{
			venue:  protocol.Venue(r.UpTo(protocol.MaxVenues)),
			member: protocol.Member(r.Uint32()),
		}
		r.Require(id.compare(last) > 0)
		p.used[id] = protocol.ReadLimits(r)
		last = id
	}
	return p
}
