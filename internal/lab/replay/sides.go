package replay

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/protocol"
)

// resendSidesAfter is the pause before sides that met their sender's limit are sent again.
const resendSidesAfter = 250 * time.Millisecond

var parties = [...]protocol.Party{protocol.BuyerParty, protocol.SellerParty}

// goesApart reports whether each party sends its own side of a row. Venues take their share of the identities from one end,
// and sides take theirs from the other. Two sides that differ would wait for ever, and so would one whose counterpart is refused.
// So a row goes apart only if nothing is wrong with it, and if it has the terms of the first row with its identity.
func (r *replay) goesApart(index int32, o *protocol.Obligation) bool {
	if r.OneSided == 0 {
		return false
	}
	t, first := &r.w.Trades[index], &r.w.Trades[r.firstOfIdentity[index]]
	chosen := float64(r.hashOf(t)>>32) >= (1-r.OneSided)*(1<<32)
	sameTerms := t.ISIN == first.ISIN && t.Quantity == first.Quantity && t.Cash == first.Cash
	return chosen && sameTerms && !t.BadSignature && r.Network.CheckOneSided(new(sideOf(o, protocol.BuyerParty))) == protocol.OK
}

// sideOf returns one party's side of a row, with that party's signature. The trade id serves as its reference too.
func sideOf(o *protocol.Obligation, from protocol.Party) protocol.Obligation {
	side := o.AsSide(from, o.TradeID)
	*side.Signature(from) = *o.Signature(from)
	return side
}

func (r *replay) signSides(row *signed, o *protocol.Obligation) (err error) {
	t := &r.w.Trades[row.index]
	row.apart = true
	row.buyer, err = r.signAs(t.Buyer, r.Network.ObligationDigest(new(sideOf(o, protocol.BuyerParty))))
	if err != nil {
		return err
	}
	row.seller, err = r.signAs(t.Seller, r.Network.ObligationDigest(new(sideOf(o, protocol.SellerParty))))
	return err
}

// takeApart separates the rows that go as two sides from the rest.
func takeApart(rows []*signed) (apart, rest []*signed) {
	for i, row := range rows {
		if row.apart {
			apart = append(slices.Grow(apart, len(rows)-i), row)
		}
	}
	return apart, slices.DeleteFunc(rows, func(row *signed) bool { return row.apart })
}

// submitSides sends both sides of some rows until each row has its answer, which comes with whichever side is ordered later.
func (r *replay) submitSides(ctx context.Context, rows []*signed, call int, dueMs float64, answered *step) error {
	r.mu.Lock()
	r.lateMs = append(r.lateMs, r.clock.now()-dueMs)
	r.mu.Unlock()
	for {
		if err := r.sendSides(ctx, rows, call, answered); err != nil {
			return err
		}
		rows = slices.DeleteFunc(rows, func(row *signed) bool { return r.rows[row.index].Answer != workload.Unanswered })
		if len(rows) == 0 {
			return nil
		}
		if err := idle.For(ctx, resendSidesAfter); err != nil {
			return err
		}
	}
}

// sendSides sends each side once. No call of the SDK has both sides of a row.
func (r *replay) sendSides(ctx context.Context, rows []*signed, call int, answered *step) error {
	var mu sync.Mutex // Both sides of a row may bring its answer.
	var calls errgroup.Group
	for i, from := range parties {
		for _, c := range r.consign(rows, call+i, from) {
			calls.Go(func() error {
				if from == protocol.SellerParty && r.PartnersAfter > 0 {
					if err := idle.For(ctx, time.Until(r.clock.at(r.w.Trades[rows[0].index].AtMs).Add(r.PartnersAfter))); err != nil {
						return err
					}
				}
				draft := newDraft(len(c.rows))
				defer drafts.Put(draft)
				sides := *draft
				for j := range c.rows {
					o, _ := r.obligation(c.rows[j])
					sides[j] = sideOf(&o, from)
				}
				answers, err := c.submitter.Submit(ctx, sides...)
				mu.Lock()
				defer mu.Unlock()
				for j, a := range answers {
					if fault := r.noteSideAnswer(c.rows[j].index, a, answered); fault != nil {
						return fault
					}
				}
				return err
			})
		}
	}
	return calls.Wait()
}

func (r *replay) noteSideAnswer(index int32, a client.Answer, answered *step) error {
	switch earlier := r.rows[index].Answer; {
	case !a.Answered || a.Kept() || a.Reason == protocol.SideLimit:
	case earlier == workload.Unanswered:
		r.noteAnswer(index, a.Reason, r.clock.now())
		answered.done.Add(1)
		r.mu.Lock()
		defer r.mu.Unlock()
		r.lastIntake = max(r.lastIntake, a.Cycle)
	case (earlier == workload.Acknowledged) != a.Saved():
		return fmt.Errorf("one side of row %d was acknowledged, and the other was refused", index+1)
	}
	return nil
}
