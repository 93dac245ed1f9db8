package council

import (
	"maps"
	"math"
	"math/bits"
	"slices"
	"sort"

	"korvane.example/korvane/internal/core/governance"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// An exposure is the sums that a mandate limits: of one member's open obligations from one venue.
// They may pass 64 bits under a mandate without limits, which the member may then change for one that has them.
type exposure struct{ cash, face total }

func (e *exposure) add(other exposure) {
	e.cash = e.cash.plus(other.cash)
	e.face = e.face.plus(other.face)
}

func (e *exposure) subtract(other exposure) {
	e.cash = e.cash.minus(other.cash)
	e.face = e.face.minus(other.face)
}

func (t total) minus(other total) total {
	low, borrow := bits.Sub64(t.low, other.low, 0)
	return total{high: t.high - other.high - borrow, low: low}
}

func (t total) within(limit uint64) bool {
	return limit == protocol.NoLimit || t.high == 0 && t.low <= limit
}

func (t total) saturated() uint64 {
	if t.high > 0 {
		return math.MaxUint64
	}
	return t.low
}

// A mandateAccount is a member's exposure to a venue, beside its limits.
type mandateAccount struct {
	exposure
	limits protocol.Limits
	// returning is the part that the releases will give back, and doubtful is what an outlook may have wrongly left out.
	returning, doubtful exposure
	// queue is what the oldest cycle has no room for. If that is queued, it goes ahead of later cycles' own trades.
	queue exposure
	// yielding is the part that gives way to a trade on its last day, and pressed says that it has had to.
	yielding exposure
	pressed  bool
}

// Exposures counts the members' open obligations from each venue against their mandates, in order of age.
// It keeps up to 192 bytes for each member and venue, and nothing for an obligation that is within its mandates.
type Exposures struct {
	net     *latestConfig
	cycle   uint64              // the oldest without a commit
	initial governance.Mandates // as they were when it was made
	log     MandateLog
	// accounts is by venue and then by member. It has the limits as of when the log had taken so many mandates.
	accounts [protocol.MaxVenues + 1][]mandateAccount
	taken    uint64
	// releases are the earlier cycles' obligations that are still counted, because no later block has been reached.
	releases   []release
	lows       map[mandateID][]lowWater // made when it is first needed, and never changed
	faceValues []uint64                 // by asset, or zero until it is needed
	// lastOver has the last cycle for which an obligation was saved that is over the member's mandate. Only outlooks read it.
	lastOver  byVenue[uint64]
	admission admission
}

func (c *Council) newExposures() Exposures {
	mandates := *c.governance.Mandates()
	x := Exposures{net: c.net, cycle: c.settled + 1, initial: mandates, log: c.MandateLog(), taken: mandates.Changes(), admission: c.newAdmission()}
	if !c.rules.GrantsAllowances() {
		x.releases = c.mandates.releases
	}
	return x
}

// begin counts what was open when the cycle opened. Before version 3, it returns the positions of the queued obligations that still have no room.
func (x *Exposures) begin(c carried, w *waiting) (over []uint32) {
	x.shiftWaiting(w, (*exposure).add)
	for _, r := range x.releases {
		x.shiftReturning(r.amounts, (*exposure).add)
	}
	x.shiftReturning(x.loan(), (*exposure).add)
	for _, e := range c.fromVenues() {
		if e.queued {
			x.admission.anyQueued = true
		} else {
			x.shift(e.venue, &e.terms, (*exposure).add)
		}
	}
	x.beginShadows(c, w)
	if x.admission.pending {
		x.admission.carried = c
		return nil
	}
	return x.admit(c)
}

// shiftWaiting adds the obligations that wait for their dates to the exposures, or subtracts them.
func (x *Exposures) shiftWaiting(w *waiting, by func(*exposure, exposure)) {
	for venue, members := range w.loads {
		for member, l := range members {
			if venue != 0 && l.count > 0 {
				by(&x.of(protocol.Venue(venue))[member].exposure, l.exposure)
			}
		}
	}
}

// of returns a venue's accounts. Until it is first asked, no change of that venue's limits has been applied.
func (x *Exposures) of(venue protocol.Venue) []mandateAccount {
	for member := len(x.accounts[venue]); member < len(x.net.Members); member++ {
		x.accounts[venue] = append(x.accounts[venue], mandateAccount{limits: x.initial.Of(venue, protocol.Member(member)).Limits})
	}
	return x.accounts[venue]
}

// face returns an obligation's face amount. One that passes 64 bits is over every limit, so it need not be exact.
func (x *Exposures) face(o *netting.Obligation) total {
	if int(o.Security) >= len(x.faceValues) {
		x.faceValues = append(x.faceValues, make([]uint64, len(x.net.Securities)+1-len(x.faceValues))...)
	}
	if x.faceValues[o.Security] == 0 {
		x.faceValues[o.Security] = x.net.network().FaceValue(x.net.network().AssetName(o.Security))
	}
	high, low := bits.Mul64(uint64(o.Quantity), x.faceValues[o.Security])
	return total{low: total{high: high, low: low}.saturated()}
}

// shift adds an obligation to its parties' exposures, or subtracts it.
func (x *Exposures) shift(venue protocol.Venue, o *netting.Obligation, by func(*exposure, exposure)) {
	accounts, cash := x.of(venue), total{low: uint64(o.Cash)}
	by(&accounts[o.Buyer].exposure, exposure{cash: cash})
	by(&accounts[o.Seller].exposure, exposure{cash: cash, face: x.face(o)})
}

// releaseBefore stops counting the obligations that blocks below this height settled or rejected.
func (x *Exposures) releaseBefore(height uint64) {
	for len(x.releases) > 0 && x.releases[0].height < height {
		x.shiftReturning(x.releases[0].amounts, (*exposure).subtract)
		x.shiftReturning(x.loan(), (*exposure).subtract)
		x.releases = x.releases[1:]
		x.shiftReturning(x.loan(), (*exposure).add)
	}
}

// loan returns the room that is lent at the present place in the log.
func (x *Exposures) loan() []mandateAmount {
	if len(x.releases) > 0 {
		return x.releases[0].lent
	}
	return x.admission.lent
}

// shiftReturning adds amounts that a commit gives back, or subtracts them.
func (x *Exposures) shiftReturning(amounts []mandateAmount, by func(*exposure, exposure)) {
	for _, a := range amounts {
		account := &x.of(a.venue)[a.member]
		by(&account.exposure, a.exposure)
		by(&account.returning, a.exposure)
	}
}

// seek sets the limits to those that were in force after so many mandates. It may have to go
// back, because shards take turns within a block, and a mandate may lie between two shards' batches.
func (x *Exposures) seek(taken uint64) {
	for ; x.taken < taken; x.taken++ {
		change := x.log.change(x.taken)
		x.of(change.Venue)[change.Member].limits = change.After
	}
	for ; x.taken > taken; x.taken-- {
		change := x.log.change(x.taken - 1)
		x.of(change.Venue)[change.Member].limits = change.Before
	}
}

// judge counts a run of a venue's obligations of a cycle, but for those that would take a party over a limit.
// It appends their positions to over, given that of the run's first.
func (x *Exposures) judge(cycle uint64, r intake.Run, terms []netting.Obligation, first int, over []uint32) []uint32 {
	if r.Height > x.admission.commit.height {
		over = x.admitWaiters(over)
	}
	x.releaseBefore(r.Height)
	x.seek(r.Mandates)
	accounts := x.of(r.Venue)
	for i := range terms {
		o := &terms[i]
		buyer, seller := &accounts[o.Buyer], &accounts[o.Seller]
		bought := buyer.cash.plus(total{low: uint64(o.Cash)})
		sold := seller.cash.plus(total{low: uint64(o.Cash)})
		delivered := seller.face.plus(x.face(o))
		buyerOver := !bought.within(buyer.limits.Cash)
		sellerOver := !sold.within(seller.limits.Cash) || !delivered.within(seller.limits.Face)
		switch {
		case x.admission.inForce && (cycle == x.cycle || !x.admission.drains):
			if (buyerOver || sellerOver) && cycle == x.cycle && x.admission.presses(r.Timing) && x.press(r.Venue, o, buyerOver, sellerOver) {
				buyerOver = false
				sellerOver = false
			}
			if (buyerOver || sellerOver) && cycle == x.cycle && x.mayWait(&r, o, first+i, buyerOver, sellerOver) {
				continue
			}
		case cycle > x.cycle && x.net.ShardsCountDated():
			x.doubt(cycle, r.Venue, o, buyerOver || sellerOver)
		case (buyerOver || sellerOver) && x.waitEnded() > 0:
			buyerOver, sellerOver = x.overAfterWaiting(r.Venue, o, buyerOver, sellerOver)
		}
		x.noteOver(cycle, r.Venue, o, buyerOver, sellerOver)
		if buyerOver || sellerOver {
			over = append(over, uint32(first+i))
			if cycle == x.cycle {
				x.mayQueue(r.Venue, o)
				x.mayJoin(r.Venue, o, uint32(first+i), func(m protocol.Member) (exposure, protocol.Limits) { return accounts[m].exposure, accounts[m].limits })
			}
			continue
		}
		buyer.cash = bought
		seller.cash = sold
		seller.face = delivered
	}
	return over
}

// clone returns a copy that can be counted on without changing the original.
func (x *Exposures) clone() *Exposures {
	clone := *x
	clone.faceValues = nil
	clone.admission.saved = slices.Clip(x.admission.saved)
	clone.admission.joining = slices.Clip(x.admission.joining)
	clone.admission.shadows = maps.Clone(x.admission.shadows)
	clone.lastOver = x.lastOver.clone()
	for venue, accounts := range x.accounts {
		clone.accounts[venue] = slices.Clone(accounts)
	}
	return &clone
}

// released returns what a commit gives back to the mandates: all that was open, and is neither carried on nor waiting.
func (x *Exposures) released(kept carried, w *waiting) []mandateAmount {
	x = x.clone()
	x.admission.lent = nil
	x.releaseBefore(math.MaxUint64)
	x.shiftWaiting(w, (*exposure).subtract)
	for _, e := range kept.fromVenues() {
		if !e.queued {
			x.shift(e.venue, &e.terms, (*exposure).subtract)
		}
	}
	return x.amounts()
}

// blank returns exposures in which nothing is counted, for adding up.
func (x *Exposures) blank() *Exposures { return &Exposures{net: x.net, initial: x.initial} }

// amounts lists all that is counted.
func (x *Exposures) amounts() (amounts []mandateAmount) {
	for venue, accounts := range x.accounts {
		for member, a := range accounts {
			if a.exposure != (exposure{}) {
				amounts = append(amounts, mandateAmount{venue: protocol.Venue(venue), member: protocol.Member(member), exposure: a.exposure})
			}
		}
	}
	return amounts
}

// Open returns the sums that a member's mandate for a venue limits. A sum that passes 64 bits is given as 2^64-1.
func (x *Exposures) Open(venue protocol.Venue, member protocol.Member) (cash, face uint64) {
	if int(member) >= len(x.accounts[venue]) {
		return 0, 0
	}
	a := x.accounts[venue][member]
	if a.pressed {
		a.subtract(a.yielding)
	}
	return a.cash.saturated(), a.face.saturated()
}

// Undecided returns the same sums over the trades that an outlook finds over a limit, and that their cycles may yet accept. Before version 4 there are none.
func (x *Exposures) Undecided(venue protocol.Venue, member protocol.Member) (cash, face uint64) {
	if !x.admission.drains || int(member) >= len(x.accounts[venue]) {
		return 0, 0
	}
	sums := x.accounts[venue][member].queue
	sums.add(x.accounts[venue][member].doubtful)
	return sums.cash.saturated(), sums.face.saturated()
}

// A venueTally is the part of a [Tally] that concerns venues.
type venueTally struct {
	exposures Exposures
	// over has the sorted positions of the obligations that are over a mandate's limit.
	over []uint32
	// stretches says from which venue each obligation came that is not carried. Those before the first came from none.
	stretches []venueStretch
	// scan is nil unless it is adding to later.
	later laterCount
	scan  *laterScan
}

// A venueStretch lasts until the next one's position.
type venueStretch struct {
	position uint32
	venue    protocol.Venue
	// mandates is how many the log had taken when a venue's obligations were saved.
	mandates uint64
}

// add takes the next run of a cycle's obligations, which begins at this position.
func (v *venueTally) add(cycle uint64, r intake.Run, terms []netting.Obligation, position int) {
	var last venueStretch
	if len(v.stretches) > 0 {
		last = v.stretches[len(v.stretches)-1]
	}
	if r.Venue != last.venue || r.Venue != 0 && r.Mandates != last.mandates {
		v.stretches = append(v.stretches, venueStretch{position: uint32(position), venue: r.Venue, mandates: r.Mandates})
	}
	if r.Venue != 0 {
		v.over = v.exposures.judge(cycle, r, terms, position, v.over)
	}
}

// venueAt returns the venue in whose bundle the obligation at a position came, or zero.
func (t *Tally) venueAt(position int) protocol.Venue {
	if position < t.carried.len() {
		return t.carried.venue(position)
	}
	return t.venues.stretchAt(position).venue
}

// stretchAt returns the stretch of an obligation that is not carried, or zero.
func (v *venueTally) stretchAt(position int) venueStretch {
	later := sort.Search(len(v.stretches), func(i int) bool { return int(v.stretches[i].position) > position })
	if later == 0 {
		return venueStretch{}
	}
	return v.stretches[later-1]
}

// Learn gives the tally the mandates that the council has taken since the tally was made. A shard may be
// ahead of the council, and its obligations then wait in the tally until their mandates have been learnt.
func (t *Tally) Learn(log MandateLog) {
	if log.taken > t.venues.exposures.log.taken {
		t.venues.exposures.log = log
		t.drain()
	}
}
