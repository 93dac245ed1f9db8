package generate

import (
	"math"

	"korvane.example/korvane/internal/lab/workload"
)

// RushMs returns how long the rush before a cut-off of [Close] lasts: 10 s, or a sixth of a cycle if that is less.
func RushMs(cycleMs int64) int64 { return min(10_000, cycleMs/6) }

// rushed reports whether a third of the present cycle's rows come in a rush before its cut-off.
func (m *market) rushed() bool { return m.Shape == Close && m.cycle >= m.Cycles/2 }

// rushTime draws a time that is in the rush with the given odds, and otherwise before it.
func (m *market) rushTime(odds float64) float64 {
	begins := 1 - float64(RushMs(m.CycleMs))/float64(m.CycleMs)
	if m.chance(odds) {
		return m.between(begins, 1)
	}
	return m.between(0, begins)
}

// reserveIssue sets the last security's staged accounts aside for the new issue, and picks its first seller.
// It draws nothing, so all the shares of a divided workload resell one bond from one account.
func (m *market) reserveIssue() {
	for member := range workload.Member(m.traders) {
		if a := (account{member: member, asset: workload.Asset(m.Securities)}); m.role(a) == staged {
			m.freeFrom[a] = math.MaxInt
			m.issuer = a
		}
	}
}

// stageClose adds the new issue to the last cycle before the rushes. It fills a cycle that has a rush with ordinary
// trades, until there are so many drafts, and times them so that the rush has a third of the cycle's rows.
func (m *market) stageClose(full int) {
	if m.cycle == m.Cycles/2-1 {
		m.resellShort(m.issuer, m.Obligations/2)
	}
	if !m.rushed() {
		return
	}
	wanted := m.Obligations / 3
	for i := range m.drafts {
		if m.drafts[i].AtMs >= m.cutoffMs()-float64(RushMs(m.CycleMs)) {
			wanted--
		}
	}
	odds := float64(wanted) / float64(full-len(m.drafts))
	for len(m.drafts) < full {
		t := m.ordinaryTrade()
		t.AtMs = m.rushTime(odds)
		m.add(t, certain)
	}
}
