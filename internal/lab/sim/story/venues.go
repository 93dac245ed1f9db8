package story

import (
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

// NextMandate returns a member's next mandate for a venue, signed.
func (w *World) NextMandate(member, venue string, cash, face uint64) protocol.Mandate {
	v, _ := w.Council.Network().Venue(venue)
	m, _ := w.Council.Network().Member(member)
	number := w.Council.Governance().Mandates().Of(v, m).Number + 1
	return w.Mandate(protocol.Mandate{Member: member, Venue: venue, Number: number, Limits: protocol.Limits{Cash: cash, Face: face}})
}

// Allowing returns a mandate with a cap on its allowance, signed again.
func (w *World) Allowing(allowance uint32, m protocol.Mandate) protocol.Mandate {
	m.Allowance = allowance
	return w.Mandate(m)
}

// Give has the council's log order some mandates.
func (w *World) Give(mandates ...protocol.Mandate) {
	w.t.Helper()
	w.Block(protocol.Council, machine.MandatesEntry(mandates...).Encode())
}

// NewVenueTrade returns a venue's trade of today with a fresh id.
func (w *World) NewVenueTrade(venue, buyer, seller, isin string, quantity, cash uint64) protocol.Obligation {
	id := protocol.Identity{TradeDate: cast.Today, Buyer: buyer, Seller: seller, TradeID: w.id(), Venue: venue}
	return protocol.Obligation{Identity: id, Terms: protocol.Terms{ISIN: isin, Quantity: quantity, Cash: cash}}
}

// BundleBatch stores trades of one venue and one shard, signed with the venue's first key, and returns the entry that orders them.
func (w *World) BundleBatch(trades ...protocol.Obligation) []byte {
	w.serial++
	net := w.Council.Network()
	bundle, leaves := w.Bundle(trades[0].Venue, w.serial, trades)
	batch := intake.Batch{Header: intake.Header{
		Shard: net.Shard(&trades[0].Identity), Nonce: w.serial, Cycle: w.Council.Closed() + 1, ConfigVersion: net.ExamineBundle(&bundle, leaves).ConfigVersion,
	}}
	batch.Add(net, &bundle, trades...)
	return w.Store(&batch)
}

// SubmitBundle has a venue's trades of one shard ordered, and returns their answers.
func (w *World) SubmitBundle(trades ...protocol.Obligation) []protocol.Answer {
	w.t.Helper()
	w.Block(protocol.Council, w.BundleBatch(trades...))
	return w.Answered[len(w.Answered)-1].Answers
}

// VenueTrade has a venue's new trade saved.
func (w *World) VenueTrade(venue, buyer, seller, isin string, quantity, cash uint64) protocol.Obligation {
	w.t.Helper()
	o := w.NewVenueTrade(venue, buyer, seller, isin, quantity, cash)
	if answer := w.SubmitBundle(o)[0]; answer.Reason != protocol.OK {
		w.t.Fatalf("trade %s: %s", o.TradeID, answer.Reason)
	}
	return o
}
