package client

import (
	"context"
	"fmt"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

// proceeds returns the cash and the units on which Ada's forecast counts, and whether it is to be read again. Cycle 3 has settled.
func proceeds(said overruns, outcomes ...Outcome) string {
	net := cast.New().Net
	f := newForecast("ada", net, &Funding{After: 3, Day: net.Day(6)})
	for i := range outcomes {
		f.count(&outcomes[i])
	}
	overtaken := f.discount(said)
	f.finish(net, nil)
	return fmt.Sprint(f.Needs[0].In, f.Needs[1].In, overtaken)
}

// boughtAt returns Ada's purchase of a unit for 10, which was saved for a cycle.
func boughtAt(venue string, first uint64) Outcome {
	return Outcome{
		Identity: protocol.Identity{Buyer: "ada", Seller: "bob", Venue: venue},
		Terms:    protocol.Terms{ISIN: bond, Quantity: 1, Cash: 10},
		Status:   Status{FirstCycle: first},
	}
}

// fiveAnswers returns one answer from so many authorities. The others say that nothing is over a limit.
func fiveAnswers(count int, after uint64, over ...*pb.Overrun) overruns {
	return slices.Concat(slices.Repeat(overruns{{AfterCycle: after, Overruns: over}}, count), slices.Repeat(overruns{{AfterCycle: 3}}, 5-count))
}

func TestFundingCountsOnNothingNewBeyondTheMembersOwnLimits(t *testing.T) {
	carried, fresh, later := boughtAt("XAMS", 3), boughtAt("XAMS", 4), boughtAt("XAMS", 5)
	sale := fresh
	sale.Buyer = "bob"
	sale.Seller = "ada"
	dated := func(o Outcome) Outcome {
		o.SettlementDate = cast.New().Net.Day(4)
		return o
	}
	signed, plain := dated(boughtAt("", 4)), boughtAt("", 4)
	overMandate := &pb.Overrun{Venue: "XAMS", MandateCycle: 4}

	for name, test := range map[string]struct {
		said     overruns
		outcomes []Outcome
		want     string
	}{
		"nothing is over":                      {said: fiveAnswers(5, 3), outcomes: []Outcome{fresh, sale, signed}, want: "10 2 false"},
		"what was judged stands":               {said: fiveAnswers(5, 3, overMandate), outcomes: []Outcome{fresh, carried}, want: "0 1 false"},
		"and what was saved for a later cycle": {said: fiveAnswers(5, 3, overMandate), outcomes: []Outcome{fresh, later}, want: "0 1 false"},
		"and what others have sent":            {said: fiveAnswers(5, 3, overMandate), outcomes: []Outcome{fresh, boughtAt("XPAR", 4), signed}, want: "0 2 false"},
		"a sale brings no cash":                {said: fiveAnswers(5, 3, overMandate), outcomes: []Outcome{sale}, want: "0 0 false"},
		"what has no date needs no room":       {said: fiveAnswers(5, 3, &pb.Overrun{DatedCycle: 4}), outcomes: []Outcome{signed, plain, dated(fresh)}, want: "0 2 false"},
		"nor does it from a venue":             {said: fiveAnswers(5, 3, &pb.Overrun{Venue: "XAMS", DatedCycle: 4}), outcomes: []Outcome{fresh, dated(fresh)}, want: "0 1 false"},
		"two liars cannot hide an overrun":     {said: fiveAnswers(3, 3, overMandate), outcomes: []Outcome{fresh}, want: "0 0 false"},
		"nor feign one by repeating it":        {said: fiveAnswers(2, 3, overMandate, overMandate), outcomes: []Outcome{fresh}, want: "0 1 false"},
		"nor feign a commit":                   {said: fiveAnswers(2, 9), outcomes: []Outcome{fresh}, want: "0 1 false"},
		"a commit has overtaken the read":      {said: fiveAnswers(3, 4), outcomes: []Outcome{fresh, later, plain}, want: "0 2 true"},
		"at one of the three honest ones":      {said: append(fiveAnswers(2, 3, overMandate)[:4], fiveAnswers(1, 4)[0]), outcomes: []Outcome{fresh}, want: "0 0 true"},
		"the council is too far behind to say": {said: fiveAnswers(3, math.MaxUint64), outcomes: []Outcome{fresh, signed, plain}, want: "0 1 false"},
	} {
		if got := proceeds(test.said, test.outcomes...); got != test.want {
			t.Errorf("%s: the cash, the units and whether to read again are %s, want %s", name, got, test.want)
		}
	}
}

// Ada has bought a unit at a venue and sold it on. She will sell it again on a later date.
func TestFundingSaysWhereADoubtHasRaisedWhatItAsksFor(t *testing.T) {
	net := cast.New().Net
	purchase, sale := boughtAt("XAMS", 4), boughtAt("", 4)
	sale.Buyer = "bob"
	sale.Seller = "ada"
	later := sale
	later.SettlementDate = net.Day(6).AddDays(2)
	for name, test := range map[string]struct {
		said  overruns
		holds uint64
		want  string
	}{
		"nothing is in doubt":      {said: fiveAnswers(5, 3), want: "0 <nil> 1 <nil>"},
		"the council is netting":   {said: fiveAnswers(5, math.MaxUint64), want: "1 0 2 1"},
		"the ledgers lag a commit": {said: fiveAnswers(5, 4), want: "1 0 2 1"},
		"she has a unit to spare":  {said: fiveAnswers(5, math.MaxUint64), holds: 1, want: "0 <nil> 1 0"},
	} {
		f := newForecast("ada", net, &Funding{After: 3, Day: net.Day(6)})
		for _, o := range []Outcome{purchase, sale, later} {
			f.count(&o)
		}
		f.discount(test.said)
		f.finish(net, map[string]uint64{bond: test.holds})
		now, then := f.Needs[1], f.Later[0].Needs[1]
		if got := fmt.Sprint(now.Short, now.ShortIfAdmitted, then.Short, then.ShortIfAdmitted); got != test.want {
			t.Errorf("%s: she is short of %s, want %s", name, got, test.want)
		}
	}
}

// The council has committed cycle 4, and so has forgotten its overruns. A read takes 50 ms, and begins at the ledgers' cycle.
func TestFundingGivesTheLedgersTimeToApplyACommit(t *testing.T) {
	for lag, want := range map[time.Duration]string{
		0:                     "4 false 50ms",
		20 * time.Millisecond: "4 false 100ms",
		time.Second:           "4 false 2.15s",
		time.Hour:             "3 true 2.15s",
	} {
		synctest.Test(t, func(t *testing.T) {
			committed := time.Now()
			f, err := outrunCommits(t.Context(), func() (*Funding, error) {
				defer time.Sleep(50 * time.Millisecond)
				if time.Since(committed) < lag {
					return &Funding{After: 3, overtaken: true}, nil
				}
				return &Funding{After: 4}, nil
			})
			if got := fmt.Sprint(f.After, f.overtaken, time.Since(committed)); err != nil || got != want {
				t.Errorf("with a lag of %v, the cycle, the doubt and the time taken are %s, want %s: %v", lag, got, want, err)
			}
		})
	}
}

// The second read asks for enough, so a caller who cannot wait for a third is given that.
func TestFundingWaitsForTheLedgersNoLongerThanItsContextLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const patience = ledgerPatience / 4
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		began, reads := time.Now(), 0
		f, err := outrunCommits(ctx, func() (*Funding, error) {
			reads++
			return &Funding{After: 3, overtaken: true}, nil
		})
		if took := time.Since(began); err != nil || f == nil || reads != 2 || took != patience {
			t.Errorf("after %d reads and %v, the result is %v: %v", reads, took, f, err)
		}
	})
}
