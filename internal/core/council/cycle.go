package council

import (
	"cmp"
	"slices"
	"time"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/base/sorted"
	"korvane.example/korvane/internal/core/council/drafts"
	"korvane.example/korvane/internal/core/council/link"
	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// A round is an attempt's place among the three that shortfalls may cost.
type round uint8

const (
	optimistic round = iota // is fitted to a forecast, and locks only the net debits
	preLocked               // is fitted to the receipts, and locks cover as well
	guaranteed              // is fitted inside that cover, and so cannot fail
)

// A deadline stops doubling at maxTimeout, or a corrupt ledger that never answers could keep the
// other's locks standing for days. maxDoublings only bounds the count.
const (
	maxTimeout   = 10 * time.Minute
	maxDoublings = 16
)

// A settlement is the cycle that is being settled.
type settlement struct {
	attempts  []Attempt
	round     round   // of the undecided attempt, or else of the next
	deadlines uint8   // how many have passed
	notBefore uint64  // the next attempt waits until this cycle is cut
	netting   Netting // what the attempts so far have cost
	thrifty   bool    // whether that has been too much
	owed      debt    // the next attempt waits until this is made up
	madeUp    bool    // whether it has been

	// These describe the last attempt.
	configVersion uint32 // the latest when it was made
	mandates      uint64 // how many the log had taken by then, from version 3
	disturbed     bool   // whether it takes its cycle for disturbed
	basis         allowanceBasis
	fit           netting.Fit
	late          bool                        // whether it takes its cycle for late
	replies       [len(protocol.Groups)]reply // by ledger
	limited       limited
	sweep         sweep
	// shortMembers are the root causes, under the rule that leaves members out whole.
	shortMembers []protocol.Member

	// These are built by jobs, and are not part of a snapshot.
	due           *due
	carry         carrying // of the last attempt
	cycleOutcomes *cycleOutcomes
}

type reply struct {
	to       uint64 // the instruction whose receipt is awaited: the lock, or an abort to be taken first
	outcome  protocol.Outcome
	complete bool           // whether all the pages that the lock called for have come
	cover    []protocol.Leg // what the ledger holds after a pre-locked attempt
	// missing is what its accounts then lacked of the balances on which the knock-ons rest. That is worked out only when it is needed, so
	// until then unweighed is set. found has the ledger's figures at its reply, if the council's have changed since.
	missing   []protocol.Leg
	unweighed bool
	found     link.Funds
}

// final returns the ledger's answer to the lock once all its pages have come, and until then zero.
func (r *reply) final() protocol.Outcome {
	if !r.complete {
		return 0
	}
	return r.outcome
}

// undecided returns the attempt that awaits its verdict, if there is one.
func (s *settlement) undecided() *Attempt {
	if s == nil || len(s.attempts) == 0 || s.attempts[len(s.attempts)-1].Verdict != 0 {
		return nil
	}
	return &s.attempts[len(s.attempts)-1]
}

// advance calls for the next attempt, if one can be made.
func (c *Council) advance() {
	if c.net.Halted {
		// An abort that goes without the next lock lets go of the cover, on which later rounds rest.
		if s := c.settling; s != nil && s.undecided() == nil {
			s.round = optimistic
		}
		return
	}
	if c.settling == nil && c.closed > c.settled {
		c.settling = &settlement{}
	}
	s := c.settling
	if s == nil || s.undecided() != nil || c.closed < s.notBefore || c.waitsForFunding() {
		return
	}
	for _, ledger := range protocol.Ledgers {
		// The last commit has gone out without this attempt, so that its locks wait neither for this cycle's terms nor for its netting.
		if stream := &c.ledgers.Streams[ledger]; !stream.KnowsLastCommit() || stream.Received < s.replies[ledger].to {
			return
		}
	}
	if allAsked := c.Reservations().AskAgainAheadOfLock(); allAsked {
		c.proposing = true
		s.fit.Excluded = nil // The next attempt's need their memory.
	}
}

// propose makes the next attempt. It runs in a job, on a copy of the council.
func (c *Council) propose(chooser Chooser) {
	c.settling.late = c.late()
	c.heedNews()
	s, d := c.settling, c.due()
	c.fit(chooser)
	c.drafts = drafts.State{}
	s.carry = c.carrying()
	s.netting.charge(c.rules, s.round, d.book, s.fit, &s.sweep)
	var cover []protocol.Leg
	if s.round == preLocked {
		cover = s.outflows()
	}
	// The two ledgers' parts and the outcomes are hashed side by side.
	var parts [len(protocol.Groups)]protocol.EncodedPart
	var roots [len(protocol.Groups)]protocol.Hash
	var outcomes protocol.TreeHead
	parallel.Each(len(protocol.Ledgers)+1, func(i int) {
		if i == len(protocol.Ledgers) {
			outcomes = d.hashOutcomes(s.fit.Excluded, s.carry)
			return
		}
		ledger := protocol.Ledgers[i]
		part := c.staged.part(ledger, s.fit.Legs, c.salt(ledger))
		part.Cover = legsOf(ledger, cover)
		parts[ledger] = part.Encode()
		roots[ledger] = parts[ledger].Root()
	})
	p := protocol.Proposal{
		Epoch: c.roster.epoch, Cycle: c.settled + 1, Attempt: uint32(len(s.attempts) + 1), Previous: c.previous,
		Intake: d.intake.Head().Root, Outcomes: outcomes, Legs: uint64(len(s.fit.Legs)),
		Bonds: roots[protocol.TitleNet], Cash: roots[protocol.ReserveLedger],
	}
	s.attempts = append(s.attempts, Attempt{Proposal: p, Digest: c.net.network().ProposalDigest(&p)})
	wanting := sorted.Without(s.fit.Wanting, c.staged.asked)
	for _, ledger := range protocol.Ledgers {
		stream := &c.ledgers.Streams[ledger]
		stream.AddForCycle(parts[ledger].Lock(&p))
		s.replies[ledger] = reply{to: stream.Next()}
		// It asks for the accounts that held the fit back, so no obligation is excluded on a figure that is too low.
		c.ledgers.InquireWithLock(c.net.network(), ledger, len(legsOf(ledger, s.fit.Legs))+len(legsOf(ledger, cover)), c.salt(ledger), wanting)
	}
	c.staged = staging{}
	s.fit.Wanting = nil
}

// salt returns that of a ledger's part of the next attempt.
func (c *Council) salt(ledger protocol.Group) protocol.Salt {
	return c.net.network().PartSalt(c.secret, c.settled+1, ledger)
}

// fit chooses what the next attempt takes.
func (c *Council) fit(chooser Chooser) {
	s, book := c.settling, c.due().book
	s.limited = limited{}
	s.shortMembers = nil
	funds := c.ledgers.Funds
	switch s.round {
	case optimistic:
		funds = c.ledgers.Forecast()
		if c.balanceChecked > c.settled && !c.ledgers.Streams[protocol.TitleNet].Incomplete() && !c.ledgers.Streams[protocol.ReserveLedger].Incomplete() {
			break
		}
		// The figures may be a whole cycle old, or lack some pages, and the ledgers will give better.
		if legs, ok := book.Whole(); ok && !c.due().sweeps() {
			s.fit = netting.Fit{Legs: legs}
			return
		}
	case guaranteed:
		funds = link.FundsOf(slices.Concat(s.replies[protocol.ReserveLedger].cover, s.replies[protocol.TitleNet].cover))
	}
	choose := func(book netting.Book, request netting.Request) netting.Fit { return c.choose(chooser, book, request) }
	trial := s.sweep.before(c.due(), funds, choose)
	left := s.sweep.leaves(funds)
	request := requestUnder(c.rules, left)
	request.Pressing = c.due().pressing(uint64(c.rules.CarryCycles))
	request.WithoutSearch = c.withoutSearch
	s.thrifty = s.thrifty || request.Bounded && book.Costly(s.netting.Steps, len(s.attempts))
	request.Thrifty = s.thrifty
	request.FromDraft = c.drafts.Len() > 0 && !trial
	assert(!request.FromDraft || chooser != nil || c.due().drafting.passed == c.drafts.Len(), "a first attempt begins from the draft of the last mark")
	s.fit = choose(book, request)
	if request.Rule == netting.ByMember && len(s.fit.Excluded) > 0 {
		s.shortMembers = c.due().shortMembers(left)
	}
	searched := !s.fit.Unsearched && !c.withoutSearch
	s.sweep.after(c.due(), request, &s.fit, choose)
	if searched && s.fit.Unsearched {
		c.fitAgainWithoutSearch(chooser)
		return
	}

	// Later rounds rest on receipts from after the cut-off. This one does not, so it must not commit if it has missed a
	// deposit that could have changed its choice. One to an account that was never short may allow an exchange that is owed.
	if s.round != optimistic {
		s.fit.Wanting = nil
	} else if len(s.fit.Excluded) > 0 || s.sweep.unfunded {
		s.limited = limitedBy(funds)
	}
}

// legsOf returns one ledger's part of sorted legs, in which cash comes first.
func legsOf(ledger protocol.Group, legs []protocol.Leg) []protocol.Leg {
	bonds, _ := slices.BinarySearchFunc(legs, protocol.AccountOf(0, protocol.Cash+1), func(l protocol.Leg, a protocol.Account) int {
		return cmp.Compare(l.Account, a)
	})
	if ledger == protocol.TitleNet {
		return legs[bonds:]
	}
	return legs[:bonds]
}

// hear takes a ledger's reply to the lock, or a page that follows it, and
// decides once both ledgers have replied in full.
func (c *Council) hear(ledger protocol.Group, report protocol.Report) {
	s, stream := c.settling, &c.ledgers.Streams[ledger]
	attempt := s.undecided()
	if attempt == nil {
		return
	}
	reply := &s.replies[ledger]
	if stream.Received < reply.to || reply.complete {
		return
	}
	reply.complete = !report.More
	if reply.complete {
		reply.unweighed = len(s.fit.Excluded) > 0
		s.limited.hear(ledger, c.ledgers.Funds, s)
	}
	if stream.Received == reply.to {
		reply.outcome = protocol.Refused
		if slices.Contains(report.Results, protocol.Result{Digest: attempt.Digest, Outcome: protocol.Locked}) {
			reply.outcome = protocol.Locked
		}
		if s.round == preLocked {
			reply.cover = coverHeld(legsOf(ledger, s.outflows()), report)
		}
	}

	bonds, cash := s.replies[protocol.TitleNet].final(), s.replies[protocol.ReserveLedger].final()
	switch {
	case bonds == 0 || cash == 0:
	case bonds != protocol.Locked || cash != protocol.Locked:
		c.retry(CauseShortfall)
	case len(s.limited.listed) > 0:
		c.retry(CauseDeposit)
	case !c.heedLateness():
		c.retry(CauseLate)
	default:
		cause := cmp.Or(c.heedOutage(), c.heedAllowances())
		if cause != NoCause {
			c.startOver(cause)
			return
		}
		c.decide(protocol.Commit, NoCause)
		c.ledgers.Commit(s.fit.Legs)
	}
}

// coverHeld returns how much of the cover a ledger holds. The lock's receipt lists every account
// that had less, so the answer depends neither on the council's figures nor on later pages.
func coverHeld(asked []protocol.Leg, report protocol.Report) (held []protocol.Leg) {
	changed, unchanged := report.Changed, report.Unchanged
	for _, cover := range asked {
		for _, listed := range []*[]protocol.Leg{&changed, &unchanged} {
			for len(*listed) > 0 && (*listed)[0].Account < cover.Account {
				*listed = (*listed)[1:]
			}
			if len(*listed) > 0 && (*listed)[0].Account == cover.Account {
				cover.Amount = min(cover.Amount, (*listed)[0].Amount)
			}
		}
		if cover.Amount > 0 {
			held = append(held, cover)
		}
	}
	return held
}

// retry aborts, and lets the next round's lock travel in the same instruction.
func (c *Council) retry(cause Cause) {
	s := c.settling
	if s.round == guaranteed {
		// An honest ledger cannot refuse what it already holds. Do not spin on a Byzantine node.
		c.startOver(cause)
		s.notBefore = c.closed + 1
		return
	}
	c.decide(protocol.Abort, cause)
	s.round++
}

// expire takes five authorities' attestation that a proposal's deadline has passed.
func (c *Council) expire(e machine.Entry) {
	if attempt := c.settling.undecided(); attempt != nil && attempt.Digest == e.Claim.Root {
		c.startOver(CauseDeadline)
		c.settling.deadlines = min(c.settling.deadlines+1, maxDoublings)
	} else {
		e.Ignore()
	}
}

// startOver aborts, and makes the next attempt wait until both ledgers have
// taken the abort: while one is out of reach, the other is left unlocked.
func (c *Council) startOver(cause Cause) {
	c.decide(protocol.Abort, cause)
	c.settling.round = optimistic
	for _, ledger := range protocol.Ledgers {
		c.settling.replies[ledger] = reply{to: c.ledgers.Streams[ledger].Next()}
	}
}

// decide issues the one certificate of the undecided attempt.
func (c *Council) decide(verdict protocol.Verdict, cause Cause) {
	c.settling.assertMayDecide(verdict)
	attempt := c.settling.undecided()
	attempt.Verdict = verdict
	attempt.Cause = cause
	attempt.Instruction = link.InstructionSlot(protocol.ReserveLedger, c.ledgers.Streams[protocol.ReserveLedger].Next())
	step := protocol.Certificate{Digest: attempt.Digest, Verdict: verdict}.Append(nil)
	for _, ledger := range protocol.Ledgers {
		c.ledgers.Streams[ledger].AddForCycle(step)
		c.ledgers.Streams[ledger].HasVerdict = true
	}
}

// commit gives every obligation that was due its outcome, or carries it on.
func (c *Council) commit() {
	s, end := c.settling, c.settling.cycleOutcomes
	c.commitMandates()
	if c.disturbed() {
		c.records.Put(disturbedKey(c.settled+1), nil)
	}
	c.away.commit(c.settled + 1)
	c.keepReprieves()
	c.giveNotice()
	c.countOpen()
	c.keepPace()
	c.settled++
	c.netted += end.summary.Settled + end.summary.Carried + end.summary.Rejected + end.summary.Waiting
	c.previous = s.attempts[len(s.attempts)-1].Digest
	c.settling = nil
	c.carried = end.carried
	c.waiting = end.waiting
	end.summary.Attempts = s.attempts
	end.summary.Netting = s.netting
	c.records.Put(cycleKey(c.settled), end.summary.append(nil))
	if s.late {
		c.records.Put(lateKey(c.settled), nil)
	}
	outcome.Accumulate(c.records, c.settled, c.previous)
	c.updateRules()
}

// Undecided returns the proposal that awaits receipts, and how long an
// authority should wait for them before it says that the deadline has passed.
func (c *Council) Undecided() (digest protocol.Hash, timeout time.Duration, ok bool) {
	attempt := c.settling.undecided()
	if attempt == nil {
		return digest, 0, false
	}
	first := time.Duration(c.rules.DeadlineMS) * time.Millisecond
	return attempt.Digest, max(first, min(first<<c.settling.deadlines, maxTimeout)), true
}

// MissedDeadline reports whether an attempt at the cycle that is being settled has.
func (c *Council) MissedDeadline() bool { return c.settling != nil && c.settling.deadlines > 0 }

// Awaited returns the receipts that will decide the undecided proposal, if there is one.
func (c *Council) Awaited() (receipts []protocol.Slot) {
	if c.settling.undecided() != nil {
		for _, ledger := range protocol.Ledgers {
			receipts = append(receipts, protocol.Slot{Kind: protocol.Receipt, Stream: uint16(ledger), Number: c.settling.replies[ledger].to})
		}
	}
	return receipts
}
