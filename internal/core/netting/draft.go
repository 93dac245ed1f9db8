package netting

import (
	"slices"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/protocol"
)

// A draft is a fit of a large book that is still growing. A repair takes in the obligations that have come or been struck
// since, and the new funds. It reads only the accounts and obligations
// that those changes reach. So a failure is left alone until one of its accounts changes. journal/76-drafts.md has the figures.
type draft struct {
	*waitingRoom
	notes []note // by the account's number
	// fitted is how many obligations the draft has taken in, and wasStruck has those that were struck then.
	fitted    int
	wasStruck bitmap
	// funded is how many accounts it has taken in.
	funded int
	// lacks has, by side, the sum of the notes' lacks.
	lacks [2]Sum

	failures
	watchers
	report
}

// A book is fitted afresh if more than one part in lateDivisor of it has come since its draft.
const lateDivisor = 2

// An accountSet lists the numbers of accounts, each once.
type accountSet struct {
	has  bitmap
	list []uint32
}

func (s *accountSet) add(number uint32) {
	if !s.has.has(number) {
		s.has.add(number)
		s.list = append(s.list, number)
	}
}

// addAll adds an obligation's four accounts, unless the set is nil.
func (s *accountSet) addAll(e *entry) {
	if s == nil {
		return
	}
	for _, t := range &e.transfers {
		s.add(t.from)
		s.add(t.to)
	}
}

// Draft fits, by obligation, all that a large tally has so far but those at some sorted positions.
// It keeps the funds, which must not change, and the next call may change the exclusions that this one returns. More may be added afterwards.
// The next draft, and a fit with [Request.FromDraft], begin from this one,
// unless a party to those is beyond the given count of members. There are no legs if no draft could be made.
//
// In version 4 the first draft is a whole one, and so is any that follows a hurried repair, or finds too much changed. That may take long, and can be abandoned.
func (t *Tally) Draft(struck []uint32, request Request, members int) Fit {
	return t.redraft(struck, request, members, true)
}

// Mend repairs the draft, if there is one and members do not lack much cash, and says nothing of the result.
func (t *Tally) Mend(struck []uint32, request Request, members int) {
	t.replaced = nil
	if t.draft != nil {
		t.redraft(struck, request, members, false)
	}
}

// A replacement is what a whole draft has taken the place of.
type replacement struct{ draft *draft }

// Hurried reports whether a repair has run out of steps, so that the next draft will be a whole one.
func (t *Tally) Hurried() bool { return t.draft != nil && t.draft.hurried }

// MayAbandonDraft reports whether AbandonDraft would do anything.
func (t *Tally) MayAbandonDraft() bool { return t.replaced != nil }

// AbandonDraft takes back the last call of Draft, if that made a whole draft in version 4. The tally is then the same however far the call had come.
func (t *Tally) AbandonDraft() (abandoned bool) {
	if t.replaced == nil {
		return false
	}
	t.draft = t.replaced.draft
	t.repaired = nil
	t.replaced = nil
	return true
}

func (t *Tally) redraft(struck []uint32, request Request, members int, described bool) Fit {
	t.replaced = nil
	if t.small() || t.repaired != nil {
		return Fit{}
	}
	t.catchUp()
	t.strike(struck)
	b := largeBook{Tally: t, size: t.length - len(struck)}
	if !described && b.dry(request.Funds) {
		return Fit{} // Where cash is scarce, many small repairs settle less than one.
	}
	fit := unlessItPanics(func() (fit Fit) {
		// A draft that is to be bettered stays as it is, and its accounts keep their numbers, in case the new one is abandoned.
		betters := t.draft != nil && t.draft.hurried && described
		if !betters && (t.draft == nil || !t.draft.repair(b, request)) {
			t.renumber(members)
		}
		if t.draft == nil && !described {
			return fit // So much has changed that a mend cannot help.
		}
		if t.draft == nil || betters {
			if request.Prompt {
				t.replaced = &replacement{draft: t.draft}
				request.leisurely = true
			}
			request.heedStop()
			t.draft = newDraft(b, request)
		}
		request.heedStop()
		if described || t.draft.gaveUp {
			fit, _ = t.draft.describe()
		} else {
			t.draft.keepLists()
		}
		if !fit.Unsearched {
			t.draft.listFailures()
			t.draft.makeRoom()
			t.named = newBitmap(t.count)
			t.namedSince = t.length
		}
		return fit
	})
	if fit.Unsearched {
		t.repaired = &fit
		t.draft = nil
	}
	return fit
}

// fitFromDraft is fit, by way of the draft if that can be repaired.
func (b largeBook) fitFromDraft(request Request) Fit {
	if b.repaired != nil {
		return *b.repaired
	}
	d := b.draft
	if d == nil {
		return b.fit(request)
	}
	afresh := false
	fit := unlessItPanics(func() Fit {
		afresh = !d.repair(b, request)
		if afresh {
			return Fit{}
		}
		// The exclusions need the memory of what only a further repair would use.
		d.waitingRoom = &waitingRoom{fitting: d.fitting}
		d.failures = failures{}
		fit, blamed := d.describe()
		blamed.sellers = nil
		b.lastBlame = &blamed
		return fit
	})
	*d = draft{} // Only its numbering is still in use.
	if afresh {
		return b.fit(request)
	}
	b.repaired = &fit
	return fit
}

// newDraft takes the whole book through the stages of a fit.
func newDraft(b largeBook, request Request) *draft {
	f := newFitting(b, request)
	f.touched = new(accountSet)
	d := &draft{waitingRoom: newWaitingRoom(f), wasStruck: slices.Clone(b.struck)}
	room := 0
	if request.leisurely { // A rush may open as many accounts again, and there is time to prepare for that now.
		room = min(d.count, mostRoom)
	}
	d.grow(room)
	for number := range uint32(d.count) {
		f.touched.add(number)
	}
	short, _ := d.survey()
	short = f.untie(short, nil, f.length)
	d.peelWhole(short)
	if !f.contest() && !f.gaveUp {
		d.sweep()
	}
	if f.gaveUp {
		return d
	}
	copy(f.aside, f.struck) // What is hopeless now may not stay so, and must wait like the rest.
	d.fill()
	d.finish()
	return d
}

// grow makes room for the obligations and accounts that are new, and for so many more accounts.
func (d *draft) grow(room int) {
	for _, set := range []*bitmap{&d.out, &d.aside, &d.wasStruck, &d.listed, &d.blamed[payment], &d.blamed[delivery]} {
		*set = set.grown(d.length)
	}
	for _, set := range []*bitmap{&d.touched.has, &d.moved, &d.wanting, &d.shortAtFirst} {
		*set = set.grown(d.count)
	}
	d.resize(d.count, room)
}

func extended[T any](list []T, length int) []T { return append(list, make([]T, length-len(list))...) }

// resized returns a list of a length, with room for so many more. To move millions can take half a second, so one that it moves can grow by a quarter.
func resized[T any](list []T, length, room int) []T {
	if cap(list) < length+room {
		old := list
		list = make([]T, len(old), length+max(room, min(length/4, mostRoom)))
		parallel.GuardedStretches(len(old), pagedItems, func(start, end int) { copy(list[start:], old[start:end]) })
	}
	claim(list[len(list) : length+room])
	return list[:length]
}

// pagedItems is how many items one core copies or clears at a time.
const pagedItems = 1 << 16

// claim clears some memory, so that the host hands it over now. A fresh page that is read before it is written is handed over twice.
func claim[T any](list []T) {
	parallel.GuardedStretches(len(list), pagedItems, func(start, end int) { clear(list[start:end]) })
}

// mostRoom bounds what a list reserves.
const mostRoom = 1 << 22

// resize gives the lists by account a length, and room for so many more.
func (d *draft) resize(length, room int) {
	lists := []func(){
		func() { d.standings = resized(d.standings, length, room) },
		func() { d.notes = resized(d.notes, length, room) },
		func() { d.arrears = resized(d.arrears, length, room) },
		func() { d.watches = resized(d.watches, length, room) },
	}
	parallel.GuardedEach(len(lists), func(i int) { lists[i]() })
}

// makeRoom allocates, while there is time, what the next repair will need.
func (d *draft) makeRoom() {
	for _, set := range []*bitmap{&d.out, &d.aside, &d.struck, &d.wasStruck, &d.listed, &d.blamed[payment], &d.blamed[delivery]} {
		*set = resized(*set, len(*set), len(*set)/16)
	}
	d.resize(d.count, d.count/16)
	d.moves.reserve()
	d.wanted.reserve()
	d.reserveBlame()
}

// repair brings the draft up to date with its book. If it reports false, so much has changed that the book must be fitted afresh.
func (d *draft) repair(b largeBook, request Request) bool {
	if b.length-d.fitted > b.length/lateDivisor {
		return false
	}
	d.largeBook = b
	d.steps = 0
	d.grow(0)
	d.touchRefunded(request.Funds)
	d.Request = request
	d.dealWaits()
	d.touchNew()
	released := d.heedStrikes()
	short, risen := d.survey()
	if !slices.ContainsFunc(d.shortAtFirst, func(word uint64) bool { return word != 0 }) {
		copy(d.aside, d.struck)
		d.eachEntry(d.out.without(d.struck), d.putBack) // All fit together.
		d.finish()
		return true
	}

	// The search is shown only what is not aside, so the draft's failures are set aside until they are reopened.
	copy(d.aside, d.out)
	for _, position := range released {
		d.aside.remove(position)
	}
	waiting := slices.Clone(d.aside)
	short = d.untieAgain(short, risen)
	p := newPeeler(d.fitting)
	p.firm = link(d.fitted)
	p.rewound = newBitmap(d.count)
	p.peel(short)
	if d.overrun() {
		return false
	}
	d.widen(append(short, p.overshot...))
	d.eachEntry(d.out.without(waiting), d.touched.addAll)
	reopened := d.reopen(risen, waiting)
	if d.overrun() {
		return false
	}
	d.contest()
	if d.gaveUp {
		return true
	}
	d.eachEntry(slices.DeleteFunc(reopened, d.out.has), d.touched.addAll)
	copy(d.aside, d.struck)
	d.eachEntry(d.out.without(waiting), d.seat)
	d.finish()
	return true
}

// smallKnot is the most deliveries of a knot that a repair does not untie again for a sale from an empty account.
const smallKnot = 256

// untieAgain is untie for a repair. Most failures are sales from accounts that neither hold nor receive anything, which leave no choice to make.
func (d *draft) untieAgain(short []shortAccount, risen []uint32) []shortAccount {
	var empty []shortAccount
	short = slices.DeleteFunc(short, func(a shortAccount) bool {
		id := a.name.Asset()
		isEmpty := d.Prompt && id != protocol.Cash && d.notes[a.number].ceiling == 0 && d.assets[id].deliveries <= smallKnot
		if isEmpty {
			empty = append(empty, a)
		}
		return isEmpty
	})
	short = d.untie(short, risen, d.length-d.fitted)
	return append(short, slices.DeleteFunc(empty, func(a shortAccount) bool { return !d.standings[a.number].level.Negative() })...)
}

// peelWhole is the peel of a book that has no earlier choice.
func (r *waitingRoom) peelWhole(short []shortAccount) {
	p := newPeeler(r.fitting)
	p.peel(short)
	if len(p.overshot) > 0 && !r.WithoutSearch && !r.overrun() {
		r.widen(p.overshot)
	}
}

// widen opens some older debits of accounts that were short, so that the search has a choice. It takes only those that their
// receivers can do without, since in a book with nothing to spare each other one would open two more.
func (r *waitingRoom) widen(short []shortAccount) {
	parts := make([][]uint32, len(short)/overlap+1)
	parallel.GuardedStretches(len(short), overlap, func(start, end int) {
		// The chains are followed in step, so that their cache misses overlap.
		var next [overlap]link
		var debits [overlap][marginDebits]link
		some := short[start:end]
		for i, a := range some {
			next[i] = r.standings[a.number].next
		}
		for looked := range marginDebits {
			for i, a := range some {
				if debit := next[i]; debit != 0 {
					debits[i][looked] = debit
					next[i] = r.at(debit - 1).older[r.side(a.number)]
				}
			}
		}
		var positions []uint32
		for i := range some {
			for _, debit := range &debits[i] {
				if debit != 0 && !r.out.has(debit-1) {
					positions = append(positions, debit-1)
				}
			}
		}
		parts[start/overlap] = positions
	})
	r.steps += int64(len(short))
	r.eachEntry(parallel.Concat(parts), func(e *entry) {
		cash, securities := e.transfers[payment], e.transfers[delivery]
		if !r.out.has(e.position) && r.has(cash.to, cash.amount) && r.has(securities.to, securities.amount) {
			r.leaveOut(e)
		}
	})
}

// finish makes the exchanges, once all that is out waits.
func (d *draft) finish() {
	d.searched = true
	d.exchangeWhereChanged()
	d.fitted = d.length
}

// eachEntry visits the obligations at some positions, in order. The cores look up the accounts of a block of them beforehand.
func (r *waitingRoom) eachEntry(positions []uint32, visit func(*entry)) {
	const blockLength, partLength = 1 << 16, 1 << 9
	entries := make([]entry, min(len(positions), blockLength))
	for block := range slices.Chunk(positions, blockLength) {
		r.heedStop()
		parallel.GuardedStretches(len(block), partLength, func(start, end int) {
			for i := start; i < end; i += overlap {
				r.loadAll(block[i:min(i+overlap, end)], entries[i:])
			}
		})
		r.visitAll(entries[:len(block)], visit)
	}
	r.steps += int64(len(positions))
}
