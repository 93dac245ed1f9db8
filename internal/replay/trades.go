package replay

import (
	"context"
	"runtime"
	"strconv"

	"korvane.example/korvane/api"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/workload"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// submitters is how many members hand in the obligations, since nodes share their capacity between members.
const submitters = 8

// A row is what is kept of one trade. It has no pointers, so the collector never scans a day of them.
type row struct {
	buyer, seller edsig.Signature
	answeredMs    float64
	answer        workload.Answer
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
	return protocol.Identity{
		TradeDate: s.tradeDate, Buyer: s.w.MemberName(t.Buyer), Seller: s.w.MemberName(t.Seller), TradeID: s.w.TradeID(t.ID),
	}
}

// obligation returns a row as it is sent, and whether the wire format can carry it.
func (r *replay) obligation(i int) (protocol.Obligation, bool) {
	t := &r.w.Trades[i]
	quantity, quantityFits := wireAmount(r.w, t.Quantity)
	cash, cashFits := wireAmount(r.w, t.Cash)
	return protocol.Obligation{
		Identity: r.Identity(t), ISIN: r.w.AssetName(t.ISIN), Quantity: quantity, Cash: cash,
		BuyerSignature: r.rows[i].buyer, SellerSignature: r.rows[i].seller,
	}, quantityFits && cashFits
}

// signAll signs every trade and event, on all cores.
func (r *replay) signAll(ctx context.Context) error {
	s := r.step("Signing", len(r.rows)+len(r.events))
	return s.run(ctx, r.Progress, func(ctx context.Context) error {
		return inParallel(ctx, s.total, 1024, runtime.GOMAXPROCS(0), func(_ context.Context, from, to int) (err error) {
			for i := from; i < to && err == nil; i++ {
				if i < len(r.rows) {
					err = r.signTrade(i)
				} else {
					err = r.signEvent(i - len(r.rows))
				}
			}
			s.done.Add(int64(to - from))
			return err
		})
	})
}

func (r *replay) signTrade(i int) (err error) {
	t, row := &r.w.Trades[i], &r.rows[i]
	o, _ := r.obligation(i)
	digest := r.Network.ObligationDigest(&o)
	if row.buyer, err = r.signAs(t.Buyer, digest); err != nil {
		return err
	}
	if row.seller, err = r.signAs(t.Seller, digest); err != nil {
		return err
	}
	if t.BadSignature {
		// The damage leaves the signature well formed, so that only the curve equation can tell.
		[]*edsig.Signature{&row.buyer, &row.seller}[i%2][32] ^= 1
	}
	return nil
}

// signAs returns no signature for somebody who is no member, and so has no key.
func (r *replay) signAs(m workload.Member, digest protocol.Hash) (edsig.Signature, error) {
	if m < 0 {
		return edsig.Signature{}, nil
	}
	return r.memberKeys[m].Sign(digest)
}

// sendTrades sends each row when it is due, and leaves the calls to the pacer.
func (r *replay) sendTrades(ctx context.Context, p *pacer, answered *step) error {
	trades := r.w.Trades
	for from, call := 0, 0; from < len(trades); call++ {
		if err := r.clock.waitFor(ctx, trades[from].AtMs); err != nil {
			return err
		}
		first, now := from, r.clock.now()
		for from++; from < len(trades) && from-first < api.MaxRows && trades[from].AtMs <= now; {
			from++
		}
		submitter, end := r.submitter(call), from
		p.call(func() error { return r.submit(ctx, submitter, first, end, answered) })
		if end-first < api.MaxRows {
			if err := p.rest(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *replay) submitter(call int) *client.Handle {
	return r.members[call%min(submitters, len(r.members))]
}

func (r *replay) submit(ctx context.Context, submitter *client.Handle, from, to int, answered *step) error {
	obligations, sent := make([]protocol.Obligation, 0, to-from), make([]int, 0, to-from)
	for i := from; i < to; i++ {
		if o, carriable := r.obligation(i); carriable {
			obligations, sent = append(obligations, o), append(sent, i)
		} else {
			r.noteAnswer(i, protocol.BadAmount, r.clock.now())
		}
	}
	answers, err := submitter.Submit(ctx, obligations...)
	now, latest, count := r.clock.now(), uint64(0), to-from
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
	return err
}

func (r *replay) noteAnswer(i int, reason protocol.Reason, ms float64) {
	r.rows[i].answer, r.rows[i].answeredMs = workload.Acknowledged, ms
	if reason != protocol.OK {
		r.rows[i].answer = workload.Refused
		r.mu.Lock()
		defer r.mu.Unlock()
		r.refusals[i] = reason
	}
}
