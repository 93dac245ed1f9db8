package timetable

import (
	"slices"
	"testing"
	"time"
)

// play returns how long before the cut-off each draft of a cycle begins, and how much time the last leaves.
func play(table *Timetable, cycle, first, repair time.Duration) (began []time.Duration, left time.Duration) {
	left = cycle
	for took := first; ; took = repair {
		opens, closes := table.Window(len(began), 0, cycle, min(150*time.Millisecond, cycle/10))
		if min(left, opens) <= closes {
			return began, left
		}
		left = min(left, opens)
		table.Note(len(began), left, took)
		began = append(began, left)
		left -= took
	}
}

func TestQuickDraftsCloseInOnTheCutoff(t *testing.T) {
	began, _ := play(new(Timetable), 5*time.Minute, time.Second, 50*time.Millisecond)
	if want := []time.Duration{10 * time.Second, 2500 * time.Millisecond, 625 * time.Millisecond}; !slices.Equal(began[:3], want) || len(began) > 4 {
		t.Errorf("the drafts begin at %v", began)
	}
}

func TestSlowDraftsBeginEarlierInTheNextCycle(t *testing.T) {
	var table Timetable
	play(&table, 5*time.Minute, 40*time.Second, 5*time.Second)
	if began, left := play(&table, 5*time.Minute, 40*time.Second, 5*time.Second); left < 0 || began[len(began)-1] > 10*time.Second {
		t.Errorf("the drafts begin at %v, and leave %v", began, left)
	}
}

func TestAShortCycleHasADraft(t *testing.T) {
	if began, _ := play(new(Timetable), time.Second, 0, 0); len(began) == 0 || began[0] > time.Second/2 {
		t.Errorf("the drafts begin at %v", began)
	}
}

func TestALargeBookIsDraftedEarlyThoughNoDraftHasBeenSlow(t *testing.T) {
	if opens, _ := new(Timetable).Window(0, 24e6, 5*time.Minute, 150*time.Millisecond); opens != time.Minute {
		t.Errorf("the first draft begins %v before the cut-off", opens)
	}
}

func TestMendsLeaveLittleOfARushForTheCutoff(t *testing.T) {
	const lead, perRow = 150 * time.Millisecond, 400 * time.Nanosecond
	var table Timetable
	table.Note(0, time.Minute, time.Second)
	mends, unfitted := 0, 0
	for left, busy := time.Minute, time.Duration(0); left > 0; left -= time.Millisecond {
		if unfitted += 70; left < 10*time.Second {
			unfitted += 1000
		}
		if busy -= time.Millisecond; busy < 0 && table.MendDue(unfitted, left, lead) {
			table.NoteMend(left, time.Duration(unfitted)*perRow, unfitted)
			mends, unfitted, busy = mends+1, 0, time.Duration(unfitted)*perRow
		}
	}
	if mends > 20 || unfitted > 160_000 {
		t.Errorf("%d mends leave %d obligations", mends, unfitted)
	}
}

// The host needs nine tenths of its time for the rush, and its balance checks are slow.
func TestASlowHostGoesOnMendingUpToTheCutoff(t *testing.T) {
	const lead, perRow = 2 * time.Second, 900 * time.Nanosecond
	var table Timetable
	table.Note(0, time.Minute, time.Second)
	mends, unfitted, busy := 0, 0, time.Duration(0)
	for left := time.Minute; left > 0; left -= time.Millisecond {
		if unfitted += 70; left < 10*time.Second {
			unfitted += 930
		}
		if busy -= time.Millisecond; busy < 0 && table.MendDue(unfitted, left, lead) {
			table.NoteMend(left, time.Duration(unfitted)*perRow, unfitted)
			mends, unfitted, busy = mends+1, 0, time.Duration(unfitted)*perRow
		}
	}
	if wait := busy + time.Duration(unfitted)*perRow; mends > 30 || wait > 600*time.Millisecond {
		t.Errorf("%d mends leave the cut %v of work", mends, wait)
	}
}

func TestNoMendIsCalledForThatWouldEndAfterTheCutoff(t *testing.T) {
	var table Timetable
	table.NoteMend(time.Second, 400*time.Millisecond, 1e5)
	if !table.MendDue(1e5, 600*time.Millisecond, 150*time.Millisecond) || table.MendDue(1e5, 450*time.Millisecond, 150*time.Millisecond) {
		t.Error("a mend of 400 ms should begin 600 ms before the cut-off, and not 450")
	}
}

func TestNoMendIsCalledForThatASlowLogWouldOrderWithTheCut(t *testing.T) {
	var table Timetable
	table.NoteCall(1400 * time.Millisecond)
	table.NoteMend(time.Second, 100*time.Millisecond, 1e5)
	if !table.MendDue(1e5, 450*time.Millisecond, 150*time.Millisecond) || table.MendDue(1e5, 350*time.Millisecond, 150*time.Millisecond) {
		t.Error("a mend of 100 ms whose vote takes 400 should be called for 450 ms before the cut-off, and not 350")
	}
}

func TestNoWholeDraftIsCalledForThatTheCutWouldAbandon(t *testing.T) {
	var table Timetable
	table.Note(0, time.Minute, 10*time.Second)
	table.ExpectWhole()
	if opens, closes := table.Window(1, 1e6, 5*time.Minute, 150*time.Millisecond); closes < 10*time.Second || opens <= closes {
		t.Errorf("a whole draft may begin from %v to %v before the cut-off", opens, closes)
	}
}
