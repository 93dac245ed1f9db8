package client

import (
	"context"
	"math/big"
	"slices"

	"korvane.example/korvane/protocol"
)

// A load is what some of a member's unsettled obligations count for against its limits. They are those from one venue, or those that it has signed.
type load struct {
	cash, face big.Int
	dated      int64
}

// A newTrades value is some obligations that have yet to be judged by their first cycle, and of which a forecast has counted the proceeds.
type newTrades struct {
	venue      string
	dated      bool
	firstCycle uint64
	// These say under which sums the proceeds are counted.
	cycle uint64
	day   protocol.Date
}

// noteLoad counts an obligation against the member's limits.
func (f *forecast) noteLoad(o *Outcome) {
	if o.Venue == "" && !o.Dated() {
		return
	}
	l := f.loads[o.Venue]
	if l == nil {
		l = new(load)
		f.loads[o.Venue] = l
	}
	if o.Dated() {
		l.dated++
	}
	l.cash.Add(&l.cash, f.amount.SetUint64(o.Cash))
	if o.Venue != "" && o.Seller == f.member {
		f.amount.SetUint64(o.Quantity)
		l.face.Add(&l.face, f.amount.Mul(&f.amount, new(big.Int).SetUint64(f.net.FaceValue(o.ISIN))))
	}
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

// overMandates returns the venues of which some unsettled trade is to be rejected as over a mandate.
func (f *forecast) overMandates(ctx context.Context) ([]string, error) {
	fromVenue := false
	for in := range f.unjudged {
		fromVenue = fromVenue || in.venue != ""
	}
	if !fromVenue {
		return nil, nil
	}
	mandates, err := f.handle.Mandates(ctx, "")
	return f.overAmong(mandates), err
}

func (f *forecast) overAmong(mandates []MandateStatus) (venues []string) {
	for _, m := range mandates {
		if f.loads[m.Venue].over(m) {
			venues = append(venues, m.Venue)
		}
	}
	return venues
}

// over reports whether a load passes a mandate's limit, and also what the authorities have admitted under it.
// They may have admitted more than the limit, if that has been lowered since.
func (l *load) over(m MandateStatus) bool {
	passes := func(sum *big.Int, limit, admitted uint64) bool {
		return limit != protocol.NoLimit && sum.Cmp(new(big.Int).SetUint64(max(limit, admitted))) > 0
	}
	return l != nil && (passes(&l.cash, m.Cash, m.Open.Cash) || passes(&l.face, m.Face, m.Open.Face))
}

// discount takes back the proceeds of what may be over one of the member's own limits.
// Which obligations are over depends on their order across the shards, so it counts on none that has yet to be judged.
func (f *forecast) discount(overMandates []string) {
	for in, proceeds := range f.unjudged {
		overLimit := in.dated && f.loads[in.venue].dated > f.net.ForCycle(in.firstCycle, nil).DatedLimit
		if !overLimit && !slices.Contains(overMandates, in.venue) {
			continue
		}
		sums := f.sumsOf(in.cycle, in.day)
		for asset, need := range proceeds {
			sums[asset].In.Sub(sums[asset].In, need.In)
		}
	}
}
