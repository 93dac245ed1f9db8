package client

import (
	"context"
	"fmt"
	"slices"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/protocol"
)

// A Cancellation says how an attempt to cancel an obligation ended.
type Cancellation struct {
	// Answer says whether the cancellation was saved, and for which cycle.
	Answer
	// Decided is false if it was refused or its date is forgotten, or beside an error.
	Decided bool
	// Won says that the obligation will never settle: the answer's cycle rejects it, or has.
	// Of a shaped trade it says so of every part. That of a repo takes both legs, or loses if the open has settled.
	Won bool
	// Taken has the numbers, from 1, of the parts of a shaped trade that the cancellation took. The others had ended before.
	Taken []uint8
	// Status is the obligation's when that was decided. If the cancellation lost, it says to what.
	Status Status

	// ofClose says that it gives up the close of a repo.
	ofClose bool
}

// Cancel sends cancellations that both parties have signed, and says of each whether it won. The
// member must be party to them all. If one comes while its obligation is in a cycle that is being
// settled, Cancel waits for that cycle. Beside an error it still returns what it knows.
//
//	c := o.Cancellation()
//	err := buyer.SignObligation(&c) // and the seller does the same
//	results, err := buyer.Cancel(ctx, c)
func (h *Handle) Cancel(ctx context.Context, cancellations ...protocol.Obligation) ([]Cancellation, error) {
	results := make([]Cancellation, len(cancellations))
	for _, c := range cancellations {
		if !c.Cancel || h.name != c.Buyer && h.name != c.Seller {
			return results, fmt.Errorf("trade %q is not a cancellation to which %q is party", c.TradeID, h.name)
		}
	}
	answers, err := h.Submit(ctx, cancellations...)
	identities := make([]protocol.Identity, len(cancellations))
	lastChances := make([]uint64, len(cancellations)) // the last cycle that can decide each obligation in another way
	var open []int
	for i, answer := range answers {
		results[i].Answer = answer
		results[i].ofClose = cancellations[i].Side.GivesUpClose()
		identities[i] = cancellations[i].Identity
		if answer.Saved() {
			lastChances[i] = answer.Cycle - 1
			open = append(open, i)
		}
	}
	for tries := 0; err == nil && len(open) > 0; tries++ {
		if tries > 0 {
			_ = idle.For(ctx, backoff(tries)) // Status says so, if the context has ended.
		}
		var statuses []statusAfter
		statuses, err = h.statusesAfter(ctx, pick(identities, open), pick(lastChances, open), false)
		for i, row := range open {
			results[row].decide(statuses[i].Status, statuses[i].heeds)
		}
		open = slices.DeleteFunc(open, func(row int) bool { return results[row].Decided || results[row].Status.State == Forgotten })
		err = AfterSending(protocol.Council, err)
	}
	return results, err
}

// decide applies the rule: a cancellation wins if its obligation is still due in the cancellation's cycle.
// The status is current if it is known to heed all cycles before that one.
func (c *Cancellation) decide(s Status, current bool) {
	switch {
	case s.IsRepo() && c.ofClose:
		c.decide(s.Parts[1].Status, current)
		if c.Decided {
			c.Status = s
		}
	case s.IsRepo():
		c.decide(s.Parts[0].Status, current)
		if c.Decided {
			c.Status = s
		}
		if c.Won {
			c.Taken = []uint8{1, 2}
		}
	case s.State == Shaped:
		c.decideParts(s, current)
	case s.State == Forgotten:
		c.Status = s
	case s.Final():
		c.Decided = true
		c.Won = s.Reason == protocol.Cancelled
		c.Status = s
	case s.State == Pending && s.FirstCycle == c.Cycle, (s.State == Carried || s.State == Waiting) && (current || s.Cycle+1 == c.Cycle):
		c.Decided = true
		c.Won = true
		c.Status = s
	}
}

// decideParts decides a shaped trade's cancellation once the rule has decided it for every part.
func (c *Cancellation) decideParts(s Status, current bool) {
	var taken []uint8
	for i, part := range s.Parts {
		own := Cancellation{Answer: c.Answer}
		own.decide(part.Status, current)
		if !own.Decided {
			return
		}
		if own.Won {
			taken = append(taken, uint8(i+1))
		}
	}
	c.Decided = true
	c.Won = len(taken) == len(s.Parts)
	c.Taken = taken
	c.Status = s
}
