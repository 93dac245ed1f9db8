package queues

import (
	"math"
	"slices"

	"korvane.example/korvane/internal/core/council/exposure"
	"korvane.example/korvane/protocol"
)

// A Book is all that a cycle has to try, by position. The carried obligations come first.
type Book interface {
	Carried() int
	// TradeAt gives the venue 0 to an obligation that came from none.
	TradeAt(position int) exposure.Trade
	// WasQueued reports whether the last cycle left an obligation queued.
	WasQueued(position int) bool
	Dated(position int) bool
	// EndsAnyway reports whether an obligation is cancelled, is barred, or is at the end of its last day.
	EndsAnyway(position int) bool
	// Waiting returns the sums of what waits for its date. It returns zero if some of what waits on disk only lacks a turn.
	Waiting(exposure.ID) exposure.Sums
}

// News is what the log has shown, that decides what a cycle queues.
type News struct {
	Log exposure.Log
	// outage is for version 2, and is as of the cut.
	outage outage
	// These are for later versions, and are as of the attempt.
	disturbed bool
	patience  patience
	ended     exposure.Ended
}

// A Ruling is how a cycle's trades stand to their mandates in the end. The lists are of sorted positions. The zero value queues nothing.
type Ruling struct {
	// Over has those without room. Queued has those among them that wait for it, and Dropped those that waited for a mandate which has since ended or shrunk.
	Over, Queued, Dropped []uint32

	judge     *Judge
	revocable []uint32
	// behind marks the members that have a queue which may still grow, as the cycle opens.
	behind exposure.ByVenue[bool]
	// countsForWaits says that the cycle uses up some of the queues' patience, and inGrace that an outage is recent.
	countsForWaits, inGrace bool
}

// A Reading is a ruling together with its book.
type Reading struct {
	*Ruling
	book Book
}

// Of returns the reading of the cycle's book.
func (r *Ruling) Of(book Book) Reading { return Reading{Ruling: r, book: book} }

// Counts returns all that has room. The caller must not change it.
func (r *Ruling) Counts() *exposure.Counts { return r.judge.Counts }

// Sort finds which obligations the cycle queues, and which it rejects though they had found room.
func (r Reading) Sort(news News) {
	r.countsForWaits = !news.disturbed
	r.inGrace = news.patience.grace > 0
	switch {
	case r.judge == nil:
	case r.judge.admission.inForce:
		r.sortWaiters(news)
	default:
		r.sortQueues(news)
	}
}

// HasWaiters reports whether, by version 3's rules, the cycle has a trade without room, or one that has waited for it.
func (r *Ruling) HasWaiters() bool {
	return r.judge != nil && r.judge.admission.inForce && len(r.Over)+len(r.revocable) > 0
}

// DependsOnOutage reports whether the cycle, which was not known to be disturbed, would rule otherwise if it were.
func (r *Ruling) DependsOnOutage() bool {
	return r.HasWaiters() && (len(r.Over) > len(r.Queued) || len(r.Dropped) > 0 || !r.inGrace)
}

// IsQueued reports whether the cycle queues the obligation at a position.
func (r *Ruling) IsQueued(position int) bool {
	_, queued := slices.BinarySearch(r.Queued, uint32(position))
	return queued
}

func (r *Ruling) isBehind(t *exposure.Trade) bool {
	return r.behind.Get(t.Venue, t.Terms.Buyer) || r.behind.Get(t.Venue, t.Terms.Seller)
}

// StoppedBy reports whether the cycle gives room to a trade whose mandate has ended while it waited.
func (r Reading) StoppedBy(ended exposure.Ended) bool {
	return slices.ContainsFunc(r.revocable, func(position uint32) bool {
		_, dropped := slices.BinarySearch(r.Dropped, position)
		return !dropped && ended.Stops(new(r.book.TradeAt(int(position))))
	})
}

// Borrows reports whether the obligation at a position has its room only for this cycle.
func (r *Ruling) Borrows(position int) bool {
	_, found := slices.BinarySearch(r.revocable, uint32(position))
	return found && r.judge.lends()
}

// Spared returns how many cycles, up to this one, have not counted towards the wait of a trade that it queues.
// It takes that figure as the last cycle left it, or zero for a new trade. It reports false in version 2, which has no such count.
func (r *Ruling) Spared(before uint32) (_ uint32, counted bool) {
	if !r.countsForWaits {
		before++
	}
	return before, r.judge.admission.inForce
}

// A Release is the room that a cycle's commit gives back to the mandates.
type Release struct{ amounts, lent []exposure.Amount }

// Release returns all that was open, less what stays so. The function takes that off.
func (r Reading) Release(takeOffKept func(*exposure.Counts)) Release {
	if r.judge == nil || r.judge.admission.drains {
		return Release{}
	}
	x := r.judge.Clone()
	x.admission.lent = nil
	x.releaseBefore(math.MaxUint64)
	takeOffKept(x.Counts)
	lent := x.Blank()
	for i := 0; i < len(r.revocable) && x.lends(); i++ {
		t := r.book.TradeAt(int(r.revocable[i]))
		lent.Shift(t.Venue, &t.Terms, (*exposure.Sums).Add)
	}
	return Release{amounts: x.Amounts(), lent: lent.Amounts()}
}

// credits returns the accounts that an obligation would pay and deliver to.
func (r Reading) credits(position int) [2]protocol.Account {
	o := r.book.TradeAt(position).Terms
	return [...]protocol.Account{protocol.AccountOf(o.Seller, protocol.Cash), protocol.AccountOf(o.Buyer, o.Security)}
}
