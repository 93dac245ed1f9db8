// Package queues has the rules by which protocol versions 1 to 3 hold venues' trades to their mandates. It is frozen: old histories
// must replay byte for byte, so no rule here may change, even one that is wrong. Version 4 uses it only until what was queued has drained.
//
// In these versions a trade is open until the block of the commit that ends it, so an outage changes who has room. Version 2 judges again what
// has waited for earlier cycles (returning.go), and queues what is over after an outage of the council (queued.go). Version 3 queues after any
// outage (patience.go), lends room while settlement is behind (admission.go, later.go), and lets a queue stand by (standby.go, dequeued.go).
//
// A [History] is what the council keeps between cycles. It gives each cycle's tally a [Judge], which makes a [Ruling] after the cut.
package queues

import (
	"iter"
	"maps"
	"math"
	"slices"

	"korvane.example/korvane/internal/core/council/exposure"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// A Carried is a venue's trade that an earlier cycle has left without an outcome.
type Carried struct {
	exposure.Trade
	Position uint32
	// Due and Last are its first and last days, or zero.
	Due, Last protocol.Date
	// Queued says that it waits for room, and WasQueued that it has, or may have passed a queue.
	Queued, WasQueued bool
	// Spared is how many cycles have not counted towards its wait.
	Spared uint32
}

// A Backlog is the venues' trades that earlier cycles have left open or queued. A judge does not keep it, since a state machine holds only data.
type Backlog interface {
	// All yields those that the cycle has, oldest first. The caller must not keep one.
	All() iter.Seq[*Carried]
	At(position uint32) Carried
	// Dequeued yields the sums of those that wait on disk, and came from a queue.
	Dequeued() iter.Seq[exposure.Amount]
}

// A Judge counts one cycle's trades by these rules.
type Judge struct {
	*exposure.Counts
	extras exposure.ByVenue[extra]
	// releases are the earlier cycles' obligations that are still counted, because no later block has been reached.
	releases  []release
	lows      map[exposure.ID][]lowWater // made when it is first needed, and never changed
	admission admission
}

// An extra is what these rules keep beside an account.
type extra struct {
	// returning is the part that the releases will give back.
	returning exposure.Sums
	// yielding is the part that gives way to a trade on its last day, and pressed says that it has had to.
	yielding exposure.Sums
	pressed  bool
}

// NewJudge returns a judge for the oldest cycle without a commit, which has some rules and is due to close on a day. It returns nil if that cycle needs none.
func (h *History) NewJudge(counts *exposure.Counts, rules *protocol.Network, day protocol.Date) *Judge {
	a := admission{inForce: rules.MeasuresOutages(), drains: rules.GrantsAllowances(), rules: rules, day: day, patience: h.patience}
	if a.inForce && len(h.releases) > 0 {
		a.pending = true
		a.commit = h.releases[len(h.releases)-1]
	}
	switch {
	case !a.drains:
		return &Judge{Counts: counts, releases: h.releases, admission: a}
	case !h.AnyQueued():
		return nil
	}
	a.commit = release{cycle: counts.Cycle, mandates: a.commit.mandates}
	return &Judge{Counts: counts, admission: a}
}

// Begin follows the count of what was open when the cycle opened. Before version 3, it returns the positions of the queued obligations that still have no room.
func (x *Judge) Begin(b Backlog) (over []uint32) {
	for _, r := range x.releases {
		x.shiftReturning(r.amounts, (*exposure.Sums).Add)
	}
	x.shiftReturning(x.loan(), (*exposure.Sums).Add)
	for c := range b.All() {
		x.admission.anyQueued = x.admission.anyQueued || c.Queued
	}
	x.beginShadows(b)
	if x.admission.pending {
		return nil
	}
	return x.admit(b)
}

// releaseBefore stops counting the obligations that blocks below this height settled or rejected.
func (x *Judge) releaseBefore(height uint64) {
	for len(x.releases) > 0 && x.releases[0].height < height {
		x.shiftReturning(x.releases[0].amounts, (*exposure.Sums).Subtract)
		x.shiftReturning(x.loan(), (*exposure.Sums).Subtract)
		x.releases = x.releases[1:]
		x.shiftReturning(x.loan(), (*exposure.Sums).Add)
	}
}

// loan returns the room that is lent at the present place in the log.
func (x *Judge) loan() []exposure.Amount {
	if len(x.releases) > 0 {
		return x.releases[0].lent
	}
	return x.admission.lent
}

// shiftReturning adds amounts that a commit gives back, or subtracts them.
func (x *Judge) shiftReturning(amounts []exposure.Amount, by func(*exposure.Sums, exposure.Sums)) {
	for _, a := range amounts {
		by(&x.Of(a.Venue)[a.Member].Sums, a.Sums)
		by(&x.extras.At(a.Venue, a.Member).returning, a.Sums)
	}
}

// staying returns an account without what the releases will give back.
func (x *Judge) staying(venue protocol.Venue, member protocol.Member) (exposure.Sums, protocol.Limits) {
	account := x.Of(venue)[member]
	account.Subtract(x.extras.Get(venue, member).returning)
	return account.Sums, account.Limits
}

// Judge is [exposure.Counts.Judge] by these rules.
func (x *Judge) Judge(b Backlog, cycle uint64, r intake.Run, terms []netting.Obligation, first int, over []uint32) []uint32 {
	if r.Height > x.admission.commit.height {
		over = x.AdmitWaiters(b, over)
	}
	x.releaseBefore(r.Height)
	x.Seek(r.Mandates)
	accounts := x.Of(r.Venue)
	for i := range terms {
		o := &terms[i]
		buyerOver, sellerOver := x.Over(r.Venue, o)
		switch {
		case x.admission.inForce && (cycle == x.Cycle || !x.admission.drains):
			if (buyerOver || sellerOver) && cycle == x.Cycle && x.admission.presses(r.Timing) && x.press(r.Venue, o, buyerOver, sellerOver) {
				buyerOver = false
				sellerOver = false
			}
			if (buyerOver || sellerOver) && cycle == x.Cycle && x.mayWait(&r, o, first+i, buyerOver, sellerOver) {
				continue
			}
		case cycle > x.Cycle && x.Net.HoldsTheMarket():
			x.Doubt(cycle, r.Venue, o, buyerOver || sellerOver)
		case (buyerOver || sellerOver) && x.waitEnded() > 0:
			buyerOver, sellerOver = x.overAfterWaiting(r.Venue, o, buyerOver, sellerOver)
		}
		if !buyerOver && !sellerOver {
			x.Shift(r.Venue, o, (*exposure.Sums).Add)
			continue
		}
		x.Refuse(cycle, r.Venue, o, buyerOver, sellerOver)
		over = append(over, uint32(first+i))
		if cycle == x.Cycle {
			x.mayJoin(r.Venue, o, uint32(first+i), func(m protocol.Member) (exposure.Sums, protocol.Limits) { return accounts[m].Sums, accounts[m].Limits })
		}
	}
	return over
}

// Clone returns a copy that can be counted on without changing the original.
func (x *Judge) Clone() *Judge {
	clone := *x
	clone.Counts = x.Counts.Clone()
	clone.extras = x.extras.Clone()
	clone.admission.saved = slices.Clip(x.admission.saved)
	clone.admission.joining = slices.Clip(x.admission.joining)
	clone.admission.shadows = maps.Clone(x.admission.shadows)
	return &clone
}

// PassCut is for an outlook. It counts what gets its room only at the cut of the judge's cycle.
func (x *Judge) PassCut(b Backlog) {
	if !x.lends() {
		x.AdmitWaiters(b, nil)
		at := x.AtCut(b, x.Log, nil).judge
		*x.Counts = *at.Counts
		x.extras = at.extras
		x.releases = at.releases
	}
}

// Finish is for an outlook that has judged all its trades.
func (x *Judge) Finish(b Backlog) {
	x.AdmitWaiters(b, nil)
	x.releaseBefore(math.MaxUint64)
}

// Yielded returns the part of an account that has had to give way, and that reads leave out until the cut.
func (x *Judge) Yielded(venue protocol.Venue, member protocol.Member) exposure.Sums {
	if e := x.extras.Get(venue, member); e.pressed {
		return e.yielding
	}
	return exposure.Sums{}
}
