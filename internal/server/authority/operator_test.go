package authority

import (
	"math/big"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/governance"
	"korvane.example/korvane/internal/server/timeline"
	"korvane.example/korvane/protocol"
)

// A repair has a time in its bytes like any motion, but stays open until its cycle is cut.
func TestARepairIsShownWithNoTimeAtWhichItLapses(t *testing.T) {
	for change, want := range map[protocol.Change]float64{protocol.Halt{}: 1000, protocol.RepairSchedule{Cycle: 2, CutoffMS: 1}: 0} {
		status := governance.MotionStatus{Motion: protocol.Motion{Lapses: 1000, Changes: []protocol.Change{change}}}
		if got := describeMotion(status).LapsesMs; got != want {
			t.Errorf("%q lapses at %v, want %v", change, got, want)
		}
	}
}

// An authority that was paused while TitleNet answered has no time for that, just as it has none for ReserveLedger, which is silent.
func TestAStepThatWasMissedIsNotAwaited(t *testing.T) {
	recorder, o := timeline.New(nil), council.Overview{Closed: 1, Attempt: 1}
	awaited := func(now time.Time) [4]bool {
		recorder.Observe(o, now, true)
		story := council.Cycle{Attempts: []council.Attempt{{Proposal: protocol.Proposal{Attempt: 1}}}}
		a := describeTimeline(story, recorder.Times(1, func(*timeline.Attempt) {}), o).Attempts[0]
		return [4]bool{a.Titlenet.AwaitsAnswer, a.Reserve.AwaitsAnswer, a.Titlenet.AwaitsApplied, a.Reserve.AwaitsApplied}
	}
	bonds, cash := &o.Ledgers[protocol.TitleNet], &o.Ledgers[protocol.ReserveLedger]
	want := func(when string, got, want [4]bool) {
		if got != want {
			t.Errorf("%s it awaits %v, want %v", when, got, want)
		}
	}
	*bonds, *cash = council.Exchange{Issued: 1, Awaited: 1}, council.Exchange{Issued: 1, Awaited: 1}
	want("at the proposal", awaited(time.Unix(1, 0)), [4]bool{true, true})
	bonds.Received = 1
	want("after an answer that it missed", awaited(time.Time{}), [4]bool{false, true})
	o.Settled, o.Attempt, cash.Received, bonds.Issued, cash.Issued = 1, 0, 1, 2, 2
	want("at the commit", awaited(time.Unix(2, 0)), [4]bool{false, false, true, true})
	cash.Received = 2
	want("after a report that it missed", awaited(time.Time{}), [4]bool{false, false, true, false})
}

func TestTheLargestLacksOfEachLedgerAreListed(t *testing.T) {
	var l largestLacks
	for i := range 1000 {
		short := big.NewInt(int64(i*7%1000 - 100))
		l.add(lack{account: protocol.AccountOf(protocol.Member(i), protocol.Cash), short: short})
	}
	l.add(lack{account: protocol.AccountOf(0, 1), short: big.NewInt(1)})
	cash := l.byLedger[protocol.ReserveLedger]
	if l.total != 900 || len(l.byLedger[protocol.TitleNet]) != 1 || len(cash) != maxListed || cash[0].short.Int64() != 899 || cash[maxListed-1].short.Int64() != 850 {
		t.Errorf("of %d accounts it lists %v", l.total, l.byLedger)
	}
}
