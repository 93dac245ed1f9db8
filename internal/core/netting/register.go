package netting

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"korvane.example/korvane/internal/base/sorted"
)

// A dealer's account is examined in most rounds of every repair, and to follow its chain misses the cache at each debit.
// So a draft keeps a register of a busy account's debits. It groups the deliveries into classes, rules out
// whole classes by the levels of securities alone, and reads only the obligations of the rest.

const (
	// registeredDebits is the length of a chain from which its account gets a register.
	registeredDebits = 32
	// glancedDebits is how many registered debits can be passed over for one step.
	glancedDebits = 8
	// kinShare bounds, for each debit, the pairs of one buyer's classes that are compared. Beyond that every debit is read.
	kinShare = 8
	never    = math.MaxUint32
)

type register struct {
	positions []uint32 // oldest first
	// The rest is only for securities. classOf is by a debit's index, and the two orders are of indexes into classes.
	classOf             []uint32
	classes             []class
	byBuyer, byQuantity []uint32
	// watched is by class, and is kept from version 4. It is one more than watch.rung of the buyer, when this account last began to watch that.
	watched []uint32
}

// A class is the deliveries of one quantity to one account.
type class struct {
	quantity int64
	buyer    uint32 // the account's number
}

func (a class) compare(b class) int {
	if a.buyer != b.buyer {
		return cmp.Compare(a.buyer, b.buyer)
	}
	return cmp.Compare(a.quantity, b.quantity)
}

// An outlook is what one look at an account finds of a class. All are positions.
type outlook struct {
	oldestWaiting, newestKept uint32
	// Only those that wait before claimsBefore can claim a place, and only those kept after yieldsAfter can lose one.
	claimsBefore, yieldsAfter uint32
	spared                    bool // whether the buyer could do without one
}

// meet notes that waiting debits of one class may be owed places of another.
func meet(waiting, kept *outlook) {
	waiting.claimsBefore = max(waiting.claimsBefore, kept.newestKept)
	kept.yieldsAfter = min(kept.yieldsAfter, waiting.oldestWaiting)
}

// busy reports whether the account has enough debits, back to a position, to deserve a register.
func (x *examiner) busy(oldest uint32) bool {
	count := 0
	for next := x.withNumber(x.account).newest; next > oldest && count < registeredDebits; next = x.at(next - 1).older[x.side] {
		count++
	}
	return count == registeredDebits
}

// listChain sets the examiner's positions to an account's debits from one back to the oldest that has waited, or to so many of those.
// Outside a draft it keeps a long chain for the next time, since no debit is added meanwhile.
func (x *examiner) listChain(q *queue, side int, next link, most int) {
	x.positions = x.positions[:0]
	if q.register != nil {
		known := q.register.positions
		first, _ := slices.BinarySearch(known, q.oldest)
		if end, found := slices.BinarySearch(known, next-1); found && first <= end {
			x.positions = append(x.positions, known[max(first, end+1-most):end+1]...)
			slices.Reverse(x.positions)
			next = x.at(x.positions[len(x.positions)-1]).older[side]
		}
	}
	recalled := len(x.positions)
	for ; next > q.oldest && len(x.positions) < most; next = x.at(next - 1).older[side] {
		x.positions = append(x.positions, next-1)
	}
	if x.touched == nil && len(x.positions) >= recalled+registeredDebits {
		q.register = &register{positions: slices.Clone(x.positions)}
		slices.Reverse(q.register.positions)
	}
}

// extend registers the debits that have come since the last look.
func (x *examiner) extend(r *register) {
	known := len(r.positions)
	for next := x.withNumber(x.account).newest; next != 0 && (known == 0 || next-1 > r.positions[known-1]); next = x.at(next - 1).older[x.side] {
		r.positions = append(r.positions, next-1)
	}
	fresh := r.positions[known:]
	slices.Reverse(fresh)
	x.work += int64(len(fresh))
	if x.side == payment || len(fresh) == 0 {
		return
	}
	// Millions may come at once, each of a class of its own, and a list of them all would be as large as the register.
	for some := range slices.Chunk(fresh, max(1<<12, len(fresh)/16)) {
		x.classify(r, some)
	}
}

// classify takes the next deliveries that have been registered.
func (x *examiner) classify(r *register, fresh []uint32) {
	var o Obligation
	deliveries := make([]indexedClass, len(fresh))
	for i, position := range fresh {
		x.unpack(x.at(position), &o)
		deliveries[i] = indexedClass{quantity: o.Quantity, buyer: x.assets[o.Security].number(o.Buyer), index: uint32(len(r.classOf) + i)}
	}
	slices.SortFunc(deliveries, func(a, b indexedClass) int { return a.class().compare(b.class()) })
	r.classOf = extended(r.classOf, len(r.classOf)+len(fresh))
	added, at := deliveries[:0], 0
	for _, d := range deliveries {
		at = sorted.Gallop(at, len(r.byBuyer), func(i int) bool { return r.classes[r.byBuyer[i]].compare(d.class()) >= 0 })
		if at < len(r.byBuyer) && r.classes[r.byBuyer[at]] == d.class() {
			r.classOf[d.index] = r.byBuyer[at]
			continue
		}
		if len(added) == 0 || added[len(added)-1].class() != d.class() {
			added = append(added, indexedClass{quantity: d.quantity, buyer: d.buyer, index: uint32(len(r.classes))})
			r.classes = append(r.classes, d.class())
		}
		r.classOf[d.index] = uint32(len(r.classes) - 1)
	}
	r.byBuyer = r.merged(r.byBuyer, added, class.compare)
	slices.SortFunc(added, func(a, b indexedClass) int { return cmp.Compare(a.quantity, b.quantity) })
	r.byQuantity = r.merged(r.byQuantity, added, func(a, b class) int { return cmp.Compare(a.quantity, b.quantity) })
}

// An indexedClass has the index of a debit of that class, or its own.
type indexedClass struct {
	quantity     int64
	buyer, index uint32
}

func (c indexedClass) class() class { return class{quantity: c.quantity, buyer: c.buyer} }

// merged returns an order of classes with some more, which are in that order too.
func (r *register) merged(order []uint32, added []indexedClass, compare func(a, b class) int) []uint32 {
	if len(added) == 0 {
		return order
	}
	merged := make([]uint32, 0, len(order)+len(added))
	for _, c := range added {
		at := sorted.Gallop(0, len(order), func(i int) bool { return compare(r.classes[order[i]], c.class()) > 0 })
		merged = append(append(merged, order[:at]...), c.index)
		order = order[at:]
	}
	return append(merged, order...)
}

// gatherRegistered is gather, less the debits that can have no part in an exchange.
func (x *examiner) gatherRegistered(q *queue) {
	r := q.register
	x.extend(r)
	first, _ := slices.BinarySearch(r.positions, q.oldest)
	sifted := x.side == delivery && x.sift(r, first)
	x.positions = x.positions[:0]
	for i := len(r.positions) - 1; i >= first; i-- {
		position := r.positions[i]
		if sifted {
			o := &x.outlooks[r.classOf[i]]
			if out := x.out.has(position); out && position >= o.claimsBefore || !out && position <= o.yieldsAfter {
				continue
			}
		}
		x.positions = append(x.positions, position)
	}
	x.looked = min(len(r.positions)-first, maxDebits-1)
	x.work += int64(1 + x.looked/glancedDebits + len(r.classes) + len(x.positions))
	x.listAll()
}

// sift makes the outlook of each class, from the debits at an index and after. It reports false if that would take too long.
func (x *examiner) sift(r *register, first int) bool {
	x.outlooks = slices.Grow(x.outlooks[:0], len(r.classes))
	for range r.classes {
		x.outlooks = append(x.outlooks, outlook{oldestWaiting: never, yieldsAfter: never})
	}
	for i := first; i < len(r.positions); i++ {
		switch o, position := &x.outlooks[r.classOf[i]], r.positions[i]; {
		case !x.out.has(position):
			o.newestKept = position
		case position < o.oldestWaiting && !x.aside.has(position):
			o.oldestWaiting = position
		}
	}
	level := x.standings[x.account].level.Capped()
	share := kinShare * (len(r.positions) - first)
	for rest := r.byBuyer; len(rest) > 0 && share >= 0; {
		buyer := r.classes[rest[0]].buyer
		count := sorted.Gallop(1, len(rest), func(i int) bool { return r.classes[rest[i]].buyer != buyer })
		share = x.siftKin(r, rest[:count], level, share)
		rest = rest[count:]
	}
	x.siftStrangers(r, level)
	return share >= 0
}

// siftKin has the classes of one buyer meet. The buyer need only spare the difference. It returns what is left of a share.
func (x *examiner) siftKin(r *register, kin []uint32, level int64, share int) int {
	buyer := r.classes[kin[0]].buyer
	spare, forbids := x.standings[buyer].level.Capped(), false
	for _, index := range kin {
		o, quantity := &x.outlooks[index], r.classes[index].quantity
		o.spared = quantity <= spare
		forbids = forbids || !o.spared && o.newestKept != 0
		meet(o, o)
		if int(o.oldestWaiting) >= x.carried || share < 0 {
			continue
		}
		at := sort.Search(len(kin), func(i int) bool { return r.classes[kin[i]].quantity >= quantity-level })
		for ; at < len(kin) && r.classes[kin[at]].quantity-quantity <= spare; at++ {
			meet(o, &x.outlooks[kin[at]])
			share--
		}
	}
	if forbids && !x.stillWatches(r, kin[0], spare+1) {
		x.noteObstacle(obstacle{account: buyer, queue: x.standings[x.account].queue, amount: spare + 1})
	}
	return share
}

// stillWatches reports whether the account will already be examined again once a class's buyer has an amount. If not, the caller must see to that.
// Resellers have thousands of buyers each, and would otherwise be chained to them all again in every round.
func (x *examiner) stillWatches(r *register, index uint32, amount int64) bool {
	if !x.Prompt || len(r.classes) < registeredDebits {
		return false
	}
	at := &x.watching.watches[r.classes[index].buyer]
	r.watched = extended(r.watched, len(r.classes))
	before := r.watched[index]
	r.watched[index] = at.rung + 1
	return before == at.rung+1 && at.least <= amount
}

// siftStrangers has each class meet those that their buyers could do without: all that are large enough if it is carried, and otherwise those of its quantity.
func (x *examiner) siftStrangers(r *register, level int64) {
	order := r.byQuantity
	quantity := func(i int) int64 { return r.classes[order[i]].quantity }
	carried := outlook{oldestWaiting: never}
	for start, end, reached := 0, 0, 0; start < len(order); start = end {
		alike := outlook{oldestWaiting: never}
		for ; end < len(order) && quantity(end) == quantity(start); end++ {
			alike.take(&x.outlooks[order[end]])
		}
		for ; reached < len(order) && quantity(reached)-quantity(start) <= level; reached++ {
			if o := &x.outlooks[order[reached]]; int(o.oldestWaiting) < x.carried {
				carried.take(o)
			}
		}
		for _, index := range order[start:end] {
			o := &x.outlooks[index]
			meet(o, &alike)
			if o.spared {
				meet(&alike, o)
				meet(&carried, o)
			}
		}
	}
	var enough outlook
	for i, reached := len(order)-1, len(order); i >= 0; i-- {
		for ; reached > 0 && quantity(i)-quantity(reached-1) <= level; reached-- {
			enough.take(&x.outlooks[order[reached-1]])
		}
		if o := &x.outlooks[order[i]]; int(o.oldestWaiting) < x.carried {
			meet(o, &enough)
		}
	}
}

// take makes an outlook stand for another class too, whose kept debits count only if they can be spared.
func (o *outlook) take(other *outlook) {
	o.oldestWaiting = min(o.oldestWaiting, other.oldestWaiting)
	if other.spared {
		o.newestKept = max(o.newestKept, other.newestKept)
	}
}
