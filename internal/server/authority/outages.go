package authority

import (
	"cmp"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/protocol"
)

const (
	// awayNews is for how long after an outage an authority goes on telling of it. One that was alone in missing the service then falls silent.
	awayNews = 10 * time.Second
	// fundingSlack allows for the part of an outage that pulses do not show.
	fundingSlack = 2 * replica.ShortestOutage
)

// outageVotes is the part of a [clock] that tells the log of outages, and of the queues that they leave. The clock's lock guards it.
type outageVotes struct {
	node   *replica.Node
	uptime *uptime
	now    func() moment
	// heard counts the authorities that have said something.
	heard func(protocol.Claim) int
	// founding says that this process has seen the network begin, so that nobody has missed the service before it first came up.
	founding bool

	// told is the last cycle that has its commit, or in which the log knows the service to have been away.
	told    uint64
	absence council.Absence
	// owed is what a cycle has been waiting for since owedSince, and madeUp is the claim that ends the wait.
	owed      []council.Span
	owedSince time.Time
	madeUp    protocol.Claim
	// The log knows of enough service since the cycle servedSince opened. If the one after settled may need later word, serviceWanted is how much.
	closed, settled, servedSince uint64
	serviceWanted                time.Duration

	// anyMandate says that the log has taken one, and heldCut is the last cut that has had to wait.
	anyMandate bool
	heldCut    uint64
	// The cuts up to heldUpTo have been due since heldSince.
	heldUpTo  uint64
	heldSince time.Time
	// earlier is what the waits had lasted before this process started.
	earlier waits

	queueCount    protocol.Claim
	queuesCounted uint64 // the cycle of the last such count that the log has
}

func newOutageVotes(n *replica.Node) *outageVotes {
	v := &outageVotes{node: n, heard: n.Attester.Heard, uptime: newUptime(n.ID, n.Net().Shards), founding: n.Orderer.Log().Height() == 0}
	v.now = func() moment { return moment{node: n.Now(), timers: time.Now()} }
	absences := n.Monitor.NewCounterVec(prometheus.CounterOpts{
		Name: "absences_total", Help: "How often a node has been among those for want of which this authority found the service away, and why. The cause silent is a node or a link that is down. log_still and shard_unserved are usually a disk or a worker.",
	}, []string{"peer", "cause"})
	v.uptime.onAway = func(absent []absentee, halted bool) {
		var names []string
		for _, a := range absent {
			absences.WithLabelValues(a.node.String(), a.why).Inc()
			names = append(names, a.node.String()+":"+a.why)
		}
		n.Log.Info("the service is away", "absent", names, "halted", halted)
	}
	v.uptime.onBack = func(lasted time.Duration) { n.Log.Info("the service is back", "after", lasted.Round(time.Millisecond)) }
	n.OnPulse(func(from protocol.NodeID, p replica.Pulse) { v.uptime.hear(v.now(), from, p) })
	return v
}

// observe reports whether there may be something new to say.
func (v *outageVotes) observe(state *council.Council) (news bool) {
	if !v.node.Ready() && state.Governance().Round() > 0 {
		v.founding = false // Only its disk was new.
	}
	// The replicas of a ledger that is given up may well run, and say that they work.
	v.uptime.halt(v.now(), state.Network().Halted || slices.ContainsFunc(protocol.Ledgers[:], state.GivesUp))
	v.told = max(state.AwayUpTo(), state.Settled())
	waited, counted := v.madeUp, v.queueCount
	v.owed, v.madeUp = state.Owed()
	v.closed = state.Closed()
	v.settled = state.Settled()
	v.absence = state.Absence()
	v.anyMandate = state.MandateLog().Taken() > 0
	v.servedSince, v.serviceWanted = state.Served()
	v.queueCount, v.queuesCounted = state.QueueCount()
	if len(v.owed) > 0 && v.madeUp != waited {
		v.owedSince = v.node.Now()
		v.node.Log.Info("a cycle waits for members to fund, since an outage has taken some of their time", "cycle", v.madeUp.Number)
	}
	return v.madeUp != waited || v.queueCount != counted
}

// away returns the votes for the cycles up to one in which the service was away, the latest first. This node's clock is so far ahead of the schedule's.
// A slow clock puts an outage in an earlier cycle, and the log may need its vote. So it also names the earlier ones that are not cut,
// as far as they are near the last or near the cuts.
func (v *outageVotes) away(net *protocol.Network, round, closed, last uint64, ahead time.Duration) (say []protocol.Claim) {
	now := v.now()
	at, starting := v.uptime.lastAway(now)
	if catchingUp := last > closed+2; !net.MeasuresOutages() || starting && v.founding || now.node.Sub(at) > awayNews && !catchingUp {
		return nil
	}
	for cycle := last; cycle > v.told && cycle >= closed; cycle-- {
		if len(say) > maxCutsAhead && cycle > closed+maxCutsAhead+1 {
			continue
		}
		if len(say) > 0 && cycle > closed || v.uptime.lost(wholeService, now, net.Opened(cycle).Add(ahead), net.Cutoff(cycle).Add(ahead)) > 0 {
			say = append(say, net.ClockVote(protocol.Away, cycle, round))
		}
	}
	return say
}

// heldUp tells the log that the service is away in the cycle whose time it is, if a cut waits. That cycle's rows are saved for an earlier one meanwhile.
func (v *outageVotes) heldUp(net *protocol.Network, now time.Time, round, closed, mayCut uint64) []protocol.Claim {
	due := net.Due(now)
	vote := net.ClockVote(protocol.Away, min(due, closed+net.AwayReach())+1, round)
	if vote.Number <= v.told || now.Sub(net.Cutoff(closed+1)) < replica.ShortestOutage {
		return nil
	}
	// Three authorities can hold a cut, and include an honest one.
	if mayCut == due && v.heard(vote) <= protocol.Council.Faults() {
		return nil
	}
	return []protocol.Claim{vote}
}

// leftBehind does the same if the cut waits for slow clocks. The shards then refuse what must be accepted by an earlier cut-off, so it takes the word of both ledgers.
func (v *outageVotes) leftBehind(net *protocol.Network, round, closed uint64, ahead time.Duration) []protocol.Claim {
	now := v.now()
	if cuts, known := v.uptime.cutTime(now, ahead); !known || !net.MeasuresOutages() || net.Due(cuts) > closed {
		return nil
	}
	reached, known := v.uptime.reached(now)
	if !known || reached.Sub(net.Cutoff(closed+1)) < fundingSlack {
		return nil
	}
	if cycle := min(net.Due(reached), closed+net.AwayReach()) + 1; cycle > v.told {
		return []protocol.Claim{net.ClockVote(protocol.Away, cycle, round)}
	}
	return nil
}

// lastCut returns the last cycle, up to one that is due, whose cut need not wait for what an outage has held up.
func (v *outageVotes) lastCut(net *protocol.Network, stakes council.Stakes, round, closed, due uint64, ahead time.Duration) uint64 {
	stakes.AnyMandate = v.anyMandate
	now, upTo := v.now(), min(due, closed+maxCutsAhead)
	if _, starting := v.uptime.lastAway(now); starting && v.founding {
		return due
	}
	// Three authorities include an honest one that has seen the time pass. A faster clock may have said it before the outage.
	seen, doubted := upTo, protocol.Council.Faults()+v.uptime.faster(now)
	for seen > closed && v.heard(net.ClockVote(protocol.Cut, seen, round)) <= doubted {
		seen--
	}
	waits := func(cycle uint64, owed council.Span, longest time.Duration) bool {
		opened, cutoff := net.Opened(owed.First).Add(ahead), net.Cutoff(cycle).Add(ahead)
		return v.uptime.lost(intakeOnly, now, opened, cutoff) > 0 && v.uptime.served(intakeOnly, now, opened) < owed.Length(net)+fundingSlack &&
			v.uptime.served(intakeOnly, now, cutoff)+v.earlier.cut.of(cycle) < min(longest, cmp.Or(v.node.FundingWait, longest))
	}
	lostSinceOpening := func(s scope, cycle uint64) time.Duration {
		return v.uptime.lost(s, now, net.Opened(cycle).Add(ahead), now.node)
	}
	// From version 4, what less than a cycle's outage has held up can go in the next cycle, unless that is of another day.
	forRows := func(cycle uint64) bool {
		span := council.Span{First: cycle, Last: cycle}
		pressing := !net.Reprieves() || net.Day(cycle+1) > net.Day(cycle) || lostSinceOpening(intakeOnly, cycle) >= span.Length(net)
		return pressing && waits(cycle, span, stakes.CutWait(net, cycle, due))
	}
	// A revocation that the council's absence has held up must reach the log before the backlog is netted, since it ends the allowance.
	// An absence that was shorter than the wait is not worth it.
	forRevocations := func(cycle uint64) bool {
		wait, cutoff := stakes.RevocationWait(net, cycle), net.Cutoff(cycle).Add(ahead)
		return wait > 0 && v.uptime.lost(councilOnly, now, cutoff.Add(-wait), now.node) > 0 && lostSinceOpening(councilOnly, cycle) >= wait &&
			v.uptime.served(councilOnly, now, cutoff)+v.earlier.cut.of(cycle) < min(wait, cmp.Or(v.node.FundingWait, wait))
	}
	// Once the next cycle is due too, this one is late, and uses up no try.
	tries := v.absence.Took(stakes.FirstTry, uint64(net.CarryCycles))
	forTries := due == closed+1 && !v.absence.Reprieved(net, stakes.FirstTry) && tries != (council.Span{}) && waits(due, tries, tries.Length(net))
	for cycle := seen + 1; cycle <= upTo; cycle++ {
		if !forTries && !forRevocations(cycle) && !forRows(cycle) {
			continue
		}
		if cycle > v.heldUpTo {
			v.heldUpTo = upTo
			v.heldSince = now.node
			if cycle <= v.earlier.cut.upTo {
				v.heldUpTo = v.earlier.cut.upTo
			}
		}
		if cycle != v.heldCut {
			v.heldCut = cycle
			v.node.Log.Info("a cut waits for the rows that an outage has held up, since it ends a last day or a last try, or venues have allowances", "cycle", cycle)
		}
		return cycle - 1
	}
	return due
}

// afterwards returns what else there is to say.
func (v *outageVotes) afterwards(net *protocol.Network, ahead time.Duration) (say []protocol.Claim) {
	if v.queueCount.Number > v.queuesCounted {
		say = append(say, v.queueCount)
	}
	// Authorities differ in how far they have come and in what they have measured, so they name round numbers.
	for step := uint64(128); step > 1 && v.serviceWanted > 0; step /= 4 {
		since := (v.settled + 1 + step) / step * step
		if net.TimesOutages() && since > v.closed+1 {
			continue
		}
		if v.uptime.served(wholeService, v.now(), v.uptime.opened(net.Opened(since), ahead)) >= v.serviceWanted+fundingSlack {
			say = append(say, council.ServedClaim(since, v.serviceWanted))
		}
	}
	lacking := func(span council.Span) bool {
		now, length := v.now(), span.Length(net)
		return v.uptime.served(wholeService, now, v.uptime.opened(net.Opened(span.First), ahead)) < length+fundingSlack &&
			v.uptime.served(wholeService, now, v.owedSince)+v.earlier.funding.of(v.madeUp.Number) < min(length, cmp.Or(v.node.FundingWait, length))
	}
	// Three authorities include an honest one that has measured it, so restarts of the others do not begin the wait again.
	if len(v.owed) > 0 && (!slices.ContainsFunc(v.owed, lacking) || v.heard(v.madeUp) > protocol.Council.Faults()) {
		say = append(say, v.madeUp)
	}
	return say
}

// measure brings the waits up to date, for a later process to go on from. It leaves out what may yet turn out to be an outage.
func (v *outageVotes) measure(w waits, closed uint64) waits {
	sure := func(s scope, since time.Time) time.Duration {
		return max(0, v.uptime.served(s, v.now(), since)-(replica.ShortestOutage-replica.PulsePeriod)).Truncate(replica.PulsePeriod)
	}
	if cycle := v.madeUp.Number; len(v.owed) > 0 && cycle >= w.funding.upTo {
		w.funding = waited{upTo: cycle, served: v.earlier.funding.of(cycle) + sure(wholeService, v.owedSince)}
	}
	if cycle := v.heldUpTo; v.heldCut > closed && cycle >= w.cut.upTo {
		w.cut = waited{upTo: cycle, served: v.earlier.cut.of(cycle) + sure(intakeOnly, v.heldSince)}
	}
	return w
}
