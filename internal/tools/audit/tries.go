package audit

import (
	"errors"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/protocol"
)

// slowRun is the fewest slow cycles after which a late one may count as a try.
const slowRun = 8

// maxGrowth is by how many cycles a backlog must shrink, at most, for late cycles to stop counting.
const maxGrowth = 8

// A tryBook holds each cycle to the tries that undated obligations are due. It sees whole blocks, so of a cut
// in the block of a commit it does not know which came first. There it relies on the state machine, which it runs again.
type tryBook struct {
	// These are the last cycle cut: before and after the present block, and before and after that of the last commit.
	block, lastCommit [2]uint64
	// slow counts the commits since the last timely one, between which and the commit before a cut may have come.
	slow int
	// growth is no less than the cycles by which the backlog is longer than its shortest. From version 4, a shorter one clears slow.
	growth int64

	late bool
	// reprieve says that the cycle is disturbed and not late, under rules by which it then spares.
	reprieve bool
	// awaiting has the shortfalls that the cycle spares though it is not late. If it is unsure, that goes by an outage of version 2.
	awaiting awaiting
	unsure   bool
	// stalled says that there is no credit, and that no queued trade settles. No venue's trade is then spared for a queue.
	stalled bool
	carry   uint64
	room    protocol.Division
	// failed counts the cycle's undated failures, and crowded says that the last cycle spared, and had too many to spare them all.
	failed  int64
	crowded bool
	// unspared says that an obligation is rejected for a try in this cycle, which should spare it.
	unspared bool
}

// tries counts the cycles in which an undated obligation has failed before: all of them, those
// that did not spare it, and those that did unless they had no place for it. It also counts the reprieves that it has met.
type tries struct{ all, timely, crowded, reprieves uint32 }

// begin turns to a cycle that is committed, given the last that had been cut at its last attempt, and the council's word on it.
func (b *tryBook) begin(rules *protocol.Network, cycle, closedAtAttempt uint64, late, disturbed bool) error {
	must := rules.SparesLateCycles() && (b.lastCommit[0] >= cycle || closedAtAttempt > cycle)
	may := rules.SparesLateCycles() && (b.lastCommit[1] >= cycle || b.block[1] > cycle)
	must = must && b.slow < slowRun
	switch {
	case b.lastCommit[1] < cycle && b.block[1] == cycle:
		b.slow = 0
	case b.block[1] > b.lastCommit[0]:
		b.slow++
	}
	b.growth = min(b.growth+int64(b.block[1]-b.lastCommit[0])-1, maxGrowth)
	if b.growth < 0 && rules.SparesShrinkingBacklogs() {
		b.slow = 0
	}
	b.growth = max(b.growth, 0)
	b.crowded = (b.late || b.reprieve || len(b.awaiting.awaited) > 0) && b.failed > b.room.Common
	b.awaiting = awaiting{}
	b.failed = 0
	b.unspared = false
	b.late = late
	b.reprieve = rules.Reprieves() && disturbed && !late
	b.carry = uint64(rules.CarryCycles)
	b.room = protocol.Divide(rules.ObligationTotal, rules.Firms(), 1)
	b.lastCommit = b.block
	switch {
	case late && !may:
		return errors.New("the cycle is called late, and was not")
	case must && !late:
		return errors.New("the cycle was late, and is not called so")
	}
	return nil
}

// failedForGood reports whether an obligation is rejected because it was short or held for the last time.
func failedForGood(status outcome.Status) bool {
	return status.Reason == protocol.Shortfall || status.Reason == protocol.NettingBudget || status.Reason == protocol.Held
}

// take checks how an open obligation stands after the cycle, and notes that in it. An error completes a sentence about the obligation.
func (b *tryBook) take(d *due, status outcome.Status) error {
	rejected := failedForGood(status)
	t := &d.tries
	if b.reprieve {
		t.reprieves++
	}
	if d.timing.Dated() || status.Queued() || !rejected && status.State != outcome.Carried {
		return nil
	}
	if b.crowded && t.all > 0 {
		t.crowded++
	}
	b.failed++
	t.all++
	certain := b.late || b.reprieve && t.reprieves <= protocol.MaxReprieves
	spares := certain || b.awaiting.has(d, status) && (d.venue == 0 || !b.stalled)
	if !spares {
		t.timely++
	} else if !certain && b.unsure {
		t.crowded++
	}
	switch counted := uint64(t.timely + t.crowded); {
	case !rejected && uint64(t.timely) > b.carry:
		return errors.New("is carried beyond its last try")
	case !rejected || counted > b.carry:
		return nil
	case !spares || counted < b.carry:
		return errors.New("is rejected before its last try")
	}
	b.unspared = true
	return nil
}

// hadAll reports whether an undated obligation has had every try, without those in the cycles that should spare it.
func (b *tryBook) hadAll(d *due) bool { return !d.timing.Dated() && uint64(d.tries.timely) > b.carry }

// close checks that a cycle which spares has counted as a try only if its places can have run out.
func (b *tryBook) close() error {
	if b.unspared && b.failed <= b.room.Common {
		return errors.New("an obligation is rejected for its try in a cycle which had cause and room to spare it")
	}
	return nil
}
