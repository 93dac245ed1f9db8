package audit

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/governance"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A councilAudit holds the council to one certificate for each digest, to commits
// that both ledgers had locked, and to legs that are the sum of what settled.
type councilAudit struct {
	*replayedLog
	council.Inline

	said      [len(protocol.Groups)]gists
	heard     [len(protocol.Groups)][]hearing
	lastHeard [len(protocol.Groups)]uint64 // the ticks at each ledger's last receipt

	// own finds the council's cuts as a shard's are found.
	own vetter
	// recorded gives the council the choices in its audit log, in place of the search.
	settlingRules *protocol.Network // as of the last choice
	recorded      recordedChoice

	// cancelled has the cancellations that were saved for each cycle that is tallied and whose commit has not been
	// checked. There can be two, since one block may commit a cycle and net the next.
	cancelled map[uint64]map[intake.Ref]bool
	// holders is the same for the obligations that were modified, and says who holds each after that.
	holders    map[uint64]map[intake.Ref]protocol.Party
	carried    []due
	parked     parking
	limits     *limitBook
	dates      dateBook
	tries      tryBook
	outages    *outageBook
	allowances allowanceBook
	previous   protocol.Hash
	committed  []protocol.Hash            // the leaf of each commit, in order
	attempts   map[protocol.Hash]*attempt // of the cycle that is being settled
	staged     [len(protocol.Groups)]stagedParts
	certified  verdictBook

	commits, aborts, settled, rejected, legs uint64
	bound                                    []BoundCycle
	fellBack, passedOver                     []uint64
}

type due struct {
	ref intake.Ref
	trade
	// lastDay and told are set for a dated obligation, once its first cycle has left it open. told is its last exception.
	lastDay protocol.Date
	told    outcome.Status
	heldBy  protocol.Party
	tries   tries
	// deferred says that it was due, and had no turn in the last cycle in which it was.
	deferred bool
	// queued says that the last cycle left it waiting for room under a mandate, and dequeued that an earlier one did, or could have.
	queued, dequeued bool
	// waited counts the cycles that have counted towards that wait.
	waited uint32
}

// An attempt is a proposal, and what each ledger was told and has said of it.
type attempt struct {
	proposal protocol.Proposal
	closed   uint64 // the last cycle that had been cut
	legs     [len(protocol.Groups)][]protocol.Leg
	locked   [len(protocol.Groups)]bool
	// passesOver is that of its recorded choice.
	passesOver bool
}

func newCouncil(r *replayedLog) *councilAudit {
	r.cycle = 1
	c := &councilAudit{
		replayedLog: r, limits: newLimitBook(), outages: newOutageBook(r.audit.genesis), own: vetter{governance: governance.New(r.audit.genesis)},
		attempts: map[protocol.Hash]*attempt{}, certified: verdictBook{records: r.records},
	}
	c.Inline = council.Inline{Council: council.New(r.audit.genesis, r.records), Fill: c.fill, Chooser: &c.recorded, RecordedDraft: c.recordedDraft, Searches: c.maySearch}
	if r.audit.draftsEveryBook {
		c.DraftEveryBook()
	}
	return c
}

// fill streams a cycle's contributions from the shards' reports, as the council does from its shards in a node.
func (c *councilAudit) fill(tally *council.Tally) {
	readers := make([]*partReader, len(c.audit.shards))
	for i, s := range c.audit.shards {
		s.require(tally.Cycle() <= s.report.closed(), "this cycle's cut")
		readers[i] = s.report.cycle(tally.Cycle())
	}
	c.cancelled = map[uint64]map[intake.Ref]bool{c.cycle: c.cancelled[c.cycle]}
	c.cancelled[tally.Cycle()] = map[intake.Ref]bool{}
	c.holders = map[uint64]map[intake.Ref]protocol.Party{c.cycle: c.holders[c.cycle]}
	c.holders[tally.Cycle()] = map[intake.Ref]protocol.Party{}
	for unfinished := len(readers); unfinished > 0; unfinished-- {
		for last := false; !last; {
			shard := hungriest(tally, readers)
			chunk, err := readers[shard].chunk()
			c.mustHaveRead(err)
			tally.Add(shard, chunk)
			for _, m := range chunk.Modified {
				c.holders[tally.Cycle()][m.Ref] = m.HeldBy
			}
			last = chunk.Last
			if last {
				c.takeCancellations(tally.Cycle(), readers[shard])
				readers[shard] = nil
			}
		}
	}
	c.supply(tally)
}

// require ends the audit of the council unless the shard's report reaches some place.
func (s *shardPart) require(reached bool, place string) {
	switch {
	case reached:
	case s.finding != nil:
		panic(blocked{error: errBlocked})
	default:
		panic(blocked{error: fmt.Errorf("%s ends before %s: part of the export is missing", s.name.File(), place)})
	}
}

// supply streams what a tally needs of later cycles.
func (c *councilAudit) supply(tally *council.Tally) {
	type cursor struct {
		*partReader
		cycle uint64
		read  int
	}
	cursors := make([]cursor, len(c.audit.shards))
	tally.SupplyFrom(func(shard int, n council.Lack) (intake.Chunk, bool) {
		s, at := c.audit.shards[shard], &cursors[shard]
		if closed := s.report.closed(); at.cycle != n.Cycle {
			s.require(n.Cycle <= closed || n.Cycle == closed+1 && s.report.Open > 0, "the last cycle's commit")
			*at = cursor{partReader: s.report.cycle(n.Cycle), cycle: n.Cycle}
		}
		chunk, err := at.chunk()
		c.mustHaveRead(err)
		wanted, had := chunk.SavedUpTo(n.UpTo), n.From-at.read
		at.read += len(chunk.Terms)
		return wanted.After(had), chunk.Last || len(wanted.Terms) < len(chunk.Terms)
	})
}

// hungriest returns the shard, of those that still have a reader, of which the fewest obligations wait in the tally.
func hungriest(tally *council.Tally, readers []*partReader) int {
	best := -1
	for shard, reader := range readers {
		if reader != nil && (best < 0 || tally.Queued(shard) < tally.Queued(best)) {
			best = shard
		}
	}
	return best
}

func (c *councilAudit) takeCancellations(cycle uint64, reader *partReader) {
	refs, err := reader.cancelled()
	c.mustHaveRead(err)
	for _, ref := range refs {
		c.cancelled[cycle][ref] = true
	}
}

// compareCuts makes sure that the shards judged rows by the keys, bars and mandates that the council had. It does not wait for
// a cycle to be netted, which none is during a halt. Until then a shard's audit log may end before that cycle's cut.
func (c *councilAudit) compareCuts(cuts []cut) error {
	cycle := c.Closed() + 1
	for _, cut := range cuts {
		for ; cycle <= cut.closed; cycle++ {
			for _, s := range c.audit.shards {
				if s.report.contradicts(cycle, cut.governed) {
					return fmt.Errorf("by the cut of cycle %d, %s has other amendments or mandates than the council", cycle, s.name.File())
				}
			}
		}
	}
	return nil
}

// mustHaveRead ends the whole audit if a report could not be read, which is no fault of the history.
func (c *councilAudit) mustHaveRead(err error) {
	if err != nil {
		c.audit.fail(err)
		panic(blocked{error: errBlocked})
	}
}

// eachSaved visits the obligations that were saved for the cycle that is being settled, in the order of their Refs.
func (c *councilAudit) eachSaved(visit func(due) error) error {
	for shard, s := range c.audit.shards {
		reader, ref := s.report.cycle(c.cycle), intake.Ref{Cycle: c.cycle, Shard: uint16(shard)}
		for last := false; !last; {
			chunk, err := reader.chunk()
			c.mustHaveRead(err)
			for _, t := range tradesIn(chunk) {
				if err := visit(due{ref: ref, trade: t}); err != nil {
					return err
				}
				ref.Index++
			}
			last = chunk.Last
		}
	}
	return nil
}

func (c *councilAudit) play(b *loaded) error {
	if err := c.checkEpoch(b); err != nil {
		return err
	}
	c.own.foresee(b)
	if err := c.compareCuts(b.cuts); err != nil {
		return err
	}
	for _, e := range b.entries {
		if e.Claim.Kind == protocol.NewRoster {
			if err := c.checkAccumulator(e.Items[0]); err != nil {
				return err
			}
		}
		if e.Claim.Kind != protocol.Receipt {
			continue
		}
		ledger := c.hearReceipt(e)
		report, _ := protocol.ParseReport(e.Items) // One that cannot be read locks nothing.
		for _, result := range report.Results {
			if a := c.attempts[result.Digest]; a != nil && result.Outcome == protocol.Locked {
				a.locked[ledger] = true
			}
		}
	}

	// A cycle's certificates must go to both ledgers alike, and a reservation's to one.
	var verdicts [len(protocol.Groups)][]protocol.Certificate
	open := c.Closed() + 1
	c.recorded = recordedChoice{encoded: b.Choice, searches: c.repeatsSearches}
	instructions := c.Apply(b.Height, b.entries)
	c.limits.take(b.entries, open, c.Closed()+1)
	c.outages.take(b.entries, open, c.cycle, c.Network())
	c.tries.block = [2]uint64{open - 1, c.Closed()}
	for _, instruction := range instructions {
		ledger := c.say(instruction)
		for _, item := range instruction.Items {
			step, _ := wire.Parse(item, protocol.ReadStep)
			switch step := step.(type) {
			case protocol.Stage:
				c.staged[ledger].stage(step.Part)
			case protocol.Lock:
				if err := c.propose(ledger, step); err != nil {
					return err
				}
			case protocol.Certificate:
				if c.attempts[step.Digest] != nil {
					verdicts[ledger] = append(verdicts[ledger], step)
				} else if err := c.certify(step); err != nil {
					return err
				}
			}
		}
	}
	if !slices.Equal(verdicts[protocol.TitleNet], verdicts[protocol.ReserveLedger]) {
		return errors.New("the two ledgers are given different certificates")
	}
	for _, certificate := range verdicts[protocol.TitleNet] {
		if err := c.decide(certificate); err != nil {
			return err
		}
	}
	// Members are told their outcomes by the council's count.
	if c.Settled() != c.commits {
		return fmt.Errorf("the council's count of settled cycles is %d, and of commit certificates %d", c.Settled(), c.commits)
	}
	return nil
}

func (c *councilAudit) checkEpoch(b *loaded) error {
	if b.Epoch != c.Epoch() {
		return fmt.Errorf("the audit record is of epoch %d, though the council had ordered %d handovers", b.Epoch, c.Epoch())
	}
	return nil
}

// hearReceipt notes one, and returns the ledger that has signed it.
func (c *councilAudit) hearReceipt(e machine.Entry) protocol.Group {
	ledger := e.Claim.Speaker()
	c.lastHeard[ledger] = c.ticks()
	heard := c.hear(e.Claim)
	heard.results = resultsOf(e.Items)
	c.heard[ledger] = append(c.heard[ledger], heard)
	c.audit.loss.note(protocol.Council, machine.Bulletin{Claim: e.Claim, Items: e.Items})
	return ledger
}

// say notes an instruction, and returns the ledger that it is for.
func (c *councilAudit) say(instruction machine.Bulletin) protocol.Group {
	ledger := protocol.Group(instruction.Claim.Stream)
	c.said[ledger].add(gistOf(instruction.Claim))
	c.audit.loss.note(protocol.Council, instruction)
	return ledger
}

// checkAccumulator holds a handover against the commits that the audit has seen. Proofs rest on it for good.
func (c *councilAudit) checkAccumulator(item []byte) error {
	transition, _ := wire.Parse(item, protocol.ReadTransition) // The entry is genuine.
	var want protocol.TreeHead
	if size := min(transition.Commits.Size, uint64(len(c.committed))); size > 0 {
		want = protocol.NewTree(c.committed[:size]).Head()
	}
	if transition.Commits != want {
		return errors.New("a handover's accumulator is not that of the cycles that were committed")
	}
	return nil
}

func (c *councilAudit) propose(ledger protocol.Group, lock protocol.Lock) error {
	digest := c.Network().ProposalDigest(&lock.Proposal)
	if c.attempts[digest] == nil {
		c.attempts[digest] = &attempt{proposal: lock.Proposal, closed: c.Closed(), passesOver: c.recorded.passesOver}
	}
	legs, known := c.staged[ledger].use(lock.Part)
	if !known {
		return fmt.Errorf("the legs of attempt %d do not follow from those that were staged at %s", lock.Proposal.Attempt, ledger)
	}
	c.attempts[digest].legs[ledger] = legs
	return nil
}

func (c *councilAudit) certify(certificate protocol.Certificate) error {
	if _, again := c.certified.of(certificate.Digest); again {
		return fmt.Errorf("digest %x has a second certificate", certificate.Digest)
	}
	c.certified.note(certificate)
	return nil
}

func (c *councilAudit) decide(certificate protocol.Certificate) error {
	if err := c.certify(certificate); err != nil {
		return err
	}
	a := c.attempts[certificate.Digest]
	delete(c.attempts, certificate.Digest)
	switch p := &a.proposal; {
	case certificate.Verdict == protocol.Abort:
		c.aborts++
		return nil
	case p.Cycle != c.cycle || p.Previous != c.previous:
		return fmt.Errorf("attempt %d of cycle %d is committed out of turn", p.Attempt, p.Cycle)
	case !a.locked[protocol.TitleNet] || !a.locked[protocol.ReserveLedger]:
		return fmt.Errorf("attempt %d is committed, though a ledger had not locked it", p.Attempt)
	}
	if err := c.addUp(a); err != nil {
		return err
	}
	if a.passesOver {
		c.passedOver = append(c.passedOver, c.cycle)
	}
	c.committed = append(c.committed, protocol.CommitLeaf(certificate.Digest))
	c.cycle++
	c.previous = certificate.Digest
	c.commits++
	c.legs += a.proposal.Legs
	return nil
}

// addUp goes through what members are told of the obligations that were due. Each
// must have one outcome, and those must be just what the committed proposal implies.
func (c *councilAudit) addUp(a *attempt) error {
	sums := newLegTally(min(cap(c.audit.cores), 8), a.proposal.Legs)
	pages := []protocol.ExceptionPage{{}}
	exceptions, cancelled := make([]outcome.Outcomes, len(c.audit.shards)), c.cancelled[c.cycle]
	for shard := range exceptions {
		exceptions[shard] = c.Outcomes(c.cycle, shard)
	}
	holders := c.holders[c.cycle]
	cost, overBudget := c.Cycle(c.cycle).Netting, uint64(0)
	c.dates.begin(c.Network(), c.cycle)
	repos := newRepoBook(&c.dates, c.Network())
	c.wake(exceptions, len(repos.defaults) > 0)
	carried := c.carried[:0] // Each is read before its place is written.
	c.dates.dealTurns(c.carried)
	c.limits.begin(c.cycle)
	told, judgedIn := c.Cycle(c.cycle), c.cycle
	if c.dates.rules.MeasuresOutages() && (!c.dates.rules.GrantsAllowances() || len(c.outages.hasQueue) > 0) { // What waits for room is judged at the commit before.
		judgedIn = max(judgedIn, c.tries.lastCommit[1]+1)
	}
	if err := cmp.Or(
		c.tries.begin(c.dates.rules, c.cycle, a.closed, told.Late, told.Disturbed),
		c.outages.begin(c.dates.rules, c.cycle, c.carried, told.Late, told.Disturbed, c.limits.anyMissed),
	); err != nil {
		return err
	}
	c.allowances.begin(c.dates.rules, c.outages)
	c.outages.rescheduled = false
	c.findAwaited(exceptions)
	var requeued uint64 // At most so many were tried on lent room, and failed.
	outcome := func(d due) error {
		status, changed := takeStatus(exceptions, &d)
		asSale, err := repos.take(&d, status)
		if err != nil {
			return fmt.Errorf("%s %w", describeRef(d.ref), err)
		}
		d.heldBy &^= c.dates.rules.HoldsEndingIn(c.cycle, d.buyer, d.seller)
		if heldBy, modified := holders[d.ref]; modified {
			d.heldBy = heldBy
		}
		// Version 1 must count those that wait against its limits.
		waits := status.State == outcome.Waiting && c.dates.early(&d) && c.dates.rules.TakesTurns()
		if (waits || d.deferred && d.lastDay >= c.dates.nextDay) && !changed && !cancelled[d.ref] {
			c.countForMandates(&d, status, false, false)
			carried = append(carried, d)
			return nil
		}
		unjudged := d.ref.Cycle == c.cycle || d.queued
		if err := cmp.Or(c.dates.checkTurn(&d, asSale, changed), c.dates.take(&d, asSale), checkHold(d.heldBy, status), c.tries.take(&d, asSale), c.checkOutages(&d, asSale, judgedIn > c.cycle)); err != nil {
			return fmt.Errorf("%s %w", describeRef(d.ref), err)
		}
		isOld := d.ref.Cycle < c.cycle
		if isOld && status.Final() || changed && (!isOld || !c.dates.rules.ListsFailuresOnce()) {
			if first := d.ref.Page(); first != pages[len(pages)-1].First {
				pages[len(pages)-1].Next = first
				pages = append(pages, protocol.ExceptionPage{First: first})
			}
			page := &pages[len(pages)-1]
			page.Exceptions = append(page.Exceptions, protocol.Exception{
				Offset: uint16(d.ref.Index - page.First.Index), Carried: !status.Final(), Reason: status.Reason,
			})
			if d.queued || status.Paused() {
				page.Exceptions[len(page.Exceptions)-1].Reason = protocol.OK
			}
		}
		if status.Reason == protocol.NettingBudget || asSale.Reason == protocol.NettingBudget ||
			status.State == outcome.Carried && status.ShortfallAmount.Amount == 0 && status.HeldBy == 0 && !d.queued && !status.Paused() {
			overBudget++
			if !spent(cost, d.buyer) || !spent(cost, d.seller) {
				return fmt.Errorf("%s is excluded by netting's budget, which its parties had not spent", describeRef(d.ref))
			}
		}
		if d.queued && judgedIn > c.cycle {
			requeued++
		}
		c.countForMandates(&d, status, unjudged, cancelled[d.ref])
		switch {
		case status.Reason == protocol.OverMandate && (d.venue == 0 || !unjudged):
			return fmt.Errorf("%s is rejected as over a mandate, and is carried or from no venue", describeRef(d.ref))
		case cancelled[d.ref] && status.State != outcome.Rejected:
			return fmt.Errorf("%s was cancelled in time, and is not rejected", describeRef(d.ref))
		case !cancelled[d.ref] && status.Reason == protocol.Cancelled && !repos.followsCancellation(&d):
			return fmt.Errorf("%s is rejected as cancelled, and was not", describeRef(d.ref))
		case status.State == outcome.Settled:
			sums.settle(d.trade)
			c.settled++
			return nil
		case !status.Final():
			carried = append(carried, d)
		default:
			c.rejected++
		}
		return nil
	}
	for _, d := range c.carried {
		if err := outcome(d); err != nil {
			return err
		}
	}
	if err := c.eachSaved(outcome); err != nil {
		return err
	}
	c.countParked()
	c.carried = c.park(carried)
	if err := cmp.Or(c.dates.close(), c.tries.close()); err != nil {
		return err
	}
	if err := cmp.Or(c.allowances.close(c.outages, c.limits.ranges(c.Network(), judgedIn)), c.limits.close(c.Network(), c.cycle, judgedIn)); err != nil {
		return err
	}
	if err := c.noteBudget(cost, min(max(overBudget, cost.Excluded), overBudget+requeued+repos.doubtful)); err != nil {
		return err
	}
	if others := slices.Concat(exceptions...); len(others) > 0 {
		return fmt.Errorf("%s is not due, and is given an outcome", describeRef(others[0].Ref))
	}

	for _, leg := range slices.Concat(a.legs[:]...) {
		sums.add(leg.Account, -leg.Amount)
	}
	if account, found := sums.uneven(); found {
		return fmt.Errorf("the leg of %s is not the sum of the obligations that settled", describeAccount(c.Network(), account))
	}

	pages[len(pages)-1].Next = intake.Ref{Cycle: c.cycle + 1}
	items := make([][]byte, len(pages))
	for i := range pages {
		items[i] = pages[i].Append(nil)
	}
	if protocol.TreeOf(items).Head() != a.proposal.Outcomes {
		return errors.New("the outcomes that members are told are not those of the committed proposal")
	}
	return nil
}

// countForMandates hands a venue's trade to the book of its cycle's version. It is new if that cycle has judged it.
func (c *councilAudit) countForMandates(d *due, status outcome.Status, isNew, cancelled bool) {
	switch {
	case d.venue == 0:
	case c.dates.rules.GrantsAllowances():
		c.allowances.take(c.Network(), d, status, isNew, cancelled || barred(status))
	case status.Reason != protocol.OverMandate && !cancelled && (!isNew || !barred(status)):
		c.limits.try(c.Network(), d.trade, isNew)
	}
}

// takeStatus returns how a cycle leaves the next obligation of a shard, and takes its exception off the lists if it has one.
func takeStatus(exceptions []outcome.Outcomes, d *due) (_ outcome.Status, changed bool) {
	if next := exceptions[d.ref.Shard]; len(next) > 0 && next[0].Ref == d.ref {
		exceptions[d.ref.Shard] = next[1:]
		return next[0].Status, true
	}
	return cmp.Or(d.told, outcome.Status{State: outcome.Settled}), false
}

// findAwaited tells the book of tries which shortfalls the cycle spares for the sake of a queue.
func (c *councilAudit) findAwaited(exceptions []outcome.Outcomes) {
	b := c.outages
	queues := func(list outcome.Outcomes) bool {
		return slices.ContainsFunc(list, func(o outcome.Outcome) bool { return o.Queued() })
	}
	c.tries.unsure = c.cycle <= b.inheritedUpTo && b.credit == 0
	if !c.dates.rules.MeasuresOutages() || len(b.hadQueue) == 0 && !slices.ContainsFunc(exceptions, queues) {
		return
	}
	c.tries.stalled = b.credit == 0 && !c.tries.unsure
	c.tries.awaiting = findAwaiting(func(visit func(*due, outcome.Status)) {
		left := slices.Clone(exceptions)
		take := func(d due) error {
			status, _ := takeStatus(left, &d)
			c.tries.stalled = c.tries.stalled && (!d.queued || status.State != outcome.Settled)
			visit(&d, status)
			return nil
		}
		for _, d := range c.carried {
			_ = take(d) // It never fails.
		}
		_ = c.eachSaved(take)
	})
}

// checkOutages holds an obligation to the rules for outages of its cycle's version. An error completes a sentence about it.
func (c *councilAudit) checkOutages(d *due, status outcome.Status, behind bool) error {
	if !c.dates.rules.MeasuresOutages() {
		return c.limits.queue(c.Network(), d, status)
	}
	var err error
	if !c.dates.rules.Reprieves() || !c.tries.hadAll(d) {
		err = c.outages.checkFunding(d, status)
	}
	if !c.dates.rules.Reprieves() {
		err = cmp.Or(err, c.outages.checkKeptRoom(d, status, &c.dates))
	}
	if c.dates.rules.GrantsAllowances() && !d.queued {
		if status.Queued() {
			return errors.New("is queued, which nothing new is from version 4")
		}
		return err
	}
	d.dequeued = d.dequeued || d.venue != 0 && d.ref.Cycle == c.cycle && (c.outages.letsQueue(d) || c.cycle <= c.outages.inheritedUpTo)
	if err != nil || d.venue == 0 || !d.queued && status.Reason != protocol.OverMandate {
		return err
	}
	ends := d.timing.Dated() && d.lastDay < c.dates.nextDay
	old := !d.timing.Dated() && c.dates.rules.Elapsed(c.cycle)-c.dates.rules.Elapsed(d.ref.Cycle) >= longestWaitMS
	return c.outages.checkWait(d, status, waitCase{old: old, behind: behind, tooLarge: c.limits.mayBeTooLarge(c.Network(), d.trade), ends: ends})
}

// barred reports whether a suspension or a delisting has rejected an obligation. It may have been over a mandate too.
func barred(status outcome.Status) bool {
	return status.Reason == protocol.MemberSuspended || status.Reason == protocol.SecurityDelisted || status.Reason == protocol.VenueSuspended
}

func spent(cost council.Netting, member protocol.Member) bool {
	_, found := slices.BinarySearch(cost.Spenders, member)
	return found
}

// noteBudget holds a cycle's summary against the outcomes that blame netting's budget, and notes a cycle in which it bound.
func (c *councilAudit) noteBudget(cost council.Netting, excluded uint64) error {
	if cost.Steps > cost.Budget || cost.Excluded != excluded {
		return fmt.Errorf("netting took %d steps of %d and its budget excluded %d obligations, where the cycle says %d", cost.Steps, cost.Budget, excluded, cost.Excluded)
	}
	if cost.FellBack {
		c.fellBack = append(c.fellBack, c.cycle)
	}
	if cost.Bound() {
		b := BoundCycle{Cycle: c.cycle, Excluded: excluded}
		for _, member := range cost.Spenders {
			b.Spenders = append(b.Spenders, c.Network().MemberName(member))
		}
		c.bound = append(c.bound, b)
	}
	return nil
}

func describeRef(ref intake.Ref) string {
	return fmt.Sprintf("obligation %d of those that shard %d saved for cycle %d", ref.Index, ref.Shard, ref.Cycle)
}

func describeAccount(net *protocol.Network, a protocol.Account) string {
	if !net.Holds(a.Asset().Ledger(), a) {
		return fmt.Sprintf("account %x", uint64(a))
	}
	return net.MemberName(a.Member()) + " in " + net.AssetName(a.Asset())
}
