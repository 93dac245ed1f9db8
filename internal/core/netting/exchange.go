package netting

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sort"
	"sync/atomic"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/protocol"
)

const (
	// All accounts share exchangeShare steps for each obligation and exchangeSpare more, or maxExchangeSteps in all.
	// If those run out, each has as many again for each of its own debits.
	exchangeShare    = 32
	exchangeSpare    = 1 << 18
	maxExchangeSteps = 1 << 27
	// In version 2 an account has pricedOwnShare of its own instead. Honest dealers need it, but in a book of tens of millions it would take minutes.
	pricedOwnShare = 128
	// maxDebits is how many of an account's newest debits one round looks at.
	maxDebits = 1 << 22
	// pairShare and pairSpare are an account's share of a round: how many pairs it may
	// weigh for each debit that was looked at, and how many more.
	pairShare = 8
	pairSpare = 16
	// In version 2, that share is pricedFactor times as large. Honest dealers need it.
	pricedFactor = 10
	// examinerQueues is how many accounts one core takes at a time.
	examinerQueues = 64
	// mostDesks is how many examiners may work at once.
	mostDesks = 32
)

// exchange applies the two rules of fairness to the whole book. A carried obligation takes the place of a newer
// debit of the same account, and a delivery takes the place of a newer one of the same account and quantity,
// whenever that exchange alone leaves no account short.
//
// In each round the cores look for such pairs, one account at a time. Then the exchanges are made in a fixed
// order, and whatever fits after them is put back. An account is looked at again if it has changed, or if it had
// such a pair that only the levels forbade. Every change keeps an older obligation, so the rounds come to an end.
//
// An account that has spent its own steps is passed over. If it is still owed an exchange at the end, its member is a spender.
func (r *waitingRoom) exchange() {
	defer r.lendDesks()()
	limit, ownShare := r.exchangeSteps()
	reserve, claimPasses := r.newReserve(), 0
	var passedOver []uint32
	for exchanged := true; exchanged; {
		queues := r.changed
		r.changed = nil
		onOwnSteps := r.steps >= limit
		findings := r.examineAll(queues, func(x *examiner, index uint32) {
			q, before := r.queues.at(index), x.cost()
			q.changed = x.examine(q)
			switch {
			case x.charge(q, x.cost()-before, onOwnSteps, ownShare):
				q.changed = true // That keeps it off the list from now on.
				x.spent = append(x.spent, index)
			case q.changed:
				x.again = append(x.again, index)
			}
		})
		for _, found := range findings {
			r.changed = append(r.changed, found.again...)
			passedOver = append(passedOver, r.reprieve(reserve, found.spent)...)
		}
		exchanged = false
		for _, found := range findings {
			for _, p := range found.pairs {
				exchanged = r.swap(p) || exchanged
			}
		}
		r.wake()
		if !exchanged {
			exchanged = r.honourClaims(claimPasses == r.claimPasses())
			claimPasses++
		}
		if !exchanged {
			r.nameTheUnfair(findings)
		}
	}
	passedOver = r.nameUnseen(passedOver)
	r.nameTheUnfair(r.examineAll(passedOver, func(x *examiner, index uint32) { x.examine(r.queues.at(index)) }))
	if len(passedOver) > 0 {
		r.honourClaims(true)
	}
}

// charge counts the steps of an account's turn, and reports whether it has spent all that it has.
func (x *examiner) charge(q *queue, steps int64, onOwnSteps bool, ownShare int64) (spent bool) {
	if onOwnSteps {
		q.used += steps
	}
	if q.stage != x.stage {
		q.stage = x.stage
		q.taken = 0
	}
	q.taken = uint32(min(int64(q.taken)+steps, math.MaxUint32))
	return q.used > ownShare*int64(x.looked+1) || x.overtaxed(q)
}

// overtaxed reports whether an account has taken the most steps that any may.
func (r *waitingRoom) overtaxed(q *queue) bool { return r.paced() && q.taken > pacedAccountSteps }

// exchangeSteps returns the step at which the accounts' shared steps end, and how many each then has for each of its debits.
func (r *waitingRoom) exchangeSteps() (limit, ownShare int64) {
	limit = r.steps + r.sharedExchangeSteps()
	if r.Priced && r.length <= r.limits.Contested {
		ownShare = r.partOf(pricedOwnShare)
	} else {
		ownShare = min(exchangeShare, r.sharedExchangeSteps()/int64(max(1, r.size)))
	}
	return limit, r.within(ownShare, pacedOwnSteps/int64(max(1, r.size)))
}

func (r *waitingRoom) sharedExchangeSteps() int64 {
	return min(exchangeShare*int64(r.size)+exchangeSpare, r.partOf(cmp.Or(r.limits.Exchanges, maxExchangeSteps)))
}

// lendDesks lets the examiners pass their lists on, until the function that it returns is called. That would take too much memory in the largest books.
func (r *waitingRoom) lendDesks() (takeBack func()) {
	if r.length <= r.limits.Contested {
		r.desks = make([]desk, mostDesks)
	}
	return func() { r.desks = nil }
}

// examineAll shares some queues among the cores.
func (r *waitingRoom) examineAll(queues []uint32, visit func(x *examiner, index uint32)) []finding {
	length := min(examinerQueues, 1+len(queues)/examinerQueues) // The last rounds have few accounts, and those are busy.
	findings := make([]finding, (len(queues)+length-1)/length)
	var taken atomic.Int64
	parallel.GuardedEach(min(len(findings), mostDesks), func(seat int) {
		for part := int(taken.Add(1)) - 1; part < len(findings); part = int(taken.Add(1)) - 1 {
			x := examiner{waitingRoom: r}
			if r.desks != nil {
				x.desk = r.desks[seat]
			}
			for _, index := range queues[part*length : min(len(queues), (part+1)*length)] {
				r.heedStop()
				visit(&x, index)
			}
			findings[part] = x.finding
			if r.desks != nil {
				r.desks[seat] = x.desk
			}
		}
	})
	for _, found := range findings {
		r.steps += found.work
	}
	return findings
}

// nameUnseen names the members of some accounts that were passed over, if the book is too large for a last look at those. It returns the accounts that get one.
func (r *waitingRoom) nameUnseen(passedOver []uint32) []uint32 {
	if !r.paced() || r.size <= pacedLastLook {
		return passedOver
	}
	for _, index := range passedOver {
		r.spent[r.withNumber(r.queues.at(index).account).member] = true
	}
	return nil
}

// nameTheUnfair takes the findings of some accounts' last turn.
func (r *waitingRoom) nameTheUnfair(findings []finding) {
	for _, found := range findings {
		for _, member := range found.owed {
			r.spent[member] = true
		}
	}
}

// A pair is the positions of an obligation that is out, and of a newer one whose place it claims.
type pair struct{ older, newer uint32 }

// swap makes an exchange, unless an earlier one of the round has come in its way.
func (r *waitingRoom) swap(p pair) bool {
	r.steps += 4
	if !r.out.has(p.older) || r.out.has(p.newer) {
		return false
	}
	var older, newer entry
	r.load(p.older, &older)
	r.load(p.newer, &newer)
	if !canSwap(&older, &newer, r.has) {
		return false
	}
	r.displace(&older, newer)
	return true
}

// displace puts an obligation back, and has some newer ones wait.
func (r *waitingRoom) displace(older *entry, newer ...entry) {
	r.putBack(older)
	for i := range newer {
		r.leaveOut(&newer[i])
	}
	r.noteKept(older)
	for i := range newer {
		for _, t := range &newer[i].transfers {
			r.noteCredit(t.from)
		}
	}
	for i := range slices.Backward(newer) {
		r.try(&newer[i], 0)
	}
}

// canSwap reports whether one obligation could be put back and another left out, with no account
// short. They have one buyer or one seller, so no account loses by both changes.
func canSwap(in, out *entry, has func(number uint32, amount int64) bool) bool {
	for side, made := range &in.transfers {
		undone := out.transfers[side]
		paid, lost := made.amount, undone.amount
		if made.from == undone.from {
			paid -= undone.amount
		}
		if made.to == undone.to {
			lost -= made.amount
		}
		if !has(made.from, paid) || !has(undone.to, lost) {
			return false
		}
	}
	return true
}

// A finding is what one core has found in a round.
type finding struct {
	pairs  []pair
	claims []uint32
	again  []uint32 // the queues to look at in the next round
	spent  []uint32 // the queues whose accounts have spent their own steps
	// owed has the member of each account in which a pair was found, or the look for one was cut short.
	owed []protocol.Member
	// These are listed only for a draft. cutShort has the queues in which the look for a pair was.
	cutShort  []uint32
	obstacles []obstacle
	work      int64
}

// cost is the work so far, with the most that the exchange of each pair, and the waits that follow it, can add.
func (f *finding) cost() int64 { return f.work + (4+maxWaits)*int64(len(f.pairs)) }

// An examiner looks for pairs among one account's debits. It changes nothing but its own lists, which it uses again.
//
// An exchange gives back only what the newer obligation took. So that one must debit every account
// that cannot cover the older, and it is enough to look at the account at which the older waits.
type examiner struct {
	*waitingRoom
	finding
	desk
	account uint32
	side    int
	newer   int      // how many of the kept are newer than one that waits
	recent  []uint32 // by a hash of its account: an obstacle's index, plus one
	share   int
	looked  int // at how many debits
}

// A desk has an examiner's lists. A dealer's are long, and growing them in each round took a fifth of its time.
type desk struct {
	waiting, kept []debit // newest first
	places        []place
	positions     []uint32
	outlooks      []outlook
	sieve         bitmap
}

type debit struct {
	Obligation
	position uint32
	paired   bool
}

// A place is a debit that is kept, as pairUp sorts it.
type place struct {
	amount int64
	// second is set in version 2. It is a delivery's band of cash, or for a payment what boundQuantities says.
	second int64
	key    uint32
	kept   uint32 // its index in examiner.kept
	// skip leads towards the next place that is not paired.
	skip uint32
}

// A kinship is what two debits of one account have in common besides. If they credit the same
// account, then one makes up for the other, and an exchange may be possible that otherwise is not.
type kinship uint8

const (
	unrelated kinship = iota
	sameSeller
	sameSecuritiesCredited
	// sameDelivery is for two payments that deliver the same quantity from the same account.
	sameDelivery
	// Only version 2 has these: for two deliveries, and for two payments that deliver from the same account.
	sameBuyer
	sameSource
)

// key returns a number that is the same for obligations with a kinship, and seldom for others.
func (k kinship) key(o *Obligation) uint32 {
	switch k {
	case sameSeller:
		return uint32(o.Seller)
	case sameSecuritiesCredited:
		return uint32(mix(uint64(protocol.AccountOf(o.Buyer, o.Security))) >> 32)
	case sameBuyer:
		return uint32(o.Buyer)
	case sameSource:
		return uint32(mix(uint64(protocol.AccountOf(o.Seller, o.Security))) >> 32)
	case sameDelivery:
		return uint32(mix(mix(uint64(protocol.AccountOf(o.Seller, o.Security)))+uint64(o.Quantity)) >> 32)
	}
	return 0
}

func mix(n uint64) uint64 { return (n ^ n>>32) * 0x9e3779b97f4a7c15 }

// examine finds an account's pairs. It reports whether any debit that waits there has a newer one that is kept.
func (x *examiner) examine(q *queue) (contested bool) {
	x.account = q.account
	x.side = x.fitting.side(q.account)
	q.mayClaim = x.side == delivery && x.mayHaveClaimsFrom(q.oldest)
	if q.register == nil && x.touched != nil && x.busy(q.oldest) {
		q.register = new(register)
	}
	sifted := q.register != nil && x.touched != nil
	if sifted {
		x.gatherRegistered(q)
	} else {
		x.gather(q)
	}
	if len(x.waiting) == 0 {
		return false
	}
	x.share = pairShare*(len(x.waiting)+len(x.kept)) + pairSpare
	if sifted {
		x.share = max(x.share, pairShare*x.looked)
	}
	if x.Priced {
		x.share *= pricedFactor
	}
	if x.Thrifty {
		x.share = min(x.share, thriftyPairs)
	}
	x.share = int(x.within(int64(x.share), pacedPairs))
	pairsBefore := len(x.pairs)
	firstCarried := sort.Search(len(x.waiting), func(i int) bool { return int(x.waiting[i].position) < x.carried })
	others, carried := x.waiting[:firstCarried], x.waiting[firstCarried:]
	if x.side == payment {
		if x.leaps() {
			x.pairUp(carried, sameSource, false)
		}
		x.pairUp(carried, sameSecuritiesCredited, false)
		x.pairUp(carried, sameSeller, false)
		x.pairUp(carried, unrelated, false)
		x.pairUp(others, sameDelivery, false)
	} else {
		kin := sameSecuritiesCredited
		if x.leaps() {
			kin = sameBuyer
		}
		x.pairUp(carried, kin, false)
		x.pairUp(carried, unrelated, false)
		x.pairUp(others, kin, true)
		x.pairUp(others, unrelated, true)
	}
	if len(x.pairs) > pairsBefore || x.share <= 0 || x.looked == maxDebits {
		debtor := x.waiting[0].Seller
		if x.side == payment {
			debtor = x.waiting[0].Buyer
		}
		x.owed = append(x.owed, debtor)
	}
	return true
}

// gather lists the debits back to the oldest that has waited, if the account cannot cover them, and the newer ones that are kept.
func (x *examiner) gather(q *queue) {
	newest := x.standings[x.account].next
	if x.searched {
		newest = x.withNumber(x.account).newest
	}
	x.listChain(q, x.side, newest, maxDebits)
	x.looked = len(x.positions)
	x.work += int64(1 + x.looked)
	x.listAll()
}

// listAll lists the debits at the examiner's positions. It reads a few at a time, so that their cache misses overlap.
func (x *examiner) listAll() {
	x.waiting = x.waiting[:0]
	x.kept = x.kept[:0]
	x.newer = 0
	var packed [overlap]row
	for positions := range slices.Chunk(x.positions, overlap) {
		for i, position := range positions {
			packed[i] = *x.at(position)
		}
		for i, position := range positions {
			x.list(position, &packed[i])
		}
	}
	x.kept = x.kept[:x.newer]
}

// list takes a debit that is older than all that have been gathered.
func (x *examiner) list(position uint32, packed *row) {
	d := debit{position: position}
	x.unpack(packed, &d.Obligation)
	switch {
	case !x.out.has(position) && x.isUrgent(position):
	case !x.out.has(position):
		x.kept = append(x.kept, d)
	case len(x.kept) > 0 && !x.aside.has(position) && !x.fitting.has(x.account, amountOf(&d.Obligation, x.side)):
		x.waiting = append(x.waiting, d)
		x.newer = len(x.kept)
	}
}

// mayYield reports whether a kept debit could give its place to one of this kinship: each
// account that it credits, and that the other would not, must be able to do without it.
func (x *examiner) mayYield(o *Obligation, k kinship) bool {
	switch {
	case k == sameSecuritiesCredited && x.leaps():
		return x.has(uint32(o.Seller), o.Cash)
	case k != unrelated && k != sameSeller:
		return true
	case x.side == payment && k == unrelated && !x.has(uint32(o.Seller), o.Cash):
		return false
	}
	return x.has(x.assets[o.Security].number(o.Buyer), o.Quantity)
}

// listPlaces sorts the kept debits that may yield to some waiting ones, by key, then by amount, and then newest first.
func (x *examiner) listPlaces(waiting []debit, k kinship, sameAmount bool) {
	width := bits.Len(uint(len(waiting))) + 6
	banded := x.leaps() && (k == sameSource || k == sameSeller || k == sameDelivery)
	hash := func(o *Obligation, shift int64) uint32 {
		n := uint64(k.key(o))
		if banded {
			n = mix(n) + x.paymentBand(o, shift)
		}
		if sameAmount {
			n = mix(n) + uint64(o.Quantity)
		}
		return uint32(mix(n) >> (64 - width))
	}
	x.sieve = append(x.sieve[:0], make(bitmap, 1<<width/64)...)
	x.places = x.places[:0]
	// Both lists are read from the oldest, so the sieve has only debits that are older than the one at hand.
	// From version 3 it has only those that could enter, and a place that is too small for them all is not listed.
	unsifted, least := len(waiting), int64(0)
	if x.Fairer {
		least = math.MaxInt64
	}
	for i := len(x.kept) - 1; i >= 0; i-- {
		d := &x.kept[i]
		for ; unsifted > 0 && waiting[unsifted-1].position < d.position; unsifted-- {
			if w := &waiting[unsifted-1]; !w.paired && (!x.Fairer || x.mayEnter(&w.Obligation, k)) {
				least = min(least, amountOf(&w.Obligation, x.side)-x.standings[x.account].level.Capped())
				var below, above int64
				if banded {
					below = x.standings[w.Buyer].level.Capped()
					above = x.standings[w.Seller].level.Capped()
					x.forbids(uint32(w.Seller), math.MaxInt64)
				}
				x.sieve.add(hash(&w.Obligation, -below))
				x.sieve.add(hash(&w.Obligation, above))
			}
		}
		if !d.paired && amountOf(&d.Obligation, x.side) >= least && x.sieve.has(hash(&d.Obligation, 0)) && x.mayYield(&d.Obligation, k) {
			x.places = append(x.places, place{amount: amountOf(&d.Obligation, x.side), key: k.key(&d.Obligation), kept: uint32(i)})
			if x.side == delivery && x.leaps() {
				x.places[len(x.places)-1].second = d.Cash / x.bandWidth(&d.Obligation, k)
			}
		}
	}
	x.work += int64(len(x.kept)+len(waiting))/4 + int64(len(x.places)*bits.Len(uint(len(x.places)))/4)
	slices.SortFunc(x.places, func(a, b place) int {
		if a.key != b.key {
			return cmp.Compare(a.key, b.key)
		}
		if a.amount != b.amount {
			return cmp.Compare(a.amount, b.amount)
		}
		if a.second != b.second {
			return cmp.Compare(a.second, b.second)
		}
		return cmp.Compare(a.kept, b.kept)
	})
	if k == sameSecuritiesCredited && x.leaps() {
		x.boundQuantities()
	}
	for i := range x.places {
		x.places[i].skip = uint32(i)
	}
}

// pairUp pairs waiting debits, oldest first, with kept debits of one kinship. Each takes the
// smallest that is enough, or else one of the very same amount, and among those the newest.
func (x *examiner) pairUp(waiting []debit, k kinship, sameAmount bool) {
	if len(waiting) == 0 {
		return
	}
	x.heedStop()
	x.listPlaces(waiting, k, sameAmount)
	for i := len(waiting) - 1; i >= 0 && len(x.places) > 0; i-- {
		w := &waiting[i]
		if !w.paired && x.mayEnter(&w.Obligation, k) {
			x.findPlace(w, k, sameAmount)
		}
	}
}

// mayEnter reports whether a waiting debit's other account can cover it, or would be helped by one of this kinship.
func (x *examiner) mayEnter(o *Obligation, k kinship) bool {
	if x.side == delivery {
		return k != unrelated || x.has(uint32(o.Buyer), o.Cash)
	}
	helped := k == sameSource || k == sameDelivery || k != unrelated && !x.leaps()
	return helped || x.has(x.assets[o.Security].number(o.Seller), o.Quantity)
}

func (x *examiner) findPlace(w *debit, k kinship, sameAmount bool) {
	key, least := k.key(&w.Obligation), amountOf(&w.Obligation, x.side)
	if !sameAmount {
		least -= x.standings[x.account].level.Capped()
	}
	at := sort.Search(len(x.places), func(i int) bool {
		return x.places[i].key > key || x.places[i].key == key && x.places[i].amount >= least
	})
	x.work++
	for at = x.unpaired(at); at < len(x.places) && x.places[at].key == key; at = x.unpaired(at + 1) {
		d := &x.kept[x.places[at].kept]
		if x.leaps() && d.position < w.position {
			x.places[at].skip++ // It is older than every claimant that is still to come.
			continue
		}
		if sameAmount && (d.Quantity != w.Quantity || d.position < w.position) {
			return
		}
		if x.mayDisplace(w, d) {
			x.pairs = append(x.pairs, pair{older: w.position, newer: d.position})
			w.paired = true
			d.paired = true
			x.places[at].skip++
			return
		}
		x.work++
		x.share--
		if x.share <= 0 {
			return // From now on each debit is offered only the first place that it finds.
		}
		if x.leaps() {
			at = x.leap(at, w, k) - 1
		}
	}
}

// mayDisplace reports whether a rule of fairness gives a waiting debit the place of another, and the levels allow it.
func (x *examiner) mayDisplace(w, d *debit) bool {
	sameDelivery := w.Seller == d.Seller && w.Security == d.Security && w.Quantity == d.Quantity
	if d.position < w.position || int(w.position) >= x.carried && !sameDelivery {
		return false
	}
	var older, newer entry
	x.resolve(w.position, &w.Obligation, &older)
	x.resolve(d.position, &d.Obligation, &newer)
	return canSwap(&older, &newer, x.has)
}

// unpaired returns the first place from an index on that is not paired, or the end.
func (x *examiner) unpaired(at int) int {
	for at < len(x.places) && int(x.places[at].skip) != at {
		next := x.places[at].skip
		if int(next) < len(x.places) {
			x.places[at].skip = x.places[next].skip
		}
		at = int(next)
	}
	return at
}
