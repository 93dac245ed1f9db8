package recovery

import (
	"fmt"
	"testing"

	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/test/knownbug"
)

// readClocks has three replicas give one time to all the blocks that lack one.
func (s scene) readClocks(l *ledger.Ledger, ms int64, order func(...[]byte)) {
	for i := range cash.Quorum() {
		first, heights := l.Unread(cash.Node(i))
		r := machine.Readings{Replica: cash.Node(i), First: first}
		for range heights {
			r.UnixMS = append(r.UnixMS, ms)
		}
		order(r.Entry(s.Attest(r.Claim(), i)).Encode())
	}
}

func (s scene) timeCash(ms int64) {
	s.readClocks(s.Ledgers[cash], ms, func(entries ...[]byte) { s.Block(cash, entries...) })
}

// The export has the first cycle's commit, but not its time.
func TestAReplayedCycleKeepsItsTime(t *testing.T) {
	s := newScene(t)
	for cycle := int64(1); cycle <= 3; cycle++ {
		s.Reserve("ada", "cyd", "CASH", 20)
		s.Run()
		s.timeCash(cycle*1000 - 500)
		s.Trade("ada", "bob", "GILT", 1, 1)
		s.Settle()
		if cycle == 1 {
			s.export(cash)
		}
		s.timeCash(cycle * 1000)
	}
	s.CheckBalances()
	s.Run()
	l := s.recoverCash()
	s.readClocks(l.Ledger, 9000, l.order)
	for cycle := range uint64(3) {
		story.Want(t, fmt.Sprint("the time of cycle ", cycle+1), ledger.Finality(l.records, cycle+1), ledger.Time{UnixMS: int64(cycle+1) * 1000})
	}
	entries, _ := ledger.Entries(l.records, s.Account("ada", "CASH").Member(), ledger.Place{Cycle: 1}, 3)
	var times []int64
	for _, e := range entries {
		times = append(times, ledger.TimeOf(l.records, e.Height).Or(e.FirstMS).UnixMS)
	}
	story.Want(t, "the times of Ada's movements", times, []int64{500, 500, 1000, 1500, 2000, 2500, 3000})
	s.audited()
}

func TestATimeThatIsLostIsNotGivenAsThatOfTheRecovery(t *testing.T) {
	for _, commitSurvives := range []bool{false, true} {
		s := newScene(t)
		s.timeCash(500)
		s.export(cash)
		s.Trade("ada", "bob", "GILT", 1, 1)
		s.Settle()
		if commitSurvives {
			s.export(cash)
		}
		s.timeCash(1000)
		l := s.recoverCash()
		s.readClocks(l.Ledger, 9000, l.order)
		entries, _ := ledger.Entries(l.records, s.Account("ada", "CASH").Member(), ledger.Place{Cycle: 1}, 1)
		var times []ledger.Time
		for _, e := range entries {
			times = append(times, ledger.TimeOf(l.records, e.Height).Or(e.FirstMS))
		}
		lost := ledger.Time{UnixMS: 9000, Lost: true}
		story.Want(t, "the times of Ada's movements", times, []ledger.Time{{UnixMS: 500}, lost})
		story.Want(t, "the time of finality", ledger.Finality(l.records, 1), lost)
	}
}

func TestTheLastCycleBeforeALossKeepsItsTime(t *testing.T) {
	knownbug.Expect(t, "replayed-cycles-dated-anew", `its time of finality: got`, func(t *testing.T) {
		s := newScene(t)
		s.export(cash)
		s.Settle()
		s.timeCash(1000)
		l := s.recoverCash()
		s.readClocks(l.Ledger, 9000, l.order)
		story.Want(t, "its time of finality", ledger.Finality(l.records, 1), ledger.Time{UnixMS: 1000})
	})
}

// The receipts must not bring back, as a cycle's time, what was only a bound on it.
func TestATimeThatWasNotAgreedStaysLostAfterARecovery(t *testing.T) {
	for _, commitSurvives := range []bool{false, true} {
		s := newScene(t)
		s.timeCash(500)
		s.export(cash)
		s.Settle()
		first, _ := s.Ledgers[cash].Unread(cash.Node(0))
		say := func(r machine.Readings) { s.Block(cash, r.Entry(s.Attest(r.Claim(), r.Replica.Index())).Encode()) }
		for i, ms := range []int64{1000, 60_000, 60_000} {
			say(machine.Readings{Replica: cash.Node(i), First: first, UnixMS: []int64{ms}})
		}
		if commitSurvives {
			s.export(cash)
		}
		say(machine.Waited(cash.Node(0), first))
		say(machine.Waited(cash.Node(1), first))
		s.Settle()
		s.timeCash(70_000)
		s.CheckBalances()
		s.Run()
		l := s.recoverCash()
		s.readClocks(l.Ledger, 90_000, l.order)
		story.Want(t, "that the first cycle's time is lost", ledger.Finality(l.records, 1).Lost, true)
		story.Want(t, "the time of the second", ledger.Finality(l.records, 2), ledger.Time{UnixMS: 70_000})
		s.audited()
	}
}

// The export has three readings that disagree, and a receipt has the time that the fourth decided.
func TestADisputedTimeComesBackFromTheReceipts(t *testing.T) {
	s := newScene(t)
	s.timeCash(500)
	s.Settle()
	first, _ := s.Ledgers[cash].Unread(cash.Node(0))
	for i, ms := range []int64{1000, 60_000, 60_000, 1000} {
		if i == 3 {
			s.export(cash)
		}
		r := machine.Readings{Replica: cash.Node(i), First: first, UnixMS: []int64{ms}}
		s.Block(cash, r.Entry(s.Attest(r.Claim(), i)).Encode())
	}
	s.Settle()
	l := s.recoverCash()
	s.readClocks(l.Ledger, 90_000, l.order)
	story.Want(t, "the time of finality", ledger.Finality(l.records, 1), ledger.Time{UnixMS: 1000})
	story.Want(t, "the last timed cycle", l.Timed(), uint64(2))
	s.audited()
}
