package audit

import (
	"errors"
	"slices"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

const (
	// drainTimes is for how many times its patience a queue may grow.
	drainTimes = 16
	// longestWaitMS is for how long a trade without dates may stand by.
	longestWaitMS = 32 * 24 * 60 * 60 * 1000
	// inheritedCycles is for how long after the switch to version 3 an outage of version 2 can have queues.
	inheritedCycles = (drainTimes + 1) * 600
)

// An outageBook holds each cycle of version 3 to what an outage gives back. It has no code in common with the state machines. It sees
// whole blocks, so it does not know what else in the block of a commit came before it, and there allows either order.
type outageBook struct {
	// before and after are what the log had said of outages, as the present block began and ended.
	before, after absence
	// takenUntil has the cycles that were cut only in the time of a later one than the next, with that one.
	takenUntil map[uint64]uint64
	// renumbered says by how much that has fallen since the cut, because cycles have been made longer.
	renumbered map[uint64]uint64
	// servedSince is the last cycle since whose opening five authorities have said that the service was there for long enough.
	servedSince uint64
	// madeUp is the last cycle whose wait for funding five authorities have ended.
	madeUp   uint64
	mandates mandateBook
	// firstMandate is the cycle in which there was one, or zero.
	firstMandate uint64
	// revokedIn has the cycle of each mandate's last revocation, and revoking the same for the present block.
	revokedIn, revoking map[mandateKey]uint64
	// netBefore and net are the configuration versions in which that block began and ended.
	netBefore, net *protocol.Network
	// rescheduled says that the schedule has changed since the last commit.
	rescheduled bool

	cycle, carry uint64
	disturbed    bool
	// inheritedUpTo is the last cycle that may have queues of version 2, whose patience is not followed.
	inheritedUpTo                   uint64
	lastDisturbed, credit, patience uint64
	// As the cycle opened, a queued trade stood by if so many had counted towards its wait.
	standbyAfter uint64
	// These have the parties to the venues' trades that are queued, before and after the cycle, and to the open ones that have been.
	hadQueue, hasQueue, hadDequeued map[datedParty]bool
}

// An absence is some cycles in which the service was away.
type absence struct{ first, last uint64 }

func newOutageBook(genesis *protocol.Network) *outageBook {
	return &outageBook{
		net: genesis, takenUntil: map[uint64]uint64{}, renumbered: map[uint64]uint64{},
		mandates: mandateBook{}, revokedIn: map[mandateKey]uint64{}, revoking: map[mandateKey]uint64{},
	}
}

// take books a block. As it began, one cycle was open, and another was the oldest without a commit.
func (b *outageBook) take(entries []machine.Entry, open, unsettled uint64, net *protocol.Network) {
	b.before = b.after
	b.netBefore = b.net
	b.net = net
	for key, cycle := range b.revoking {
		b.revokedIn[key] = cycle
	}
	clear(b.revoking)
	for _, e := range entries {
		switch e.Claim.Kind {
		case protocol.Cut:
			for ; open <= e.Claim.Number && open+1 < b.before.last; open++ {
				b.takenUntil[open] = b.before.last
			}
			open = max(open, e.Claim.Number+1)
		case protocol.MadeUp:
			b.madeUp = e.Claim.Number
		case protocol.Served:
			b.servedSince = e.Claim.Number
		case protocol.Away:
			// A commit may have come first in this block. The later start asks for the fewer waits.
			if b.after.last == 0 || unsettled > b.after.last {
				b.after.first = min(unsettled+1, e.Claim.Number)
			}
			b.after.last = max(b.after.last, e.Claim.Number)
		case protocol.Mandates:
			b.takeMandates(b.mandates.take(e), open)
		}
	}
	// Authorities vote under a new schedule only in later blocks than the one that made it.
	if net.Reschedules(b.netBefore) {
		b.rescheduled = true
		b.after.last = net.Rescheduled(b.after.last, b.netBefore)
		for cycle, until := range b.takenUntil {
			b.takenUntil[cycle] = net.Rescheduled(until, b.netBefore)
			b.renumbered[cycle] += until - min(until, b.takenUntil[cycle])
		}
	}
}

// A toldTime is what a shard's log has last been told of the time, by the claim of an outage.
type toldTime struct {
	claim protocol.Claim
	// net is the configuration version under which it was voted.
	net *protocol.Network
	// overtaken says that a cut has been voted under another schedule since.
	overtaken bool
}

// take books an entry of a block that began under a configuration version.
func (t *toldTime) take(claim protocol.Claim, net *protocol.Network) {
	switch {
	case claim.Kind == protocol.Away && (net.TimesOutages() || claim.Number > t.claim.Number):
		*t = toldTime{claim: claim, net: net}
	case claim.Kind == protocol.Cut && t.net != nil:
		t.overtaken = net.Reschedules(t.net)
	}
}

// earliestMS returns the earliest time for acceptance with which a new row may be saved for the open cycle. Its cut may wait for as long as an outage lasts.
func (t *toldTime) earliestMS(net *protocol.Network, open uint64) uint64 {
	ms := net.Cutoff(open).UnixMilli()
	switch {
	case t.net == nil:
	case !net.TimesOutages():
		ms = net.Cutoff(max(open, t.claim.Number)).UnixMilli()
	case net.Repairs != t.net.Repairs:
	case t.overtaken:
		ms = max(ms, t.net.Opened(t.claim.Number).UnixMilli())
	default:
		ms = max(ms, t.net.Cutoff(t.claim.Number).UnixMilli())
	}
	return uint64(ms)
}

func (b *outageBook) takeMandates(taken []protocol.Mandate, open uint64) {
	for _, m := range taken {
		if b.firstMandate == 0 {
			b.firstMandate = open
		}
		if m.Limits == (protocol.Limits{}) {
			b.revoking[mandateKey{member: m.Member, venue: m.Venue}] = open
		}
	}
}

// begin turns to a cycle that is committed, given what earlier ones left open, and the council's word on it.
func (b *outageBook) begin(rules *protocol.Network, cycle uint64, open []due, late, disturbed, anyMissed bool) error {
	b.cycle = cycle
	b.carry = uint64(rules.CarryCycles)
	b.disturbed = disturbed
	b.hadQueue = b.hasQueue
	b.hasQueue = map[datedParty]bool{}
	if !rules.MeasuresOutages() && anyMissed {
		b.inheritedUpTo = cycle + inheritedCycles
	}
	if b.credit == 0 && len(b.hadQueue) == 0 {
		b.patience = 0
	}
	b.standbyAfter = max(b.patience, 2*(b.carry+1))
	if cycle > b.lastDisturbed+drainTimes*b.patience {
		b.standbyAfter = 0
	}
	if disturbed && b.firstMandate != 0 && b.firstMandate <= cycle {
		b.lastDisturbed = cycle
		b.credit = max(b.credit, 2*(b.carry+1)) + 2
		b.patience = max(b.patience, b.credit)
	} else if b.credit > 0 {
		b.credit--
	}
	b.hadDequeued = map[datedParty]bool{}
	for i := range open {
		if d := &open[i]; d.dequeued {
			markParties(b.hadDequeued, d)
		}
	}
	switch measured := rules.MeasuresOutages(); {
	case disturbed && (!measured || !late && cycle > b.after.last):
		return errors.New("the cycle is called disturbed, and was not")
	case !disturbed && measured && (late || cycle <= b.before.last):
		return errors.New("the cycle was disturbed, and is not called so")
	}
	return nil
}

func markParties(parties map[datedParty]bool, d *due) {
	parties[datedParty{member: d.buyer, venue: d.venue}] = true
	parties[datedParty{member: d.seller, venue: d.venue}] = true
}

func hasParty(parties map[datedParty]bool, d *due) bool {
	return parties[datedParty{member: d.buyer, venue: d.venue}] || parties[datedParty{member: d.seller, venue: d.venue}]
}

// checkFunding holds a rejection against the time to fund that an outage took. An error completes a sentence about the obligation.
func (b *outageBook) checkFunding(d *due, status outcome.Status) error {
	if !failedForGood(status) || b.madeUp == b.cycle {
		return nil
	}
	// A new absence in this block may have come before the commit. The last one's time has then been served.
	owed := d.ref.Cycle <= b.before.last && d.ref.Cycle+b.carry >= b.after.first && max(d.ref.Cycle, b.takenUntil[d.ref.Cycle]) > b.servedSince
	if d.queued || d.dequeued { // Its tries began only when it had room.
		owed = owed && b.cycle <= b.before.last+b.carry
	}
	if d.timing.Dated() {
		owed = b.cycle <= b.before.last && b.cycle > b.servedSince
	}
	if owed {
		return errors.New("is rejected without the time to fund that an outage took from it")
	}
	return nil
}

// checkKeptRoom holds a venue's new trade to its time to fund, if an outage reaches the end of the day. An error completes a sentence about it.
func (b *outageBook) checkKeptRoom(d *due, status outcome.Status, dates *dateBook) error {
	keeps := d.venue != 0 && d.ref.Cycle == b.cycle && status.State == outcome.Carried && !status.Queued()
	if !keeps || b.cycle >= b.before.last || b.madeUp == b.cycle || b.cycle <= b.servedSince {
		return nil
	}
	if dates.nextDay == dates.day && min(b.net.Day(b.before.last+1), b.netBefore.Day(b.before.last+1)) > dates.day {
		return errors.New("keeps its room at the end of a day, without the time to fund that an outage took from it")
	}
	return nil
}

// endedAfter reports whether a mandate of a trade was revoked or lost its key after a cycle's cut, by what a block's start or end knew.
func endedAfter(cycle uint64, d *due, net *protocol.Network, revoked map[mandateKey]uint64) bool {
	for _, member := range [...]protocol.Member{d.buyer, d.seller} {
		if revoked[mandateKey{member: net.MemberName(member), venue: net.VenueName(d.venue)}] > cycle || net.KeyReplaced(member, net.ConfigVersionOf(d.ref.Cycle)) {
			return true
		}
	}
	return false
}

// letsQueue reports whether the cycle queues a new trade of these parties if it is over.
func (b *outageBook) letsQueue(d *due) bool {
	return b.credit > 0 || hasParty(b.hadQueue, d) && b.cycle <= b.lastDisturbed+drainTimes*b.patience
}

// A waitCase is what else is known of a trade that is queued or over a mandate, or was queued.
type waitCase struct {
	// behind says that its cycle may have been cut before the last commit, so that its room may only have been lent.
	behind bool
	// tooLarge says that it may be over a limit by itself, and ends that its last day does.
	tooLarge, ends bool
	// old says that it has no dates, and has waited for as long as any may stand by.
	old bool
}

// checkWait checks such a trade, and notes the cycle in it. An error completes a sentence about it.
func (b *outageBook) checkWait(d *due, status outcome.Status, c waitCase) error {
	was := d.queued
	expires := c.old && !b.disturbed && uint64(d.waited) >= b.standbyAfter
	d.queued = status.Queued()
	d.dequeued = !d.queued
	if d.queued {
		markParties(b.hasQueue, d)
	}
	if !b.disturbed {
		d.waited++
	}
	joins := was || b.letsQueue(d)
	followed := b.cycle > b.inheritedUpTo
	switch {
	case d.queued && followed && !joins && !c.behind && !hasParty(b.hadDequeued, d):
		return errors.New("waits for room under a mandate, though no outage is recent")
	case d.queued && followed && expires:
		return errors.New("waits for room under a mandate beyond the longest wait")
	case was && !d.queued && status.State != outcome.Rejected && endedAfter(d.ref.Cycle, d, b.netBefore, b.revokedIn):
		return errors.New("waited for room under a mandate that has ended, and is not rejected")
	case d.queued || status.Reason != protocol.OverMandate:
		return nil
	}
	amended := b.net.ConfigVersionOf(d.ref.Cycle) != b.net.ConfigVersion // It may be barred.
	ended := endedAfter(d.ref.Cycle-1, d, b.net, b.revokedIn) || endedAfter(d.ref.Cycle-1, d, b.net, b.revoking)
	if joins && !amended && !ended && !c.ends && !expires && (b.disturbed || !c.tooLarge && (followed || !c.old)) {
		return errors.New("is rejected as over a mandate, though an outage lets it wait")
	}
	return nil
}

// awaiting has the accounts in which a queue may have caused a shortfall, and those that any short obligation would have paid or delivered to.
type awaiting struct{ awaited, owed map[protocol.Account]bool }

// lacks returns the accounts that may be the cause of a shortfall. If the one that it names is only left short by others, so may the other party's be.
func (a awaiting) lacks(d *due, status outcome.Status) []protocol.Account {
	switch short := status.ShortfallAmount; {
	case short.Amount == 0:
		return nil
	case a.owed[short.Account]:
		return []protocol.Account{short.Account, protocol.AccountOf(d.buyer, protocol.Cash), protocol.AccountOf(d.seller, d.security)}
	default:
		return []protocol.Account{short.Account}
	}
}

// has reports whether a queue may have caused an obligation's shortfall.
func (a awaiting) has(d *due, status outcome.Status) bool {
	return len(a.awaited) > 0 && slices.ContainsFunc(a.lacks(d, status), func(account protocol.Account) bool { return a.awaited[account] })
}

// findAwaiting visits every open obligation twice, with how the cycle leaves it.
func findAwaiting(each func(visit func(*due, outcome.Status))) awaiting {
	a := awaiting{awaited: map[protocol.Account]bool{}, owed: map[protocol.Account]bool{}}
	credits := func(d *due) []protocol.Account {
		return []protocol.Account{protocol.AccountOf(d.seller, protocol.Cash), protocol.AccountOf(d.buyer, d.security)}
	}
	var reached []protocol.Account
	each(func(d *due, status outcome.Status) {
		if status.Queued() {
			reached = append(reached, credits(d)...)
		} else if status.ShortfallAmount.Amount > 0 && !d.deferred {
			for _, account := range credits(d) {
				a.owed[account] = true
			}
		}
	})
	onward := map[protocol.Account][]protocol.Account{}
	each(func(d *due, status outcome.Status) {
		if status.Queued() || d.deferred {
			return
		}
		for _, account := range a.lacks(d, status) {
			onward[account] = append(onward[account], credits(d)...)
		}
	})
	for ; len(reached) > 0; reached = reached[1:] {
		if !a.awaited[reached[0]] {
			a.awaited[reached[0]] = true
			reached = append(reached, onward[reached[0]]...)
		}
	}
	return a
}
