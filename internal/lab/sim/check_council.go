package sim

import (
	"cmp"
	"math/big"
	"slices"
	"strings"

	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

// A register is the model of intake and of cycles.
type register struct {
	height       uint64                     // of the council's last block
	mandates     map[[2]string]givenMandate // by member and venue
	closed       uint64
	overdueRun   int    // how many of the last commits in a row may have been late
	closedBefore uint64 // as it was before the last block
	batches      map[protocol.Hash]bool
	lapsed       map[protocol.Hash]bool // batches that were ordered too late
	saved        []*saved
	identities   map[protocol.Identity]*saved
	cycles       []*cycle // the first is number 1
	committed    uint64
	// parts has the legs that each ledger was asked to lock, by digest.
	parts  map[protocol.Hash][]protocol.Leg
	staged stagedLegs
	// releases has the releases of reservations that have been enacted.
	releases      []protocol.ReleaseReservations
	matching      sideRegister
	provisos      map[provisoID]proviso
	arrivedOnHold map[provisoID]bool

	lastCommit    lastCommit
	patience      patience
	mandatesAtCut map[uint64]map[[2]string]givenMandate
	// queue has the venues' trades that may wait for room, oldest first.
	queue []*saved
}

// A saved is one obligation: a trade, or a part of a shaped one.
type saved struct {
	protocol.Obligation                // the trade as it was signed
	index               int            // among the trade's parts
	own                 protocol.Terms // the part's
	parts               []*saved       // all of the trade's, in its first
	first               uint64         // the cycle that must first try it
	cancelled           uint64         // the cycle in which its cancellation was saved, if one was
	final               outcome.Status // zero until it is settled or rejected
	venuePlace
	matched       bool // from sides; it is set in the trade's first part
	modifications []modification
	wasHeld       bool
	savedAt       millis
}

type cycle struct {
	law     law    // the latest when its last attempt was made
	whole   nets   // of all that is due
	tried   int    // how many obligations that is
	struck  uint64 // how many obligations it must reject or carry untried
	halts   int    // how many times settlement was halted after its first attempt
	digest  protocol.Hash
	settled nets // of the obligations that the council says it settled
	// least is the least that each account had available at any of its locks.
	least map[protocol.Account]int64
	late  bool
	// These are the last cycle cut: at its last attempt, and before and after the block of its commit.
	closedAtAttempt, closedBefore, closedAfter uint64
}

// short reports whether a ledger could not have paid, at one of its locks, for all that the last attempt tried.
// A bar may shrink that between attempts, and the later one is still fitted to the earlier one's figures.
func (c *cycle) short() bool {
	for a, least := range c.least {
		if c.whole.at(a).Cmp(big.NewInt(-least)) < 0 {
			return true
		}
	}
	return false
}

// nets are what accounts gain, in numbers that cannot overflow.
type nets [assets][firms]big.Int

func (c *checker) net(n *nets, o *saved) {
	move := func(from, to, asset string, amount uint64) {
		a := c.Account(from, asset)
		b := c.Account(to, asset)
		v := new(big.Int).SetUint64(amount)
		n.at(a).Sub(n.at(a), v)
		n.at(b).Add(n.at(b), v)
	}
	move(o.Buyer, o.Seller, protocol.CashName, o.own.Cash)
	move(o.Seller, o.Buyer, o.ISIN, o.own.Quantity)
}

func (n *nets) at(a protocol.Account) *big.Int { return &n[a.Asset()][a.Member()] }

func newRegister() register {
	return register{
		mandates: map[[2]string]givenMandate{}, batches: map[protocol.Hash]bool{}, lapsed: map[protocol.Hash]bool{}, identities: map[protocol.Identity]*saved{}, parts: map[protocol.Hash][]protocol.Leg{},
		provisos: map[provisoID]proviso{}, arrivedOnHold: map[provisoID]bool{},
	}
}

// takeIn works out the answers to a block's batches, and compares the shards'.
func (c *checker) takeIn(entries []machine.Entry, answered []intake.Answered) {
	batches, honest := 0, true
	c.closedBefore = c.closed // A shard decides what to fetch before it applies any of a block.
	for _, e := range entries {
		switch s := e.Claim; {
		case s.Kind == protocol.Cut:
			c.cut(s)
		case s.Kind == protocol.Renewal && s.Number == c.round+1:
			c.round++
		case s.Kind == protocol.Moved:
			honest = honest && c.count(e)
		case s.Kind == protocol.Mandates:
			honest = honest && c.takeMandate(e)
		case s.Kind == protocol.BatchStored && c.Lapsing && c.closedBefore >= s.Number+lapseCycles:
			c.lapsed[s.Root] = true
		case s.Kind == protocol.BatchStored && !c.batches[s.Root]:
			c.batches[s.Root] = true
			batches++
			net := c.replicas[protocol.Council].shards[s.Stream].Network()
			batch, _ := intake.ParseBatch(net, c.blobs[s.Root])
			var want []protocol.Answer
			for _, o := range batch.Obligations(net) {
				if o.OneSided() {
					want = append(want, c.takeOneSided(o))
					continue
				}
				reason := c.forbids(o)
				if reason == protocol.OK && c.identities[o.Identity] == nil {
					reason = c.tooLate(o)
					if reason == protocol.OK && c.vetoed(o) {
						reason = protocol.NotSaved
					}
				}
				if reason != protocol.OK {
					c.refused[refusal{Obligation: o, Reason: reason}] = true
					want = append(want, protocol.Answer{Reason: reason})
					continue
				}
				if c.identities[o.Identity] == nil && o.TradeDate == cast.Today {
					c.save(o)
					c.holdOnArrival(o)
				}
				if o.Cancel && c.answerTo(o) == (protocol.Answer{}) {
					c.cancelParts(c.identities[o.Identity].parts)
				}
				want = append(want, c.answerTo(o))
			}
			if !slices.ContainsFunc(answered, func(a intake.Answered) bool { return a.Batch == s.Root && slices.Equal(a.Answers, want) }) {
				c.fail(exactlyOnce, "batch %.4x is not answered with %v", s.Root, want)
			}
		}
	}
	if batches != len(answered) {
		c.fail(exactlyOnce, "%d batches are new, but %d were answered", batches, len(answered))
	}
}

func (c *checker) save(o protocol.Obligation) {
	var parts []*saved
	place := venuePlace{height: c.height, buyers: c.mandates[[2]string{o.Buyer, o.Venue}].Limits, sellers: c.mandates[[2]string{o.Seller, o.Venue}].Limits}
	place.lowest = [2]protocol.Limits{place.buyers, place.sellers}
	for index, own := range o.Parts() {
		parts = append(parts, &saved{Obligation: o, index: index, own: own, first: c.closed + 1, venuePlace: place, savedAt: c.now})
	}
	parts[0].parts = parts
	c.identities[o.Identity] = parts[0]
	c.saved = append(c.saved, parts...)
	c.overtakeSides(parts[0])
}

func (c *checker) cancelParts(parts []*saved) {
	c.honourRequests(parts[0].Identity)
	left := 0
	for _, part := range parts {
		c.cancel(part)
		if part.final.State == 0 {
			left++
		}
	}
	if 0 < left && left < len(parts) {
		c.note("cancellation of the parts that are left", parts[0].Identity)
	}
}

func (c *checker) cancel(o *saved) {
	o.cancelled = c.closed + 1
	switch {
	case o.Cancel:
		c.note("cancellation overtakes", o.Identity)
	case o.final.State != 0:
		c.note("cancellation comes late", o.Identity)
	case o.first <= c.closed && c.committed < c.closed:
		c.note("cancellation races settlement", o.Identity)
	}
}

func (c *checker) answerTo(o protocol.Obligation) protocol.Answer {
	first := c.identities[o.Identity]
	if first == nil {
		return protocol.Answer{Reason: protocol.StaleTradeDate}
	}
	var differs protocol.TermSet
	for i, other := range []bool{
		o.ISIN != first.ISIN, o.Quantity != first.Quantity, o.Cash != first.Cash, o.Shape != first.Shape,
		o.SettlementDate != first.SettlementDate, o.LastDay != first.LastDay, o.AcceptByMS != first.AcceptByMS, o.MayHold != first.MayHold,
	} {
		if other {
			differs |= protocol.TermISIN << i
		}
	}
	if differs != 0 {
		return protocol.Answer{Reason: protocol.Conflict, Differs: differs}
	}
	if o.Cancel {
		return protocol.Answer{Cycle: first.cancelled}
	}
	return protocol.Answer{Cycle: first.first}
}

// acknowledged checks an answer that a member has been able to verify.
func (c *checker) acknowledged(o protocol.Obligation, answer protocol.Answer) {
	c.note("answer "+cmp.Or(string(answer.Reason), "saved"), o.Identity, o.ISIN, o.Quantity, o.Cash)
	if answer.Differs == protocol.TermShape {
		c.note("conflict in the shape alone", o.Identity)
	}
	if want := c.answerTo(o); o.OneSided() && !c.matching.told[toldAnswer{row: o, answer: answer}] ||
		!o.OneSided() && answer != want && !c.refused[refusal{Obligation: o, Reason: answer.Reason}] {
		c.fail(exactlyOnce, "%v was answered with %v, not %v", o.Identity, answer, want)
	}
}

// conclude checks, after each block of the council, what it says of every saved obligation.
func (c *checker) conclude() {
	number, fresh := c.council.Settled(), c.council.Settled() != c.committed
	if fresh && (number != c.committed+1 || number > uint64(len(c.cycles))) {
		c.fail(cycleOrder, "cycle %d is committed after %d", number, c.committed)
		return
	}
	if fresh {
		c.judgeLateness(number)
		c.notePatience(number)
	}
	for _, o := range c.saved {
		ref, found := c.replicas[protocol.Council].shards[c.Net.Shard(&o.Identity)].Find(&o.Identity)
		status := c.council.Status(intake.PartRef(ref, o.index))
		blamed, struck := cast.Members[status.ShortfallAmount.Account.Member()], protocol.OK
		if fresh {
			struck = c.strikes(o, number)
		}
		if o.final.State == 0 {
			o.endedAt = c.height
		}
		waits := status.Queued() && o.queuedFor > 0 && o.final.State == 0
		if fresh && o.final.State == 0 {
			waits = c.concludeWait(o, number, status)
		}
		o.endedBefore = o.FromVenue() && o.final.State == 0 && c.mandateEnded(o)
		explained := status.ShortfallAmount.Amount > 0 && (blamed == o.Buyer || blamed == o.Seller) && (status.Cycle == number || o.Dated() && !status.Final())
		switch {
		case !found:
			c.fail(exactlyOnce, "%v is lost", o.Identity)
		case waits, o.final.State != 0 && status == o.final:
		case o.final.State == 0 && fresh && o.first <= number && struck != protocol.OK:
			if status != (outcome.Status{State: outcome.Rejected, Cycle: number, Reason: struck}) {
				c.fail(exactlyOnce, "%v must be rejected in cycle %d with %s, but is %+v", o.Identity, number, struck, status)
			}
			c.note("obligation "+strings.ToLower(string(struck)), o.Identity)
			o.final = status
			c.cycles[number-1].struck++
		case o.final.State == 0 && o.first > number && status.State == outcome.Pending:
		case o.final.State == 0 && o.first <= number && c.early(o, number):
			if status.State != outcome.Waiting {
				c.fail(exactlyOnce, "%v must wait in cycle %d, but is %+v", o.Identity, number, status)
			}
			if fresh {
				c.note("obligation waits", o.Identity)
			}
		case o.final.State == 0 && o.first <= number && o.holdersIn(number) != 0:
			c.concludeHeld(o, number, fresh, status)
		case o.final.State == 0 && o.first <= number && !c.lastTry(o, number) && status.State == outcome.Carried && explained:
			if fresh && status.Cycle < number {
				c.note("obligation fails unchanged", o.Identity)
			}
		case o.final.State == 0 && fresh && c.lastTry(o, number) && status.State == outcome.Rejected && explained:
			c.note("obligation rejected", o.Identity)
			o.final = status
		case o.final.State == 0 && fresh && o.first <= number && status == outcome.Status{State: outcome.Settled, Cycle: number}:
			c.note("obligation settled", o.Identity)
			if o.wasHeld {
				c.note("obligation settled after a hold", o.Identity)
			}
			if c.early(o, o.first) {
				c.note("obligation settled after waiting", o.Identity)
			}
			o.final = status
			c.net(&c.cycles[number-1].settled, o)
		default:
			c.fail(exactlyOnce, "after cycle %d, %v of cycle %d is %+v, and was %+v", number, o.Identity, o.first, status, o.final)
		}
	}
	if fresh {
		c.committed = number
		c.noteCommit()
		c.checkCommit(c.cycles[number-1], c.council.Cycle(number))
	}
}

func (c *checker) checkCommit(model *cycle, story council.Cycle) {
	model.digest = story.Attempts[len(story.Attempts)-1].Digest
	c.note("commit", c.committed, story.Settled, story.Carried, story.Rejected)

	// The legs are the net of exactly those obligations that are called settled.
	var legs nets
	for _, leg := range c.parts[model.digest] {
		legs.at(leg.Account).SetInt64(leg.Amount)
	}
	for _, g := range protocol.Ledgers {
		if c.isRogue(g) {
			continue
		}
		if lock := c.books[g].lock; lock == nil || lock.digest != model.digest || !lock.granted {
			c.fail(oneCertificate, "cycle %d is committed, but %s has not locked it", c.committed, g)
		}
		for _, a := range accountsOf(g) {
			if legs.at(a).Cmp(model.settled.at(a)) != 0 {
				c.fail(exactlyOnce, "cycle %d moves %v on account %x, but its obligations come to %v", c.committed, legs.at(a), a, model.settled.at(a))
			}
		}
	}

	run := 0
	for _, a := range story.Attempts {
		if a.Verdict == protocol.Abort {
			c.note("abort for " + string(a.Cause))
		}
		run++
		if run == 3 {
			c.note("third attempt")
		}
		if run > 3*(1+model.halts) && c.rogue == nil {
			c.fail(threeAttempts, "cycle %d took %d attempts with no deadline between", c.committed, run)
		}
		if a.Cause == council.CauseDeadline || a.Cause == council.CauseMandate && slices.ContainsFunc(c.queue, c.mandateEnded) {
			run = 0
		}
	}
	if story.Netting.FellBack {
		c.fail(noPanic, "netting has worked around a bug of its own")
	}
	if !model.short() && c.rogue == nil && story.Carried+story.Rejected > model.struck {
		c.fail(fundedSettles, "cycle %d left something out, though everyone could pay at every lock", c.committed)
	}
}

// issued checks an instruction as the council decides it, in a block that has seen these laws.
func (c *checker) issued(b machine.Bulletin, laws []law) {
	g := protocol.Group(b.Claim.Stream)
	for _, step := range stepsOf(b.Items) {
		switch step := step.(type) {
		case protocol.Stage:
			c.stage(g, step.Part)
		case protocol.Lock:
			c.proposed(g, step)
		case protocol.Reserve:
			if !slices.Contains(c.requests, step.Request) {
				c.fail(lockHolds, "a reservation is made that its member did not sign")
			}
			c.checkReserve(step.Request, laws)
		case protocol.Certificate:
			if _, ofCycle := c.parts[step.Digest]; !ofCycle && !c.requested(step) && !c.releasedByMotion(step) {
				c.fail(lockHolds, "reservation %.4x gets a certificate that neither its beneficiary nor a motion asked for", step.Digest)
			}
		}
	}
}

func (c *checker) proposed(g protocol.Group, lock protocol.Lock) {
	p, digest := lock.Proposal, c.Net.ProposalDigest(&lock.Proposal)
	c.note("lock", g, p.Cycle, p.Attempt, lock.Part)
	if lock.Part.Staged != (protocol.Hash{}) {
		c.note("lock on a stage", g, p.Cycle)
	}
	lock.Part = c.staged.whole(lock.Part)
	if c.law().halted {
		c.fail(fiveApprove, "cycle %d is proposed while settlement is halted", p.Cycle)
	}
	c.parts[digest] = append(c.parts[digest], lock.Part.Legs...)
	if p.Cycle != c.committed+1 || p.Cycle > c.closed || p.Cycle > 1 && p.Previous != c.cycles[p.Cycle-2].digest {
		c.fail(cycleOrder, "cycle %d is proposed when %d are closed and %d committed", p.Cycle, c.closed, c.committed)
	}
	for p.Cycle > uint64(len(c.cycles)) {
		c.cycles = append(c.cycles, &cycle{least: map[protocol.Account]int64{}})
	}
	model, tried := c.cycles[p.Cycle-1], 0
	model.law = *c.law()
	model.closedAtAttempt = c.closed
	model.whole = nets{}
	c.judgeLimits(p.Cycle)
	for _, o := range c.saved {
		if o.first <= p.Cycle && o.final.State == 0 && c.strikes(o, p.Cycle) == protocol.OK && !c.early(o, p.Cycle) && o.holdersIn(p.Cycle) == 0 {
			c.net(&model.whole, o)
			tried++
		}
	}
	if tried < model.tried {
		c.note("barred between attempts")
	}
	model.tried = tried

	var sums [assets]big.Int
	for _, leg := range lock.Part.Legs {
		sum := &sums[leg.Account.Asset()]
		sum.Add(sum, big.NewInt(leg.Amount))
	}
	for asset := range sums {
		if sums[asset].Sign() != 0 && !c.isRogue(g) {
			c.fail(conservation, "the legs of asset %d in cycle %d sum to %v", asset, p.Cycle, &sums[asset])
		}
	}
	c.after(0, func() { c.members.race(lock.Part.Legs) })
}

// requested reports whether a reservation's beneficiary has asked for this certificate.
func (c *checker) requested(certificate protocol.Certificate) bool {
	action := map[protocol.Verdict]protocol.Action{protocol.Commit: protocol.Draw, protocol.Abort: protocol.Release}[certificate.Verdict]
	return slices.ContainsFunc(c.requests, func(made protocol.Request) bool {
		return c.Net.ReservationDigest(&made) == certificate.Digest && slices.ContainsFunc(c.requests, func(q protocol.Request) bool {
			return q.Action == action && q.Reservation == made.ID && q.Member == made.Member && q.Beneficiary == made.Beneficiary
		})
	})
}

// releasedByMotion reports whether an enacted motion calls for this certificate. No motion can call for a draw.
func (c *checker) releasedByMotion(certificate protocol.Certificate) bool {
	for _, made := range c.requests {
		if c.Net.ReservationDigest(&made) != certificate.Digest || certificate.Verdict != protocol.Abort {
			continue
		}
		for _, release := range c.releases {
			if release.Member == made.Member && (release.Beneficiary == "" || release.Beneficiary == made.Beneficiary) &&
				(release.ID == "" || release.ID == made.ID) {
				c.note("reservation released by motion", made.ID)
				return true
			}
		}
	}
	return false
}
