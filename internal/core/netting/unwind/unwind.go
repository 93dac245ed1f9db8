// Package unwind chooses what to leave out of one security whose accounts pass on what they receive, and hold next to nothing.
//
// Such a security is a knot. A search by prices is slow there, since every account must come out at exactly zero. But rings
// and chains of resale pass one quantity along, so the deliveries of each quantity are taken by themselves. The shortest paths
// from the accounts that sell more of them to those that buy more are set apart (paths.go). All the rest are rings, which need no
// holdings. So leaving out every path always fits, and the choice is only among the paths (choose.go).
//
// The work is linear in the deliveries, and the result does not depend on the cores. journal/112-knots.md has the figures.
package unwind

import "korvane.example/korvane/internal/base/parallel"

// A Delivery moves a quantity between two of a knot's accounts, which are numbered from zero.
type Delivery struct {
	From, To       uint32
	Quantity, Cash int64
	// Position is the caller's name for it. A higher one is newer.
	Position uint32
	// Out says that it is left out.
	Out bool
}

// A Knot is one security's deliveries, with a choice among them that leaves none of its accounts short.
type Knot struct {
	// Deliveries are in an order of this package's own.
	Deliveries []Delivery
	// Steps is the work so far. A step is about the time that it takes to weigh one obligation.
	Steps int64

	held, levels []int64 // by account
	paths        []path
	// starting lists, for each account, the paths that begin there, from the cheapest for a unit.
	starting [][]*path
}

// A path is deliveries of one quantity, each from the account that the one before it credits. It settles whole or not at all.
type path struct {
	deliveries      []uint32
	from, to        uint32
	quantity, value int64
	out             bool
}

// leastShared is how many deliveries one core takes at least.
const leastShared = 1 << 13

// Untie makes the choice. It takes what each account holds, and deliveries that are grouped by seller, each one's newest first.
// No quantity may be zero. The quantities and the holdings must add up to less than 2^62, and so must the cash.
func Untie(deliveries []Delivery, held []int64) *Knot {
	k := &Knot{held: held, levels: append([]int64(nil), held...)}
	for i := range deliveries {
		d := &deliveries[i]
		k.levels[d.From] -= d.Quantity
		k.levels[d.To] += d.Quantity
	}
	var starts []int
	k.Deliveries, starts = byQuantity(deliveries)

	firsts := []int{0}
	for class, start := range starts {
		if start-starts[firsts[len(firsts)-1]] >= leastShared || class == len(starts)-1 {
			firsts = append(firsts, class)
		}
	}
	finders := make([]finder, len(firsts)-1)
	parallel.GuardedEach(len(finders), func(part int) {
		f := &finders[part]
		*f = finder{Knot: k, local: make([]int32, len(held))}
		for class := firsts[part]; class < firsts[part+1]; class++ {
			f.find(starts[class], starts[class+1])
		}
	})
	for i := range finders {
		k.paths = append(k.paths, finders[i].found...)
		k.Steps += finders[i].looks / looksPerStep
	}
	k.Steps += int64(len(deliveries) + len(held))
	k.choose()
	return k
}

// looksPerStep is how many deliveries can be passed over in the time of a step.
const looksPerStep = 16

// byQuantity brings the deliveries of each quantity together, in the order that they had. It says where each class begins, and the last ends.
func byQuantity(deliveries []Delivery) (sorted []Delivery, starts []int) {
	numbers, classes := map[int64]uint32{}, make([]uint32, len(deliveries))
	starts = []int{0, 0}
	for i := range deliveries {
		class, known := numbers[deliveries[i].Quantity]
		if !known {
			class = uint32(len(numbers))
			numbers[deliveries[i].Quantity] = class
			starts = append(starts, 0)
		}
		classes[i] = class
		starts[class+2]++
	}
	for i := 1; i < len(starts); i++ {
		starts[i] += starts[i-1]
	}
	sorted = make([]Delivery, len(deliveries))
	for i, class := range classes {
		sorted[starts[class+1]] = deliveries[i]
		starts[class+1]++
	}
	return sorted, starts[:len(starts)-1]
}
