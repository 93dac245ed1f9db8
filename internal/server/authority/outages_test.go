package authority

import (
	"log/slog"
	"os"
	"path/filepath"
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

// Four authorities and both ledgers are a minute ahead. A fifth that went by their time would cut a cycle early.
func TestNoClockFollowsFasterOnes(t *testing.T) {
	p := newPulsing()
	p.pass(time.Second)
	for id := protocol.NodeID(3); id < protocol.Nodes; id++ {
		p.hear(p.moment(), id, replica.Pulse{Time: p.now.Add(time.Minute)})
	}
	story.Want(t, "what is taken off its time", p.unwitnessed(p.now, p.now), 0)
}

// passWithTwoSlow has two authorities down, and two whose clocks are two minutes slow.
func (p *pulsing) passWithTwoSlow(d time.Duration) {
	for range d / replica.PulsePeriod {
		p.pass(replica.PulsePeriod, 3, 4, 5, 6)
		for _, slow := range []protocol.NodeID{3, 4} {
			p.hear(p.moment(), slow, replica.Pulse{Time: p.now.Add(-2 * time.Minute)})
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

// The right clocks and the slow ones must name the same cycle, since the log needs all five.
func TestCutsThatWaitForSlowClocksCountAsAnOutage(t *testing.T) {
	for _, wrongBy := range []time.Duration{0, -2 * time.Minute} {
		p := newPulsing()
		net, v := p.inMinutes(), p.votes()
		p.wrongBy = wrongBy
		p.now = net.Cutoff(5) // It starts here, and so has never heard the two that are down.
		p.passWithTwoSlow(59 * time.Second)
		story.Want(t, "the cycles named before the cut-off", numbersOf(v.leftBehind(net, 0, 5, 0)), []uint64(nil))
		p.passWithTwoSlow(31 * time.Second)
		story.Want(t, "and after it", numbersOf(v.leftBehind(net, 0, 5, p.unwitnessed(p.moment().node, net.Cutoff(5)))), []uint64{7})
	}
}

// Three have come back with clocks that are behind the log. They can only go by the ledgers.
func TestThreeSlowAuthoritiesTellOfTheirOutage(t *testing.T) {
	p := newPulsing()
	net, v := p.inMinutes(), p.votes()
	p.wrongBy, p.now = -5*time.Minute, net.Cutoff(7).Add(time.Second)
	p.pass(time.Second, 0, 1, 2, 5, 6)
	for id := range protocol.NodeID(3) {
		p.hear(p.moment(), id, replica.Pulse{Time: p.moment().node})
	}
	story.Want(t, "the cycles named", numbersOf(v.leftBehind(net, 0, 5, 0)), []uint64{8})
}

// Two authorities and a replica are down. One host is slow, and has this authority and another replica of that ledger.
func TestASlowHostHidesNoLateCut(t *testing.T) {
	p := newPulsing()
	net, v := p.inMinutes(), p.votes()
	p.wrongBy, p.now = -5*time.Minute, net.Cutoff(8).Add(time.Second)
	p.pass(time.Second, 0, 5, 6, protocol.TitleNet.Node(0), protocol.TitleNet.Node(1))
	for _, id := range []protocol.NodeID{0, protocol.TitleNet.Node(0)} {
		p.hear(p.moment(), id, replica.Pulse{Time: p.moment().node})
	}
	story.Want(t, "the cycles named", numbersOf(v.leftBehind(net, 0, 5, 0)), []uint64{9})
}

// So many authorities, and replicas of each ledger, are an hour ahead. No cut is late for it.
func TestFastClocksAloneCallNoCutLate(t *testing.T) {
	for _, fast := range [][3]int{{0, 0, 0}, {2, 4, 0}, {4, 1, 1}, {3, 2, 0}, {4, 4, 1}, {2, 2, 4}} {
		p := newPulsing()
		net, v := p.inMinutes(), p.votes()
		p.pass(30 * time.Second)
		for g, count := range fast {
			for i := range count {
				p.hear(p.moment(), protocol.Group(g).Node(i), replica.Pulse{Time: p.now.Add(time.Hour)})
			}
		}
		story.Want(t, "the cycles named", numbersOf(v.leftBehind(net, 0, 0, 0)), []uint64(nil))
	}
}

// Each ledger has one replica down and one slow. The council cannot tell that from its own clocks being fast, with two of each ledger's.
func TestCutsThatWaitForAWitnessCountAsAnOutage(t *testing.T) {
	p := newPulsing()
	net, v := p.inMinutes(), p.votes()
	p.now = net.Cutoff(5).Add(10 * time.Second)
	for id := range protocol.NodeID(protocol.Nodes) {
		if !id.Group().IsLedger() || id.Index() > 1 {
			p.hear(p.moment(), id, replica.Pulse{Time: p.now})
		} else if id.Index() == 1 {
			p.hear(p.moment(), id, replica.Pulse{Time: p.now.Add(-270 * time.Second)})
		}
	}
	ahead := p.unwitnessed(p.moment().node, net.Opened(1))
	story.Want(t, "what is taken off its time", ahead, 270*time.Second)
	story.Want(t, "the cycles named", numbersOf(v.leftBehind(net, 0, 0, ahead)), []uint64{6})
}

// The right clocks have voted for the day's last cut before the outage, which by the slow ones is in that cycle.
func TestASlowClockHoldsACutThatFasterOnesHaveSaid(t *testing.T) {
	p := newPulsing()
	p.now = protocol.Date(20300103).Midnight().Add(-time.Minute - time.Second)
	net, v := p.inMinutes(), p.votes()
	p.wrongBy, v.heard = -2*time.Minute, func(protocol.Claim) int { return 3 }
	p.passWithTwoSlow(130 * time.Second)
	p.pass(30*time.Second, 3, 4, 5, 6)
	p.passWithTwoSlow(25 * time.Second)
	story.Want(t, "the last cut that it says", v.lastCut(net, council.Stakes{Dated: true}, 0, 0, 1, 0), 0)
}

// Three replicas of a ledger are as wrong as this authority, but one has been gone for a while when the others start.
func TestTheClockOfADeadNodeWitnessesNothing(t *testing.T) {
	p := newPulsing()
	p.wrongBy = time.Hour
	began := p.now
	hear := func(i int) {
		p.hear(p.moment(), protocol.TitleNet.Node(i), replica.Pulse{Time: p.moment().node, Trouble: replica.NotReady})
	}
	hear(0)
	p.pass(time.Minute, protocol.TitleNet.Node(0))
	hear(1)
	hear(2)
	story.Want(t, "what is taken off its time", p.unwitnessed(p.moment().node, began), time.Hour)
}

func TestAWaitThatGoesByASlowClockKeepsItsLength(t *testing.T) {
	for name, silent := range map[string][]protocol.NodeID{"a pause of one more": {3, 4, 5, 6}, "the return of the two": nil} {
		p := newPulsing()
		net, v := p.inMinutes(), p.votes()
		p.passWithTwoSlow(150 * time.Second)
		v.owed, v.owedSince = []council.Span{{First: 1, Last: 1}}, p.now
		p.pass(3*replica.ShortestOutage, silent...)
		story.Want(t, "the votes after "+name, len(v.afterwards(net, 0)), 0)
	}
}

func TestPulsesThatHaveWaitedOutAPauseLengthenNoWait(t *testing.T) {
	p := newPulsing()
	p.pass(time.Minute)
	sent := p.now
	p.now = p.now.Add(time.Minute)
	for id := range protocol.NodeID(protocol.Nodes) {
		p.hear(p.moment(), id, replica.Pulse{Time: sent})
	}
	p.pass(time.Minute)
	story.Want(t, "by how much a cycle opened late", p.opened(sent, 0).Sub(sent), 0)
}

// restartUntil restarts an authority after every 20 s of service, until it ends a wait. It returns how much service that took.
// Five do this together, so none of them hears three others.
func restartUntil(t *testing.T, p *pulsing, ended func(*outageVotes) bool) (served time.Duration) {
	path := filepath.Join(t.TempDir(), "waits")
	for range 100 {
		p.uptime = newPulsing().uptime
		p.now = p.now.Add(time.Second)
		p.pass(replica.PulsePeriod)
		v := p.votes()
		var err error
		v.owedSince = p.now
		if v.earlier, err = readWaits(path, v.node.Log); err != nil {
			t.Fatal(err)
		}
		for range 20 {
			if ended(v) {
				return served
			}
			p.pass(time.Second)
			served += time.Second
		}
		if err := v.measure(v.earlier, 0).write(path); err != nil {
			t.Fatal(err)
		}
	}
	t.Fatal("it still waits")
	return 0
}

func TestAWaitForFundingEndsThoughAuthoritiesKeepRestarting(t *testing.T) {
	p := newPulsing()
	net := p.inMinutes()
	story.Want(t, "the service for a wait of five minutes", restartUntil(t, p, func(v *outageVotes) bool {
		v.owed, v.madeUp.Number = []council.Span{{First: 1, Last: 5}}, 5
		return len(v.afterwards(net, 0)) > 0
	}), 308*time.Second)
}

func TestAHeldCutComesThoughAuthoritiesKeepRestarting(t *testing.T) {
	p := newPulsing()
	p.now = protocol.Date(20300103).Midnight().Add(-time.Minute - time.Second)
	net := p.inMinutes()
	p.now = net.Cutoff(1)
	story.Want(t, "the service for a wait of a minute", restartUntil(t, p, func(v *outageVotes) bool {
		return v.lastCut(net, council.Stakes{Dated: true}, 0, 0, net.Due(p.now), 0) > 0
	}), 62*time.Second)
}

func TestAnEarlierWaitShortensNoLaterOne(t *testing.T) {
	p := newPulsing()
	net, v := p.inMinutes(), p.votes()
	v.earlier.funding = waited{upTo: 4, served: time.Hour}
	v.owed, v.madeUp.Number, v.owedSince = []council.Span{{First: 1, Last: 5}}, 5, p.now
	p.pass(time.Minute)
	story.Want(t, "the votes", len(v.afterwards(net, 0)), 0)
}

func TestDamagedWaitsCountForNothing(t *testing.T) {
	path := filepath.Join(t.TempDir(), "waits")
	if err := (waits{funding: waited{upTo: 1, served: time.Hour}}).write(path); err != nil {
		t.Fatal(err)
	}
	if err := os.Truncate(path, 6); err != nil {
		t.Fatal(err)
	}
	if read, err := readWaits(path, slog.New(slog.DiscardHandler)); read != (waits{}) || err != nil {
		t.Errorf("it reads %+v: %v", read, err)
	}
}

// The replicas are back, and their pulses say that they work. They take no deposit until they are let in.
func TestTheTimeForWhichALedgerIsShutOutIsAnOutage(t *testing.T) {
	for _, ledger := range protocol.Ledgers {
		w, p := story.New(t), newPulsing()
		v := p.votes()
		p.pass(5 * time.Second)
		began := p.now
		for _, lift := range []bool{false, true} {
			w.Enact(protocol.ShutOut{Ledger: ledger, Lift: lift})
			v.observe(w.Council)
			p.pass(time.Minute)
			story.Want(t, "the time that is lost", p.lost(wholeService, p.moment(), began, p.now), time.Minute)
		}
		story.Want(t, "that lost to intake", p.lost(intakeOnly, p.moment(), began, p.now), 0)
	}
}

func TestCutsAreOnTimeThoughTheyNeedASlowClock(t *testing.T) {
	p := newPulsing()
	p.passWithTwoSlow(time.Minute)
	cuts, known := p.cutTime(p.moment(), 0)
	story.Want(t, "that five authorities work", known, true)
	knownbug.Expect(t, "slow-clock-delays-cuts", `how late the cuts are`, func(t *testing.T) {
		story.Want(t, "how late the cuts are", p.now.Sub(cuts), 0)
	})
}

func TestAnOutageOfTenHoursIsToldAtOnceInFewVotes(t *testing.T) {
	p := newPulsing()
	net, v := p.inMinutes(), p.votes()
	p.pass(time.Second)
	p.now = net.Opened(121)
	p.pass(time.Second)
	named := numbersOf(v.away(net, 0, 0, 121, 0))
	story.Want(t, "how many cycles are named, the first, and the last", []uint64{uint64(len(named)), named[0], named[len(named)-1]}, []uint64{66, 121, 1})
	v.heard = func(protocol.Claim) int { return 0 }
	story.Want(t, "what a held cut names", numbersOf(v.heldUp(net, p.now, 0, 0, 0)), []uint64{121})
	story.Want(t, "what it names after two days", numbersOf(v.heldUp(net, net.Opened(2880), 0, 0, 0)), []uint64{289})
}
