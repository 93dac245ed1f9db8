package timeline

import (
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// at is a council whose two ledgers have come equally far.
func at(closed, settled uint64, attempt uint32, issued, received uint64) council.Overview {
	e := council.Exchange{Issued: issued, Received: received, Awaited: issued}
	return council.Overview{Closed: closed, Settled: settled, Attempt: attempt, Ledgers: [3]council.Exchange{1: e, 2: e}}
}

// play aborts cycle 1, and commits it while cycle 2 waits. Each block is 10 ms after the last.
func play(r *Recorder, from int64, live bool) (finished []uint64) {
	r.Saw(protocol.Slot{Kind: protocol.Cut, Number: 2}, time.UnixMilli(from+5))
	r.Saw(protocol.Slot{Kind: protocol.Receipt, Stream: uint16(protocol.TitleNet), Number: 1}, time.UnixMilli(from+17))
	for i, o := range []council.Overview{at(2, 0, 1, 1, 0), at(2, 0, 2, 2, 1), at(2, 1, 1, 3, 2), at(2, 2, 0, 4, 3)} {
		finished = append(finished, r.Observe(o, time.UnixMilli(from+10*int64(i+1)), live)...)
	}
	return finished
}

func TestAbortsAndOverlappingCycles(t *testing.T) {
	r := New(nil)
	if finished := play(r, 0, true); !slices.Equal(finished, []uint64{1}) {
		t.Errorf("cycles %v have finished", finished)
	}
	want := Times{Cycle: 1, Cut: 5, Attempts: []Attempt{
		{Number: 1, Proposed: 10, Decided: 20, Ledgers: [3]Ledger{1: {1, 2, 17, 30, nil}, 2: {1, 2, 20, 30, nil}}},
		{Number: 2, Proposed: 20, Decided: 30, Ledgers: [3]Ledger{1: {2, 3, 30, 40, nil}, 2: {2, 3, 30, 40, nil}}},
	}}
	got := r.Times(1, func(*Attempt) {})
	if took, ok := got.Finality(time.UnixMilli(1)); !reflect.DeepEqual(got, want) || !ok || took != 39*time.Millisecond {
		t.Errorf("got %+v, final after %v", got, took)
	}
	// Cycle 2 is committed, but its locks stand until the ledgers say otherwise.
	if _, final, since := r.Now(); final != 1 || since.Cycle != 2 || since.Witnessed.UnixMilli() != 30 {
		t.Errorf("cycle %d is final, and locks stand since %v", final, since)
	}
	r.Observe(at(2, 2, 0, 4, 4), time.UnixMilli(50), true)
	if _, final, since := r.Now(); final != 2 || since.Cycle != 0 {
		t.Errorf("cycle %d is final, and locks stand since %v", final, since)
	}
}

func TestCatchingUpInventsNoTimesAndLosesNone(t *testing.T) {
	first := New(nil)
	play(first, 0, true)
	seen := first.Times(1, func(*Attempt) {})

	again := New([]Times{first.Times(1, func(*Attempt) {})})
	again.Restart(council.Overview{})
	if finished := play(again, 1000, false); finished != nil || !reflect.DeepEqual(again.Times(1, func(*Attempt) {}), seen) {
		t.Errorf("cycles %v finished again, and the first is now %+v", finished, again.Times(1, func(*Attempt) {}))
	}
	if second := again.Times(2, func(*Attempt) {}); second.Cut != 0 || second.Attempts[0].Proposed != 0 || second.Attempts[0].Decided != 0 {
		t.Errorf("a cycle from the past has the times %+v", second)
	}
}

// The cash ledger is late with the commit of cycle 1, and then with the abort of an attempt at cycle 2.
func TestARestartForgetsNoLedgerThatOwesAReceipt(t *testing.T) {
	w := story.New(t)
	w.Deposit("ada", protocol.CashName, 10)
	w.Deposit("bob", "GILT", 10)
	w.Trade("ada", "bob", "GILT", 1, 1)
	hear := func(ledger protocol.Group) func() {
		return func() {
			w.Instruct(ledger)
			w.Report(ledger)
		}
	}
	bonds, cash := hear(protocol.TitleNet), hear(protocol.ReserveLedger)
	steady, now := New(nil), time.UnixMilli(1)
	var restarted []*Recorder
	for step, take := range []func(){w.Cut, w.Exchange, bonds, w.Cut, cash, w.Expire, bonds, cash, w.Exchange, cash, bonds} {
		take()
		o := w.Council.Overview()
		steady.Observe(o, now, true)
		for _, r := range restarted {
			r.Observe(o, now, true)
		}
		restarted = append(restarted, New(nil))
		restarted[step].Restart(o)
		_, wantFinal, wantSince := steady.Now()
		for when, r := range restarted {
			if _, final, since := r.Now(); final != wantFinal || since.Cycle != wantSince.Cycle || len(r.Locks()) != len(steady.Locks()) {
				t.Errorf("after step %d and a restart at step %d, cycle %d is final and locks stand since %v; want %d and %v", step, when, final, since, wantFinal, wantSince)
			} else if !since.Witnessed.IsZero() && (when == step || !since.Witnessed.Equal(wantSince.Witnessed)) {
				t.Errorf("after step %d and a restart at step %d, a lock has a beginning that nobody saw: %v", step, when, since)
			}
		}
	}
	if _, final, since := steady.Now(); final != 2 || since.Cycle != 0 {
		t.Errorf("in the end cycle %d is final, and locks stand since %v", final, since)
	}
}

func TestTheFileIsBoundedAndSurvivesATornLine(t *testing.T) {
	path := filepath.Join(t.TempDir(), "timelines")
	f, _ := OpenFile(path, slog.Default())
	const cycles = 2*Kept + 10
	for cycle := uint64(1); cycle <= cycles; cycle++ {
		if err := f.Append(Times{Cycle: cycle, Attempts: make([]Attempt, 1)}); err != nil {
			t.Fatal(err)
		}
		if cycle == cycles-5 {
			info, _ := os.Stat(path)
			if err := os.Truncate(path, info.Size()-3); err != nil {
				t.Fatal(err)
			}
		}
	}
	f, kept := OpenFile(path, slog.Default())
	if len(kept) != Kept || kept[Kept-1].Cycle != cycles || kept[0].Cycle != cycles-Kept || f.lines != 9 {
		t.Errorf("%d are kept, from %d to %d, and the file has %d", len(kept), kept[0].Cycle, kept[len(kept)-1].Cycle, f.lines)
	}
}
