package main

// This file has what a venue does at dusk from version 4, and the night: that scene with only the venue, and an outage of 120 cycles.

import (
	"math/rand/v2"
	"slices"
	"time"

	pb "korvane.example/korvane/api/korvane/v1"
)

const (
	// nightCycles is ten hours' worth, if they last five minutes.
	nightCycles = 120
	nightCycle  = time.Second
	// revokesAfter is how long a member takes to get its revocation through, once the council is back. The first cut must wait for longer.
	revokesAfter = 2 * time.Second
)

// duskKind says which of every four seeds of dusk this is.
func duskKind(seed uint64) uint64 { return (seed - firstDuskSeed) / 8 % 4 }

const (
	duskOfQueues = 1 // on version 3
	duskOfNight  = 3
)

// sale returns a trade of the venue's that fills the granter's mandate.
func (v *evening) sale(days int) deal {
	d := v.bargain(granter, days)
	d.Venue = oldVenue
	return d
}

// tradeEachCycle has the venue fill the mandate in some cycles, and send at once all that it has not had an answer to.
func (v *evening) tradeEachCycle(first, last uint64, days int, moment func(*rand.Rand, uint64) int64) {
	dice, made := v.dice("each cycle"), make(chan deal, last+1-first)
	var deals []deal
	race(func() {
		defer close(made)
		for number := first; number <= last; number++ {
			v.at(moment(dice, number))
			d := v.sale(days)
			v.believe(limitsHold, "no outage puts a venue's trade over its mandate", d, settles)
			deals = append(deals, d)
			made <- d
		}
	}, func() {
		for d := range made {
			rows := []*pb.Obligation{v.row(d)}
			for len(made) > 0 {
				rows = append(rows, v.row(<-made))
			}
			v.sendBundle(oldVenue, rows...)
		}
	})
	v.awaitEnd(deals...)
}

// steal has a thief send far more than a limit in the outage. The member may try to revoke, and gets through only after the thief.
func (v *evening) steal(revokes bool) {
	var deals []deal
	var rows []*pb.Obligation
	for range nightCycles + 40 {
		deals = append(deals, v.sale(0))
		rows = append(rows, v.row(deals[len(deals)-1]))
		v.believe(limitsHold, "a thief's trade ends once", deals[len(deals)-1], endsOnce)
	}
	v.at(v.outage.from + second)
	v.sendBundle(oldVenue, rows...)
	// Only a cut that the council's absence has held up waits for a revocation, and only if that lasted as long as the wait.
	long := v.outage.to-v.outage.from > min(10*second, v.net.cutoff(1)-v.net.cutoff(0))+second
	if revokes && v.councilAway && long && v.net.open(v.outage.from+second) < v.net.open(v.outage.to) {
		v.at(v.outage.to + revokesAfter.Microseconds())
		v.give(v.nextMandate(granter, oldVenue, 0, 0))
		v.awaitEnd(deals...)
		settled := slices.DeleteFunc(deals, func(d deal) bool { return v.statusAt(groups[council], d).State != pb.Status_STATE_SETTLED })
		v.observe(judgedOnce, "a revocation that an outage has held up leaves a thief one limit", len(settled) == 1, len(settled), "have settled")
		return
	}
	v.awaitEnd(deals...)
}

// useAllowance is the venue's part in the scene, up to a cycle.
func (v *evening) useAllowance(last uint64) {
	switch dice := v.dice(granter); {
	case dice.IntN(2) == 0:
		v.steal(dice.IntN(3) > 0 && last == lastOfDay) // The night's cycles are too short for a cut to wait so long.
	case last > lastOfDay:
		v.tradeEachCycle(lastOfDay-3, last, 0, func(_ *rand.Rand, number uint64) int64 { return v.net.cutoff(number) - nightCycle.Microseconds()/2 })
	default:
		v.tradeEachCycle(lastOfDay-3, last, dice.IntN(2), v.inTimeFor)
	}
}
