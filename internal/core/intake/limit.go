package intake

import (
	"math"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// partyCounts has, for each member, to how many of some obligations it is a party.
type partyCounts struct {
	byMember []int64
	most     int64 // no count is higher
	all      int64 // the obligations
}

func (c *partyCounts) add(buyer, seller protocol.Member, obligations int64) {
	for _, member := range [...]protocol.Member{buyer, seller} {
		if missing := int(member) + 1 - len(c.byMember); missing > 0 {
			c.byMember = append(c.byMember, make([]int64, missing)...)
		}
		c.byMember[member] += obligations
		c.most = max(c.most, c.byMember[member])
	}
	c.all += obligations
}

func (c *partyCounts) addAll(other *partyCounts) {
	c.byMember = append(c.byMember, make([]int64, max(0, len(other.byMember)-len(c.byMember)))...)
	for member, count := range other.byMember {
		c.byMember[member] += count
		c.most = max(c.most, c.byMember[member])
	}
	c.all += other.all
}

func (c *partyCounts) of(member protocol.Member) int64 {
	if int(member) >= len(c.byMember) {
		return 0
	}
	return c.byMember[member]
}

func appendCount(count int64, b []byte) []byte { return wire.AppendInt(b, count) }

func readPartyCounts(r *wire.Reader) partyCounts {
	c := partyCounts{byMember: wire.List(r, 1, (*wire.Reader).Int)}
	for _, count := range c.byMember {
		c.most = max(c.most, count)
		c.all += count
	}
	c.all /= 2 // Each has two parties.
	return c
}

// A quota is a shard's part of a limit for each firm, and of a total. Owners change only at a cut, so a cycle's counts are kept by firm.
type quota struct {
	net   *protocol.Network
	limit int64
	total protocol.Division
	// handedOn is more for whoever comes, within each member's share of it.
	handedOn handedOn
}

// room returns how many more obligations between two firms the total has room for.
func (q *quota) room(used *partyCounts, buyer, seller protocol.Member) int64 {
	room := q.total.Room(used.all, min(used.of(buyer), used.of(seller)))
	if h := &q.handedOn; h.rows+h.spare > 0 {
		own := max(h.shareOf(buyer)-used.of(buyer), h.shareOf(seller)-used.of(seller))
		more := q.total.Plus(h.rows).Room(used.all, min(used.of(buyer), used.of(seller)))
		if h.spare > 0 {
			more = max(more, h.spareRoom(used, buyer, seller, q.total.Common))
		}
		return max(room, min(own, more))
	}
	return room
}

// partOf divides a limit. Shards share nothing, so each gets an equal part.
func (s *Shard) partOf(limit int64) int64 {
	shards := int64(s.net.Shards)
	return (limit + shards - 1) / shards
}

// headroom returns how many more obligations with each other a buyer and a seller may each be party to.
func (q quota) headroom(used *partyCounts, buyer, seller protocol.Member) [2]int64 {
	buyer = q.net.Firm(buyer)
	seller = q.net.Firm(seller)
	inTotal, times := q.room(used, buyer, seller), timesCounted(buyer, seller)
	return [2]int64{min(q.limit-used.of(buyer), inTotal) / times, min(q.limit-used.of(seller), inTotal) / times}
}

// timesCounted returns how much an obligation between two firms adds to the count of each. A firm that trades with its own account is both parties.
func timesCounted(buyer, seller protocol.Member) int64 {
	if buyer == seller {
		return 2
	}
	return 1
}

// refuses reports whether a trade would take either party over its limit, or has no room in the total. For
// members that have used nothing, one trade is over neither, or else a large shape would wait for ever.
func (q quota) refuses(used *partyCounts, trade *Row) bool {
	buyer, seller := q.net.Firm(trade.Buyer), q.net.Firm(trade.Seller)
	parts := int64(trade.PartCount()) * timesCounted(buyer, seller)
	least, most := min(used.of(buyer), used.of(seller)), max(used.of(buyer), used.of(seller))
	return most > 0 && most+parts > q.limit || least > 0 && parts > q.room(used, buyer, seller)
}

// reached reports whether some trade of the largest shape may be refused.
func (q quota) reached(used *partyCounts) bool {
	room := max(q.total.Room(used.all, used.most), min(q.handedOn.least-used.most, q.total.Plus(q.handedOn.rows).Room(used.all, used.most)))
	return used.most > 0 && (used.most+largestCount(q.net) > q.limit || largestCount(q.net) > room)
}

// largestCount returns the most that one trade can add to a firm's count.
func largestCount(net *protocol.Network) int64 {
	if net.Firms() < len(net.Members) {
		return 2 * protocol.MaxParts
	}
	return protocol.MaxParts
}

// A usage counts what the open cycle has. The council must hold a whole cycle in
// memory, so neither two members nor all of them may make one as large as they like.
type usage struct {
	// signed has the new obligations that members have signed.
	signed partyCounts
	// byVenue counts those that came in each venue's bundles, which are in no member's count, and bundled is their sum.
	byVenue [protocol.MaxVenues + 1]int64
	bundled int64
	// cancelled has the cancellations of earlier cycles' obligations. The cycle's own are counted as new already.
	cancelled partyCounts
}

func (u *usage) add(net *protocol.Network, bundledBy protocol.Venue, terms netting.Obligation) {
	if bundledBy == 0 {
		u.signed.add(net.Firm(terms.Buyer), net.Firm(terms.Seller), 1)
		return
	}
	u.byVenue[bundledBy]++
	u.bundled++
}

func (u *usage) append(b []byte) []byte {
	venues := u.byVenue[:]
	for len(venues) > 0 && venues[len(venues)-1] == 0 {
		venues = venues[:len(venues)-1]
	}
	b = wire.AppendList(wire.AppendList(b, u.signed.byMember, appendCount), u.cancelled.byMember, appendCount)
	return wire.AppendList(b, venues, appendCount)
}

func readUsage(r *wire.Reader) usage {
	u := usage{
		signed:    readPartyCounts(r),
		cancelled: readPartyCounts(r),
	}
	venues := wire.List(r, 1, (*wire.Reader).Int)
	r.Require(len(venues) == 0 || len(venues) <= len(u.byVenue) && venues[len(venues)-1] != 0)
	copy(u.byVenue[:], venues)
	for _, count := range venues {
		u.bundled += count
	}
	return u
}

func (s *Shard) obligationQuota() quota {
	return quota{net: s.net, limit: s.limit(), total: s.net.IntakeShares(), handedOn: s.handedOnToMembers()}
}

func (s *Shard) cancellationQuota() quota {
	return quota{net: s.net, limit: s.partOf(s.net.CancellationLimit()), total: protocol.Divide(s.net.ChangeTotal(), s.net.Firms(), s.net.Shards)}
}

// limit returns this shard's part of each member's limit of new obligations.
func (s *Shard) limit() int64 { return s.partOf(s.net.ObligationLimit) * (1 + s.catchUp.cycles) }

// overLimit reports whether a new trade must wait for the next cycle.
func (s *Shard) overLimit(row *Row) bool { return s.obligationQuota().refuses(&s.usage.signed, row) }

// overCancellationLimit reports whether the cancellation of a trade that is saved at a position must wait for the next
// cycle. Cancellations have a count of their own, so a member that can save no more can still cancel.
func (s *Shard) overCancellationLimit(ref Ref, trade *Row) bool {
	return ref.Cycle < s.Open() && s.cancellationQuota().refuses(&s.usage.cancelled, trade)
}

// LimitReached reports whether some member or venue is so near a limit or a total in the open cycle that a trade of the largest shape is over it.
func (s *Shard) LimitReached() bool {
	return s.obligationQuota().reached(&s.usage.signed) || s.cancellationQuota().reached(&s.usage.cancelled) ||
		s.venueLimitReached() || s.placesRunShort() || s.matching.mostWritten >= s.limit()
}

// Headroom returns how many more obligations the buyer and the seller of a row may each be party to in the
// open cycle, or how many more they may cancel if the row cancels one that is saved. For a venue's
// trade, both numbers are the venue's own headroom, and for a side both are the least that its sender has under any limit.
func (s *Shard) Headroom(o *protocol.Obligation) [2]int64 {
	terms := TermsOf(s.net, o)
	switch o.RowKind() {
	case protocol.ProvisoRow:
		row, _ := RowOf(s.net, o)
		return [2]int64{s.roomAhead(&row), s.roomAhead(&row)}
	case protocol.ModificationRow:
		sender, _ := s.net.Member(o.Name(o.Side.From))
		room := s.modificationsLeft(sender) / protocol.MaxParts // The row does not say how many parts its trade has.
		return [2]int64{room, room}
	case protocol.SideRow, protocol.WithdrawalRow:
		room := s.sideHeadroom(o)
		return [2]int64{room, room}
	case protocol.CancellationRow, protocol.CancellationRequestRow:
		switch ref, saved := s.Find(&o.Identity); {
		case saved && ref.Cycle < s.Open():
			return s.cancellationQuota().headroom(&s.usage.cancelled, terms.Buyer, terms.Seller)
		case saved:
			return [2]int64{math.MaxInt64, math.MaxInt64}
		}
	case protocol.TradeRow:
	}
	inCycle := s.obligationQuota().headroom(&s.usage.signed, terms.Buyer, terms.Seller)
	venue, listed := s.net.Venue(o.Venue)
	if listed && o.FromVenue() {
		inCycle = [2]int64{s.venueHeadroom(venue), s.venueHeadroom(venue)}
	}
	left := s.placesLeft(o.Timing, venue, terms.Buyer, terms.Seller)
	return [2]int64{min(inCycle[0], left[0]), min(inCycle[1], left[1])}
}

func (s *Shard) sideHeadroom(o *protocol.Obligation) int64 {
	row, known := RowOf(s.net, o)
	if !known {
		return 0
	}
	// A side that would save anything now has room for itself, even if that is only because it completes a pair or ends a side.
	parties := s.obligationQuota().headroom(&s.usage.signed, row.Buyer, row.Seller)
	room := min(s.writesLeft(&row), parties[0], parties[1], s.sideRoom(&row))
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
		ruling := s.judgeOneSided(&row, trailOf(&row), signedIn, earliest, latest)
		return ruling.answer.Reason, ruling.effect != noEffect
	}
	earlier := s.searchFor(&row)
	answer, isNew := s.judge(&row, &earlier, signedIn, earliest, latest)
	if isNew || row.Kind != protocol.CancellationRow || answer.Reason != protocol.OK {
		return answer.Reason, isNew
	}
	answer, isNew = s.judgeSignedCancellation(s.refOf(&earlier.trade), &row, signedIn)
	return answer.Reason, isNew
}
