package netting

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/core/netting/search"
	"korvane.example/korvane/protocol"
)

// An urgent obligation takes the place of another debit of the account that its marker pays from, whenever that exchange alone
// leaves no account short. The exchanges are made on a finished fit, of a small book or a large one. So they cost
// nothing unless an urgent obligation is left out, and a mark wins no place in the counterparty's account.
//
// All obligations have one order: by who has marked them (both parties, the seller, the buyer, nobody), and then by age. Every
// exchange keeps an obligation that is earlier in it. So the exchanges come to an end, and the seller's order stands.

const (
	// A member may take urgentShare steps for each debit of its accounts in which it claims a place. The
	// members whose urgent obligations were left out also divide urgentSpare steps equally.
	urgentShare = 32
	urgentSpare = 1 << 20
	// From version 3, that is at most an equal part of mostUrgentSteps, or a part by how many obligations it has signed if that is more.
	mostUrgentSteps = 1 << 26
	// listingSteps is what it costs to list and sort one debit.
	listingSteps = 8
	// glancesPerStep is how many obligations can be passed over for one step, if no level has to be looked up for them.
	glancesPerStep = 16
	waiterParts    = 8
)

// An Urgency says which parties have marked the obligation at a position as urgent.
type Urgency struct {
	Position uint32
	By       protocol.Party
}

// WithUrgent returns the book with some more marks, which must be sorted by position. ByMember ignores the marks.
func (b Book) WithUrgent(urgent []Urgency) Book {
	var merged []Urgency
	for _, mark := range b.urgent {
		for ; len(urgent) > 0 && urgent[0].Position <= mark.Position; urgent = urgent[1:] {
			if urgent[0].Position == mark.Position {
				mark.By |= urgent[0].By
			} else {
				merged = append(merged, urgent[0])
			}
		}
		merged = append(merged, mark)
	}
	b.urgent = append(merged, urgent...)
	return b
}

func (b Book) urgentBudget() int64 {
	if len(b.urgent) == 0 {
		return 0
	}
	return urgentSpare + int64(b.tally.length)*(2*(urgentShare+listingSteps)+4)
}

// partyOnSide is the party whose account each side of an obligation debits.
var partyOnSide = [2]protocol.Party{payment: protocol.BuyerParty, delivery: protocol.SellerParty}

func debited(o *Obligation, side int) protocol.Account {
	if side == payment {
		return protocol.AccountOf(o.Buyer, protocol.Cash)
	}
	return protocol.AccountOf(o.Seller, o.Security)
}

func credited(o *Obligation, side int) protocol.Account {
	if side == payment {
		return protocol.AccountOf(o.Seller, protocol.Cash)
	}
	return protocol.AccountOf(o.Buyer, o.Security)
}

// gain returns what an account gains when an obligation settles.
func gain(o *Obligation, account protocol.Account) int64 {
	side := sideOf(account)
	switch account {
	case debited(o, side):
		return -amountOf(o, side)
	case credited(o, side):
		return amountOf(o, side)
	}
	return 0
}

func sideOf(account protocol.Account) int {
	if account.Asset() == protocol.Cash {
		return payment
	}
	return delivery
}

// A rival is an obligation that may claim a place or lose one.
type rival struct {
	Obligation
	position uint32
	urgentBy protocol.Party
	carried  bool
}

// grade is higher for those that are later to give way. A party's number is higher for the seller.
func (r *rival) grade() int {
	if r.carried {
		return 2*int(r.urgentBy) + 1
	}
	return 2 * int(r.urgentBy)
}

// A candidate is an obligation that waits for an account, with the amount that it needs of it, capped.
type candidate struct{ amount, position uint32 }

// A seat is a debit that may have to give way. A book may have two for each obligation, so it says only enough for a glance.
type seat struct {
	position uint32
	grade    uint8
	// counterpart is the glimpse of its other debited account.
	counterpart uint16
}

func (s seat) urgentBy() protocol.Party { return protocol.Party(s.grade / 2) }

func glimpse(account protocol.Account) uint16 { return uint16(mix(uint64(account)) >> 48) }

// A revision changes a finished fit. It keeps only what differs from that.
type revision struct {
	Book
	fit   Fit
	funds Funds
	steps int64

	out bitmap
	// levels has each account that has been looked at. All that have moved are among them.
	levels map[protocol.Account]Sum
	// waiters has each obligation that is out under an account that cannot cover it. It may be under its other account too.
	// It is divided by the accounts' glimpses, so that the cores can fill it, and is empty until the first exchange.
	waiters [waiterParts]map[protocol.Account][]candidate
	// waitsAt says, by side, which obligations have been put under that side's account.
	waitsAt [2]bitmap
	// places has an account's debits in the order in which they give way. chains is used only for a small book.
	places map[protocol.Account][]seat
	chains map[protocol.Account][]uint32

	allowances map[protocol.Member]int64
	// granted has what each member's debits have added to its allowance, and most is what all share of that, or zero for no limit.
	granted map[protocol.Member]int64
	most    int64
	// listed counts each member's debits in places, and is nil unless that is limited. partial has the accounts whose older debits are not there.
	listed  map[protocol.Member]int64
	partial map[protocol.Account]bool
	// unsure has the members that may be owed an exchange which was not looked for.
	unsure []protocol.Member
	// marked has, by side, the obligations that the party on that side has marked.
	marked     [2]bitmap
	claimants  []uint32
	isClaimant bitmap
	// displaced says, by side, which obligations have lost their places in that side's account.
	displaced [2]bitmap
	// flipped lists what the present exchange has changed, so that it can be undone.
	flipped []uint32
	spent   map[protocol.Member]bool
	tooLate bool
}

// favourUrgent makes the exchanges that the urgent obligations are due. If it is too late for that, it only names those who are owed one.
func (b Book) favourUrgent(fit Fit, request Request, tooLate bool) Fit {
	var claimants []uint32
	next := 0
	for _, u := range b.urgent {
		rest := fit.Excluded[next:]
		next += sort.Search(len(rest), func(i int) bool { return rest[i].Index >= int(u.Position) })
		if next < len(fit.Excluded) && fit.Excluded[next].Index == int(u.Position) {
			claimants = append(claimants, u.Position)
		}
	}
	if len(claimants) == 0 {
		return fit
	}
	var unsure []protocol.Member
	paced := request.paced() && b.small == nil
	if paced && len(claimants) > pacedClaimants {
		claimants, unsure = b.ration(claimants)
	}
	r := newRevision(b, fit, request.Funds, claimants)
	r.unsure = unsure
	if request.Bounded && b.small == nil {
		r.most = request.within(request.partOf(mostUrgentSteps), pacedUrgentSteps)
	}
	if paced {
		r.listed = map[protocol.Member]int64{}
	}
	r.tooLate = tooLate
	for exchanged := true; exchanged; {
		exchanged = false
		for i := 0; i < len(r.claimants); i++ { // The list grows by those that lose their places.
			if position := r.claimants[i]; r.out.has(position) {
				claimant := r.rivalAt(position)
				exchanged = r.claim(&claimant, delivery) || r.claim(&claimant, payment) || exchanged
			}
		}
		r.claimants = slices.DeleteFunc(r.claimants, r.retire)
	}
	r.fit.Reordered = r.flipped != nil
	return r.finish()
}

// ration keeps the oldest claimants of each member that has marked any, up to its part of pacedClaimants. It also returns the members that have more.
func (b Book) ration(claimants []uint32) (kept []uint32, over []protocol.Member) {
	t, marks := b.tally, b.urgent
	counts := make([]int64, t.members())
	for _, position := range claimants {
		for marks[0].Position < position {
			marks = marks[1:]
		}
		o, within := t.Terms(int(position)), false
		for side, party := range partyOnSide {
			if member := debited(&o, side).Member(); marks[0].By&party != 0 {
				counts[member]++
				within = within || counts[member] <= t.portion(pacedClaimants, member, len(counts))
			}
		}
		if within {
			kept = append(kept, position)
		}
	}
	for member, count := range counts {
		if count > t.portion(pacedClaimants, protocol.Member(member), len(counts)) {
			over = append(over, protocol.Member(member))
		}
	}
	return kept, over
}

// portion returns a member's part of what so many share: an equal part, or one by how many obligations it has signed if that is more.
func (t *Tally) portion(total int64, member protocol.Member, sharers int) int64 {
	return max(total/int64(sharers), total/2*t.signed[member]/int64(t.length))
}

func newRevision(b Book, fit Fit, funds Funds, claimants []uint32) *revision {
	length := b.tally.length
	r := &revision{
		Book: b, fit: fit, funds: funds, steps: int64(len(fit.Excluded)), claimants: claimants,
		out: newBitmap(length), isClaimant: newBitmap(length), waitsAt: [2]bitmap{newBitmap(length), newBitmap(length)},
		displaced: [2]bitmap{newBitmap(length), newBitmap(length)},
		levels:    map[protocol.Account]Sum{}, places: map[protocol.Account][]seat{},
		allowances: map[protocol.Member]int64{}, spent: map[protocol.Member]bool{}, granted: map[protocol.Member]int64{},
		partial: map[protocol.Account]bool{},
	}
	for side, party := range partyOnSide {
		r.marked[side] = newBitmap(length)
		for _, u := range b.urgent {
			if u.By&party != 0 {
				r.marked[side].add(u.Position)
			}
		}
	}
	for _, short := range fit.Excluded {
		r.out.add(uint32(short.Index))
	}
	for _, position := range claimants {
		r.isClaimant.add(position)
		claimant := r.rivalAt(position)
		for side, party := range partyOnSide {
			if claimant.urgentBy&party != 0 {
				r.allowances[debited(&claimant.Obligation, side).Member()] = 0
			}
		}
	}
	for member := range r.allowances {
		r.allowances[member] = urgentSpare / int64(len(r.allowances))
	}
	slices.SortStableFunc(r.claimants, func(a, b uint32) int { return cmp.Compare(r.urgentBy(b), r.urgentBy(a)) })
	return r
}

// retire reports whether a claimant has nothing more to claim, or no steps to claim it with, and then forgets it.
func (r *revision) retire(position uint32) bool {
	claimant := r.rivalAt(position)
	if r.out.has(position) && (r.mayClaim(&claimant, payment) || r.mayClaim(&claimant, delivery)) {
		return false
	}
	r.isClaimant.remove(position)
	return true
}

func (r *revision) urgentBy(position uint32) (by protocol.Party) {
	for side, party := range partyOnSide {
		if r.marked[side].has(position) {
			by |= party
		}
	}
	return by
}

func (r *revision) rivalAt(position uint32) rival {
	return rival{Obligation: r.tally.Terms(int(position)), position: position, urgentBy: r.urgentBy(position), carried: int(position) < r.tally.carried}
}

func (r *revision) amountAt(position uint32, side int) int64 {
	return amountOf(new(r.tally.Terms(int(position))), side)
}

func (r *revision) wait(position uint32, account protocol.Account) {
	if r.waitsAt[sideOf(account)].addShared(position) {
		o, waiters := r.tally.Terms(int(position)), r.waiters[glimpse(account)%waiterParts]
		waiters[account] = append(waiters[account], candidate{amount: uint32(min(amountOf(&o, sideOf(account)), math.MaxUint32)), position: position})
	}
}

// listWaiters has each obligation that the fit left out wait at the account that it blames.
func (r *revision) listWaiters() {
	parallel.GuardedEach(waiterParts, func(part int) {
		r.waiters[part] = map[protocol.Account][]candidate{}
		for _, short := range r.fit.Excluded {
			if short.ShortfallAmount > 0 && int(glimpse(short.Account)%waiterParts) == part {
				r.wait(uint32(short.Index), short.Account)
			}
		}
	})
}

func compareLeg(l protocol.Leg, account protocol.Account) int { return cmp.Compare(l.Account, account) }

// level returns an account's funds, plus the net of what is not out.
func (r *revision) level(account protocol.Account) Sum {
	if level, known := r.levels[account]; known {
		return level
	}
	level := search.SumOf(r.funds.Of(account))
	if i, found := slices.BinarySearchFunc(r.fit.Legs, account, compareLeg); found {
		level = level.Plus(r.fit.Legs[i].Amount)
	}
	r.levels[account] = level
	return level
}

// lack returns how much more one of its accounts needs to cover an obligation that is out, if that is positive.
func (r *revision) lack(o *Obligation, side int) int64 {
	return amountOf(o, side) - r.level(debited(o, side)).Capped()
}

// flip puts back an obligation that is out, or leaves out one that is not.
func (r *revision) flip(position uint32) {
	o, sign := r.tally.Terms(int(position)), int64(1)
	if r.out.has(position) {
		r.out.remove(position)
	} else {
		r.out.add(position)
		sign = -1
	}
	for side := range partyOnSide {
		amount := sign * amountOf(&o, side)
		r.levels[debited(&o, side)] = r.level(debited(&o, side)).Plus(-amount)
		r.levels[credited(&o, side)] = r.level(credited(&o, side)).Plus(amount)
	}
	r.flipped = append(r.flipped, position)
}

// spend takes a step from a member's allowance, and reports whether there was one.
func (r *revision) spend(member protocol.Member) bool {
	if r.allowances[member] == 0 {
		r.spent[member] = true
		return false
	}
	r.allowances[member]--
	r.steps++
	return true
}

// placesIn lists an account's debits by grade, then by amount, and then newest first.
func (r *revision) placesIn(account protocol.Account) []seat {
	places, listed := r.places[account]
	if listed {
		return places
	}
	type sizedSeat struct {
		seat
		amount int64
	}
	side, debits := sideOf(account), r.debitsOf(account)
	sized := make([]sizedSeat, len(debits))
	for i, position := range debits {
		o := r.rivalAt(position)
		sized[i].seat = seat{position: position, grade: uint8(o.grade()), counterpart: glimpse(debited(&o.Obligation, 1-side))}
		sized[i].amount = amountOf(&o.Obligation, side)
	}
	slices.SortFunc(sized, func(a, b sizedSeat) int {
		return cmp.Or(cmp.Compare(a.grade, b.grade), cmp.Compare(a.amount, b.amount), cmp.Compare(b.position, a.position))
	})
	places = make([]seat, len(sized))
	for i := range sized {
		places[i] = sized[i].seat
	}
	r.places[account] = places
	r.steps += listingSteps * int64(len(places))
	r.grant(account.Member(), urgentShare*int64(len(places)))
	return places
}

func (r *revision) grant(member protocol.Member, steps int64) {
	if r.most > 0 {
		steps = max(0, min(steps, r.tally.portion(r.most, member, len(r.allowances))-r.granted[member]))
	}
	r.granted[member] += steps
	r.allowances[member] += steps
}

// debitsOf returns the positions of an account's debits that are not struck.
func (r *revision) debitsOf(account protocol.Account) (positions []uint32) {
	t := r.tally
	if r.small == nil {
		next, room := t.withNumber(t.numberOf(account)).newest, int64(math.MaxInt64)
		if r.listed != nil {
			room = min(t.portion(pacedSeats, account.Member(), len(r.allowances))-r.listed[account.Member()], pacedSeats/4)
			defer func(before int64) { r.listed[account.Member()] += before - room }(room)
		}
		for ; next != 0 && room > 0; room-- {
			if !t.struck.has(next - 1) {
				positions = append(positions, next-1)
			}
			next = t.at(next - 1).older[sideOf(account)]
		}
		if next != 0 {
			r.partial[account] = true
		}
		return positions
	}
	if r.chains == nil {
		r.chainSmallBook()
	}
	return r.chains[account]
}

func (r *revision) chainSmallBook() {
	r.chains = map[protocol.Account][]uint32{}
	position, struck := uint32(0), r.small.struck
	for _, list := range r.tally.lists {
		for i := range list {
			if len(struck) > 0 && struck[0] == position {
				struck = struck[1:]
			} else {
				for side := range partyOnSide {
					account := debited(&list[i], side)
					r.chains[account] = append(r.chains[account], position)
				}
			}
			position++
		}
	}
	r.steps += 2 * int64(position)
}

// mayClaim reports whether an obligation has any right to a place in one of its accounts, and the account's owner has steps left.
// One that has lost its place keeps the rights of its age in that account alone, or else it would spend the counterparty's steps.
func (r *revision) mayClaim(claimant *rival, side int) bool {
	byRight := claimant.urgentBy&partyOnSide[side] != 0 || r.displaced[side].has(claimant.position) && (claimant.carried || side == delivery)
	return byRight && !r.spent[debited(&claimant.Obligation, side).Member()]
}

// goesAhead reports whether one debit of an account may take the place of another.
func goesAhead(claimant, other *rival, side int) bool {
	if claimant.urgentBy < other.urgentBy || claimant.urgentBy == other.urgentBy && claimant.position > other.position {
		return false
	}
	if claimant.urgentBy&^other.urgentBy&partyOnSide[side] != 0 {
		return true
	}
	return claimant.position < other.position && (claimant.carried || side == delivery && claimant.Quantity == other.Quantity)
}

// claim gives an obligation that is out the first place that will do in one of its accounts, and reports whether there was one.
func (r *revision) claim(claimant *rival, side int) bool {
	if !r.mayClaim(claimant, side) {
		return false
	}
	account := debited(&claimant.Obligation, side)
	places, least := r.placesIn(account), r.lack(&claimant.Obligation, side)
	// If its other account cannot cover it, only a debit of that account too can make room. Most claims end at this glance.
	counterpart, needsCounterpart := debited(&claimant.Obligation, 1-side), r.lack(&claimant.Obligation, 1-side) > 0
	wanted, largeEnough := glimpse(counterpart), -1 // The rest of that grade need not be measured.
	for i := 0; len(places) > 0 && places[0].urgentBy() <= claimant.urgentBy; i++ {
		s := places[0]
		tooSmall := int(s.grade) != largeEnough && r.amountAt(s.position, side) < least
		hopeful := !r.out.has(s.position) && (!needsCounterpart || s.counterpart == wanted)
		var other rival
		if hopeful {
			other = rival{Obligation: r.tally.Terms(int(s.position)), position: s.position, urgentBy: s.urgentBy(), carried: int(s.position) < r.tally.carried}
			hopeful = !needsCounterpart || debited(&other.Obligation, 1-side) == counterpart
		}
		if (tooSmall || hopeful || i%glancesPerStep == 0) && !r.spend(account.Member()) {
			return false
		}
		if tooSmall {
			places = places[sort.Search(len(places), func(i int) bool {
				return places[i].grade > s.grade || r.amountAt(places[i].position, side) >= least
			}):]
			continue
		}
		if hopeful && goesAhead(claimant, &other, side) && r.canSwap(&claimant.Obligation, &other.Obligation) {
			r.displaced[side].add(other.position)
			return r.swap(claimant, &other, account.Member())
		}
		largeEnough = int(s.grade)
		places = places[1:]
	}
	if r.partial[account] && !(needsCounterpart && r.keepsNoneFor(counterpart, account)) {
		r.unsure = append(r.unsure, account.Member())
		delete(r.partial, account)
	}
	return false
}

// keepsNoneFor reports whether a glance shows that an account of a large book keeps no debit that is also another's.
func (r *revision) keepsNoneFor(account, other protocol.Account) bool {
	t := r.tally
	next := t.withNumber(t.numberOf(account)).newest
	for range glancesPerStep {
		if next == 0 {
			return true
		}
		if !r.out.has(next-1) && debited(new(t.Terms(int(next-1))), sideOf(other)) == other {
			return false
		}
		next = t.at(next - 1).older[sideOf(account)]
	}
	return false
}

// canSwap reports whether one obligation could be put back and another left out, with no account short.
func (r *revision) canSwap(in, out *Obligation) bool {
	for side := range partyOnSide {
		for _, account := range [...]protocol.Account{credited(out, 1-side), debited(in, side)} { // The first is the likeliest to be short.
			if r.level(account).Plus(gain(in, account)).Plus(-gain(out, account)).Negative() {
				return false
			}
		}
	}
	return true
}

// swap makes an exchange, and puts back whatever fits after it. If the member's steps run out first, it undoes all that and reports false.
func (r *revision) swap(in, out *rival, member protocol.Member) bool {
	if r.tooLate {
		r.spent[member] = true
		return false
	}
	if r.waiters[0] == nil {
		r.listWaiters()
	}
	r.flipped = nil
	r.flip(in.position)
	r.flip(out.position)
	var risen []protocol.Account
	for side := range partyOnSide {
		r.wait(out.position, debited(&out.Obligation, side))
		risen = append(risen, debited(&out.Obligation, side), credited(&in.Obligation, side))
	}
	if !r.refill(risen, member) {
		for _, position := range slices.Backward(r.flipped) {
			r.flip(position)
		}
		return false
	}
	if !r.isClaimant.has(out.position) {
		r.isClaimant.add(out.position)
		r.claimants = append(r.claimants, out.position)
	}
	return true
}

// refill puts back what fits now that some accounts may have risen. It reports whether a member's steps were enough.
func (r *revision) refill(risen []protocol.Account, member protocol.Member) bool {
	for ; len(risen) > 0; risen = risen[1:] {
		account := risen[0]
		other, level := 1-sideOf(account), r.level(account).Capped()
		for i, c := range r.waiters[glimpse(account)%waiterParts][account] {
			covered := int64(c.amount) <= level && r.out.has(c.position) && r.amountAt(c.position, 1-other) <= level
			if (covered || i%glancesPerStep == 0) && !r.spend(member) {
				return false
			}
			if !covered {
				continue
			}
			o := r.tally.Terms(int(c.position))
			if r.lack(&o, other) > 0 {
				r.wait(c.position, debited(&o, other))
				continue
			}
			r.flip(c.position)
			level = r.level(account).Capped()
			risen = append(risen, credited(&o, payment), credited(&o, delivery))
		}
	}
	return true
}

// finish returns the fit as the exchanges have left it.
func (r *revision) finish() Fit {
	fit := r.fit
	fit.Steps += r.steps + int64(len(fit.Excluded))
	if len(r.spent)+len(r.unsure) > 0 {
		fit.Spenders = sortedSet(slices.AppendSeq(append(fit.Spenders, r.unsure...), maps.Keys(r.spent)))
	}
	if r.flipped == nil {
		return fit
	}
	fit.Legs = r.legs()
	r.places = nil // The new exclusions need their memory.
	clear(r.waiters[:])
	before, positions := r.fit.Excluded, r.out.list()
	fit.Excluded = slices.Grow([]Shortfall(nil), len(positions))
	blamed := map[protocol.Account]bool{}
	for _, position := range positions {
		for ; len(before) > 0 && before[0].Index < int(position); before = before[1:] {
			fit.Lost = fit.Lost.Plus(-r.tally.Terms(before[0].Index).Cash)
		}
		short := Shortfall{Index: int(position)}
		wasOut := len(before) > 0 && before[0].Index == short.Index
		if wasOut {
			short = before[0]
			before = before[1:]
		} else {
			fit.Lost = fit.Lost.Plus(r.tally.Terms(short.Index).Cash)
		}
		if _, mayHaveMoved := r.levels[short.Account]; mayHaveMoved || short.ShortfallAmount == 0 {
			short = r.blame(short)
			if short.ShortfallAmount > 0 {
				blamed[short.Account] = true
			}
		}
		fit.Excluded = append(fit.Excluded, short)
	}
	for _, short := range before {
		fit.Lost = fit.Lost.Plus(-r.tally.Terms(short.Index).Cash)
	}
	fit.Wanting = sortedSet(append(slices.Collect(maps.Keys(blamed)), fit.Wanting...))
	return fit
}

func sortedSet[T cmp.Ordered](list []T) []T {
	slices.Sort(list)
	return slices.Compact(list)
}

// blame says which account lacks how much now. If both do, it is the one that was blamed before, or else the seller's.
func (r *revision) blame(before Shortfall) Shortfall {
	o, first := r.tally.Terms(before.Index), delivery
	if before.ShortfallAmount > 0 {
		first = sideOf(before.Account)
	}
	for _, side := range [...]int{first, 1 - first} {
		if lack := r.lack(&o, side); lack > 0 {
			return Shortfall{Index: before.Index, Account: debited(&o, side), ShortfallAmount: lack}
		}
	}
	return Shortfall{Index: before.Index} // Only the budget has left it out.
}

// legs merges the accounts that may have moved into the fit's legs.
func (r *revision) legs() []protocol.Leg {
	legs, before := make([]protocol.Leg, 0, len(r.fit.Legs)+len(r.levels)), r.fit.Legs
	for _, account := range slices.Sorted(maps.Keys(r.levels)) {
		level := r.levels[account]
		if level.Negative() {
			panic("netting: an urgent obligation has left an account short")
		}
		at, found := slices.BinarySearchFunc(before, account, compareLeg)
		legs = append(legs, before[:at]...)
		before = before[at:]
		if found {
			before = before[1:]
		}
		if amount := level.Plus(-r.funds.Of(account)).Capped(); amount != 0 {
			legs = append(legs, protocol.Leg{Account: account, Amount: amount})
		}
	}
	return append(legs, before...)
}
