package credit

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

var (
	noon    = time.Date(2027, 1, 4, 12, 0, 0, 0, time.UTC)
	seventh = term{cycle: 7, cutoff: noon, closes: noon.Add(5 * time.Minute)}
)

// ninety values a unit of anything but JUNK at 90.
func ninety(isin string) valuation {
	if isin == "JUNK" {
		return valuation{new(big.Rat)}
	}
	return valuation{big.NewRat(90, 1)}
}

func TestWhatABorrowerAsksFor(t *testing.T) {
	old := store.Loan{Cutoff: noon.Add(-5 * time.Minute), Closes: noon, ISIN: "A", Quantity: 10, Cash: 900, Repay: 900, State: store.Lent}
	type bonds = map[string]flow
	for _, c := range []struct {
		name  string
		limit uint64
		loans []store.Loan
		cash  flow
		bonds bonds
		want  string
	}{
		{"ample cash", 5000, nil, flow{holds: 1050, out: 1000}, bonds{"A": {holds: 99}}, ""},
		{"just enough cash", 5000, nil, flow{holds: 1000, out: 1000}, bonds{"A": {holds: 99}}, "1: 1 A for 90"},
		{"a purchase as collateral", 5000, nil, flow{holds: 100, out: 1000, short: 900}, bonds{"A": {in: 10}}, "1: 10 A for 900"},
		{"stock before purchases, the most valuable first", 5000, nil, flow{out: 1000, short: 1000}, bonds{"A": {in: 50}, "B": {holds: 2}, "C": {holds: 9, out: 4}},
			"1: 5 C for 450; 2: 2 B for 180; 3: 5 A for 450"},
		{"nothing that is sold or ineligible", 5000, nil, flow{out: 1000, short: 1000}, bonds{"A": {holds: 5, in: 5, out: 10}, "JUNK": {holds: 99}}, "NO_COLLATERAL 1000"},
		{"a limit", 500, nil, flow{out: 1000, short: 1000}, bonds{"A": {holds: 99}}, "1: 6 A for 500; OVER_LIMIT 500"},
		{"a roll, with no margin", 1800, []store.Loan{old}, flow{out: 900, short: 900}, bonds{"A": {in: 10}}, "1: 10 A for 900"},
		{"a roll of what a deposit leaves", 1800, []store.Loan{old}, flow{holds: 720, out: 900, short: 180}, bonds{"A": {in: 10}}, "1: 2 A for 180"},
		{"a repayment", 1800, []store.Loan{old}, flow{holds: 900, out: 900}, bonds{"A": {in: 10}}, ""},
		{"no room to roll", 1000, []store.Loan{old}, flow{out: 900, short: 900}, bonds{"A": {in: 10}}, "OVER_LIMIT 900"},
		{"sums at their bounds", math.MaxInt64, nil, flow{out: math.MaxInt64, short: math.MaxInt64}, bonds{"A": {holds: math.MaxInt64, in: math.MaxInt64}},
			"1: 102481911520608621 A for 9223372036854775807"},
	} {
		b := book{term: seventh, line: store.Line{Party: "Bank", Limit: c.limit}, loans: c.loans, cash: c.cash, bonds: c.bonds, value: ninety}
		loans, lacking, why := b.plan()
		var got []string
		for _, l := range loans {
			got = append(got, fmt.Sprintf("%s: %d %s for %d", strings.TrimPrefix(l.ID, "credit-7-"), l.Quantity, l.ISIN, l.Cash))
		}
		if lacking > 0 {
			got = append(got, fmt.Sprint(why, " ", lacking))
		}
		if text := strings.Join(got, "; "); text != c.want {
			t.Errorf("%s: got %q, want %q", c.name, text, c.want)
		}
	}
}

func offerOf(l store.Loan) offer {
	l.Party = "Bank"
	side := sideOf("Ada", store.Borrower, l)
	return offer{Identity: side.Identity, Terms: side.Terms}
}

func TestALenderWithTheSameTermsTakesEveryPlan(t *testing.T) {
	random, made := rand.New(rand.NewPCG(1, 2)), 0
	for range 2000 {
		values := map[string]valuation{}
		b := book{term: seventh, line: store.Line{Party: "Bank", Limit: random.Uint64N(1e7)}, bonds: map[string]flow{}, value: func(isin string) valuation { return values[isin] }}
		b.rate = random.Uint64N(whole)
		b.cash.out = random.Uint64N(1e7)
		b.cash.short = b.cash.out
		for i := range random.IntN(20) {
			values[fmt.Sprint(i)] = valuation{big.NewRat(random.Int64N(1e6), 1+random.Int64N(1e3))}
			b.bonds[fmt.Sprint(i)] = flow{holds: random.Uint64N(300), in: random.Uint64N(300), out: random.Uint64N(300)}
		}
		loans, _, _ := b.plan()
		left, pledged := b.line.Limit, map[string]uint64{}
		for i, l := range loans {
			pledged[l.ISIN] += l.Quantity
			if _, reason, why := b.judge(offerOf(l), values[l.ISIN], left, i); reason != "" || pledged[l.ISIN] > b.bonds[l.ISIN].end() {
				t.Fatalf("%+v of %+v: %s", l, b.bonds[l.ISIN], why)
			}
			left -= l.Cash
			made++
		}
	}
	if made < 2000 {
		t.Errorf("only %d loans were planned", made)
	}
}

func TestWhatALenderLeavesUnmatched(t *testing.T) {
	dear := seventh
	dear.rate = 36 * Percent
	good := dear.loan("Ada", "credit-1", "A", 32_000, 2_880_000)
	if good.Repay != good.Cash+10 {
		t.Errorf("five minutes at 36%% make %d of %d", good.Repay, good.Cash)
	}
	for i, c := range []struct {
		change func(*offer)
		want   string
	}{
		{func(*offer) {}, ""},
		{func(o *offer) { o.Quantity-- }, otherPrice},
		{func(o *offer) { o.Quantity *= 3 }, otherPrice},
		{func(o *offer) { o.ISIN = "JUNK" }, notEligible},
		{func(o *offer) { o.CloseCash-- }, otherTerms},
		{func(o *offer) { o.CloseCash++ }, otherTerms},
		{func(o *offer) { o.CloseMS++ }, otherTerms},
		{func(o *offer) { o.AcceptByMS++ }, otherTerms},
		{func(o *offer) { o.CloseLastDay = 20270105 }, otherTerms},
		{func(o *offer) { o.SettlementDate = 20270104 }, otherTerms},
		{func(o *offer) { o.Kind = protocol.PaymentAlone }, otherTerms},
		{func(o *offer) { o.Timing = protocol.Timing{AcceptByMS: o.AcceptByMS} }, otherTerms},
		{func(o *offer) { o.TradeDate-- }, otherTerms},
		{func(o *offer) { o.Quantity, o.Cash, o.CloseCash = o.Quantity+1, o.Cash+1, o.CloseCash+1 }, overLimit},
	} {
		o := offerOf(good)
		c.change(&o)
		if _, reason, _ := dear.judge(o, ninety(o.ISIN), good.Cash, 0); reason != c.want {
			t.Errorf("case %d gives %q, and not %q", i, reason, c.want)
		}
	}
	if _, reason, _ := dear.judge(offerOf(good), ninety("A"), good.Cash, MaxLoans); reason != tooMany {
		t.Errorf("one loan too many gives %q", reason)
	}
}
