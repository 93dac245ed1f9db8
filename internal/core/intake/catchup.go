package intake

import (
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// maxMissed is a day of five-minute cycles.
const maxMissed = 288

// A catchUp is the room that missed cycles have handed on. A cycle is missed if one cut both opens and closes it, as after an
// outage of the council. Members have queued its trades, and the ordinary limits would take as long again to let those in.
type catchUp struct {
	// cycles is how many times its limit each member may have in addition, and rows is how many members and venues may have together.
	cycles, rows int64
	// spare is more rows, for members alone. A pair may take only half of what is left of them, and each member has a portion.
	spare int64
	// withheld is the spare that one book could not hold beside the rows. It is handed on after so many more cuts, when those have had their tries.
	withheld, withheldFor int64
	// venues has the same as cycles for each venue. Their limits differ, so a small one's queue must not spend the others' room.
	venues []int64
	// heaviest is the largest weight of any member, while there are rows.
	heaviest int64
	// upTo is the last cycle that an outage has shown to be overdue. Those after the open one have handed on their room.
	upTo uint64
	// doubtUntilMS is the cut-off that the last outage named, from a change of the schedule until the next cut or outage. It may have come.
	doubtUntilMS int64
}

func (c *catchUp) cyclesOf(venue protocol.Venue) int64 {
	if venue == 0 || int(venue) > len(c.venues) {
		return 0
	}
	return c.venues[venue-1]
}

// commonIntake returns this shard's part of the half of a cycle's total that goes to whoever comes.
func (s *Shard) commonIntake() int64 { return s.net.ObligationTotal / 2 / int64(s.net.Shards) }

// handedOn returns the rows that are left for the members if the venues have saved so many in the open cycle, or the other way round.
func (s *Shard) handedOn(others int64) int64 {
	if s.catchUp.rows == 0 {
		return 0
	}
	return max(0, s.catchUp.rows-max(0, others-s.commonIntake()))
}

// handedOn is the rows that the members may have in the open cycle, beyond the total. The largest member may be a party to
// half of all trades, so the heaviest may have half, and the others less by their weights. A trade needs the share of one party.
type handedOn struct {
	rows, spare, most, least, heaviest int64
	net                                *protocol.Network
}

func (s *Shard) handedOnToMembers() handedOn {
	rows, spare := s.handedOn(s.usage.bundled), s.catchUp.spare
	if rows+spare == 0 {
		return handedOn{}
	}
	return handedOn{rows: rows, spare: spare, most: s.commonIntake() + max(rows, spare)/2, least: s.commonIntake() / 8, heaviest: s.catchUp.heaviest, net: s.net}
}

func (h *handedOn) shareOf(member protocol.Member) int64 {
	return max(h.least, h.most*h.net.Weight(member)/h.heaviest)
}

// spareRoom returns how many more rows two members may have for the spare's sake, if the total has so many in common.
func (h *handedOn) spareRoom(used *partyCounts, buyer, seller protocol.Member, common int64) int64 {
	halving := (common + h.rows + h.spare - h.spare/4 - used.all - min(used.of(buyer), used.of(seller))) / 2
	portions := h.net.Portions(h.spare/2, 1)
	return max(halving, portions.Of(buyer)-used.of(buyer), portions.Of(seller)-used.of(seller))
}

// addSpare adds so many missed cycles' rows to what is left of the spare.
func (s *Shard) addSpare(left, gained int64) {
	if shards := int64(s.net.Shards); s.net.KeepsSpareRoom() {
		c, most := &s.catchUp, s.net.CatchUpTotal()/shards
		left += gained * s.commonIntake()
		c.spare = min(left, max(0, most-c.rows))
		c.withheld = min(c.withheld+left-c.spare, most)
	}
	if gained > 0 && s.catchUp.withheld > 0 {
		s.catchUp.withheldFor = int64(s.net.CarryCycles) + 1
	}
}

// awaitSpare is called at a cut that hands nothing on. It takes whether the cycle has used any room that was.
func (s *Shard) awaitSpare(used bool) {
	c := &s.catchUp
	if c.withheld == 0 {
		return
	}
	if used {
		c.withheldFor = int64(s.net.CarryCycles) + 1
	}
	c.withheldFor--
	if c.withheldFor > 0 {
		return
	}
	s.addSpare(c.spare+c.withheld, 0)
	c.cycles = max(c.cycles, c.spare/max(1, s.commonIntake()))
	c.withheld = 0
}

func (c *catchUp) weigh(net *protocol.Network) {
	c.heaviest = 1
	for member := 0; c.rows+c.spare > 0 && member < len(net.Members); member++ {
		c.heaviest = max(c.heaviest, net.Weight(protocol.Member(member)))
	}
}

// missedUpTo returns how many cycles hand on their room at a cut.
func (s *Shard) missedUpTo(cycle uint64) uint64 {
	if cycle < s.catchUp.upTo {
		return 1 // The next cut is overdue too, so this one lets no room lapse.
	}
	return cycle - max(s.Open(), s.catchUp.upTo)
}

// handOn takes from the room what the open cycle has used of it, and adds that of the cycles which are closed with it.
// Room that nobody uses lapses, by one cycle's at each cut.
func (s *Shard) handOn(missed uint64) {
	if !s.net.HoldsTheMarket() {
		return
	}
	c := &s.catchUp
	gained, used := int64(min(missed, maxMissed)), c.rows+c.spare > 0 && max(s.usage.signed.all, s.usage.bundled) > s.commonIntake()
	after := func(cycles, drawn, limit int64) int64 {
		return min(max(0, cycles-max(1, (drawn-1)/limit))+gained, maxMissed)
	}
	c.cycles = after(c.cycles, max(s.usage.signed.most, s.matching.mostWritten), s.partOf(s.net.ObligationLimit))
	most, venues := c.cycles, make([]int64, len(s.net.Venues))
	for i := range venues {
		venue := protocol.Venue(i + 1)
		venues[i] = after(c.cyclesOf(venue), s.usage.byVenue[venue], s.venuePart(venue))
		most = max(most, venues[i])
	}
	c.venues = venues
	left := s.handedOn(s.usage.bundled) - max(0, s.usage.signed.all-s.commonIntake())
	c.rows = min(max(0, left)+gained*s.commonIntake(), most*s.commonIntake(), s.net.CatchUpTotal()/int64(s.net.Shards))
	s.addSpare(max(0, c.spare+min(0, left)), gained)
	c.spare = min(c.spare, c.cycles*s.commonIntake())
	if gained == 0 {
		s.awaitSpare(used)
	}
	c.weigh(s.net)
}

// takeAway has the cycles up to one of an outage hand on their room at once, since their cut may wait for what they missed.
func (s *Shard) takeAway(e machine.Entry) {
	if e.Claim.Number <= s.present() || !s.net.MeasuresOutages() || !s.governance.Current(e.Claim) {
		e.Ignore()
		return
	}
	s.catchUp.doubtUntilMS = 0
	s.reach(e.Claim.Number)
}

// reach makes a later cycle the present one.
func (s *Shard) reach(present uint64) {
	c := &s.catchUp
	had := max(c.upTo, s.Open())
	c.upTo = present - 1
	if c.upTo == had {
		return
	}
	gained := int64(min(c.upTo-had, maxMissed))
	if had == s.Open() {
		gained++ // The cut takes one back.
	}
	c.cycles = min(c.cycles+gained, maxMissed)
	venues := make([]int64, len(s.net.Venues))
	for i := range venues {
		venues[i] = min(c.cyclesOf(protocol.Venue(i+1))+gained, maxMissed)
	}
	c.venues = venues
	c.rows = min(c.rows+gained*s.commonIntake(), s.net.CatchUpTotal()/int64(s.net.Shards))
	s.addSpare(c.spare, gained)
	c.weigh(s.net)
}

// A room is all that a shard counts against the limits from one cycle to the next.
type room struct {
	catchUp catchUp
	places  places
	queues  queueRoom
}

// appendRoom adds to a snapshot, from the version that has these counts on.
func (s *Shard) appendRoom(b []byte) []byte {
	if !s.net.HoldsTheMarket() {
		return b
	}
	b = wire.AppendList(wire.AppendInt(wire.AppendInt(b, s.catchUp.cycles), s.catchUp.rows), s.catchUp.venues, appendCount)
	b = s.places.append(b)
	if s.net.MeasuresOutages() {
		b = wire.AppendUint(s.queues.append(b), s.catchUp.upTo)
		b = s.places.open.append(wire.AppendInt(wire.AppendInt(wire.AppendInt(b, s.catchUp.spare), s.catchUp.withheld), s.catchUp.withheldFor))
	}
	if s.net.TimesOutages() {
		b = wire.AppendInt(b, s.catchUp.doubtUntilMS)
	}
	return b
}

func readRoom(r *wire.Reader, net *protocol.Network) (counts room) {
	if net.HoldsTheMarket() {
		counts.catchUp.cycles = r.Int()
		counts.catchUp.rows = r.Int()
		counts.catchUp.venues = wire.List(r, 1, (*wire.Reader).Int)
		counts.places = readPlaces(r, net)
	}
	if net.MeasuresOutages() {
		counts.queues = readQueueRoom(r)
		counts.catchUp.upTo = r.Uint()
		counts.catchUp.spare = r.Int()
		counts.catchUp.withheld = r.Int()
		counts.catchUp.withheldFor = r.Int()
		counts.places.open = readOpenBound(r, net)
	}
	if net.TimesOutages() {
		counts.catchUp.doubtUntilMS = r.Int()
	}
	counts.catchUp.weigh(net)
	return counts
}
