package replay

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"time"

	"korvane.example/korvane/api"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/protocol"
)

// submitters is how many members submit the obligations, since nodes share their capacity between members.
const submitters = 8

// A row is what came of one trade. It has no pointers, so the collector never scans a day of them.
type row struct {
	AnsweredMs float64
	Cycle      int32 // as the record numbers it
	Answer     workload.Answer
	Fate       workload.Fate
}

// wireAmount reports false for what is negative, over 64 bits, or no number.
func wireAmount(w *workload.Workload, a workload.Amount) (uint64, bool) {
	if a >= 0 {
		return uint64(a), true
	}
	n, err := strconv.ParseUint(w.AmountText(a), 10, 64)
	return n, err == nil
}

// Identity returns the identity under which a trade is sent.
func (s *Stage) Identity(t *workload.Trade) protocol.Identity {
	id := protocol.Identity{
		TradeDate: s.tradeDate, Buyer: s.w.MemberName(t.Buyer), Seller: s.w.MemberName(t.Seller), TradeID: s.w.TradeID(t.ID),
	}
	if venue := s.venueOf(t); venue != noVenue {
		id.Venue = s.Network.Venues[venue].Name
	}
	return id
}

// obligation returns a row as it is sent, and whether the wire format can carry it.
func (r *replay) obligation(row *signed) (protocol.Obligation, bool) {
	t := &r.w.Trades[row.index]
	quantity, quantityFits := wireAmount(r.w, t.Quantity)
	cash, cashFits := wireAmount(r.w, t.Cash)
	return protocol.Obligation{
		Identity: r.Identity(t), Terms: shape(protocol.Terms{ISIN: r.w.AssetName(t.ISIN), Quantity: quantity, Cash: cash, Timing: r.timing(t)}, r.ShapeAbove),
		BuyerSignature: row.buyer, SellerSignature: row.seller,
	}, quantityFits && cashFits
}

// sendTrades sends each row of this driver's share when it is due, and leaves the calls to the pacer.
func (r *replay) sendTrades(ctx context.Context, p *pacer, answered *step) error {
	// The SDK sends each shard its own rows.
	most, freeMs := api.MaxRows*r.Network.Shards, r.clock.now()
	for left, call := r.share, 0; len(left) > 0; call++ {
		dueMs := max(r.w.Trades[left[0]].AtMs, freeMs)
		if err := r.clock.waitFor(ctx, dueMs); err != nil {
			return err
		}
		n, now := 1, r.clock.now()
		for n < min(len(left), most) && r.w.Trades[left[n]].AtMs <= now {
			n++
		}
		rows, err := r.signer.take(ctx, n)
		if err != nil {
			return err
		}
		fromVenues, rest := r.consignToVenues(rows)
		apart, rest := takeApart(rest)
		if len(apart) > 0 {
			p.call(func() error { return r.submitSides(ctx, apart, call, dueMs, answered) })
		}
		for _, c := range append(fromVenues, r.consign(rest, call, protocol.BuyerParty)...) {
			p.call(func() error { return r.submit(ctx, c.submitter, c.rows, dueMs, answered) })
		}
		left = left[n:]
		if n < most {
			freeMs = now + float64(p.gap())/float64(time.Millisecond)
		}
	}
	return nil
}

// submitter gives each driver members of its own, if there are enough.
func (r *replay) submitter(call int) *client.Handle {
	return r.members[(r.Drivers.Number*submitters+call%submitters)%len(r.members)]
}

// drafts holds the slices in which rows are spelt out for the SDK, which copies them.
var drafts = sync.Pool{New: func() any { return new([]protocol.Obligation) }}

// newDraft takes one with so many rows, which may hold anything.
func newDraft(rows int) *[]protocol.Obligation {
	draft := drafts.Get().(*[]protocol.Obligation)
	*draft = slices.Grow((*draft)[:0], rows)[:rows]
	return draft
}

// submit makes a call that the pace has put at dueMs.
func (r *replay) submit(ctx context.Context, submitter submitter, rows []*signed, dueMs float64, answered *step) error {
	draft := newDraft(len(rows))
	defer drafts.Put(draft)
	obligations, sent := (*draft)[:0], make([]int32, 0, len(rows))
	for i := range rows {
		if o, carriable := r.obligation(rows[i]); carriable {
			obligations = append(obligations, o)
			sent = append(sent, rows[i].index)
		} else {
			r.noteAnswer(rows[i].index, protocol.BadAmount, r.clock.now())
		}
	}
	lateMs := r.clock.now() - dueMs
	answers, err := submitter.Submit(ctx, obligations...)
	now := r.clock.now()
	latest := uint64(0)
	count := len(rows)
	for j, a := range answers {
		if !a.Answered {
			count--
			continue
		}
		r.noteAnswer(sent[j], a.Reason, now)
		if a.Saved() {
			latest = max(latest, a.Cycle)
		}
	}
	answered.done.Add(int64(count))
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lastIntake = max(r.lastIntake, latest)
	r.lateMs = append(r.lateMs, lateMs)
	return err
}

func (r *replay) noteAnswer(i int32, reason protocol.Reason, ms float64) {
	r.rows[i] = row{Answer: workload.Acknowledged, AnsweredMs: ms}
	if reason != protocol.OK {
		r.rows[i].Answer = workload.Refused
		r.noteReason(i, string(reason))
	}
}

func (r *replay) noteReason(i int32, reason string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.reasons[i] = reason
}
