// Package netting turns a cycle's obligations into legs, and chooses what to
// leave out when members are short.
//
// Seven authorities must reach one digest, so everything here is a function of
// its arguments alone: whole numbers, fixed tie-breaks, and a budget of steps
// rather than of time. Any change to what Fit chooses is therefore a change of
// protocol, which all authorities must make at the same cycle.
package netting

import (
	"fmt"
	"math"
	"slices"
	"sync"

	"korvane.example/korvane/protocol"
)

// An Obligation has the seller deliver Quantity of Security, and the buyer pay
// Cash. Both amounts are at least 1, the parties differ, and Security is not cash.
type Obligation struct {
	Buyer, Seller  protocol.Member
	Security       protocol.Asset
	Quantity, Cash int64
}

// A Book is a cycle's obligations with their accounts indexed. It never changes
// once opened, so it serves every attempt and is safe for concurrent use.
type Book struct {
	// Accounts are numbered in sorted order. Every member up to the highest has
	// a cash account, whose number is therefore the member's own.
	accounts []protocol.Account
	members  int32
	net      []sum   // by account, with nothing left out
	outflow  []int64 // by account, gross and capped

	// Entries are sorted by security and then by age, so that work on one
	// security stays within a small part of memory.
	entries []entry
	index   []int32 // by entry: its position in what Open was given
	byAge   []int32 // the entries, oldest first

	// postings is built when first needed, as a cycle with nobody short needs none.
	postings func() postings
}

// An entry is an obligation as two transfers, indexed by payment and delivery.
type entry [2]transfer

const (
	payment = iota
	delivery
)

// A transfer moves an amount between two numbered accounts.
type transfer struct {
	from, to int32
	amount   int64
}

// value is what settling the obligation is worth: its cash.
func (e *entry) value() int64 { return e[payment].amount }

// side tells which of an entry's transfers can touch the account.
func (b *Book) side(account int32) int {
	if account < b.members {
		return payment
	}
	return delivery
}

// maxObligations keeps every position in a list of postings within an int32.
const maxObligations = math.MaxInt32 / 4

// Open indexes the obligations, which are given oldest first. It neither keeps
// nor changes due. Intake has checked every obligation against genesis, so Open
// panics on one that is invalid, and sizes its tables by the highest member and
// security that it sees.
func Open(lists ...[]Obligation) *Book {
	due := slices.Concat(lists...)
	if len(due) > maxObligations {
		panic("netting: too many obligations for one cycle")
	}
	members, assets := 0, 0
	for i := range due {
		o := &due[i]
		if o.Quantity < 1 || o.Cash < 1 || o.Buyer == o.Seller || o.Security == protocol.Cash {
			panic(fmt.Sprintf("netting: obligation %d is invalid: %+v", i, *o))
		}
		members = max(members, int(o.Buyer)+1, int(o.Seller)+1)
		assets = max(assets, int(o.Security)+1)
	}
	b := &Book{members: int32(members)}
	b.number(b.enter(due, assets))
	b.postings = sync.OnceValue(b.post)

	b.net, b.outflow = make([]sum, len(b.accounts)), make([]int64, len(b.accounts))
	for i := range b.entries {
		for _, t := range &b.entries[i] {
			b.net[t.from] = b.net[t.from].plus(-t.amount)
			b.net[t.to] = b.net[t.to].plus(t.amount)
			b.outflow[t.from] = cappedAdd(b.outflow[t.from], t.amount)
		}
	}
	return b
}

// enter fills in the entries by a counting sort, with members' numbers standing
// in for their securities accounts. It returns where each asset's entries end.
func (b *Book) enter(due []Obligation, assets int) []int32 {
	next := make([]int32, assets+1)
	for i := range due {
		next[due[i].Security+1]++
	}
	runningTotal(next)
	b.entries, b.index, b.byAge = make([]entry, len(due)), make([]int32, len(due)), make([]int32, len(due))
	for index := range due {
		o := &due[index]
		i := next[o.Security]
		next[o.Security]++
		b.index[i], b.byAge[index] = int32(index), i
		cash, bonds := &b.entries[i][payment], &b.entries[i][delivery]
		cash.from, cash.to, cash.amount = int32(o.Buyer), int32(o.Seller), o.Cash
		bonds.from, bonds.to, bonds.amount = int32(o.Seller), int32(o.Buyer), o.Quantity
	}
	return next[:assets]
}

// number lists the accounts and puts their numbers in the entries. It takes one
// security at a time, so a single table by member serves them all.
func (b *Book) number(ends []int32) {
	b.accounts = make([]protocol.Account, b.members, int(b.members)+len(b.entries)/3)
	for m := range b.accounts {
		b.accounts[m] = protocol.AccountOf(protocol.Member(m), protocol.Cash)
	}
	latest, start := make([]int32, b.members), int32(0) // each member's highest account so far
	for asset, end := range ends {
		run, first := b.entries[start:end], int32(len(b.accounts))
		start = end
		for i := range run {
			for _, m := range [...]int32{run[i][delivery].from, run[i][delivery].to} {
				if latest[m] < first {
					latest[m] = first
					b.accounts = append(b.accounts, protocol.AccountOf(protocol.Member(m), protocol.Asset(asset)))
				}
			}
		}
		slices.Sort(b.accounts[first:])
		for k, account := range b.accounts[first:] {
			latest[account.Member()] = first + int32(k)
		}
		for i := range run {
			bonds := &run[i][delivery]
			bonds.from, bonds.to = latest[bonds.from], latest[bonds.to]
		}
	}
}

// older reports whether entry i is older than entry j.
func (b *Book) older(i, j int32) bool { return b.index[i] < b.index[j] }

// postings lists the entries that debit and credit each account, youngest first.
type postings struct {
	start []int32 // two to an account
	list  []int32
}

func (p postings) debits(a int32) []int32  { return p.list[p.start[2*int(a)]:p.start[2*int(a)+1]] }
func (p postings) credits(a int32) []int32 { return p.list[p.start[2*int(a)+1]:p.start[2*int(a)+2]] }

func (b *Book) post() postings {
	end, list := make([]int32, 2*len(b.accounts)+1), make([]int32, 4*len(b.entries))
	for i := range b.entries {
		for _, t := range &b.entries[i] {
			end[2*int(t.from)]++
			end[2*int(t.to)+1]++
		}
	}
	runningTotal(end)
	// Each list fills from its end, which leaves the mark at its start.
	add := func(i int32, t *transfer) {
		debit, credit := &end[2*int(t.from)], &end[2*int(t.to)+1]
		*debit--
		*credit--
		list[*debit], list[*credit] = i, i
	}
	for _, i := range b.byAge {
		add(i, &b.entries[i][payment])
	}
	for i := range b.entries {
		add(int32(i), &b.entries[i][delivery])
	}
	return postings{end, list}
}

func runningTotal(counts []int32) {
	for i := 1; i < len(counts); i++ {
		counts[i] += counts[i-1]
	}
}

// Whole nets every obligation. The legs are sorted by account, and none is
// zero. If one is beyond ±(2^63-1), it is capped and ok is false.
func (b *Book) Whole() (legs []protocol.Leg, ok bool) { return b.legs(b.net) }

// Outflows returns each account's gross outflow over all the obligations, as a
// positive amount capped at 2^63-1. It is sorted by account and omits zeros.
// Funds beyond these amounts make no difference to Fit.
func (b *Book) Outflows() []protocol.Leg {
	flows := make([]protocol.Leg, 0, len(b.accounts))
	for a, amount := range b.outflow {
		if amount != 0 {
			flows = append(flows, protocol.Leg{Account: b.accounts[a], Amount: amount})
		}
	}
	return flows
}

// legs lists the movements that are not zero, and checks that each asset's sum is.
func (b *Book) legs(net []sum) (legs []protocol.Leg, exact bool) {
	legs, exact = make([]protocol.Leg, 0, len(net)), true
	var total sum
	for a, n := range net {
		account := b.accounts[a]
		if n != (sum{}) {
			legs = append(legs, protocol.Leg{Account: account, Amount: n.capped()})
			exact = exact && n.exact()
			total = total.add(n)
		}
		last := a+1 == len(net) || b.accounts[a+1].Asset() != account.Asset()
		if last && total != (sum{}) {
			panic(fmt.Sprintf("netting: asset %d does not sum to zero", account.Asset()))
		}
	}
	return legs, exact
}
