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
	entries  []entry // by age, oldest first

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
func Open(due []Obligation) *Book {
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
	b := &Book{members: int32(members), entries: make([]entry, len(due))}
	b.number(due, assets)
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

// number fills in the accounts and entries. A counting sort brings each
// security's trades together, so one table by member can number its holders.
func (b *Book) number(due []Obligation, assets int) {
	start := make([]int32, assets+1)
	for i := range due {
		start[due[i].Security+1]++
	}
	runningTotal(start)
	type parties struct{ seller, buyer int32 }
	sorted, next := make([]parties, len(due)), slices.Clone(start)
	for i := range due {
		o := &due[i]
		sorted[next[o.Security]] = parties{int32(o.Seller), int32(o.Buyer)}
		next[o.Security]++
	}

	b.accounts = make([]protocol.Account, b.members, int(b.members)+len(due)/3)
	for m := range b.accounts {
		b.accounts[m] = protocol.AccountOf(protocol.Member(m), protocol.Cash)
	}
	latest := make([]int32, b.members) // each member's highest account so far
	for asset := range assets {
		run, first := sorted[start[asset]:start[asset+1]], int32(len(b.accounts))
		for _, p := range run {
			for _, m := range [...]int32{p.seller, p.buyer} {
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
		for k, p := range run {
			run[k] = parties{latest[p.seller], latest[p.buyer]}
		}
	}

	for i := range due {
		o := &due[i]
		p := sorted[start[o.Security]]
		start[o.Security]++
		cash, bonds := &b.entries[i][payment], &b.entries[i][delivery]
		cash.from, cash.to, cash.amount = int32(o.Buyer), int32(o.Seller), o.Cash
		bonds.from, bonds.to, bonds.amount = p.seller, p.buyer, o.Quantity
	}
}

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
	for i := range b.entries {
		for _, t := range &b.entries[i] {
			debit, credit := &end[2*int(t.from)], &end[2*int(t.to)+1]
			*debit--
			*credit--
			list[*debit], list[*credit] = int32(i), int32(i)
		}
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
