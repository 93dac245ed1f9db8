// Package exposure counts the members' open obligations from each venue against their mandates.
//
// A cycle judges each of its trades once, oldest first, by the limits at the trade's place in the log, and beside all that is counted so far.
// What is over is not counted. Package allowance may yet accept it, and in versions 2 and 3 package queues may let it wait.
package exposure

import (
	"iter"

	"korvane.example/korvane/internal/base/wide"
	"korvane.example/korvane/internal/core/governance"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// An Account is a member's open obligations from a venue, beside its limits.
type Account struct {
	Sums
	Limits protocol.Limits
	// Refused is what the oldest cycle has no room for, and Doubtful is what an outlook may have wrongly left out of later cycles.
	Refused, Doubtful Sums
}

// Counts has every account. It keeps nothing for an obligation.
type Counts struct {
	// Net is the latest configuration version, and Cycle the oldest without a commit. Net and Log may be replaced by later ones.
	Net   *protocol.Network
	Cycle uint64
	Log   Log
	// MayKeepRefused tells an outlook that what the oldest cycle has no room for may yet take room from later cycles.
	MayKeepRefused bool
	// LastOver has the last cycle for which an obligation was saved that is over the member's mandate. Only outlooks read it.
	LastOver ByVenue[uint64]

	initial governance.Mandates // as they were when it was made
	// accounts has the limits as of when the log had taken so many mandates.
	accounts   ByVenue[Account]
	taken      uint64
	faceValues []uint64 // by asset, or zero until it is needed
}

// New returns counts of nothing, under the mandates in force at the end of a log.
func New(net *protocol.Network, cycle uint64, mandates governance.Mandates, log Log) *Counts {
	return &Counts{Net: net, Cycle: cycle, Log: log, initial: mandates, taken: mandates.Changes()}
}

// Blank returns counts of nothing, under the same mandates.
func (c *Counts) Blank() *Counts { return New(c.Net, c.Cycle, c.initial, c.Log) }

// Clone returns a copy that can be counted on without changing the original.
func (c *Counts) Clone() *Counts {
	clone := *c
	clone.faceValues = nil
	clone.LastOver = c.LastOver.Clone()
	clone.accounts = c.accounts.Clone()
	return &clone
}

// Learn takes a log, if it has more mandates, and reports whether it has.
func (c *Counts) Learn(log Log) (news bool) {
	news = log.Taken > c.Log.Taken
	if news {
		c.Log = log
	}
	return news
}

// Of returns a venue's accounts, by member. Until it is first asked, no change of that venue's limits has been applied.
func (c *Counts) Of(venue protocol.Venue) []Account {
	for member := len(c.accounts[venue]); member < len(c.Net.Members); member++ {
		c.accounts[venue] = append(c.accounts[venue], Account{Limits: c.initial.Of(venue, protocol.Member(member)).Limits})
	}
	return c.accounts[venue]
}

// Get returns an account, or zero if nothing of its venue has been counted. It changes nothing.
func (c *Counts) Get(venue protocol.Venue, member protocol.Member) Account {
	return c.accounts.Get(venue, member)
}

// Taken returns how many mandates the log had taken when the accounts' limits were in force.
func (c *Counts) Taken() uint64 { return c.taken }

// Seek sets the limits to those that were in force after so many mandates. It may have to go
// back, because shards take turns within a block, and a mandate may lie between two shards' batches.
func (c *Counts) Seek(taken uint64) {
	for ; c.taken < taken; c.taken++ {
		change := c.Log.After(c.taken)
		c.Of(change.Venue)[change.Member].Limits = change.After
	}
	for ; c.taken > taken; c.taken-- {
		change := c.Log.After(c.taken - 1)
		c.Of(change.Venue)[change.Member].Limits = change.Before
	}
}

// parts returns what an obligation adds to its buyer's sums and to its seller's. A face amount that passes 64 bits is over every limit, so it need not be exact.
func (c *Counts) parts(o *netting.Obligation) (bought, sold Sums) {
	if int(o.Security) >= len(c.faceValues) {
		c.faceValues = append(c.faceValues, make([]uint64, len(c.Net.Securities)+1-len(c.faceValues))...)
	}
	if c.faceValues[o.Security] == 0 {
		c.faceValues[o.Security] = c.Net.FaceValue(c.Net.AssetName(o.Security))
	}
	face := wide.Product(uint64(o.Quantity), c.faceValues[o.Security]).Saturated()
	return Sums{Cash: wide.Of(o.Cash)}, Sums{Cash: wide.Of(o.Cash), Face: wide.Of(face)}
}

// Parts yields what an obligation adds to each party's sums.
func (c *Counts) Parts(o *netting.Obligation) iter.Seq2[protocol.Member, Sums] {
	return func(yield func(protocol.Member, Sums) bool) {
		bought, sold := c.parts(o)
		_ = yield(o.Buyer, bought) && yield(o.Seller, sold)
	}
}

// Shift adds an obligation to its parties' sums, or subtracts it.
func (c *Counts) Shift(venue protocol.Venue, o *netting.Obligation, by func(*Sums, Sums)) {
	accounts := c.Of(venue)
	bought, sold := c.parts(o)
	by(&accounts[o.Buyer].Sums, bought)
	by(&accounts[o.Seller].Sums, sold)
}

// Passes says which parties an obligation would take over some limits, given what each has open.
func (c *Counts) Passes(o *netting.Obligation, standing func(protocol.Member) (Sums, protocol.Limits)) (buyerOver, sellerOver bool) {
	bought, sold := c.parts(o)
	buyers, buyersLimits := standing(o.Buyer)
	sellers, sellersLimits := standing(o.Seller)
	return !buyers.HasRoom(bought, buyersLimits), !sellers.HasRoom(sold, sellersLimits)
}

// Over says which parties an obligation would take over their limits, beside all that is counted.
func (c *Counts) Over(venue protocol.Venue, o *netting.Obligation) (buyerOver, sellerOver bool) {
	accounts := c.Of(venue)
	buyer, seller := &accounts[o.Buyer], &accounts[o.Seller]
	bought, sold := c.parts(o)
	return !buyer.HasRoom(bought, buyer.Limits), !seller.HasRoom(sold, seller.Limits)
}

// Judge counts a run of a venue's obligations of a cycle, but for those that would take a party over a limit.
// It appends their positions to over, given that of the run's first. Only an outlook has those of later cycles judged.
func (c *Counts) Judge(cycle uint64, r intake.Run, terms []netting.Obligation, first int, over []uint32) []uint32 {
	c.Seek(r.Mandates)
	accounts := c.Of(r.Venue)
	for i := range terms {
		if i%readAhead == 0 {
			c.warm(accounts, terms[i:min(len(terms), i+readAhead)])
		}
		o := &terms[i]
		buyer, seller := &accounts[o.Buyer], &accounts[o.Seller]
		bought, sold := c.parts(o)
		buyerOver, sellerOver := !buyer.HasRoom(bought, buyer.Limits), !seller.HasRoom(sold, seller.Limits)
		if cycle > c.Cycle {
			c.Doubt(cycle, r.Venue, o, buyerOver || sellerOver)
		}
		if buyerOver || sellerOver {
			c.Refuse(cycle, r.Venue, o, buyerOver, sellerOver)
			over = append(over, uint32(first+i))
			continue
		}
		buyer.Add(bought)
		seller.Add(sold)
	}
	return over
}

// readAhead is how many obligations Judge reads the accounts of together.
const readAhead = 64

// warm reads what some obligations are judged by, so that the processor can wait for many cache misses at once. Its result means nothing.
//
//go:noinline
func (c *Counts) warm(accounts []Account, terms []netting.Obligation) (sum uint64) {
	for i := range terms {
		o := &terms[i]
		buyer, seller := &accounts[o.Buyer], &accounts[o.Seller]
		sum += buyer.Cash.Saturated() + buyer.Limits.Face + seller.Cash.Saturated() + seller.Limits.Face
		if int(o.Security) < len(c.faceValues) {
			sum += c.faceValues[o.Security]
		}
	}
	return sum
}

// Refuse tells outlooks of an obligation for which its cycle has no room.
func (c *Counts) Refuse(cycle uint64, venue protocol.Venue, o *netting.Obligation, buyerOver, sellerOver bool) {
	c.NoteOver(cycle, venue, o, buyerOver, sellerOver)
	if cycle == c.Cycle {
		bought, sold := c.parts(o)
		c.accounts[venue][o.Buyer].Refused.Add(bought)
		c.accounts[venue][o.Seller].Refused.Add(sold)
	}
}

// Doubt is for an outlook, which cannot know how much room will come back before a later cycle than the oldest. So an obligation
// that is over now may yet take room from those that follow it. Doubt notes the parties that are over if all such obligations do.
func (c *Counts) Doubt(cycle uint64, venue protocol.Venue, o *netting.Obligation, over bool) {
	accounts := c.accounts[venue]
	buyerOver, sellerOver := c.Passes(o, func(member protocol.Member) (Sums, protocol.Limits) {
		a := accounts[member]
		a.Add(a.Doubtful)
		if c.MayKeepRefused {
			a.Add(a.Refused)
		}
		return a.Sums, a.Limits
	})
	c.NoteOver(cycle, venue, o, buyerOver, sellerOver)
	if over {
		bought, sold := c.parts(o)
		accounts[o.Buyer].Doubtful.Add(bought)
		accounts[o.Seller].Doubtful.Add(sold)
	}
}

// NoteOver adds an obligation to LastOver.
func (c *Counts) NoteOver(cycle uint64, venue protocol.Venue, o *netting.Obligation, buyerOver, sellerOver bool) {
	if buyerOver {
		*c.LastOver.At(venue, o.Buyer) = max(cycle, c.LastOver.Get(venue, o.Buyer))
	}
	if sellerOver {
		*c.LastOver.At(venue, o.Seller) = max(cycle, c.LastOver.Get(venue, o.Seller))
	}
}

// Amounts lists all that is counted.
func (c *Counts) Amounts() (amounts []Amount) {
	for venue, accounts := range c.accounts {
		for member, a := range accounts {
			if a.Sums != (Sums{}) {
				amounts = append(amounts, Amount{ID: ID{Venue: protocol.Venue(venue), Member: protocol.Member(member)}, Sums: a.Sums})
			}
		}
	}
	return amounts
}
