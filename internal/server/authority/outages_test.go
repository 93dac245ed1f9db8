package authority

import (
	"testing"
	"time"

	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

// inMinutes returns a network whose cycles last a minute, and whose first opens now.
func (p *pulsing) inMinutes() *protocol.Network {
	return cast.New(func(g *protocol.Genesis) { g.Origin, g.CycleMS = p.now.UnixMilli(), 60_000 }).Net
}

func numbersOf(claims []protocol.Claim) (numbers []uint64) {
	for _, c := range claims {
		numbers = append(numbers, c.Number)
	}
	return numbers
}

// Two authorities are down, so the log needs all the others. By the slow clock, which the cuts wait for, the outage is in the second cycle.
func TestASlowClockAndTheRightOnesNameOneCycleOfAnOutage(t *testing.T) {
	for wrongBy, want := range map[time.Duration][]uint64{0: {3, 2}, -30 * time.Second: {2}} {
		p := newPulsing()
		net, v := p.inMinutes(), p.votes()
		p.wrongBy, v.told = wrongBy, 1
		p.pass(130*time.Second, 5, 6)
		p.pass(5*time.Second, 4, 5, 6)
		p.pass(time.Second, 5, 6)
		story.Want(t, "the cycles named", numbersOf(v.away(net, 0, 1, net.Due(p.moment().node)+1, 0)), want)
	}
}

func TestAHeldCutIsToldAsAnOutageOfTheNextCycle(t *testing.T) {
	for name, c := range map[string]struct {
		overdue time.Duration
		mayCut  uint64
		others  int
		want    []uint64
	}{
		"it is held":                     {time.Second, 1, 0, []uint64{3}},
		"into a later cycle":             {61 * time.Second, 1, 0, []uint64{4}},
		"only while the stakes are read": {100 * time.Millisecond, 1, 0, nil},
		"by three others":                {time.Second, 2, 3, []uint64{3}},
		"by two who may lie":             {time.Second, 2, 2, nil},
		"and is not due":                 {-time.Second, 1, 3, nil},
	} {
		p := newPulsing()
		net, v := p.inMinutes(), p.votes()
		v.told, v.heard = 2, func(protocol.Claim) int { return c.others }
		story.Want(t, name, numbersOf(v.heldUp(net, net.Cutoff(2).Add(c.overdue), 0, 1, c.mayCut)), c.want)
	}
}

// So many authorities, and replicas of each ledger, are a minute ahead of this one.
func TestASlowClockFollowsOnlyAMajorityOfEveryGroup(t *testing.T) {
	for later, want := range map[[3]int]time.Duration{{4, 3, 3}: -time.Minute, {3, 4, 4}: 0, {6, 2, 4}: 0, {6, 4, 2}: 0} {
		p := newPulsing()
		p.pass(time.Second)
		for _, g := range protocol.Groups {
			for i := range later[g] {
				p.hear(p.moment(), g.Node(i), replica.Pulse{Time: p.now.Add(time.Minute)})
			}
		}
		story.Want(t, "what is taken off its time", p.unwitnessed(p.now, p.now), want)
		p.pass(time.Second)
		story.Want(t, "that once they agree with it", p.unwitnessed(p.now, p.now), 0)
	}
}

// passWithTwoSlow has two authorities down, and two whose clocks are two minutes slow. The three others are too few for those to follow.
func (p *pulsing) passWithTwoSlow(d time.Duration) {
	for range d / replica.PulsePeriod {
		p.pass(replica.PulsePeriod, 3, 4, 5, 6)
		for _, slow := range []protocol.NodeID{3, 4} {
			p.hear(p.moment(), slow, replica.Pulse{Time: p.now.Add(-2 * time.Minute), Working: true})
		}
	}
}

func TestAWaitForFundingGoesByTheClockThatTheCutsWaitFor(t *testing.T) {
	p := newPulsing()
	net, v := p.inMinutes(), p.votes()
	p.passWithTwoSlow(150 * time.Second)
	v.owed, v.owedSince = []council.Span{{First: 1, Last: 1}}, p.now
	story.Want(t, "the votes half a minute after the cycle opened", len(v.afterwards(net, 0)), 0)
	p.passWithTwoSlow(32 * time.Second)
	story.Want(t, "the votes once it is served", len(v.afterwards(net, 0)), 1)
}

func TestCutsThatWaitForSlowClocksCountAsAnOutage(t *testing.T) {
	knownbug.Expect(t, "slow-clock-hides-outage", `nor tells of an outage`, func(t *testing.T) {
		p := newPulsing()
		net, v := p.inMinutes(), p.votes()
		p.wrongBy = -2 * time.Minute
		p.now = net.Cutoff(5) // It starts here, and so has never heard the two that are down.
		p.passWithTwoSlow(90 * time.Second)
		ahead := p.unwitnessed(p.moment().node, net.Cutoff(5))
		now := p.moment().node.Add(-ahead)
		if due := net.Due(now); due < 6 && len(v.away(net, 0, 5, due+1, ahead))+len(v.heldUp(net, now, 0, 5, due)) == 0 {
			t.Error("a slow authority neither cuts the sixth cycle nor tells of an outage")
		}
	})
}

func TestNoClockFollowsOthersToAnotherDate(t *testing.T) {
	p := newPulsing()
	p.wrongBy = -24 * time.Hour
	p.pass(time.Second)
	story.Want(t, "what is taken off its time", p.unwitnessed(p.moment().node, p.moment().node), 0)
}

func TestAPauseDoesNotEndAWaitThatGoesByASlowClock(t *testing.T) {
	knownbug.Expect(t, "blip-ends-slow-clock-wait", `the votes in the pause`, func(t *testing.T) {
		p := newPulsing()
		net, v := p.inMinutes(), p.votes()
		p.passWithTwoSlow(150 * time.Second)
		v.owed, v.owedSince = []council.Span{{First: 1, Last: 1}}, p.now
		p.pass(2*replica.ShortestOutage, 3, 4, 5, 6)
		story.Want(t, "the votes in the pause", len(v.afterwards(net, 0)), 0)
	})
}

// Five authorities do this together, so none of them hears three others.
func TestAWaitForFundingEndsThoughAuthoritiesKeepRestarting(t *testing.T) {
	knownbug.Expect(t, "restarts-renew-the-wait", `still waits`, func(t *testing.T) {
		p := newPulsing()
		net := p.inMinutes()
		for range 10 {
			p.uptime = newPulsing().uptime
			v := p.votes()
			v.owed, v.owedSince = []council.Span{{First: 1, Last: 5}}, p.now
			p.pass(2 * time.Minute)
			if len(v.afterwards(net, 0)) > 0 {
				return
			}
		}
		t.Error("after 20 minutes of service, it still waits for five")
	})
}
