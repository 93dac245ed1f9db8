package council

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sort"
	"sync/atomic"

	"korvane.example/korvane/internal/base/parallel"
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
	spared spared
	// crowded says that it would have spared more, if there had been places.
	crowded bool
	// swept has the dated ones that it settles without a turn.
	swept sweptSet
}

// spared has the positions of the obligations that an attempt spares, by the party to which the place is charged. Both are nil if it may spare none.
type spared struct{ toBuyer, toSeller positionSet }

// charged returns zero for an obligation that is not spared.
func (s *spared) charged(position int) protocol.Party {
	switch {
	case s.toBuyer == nil:
		return 0
	case s.toBuyer.has(position):
		return protocol.BuyerParty
	case s.toSeller.has(position):
		return protocol.SellerParty
	}
	return 0
}

// carrying returns that of the last attempt.
func (c *Council) carrying() carrying { return c.carryingIf(c.settling.disturbed) }

// carryingIf returns that of the last attempt, had it taken its cycle for disturbed or not.
func (c *Council) carryingIf(disturbed bool) carrying {
	s := c.settling
	carry := carrying{cycles: uint64(c.rules.CarryCycles), swept: s.sweep.settled}
	from := c.sparesFrom(disturbed)
	if awaiting := c.due().queues().Awaiting(s.fit.Excluded, c.due().held, c.due().struck); from != sparesNone || len(awaiting) > 0 {
		carry.spared, carry.crowded = c.due().spare(s.fit.Excluded, awaiting, from, c.rules.network())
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
	if charged := c.spared.charged(position); charged != 0 {
		n.spare()
		n.charged = charged
	}
}

// spare gives an obligation one more try.
func (n *note) spare() { n.spared++ }

// places counts the spared obligations that members have signed, or those that venues have sent.
type places struct {
	rules    *protocol.Network
	all      int64
	byMember []int64 // An account's are counted under its owner.
}

func (p *places) of(member protocol.Member) *int64 {
	member = p.rules.Firm(member)
	if missing := int(member) + 1 - len(p.byMember); missing > 0 {
		p.byMember = append(p.byMember, make([]int64, missing)...)
	}
	return &p.byMember[member]
}

func (p *places) take(member protocol.Member) {
	p.all++
	*p.of(member)++
}

// An applicant is an undated obligation that is short or held.
type applicant struct {
	position      uint32
	buyer, seller protocol.Member
	// charged is zero unless it has a place already. Both parties are at fault if netting's budget left it out.
	charged, atFault protocol.Party
	bundled          bool
	turn             uint8
}

// These say in which pass an applicant asks to be spared.
const (
	never = iota
	firstTurn
	secondTurn
)

func (a *applicant) member(party protocol.Party) protocol.Member {
	if party == protocol.SellerParty {
		return a.seller
	}
	return a.buyer
}

// eachApplicant visits them in parts that run side by side, and in each part oldest first. No two parts share a word of a [positionSet].
// It leaves out their parties, since there may be millions between the cut-off and finality.
func (d *due) eachApplicant(shortfalls []netting.Shortfall, first []uint32, from uint64, visit func(part int, a applicant)) {
	spares := sort.Search(d.rows.Len(), func(position int) bool { return d.firstCycleAt(position) >= from })
	parallel.Stretches(d.rows.Len(), longStretch, func(start, end int) {
		shortBefore := func(position int) int {
			return sort.Search(len(shortfalls), func(i int) bool { return shortfalls[i].Index >= position })
		}
		heldBefore := func(position int) int {
			return sort.Search(len(d.held), func(i int) bool { return int(d.held[i]) >= position })
		}
		short, held := shortfalls[shortBefore(start):shortBefore(end)], d.held[heldBefore(start):heldBefore(end)]
		for len(short)+len(held) > 0 {
			var next netting.Shortfall
			if len(held) == 0 || len(short) > 0 && short[0].Index < int(held[0]) {
				next = short[0]
				short = short[1:]
			} else {
				next.Index = int(held[0])
				held = held[1:]
			}
			left := d.tries.at(next.Index)
			if left&hasDates != 0 {
				continue
			}
			a := applicant{position: uint32(next.Index), charged: protocol.Party(left & chargedBits), atFault: d.atFault(&next)}
			switch _, listed := slices.BinarySearch(first, a.position); {
			case left&sparedMost != 0:
				a.turn = never
			case listed:
				a.turn = firstTurn
			case next.Index >= spares:
				a.turn = secondTurn
			}
			visit(start/longStretch, a)
		}
	})
}

// atFault takes the shortfall of an obligation, which has no amount if that is held.
func (d *due) atFault(short *netting.Shortfall) protocol.Party {
	switch {
	case short.ShortfallAmount == 0:
		return cmp.Or(d.noteAt(short.Index).heldBy, protocol.BothParties)
	case d.dates.rules.Exclusion != protocol.ExcludeMember:
		return BlameOf(short).Party
	case short.Account.Member() == d.rows.Terms(short.Index).Seller:
		return protocol.SellerParty
	}
	return protocol.BuyerParty
}

// applicants lists them in parts, oldest first.
func (d *due) applicants(shortfalls []netting.Shortfall, first []uint32, from uint64) [][]applicant {
	parts := make([][]applicant, d.rows.Len()/longStretch+1)
	d.eachApplicant(shortfalls, first, from, func(part int, a applicant) {
		position := int(a.position)
		terms := d.rows.Terms(position)
		a.buyer = terms.Buyer
		a.seller = terms.Seller
		if position < d.carried.len() {
			a.bundled = d.tries.at(position)&fromVenue != 0
		} else {
			a.bundled = d.venueAt(position) != 0
		}
		parts[part] = append(parts[part], a)
	})
	return parts
}

func (d *due) noneSpared() spared {
	return spared{toBuyer: newPositionSet(d.rows.Len()), toSeller: newPositionSet(d.rows.Len())}
}

// spareAll is spare where there is room for all, so that their order makes no difference. It fails if the counts must say who is charged for one.
func (d *due) spareAll(shortfalls []netting.Shortfall, first []uint32, from uint64) (_ spared, ok bool) {
	s := d.noneSpared()
	var undecided atomic.Bool
	d.eachApplicant(shortfalls, first, from, func(_ int, a applicant) {
		switch charged := cmp.Or(a.charged, a.atFault); {
		case a.turn == never:
		case charged == protocol.BuyerParty:
			s.toBuyer.add(int(a.position))
		case charged == protocol.SellerParty:
			s.toSeller.add(int(a.position))
		default:
			undecided.Store(true)
		}
	})
	return s, !undecided.Load()
}

// spare chooses what a cycle spares, of those at some sorted positions, and then of all others from some first cycle on. It takes
// all that have a place already, and the others oldest first while there is room. So lateness only ever adds to what is spared.
func (d *due) spare(shortfalls []netting.Shortfall, first []uint32, from uint64, rules *protocol.Network) (_ spared, crowded bool) {
	signed, bundled := places{rules: rules}, places{rules: rules}
	room := protocol.Divide(rules.ObligationTotal, rules.Firms(), 1)
	if int64(len(shortfalls)+len(d.held)) <= room.Common {
		if s, ok := d.spareAll(shortfalls, first, from); ok {
			return s, false
		}
	}
	applicants := d.applicants(shortfalls, first, from)
	each := func(visit func(*applicant, *places)) {
		for _, part := range applicants {
			for i := range part {
				if part[i].bundled {
					visit(&part[i], &bundled)
				} else {
					visit(&part[i], &signed)
				}
			}
		}
	}
	each(func(a *applicant, p *places) {
		if a.charged != 0 {
			p.take(a.member(a.charged))
		}
	})
	s := d.noneSpared()
	pass := func(turn uint8) {
		each(func(a *applicant, p *places) {
			if a.turn != turn {
				return
			}
			switch p.find(a, room) {
			case protocol.BuyerParty:
				s.toBuyer.add(int(a.position))
			case protocol.SellerParty:
				s.toSeller.add(int(a.position))
			default:
				crowded = true
			}
		})
	}
	if len(first) > 0 {
		pass(firstTurn)
	}
	pass(secondTurn)
	return s, crowded
}

// find returns the party that is charged for an obligation's place, or zero if there is none for it.
func (p *places) find(a *applicant, room protocol.Division) protocol.Party {
	if a.charged != 0 {
		return a.charged
	}
	charged := a.atFault
	if charged == protocol.BothParties {
		charged = protocol.BuyerParty
		if ofSeller := *p.of(a.seller); ofSeller < *p.of(a.buyer) {
			charged = protocol.SellerParty
		}
	}
	if room.Room(p.all, *p.of(a.member(charged))) <= 0 {
		return 0
	}
	p.take(a.member(charged))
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
	if s.carry.spared.toBuyer == nil {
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
