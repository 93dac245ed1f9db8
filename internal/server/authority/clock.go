package authority

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/protocol"
)

const (
	// maxCutsAhead bounds how many overdue cuts are said at once after an outage.
	maxCutsAhead = intake.CutsAtOnce
	// A cycle's balance check is between these two times before its cut-off.
	minLead, maxLead = 30 * time.Millisecond, 2 * time.Second
	// usualLead is the least in a cycle ten times as long, so that a busy host seldom makes the answers late.
	usualLead = 150 * time.Millisecond
	// maxHold is the longest that intake gives way, to an attempt's receipts. It gives way to a cut for half as long again.
	// Both grow with the distance, by five round trips at most. If an attempt's first receipt comes late, the second gets half as long again.
	maxHold = 100 * time.Millisecond
	// tripsToReceipts allows for the way to a ledger and back, and for a block among replicas that are as far apart.
	tripsToReceipts = 3
	// A vote round lasts at most maxRound, unless a cut is overdue. Any authority can ask to end it sooner, and
	// minRound bounds what a Byzantine one adds to the history by asking again and again.
	minRound, maxRound = time.Second, time.Minute
)

// A clock is the only way in which time enters the council. It says that a cycle's balance check, its
// cut-off or a deadline has come, and keeps saying so until the log has it. That takes five clocks, so
// two that are wrong can neither hurry nor delay it. An amendment's seal, and the retention cut-off of
// trade dates, are said in the same way.
//
// A vote for a balance check, a cut or a retention cut-off counts only in the vote round that it names. A node's
// time does not jump while it runs, so a wrong clock comes right only by a restart. The node then asks at once
// for a renewal, which begins the next round, and what it signed by the wrong clock is of no use to anybody.
// From version 3, a clock that is ahead of the ledgers' does not vote by its own time at all.
type clock struct {
	node     *replica.Node
	closings *replica.ClosingInbox
	drafter  drafter
	outages  *outageVotes
	wake     chan struct{} // told when the votes must be signed afresh

	mu                                  sync.Mutex
	balanceChecked, closed              uint64
	deadline                            deadline
	retentionCutoff, dueRetentionCutoff protocol.Date
	// retentionCutoffVote has the root of the state from which dueRetentionCutoff was worked out, since a repair changes both.
	retentionCutoffVote protocol.Claim
	// allowedRetentionCutoff is the furthest that running time allows.
	allowedRetentionCutoff protocol.Date
	configVersions         uint32         // how many amendments have their seals
	unsealed               protocol.Claim // of the next, or zero

	// openCount is the latest count of the dated obligations, and openCounted the cycle of the last that the log has.
	openCount   protocol.Claim
	openCounted uint64

	round      uint64
	roundBegan time.Time
	// firstRound is the round in which this process began to vote. It may hold votes from before the restart.
	firstRound uint64
	voting     bool

	// The balance check is about as late as lets the answers come back in time, since whatever members do after
	// it must fit in the ledgers' closing balances. Only recent balance checks can tell when that is. They are timed from the
	// log, and not from when this clock spoke: the earliest clock waits for the fifth, and would take that
	// as a reason to be earlier still.
	asked     time.Time                    // zero once that balance check is answered
	askedUpTo [len(protocol.Groups)]uint64 // the last instruction to each ledger at that time
	took      []time.Duration
	saidUpTo  uint64 // the last cycle whose cut has been said
	held      uint64 // the last cycle for whose cut the log was held

	// onDue is told of each cut-off, perhaps more than once.
	onDue func(cycle uint64, length, blockTime, distance time.Duration)
}

func newClock(n *replica.Node, g *gatherer, onDue func(cycle uint64, length, blockTime, distance time.Duration)) *clock {
	c := &clock{node: n, onDue: onDue, closings: n.ClosingInbox(), outages: newOutageVotes(n), wake: make(chan struct{}, 1), roundBegan: n.Now()}
	c.drafter = drafter{node: n, gatherer: g, nudge: func() { signal(c.wake) }}
	n.Go(c.drafter.run)
	n.Go(c.run)
	n.Go(c.paceRetentionCutoff)
	n.Go(c.keepWaits)
	n.Monitor.Gauge("schedule_ahead_seconds", "How long it is until the open cycle should have opened. Above zero, cycles were cut early or this node's time is slow.", func() float64 {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.closed == 0 {
			return 0
		}
		return max(0, n.Net().Opened(c.closed+1).Sub(n.Now()).Seconds())
	})
	n.Monitor.Gauge("clock_unwitnessed_seconds", "How far this node's time is ahead of the ledgers' and the log's. It cuts cycles by theirs. It is 0 unless the node started with a wrong time, or has heard none of them since.", func() float64 {
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.unwitnessed(n.Net()).Seconds()
	})
	n.Monitor.Gauge("vote_round", "The round of the authorities' clock votes. It rises every minute, and after a restart.", func() float64 {
		c.mu.Lock()
		defer c.mu.Unlock()
		return float64(c.round)
	})
	return c
}

// enterRound tells the clock of a vote round that the log has begun. Its votes must then be signed afresh.
func (c *clock) enterRound(round uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if round <= c.round {
		return
	}
	c.round = round
	c.roundBegan = c.node.Now()
	signal(c.wake)
}

func (c *clock) observe(state *council.Council) {
	c.enterRound(state.Governance().Round())
	c.closings.Expect(state.ExpectsClosing(), state.Received)
	c.drafter.observe(state.NextDraftStep())
	balanceChecked := state.BalanceChecked()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.retentionCutoff, c.dueRetentionCutoff = state.RetentionCutoff()
	c.retentionCutoffVote = state.Governance().ClockVote(protocol.RetentionCutoff, 0)
	c.unsealed, _ = state.Unsealed()
	c.configVersions = uint32(len(state.Seals()))
	c.observeOpenCount(state.OpenCount())
	if news := c.outages.observe(state); news {
		signal(c.wake)
	}
	if balanceChecked > c.balanceChecked && c.node.Ready() {
		c.asked = time.Now()
		for _, ledger := range protocol.Ledgers {
			c.askedUpTo[ledger] = state.Issued(ledger)
		}
	}
	// Later instructions do not count, since in a storm of reservations some are always on their way.
	answered := !slices.ContainsFunc(protocol.Ledgers[:], func(ledger protocol.Group) bool { return !state.Answered(ledger, c.askedUpTo[ledger]) })
	c.balanceChecked = balanceChecked
	c.closed = state.Closed()
	c.deadline.observe(state, c.outages.now())
	if !c.asked.IsZero() && (answered || c.closed >= balanceChecked) {
		const remembered = 8
		c.took = append(c.took[max(0, len(c.took)+1-remembered):], time.Since(c.asked))
		c.asked = time.Time{}
	}
}

func (c *clock) observeOpenCount(latest intake.OpenCount, ordered uint64) {
	c.openCounted = ordered
	if latest.Cycle != c.openCount.Number {
		count := latest.Bulletin()
		c.openCount = count.Claim
		c.node.Attester.OpenCount.Store(&count)
	}
}

// spent reports whether a vote would change nothing now.
func (c *clock) spent(s protocol.Claim) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	// A vote with a later root is not spent, for this node may be the one that has yet to see its round or schedule.
	ours := c.node.Net().ClockVote(s.Kind, s.Number, c.round)
	expired := bytes.Compare(s.Root[:], ours.Root[:]) < 0
	switch s.Kind {
	case protocol.BalanceCheckDue:
		return expired || s.Number <= max(c.balanceChecked, c.closed)
	case protocol.Draft, protocol.Mend:
		return expired || c.drafter.spent(s.Slot)
	case protocol.Cut:
		return expired || s.Number <= c.closed
	case protocol.RetentionCutoff:
		return expired || s.Number <= uint64(c.retentionCutoff)
	case protocol.Away:
		return expired || s.Number <= c.outages.told
	case protocol.MadeUp:
		return s != c.outages.madeUp
	case protocol.Served:
		return s.Number <= c.outages.servedSince
	case protocol.Queued:
		return s.Number <= c.outages.queuesCounted
	case protocol.LeftOpen:
		return s.Number <= c.openCounted
	case protocol.Renewal:
		return s.Number <= c.round
	case protocol.Enacted:
		return s.Number <= uint64(c.configVersions)
	}
	return s.Root != c.deadline.undecided
}

func (c *clock) lead() time.Duration {
	lead, cycle := maxLead, time.Duration(c.node.Net().CycleMS)*time.Millisecond
	if len(c.took) > 0 {
		lead = min(max(3*slices.Max(c.took), minLead, min(usualLead, cycle/10)), maxLead)
	}
	return min(lead, cycle/2)
}

// blockTime is about how long the council takes over a block. The quickest balance check takes one of
// those, and about as long at a ledger.
func (c *clock) blockTime() time.Duration {
	if len(c.took) == 0 {
		return 0
	}
	return min(slices.Min(c.took)/2, maxHold*3/5+c.distance()*5/4)
}

// distance is the round trip to the furthest quorum. Holds must leave intake most of a cycle, so in a short one it counts for less.
func (c *clock) distance() (furthest time.Duration) {
	for _, g := range protocol.Groups {
		furthest = max(furthest, c.node.Lateness.Distance(g))
	}
	return min(furthest, time.Duration(c.node.Net().CycleMS)*time.Millisecond/12)
}

func (c *clock) run(ctx context.Context) error {
	for {
		say, next := c.read()
		for _, s := range say {
			c.node.Attester.SayToAll(s)
		}
		select {
		case <-time.After(min(idle.UntilBeat(replica.RetryInterval), next.Sub(c.node.Now()))):
		case <-c.wake:
		case <-ctx.Done():
			return nil
		}
	}
}

// paceRetentionCutoff keeps allowedRetentionCutoff up to date. It writes to the disk, so it is kept apart from the votes for cuts.
func (c *clock) paceRetentionCutoff(ctx context.Context) error {
	n := c.node
	date, err := openRunningDate(filepath.Join(n.Config.DataDir, "running-date"), n.Now(), n.Clock.Running(), n.Log)
	if err != nil {
		return fmt.Errorf("reading the running date: %w", err)
	}
	for {
		c.mu.Lock()
		ordered := c.retentionCutoff
		c.mu.Unlock()
		allowed := date.advance(n.Net(), ordered, n.Now(), n.Clock.Running())
		if err := date.save(); err != nil {
			return fmt.Errorf("saving the running date: %w", err)
		}
		c.mu.Lock()
		c.allowedRetentionCutoff = allowed
		c.mu.Unlock()
		if idle.Beat(ctx, 2*replica.RetryInterval) != nil {
			return nil
		}
	}
}

// keepWaits carries the waits over restarts.
func (c *clock) keepWaits(ctx context.Context) error {
	path := filepath.Join(c.node.Config.DataDir, "waits")
	kept, err := readWaits(path, c.node.Log)
	if err != nil {
		return fmt.Errorf("reading how long cycles have waited: %w", err)
	}
	c.mu.Lock()
	c.outages.earlier = kept
	c.mu.Unlock()
	for idle.Beat(ctx, 2*replica.RetryInterval) == nil {
		c.mu.Lock()
		measured := c.outages.measure(kept, c.closed)
		c.mu.Unlock()
		if measured == kept {
			continue
		}
		kept = measured
		if err := kept.write(path); err != nil {
			return fmt.Errorf("saving how long cycles have waited: %w", err)
		}
	}
	return nil
}

// wantsRenewal reports whether to vote for the end of this vote round. An authority never does so while a cut is
// due or near by its own clock. A renewal needs three honest votes, so none can keep spoiling the votes for a true cut.
func (c *clock) wantsRenewal(net *protocol.Network, now time.Time) bool {
	if !c.voting {
		c.voting = c.node.Ready()
		c.firstRound = c.round
	}
	margin := min(time.Duration(net.CycleMS)*time.Millisecond/8, maxLead)
	sinceCutoff, untilBalanceCheck := now.Sub(net.Opened(c.closed+1)), net.Cutoff(c.closed+1).Sub(now)-c.lead()
	age := c.node.Now().Sub(c.roundBegan)
	switch {
	case !c.voting || age < minRound:
		return false
	case untilBalanceCheck < margin || sinceCutoff.Abs() < margin:
		return false
	}
	return c.round == c.firstRound || age >= maxRound || c.node.Attester.Heard(protocol.RenewalClaim(c.round+1)) > 0
}

// unwitnessed returns how much to take off this node's time. Before version 3, the ledgers may run a release that sends no pulses.
func (c *clock) unwitnessed(net *protocol.Network) time.Duration {
	if !net.MeasuresOutages() {
		return 0
	}
	return c.outages.uptime.unwitnessed(c.node.Now(), net.Opened(c.closed+1))
}

// read returns what there is to say now, and when there will be more.
func (c *clock) read() (say []protocol.Claim, next time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	net := c.node.Net()
	heard := c.outages.uptime.heardALedger()
	ahead := c.unwitnessed(net)
	now := c.node.Now().Add(-ahead)
	// An outage is told first, so that the log knows of it before it has the cuts that were missed.
	away := c.outages.away(net, c.round, c.closed, min(net.Due(now), c.closed+net.AwayReach())+1, ahead)
	mayCut := c.mayCut(net, net.Due(now), ahead)
	say, next = c.readAt(net, now, mayCut)
	// Going by the log alone, the open cycle seems to have just begun. Its cut may be long overdue, and would then come before the answers.
	if ahead > 0 && !heard {
		say = slices.DeleteFunc(say, func(s protocol.Claim) bool { return s.Kind == protocol.BalanceCheckDue })
	}
	if c.deadline.passed(c.outages.uptime, c.outages.now()) {
		say = append(say, protocol.Claim{Slot: protocol.Slot{Kind: protocol.Deadline}, Root: c.deadline.undecided})
	}
	return slices.Concat(c.outages.heldUp(net, now, c.round, c.closed, mayCut), c.outages.leftBehind(net, c.round, c.closed, ahead), away, say, c.outages.afterwards(net, ahead)), next.Add(ahead)
}

// mayCut returns the last of the cycles that are due whose cut need not wait. It asks what is at stake only if that can matter.
func (c *clock) mayCut(net *protocol.Network, due uint64, ahead time.Duration) uint64 {
	if due <= c.closed {
		return due
	}
	if !c.outages.absence.MayConcern(c.closed+1, uint64(net.CarryCycles)) && c.outages.lastCut(net, council.UnknownStakes(), c.round, c.closed, due, ahead) == due {
		return due
	}
	return c.outages.lastCut(net, c.drafter.gatherer.stakes(c.closed+1, net.CarryCycles), c.round, c.closed, due, ahead)
}

// lastCutToSay adds no cuts to those that a stalled log has yet to order. They would be ordered one by one, and only cycles that are cut together hand on their room.
func (c *clock) lastCutToSay(due uint64, stalled bool) uint64 {
	if !stalled || c.saidUpTo <= c.closed {
		c.saidUpTo = min(due, c.closed+maxCutsAhead)
	}
	return min(due, c.saidUpTo)
}

// readAt returns what the schedule calls for at a time, and when it will call for more. It says no cut after mayCut.
func (c *clock) readAt(net *protocol.Network, now time.Time, mayCut uint64) (say []protocol.Claim, next time.Time) {
	due := net.Due(now)
	if due == c.closed+1 && due <= mayCut {
		c.onDue(due, time.Duration(net.CycleMS)*time.Millisecond, c.blockTime(), c.distance())
	}
	// The latest goes first, so that the log knows the earlier cycles to be late before it tries any.
	for cycle := c.lastCutToSay(min(due, mayCut), c.node.LogStalled()); cycle > c.closed; cycle-- {
		say = append(say, net.ClockVote(protocol.Cut, cycle, c.round))
	}
	if retentionCutoff := min(c.dueRetentionCutoff, c.allowedRetentionCutoff); retentionCutoff > c.retentionCutoff {
		vote := c.retentionCutoffVote
		vote.Number = uint64(retentionCutoff)
		say = append(say, vote)
	}
	if c.wantsRenewal(net, now) {
		say = append(say, protocol.RenewalClaim(c.round+1))
	}
	say = append(say, c.drafter.votes(c.lead())...)
	if c.openCount.Number > c.openCounted {
		say = append(say, c.openCount)
	}
	if c.unsealed.Kind != 0 {
		say = append(say, c.unsealed)
	}

	next = net.Cutoff(due + 1)
	if balanceCheckDue := next.Add(-c.lead()); now.Before(balanceCheckDue) {
		return say, balanceCheckDue
	}
	// A balance check that is far ahead of the cuts would keep out all the balance checks before it.
	if max(c.balanceChecked, c.closed) <= due && due < c.closed+maxCutsAhead {
		say = append(say, net.ClockVote(protocol.BalanceCheckDue, due+1, c.round))
	}
	if last := next.Add(-c.blockTime()); now.Before(last) {
		return say, last
	}
	// A cut that is too far ahead to be said will not come, and short cycles would chain their holds for ever.
	if c.held <= due && due < c.closed+maxCutsAhead {
		c.held = due + 1
		// If this clock is slow, the cut may have come already.
		if cut := net.ClockVote(protocol.Cut, c.held, c.round); c.closed < c.held && c.node.Attester.Heard(cut) < protocol.Council.Quorum() {
			// To wait for late closing balances costs much less than the attempt that they save.
			c.closings.HoldForCut(next.Sub(now)+minLead+c.blockTime(), cut.Slot)
			c.node.Orderer.HoldAfterCut(cut.Slot, min(maxHold, 2*c.distance()))
		}
	}
	return say, next
}
