package generate

import (
	"math"

	"korvane.example/korvane/internal/lab/workload"
)

// stormMs is how far on either side of a cut-off a margin storm reaches, unless the cycle is short.
const stormMs = 250

// stormMargin adds n reservations and withdrawals around the cut-off. Most are funded, a few ask for more than
// exists, and a few go for the very bonds that a sale in this cycle needs, so that one of the two must lose.
func (m *market) stormMargin(n int) {
	reach := min(stormMs/float64(m.CycleMs), 0.125)
	for range n {
		atMs := m.between(1-reach, 1+reach)
		from, amount := account{member: m.trader(), asset: m.liquidSecurity()}, m.lot()
		if m.chance(0.7) {
			amount *= m.prices[from.asset]
			from.asset = workload.Cash
		}
		switch p := m.random.Float64(); {
		case p < 0.02:
			amount = math.MaxInt64 / 2
		case p < 0.05:
			quantity := m.lot()
			if contested, ok := m.endow(quantity); ok {
				from = contested
				amount = quantity
				m.add(m.sale(m.early(), from, m.counterparty(from), amount), doubtful)
			}
		default:
			m.opening[from] += amount
		}
		if m.chance(0.3) {
			m.addEvent(atMs, workload.Withdraw, from, amount, "")
		} else {
			m.reserve(atMs, from, amount)
		}
	}
}

// reserve adds a reservation, and usually its end. In a messy workload a release may race a draw.
func (m *market) reserve(atMs float64, from account, amount int64) {
	id := m.addEvent(atMs, workload.Reserve, from, amount, m.w.MemberName(m.counterparty(from)))
	endMs := atMs + float64(m.random.Int64N(m.CycleMs*3/2))
	p := m.random.Float64()
	if p < 0.6 {
		m.addEvent(endMs, workload.Release, from, amount, id)
	}
	if p >= 0.7 || m.Shape == Messy && p < 0.05 {
		m.addEvent(endMs, workload.Draw, from, amount, id)
	}
}
