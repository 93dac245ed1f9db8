package generate

import "math"

const (
	// A closing auction takes the last thirtieth of a cycle, and its rings close in the last tenth of that.
	auctionOpens, ringsClose = 1 - 1.0/30, 1 - 1.0/300

	// These are the sales in one chain of a new issue.
	shortestResale, longestResale = 4, 20
)

// stageAuction adds about n rows at the end of the cycle, in securities that are seldom traded otherwise.
// A tenth of them are in rings, round which go bonds that nobody in the ring has.
func (m *market) stageAuction(n int) {
	end := len(m.drafts) + n
	for ringed := 0; ringed < n/10; {
		size := 2 + m.random.IntN(7)
		ringed += size
		ring, quantity := m.borrow(size), m.lot()
		for i := 0; len(ring) > 1 && i < len(ring); i++ {
			atMs := m.between(auctionOpens, ringsClose)
			if i == len(ring)-1 {
				atMs = m.between(ringsClose, 1)
			}
			m.add(m.sale(atMs, ring[i], ring[(i+1)%len(ring)].member, quantity), doubtful)
		}
	}
	for len(m.drafts) < end {
		if from := (account{member: m.trader(), asset: m.illiquidSecurity()}); m.role(from) == ordinary {
			m.add(m.sale(m.between(auctionOpens, 1), from, m.counterparty(from), m.lot()), certain)
		}
	}
}

// stageIssue adds a new issue of up to n rows, in a bond of the share's own.
func (m *market) stageIssue(n int) {
	if first, found := m.endow(0); found {
		m.resellShort(first, n)
	}
}

// resellShort resells a bond early in the cycle, from an account that has four fifths of what it sells.
func (m *market) resellShort(first account, n int) {
	m.opening[first] = m.resell(first, n, m.early) * 4 / 5
}

// resell adds up to n rows that resell one bond along chains, and returns how much the account sells at which they
// all begin. Nobody else on a chain holds any.
func (m *market) resell(first account, n int, when func() float64) (sold int64) {
	for n > 0 {
		from, quantity := first, 10*m.lot()
		sold += quantity
		for left := min(n, shortestResale+m.random.IntN(longestResale-shortestResale+1)); left > 0; left-- {
			to, resells := m.reseller(from, first)
			if left == 1 || !resells {
				to.member = m.counterparty(from)
				left = 1
			}
			m.add(m.sale(when(), from, to.member, quantity), doubtful)
			n--
			from = to
		}
	}
	return sold
}

// reseller draws a staged account in the same security as two others. It is never lent for anything else.
func (m *market) reseller(from, first account) (account, bool) {
	for range tries {
		if a := (account{member: m.anyTrader(), asset: from.asset}); m.role(a) == staged && a != from && a != first {
			m.freeFrom[a] = math.MaxInt
			return a, true
		}
	}
	return from, false
}
