package statement

import (
	"context"
	"iter"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

// appliedAt is a source whose ledgers applied every cycle at one time.
type appliedAt struct {
	Source
	time time.Time
}

func (s appliedAt) Finality(context.Context, protocol.Group, uint64, uint64) ([]time.Time, error) {
	return []time.Time{s.time}, nil
}

// earlySchedule has five-minute cycles, of which 287 close on the first day, and a repair after 2,000 were cut at 23:58.
func earlySchedule(t *testing.T) (before, after *protocol.Network, start time.Time) {
	start = time.Date(2027, 1, 4, 0, 0, 0, 0, time.UTC)
	signers := cast.New(func(g *protocol.Genesis) {
		g.Origin = start.UnixMilli()
		g.CycleMS = 300_000
	})
	repair, _ := signers.Net.RepairAt(2001, start.Add(24*time.Hour-2*time.Minute))
	a := protocol.Amendment{ConfigVersion: 1, Cycle: 2001, Motion: protocol.Motion{Lapses: 1, Changes: []protocol.Change{repair}}}
	for authority := range protocol.Council.Quorum() {
		a.Approvals = append(a.Approvals, signers.Ballot(a.Motion, authority).Approval)
	}
	after, err := signers.Net.Amend(a)
	if err != nil {
		t.Fatal(err)
	}
	return signers.Net, after, start
}

func TestARepairChangesNoDayThatWasClosed(t *testing.T) {
	before, after, _ := earlySchedule(t)
	closed, _ := Day(before, 2027_01_04, 287)
	if again, _ := Day(after, 2027_01_04, 2001); closed.Interim || again != closed {
		t.Errorf("the day was %+v, and after the repair it is %+v", closed, again)
	}
	if next, _ := Day(after, 2027_01_05, 2001); next.First != 288 || next.Last != 2001 {
		t.Errorf("the next day is %+v, and should have all the early cycles", next)
	}
}

func TestARepairChangesNoAdviceOfTheLastEarlyCycle(t *testing.T) {
	before, after, _ := earlySchedule(t)
	for date, status := range map[protocol.Date]string{before.Day(2001): "<Pdg>", after.Day(2001): "<Flng>"} {
		o := datedOutcome(0)
		o.Cycle = 2000
		o.SettlementDate = date
		var advices [2]strings.Builder
		for i, net := range []*protocol.Network{before, after} {
			s := &Statement{Source: history{}, Network: net}
			if err := s.statusAdvice(&advices[i], &o); err != nil {
				t.Fatal(err)
			}
		}
		if first, again := advices[0].String(), advices[1].String(); !strings.Contains(first, status) || again != first {
			t.Errorf("a trade for %d should stay %s. Its advice was\n%s\nand after the repair it is\n%s", date, status, first, again)
		}
	}
}

func TestNoDayIsStatedWhileCyclesAreEarly(t *testing.T) {
	before, after, start := earlySchedule(t)
	midnight, wrong := start.AddDate(0, 0, 1), before.Cutoff(2000)
	for name, c := range map[string]struct {
		net          *protocol.Network
		settled      uint64
		applied, now time.Time
		early        bool
	}{
		"all is on time":                    {before, 288, midnight, midnight, false},
		"the ledgers' clocks are wrong too": {before, 2000, wrong, midnight, true},
		"real time has caught up":           {before, 2000, midnight, wrong, true},
		"the repair has had its cycle":      {after, 2001, midnight, midnight, false},
	} {
		if early, err := cutEarly(t.Context(), appliedAt{time: c.applied}, c.net, c.settled, c.now); early != c.early || err != nil {
			t.Errorf("%s: early is %v: %v", name, early, err)
		}
	}
}

func TestADayThatEndedOnTimeIsStatedWhileLaterCyclesAreEarly(t *testing.T) {
	before, _, start := earlySchedule(t)
	now := start.Add(30 * time.Hour)
	for day, want := range map[protocol.Date]bool{2027_01_04: false, 2027_01_05: true, 2027_01_06: true} {
		period, _ := Day(before, day, 2000)
		if moves, err := period.MayMove(t.Context(), appliedAt{time: now}, before, 2000, now); moves != want || err != nil {
			t.Errorf("the cycles of %d may move: %v, %v", day, moves, err)
		}
	}
}

func TestTwoMessagesHaveOneIDOnlyIfTheyAreTheSame(t *testing.T) {
	whole := written(t)
	for _, format := range []string{"camt.053", "semt.002"} {
		byID := map[string]string{}
		for _, period := range []Period{{}, {Day: 2027_01_04}, {Day: 2027_01_04, Interim: true}} {
			period.First, period.Last = 2, 2
			s := &Statement{Source: idle{}, Network: whole.Network, Period: period, Dir: t.TempDir()}
			if err := s.Write(t.Context(), format); err != nil {
				t.Fatal(err)
			}
			message, err := os.ReadFile(filepath.Join(s.Dir, format+".xml"))
			id := string(regexp.MustCompile(`<(Msg|Stmt)Id>\w+`).Find(message))
			if other, used := byID[id]; err != nil || id == "" || used && other != string(message) {
				t.Errorf("the %s of %+v has the id of another, %q: %v", format, period, id, err)
			}
			byID[id] = string(message)
		}
	}
}

// idle is a member who has nothing.
type idle struct{ pestered }

func (idle) Movements(context.Context, protocol.Group, uint64, uint64) iter.Seq2[client.Movement, error] {
	return all[client.Movement]()
}
