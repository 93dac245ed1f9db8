package main

// This file is the load of signers who veto or hold a trade before it is saved, and the judging of it, by the section "Proviso" of spec/holds.md.

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "korvane.example/korvane/api/korvane/v1"
)

const (
	letIn         = pb.Proviso_PROVISO_LET_IN
	holdOnArrival = pb.Proviso_PROVISO_HOLD
	veto          = pb.Proviso_PROVISO_VETO
)

// provisoTwists counts the ways in which vetoTrade can go.
const provisoTwists = 5

func (r *run) startVetoing(ctx context.Context) {
	if r.net.Version < 3 {
		return
	}
	for twist := range r.twists("provisos", provisoTwists) {
		dice := r.dice(fmt.Sprint("provisos", twist))
		r.writers.Go(func() {
			for r.vetoTrade(dice, twist); sleep(ctx, upTo(dice, r.paced(cycle))); {
				r.vetoTrade(dice, twist)
			}
		})
	}
}

// vetoTrade plays one trade between firms that are never short. A late copy may save it once it is let in, so it is then always sent again.
func (r *run) vetoTrade(dice *rand.Rand, twist int) {
	o := r.obligation(rich[1], rich[3], skewed(dice, securities), 1+dice.Uint64N(50), 600)
	o.MayHold = true
	r.signObligation(o)
	signer := pick(dice, []pb.Party{buyer, seller})
	word := func(from pb.Party, p pb.Proviso, replaces uint64) *pb.Obligation {
		return r.side(o, from, func(o *pb.Obligation) { o.Modify, o.Proviso, o.Replaces = true, p, replaces })
	}
	send := func(rows ...*pb.Obligation) {
		for _, row := range rows {
			r.submit(o.Buyer, row)
		}
	}
	first := word(signer, veto, 0)
	switch twist {
	case 0: // It is never lifted, for all that the other party, a forger, an old version and a jump ahead can do.
		forged := word(signer, letIn, 1)
		forged.BuyerSignature, forged.SellerSignature = first.BuyerSignature, first.SellerSignature
		send(first)
		r.submit(o.Buyer, word(buyer+seller-signer, letIn, 0), forged, word(signer, letIn, 0), word(signer, letIn, 2))
		send(o)
	case 1: // It is lifted, and then replayed.
		send(first, o, word(signer, letIn, 1), first, o)
	case 2: // It races its trade.
		race(func() { send(first) }, func() { send(o) })
		send(o)
	case 3: // It stops neither other terms nor a cancellation.
		send(first, pick(dice, []*pb.Obligation{r.rival(dice, o), r.cancellation(o)}), first)
	default: // A hold outlasts it.
		send(word(signer, holdOnArrival, 0), first, word(signer, letIn, 1), o)
		if dice.IntN(2) == 0 {
			sleep(r.ctx, cycle+upTo(dice, cycle))
			send(r.modification(o, signer, 1, false))
		}
	}
}

// A proviso is one that its sender has signed.
type proviso struct {
	*pb.Obligation
	firstSent int64
	// batches are those that acknowledged it.
	batches []uint64
}

// follows reports whether it is a later version of another.
func (p *proviso) follows(o *pb.Obligation) bool {
	return p.Sender == o.Sender && differences(p.Obligation, o) == 0 && p.Replaces > o.Replaces
}

func (p *proviso) takenBefore(batch uint64) bool {
	return len(p.batches) > 0 && slices.Min(p.batches) < batch
}

// provisoSent returns what is known of a row, which was sent at a time.
func (j *judge) provisoSent(o *pb.Obligation, at int64) *proviso {
	id := identityOf(o)
	i := slices.IndexFunc(j.provisos[id], func(p *proviso) bool { return proto.Equal(p.Obligation, o) })
	if i < 0 {
		i, j.provisos[id] = len(j.provisos[id]), append(j.provisos[id], &proviso{Obligation: o, firstSent: at})
	}
	p := j.provisos[id][i]
	p.firstSent = min(p.firstSent, at)
	return p
}

// replacedBefore reports whether a proviso had certainly been replaced when a batch came.
func (j *judge) replacedBefore(o *pb.Obligation, batch uint64) bool {
	return slices.ContainsFunc(j.provisos[identityOf(o)], func(next *proviso) bool { return next.follows(o) && next.takenBefore(batch) })
}

// provisoAnswer takes the proved answer to a proviso. All the rows of one trade are in one shard, so their batches give their order.
func (j *judge) provisoAnswer(e *entry, o *pb.Obligation, a *pb.Answer, batch uint64) {
	p, reason := j.provisoSent(o, e.Sent), reasonOf(a)
	if reason == "" {
		p.batches = append(p.batches, batch)
	}
	j.sideChecks = append(j.sideChecks, func() {
		t := j.trades[identityOf(o)]
		// own reports whether its sender had signed another that is wanted, by a time.
		own := func(by int64, wanted func(*proviso) bool) bool {
			return slices.ContainsFunc(j.provisos[identityOf(o)], func(other *proviso) bool {
				return other != p && other.Proviso != holdOnArrival && other.Sender == o.Sender && other.firstSent < by && wanted(other)
			})
		}
		right := t.saved == nil || t.batch >= batch
		switch {
		case reason == "" && o.Proviso == holdOnArrival:
			right = t.saved == nil || p.firstSent < t.acknowledged
		case reason == "":
			right = (right || o.Proviso == letIn && p.firstSent < t.acknowledged) && a.Cycle == 0 && !j.replacedBefore(o, batch) &&
				(o.Replaces == 0 || own(e.Got, func(last *proviso) bool { return last.Replaces+1 == o.Replaces })) &&
				!own(e.Got, func(rival *proviso) bool { return rival.Replaces == o.Replaces && len(rival.batches) > 0 })
		case reason == "STALE_VERSION":
			right = right && own(e.Got, func(other *proviso) bool { return other.Replaces >= o.Replaces })
		case reason == "FUTURE_VERSION":
			right = right && o.Replaces > 0 && !own(e.Got, func(last *proviso) bool { return last.Replaces+1 >= o.Replaces && last.takenBefore(batch) })
		default:
			right = t.saved != nil && a.Differs == differences(o, t.saved) && reason == cmp.Or(unless(a.Differs == 0, "CONFLICT"), "ALREADY_SAVED")
		}
		j.hold(provisosHold, "a proviso is taken exactly if it has its turn and no trade is saved", right, e, o, a.Refusal, "in batch", batch)
		j.saw(provisosHold, "a proviso that got "+reason, reason != "")
		if reason == "" && o.Proviso == veto {
			lifted := own(t.acknowledged, func(next *proviso) bool { return next.Replaces == o.Replaces+1 })
			j.hold(provisosHold, "no trade is saved while a veto stands", t.saved == nil || differences(o, t.saved) != 0 || t.cancelled.terms != nil || lifted, o, "cycle", t.first)
		}
	})
}

// noteHoldsOnArrival takes each as its sender's first modification, to which the rules of holds then apply.
func (j *judge) noteHoldsOnArrival() {
	for id, all := range j.provisos {
		for _, p := range all {
			if t := j.trades[id]; p.Proviso == holdOnArrival && len(p.batches) > 0 && t.saved != nil {
				j.modified[version{requestID: requestID{identity: id, sender: p.Sender}}] = acknowledgement{terms: &pb.Obligation{Hold: true}, cycle: t.first}
				j.saw(provisosHold, "a trade was saved on hold", true)
			}
		}
	}
}

// vetoed checks a refusal as NOT_SAVED.
func (j *judge) vetoed(e *entry, o *pb.Obligation, batch uint64) {
	t := j.trades[identityOf(o)]
	stands := slices.ContainsFunc(j.provisos[identityOf(o)], func(p *proviso) bool {
		return p.Proviso == veto && p.firstSent < e.Got && differences(p.Obligation, o) == 0 && !j.replacedBefore(p.Obligation, batch)
	})
	j.hold(provisosHold, "a veto keeps out only its own trade, and only while it stands", stands && !o.Cancel && (t.saved == nil || t.batch >= batch), e, o)
}
