package council

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// A cycle is late if the log ordered its cut before the commit of the cycle before, or the next cut before its own last
// attempt. One of the two then became final only after five clocks had reached the cut-off that follows it. Such cycles come
// back to back after an outage, with no time to fund between them, so they spare what fails: it keeps the tries that it had.
//
// An obligation that has been spared holds a place until it ends. The places are divided like any total, and each is charged
// to the party at fault. So lateness adds at most obligation_total to the book, and as many from venues. An obligation
// that finds no place uses up a try, as in any other cycle.

// A network whose cycles are too short for it is late for good, and must still give every obligation its outcome. Its cycles
// do not come back to back: cut-offs keep falling between their commits. So each late commit adds to a score if a cut has come since
// the last, and takes from it if none has. While the score is full, late cycles count like any other.
// From version 4 the score is cleared whenever the backlog is the shortest yet, so a network that is catching up uses up no tries.
const (
	fullSlowness = 24
	// outageCuts is how many overdue cuts authorities order at once. So many between two commits show an outage, and not a slow cycle.
	outageCuts = intake.CutsAtOnce
	// maxGrowth is how much of its growth a backlog must lose, at most, to count as the shortest yet.
	maxGrowth = 8
)

// A pace is how the commits have kept up with the cuts.
type pace struct {
	closedAtCommit uint64 // the last cycle that had been cut at the last commit
	slowness       int
	// growth is by how many cycles the backlog is longer than its shortest.
	growth int
}

// overdue reports whether the log has shown the oldest cycle without a commit to be late.
func (c *Council) overdue() bool { return c.pace.closedAtCommit > c.settled || c.closed > c.settled+1 }

// late reports whether that cycle spares what fails in it.
func (c *Council) late() bool {
	return c.rules.SparesLateCycles() && c.overdue() && c.pace.slowness < fullSlowness
}

// keepPace is called as that cycle is committed.
func (c *Council) keepPace() {
	if !c.net.KeepsPace() {
		return
	}
	switch cuts := c.closed - c.pace.closedAtCommit; {
	case !c.overdue():
		c.pace.slowness = 0
	case cuts == 0 || cuts >= outageCuts:
		c.pace.slowness = max(0, c.pace.slowness-1)
	default:
		c.pace.slowness = min(c.pace.slowness+2*int(min(cuts, 2))-1, fullSlowness)
	}
	if c.net.SparesShrinkingBacklogs() {
		c.followBacklog()
	}
	c.pace.closedAtCommit = c.closed
}

// followBacklog clears the score if the commit leaves the shortest backlog yet. What an outage adds to a backlog is not growth.
func (c *Council) followBacklog() {
	p := &c.pace
	cuts := c.closed - p.closedAtCommit
	if cuts >= outageCuts || c.away.last > p.closedAtCommit {
		cuts = min(cuts, 1)
	}
	p.growth = min(p.growth+int(cuts)-1, maxGrowth)
	if p.growth < 0 || !c.overdue() {
		p.growth = 0
		p.slowness = 0
	}
}

func lateKey(cycle uint64) []byte { return binary.BigEndian.AppendUint64([]byte{keyLate}, cycle) }

// carrying says how long an attempt lets undated obligations be carried.
type carrying struct {
	cycles uint64
	spared []sparing // by position
	// crowded says that it would have spared more, if there had been places.
	crowded bool
	// swept has the dated ones that it settles without a turn.
	swept sweptSet
}

// A sparing names an obligation that an attempt spares, and the party to which its place is charged.
type sparing struct {
	position uint32
	charged  protocol.Party
}

// carrying returns that of the last attempt.
func (c *Council) carrying() carrying { return c.carryingIf(c.settling.disturbed) }

// carryingIf returns that of the last attempt, had it taken its cycle for disturbed or not.
func (c *Council) carryingIf(disturbed bool) carrying {
	s := c.settling
	carry := carrying{cycles: uint64(c.rules.CarryCycles), swept: s.sweep.settled}
	from := c.sparesFrom(disturbed)
	if awaiting := c.due().queues().Awaiting(s.fit.Excluded, c.due().held, c.due().struck); from != sparesNone || len(awaiting) > 0 {
		carry.spared, carry.crowded = c.due().spare(s.fit.Excluded, awaiting, from, protocol.Divide(c.rules.ObligationTotal, len(c.rules.Members), 1))
	}
	return carry
}

// sparesNone is after any obligation's first cycle.
const sparesNone = math.MaxUint64

// sparesFrom returns the first cycle whose obligations the last attempt spares.
func (c *Council) sparesFrom(disturbed bool) uint64 {
	switch {
	case c.settling.late:
		return 0
	case disturbed && c.rules.Reprieves():
		return c.away.reprieves.reach()
	}
	return sparesNone
}

// apply brings the note of the obligation at a position up to date.
func (c carrying) apply(n *note, position int) {
	if i, found := slices.BinarySearchFunc(c.spared, uint32(position), func(s sparing, position uint32) int {
		return cmp.Compare(s.position, position)
	}); found {
		n.spared++
		n.charged = c.spared[i].charged
	}
}

// places counts the spared obligations that members have signed, or those that venues have sent.
type places struct {
	all      int64
	byMember map[protocol.Member]int64
}

func (p *places) take(member protocol.Member) {
	if p.byMember == nil {
		p.byMember = map[protocol.Member]int64{}
	}
	p.all++
	p.byMember[member]++
}

func partyTo(terms netting.Obligation, party protocol.Party) protocol.Member {
	if party == protocol.SellerParty {
		return terms.Seller
	}
	return terms.Buyer
}

// eachUndatedFailure visits, oldest first, the undated obligations that are short or held, and says who is at fault.
// Both parties are if netting's budget left the obligation out.
func (d *due) eachUndatedFailure(shortfalls []netting.Shortfall, visit func(position int, n *note, terms netting.Obligation, atFault protocol.Party)) {
	var n note
	for held := d.held; len(shortfalls)+len(held) > 0; {
		var short netting.Shortfall
		if len(held) == 0 || len(shortfalls) > 0 && shortfalls[0].Index < int(held[0]) {
			short = shortfalls[0]
			shortfalls = shortfalls[1:]
		} else {
			short.Index = int(held[0])
			held = held[1:]
		}
		n = d.noteAt(short.Index)
		if n.dated() {
			continue
		}
		terms, atFault := d.rows.Terms(short.Index), protocol.BuyerParty
		switch {
		case short.ShortfallAmount == 0:
			atFault = cmp.Or(n.heldBy, protocol.BothParties)
		case short.Account.Member() == terms.Seller:
			atFault = protocol.SellerParty
		}
		visit(short.Index, &n, terms, atFault)
	}
}

// spare chooses what a cycle spares, of those at some sorted positions, and then of all others from some first cycle on. It takes
// all that have a place already, and the others oldest first while there is room. So lateness only ever adds to what is spared.
func (d *due) spare(shortfalls []netting.Shortfall, first []uint32, from uint64, room protocol.Division) (spared []sparing, crowded bool) {
	var signed, bundled places
	placesOf := func(position int) *places {
		if d.venueAt(position) != 0 {
			return &bundled
		}
		return &signed
	}
	d.eachUndatedFailure(shortfalls, func(position int, n *note, terms netting.Obligation, _ protocol.Party) {
		if n.charged != 0 {
			placesOf(position).take(partyTo(terms, n.charged))
		}
	})
	pass := func(wanted bool) {
		d.eachUndatedFailure(shortfalls, func(position int, n *note, terms netting.Obligation, atFault protocol.Party) {
			if _, listed := slices.BinarySearch(first, uint32(position)); listed != wanted || n.spared == math.MaxUint32 || !listed && d.firstCycleAt(position) < from {
				return
			}
			if charged := placesOf(position).find(n, terms, atFault, room); charged != 0 {
				spared = append(spared, sparing{position: uint32(position), charged: charged})
			} else {
				crowded = true
			}
		})
	}
	if len(first) > 0 {
		pass(true)
	}
	if from != sparesNone {
		pass(false)
	}
	slices.SortFunc(spared, func(a, b sparing) int { return cmp.Compare(a.position, b.position) })
	return spared, crowded
}

// find returns the party that is charged for an obligation's place, or zero if there is none for it.
func (p *places) find(n *note, terms netting.Obligation, charged protocol.Party, room protocol.Division) protocol.Party {
	if n.charged != 0 {
		return n.charged
	}
	if charged == protocol.BothParties {
		charged = protocol.BuyerParty
		if p.byMember[terms.Seller] < p.byMember[terms.Buyer] {
			charged = protocol.SellerParty
		}
	}
	member := partyTo(terms, charged)
	if room.Room(p.all, p.byMember[member]) <= 0 {
		return 0
	}
	p.take(member)
	return charged
}

// heedLateness is called when both ledgers have locked. A first attempt may have been made while a ledger was already away, so if
// the next cut has come since, its cycle is late after all. That changes no proposal unless it takes back a rejection, and the result
// says whether the attempt may still commit. A later attempt shows that both ledgers were there in time.
func (c *Council) heedLateness() (stands bool) {
	s := c.settling
	if s.late || s.round != optimistic || !c.late() {
		return true
	}
	s.late = true
	return c.spareMore(c.carrying())
}

// spareMore has the last attempt spare more than it did. It reports whether that leaves its proposal as it is, by taking back no rejection.
func (c *Council) spareMore(carry carrying) (stands bool) {
	s := c.settling
	proposed := s.carry
	s.carry = carry
	if len(s.carry.spared) == 0 {
		return true
	}
	_, _, carried := c.due().kept(s.fit.Excluded, proposed)
	_, _, carriedNow := c.due().kept(s.fit.Excluded, s.carry)
	return carriedNow == carried
}

// appendLateness ends a snapshot, from the version that has this rule on.
func (s *state) appendLateness(b []byte) []byte {
	if !s.net.KeepsPace() {
		return b
	}
	b = wire.AppendUint(wire.AppendUint(b, s.pace.closedAtCommit), s.pace.slowness)
	if s.net.SparesShrinkingBacklogs() {
		b = wire.AppendUint(b, s.pace.growth)
	}
	b = s.mandates.queues.AppendWaits(b)
	if s.settling != nil {
		b = wire.AppendBool(b, s.settling.late)
	}
	for i := 0; i < s.carried.len() && !s.net.PacksSnapshots(); i++ {
		n := s.carried.note(i)
		b = wire.AppendBool(wire.AppendUint(b, n.spared), n.queued)
		if n.spared > 0 {
			b = append(b, byte(n.charged))
		}
	}
	return s.mandates.queues.AppendOutages(b)
}

func (s *state) readLateness(r *wire.Reader) {
	if !s.net.KeepsPace() {
		return
	}
	s.pace.closedAtCommit = r.UpTo(s.closed)
	s.pace.slowness = int(r.UpTo(fullSlowness))
	if s.net.SparesShrinkingBacklogs() {
		s.pace.growth = int(r.UpTo(maxGrowth))
	}
	s.mandates.queues.ReadWaits(r, s.governance.Mandates().Changes())
	if s.settling != nil {
		s.settling.late = r.Bool()
	}
	if unfinished := s.carried; !s.net.PacksSnapshots() {
		s.carried = packCarried(unfinished.len(), func(position int) entry {
			e := unfinished.at(position)
			e.spared = r.Uint32()
			e.queued = r.Bool()
			if e.spared > 0 {
				e.charged = protocol.Party(r.UpTo(uint64(protocol.SellerParty)))
			}
			return e
		})
	}
	s.mandates.queues.ReadOutages(r)
}
