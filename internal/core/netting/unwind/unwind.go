// Package unwind chooses what to leave out of one security whose accounts pass on what they receive, and hold next to nothing.
//
// Such a security is a knot. A search by prices is slow there, since every account must come out at exactly zero. But rings
// and chains of resale pass one quantity along, and that gives three stages:
//
//  1. The deliveries of each quantity are divided into trails (trails.go): the shortest paths from the accounts that sell
//     more of them to those that buy more, and rings. Rings need no holdings, so leaving out every path always fits.
//  2. The trails are cut into stretches at the dealers, and at accounts with something to spare. Each stretch settles whole or not at all,
//     so the accounts inside it need no thought. The others leave out stretches until none is short (choose.go).
//  3. A dealer has so many stretches that it can make up any amount. So the dealers net their lacks, whatever the quantities (dealers.go).
//
// The work is linear in the deliveries, and the result does not depend on the cores. journal/112-knots.md has the figures.
package unwind

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"korvane.example/korvane/internal/base/parallel"
)

// A Delivery moves a quantity between two of a knot's accounts, which are numbered from zero.
type Delivery struct {
	From, To       uint32
	Quantity, Cash int64
	// Position is the caller's name for it.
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

	accounts []account
	trails   []trail // the largest quantities first
}

// An account has the sums of all its deliveries, whatever is left out.
type account struct {
	held, sold, bought int64
	deliveries         int
	// dealt is the largest quantity that it deals in, if it is a dealer. In larger ones it is like any other account.
	dealt int64
}

// A trail is the indexes of deliveries of one quantity, each from the account that the one before it credits.
type trail struct {
	deliveries []uint32
	ring       bool
}

const (
	// leastShared is how many deliveries one core takes at least.
	leastShared = 1 << 13
	// looksPerStep is how many deliveries can be passed over in the time of a step.
	looksPerStep = 16
	// A delivery is outsized for an account if it has over a part in dealtPart of its sales, and of its purchases.
	dealtPart = 2
)

// dealerSizes says how many deliveries make an account a dealer, in one try after another. A try fails if some dealer cannot make up its amount.
var dealerSizes = []int{16, 48, 128, math.MaxInt}

// Untie makes the choice. It takes what each account holds, and deliveries that are grouped by seller, each one's newest first.
// No quantity may be zero. The quantities must add up to less than 2^60, and so must the holdings, and there may be 2^24 deliveries.
// It calls heed between its stages, which may end the work by a panic.
func Untie(deliveries []Delivery, held []int64, heed func()) *Knot {
	k := &Knot{accounts: make([]account, len(held))}
	for i, amount := range held {
		k.accounts[i].held = amount
	}
	for i := range deliveries {
		d := &deliveries[i]
		from, to := &k.accounts[d.From], &k.accounts[d.To]
		from.sold += d.Quantity
		from.deliveries++
		to.bought += d.Quantity
		to.deliveries++
	}
	k.findTrails(deliveries)
	heed()
	k.sizeUp()

	best := k.cut(0)
	best.mend()
	best.putBack()
	for _, size := range dealerSizes {
		heed()
		c := k.cut(size)
		heed()
		if fits := c.deal(); fits {
			c.putBack()
			if c.lost < best.lost {
				best = c
			}
			break
		}
	}
	best.adopt()
	return k
}

// sizeUp finds what each account deals in. Its other deliveries could not make up for an outsized one,
// so those are kept apart, unless they are in fact balanced by the others or by what it holds.
func (k *Knot) sizeUp() {
	for i := range k.accounts {
		a := &k.accounts[i]
		a.dealt = max(a.sold, a.bought) / dealtPart
	}
	outsized := make([]int64, len(k.accounts))
	for i := range k.Deliveries {
		d := &k.Deliveries[i]
		if d.Quantity > k.accounts[d.From].dealt {
			outsized[d.From] -= d.Quantity
		}
		if d.Quantity > k.accounts[d.To].dealt {
			outsized[d.To] += d.Quantity
		}
	}
	for i, net := range outsized {
		a := &k.accounts[i]
		if level := a.held + a.bought - a.sold; net < 0 && level > net/2 || net > 0 && level < net/2 {
			a.dealt = math.MaxInt64
		}
	}
}

// findTrails takes the classes in parts that run side by side.
func (k *Knot) findTrails(deliveries []Delivery) {
	var starts []int
	k.Deliveries, starts = byQuantity(deliveries)
	firsts := []int{0}
	for class, start := range starts {
		if start-starts[firsts[len(firsts)-1]] >= leastShared || class == len(starts)-1 {
			firsts = append(firsts, class)
		}
	}
	finders, stock := make([]finder, len(firsts)-1), make([]uint32, len(deliveries))
	parallel.GuardedEach(len(finders), func(part int) {
		f := finder{Knot: k, local: make([]int32, len(k.accounts)), stock: stock[starts[firsts[part]]:][:0]}
		for class := firsts[part]; class < firsts[part+1]; class++ {
			f.find(starts[class], starts[class+1])
		}
		finders[part] = f
	})
	for i := range finders {
		k.trails = append(k.trails, finders[i].found...)
		k.Steps += finders[i].looks / looksPerStep
	}
	k.Steps += int64(len(deliveries) + len(k.accounts))
}

// byQuantity sorts deliveries from the largest, and otherwise keeps their order. It says where each class begins, and the last ends.
func byQuantity(deliveries []Delivery) (sorted []Delivery, starts []int) {
	numbers, classes := map[int64]uint32{}, make([]uint32, len(deliveries))
	var counts []int
	for i := range deliveries {
		class, known := numbers[deliveries[i].Quantity]
		if !known {
			class = uint32(len(numbers))
			numbers[deliveries[i].Quantity] = class
			counts = append(counts, 0)
		}
		classes[i] = class
		counts[class]++
	}
	starts = []int{0}
	next := make([]int, len(counts))
	for _, quantity := range slices.SortedFunc(maps.Keys(numbers), func(a, b int64) int { return cmp.Compare(b, a) }) {
		class := numbers[quantity]
		next[class] = starts[len(starts)-1]
		starts = append(starts, next[class]+counts[class])
	}
	sorted = make([]Delivery, len(deliveries))
	for i, class := range classes {
		sorted[next[class]] = deliveries[i]
		next[class]++
	}
	return sorted, starts
}
