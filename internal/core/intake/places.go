package intake

import (
	"math"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// A dated obligation needs a place before it is acknowledged, so that the council never has to reject one for lack of room.
// A shard hears of no outcome. So the obligation holds its place until its last day is over, or until it is cancelled. But see opencount.go.

// placeCounts counts obligations by their venue. Those that members signed are first.
type placeCounts []partyCounts

func (c *placeCounts) of(venue protocol.Venue) *partyCounts {
	if missing := int(venue) + 1 - len(*c); missing > 0 {
		*c = append(*c, make(placeCounts, missing)...)
	}
	return &(*c)[venue]
}

func (c placeCounts) get(venue protocol.Venue) partyCounts {
	if int(venue) >= len(c) {
		return partyCounts{}
	}
	return c[venue]
}

func (c placeCounts) count(venue protocol.Venue, member protocol.Member) int64 {
	if int(venue) >= len(c) {
		return 0
	}
	return c[venue].of(member)
}

func (c *placeCounts) addAll(other placeCounts) {
	for venue := range other {
		c.of(protocol.Venue(venue)).addAll(&other[venue])
	}
}

func (c placeCounts) append(b []byte) []byte {
	return wire.AppendList(b, c, func(counts partyCounts, b []byte) []byte { return wire.AppendList(b, counts.byMember, appendCount) })
}

func readPlaceCounts(r *wire.Reader, net *protocol.Network) placeCounts {
	counts := wire.List(r, 1, readPartyCounts)
	r.Require(len(counts) <= len(net.Venues)+1)
	return counts
}

// An ending is the last day in an obligation's terms, or else its settlement date.
type ending struct {
	date      protocol.Date
	isLastDay bool
}

func endingOf(t protocol.Timing) ending {
	if t.LastDay != 0 {
		return ending{date: t.LastDay, isLastDay: true}
	}
	return ending{date: t.SettlementDate}
}

// A cohort is the obligations of one ending that have been saved since a cycle. They give up their places together.
type cohort struct {
	ending
	since  uint64
	until  protocol.Date // the latest of their last days
	counts placeCounts
}

// places has the cohorts, oldest first, and the sum of their counts.
type places struct {
	cohorts []cohort
	held    placeCounts
	open    openBound
}

// of returns how many places a member holds, and all how many a venue does, or what members have signed.
func (p *places) of(venue protocol.Venue, member protocol.Member) int64 {
	return p.open.lower(p.held.count(venue, member), p.open.held.count(venue, member))
}

func (p *places) all(venue protocol.Venue) int64 {
	return p.open.lower(p.held.get(venue).all, p.open.held.get(venue).all)
}

func (p *places) bundled() (all int64) {
	for venue := 1; venue < len(p.held); venue++ {
		all += p.all(protocol.Venue(venue))
	}
	return all
}

func (p *places) find(e ending) *cohort {
	for i := len(p.cohorts) - 1; i >= 0; i-- {
		if p.cohorts[i].ending == e {
			return &p.cohorts[i]
		}
	}
	return nil
}

func (p *places) sum() {
	p.held = nil
	for _, c := range p.cohorts {
		p.held.addAll(c.counts)
	}
}

// freeBefore gives up the places of the obligations whose last day is before this one.
func (p *places) freeBefore(day protocol.Date) {
	had := len(p.cohorts)
	p.cohorts = slices.DeleteFunc(p.cohorts, func(c cohort) bool { return c.until < day })
	if len(p.cohorts) < had {
		p.sum()
	}
}

func (s *Shard) needsPlace(t protocol.Timing) bool {
	return (t.Dated() || t.CloseMS != 0) && s.net.HoldsTheMarket()
}

// takePlaces is called for each trade that is saved.
func (s *Shard) takePlaces(trade *Row) {
	if !s.needsPlace(trade.Timing) {
		return
	}
	if trade.Timing.Dated() {
		s.takePlacesUntil(trade.Timing, trade, trade.changeableParts())
	}
	if trade.Timing.CloseMS != 0 { // The council counts a close also while it waits, so it is as if that were due at once.
		s.takePlacesUntil(protocol.Timing{LastDay: trade.Timing.OfPart(1).LastDay}, trade, 1)
	}
}

// takePlacesUntil takes those of some of a trade's obligations, which have these dates.
func (s *Shard) takePlacesUntil(t protocol.Timing, trade *Row, parts int) {
	s.eachPlaceCount(t, trade.Venue, func(counts *partyCounts) { counts.add(trade.Buyer, trade.Seller, int64(parts)) })
}

// eachPlaceCount visits the counts to which new obligations with these dates must be added.
func (s *Shard) eachPlaceCount(t protocol.Timing, venue protocol.Venue, add func(*partyCounts)) {
	p, today := &s.places, s.net.Day(s.Open())
	if s.net.FreesSettledPlaces() {
		p.open.begin(p.cohorts, s.Open())
		add(p.open.groupFor(t.SettlementDate, s.Open(), today).counts.of(venue))
		add(p.open.held.of(venue))
	}
	c := p.find(endingOf(t))
	if c == nil {
		p.cohorts = append(p.cohorts, cohort{ending: endingOf(t), since: s.Open()})
		c = &p.cohorts[len(p.cohorts)-1]
	}
	c.until = max(c.until, s.net.LastDayOf(t, today))
	add(c.counts.of(venue))
	add(p.held.of(venue))
}

// freePlaces is called for each trade that is cancelled, with its first cycle.
func (s *Shard) freePlaces(trade *Row, first uint64) {
	if c := s.places.find(endingOf(trade.Timing)); c != nil && c.since <= first {
		parts := int64(trade.changeableParts())
		c.counts.of(trade.Venue).add(trade.Buyer, trade.Seller, -parts)
		s.places.held.of(trade.Venue).add(trade.Buyer, trade.Seller, -parts)
	}
}

// placesLeft returns how many more obligations of this timing a buyer and a seller may each have with the other, from a venue or from none.
func (s *Shard) placesLeft(t protocol.Timing, venue protocol.Venue, buyer, seller protocol.Member) [2]int64 {
	if !s.needsPlace(t) {
		return [2]int64{math.MaxInt64, math.MaxInt64}
	}
	buyers, sellers := s.firmPlaces(venue, buyer), s.firmPlaces(venue, seller)
	limit := s.partOf(s.net.DatedLimit)
	var inTotal int64
	if venue == 0 {
		p := s.net.Portions(s.net.DatedTotal, s.net.Shards)
		inTotal = max(p.Room(s.places.all(0), buyer, buyers), p.Room(s.places.all(0), seller, sellers))
	} else {
		inTotal = s.venuePlacesLeft(venue)
	}
	times := timesCounted(s.net.Firm(buyer), s.net.Firm(seller))
	return [2]int64{min(limit-buyers, inTotal) / times, min(limit-sellers, inTotal) / times}
}

// firmPlaces returns how many places a member's firm holds. They are kept by member, so they follow an account to its next owner.
func (s *Shard) firmPlaces(venue protocol.Venue, member protocol.Member) int64 {
	return s.net.SumOverFirm(member, func(m protocol.Member) int64 { return s.places.of(venue, m) })
}

// mostPlaces returns no less than any firm's places, if that is within the largest trade of the limit.
func (s *Shard) mostPlaces(venue protocol.Venue, limit int64) int64 {
	most := s.places.open.lower(s.places.held.get(venue).most, s.places.open.held.get(venue).most)
	if s.net.Firms() == len(s.net.Members) || most*(1+protocol.MaxClientAccounts)+largestCount(s.net) <= limit {
		return most
	}
	for m := range protocol.Member(len(s.net.Members)) {
		if len(s.net.AccountsOf(m)) > 0 {
			most = max(most, s.firmPlaces(venue, m))
		}
	}
	return most
}

func (s *Shard) venuePlacesLeft(venue protocol.Venue) int64 {
	own := s.places.all(venue)
	total := protocol.Divide(s.net.DatedTotal, len(s.net.Venues), s.net.Shards)
	return min(s.partOf(s.net.VenueDatedLimit(venue))-own, total.Room(s.places.bundled(), own))
}

// lacksPlaces reports whether a new trade must wait until places are given up.
func (s *Shard) lacksPlaces(trade *Row) bool {
	left := s.placesLeft(trade.Timing, trade.Venue, trade.Buyer, trade.Seller)
	return min(left[0], left[1]) < trade.placesNeeded()
}

// placesRunShort reports whether some dated trade of the largest shape may lack places.
func (s *Shard) placesRunShort() bool {
	for i, held := range s.places.held {
		inTotal := s.net.Portions(s.net.DatedTotal, s.net.Shards).Common - s.places.all(0)
		if i > 0 {
			inTotal = s.venuePlacesLeft(protocol.Venue(i))
		}
		limit := s.partOf(s.net.DatedLimit)
		if held.all > 0 && min(limit-s.mostPlaces(protocol.Venue(i), limit), inTotal) < largestCount(s.net) {
			return true
		}
	}
	return false
}

func (p *places) append(b []byte) []byte {
	return wire.AppendList(b, p.cohorts, func(c cohort, b []byte) []byte {
		b = wire.AppendUint(wire.AppendUint(wire.AppendBool(wire.AppendUint(b, c.date), c.isLastDay), c.since), c.until)
		return c.counts.append(b)
	})
}

func readPlaces(r *wire.Reader, net *protocol.Network) (p places) {
	p.cohorts = wire.List(r, 5, func(r *wire.Reader) (c cohort) {
		c.date = protocol.Date(r.Uint32())
		c.isLastDay = r.Bool()
		c.since = r.Uint()
		c.until = protocol.Date(r.Uint32())
		c.counts = readPlaceCounts(r, net)
		return c
	})
	p.sum()
	return p
}
