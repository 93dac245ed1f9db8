package intake_test

import (
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// queuedAtVenue returns trades of which Ada's mandate has room for ten.
func queuedAtVenue(w *story.World, count int) (trades []protocol.Obligation) {
	for range count {
		trades = append(trades, w.NewVenueTrade(xams, "ada", "bob", "GILT", 1, 100))
	}
	return trades
}

// Each has a limit of two, and five cycles are missed. Whoever comes a cycle late has lost only the one limit that lapses.
func TestMembersAndVenuesSpendOnlyTheirOwnMissedLimits(t *testing.T) {
	members := func(w *story.World) int { return countOf(w.Submit(between(w, "ada", "bob", 20)...), protocol.OK) }
	venue := func(w *story.World) int { return countOf(w.SubmitBundle(queuedAtVenue(w, 20)...), protocol.OK) }
	for _, senders := range [][]func(*story.World) int{{venue, members, venue, members}, {members, venue, members, venue}} {
		w := mandated(t, func(g *protocol.Genesis) { g.ObligationLimit, g.Venues[0].Limit = 2, 2 })
		w.Give(w.NextMandate("ada", xams, protocol.NoLimit, 0), w.NextMandate("bob", xams, protocol.NoLimit, protocol.NoLimit))
		miss(w, 5)
		var saved []int
		for _, send := range senders {
			restart(t, w)
			saved = append(saved, send(w))
			w.Cut()
		}
		story.Want(t, "what each saves in turn", saved, []int{12, 10, 2, 2})
	}
}

// Ten missed cycles hand on 400 rows. Two members have queued three in each, and get three cycles to save them.
func TestALeagueLeavesOthersTheRoomOfMissedCycles(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.ObligationTotal = 80 })
	miss(w, 10)
	queue := between(w, "ada", "bob", 30)
	for cycle := 0; cycle < 3 && len(queue) > 0; cycle++ {
		w.Submit(between(w, "cyd", "dee", 500)...)
		queue = queue[countOf(w.Submit(queue...), protocol.OK):]
		w.Cut()
	}
	story.Want(t, "still queued", len(queue), 0)
}

// The two heavy members need three quarters of all that is handed on, and the league always comes first.
func TestALightLeagueTakesLittleOfTheRoomOfMissedCycles(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.ObligationTotal, g.Weights = 80, map[string]int64{"ada": 100, "bob": 50} })
	miss(w, 10)
	queue := between(w, "ada", "bob", 300)
	for range 2 {
		restart(t, w)
		story.Want(t, "what the league saves", countOf(w.Submit(between(w, "cyd", "dee", 500)...), protocol.OK), 40)
		queue = queue[countOf(w.Submit(queue...), protocol.OK):]
		w.Cut()
	}
	story.Want(t, "still queued", len(queue), 0)
}

// afterAnOutage has a funded venue's business go on for 60 cycles, after six that were missed. Some of the mandate is open throughout.
func afterAnOutage(t *testing.T, open, inACycle int) (queued, rejected int) {
	w := allowing(t)
	w.Deposit("ada", protocol.CashName, 1_000_000)
	w.Deposit("bob", "GILT", 1000)
	for _, o := range queuedAtVenue(w, open) {
		o.Timing = protocol.Timing{SettlementDate: cast.Today.AddDays(2)}
		w.SubmitBundle(o)
	}
	w.Settle()
	miss(w, 6)
	queue := queuedAtVenue(w, 6*inACycle)
	var sent []protocol.Obligation
	for range 60 {
		queue = append(queue, queuedAtVenue(w, inACycle)...)
		saved := countOf(w.SubmitBundle(slices.Clone(queue)...), protocol.OK)
		w.Settle()
		sent = append(sent, queue[:saved]...)
		queue = queue[saved:]
	}
	for _, o := range sent {
		switch s := w.Status(o); {
		case s.State == outcome.Rejected:
			rejected++
		case !s.Final():
			queued++
		}
	}
	return queued + len(queue), rejected
}

func TestAnOutageRejectsNothingUnderAMandateThatIsHalfOpen(t *testing.T) {
	_, rejected := afterAnOutage(t, 5, 3)
	story.Want(t, "trades rejected", rejected, 0)
}

func TestAQueueClearsUnderAMandateThatIsMostlyUsedInEachCycle(t *testing.T) {
	queued, _ := afterAnOutage(t, 0, 8)
	story.Want(t, "still queued", queued, 0)
}

func TestMissedCyclesHandOnTheirRoomOnceThoughTheirCutWaits(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.ObligationLimit, g.Shards = 2, 1 })
	saved := func() int { return countOf(w.Submit(between(w, "ada", "bob", 20)...), protocol.OK) }
	w.Away(4)
	w.Away(7)
	restart(t, w)
	w.Away(7)
	story.Want(t, "saved for the seven cycles", saved(), 14)
	miss(w, 5)
	story.Want(t, "saved after their cut", saved(), 2)
}

// The first cycle's cut is held. In version 3, authorities name no cycle beyond the 33rd, however long the outage was.
func TestAHeldCutTakesNoRowAfterItsTimeForAcceptance(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.Version = 3 })
	until := func(cycle uint64) protocol.Obligation {
		o := w.NewTrade("ada", "bob", "GILT", 1, 1)
		o.AcceptByMS = uint64(w.Net.Cutoff(cycle).UnixMilli())
		return w.Obligation(o)
	}
	inTime := until(1)
	story.Want(t, "a row in time", w.Submit(inTime)[0].Reason, protocol.OK)
	for _, away := range []uint64{2, 3, 32} {
		w.Away(away)
		restart(t, w)
		story.Want(t, "a row whose time has passed", w.Submit(until(away - 1))[0].Reason, protocol.TooLate)
		story.Want(t, "a retry, and a row with time left", countOf(w.Submit(inTime, until(away)), protocol.OK), 2)
	}
	w.Away(33)
	doubtful := until(50)
	story.Want(t, "a row whose time may have passed", w.Submit(doubtful)[0].Reason, protocol.ObligationLimit)
	miss(w, 40)
	story.Want(t, "that row after the cuts", w.Submit(doubtful)[0].Reason, protocol.OK)
}

func TestMissedCyclesKeepTheirRoomThoughTheyAreCutOneByOne(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.ObligationLimit, g.Shards = 2, 1 })
	w.Away(7)
	for range 6 {
		w.Cut()
	}
	story.Want(t, "saved for the seven cycles", countOf(w.Submit(between(w, "ada", "bob", 20)...), protocol.OK), 12)
}

// acceptedBy sends a new trade that must be accepted by a time, and returns the answer.
func acceptedBy(w *story.World, t time.Time) protocol.Reason {
	o := w.NewTrade("ada", "bob", "GILT", 1, 1)
	o.AcceptByMS = uint64(t.UnixMilli())
	return w.Submit(w.Obligation(o))[0].Reason
}

// heldCutSetsCycle holds the first cycle's cut until the time of a later cycle. The cut then changes the length of the cycles, to so many tenths of what it was.
func heldCutSetsCycle(t *testing.T, away uint64, tenths int64, edits ...func(*protocol.Genesis)) (*story.World, *protocol.Network) {
	w := story.New(t, edits...)
	w.Approve(w.Motion(protocol.SetCycle{MS: w.Net.CycleMS * tenths / 10}), 0, 1, 2, 3, 4)
	w.Away(away)
	w.Cut()
	restart(t, w)
	return w, w.Council.Network()
}

func TestAHeldCutThatLengthensTheCycleMakesNoRowTooLate(t *testing.T) {
	for _, away := range []uint64{2, 7, 11} {
		w, net := heldCutSetsCycle(t, away, 100)
		story.Want(t, "a row that is in time", acceptedBy(w, net.Cutoff(2)), protocol.OK)
		story.Want(t, "the last cycle that the outage covers", w.Council.AwayUpTo(), 2)
		w.Away(3)
		story.Want(t, "such a row after a second outage", acceptedBy(w, net.Cutoff(2)), protocol.TooLate)
	}
	w, net := heldCutSetsCycle(t, 7, 100, func(g *protocol.Genesis) { g.Version = 3 })
	story.Want(t, "the answer that version 3 must replay", acceptedBy(w, net.Cutoff(2)), protocol.TooLate)
}

// The outage was in the old seventh cycle, which is now the cycles from 52 to 61.
func TestAHeldCutThatShortensTheCycleTakesNoRowAfterItsTime(t *testing.T) {
	w, net := heldCutSetsCycle(t, 7, 1)
	story.Want(t, "a row whose time has passed", acceptedBy(w, net.Cutoff(51)), protocol.TooLate)
	story.Want(t, "a row whose time may have passed", acceptedBy(w, net.Cutoff(60)), protocol.ObligationLimit)
	story.Want(t, "a row with time left", acceptedBy(w, net.Cutoff(61)), protocol.OK)
	story.Want(t, "the last cycle that the outage covers", w.Council.AwayUpTo(), 52)
	w.Away(55)
	story.Want(t, "the row in doubt, once the log has the time", acceptedBy(w, net.Cutoff(60)), protocol.OK)

	w, net = heldCutSetsCycle(t, 7, 1)
	miss(w, 52)
	story.Want(t, "that row, once the cuts have caught up", acceptedBy(w, net.Cutoff(60)), protocol.OK)
}

func TestARepairOfTheScheduleForgetsAnOutageThatWrongClocksToldOf(t *testing.T) {
	w := story.New(t)
	miss(w, 9)
	w.Away(20)
	open := w.Council.Closed() + 1
	w.Approve(w.Motion(protocol.RepairSchedule{Cycle: open, CutoffMS: w.Net.Cutoff(2).UnixMilli()}), 0, 1, 2, 3, 4)
	story.Want(t, "a row that is in time", acceptedBy(w, w.Net.Cutoff(2)), protocol.OK)
	story.Want(t, "the last cycle that the outage covers", w.Council.AwayUpTo(), open)
}

func TestTheLogShowsTheTimeForADayOfMissedCycles(t *testing.T) {
	w := story.New(t)
	w.Away(288)
	story.Want(t, "a row whose time has passed", acceptedBy(w, w.Net.Cutoff(287)), protocol.TooLate)
	story.Want(t, "a row with time left", acceptedBy(w, w.Net.Cutoff(288)), protocol.OK)
	w.Away(289)
	story.Want(t, "a row whose time may have passed", acceptedBy(w, w.Net.Cutoff(300)), protocol.ObligationLimit)
}
