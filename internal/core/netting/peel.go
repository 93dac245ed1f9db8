package netting

import (
	"math"
	"math/bits"
	"slices"
	"sync/atomic"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/protocol"
)

const (
	// An account that was short at first opens more than it must, so that the search has a choice:
	// a part of its lack again, and then so many further debits.
	marginDivisor = 2
	marginDebits  = 16
	overshotPart  = 3
	// purses is how many groups the cash accounts are divided into.
	purses = 16
	// schedulers is how many cores may share the listing of the first turns.
	schedulers = 8
	// turnDebits ends an account's turn. It then waits behind the others, so that many chains are followed at once.
	turnDebits = 12
	// halfDebits ends a worker's half of a round, which bounds the lists that it makes.
	halfDebits = 1 << 18
	// parallelRows is the least work in one half of a round for which the next is shared among the cores.
	parallelRows = 1 << 10
)

// A peeler takes obligations out, each short account's newest first, until no account is short.
//
// It works in rounds. In the first half of a round each lane mends its securities accounts, and in
// the second each purse mends its cash accounts. A worker changes only its own accounts, and leaves the
// rest for the end of the half. So the workers can run side by side, or in any order, with the same result.
type peeler struct {
	*fitting
	workers [2][]peelWorker // by side: the purses and the lanes
	active  [2]uint64       // by side: the workers that have something to do
	// draining makes an account take out all its debits, and leaves the accounts that become short to the caller.
	draining    bool
	becameShort []shortAccount
	// overshot lists, from version 4, the accounts that have had to open a delivery of overshotPart times their lack. Older ones may be cheaper.
	overshot []shortAccount
	lastWork int
	// stuck lists the members that were still short of cash when they had opened all but their tied purchases.
	// cornered says, by member, that trimming its knot did not mend that. It then opens those purchases too.
	stuck    []shortAccount
	cornered []bool
	trims    int
	// firm is how many of the oldest obligations an account opens only if it must, because a draft has chosen among them.
	firm link
	// rewound is nil except in a repair. It has the accounts that have begun again from their newest debits.
	rewound bitmap
}

type peelWorker struct {
	turns []turn
	// payments are taken out by a purse, and a lane has yet to undo their deliveries.
	// A purse lists them for each lane, and a lane has one list.
	payments [][]uint32
	// cash is by member: the changes that wait for the end of the half. touched lists those members.
	cash                  []Sum
	touched               []uint32
	becameShort, overshot []shortAccount
	stuck                 []shortAccount
	work                  int
	// spared is by securities account: what a purse has taken from it in this half, of tied obligations.
	spared map[uint32]int64
}

// A turn has an account take out debits until its level is at least a target, and then some more.
type turn struct {
	shortAccount
	more   int32
	target int64
	// ceiling is the account's funds and all its credits. It is set once the account has begun.
	ceiling int64
	begun   bool
}

func newPeeler(f *fitting) *peeler {
	p := &peeler{fitting: f, lastWork: parallelRows, cornered: make([]bool, f.members())}
	p.workers[payment] = make([]peelWorker, purses)
	p.workers[delivery] = make([]peelWorker, lanes)
	for w := range p.workers[payment] {
		p.workers[payment][w].payments = make([][]uint32, lanes)
	}
	for w := range p.workers[delivery] {
		p.workers[delivery][w].payments = make([][]uint32, 1)
	}
	return p
}

// peel mends the accounts that are short at first, and all that they make short.
func (p *peeler) peel(short []shortAccount) {
	// Millions of accounts may be short, and growing the lists would take longer than filling them.
	var counts [2][lanes]int
	for _, a := range short {
		side, w := workerOf(a)
		counts[side][w]++
	}
	for side, workers := range p.workers {
		for w, count := range counts[side][:len(workers)] {
			workers[w].turns = make([]turn, 0, count+count/4)
			if count > 0 {
				p.active[side] |= 1 << w
			}
		}
	}
	parallel.GuardedEach(schedulers, func(scheduler int) {
		var turns [2][lanes][]turn
		for side, workers := range p.workers {
			for w := scheduler; w < len(workers); w += schedulers {
				turns[side][w] = workers[w].turns
			}
		}
		for _, a := range short {
			if side, w := workerOf(a); w%schedulers == scheduler {
				target := -p.standings[a.number].level.Capped() / marginDivisor
				turns[side][w] = append(turns[side][w], turn{shortAccount: a, more: marginDebits, target: target})
			}
		}
		for side, workers := range p.workers {
			for w := scheduler; w < len(workers); w += schedulers {
				workers[w].turns = turns[side][w]
			}
		}
	})
	// Once the book is known to go whole to the search, the rest of the peel would make no difference.
	for look := p.steps; p.active[delivery]|p.active[payment] != 0; {
		p.round()
		if p.active[delivery]|p.active[payment] == 0 {
			p.freeTheStuck()
		}
		if p.priceable() && !p.WithoutSearch && p.steps > look+int64(p.length/8) {
			look = p.steps
			if p.overrun() {
				return
			}
		}
	}
}

// workerOf returns the side of the worker that mends an account, and its number.
func workerOf(a shortAccount) (side, number int) {
	if a.name.Asset() == protocol.Cash {
		return payment, int(a.number % purses)
	}
	return delivery, laneOf(a.name.Asset())
}

func (p *peeler) schedule(t turn) {
	side, w := workerOf(t.shortAccount)
	p.workers[side][w].turns = append(p.workers[side][w].turns, t)
	p.active[side] |= 1 << w
}

func (p *peeler) run() {
	for p.active[delivery]|p.active[payment] != 0 {
		p.round()
	}
}

func (p *peeler) round() {
	p.heedStop()
	p.half(delivery)
	p.half(payment)
}

// half runs one side's workers, and then passes on what they have left for others.
func (p *peeler) half(side int) {
	var list [lanes]uint8
	count := 0
	for ; p.active[side] != 0; p.active[side] &= p.active[side] - 1 {
		list[count] = uint8(bits.TrailingZeros64(p.active[side]))
		count++
	}
	if count == 0 {
		return
	}
	// A hostile chain can make a round of each obligation, and waking the cores would then cost more than the work.
	if p.lastWork < parallelRows {
		for _, w := range list[:count] {
			p.work(side, int(w))
		}
	} else {
		shared := list
		parallel.GuardedEach(count, func(i int) { p.work(side, int(shared[i])) })
	}
	p.lastWork = 0
	for _, w := range list[:count] {
		p.passOn(side, int(w))
	}
	p.steps += int64(p.lastWork)
}

func (p *peeler) passOn(side, number int) {
	w := &p.workers[side][number]
	p.lastWork += w.work
	w.work = 0
	clear(w.spared)
	if len(w.turns) > 0 {
		p.active[side] |= 1 << number
	}
	p.becameShort = append(p.becameShort, w.becameShort...)
	w.becameShort = w.becameShort[:0]
	p.overshot = append(p.overshot, w.overshot...)
	w.overshot = w.overshot[:0]
	p.stuck = append(p.stuck, w.stuck...)
	w.stuck = w.stuck[:0]
	for _, member := range w.touched {
		level := &p.standings[member].level
		wasShort := level.Negative()
		*level = level.Add(w.cash[member])
		w.cash[member] = Sum{}
		if wasShort || !level.Negative() {
			continue
		}
		a := shortAccount{name: protocol.AccountOf(protocol.Member(member), protocol.Cash), number: member}
		if p.draining {
			p.becameShort = append(p.becameShort, a)
		} else {
			p.schedule(turn{shortAccount: a})
		}
	}
	w.touched = w.touched[:0]
	if side == delivery {
		return
	}
	for lane, positions := range w.payments {
		if len(positions) > 0 {
			undone := &p.workers[delivery][lane].payments[0]
			*undone = append(*undone, positions...)
			w.payments[lane] = positions[:0]
			p.active[delivery] |= 1 << lane
		}
	}
}

// work gives each of a worker's accounts its turn. A lane also gives one to each account that it makes short.
func (p *peeler) work(side, number int) {
	w := &p.workers[side][number]
	if p.deferred[side][number] == nil {
		p.deferred[side][number] = make([]Sum, p.members())
	}
	w.cash = p.deferred[side][number]
	if side == delivery {
		var terms [overlap]Obligation
		var numbers [2 * overlap]uint32
		for positions := range slices.Chunk(w.payments[0], overlap) {
			for i, position := range positions {
				p.unpack(p.at(position), &terms[i])
			}
			for i := range positions {
				security := &p.assets[terms[i].Security]
				numbers[2*i] = security.number(terms[i].Seller)
				numbers[2*i+1] = security.number(terms[i].Buyer)
			}
			p.warm(numbers[:2*len(positions)])
			for i := range positions {
				p.undeliver(w, numbers[2*i], &terms[i])
			}
		}
		w.work += len(w.payments[0])
		w.payments[0] = w.payments[0][:0]
	}
	done := 0
	for begun := w.work; done < len(w.turns) && w.work-begun < halfDebits; {
		end := min(len(w.turns), done+overlap)
		p.prepare(side, w.turns[done:end])
		for ; done < end; done++ {
			t := w.turns[done]
			finished := p.take(side, w, &t)
			if !finished {
				w.turns = append(w.turns, t)
			}
		}
	}
	w.turns = append(w.turns[:0], w.turns[done:]...)
}

// prepare brings what some turns are likely to need into the cache. It follows all their
// chains in step, so that the processor can wait for many cache misses at once.
func (p *peeler) prepare(side int, turns []turn) {
	if len(turns) < 2 {
		return
	}
	var terms [overlap]Obligation
	var next, buyers [overlap]uint32
	var lacks [overlap]int64
	count := 0
	for _, t := range turns {
		if own := &p.standings[t.number]; own.next != 0 {
			next[count] = own.next
			lacks[count] = own.level.Plus(-t.target).Capped()
			if p.draining || t.more > 0 {
				lacks[count] = -math.MaxInt64
			}
			count++
		}
	}
	for depth := 0; depth < turnDebits && count > 0; depth++ {
		for i := range count {
			packed := p.at(next[i] - 1)
			p.unpack(packed, &terms[i])
			atomic.LoadUint64(&p.out[(next[i]-1)/64])
			atomic.LoadUint64(&p.aside[(next[i]-1)/64])
			next[i] = packed.older[side]
		}
		if side == delivery {
			for i := range count {
				buyers[i] = p.assets[terms[i].Security].number(terms[i].Buyer)
			}
			p.warm(buyers[:count])
		}
		going := 0
		for i := range count {
			if lack := min(lacks[i], 0) + amountOf(&terms[i], side); lack < 0 && next[i] != 0 {
				next[going] = next[i]
				lacks[going] = lack
				going++
			}
		}
		count = going
	}
}

// take is one turn. It reports whether the account has finished.
func (p *peeler) take(side int, w *peelWorker, t *turn) (finished bool) {
	own := &p.standings[t.number]
	w.work++
	var o Obligation
	if !t.begun {
		sums := p.find(t.name, t.number)
		t.ceiling = sums.net.Add(sums.outflow).Plus(p.Funds.Of(t.name)).Capped()
		t.begun = true
		if p.rewound != nil && p.rewound.addShared(t.number) {
			own.next = sums.newest
		}
	}
	for range turnDebits {
		if own.next == 0 && own.level.Negative() && side == payment && p.tied != nil && !p.cornered[t.number] {
			w.stuck = append(w.stuck, t.shortAccount)
		}
		if own.next == 0 {
			return true
		}
		enough := !p.draining && p.has(t.number, t.target)
		if enough && t.more == 0 || own.next <= p.firm && !own.level.Negative() {
			return true
		}
		position := own.next - 1
		packed := p.at(position)
		own.next = packed.older[side]
		w.work++
		p.unpack(packed, &o)
		if side == payment && !p.cornered[t.number] && p.isTied(&o) && !p.spares(w, position, &o) || !p.out.addShared(position) {
			continue
		}
		if enough {
			t.more--
		}
		if amountOf(&o, side) > t.ceiling {
			p.aside.addShared(position)
		}
		w.credit(o.Seller, -o.Cash)
		if p.Prompt && !p.knotless && t.more == 0 && side == delivery && own.level.Negative() && -own.level.Capped() < o.Quantity/overshotPart {
			w.overshot = append(w.overshot, t.shortAccount)
		}
		if side == payment {
			own.level = own.level.Plus(o.Cash)
			w.payments[laneOf(o.Security)] = append(w.payments[laneOf(o.Security)], position)
			continue
		}
		w.credit(o.Buyer, o.Cash)
		p.undeliver(w, t.number, &o)
	}
	return false
}

// spares reports whether the buyer of a tied obligation that is kept can do without the securities, which a purse then counts as gone.
func (p *peeler) spares(w *peelWorker, position uint32, o *Obligation) bool {
	number := p.assets[o.Security].number(o.Buyer)
	if p.isLarge(o.Security) || !p.has(number, o.Quantity) || p.standings[number].level.Capped()-o.Quantity < w.spared[number] || p.out.hasShared(position) {
		return false
	}
	if w.spared == nil {
		w.spared = map[uint32]int64{}
	}
	w.spared[number] += o.Quantity
	return true
}

// undeliver gives an obligation's securities back to the seller's account, which has this number.
func (p *peeler) undeliver(w *peelWorker, seller uint32, o *Obligation) {
	p.credit(seller, o.Quantity)
	number := p.assets[o.Security].number(o.Buyer)
	level := &p.standings[number].level
	wasShort := level.Negative()
	*level = level.Plus(-o.Quantity)
	if wasShort || !level.Negative() {
		return
	}
	a := shortAccount{name: protocol.AccountOf(o.Buyer, o.Security), number: number}
	if p.draining {
		w.becameShort = append(w.becameShort, a)
	} else {
		w.turns = append(w.turns, turn{shortAccount: a})
	}
}

func (w *peelWorker) credit(member protocol.Member, amount int64) {
	if w.cash[member] == (Sum{}) {
		w.touched = append(w.touched, uint32(member))
	}
	w.cash[member] = w.cash[member].Plus(amount)
}
