package main

import (
	"context"
	"time"

	pb "korvane.example/korvane/api/korvane/v1"
)

// lastTry waits for the cycle by which all that has been saved so far has had its tries, and returns it. A late cycle is no try, and a disturbed one may be none.
func (r *run) lastTry(ctx context.Context) uint64 {
	number := r.known().open(now())
	last := number + r.known().latest().carry + 1
	// What is carried now has no more tries left than what is saved for the open cycle.
	for node := 0; number < last && ctx.Err() == nil; node = (node + 1) % len(groups[council]) {
		c, _ := r.call(ctx, groups[council][node], &pb.GetCycleRequest{Pass: r.authToken(rich[0], council), Cycle: number}).(*pb.GetCycleResponse)
		if c.GetState() != pb.GetCycleResponse_STATE_COMMITTED {
			sleep(ctx, 100*time.Millisecond)
			continue
		}
		if c.Late || c.Disturbed {
			last++
		}
		number++
	}
	return last
}

// slowRun is how many late cycles in a row it takes, at the least, before one may count as a try.
const slowRun = 8

// timely reports whether a cycle and the one before it were each seen committed before the next cut-off.
func (j *judge) timely(number uint64) bool {
	return reachedBy(j.committed, j.earliestCut(number)) >= number-1 && reachedBy(j.committed, j.earliestCut(number+1)) >= number
}

// lateness holds what the authorities say of each cycle's lateness against when its commit was seen, and against halts and backlogs.
func (j *judge) lateness() {
	run := 0
	for number := uint64(1); number < uint64(len(j.cycles)); number++ {
		late, timely := j.cycles[number].Late, j.timely(number)
		j.hold(excludedFairly, "a cycle is late only if it or the one before was committed after the next cut-off", !late || !timely, "cycle", number)
		if j.net.protocolVersion(number) == 1 {
			j.hold(excludedFairly, "no cycle is late under the first protocol version", !late, "cycle", number)
			continue
		}
		if run < slowRun && j.proposedAfter(number, number+1) {
			j.hold(excludedFairly, "a cycle that waited past the next cut is late", late, "cycle", number)
		}
		run++
		if timely {
			run = 0
		}
	}
}

// spared counts the late cycles from one up to another. No run has enough failures to use up the places of what they spare.
func (j *judge) spared(first, last uint64) (count uint64) {
	for number := first; number <= last && number < uint64(len(j.cycles)); number++ {
		if j.cycles[number].Late {
			count++
		}
	}
	return count
}

// maxReprieves is how many cycles that are disturbed and not late spare one obligation.
const maxReprieves = 4

// reprieved counts those that have spared an obligation, up to some cycle.
func (j *judge) reprieved(t *trade, last uint64) (count uint64) {
	met := 0
	for number := t.first; number <= last && number < uint64(len(j.cycles)) && met < maxReprieves; number++ {
		if c := j.cycles[number]; c.Disturbed && !c.Late && j.net.protocolVersion(number) >= 4 {
			met++
			if number >= t.opens() {
				count++
			}
		}
	}
	return count
}
