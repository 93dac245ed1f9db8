package ledger_test

import (
	"math"
	"testing"

	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/protocol"
)

func readingsEntry(w *story.World, signer, replica int, first uint64, unixMS ...int64) []byte {
	r := machine.Readings{Replica: protocol.ReserveLedger.Node(replica), First: first, UnixMS: unixMS}
	return r.Entry(w.Attest(r.Claim(), signer)).Encode()
}

// readClock has ReserveLedger's log order one replica's readings, and reports whether its audit log kept them.
func readClock(w *story.World, replica int, first uint64, unixMS ...int64) (kept bool) {
	auditLog := w.AuditLogs[auditlog.Ledger(protocol.ReserveLedger)]
	before := auditLog.Head()
	w.Block(protocol.ReserveLedger, readingsEntry(w, replica, replica, first, unixMS...))
	return auditLog.Head() != before
}

func TestAByzantineReplicaCannotMoveTheTimeOfFinalityInVersion3(t *testing.T) {
	for _, claim := range []int64{math.MinInt64, 0, 60_010, 90_000, math.MaxInt64} {
		w := story.New(t, func(g *protocol.Genesis) { g.Version = 3 })
		cash := w.Ledgers[protocol.ReserveLedger]
		w.Settle()
		readClock(w, 0, 0, claim)
		story.Want(t, "a second vote is kept", readClock(w, 0, 0, claim-1), false)
		w.Block(protocol.ReserveLedger, readingsEntry(w, 0, 3, 0, claim))
		readClock(w, 1, 0, 60_000)
		story.Want(t, "the last timed cycle after two readings", cash.Timed(), uint64(0))
		readClock(w, 2, 0, 60_020)
		story.Want(t, "the last timed cycle after three", cash.Timed(), uint64(1))
		story.Want(t, "a fourth reading is kept", readClock(w, 3, 0, 5), false)
		if got := ledger.Finality(w.Records[cash], 1).UnixMS; got < 60_000 || got > 60_020 {
			t.Errorf("a reading of %d made the time %d", claim, got)
		}
	}
}

func TestAReplicaHasAtMostOneReadingOfEachBlockKept(t *testing.T) {
	w := story.New(t)
	for range 3 {
		w.Deposit("ada", "CASH", 1)
	}
	story.Want(t, "readings of a block to come", readClock(w, 0, 0, 1, 2, 3, 4), false)
	story.Want(t, "readings after a gap", readClock(w, 0, 1, 2), false)
	story.Want(t, "readings that wrap around", readClock(w, 0, math.MaxUint64, 2, 3), false)
	story.Want(t, "the first reading", readClock(w, 0, 0, 1), true)
	story.Want(t, "readings that repeat it", readClock(w, 0, 0, 1, 2), false)
	story.Want(t, "readings that follow it", readClock(w, 0, 1, 2, 3), true)
	story.Want(t, "junk so far", len(w.Junk), 0)

	for range machine.MaxReadings {
		w.Block(protocol.ReserveLedger, cast.FromMembers(w.NewTransaction(protocol.Mint, "", "ada", "CASH", 1)))
	}
	story.Want(t, "too many readings", readClock(w, 1, 0, make([]int64, machine.MaxReadings+1)...), false)
	story.Want(t, "the most readings", readClock(w, 1, 0, make([]int64, machine.MaxReadings)...), true)
}

func TestTimesGoBackOnlyWhenClocksAreSetRight(t *testing.T) {
	w := story.New(t)
	cash := w.Ledgers[protocol.ReserveLedger]
	for range 3 {
		w.Settle()
	}
	for replica := range 3 {
		readClock(w, replica, 0, 90_000, 89_990, 20_000)
	}
	for i, want := range []int64{90_000, 90_000, 20_000} {
		story.Want(t, "the time", ledger.Finality(w.Records[cash], uint64(i+1)).UnixMS, want)
	}
}
