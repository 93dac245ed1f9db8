package intake

import (
	"math"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// A usage counts, for each member, the obligations of the open cycle to which it is a party.
// The council must hold a whole cycle in memory, so no two members may make one as large as they like.
type usage struct {
	byMember []int64
	most     int64 // the highest of those counts
	// byVenue counts those that came in each venue's bundles, which are in no member's count.
	byVenue [protocol.MaxVenues + 1]int64
}

func (u *usage) add(bundledBy protocol.Venue, terms netting.Obligation) {
	if bundledBy != 0 {
		u.byVenue[bundledBy]++
		return
	}
	for _, member := range [...]protocol.Member{terms.Buyer, terms.Seller} {
		if missing := int(member) + 1 - len(u.byMember); missing > 0 {
			u.byMember = append(u.byMember, make([]int64, missing)...)
		}
		u.byMember[member]++
		u.most = max(u.most, u.byMember[member])
	}
}

func (u *usage) append(b []byte) []byte {
	venues := u.byVenue[:]
	for len(venues) > 0 && venues[len(venues)-1] == 0 {
		venues = venues[:len(venues)-1]
	}
	appendCount := func(count int64, b []byte) []byte { return wire.AppendInt(b, count) }
	return wire.AppendList(wire.AppendList(b, u.byMember, appendCount), venues, appendCount)
}

func readUsage(r *wire.Reader) usage {
	u := usage{byMember: wire.List(r, 1, (*wire.Reader).Int)}
	venues := wire.List(r, 1, (*wire.Reader).Int)
	r.Require(len(venues) == 0 || len(venues) <= len(u.byVenue) && venues[len(venues)-1] != 0)
	copy(u.byVenue[:], venues)
	for _, count := range u.byMember {
		u.most = max(u.most, count)
	}
	return u
}

func (u *usage) of(member protocol.Member) int64 {
	if int(member) >= len(u.byMember) {
		return 0
	}
	return u.byMember[member]
}

// limit returns this shard's part of each member's limit. Shards share nothing, so each gets an equal part.
func (s *Shard) limit() int64 {
	shards := int64(s.net.Shards)
	return (s.net.ObligationLimit + shards - 1) / shards
}

// overLimit reports whether a trade would take either party over its limit in the open cycle. Two
// members that have used nothing may always make one trade, or else a shape above the limit would wait for ever.
func (s *Shard) overLimit(row *Row) bool {
	used := max(s.usage.of(row.Buyer), s.usage.of(row.Seller))
	return used > 0 && used+int64(row.PartCount()) > s.limit()
}

// LimitReached reports whether some member or venue is so near its limit in the open cycle that a trade of the largest shape is over it.
func (s *Shard) LimitReached() bool {
	return s.usage.most > 0 && s.usage.most+protocol.MaxParts > s.limit() || s.venueLimitReached() || s.matching.mostWritten >= s.limit()
}

// Headroom returns how many more obligations the buyer and the seller of a row may each be party to in the
// open cycle. The limit does not apply to the cancellation of an obligation that is saved. For a venue's
// trade, both numbers are the venue's own headroom, and for a side both are the least that its sender has under any limit.
func (s *Shard) Headroom(o *protocol.Obligation) [2]int64 {
	if o.Side.Modify {
		sender, _ := s.net.Member(o.Name(o.Side.From))
		room := s.modificationsLeft(sender) / protocol.MaxParts // The row does not say how many parts its trade has.
		return [2]int64{room, room}
	}
	if o.OneSided() && !o.Cancel {
		room := s.sideHeadroom(o)
		return [2]int64{room, room}
	}
	if o.Cancel {
		if _, saved := s.Find(&o.Identity); saved {
			return [2]int64{math.MaxInt64, math.MaxInt64}
		}
	}
	if venue, listed := s.net.Venue(o.Venue); listed && o.FromVenue() {
		return [2]int64{s.venueHeadroom(venue), s.venueHeadroom(venue)}
	}
	terms := TermsOf(s.net, o)
	return [2]int64{s.limit() - s.usage.of(terms.Buyer), s.limit() - s.usage.of(terms.Seller)}
}

func (s *Shard) sideHeadroom(o *protocol.Obligation) int64 {
	row, known := RowOf(s.net, o)
	if !known {
		return 0
	}
	// A side that would save anything now has room for itself, even if that is only because it completes a pair or ends a side.
	room := min(s.writesLeft(&row), s.limit()-max(s.usage.of(row.Buyer), s.usage.of(row.Seller)), int64(s.matching.unmatched.room(&row)))
	return max(room, int64(2*row.PartCount()))
}

// Preview says what would happen if a checked row were ordered now: the reason that it would be given, and
// whether it would save anything. It changes nothing. The row is signed by the keys of a configuration version.
func (s *Shard) Preview(o *protocol.Obligation, signedIn uint32) (reason protocol.Reason, saves bool) {
	if signedIn > s.net.ConfigVersion {
		return protocol.OK, true // This shard may not know the row's names yet.
	}
	row, known := RowOf(s.net, o)
	if !known {
		return protocol.OK, true // The row was checked in a later configuration version, by keys of this one.
	}
	earliest, latest := s.net.Window(s.closed + 1)
	if row.OneSided() {
		ruling := s.judgeOneSided(&row, signedIn, earliest, latest)
		return ruling.answer.Reason, ruling.effect != noEffect
	}
	earlier := s.searchFor(&row)
	answer, isNew := s.judge(&row, &earlier, signedIn, earliest, latest)
	if isNew || !o.Cancel || answer.Reason != protocol.OK {
		return answer.Reason, isNew
	}
	answer, isNew = s.judgeCancellation(s.refOf(&earlier.trade), &row, signedIn)
	return answer.Reason, isNew
}
