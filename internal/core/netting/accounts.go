package netting

import (
	"math/bits"
	"slices"
	"sort"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/protocol"
)

// An account has the sums of one member in one asset, over the obligations that are not struck.
type account struct {
	net, outflow Sum
	member       protocol.Member
	newest       link // its newest debit, which begins its chain
}

// An asset has the accounts in one asset, in the order in which obligations first named them, until number sorts them.
// Every member up to the highest has a cash account, whose index is therefore the member's own number.
type asset struct {
	// slots is a hash table from a member to its account. Cash needs none.
	slots []slot
	shift uint32
	// first is the number of accounts[0] among all accounts, once they are numbered.
	first    uint32
	accounts []account
	// cheapest is the amounts of the obligation with the least cash for a unit.
	cheapest wideAmounts
	// deliveries counts its obligations, struck or not.
	deliveries int
	// late is nil unless accounts have been opened since a draft numbered the others.
	late *lateAccounts
}

type slot struct {
	member protocol.Member
	after  uint32 // the account's index plus one, or zero if the slot is empty
}

func (a *asset) home(member protocol.Member) uint32 {
	return uint32(member) * 0x9e3779b1 >> (a.shift % 32)
}

// guess returns the index of the account in the member's first slot, which is most often its own.
func (a *asset) guess(member protocol.Member) uint32 { return a.slots[a.home(member)].after - 1 }

// confirm is open for one who has a guess.
func (a *asset) confirm(guess uint32, member protocol.Member) uint32 {
	if int(guess) < len(a.accounts) && a.accounts[guess].member == member {
		return guess
	}
	return a.open(member)
}

// slotOf returns the member's slot, or else the empty one where it belongs.
func (a *asset) slotOf(member protocol.Member) *slot {
	for i := a.home(member); ; i = (i + 1) & uint32(len(a.slots)-1) {
		s := &a.slots[i]
		if s.member == member || s.after == 0 {
			return s
		}
	}
}

// open returns the index of a member's account in a security, and makes the account if it is new.
func (a *asset) open(member protocol.Member) uint32 {
	if 4*len(a.accounts) >= 3*len(a.slots) {
		a.slots = make([]slot, max(4, 2*len(a.slots)))
		a.shift = uint32(33 - bits.Len(uint(len(a.slots))))
		for i := range a.accounts {
			*a.slotOf(a.accounts[i].member) = slot{member: a.accounts[i].member, after: uint32(i + 1)}
		}
	}
	s := a.slotOf(member)
	if s.after == 0 {
		if len(a.accounts) == cap(a.accounts) {
			// Append would double a short list, and most of a book's accounts are in short lists.
			a.accounts = append(make([]account, 0, len(a.accounts)+len(a.accounts)/4+2), a.accounts...)
		}
		a.accounts = append(a.accounts, account{member: member})
		*s = slot{member: member, after: uint32(len(a.accounts))}
	}
	return s.after - 1
}

// number returns the number, among all accounts, of one that exists in a security.
func (a *asset) number(member protocol.Member) uint32 { return a.numberAt(a.index(member)) }

func (a *asset) index(member protocol.Member) uint32 { return a.slotOf(member).after - 1 }

func (a *asset) numberAt(index uint32) uint32 {
	if a.late != nil && index >= a.late.first {
		return a.late.numbers[index-a.late.first]
	}
	return a.first + index
}

// accounts has every account that a large book names.
type accounts struct {
	assets []asset

	// These are set by number, after the last obligation.
	count int
	// sections divide the assets among the cores. Section s is from sections[s] up to sections[s+1].
	sections []protocol.Asset
	// before says how many accounts come before each section.
	before []int
	// sorted is how many accounts are numbered in order, and latePlaces has the rest, by number.
	sorted     int
	latePlaces []latePlace
	// numbered is by asset: how many of its accounts have numbers.
	numbered []uint32
}

// sectionAccounts is about how many accounts a section has.
const sectionAccounts = 1 << 14

// number sorts the accounts, and numbers them in that order.
func (as *accounts) number() {
	*as = accounts{assets: as.assets, numbered: make([]uint32, len(as.assets))}
	for i := range as.assets {
		a := &as.assets[i]
		a.first = uint32(as.sorted)
		a.late = nil
		as.numbered[i] = uint32(len(a.accounts))
		as.sorted += len(a.accounts)
	}
	as.divide()
	parallel.GuardedEach(len(as.sections)-1, func(section int) {
		s := sorter{present: newBitmap(as.members()), indexes: make([]uint32, as.members())}
		for id := max(as.sections[section], protocol.Cash+1); id < as.sections[section+1]; id++ {
			s.sort(&as.assets[id])
		}
	})
}

// divide counts the accounts, and makes the sections.
func (as *accounts) divide() {
	as.sections = []protocol.Asset{protocol.Cash}
	as.before = []int{0}
	as.count = 0
	for i, count := range as.numbered {
		as.count += int(count)
		if as.count-as.before[len(as.before)-1] >= sectionAccounts || i == len(as.assets)-1 {
			as.sections = append(as.sections, protocol.Asset(i+1))
			as.before = append(as.before, as.count)
		}
	}
}

// A sorter has the lists that one security after another uses again.
type sorter struct {
	present  bitmap   // of members, and empty between two securities
	indexes  []uint32 // by member
	members  []uint32
	unsorted []account
}

// sort puts a security's accounts in the order of their members.
func (s *sorter) sort(a *asset) {
	s.unsorted = append(s.unsorted[:0], a.accounts...)
	s.members = s.members[:0]
	if 8*len(a.accounts) < len(s.present) {
		for i := range s.unsorted {
			s.members = append(s.members, uint32(s.unsorted[i].member))
		}
		slices.Sort(s.members)
	} else {
		for i := range s.unsorted {
			s.present.add(uint32(s.unsorted[i].member))
		}
		for w, word := range s.present {
			for ; word != 0; word &= word - 1 {
				s.members = append(s.members, uint32(w*64+bits.TrailingZeros64(word)))
			}
		}
		clear(s.present)
	}
	for index, member := range s.members {
		s.indexes[member] = uint32(index)
	}
	for i := range s.unsorted {
		a.accounts[s.indexes[s.unsorted[i].member]] = s.unsorted[i]
	}
	for i := range a.slots {
		if slot := &a.slots[i]; slot.after != 0 {
			slot.after = s.indexes[slot.member] + 1
		}
	}
}

func (as *accounts) members() int { return len(as.assets[protocol.Cash].accounts) }

// side tells which of an obligation's transfers can touch the account with this number.
func (as *accounts) side(number uint32) int {
	if int(number) < as.members() {
		return payment
	}
	return delivery
}

// warmSlots reads the first slots of some securities accounts, so that they come into the cache together. Its result means nothing.
//
//go:noinline
func (as *accounts) warmSlots(names []protocol.Account) (sum uint32) {
	for _, name := range names {
		sum += as.assets[name.Asset()].guess(name.Member())
	}
	return sum
}

// numberOf returns the number of an account that exists.
func (as *accounts) numberOf(a protocol.Account) uint32 {
	if a.Asset() == protocol.Cash {
		return uint32(a.Member())
	}
	return as.assets[a.Asset()].number(a.Member())
}

// assetOf returns the asset of the account that has a number, and is not late.
func (as *accounts) assetOf(number uint32) int {
	return sort.Search(len(as.assets), func(i int) bool { return as.assets[i].first > number }) - 1
}

func (as *accounts) withNumber(number uint32) *account {
	if int(number) >= as.sorted {
		place := as.latePlaces[int(number)-as.sorted]
		return &as.assets[place.asset].accounts[place.index]
	}
	a := &as.assets[as.assetOf(number)]
	return &a.accounts[number-a.first]
}

// find is withNumber for one who also knows the name.
func (as *accounts) find(name protocol.Account, number uint32) *account {
	if int(number) >= as.sorted {
		return as.withNumber(number)
	}
	a := &as.assets[name.Asset()]
	return &a.accounts[number-a.first]
}

// A visit is one account, as inOrder presents it.
type visit struct {
	*account
	name   protocol.Account
	number uint32
	funds  int64
}

// inOrder visits a section's accounts in the order of their names.
func (as *accounts) inOrder(section int, funds Funds, each func(*visit)) {
	var v visit
	var buffer []uint64
	for id := as.sections[section]; id < as.sections[section+1]; id++ {
		a, held := &as.assets[id], funds.in(id)
		var late []uint64
		if a.late != nil {
			buffer = a.lateByMember(buffer[:0])
			late = buffer
		}
		early := uint32(0)
		for range a.accounts {
			index := early
			if len(late) > 0 && (early == a.late.first || protocol.Member(late[0]>>32) < a.accounts[early].member) {
				index = uint32(late[0])
				late = late[1:]
			} else {
				early++
			}
			v.account = &a.accounts[index]
			v.name = protocol.AccountOf(v.member, id)
			v.number = a.numberAt(index)
			v.funds = 0
			for len(held) > 0 && held[0].Account < v.name {
				held = held[1:]
			}
			if len(held) > 0 && held[0].Account == v.name {
				v.funds = held[0].Amount
			}
			each(&v)
		}
	}
}

// legs lists, sorted and capped, each account's amount unless that is zero.
// If the amounts are movements, it checks that each asset's add up to zero.
func (as *accounts) legs(funds Funds, movements bool, amount func(*visit) Sum) (legs []protocol.Leg, exact bool) {
	// Each section writes where its accounts begin, and the gaps are closed afterwards.
	legs = make([]protocol.Leg, as.count)
	parts := make([][]protocol.Leg, len(as.sections)-1)
	capped, uneven := make([]bool, len(parts)), make([]bool, len(parts))
	parallel.GuardedEach(len(parts), func(section int) {
		part := legs[as.before[section]:][:0]
		var total Sum
		var last protocol.Asset
		as.inOrder(section, funds, func(v *visit) {
			if v.name.Asset() != last && total != (Sum{}) {
				uneven[section] = true
			}
			last = v.name.Asset()
			sum := amount(v)
			if sum == (Sum{}) {
				return
			}
			if movements {
				total = total.Add(sum)
			}
			if !sum.Exact() {
				capped[section] = true
			}
			part = append(part, protocol.Leg{Account: v.name, Amount: sum.Capped()})
		})
		if total != (Sum{}) {
			uneven[section] = true
		}
		parts[section] = part
	})
	if slices.Contains(uneven, true) {
		panic("netting: an asset does not sum to zero")
	}
	count := 0
	for _, part := range parts {
		count += copy(legs[count:], part)
	}
	return legs[:count], !slices.Contains(capped, true)
}
