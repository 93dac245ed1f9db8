package generate

import (
	"math"

	"korvane.example/korvane/internal/lab/workload"
)

const (
	cascadeWaves = 70

	// tries bounds the search for free staged accounts, of which a small market may have none left.
	tries = 64
)

// borrow lends up to n staged accounts in one security, until whatever is staged on them now has ended.
func (m *market) borrow(n int) []account {
	var lent []account
	asset := m.ownSecurity()
	for i := 0; i < tries && len(lent) < n; i++ {
		if a := (account{member: m.anyTrader(), asset: asset}); m.role(a) == staged && m.freeFrom[a] <= m.cycle {
			m.freeFrom[a] = m.cycle + m.CarryCycles + 3
			lent = append(lent, a)
		}
	}
	return lent
}

// endow gives an opening balance to a staged account that was never lent before, and never will be again.
func (m *market) endow(amount int64) (account, bool) {
	for range tries {
		if a := (account{member: m.anyTrader(), asset: m.ownSecurity()}); m.role(a) == staged && m.freeFrom[a] == 0 {
			m.freeFrom[a] = math.MaxInt
			m.opening[a] = amount
			return a, true
		}
	}
	return account{}, false
}

// stageShortfalls adds rows of which exactly n cannot settle in their first cycle.
func (m *market) stageShortfalls(n int) {
	for n > 0 {
		switch p := m.random.Float64(); {
		case p < 0.10:
			n -= m.stageChain(min(n, 1+m.random.IntN(3)))
		case p < 0.20:
			n -= m.stagePartHolding()
		case p < 0.28:
			buyer := workload.Member(m.traders + m.random.IntN(m.cashless))
			m.add(m.sale(m.anyTime(), account{member: m.trader(), asset: m.liquidSecurity()}, buyer, m.lot()), doubtful)
			n--
		default:
			m.stageNakedSale()
			n--
		}
	}
}

// stageNakedSale sells bonds that the seller does not have. Large firms fail more often, but all do.
func (m *market) stageNakedSale() {
	for {
		from := account{member: m.trader(), asset: m.illiquidSecurity()}
		if m.chance(0.5) {
			from.member = m.anyTrader()
		}
		if m.role(from) == empty {
			m.add(m.sale(m.anyTime(), from, m.counterparty(from), m.lot()), doubtful)
			return
		}
	}
}

// stageChain passes bonds that the first seller lacks through up to n sales, and returns how many. Half of
// the chains are cured by a deposit while they are carried.
func (m *market) stageChain(n int) int {
	links, quantity := m.borrow(n), m.lot()
	for i, from := range links {
		buyer := m.counterparty(from)
		if i+1 < len(links) {
			buyer = links[i+1].member
		}
		m.add(m.sale(m.early(), from, buyer, quantity), doubtful)
	}
	if len(links) > 0 && m.CarryCycles > 0 && m.chance(0.5) {
		later := int64(1+m.random.IntN(m.CarryCycles)) * m.CycleMs
		m.addEvent(m.early()+float64(later), workload.Deposit, links[0], quantity, "")
	}
	return len(links)
}

// stagePartHolding sells three lots from a holding that covers any two, so that there is a choice of which to
// leave out. It returns how many fail.
func (m *market) stagePartHolding() int {
	a := m.lot()
	b := m.lot()
	c := m.lot()
	from, ok := m.endow(a + b + c - 1 - m.random.Int64N(min(a, b, c)))
	if !ok {
		return 0
	}
	for _, quantity := range []int64{a, b, c} {
		m.add(m.sale(m.early(), from, m.counterparty(from), quantity), doubtful)
	}
	return 1
}

// stageCascade passes bonds that nobody has down a line of members. They trade nothing else, so each is found
// short only after the one before has been left out, under either rule.
func (m *market) stageCascade() {
	asset, quantity := m.liquidSecurity(), m.lot()
	for link := workload.Member(m.traders + m.cashless + m.latePayers); int(link) < m.Members-1; link++ {
		m.add(m.sale(m.early(), account{member: link, asset: asset}, link+1, quantity), doubtful)
	}
}

// stageRings adds about n rows in rings, round which go bonds that nobody in the ring has. One ring in four
// has a member who also sells them to an outsider: that sale must fail, and the ring need not.
func (m *market) stageRings(n int) {
	for n > 0 {
		size := 2 + m.random.IntN(7)
		n -= size
		ring, quantity := m.borrow(size), m.lot()
		if len(ring) < 2 {
			continue
		}
		for i, from := range ring {
			m.add(m.sale(m.early(), from, ring[(i+1)%len(ring)].member, quantity), doubtful)
		}
		if m.chance(0.25) {
			m.add(m.sale(m.early(), ring[0], m.counterparty(ring[0]), quantity), doubtful)
		}
	}
}
