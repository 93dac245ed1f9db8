package council

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"korvane.example/korvane/internal/intake"
	"korvane.example/korvane/internal/machine"
	"korvane.example/korvane/internal/wire"
	"korvane.example/korvane/protocol"
)

// An Overview is where settlement stands. It takes no time to make, whatever the cycle's size.
type Overview struct {
	Closed, Settled uint64
	// Attempt is the number of the undecided attempt at cycle Settled+1, or 0.
	Attempt uint32
	Ledgers [len(protocol.Groups)]Exchange

	Carried, Reservations, OpenRequests int
}

// An Exchange is how far the council has come with one ledger, by the numbers of instructions.
type Exchange struct {
	Issued, Received uint64
	// Awaited is the one whose receipt the undecided attempt, or else the next, needs.
	Awaited uint64
	// Repaired counts the balances that the council had wrong, and the ledger has corrected, since the genesis.
	Repaired uint64
}

// Overview says where settlement stands.
func (c *Council) Overview() Overview {
	o := Overview{Closed: c.closed, Settled: c.settled, Carried: len(c.carried.refs), Reservations: len(c.held.all), OpenRequests: len(c.open)}
	if attempt := c.settling.undecided(); attempt != nil {
		o.Attempt = attempt.Proposal.Attempt
	}
	for _, ledger := range protocol.Ledgers {
		o.Ledgers[ledger] = Exchange{Issued: c.streams[ledger].issued, Received: c.streams[ledger].received, Repaired: c.streams[ledger].repaired}
		if c.settling != nil {
			o.Ledgers[ledger].Awaited = c.settling.replies[ledger].to
		}
	}
	return o
}

// Locks returns the legs that the undecided attempt has for a ledger, which the caller must
// not modify, and the ledger's reply if it has come.
func (c *Council) Locks(ledger protocol.Group) ([]protocol.Leg, protocol.Outcome) {
	if c.settling.undecided() == nil {
		return nil, 0
	}
	return legsOf(ledger, c.settling.fit.Legs), c.settling.replies[ledger].outcome
}

// A Holding is a reservation that a ledger has locked, and not yet drawn or released.
type Holding struct {
	ID          string
	Account     protocol.Account
	Beneficiary protocol.Member
	Amount      uint64
	// Since is the cycle that was open when it was locked.
	Since uint64
}

// holdings are the reservations that stand, by digest. Nothing is decided by them: they are for operators to see.
type holdings struct {
	all  map[protocol.Hash]*Holding
	cash uint64 // their sum, which only a lying ledger can make wrap around
}

func (hs *holdings) add(digest protocol.Hash, h *Holding) {
	if hs.all == nil {
		hs.all = map[protocol.Hash]*Holding{}
	}
	if hs.all[digest] = h; h.Account.Asset() == protocol.Cash {
		hs.cash += h.Amount
	}
}

func (hs *holdings) remove(digest protocol.Hash) {
	if h := hs.all[digest]; h != nil && h.Account.Asset() == protocol.Cash {
		hs.cash -= h.Amount
	}
	delete(hs.all, digest)
}

func (hs *holdings) append(b []byte) []byte {
	digests := slices.SortedFunc(maps.Keys(hs.all), func(a, b protocol.Hash) int { return bytes.Compare(a[:], b[:]) })
	return wire.AppendList(b, digests, func(digest protocol.Hash, b []byte) []byte {
		h := hs.all[digest]
		b = wire.AppendUint(wire.AppendBytes(append(b, digest[:]...), h.ID), h.Account)
		return wire.AppendUint(wire.AppendUint(wire.AppendUint(b, h.Beneficiary), h.Amount), h.Since)
	})
}

func readHoldings(r *wire.Reader) (hs holdings) {
	var last protocol.Hash
	for range r.Count(37) {
		digest := r.Hash()
		r.Require(bytes.Compare(last[:], digest[:]) < 0)
		hs.add(digest, &Holding{r.Text(), protocol.Account(r.Uint()), protocol.Member(r.Uint32()), r.Uint(), r.Uint()})
		last = digest
	}
	return hs
}

func (c *Council) hold(o *openRequest) {
	q := &o.request
	member, _ := c.net.Member(q.Member)
	beneficiary, _ := c.net.Member(q.Beneficiary)
	asset, _ := c.net.Asset(q.Asset)
	c.held.add(o.digest, &Holding{q.ID, protocol.AccountOf(member, asset), beneficiary, q.Amount, c.closed + 1})
}

// Holdings returns up to so many of the reservations that are held, in no order, and all the
// cash that is reserved. The caller must not modify them.
func (c *Council) Holdings(limit int) (some []*Holding, cash uint64) {
	some = make([]*Holding, 0, min(limit, len(c.held.all)))
	for _, h := range c.held.all {
		if len(some) == limit {
			break
		}
		some = append(some, h)
	}
	return some, c.held.cash
}

// A ShortAccount is an account for want of which a cycle left obligations out.
type ShortAccount struct {
	Account protocol.Account
	// Lacked is the most that it lacked for any one of them.
	Lacked            int64
	Carried, Rejected uint64
}

// ShortfallsIn lists the accounts that were short in a settled cycle, first those that held
// back the most. Like [OutcomesIn], it does not make the council wait.
func ShortfallsIn(records machine.Records, cycle uint64, shards int) []*ShortAccount {
	accounts := map[protocol.Account]*ShortAccount{}
	count := func(o Outcome) bool {
		if o.Lacked.Amount == 0 {
			return true
		}
		a := accounts[o.Lacked.Account]
		if a == nil {
			a = &ShortAccount{Account: o.Lacked.Account}
			accounts[a.Account] = a
		}
		if a.Lacked = max(a.Lacked, o.Lacked.Amount); o.State == Carried {
			a.Carried++
		} else {
			a.Rejected++
		}
		return true
	}
	for shard := range shards {
		for _, page := range pagesIn(records, cycle, shard) {
			readPage(records, cycle, page, count)
		}
	}
	return slices.SortedFunc(maps.Values(accounts), func(a, b *ShortAccount) int {
		return cmp.Or(cmp.Compare(b.Carried+b.Rejected, a.Carried+a.Rejected), cmp.Compare(a.Account, b.Account))
	})
}

func pagesIn(records machine.Records, cycle uint64, shard int) []intake.Ref {
	pages, _ := machine.Lookup(records, contentsKey(cycle, uint16(shard)), func(r *wire.Reader) []intake.Ref { return wire.List(r, 3, readRef) })
	return pages
}
