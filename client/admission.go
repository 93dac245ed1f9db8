package client

import (
	"context"
	"math"
	"math/big"
	"slices"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// A newTrades value is some obligations that have yet to be judged by their first cycle, and of which a forecast has counted the proceeds.
type newTrades struct {
	venue      string
	dated      bool
	firstCycle uint64
	// These say under which sums the proceeds are counted.
	cycle uint64
	day   protocol.Date
}

// noteProceeds remembers what has been counted as coming in from an obligation, if its first cycle may yet reject it untried.
func (f *forecast) noteProceeds(o *Outcome, cycle uint64, day protocol.Date) {
	if o.FirstCycle <= f.After || o.Venue == "" && !o.Dated() {
		return
	}
	proceeds := flowsAt(f.unjudged, newTrades{venue: o.Venue, dated: o.Dated(), firstCycle: o.FirstCycle, cycle: cycle, day: day})
	asset, amount := o.ISIN, o.Quantity
	if o.Seller == f.member {
		asset = protocol.CashName
		amount = o.Cash
	}
	sum := proceeds.of(asset).In
	sum.Add(sum, f.amount.SetUint64(amount))
}

// overruns has the answers of at least five authorities, of whom three are honest. So three
// doubt every trade that will be rejected, and those who lie cannot raise a doubt by themselves.
type overruns []*pb.GetOverrunsResponse

func (all overruns) believe(says func(*pb.GetOverrunsResponse) bool) bool {
	count := 0
	for _, answer := range all {
		if says(answer) {
			count++
		}
	}
	return count >= believed(protocol.Council)
}

// doubt reports whether some of the trades may be over one of the member's own limits, or over a total.
func (all overruns) doubt(in newTrades) bool {
	return all.believe(func(answer *pb.GetOverrunsResponse) bool {
		return in.firstCycle <= answer.AfterCycle || slices.ContainsFunc(answer.Overruns, func(o *pb.Overrun) bool {
			return o.GetVenue() == in.venue && (in.firstCycle <= o.GetMandateCycle() || in.dated && in.firstCycle <= o.GetDatedCycle())
		})
	})
}

// overtaken reports whether the trades' first cycle may have settled since the read began, so that a new read would know their fate.
func (all overruns) overtaken(in newTrades) bool {
	return slices.ContainsFunc(all, func(answer *pb.GetOverrunsResponse) bool {
		return in.firstCycle <= answer.AfterCycle && answer.AfterCycle != math.MaxUint64
	})
}

// overruns asks which of the member's trades are over a limit, among all that each shard had saved by a batch.
func (h *Handle) overruns(ctx context.Context, batches []uint64) (overruns, error) {
	quorum := protocol.Council.Quorum()
	p := poll[*pb.GetOverrunsResponse]{
		client: h.client, group: protocol.Council, pace: &h.client.mandatePace, rows: 1, need: quorum, same: alike[*pb.GetOverrunsResponse],
		ask: func(ctx context.Context, n *node, _ []int) ([]ballot[*pb.GetOverrunsResponse], error) {
			authToken, err := h.authToken(n)
			if err != nil {
				return nil, err
			}
			answer, err := n.mandates.GetOverruns(ctx, &pb.GetOverrunsRequest{Pass: authToken, ToBatches: batches})
			if err != nil {
				return nil, err
			}
			answer.Overruns = answer.Overruns[:min(len(answer.Overruns), protocol.MaxVenues+1)]
			return []ballot[*pb.GetOverrunsResponse]{{value: answer, need: quorum}}, nil
		},
	}
	if _, err := p.run(ctx); err != nil {
		return nil, err
	}
	return p.said(), nil
}

// discount takes back the proceeds of the trades that are in doubt. It reports whether a new read might leave fewer in doubt.
func (f *forecast) discount(all overruns) (overtaken bool) {
	for in, proceeds := range f.unjudged {
		if !all.doubt(in) {
			continue
		}
		if f.admitted == nil {
			f.admitted = &forecast{Funding: new(Funding), cycles: cloneFlows(f.cycles), days: cloneFlows(f.days)}
		}
		overtaken = overtaken || all.overtaken(in)
		sums := f.sumsOf(in.cycle, in.day)
		for asset, need := range proceeds {
			sums[asset].In.Sub(sums[asset].In, need.In)
		}
	}
	return overtaken
}

func cloneFlows[K comparable](all map[K]flows) map[K]flows {
	clone := map[K]flows{}
	for key, sums := range all {
		copied := flowsAt(clone, key)
		for asset, need := range sums {
			copied[asset] = &Need{Asset: asset, Out: new(big.Int).Set(need.Out), In: new(big.Int).Set(need.In)}
		}
	}
	return clone
}

// noteShortIfAdmitted marks the needs that doubts have raised, given the same needs without any doubt.
func noteShortIfAdmitted(needs, admitted []Need) {
	for i := range needs {
		if admitted[i].Short.Cmp(needs[i].Short) < 0 {
			needs[i].ShortIfAdmitted = admitted[i].Short
		}
	}
}
