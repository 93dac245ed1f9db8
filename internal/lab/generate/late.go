package generate

import "korvane.example/korvane/internal/lab/workload"

// stageLateFunding adds n sales that can settle only because of a deposit in the last moments before the cut-off.
// In half of them the seller brings the bonds late, and in the others the buyer brings the cash late.
func (m *market) stageLateFunding(n int) {
	for range n {
		atMs := m.lastMoment()
		if m.latePayers > 0 && m.chance(0.5) {
			buyer := workload.Member(m.traders + m.cashless + m.random.IntN(m.latePayers))
			sale := m.sale(m.early(), account{member: m.trader(), asset: m.liquidSecurity()}, buyer, m.lot())
			m.add(sale, doubtful)
			m.addEvent(atMs, workload.Deposit, account{member: buyer, asset: workload.Cash}, int64(sale.Cash), "")
			continue
		}
		for _, from := range m.borrow(1) {
			quantity := m.lot()
			m.add(m.sale(m.early(), from, m.counterparty(from), quantity), doubtful)
			m.addEvent(atMs, workload.Deposit, from, quantity, "")
		}
	}
}

// lastMoment draws a time for a deposit that only just makes the cut-off.
func (m *market) lastMoment() float64 {
	return m.cutoffMs() - float64(1+m.random.Int64N(min(m.LateMs, m.CycleMs)))
}
