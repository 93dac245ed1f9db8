package ledger_test

import (
	"slices"
	"testing"

	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// Each of a few members has hundreds of debits, and in one case the debits of every seventh security are too large.
func TestALockIsTheSameHoweverItWasPrepared(t *testing.T) {
	const members, securities = 4, 500
	nets := map[string]*protocol.Network{
		"the same version": cast.Sized(members, securities).Net,
		"fewer members":    cast.Sized(members-1, securities).Net,
		"more members":     cast.Sized(members+1, securities).Net,
		"fewer securities": cast.Sized(members, securities-1).Net,
		"more securities":  cast.Sized(members, securities+1).Net,
	}
	for _, c := range []struct {
		name  string
		edit  func(m *market)
		locks bool
	}{
		{name: "funded", edit: func(*market) {}, locks: true},
		{name: "short", edit: func(m *market) {
			for i, leg := range m.legs {
				if leg.Account.Asset()%7 == 0 {
					m.legs[i].Amount <<= 32
				}
			}
		}},
		{name: "an unknown security", edit: func(m *market) {
			m.legs = append(m.legs, protocol.Leg{Account: protocol.AccountOf(0, securities+1), Amount: -1}, protocol.Leg{Account: protocol.AccountOf(1, securities+1), Amount: 1})
		}},
	} {
		lock := func(net *protocol.Network) (receipts []machine.Bulletin, snapshot []byte) {
			m := newMarket(members, securities, members, members)
			c.edit(m)
			b := cast.Instruction(titleNet, 1, m.propose())
			entry := machine.Entry{Attestation: protocol.Attestation{Claim: b.Claim}, Items: b.Items}
			if net != nil {
				entry.Prepared = ledger.Prepare(net, titleNet, b.Items)
			}
			receipts = m.Apply(m.Version()+1, []machine.Entry{entry})
			story.Want(t, c.name+": locked", m.Locked(), c.locks)
			if c.name == "short" {
				report, err := protocol.ReceiptLimit{Results: 1, Balances: len(m.legs), Traced: m.Net.LeavesTraces()}.Parse(receipts[0].Items)
				story.Want(t, "the receipt's error", err, nil)
				story.Want(t, "the short accounts", len(slices.Concat(report.Changed, report.Unchanged)), securities/7*members/2)
			}
			return receipts, m.Snapshot()
		}
		receipts, snapshot := lock(nil)
		for name, net := range nets {
			preparedReceipts, preparedSnapshot := lock(net)
			story.Want(t, c.name+", by "+name+": the receipts", preparedReceipts, receipts)
			story.Want(t, c.name+", by "+name+": the snapshot", preparedSnapshot, snapshot)
		}
	}
}
