package generate

import (
	"math"

	"korvane.example/korvane/internal/lab/workload"
)

// makeMess spoils copies of the ordinary drafts, which start at first. Every cycle gets each kind of mess at
// least once, if it has the rows.
func (m *market) makeMess(first int) {
	spoilers := m.spoilers()
	last := min(len(m.drafts), first+max(m.Obligations/25, len(spoilers)))
	for i := first; i < last; i++ {
		// Whether the original or its twin is saved may be a race, so nobody relies on what they deliver.
		m.drafts[i].prospect = doubtful
		original := &m.drafts[i].Trade
		twin := draft{Trade: *original, prospect: unfunded}
		if m.chance(0.7) {
			twin.AtMs = min(twin.AtMs+float64(m.random.Int64N(2*m.CycleMs)), float64(int64(m.Cycles)*m.CycleMs-1))
		}
		spoilers[(i-first)%len(spoilers)](original, &twin)
		m.drafts = append(m.drafts, twin)
	}
	m.stageHugeTrades()
}

// spoiler turns the twin of a row into a retry, a conflict, a row that must be refused, or an odd but good one.
type spoiler func(original *workload.Trade, twin *draft)

func (m *market) spoilers() []spoiler {
	w := m.w
	retry := func(*workload.Trade, *draft) {}
	// good makes the twin a row that may be acknowledged in its own right.
	good := func(change func(*draft)) spoiler {
		return func(_ *workload.Trade, t *draft) { t.prospect = doubtful; change(t) }
	}
	// bad makes it one that must be refused, whether or not it shares the original's identity.
	bad := func(change func(*draft)) spoiler {
		return func(_ *workload.Trade, t *draft) {
			if m.chance(0.5) {
				t.ID = w.InternTradeID(m.nextID("B"))
			}
			change(t)
		}
	}
	padded := func(length int) workload.TradeID { return w.InternTradeID(m.nextPaddedID("L", length)) }
	return []spoiler{
		retry, retry, retry, retry, retry, retry,
		good(func(t *draft) { t.Quantity++ }),
		good(func(t *draft) { t.Cash++ }),
		good(func(t *draft) { t.ISIN = m.liquidSecurity() }),
		good(func(t *draft) { t.Buyer, t.Seller = t.Seller, t.Buyer }),
		good(func(t *draft) { t.ID = w.InternTradeID(m.nextID(` a,"b" `)) }),
		good(func(t *draft) { t.ID = w.InternTradeID(m.nextID("債券/é\U0001F4B6")) }),
		good(func(t *draft) { t.ID = padded(64) }),
		bad(func(t *draft) { t.BadSignature = true }),
		func(original *workload.Trade, _ *draft) { original.BadSignature = true },
		bad(func(t *draft) { t.Buyer = w.InternMember("NOBODY") }),
		bad(func(t *draft) { t.Seller = w.InternMember("NOBODY") }),
		bad(func(t *draft) { t.Buyer = t.Seller }),
		bad(func(t *draft) { t.ISIN = w.InternAsset(ISIN(m.Securities)) }),
		bad(func(t *draft) { t.ISIN = w.InternAsset("XS0000000000") }),
		bad(func(t *draft) { t.ISIN = workload.Cash }),
		bad(func(t *draft) { t.Quantity = 0 }),
		bad(func(t *draft) { t.Cash = 0 }),
		bad(func(t *draft) { t.Quantity = w.InternAmount("-5") }),
		bad(func(t *draft) { t.Cash = w.InternAmount("9223372036854775808") }),
		bad(func(t *draft) { t.Quantity = w.InternAmount("18446744073709551617") }),
		bad(func(t *draft) { t.ID = padded(65) }),
		bad(func(t *draft) { t.ID = w.InternTradeID("") }),
		bad(func(t *draft) { t.ID = w.InternTradeID(m.nextID("line\nbreak")) }),
	}
}

// stageHugeTrades adds sales of the largest amounts, whose sums pass 2^64: six that offset each other and can
// settle, and three whose net debit would wrap round to something affordable.
func (m *market) stageHugeTrades() {
	huge := func(atMs float64, from account, buyer workload.Member, quantity, cash workload.Amount) {
		t := m.sale(atMs, from, buyer, 1)
		t.Quantity = quantity
		t.Cash = cash
		m.add(t, unfunded)
	}
	atMs := m.early()
	if pair := m.borrow(2); len(pair) == 2 {
		for i := range 6 {
			huge(atMs, pair[i%2], pair[1-i%2].member, math.MaxInt64, math.MaxInt64)
		}
	}
	for _, from := range m.borrow(1) {
		buyer := m.counterparty(from)
		for _, quantity := range []workload.Amount{math.MaxInt64, math.MaxInt64, 2} {
			huge(atMs, from, buyer, quantity, 1)
		}
	}
}
