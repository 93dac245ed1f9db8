package audit

import (
	"errors"
	"slices"
	"time"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/protocol"
)

// obligationsOf appends the obligations of an acknowledged trade, given one that has all but their amounts.
// It reads the legs of a repo from the signed terms by itself, and reports whether the parts of any other trade add up.
func obligationsOf(trades []trade, t trade, signed *protocol.Terms) (_ []trade, ok bool) {
	if !signed.HasClose() {
		parts := signed.Parts()
		for _, part := range parts {
			t.quantity = int64(part.Quantity)
			t.cash = int64(part.Cash)
			trades = append(trades, t)
		}
		return trades, addsUp(parts, *signed)
	}
	t.quantity = int64(signed.Quantity)
	t.cash = int64(signed.Cash)
	t.timing.CloseCash = 0
	t.timing.CloseLastDay = 0
	t.leg = protocol.OpenLeg
	closing := protocol.Timing{SettlementDate: protocol.DateOf(time.UnixMilli(int64(signed.CloseMS))), LastDay: signed.CloseLastDay, CloseMS: signed.CloseMS}
	if closing.LastDay == 0 {
		closing.LastDay = closing.SettlementDate.AddDays(protocol.MaxDays)
	}
	back := trade{buyer: t.seller, seller: t.buyer, security: t.security, quantity: t.quantity, cash: int64(signed.CloseCash), timing: closing, leg: protocol.CloseLeg}
	return append(trades, t, back), signed.Shape == 0 && (signed.CloseCash == 0) == (signed.Cash == 0)
}

// early reports whether an obligation's time has not come in the cycle.
func (b *dateBook) early(d *due) bool {
	return b.day < d.timing.SettlementDate || d.leg == protocol.CloseLeg && b.cutoffMS < int64(d.timing.CloseMS)
}

// endsTerm reports whether an obligation is an open, and the next cycle has its close due.
func (b *dateBook) endsTerm(d *due) bool {
	return d.leg == protocol.OpenLeg && int64(d.timing.CloseMS) <= b.nextMS
}

// A repoBook holds one cycle's closes to their opens. It is shown every open obligation, in the order of their Refs.
type repoBook struct {
	dates *dateBook
	// latest is the configuration version at the commit. The last attempt may have heeded any bar up to it.
	latest *protocol.Network
	// awaiting is the position after the last open, which the cycle has left with this status.
	awaiting intake.Ref
	open     outcome.Status
	// defaults has, by member, the first cycle after a default that the cycle may have heeded.
	defaults map[protocol.Member]uint64
	// doubtful counts the closes that have failed for good, either for a bar or for netting's budget.
	doubtful uint64
}

func newRepoBook(dates *dateBook, latest *protocol.Network) repoBook {
	b := repoBook{dates: dates, latest: latest, defaults: map[protocol.Member]uint64{}}
	for _, a := range slices.Backward(latest.Amendments()[dates.rules.ConfigVersion:]) { // The earliest counts.
		for _, change := range a.Motion.Changes {
			if declared, ok := change.(protocol.DeclareDefault); ok {
				member, _ := latest.Member(declared.Member)
				b.defaults[member] = a.Cycle
			}
		}
	}
	return b
}

// defaulted reports whether a party's default was enacted by the cycle's cut, and whether by its commit.
func (b *repoBook) defaulted(d *due) (must, may bool) {
	buyers, sellers := b.defaults[d.buyer], b.defaults[d.seller]
	return buyers == b.dates.cycle+1 || sellers == b.dates.cycle+1, buyers+sellers > 0
}

// followsCancellation reports whether an obligation is the close of an open that the cycle has rejected as cancelled.
func (b *repoBook) followsCancellation(d *due) bool {
	return d.ref == b.awaiting && b.open.Reason == protocol.Cancelled
}

// take checks how an obligation stands after the cycle. It returns the status that a sale would have in its place, by which the
// other books are to judge it. An error completes a sentence about the obligation.
func (b *repoBook) take(d *due, status outcome.Status) (asSale outcome.Status, _ error) {
	if d.leg == protocol.OpenLeg {
		b.awaiting = intake.PartRef(d.ref, 1)
		b.open = status
	}
	switch ends := b.dates.endsTerm(d); {
	case d.leg == protocol.CloseLeg:
		return b.takeClose(d, status)
	case status.Reason == protocol.OpenRejected, status.Reason == protocol.CloseFailed, status.Reason == protocol.Defaulted, status.Paused():
		return status, errors.New("is treated as the close of a repo, and is none")
	case status.Reason == protocol.TermOver && (!ends || !d.deferred && !b.dates.early(d)):
		return status, errors.New("is ended untried, and is no open that has run out of time")
	case ends && !status.Final():
		return status, errors.New("is an open, and is left open until its close is due")
	case ends && failedForGood(status):
		status.Reason = protocol.TermOver // It is owed no more tries, and no time to fund.
	}
	return status, nil
}

func (b *repoBook) takeClose(d *due, status outcome.Status) (asSale outcome.Status, _ error) {
	awaits := d.ref == b.awaiting
	unopened := awaits && b.open.State == outcome.Rejected
	mustEnd, mayEnd := b.defaulted(d)
	switch {
	case unopened && (status.State != outcome.Rejected || status.Reason != protocol.OpenRejected && status.Reason != protocol.Cancelled):
		return status, errors.New("is a close, and is not rejected with its open")
	case unopened:
		return status, nil
	case awaits && (status.State != outcome.Waiting || !b.dates.early(d)):
		return status, errors.New("is a close, and is due or ended before its open has settled in an earlier cycle")
	case status.State == outcome.Rejected && (status.Reason == protocol.Cancelled || status.Reason == protocol.Defaulted && mayEnd):
		status.Reason = protocol.Cancelled // The caller holds a true cancellation against the shard's.
		return status, nil
	case mustEnd:
		return status, errors.New("is a close, and is not rejected for a party's default")
	case status.State == outcome.Rejected && status.Reason != protocol.CloseFailed:
		return status, errors.New("is a close, and is rejected untried, though its open has settled")
	case status.State == outcome.Waiting, d.deferred && !status.Final():
		return status, nil
	}
	must, may := b.bars(d)
	short := status.ShortfallAmount.Amount > 0
	switch {
	case must && (short || !status.Paused() && status.State != outcome.Rejected):
		return status, errors.New("is a close, and is tried during a suspension or a delisting")
	case !may && status.Paused():
		return status, errors.New("is a close, and is not tried, though nothing bars it")
	case status.State != outcome.Rejected:
	case d.deferred:
		status.Reason = protocol.LastDayOver
	case short:
		status.Reason = protocol.Shortfall
	case may:
		b.doubtful++
	default:
		status.Reason = protocol.NettingBudget
	}
	return status, nil
}

// bars reports whether a suspension or a delisting was in force for a close in the cycle, and whether one was or has been enacted since.
func (b *repoBook) bars(d *due) (must, may bool) {
	rules, moved := b.dates.rules, d.security
	if d.quantity == 0 {
		moved = protocol.Cash
	}
	must = rules.Bars(d.buyer, d.seller, moved) != protocol.OK
	may = must
	for _, a := range b.latest.Amendments()[rules.ConfigVersion:] {
		suspended := b.latest.SuspendedBy(a)
		may = may || slices.Contains(suspended, d.buyer) || slices.Contains(suspended, d.seller) ||
			slices.Contains(a.Motion.Changes, protocol.Change(protocol.Delist{ISIN: rules.AssetName(moved)}))
	}
	return must, may
}
