package ledger_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

const applied, hour = 60_000, 3_600_000

// stopWaiting has a replica say that it has waited for the last reading of the blocks up to one, and reports whether the audit log kept that.
func stopWaiting(w *story.World, replica int, last uint64) (kept bool) {
	r := machine.Waited(protocol.ReserveLedger.Node(replica), last)
	return readClock(w, replica, r.First, r.UnixMS...)
}

func finalityOf(w *story.World, cycle uint64) ledger.Time {
	return ledger.Finality(w.Records[w.Ledgers[protocol.ReserveLedger]], cycle)
}

// Two replicas apply the commit at once. Of the others, one was down and one dies just then. Both come back an hour later, and their readings are among the first three.
func TestAnOutageJustAfterACommitDoesNotMoveTheTimeOfFinality(t *testing.T) {
	w := story.New(t)
	w.Settle()
	readClock(w, 0, 0, applied)
	readClock(w, 2, 0, applied+hour)
	readClock(w, 3, 0, applied+hour)
	readClock(w, 1, 0, applied)
	story.Want(t, "the time of finality", finalityOf(w, 1), ledger.Time{UnixMS: applied})
}

// Two honest replicas apply the commit at once. The third does so too, or after an outage, and the liar says anything and stops waiting at once.
// The readings come in any order, and the last may never come.
func TestAByzantineReplicaCannotMoveTheTimeOfFinality(t *testing.T) {
	const liar = 0
	for _, claim := range []int64{math.MinInt64, 0, applied + 10, applied + hour, math.MaxInt64} {
		for _, third := range []int64{applied + 10, applied + hour} {
			for last := range protocol.Replicas {
				for _, comes := range []bool{true, false} {
					readings := []int64{liar: claim, applied, applied + 20, third}
					t.Run(fmt.Sprint(readings, last, comes), func(t *testing.T) {
						w := story.New(t)
						w.Settle()
						first := slices.Delete([]int{0, 1, 2, 3}, last, last+1)
						for _, replica := range first {
							readClock(w, replica, 0, readings[replica])
						}
						stopWaiting(w, liar, 0)
						story.Want(t, "a second reading is kept", readClock(w, first[0], 0, applied+hour), false)
						if comes {
							readClock(w, last, 0, readings[last])
						} else {
							stopWaiting(w, first[1], 0)
							stopWaiting(w, first[2], 0)
						}
						story.Want(t, "the last timed cycle", w.Ledgers[protocol.ReserveLedger].Timed(), uint64(1))
						// Only a replica that is away, beside the liar or an outage, can cost the time.
						mayBeLost := !comes && last != liar
						if got := finalityOf(w, 1); got.Lost && !mayBeLost || !got.Lost && (got.UnixMS < applied || got.UnixMS > applied+20) {
							t.Errorf("the time is %+v", got)
						}
					})
				}
			}
		}
	}
}

func TestWithoutTheLastReadingATimeIsGivenOnlyIfItIsNearlyRight(t *testing.T) {
	w := story.New(t)
	cash := w.Ledgers[protocol.ReserveLedger]
	for range 5 {
		w.Settle()
	}
	// Replica 0 is in step, a little early, alone before an outage, earlier than is possible, and early again.
	readClock(w, 0, 0, applied-1000, applied+1000, applied+6000, 0, applied+hour-2000)
	others := []int64{applied, applied + 5000, applied + hour, applied + hour, applied + hour}
	readClock(w, 1, 0, others...)
	story.Want(t, "a wait for a block with two readings is kept", stopWaiting(w, 1, 0), false)
	readClock(w, 2, 0, others...)
	story.Want(t, "a wait for a block that has its time is kept", stopWaiting(w, 1, 0), false)
	story.Want(t, "a wait for a block to come is kept", stopWaiting(w, 1, math.MaxUint64), false)
	story.Want(t, "a wait is kept", stopWaiting(w, 1, 2), true)
	story.Want(t, "its repeat is kept", stopWaiting(w, 1, 2), false)
	story.Want(t, "the last timed cycle after one replica's wait", cash.Timed(), uint64(1))

	if err := cash.Restore(cash.Snapshot()); err != nil {
		t.Fatal(err)
	}
	first, end := cash.Disputed(protocol.ReserveLedger.Node(1))
	story.Want(t, "the blocks for which replica 1 still waits", []uint64{first, end}, []uint64{3, 5})
	stopWaiting(w, 2, 4)
	story.Want(t, "the last timed cycle after two replicas' waits", cash.Timed(), uint64(4))
	for i, want := range []ledger.Time{{UnixMS: applied}, {UnixMS: applied + 5000}, {UnixMS: applied + hour, Lost: true}, {UnixMS: applied + hour}} {
		story.Want(t, fmt.Sprint("the time of cycle ", i+1), finalityOf(w, uint64(i+1)), want)
	}
	story.Want(t, "junk", len(w.Junk), 0)
}
