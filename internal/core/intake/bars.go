package intake

import "korvane.example/korvane/protocol"

// bar says which suspension or delisting keeps a row with a new identity from being saved, if any does.
//
// Such a refusal can end, so a cancellation must get through: it is the parties' one way to be rid of the refused row. Two
// members who are both suspended cannot book the trade again either, and a suspension must be able to stop their flood.
func (s *Shard) bar(row *Row) protocol.Reason {
	if row.Kind == protocol.CancellationRow && s.net.CancelsRefusedTrades() && !(s.net.Suspended(row.Buyer) && s.net.Suspended(row.Seller)) {
		return protocol.OK
	}
	moved := row.Security
	if !row.Timing.Kind.HasQuantity() {
		moved = protocol.Cash // Late claims on a security arise after it is delisted.
	}
	barred := s.net.Bars(row.Buyer, row.Seller, moved)
	if barred == protocol.OK && row.Venue != 0 && s.net.VenueSuspended(row.Venue) {
		return protocol.VenueSuspended
	}
	return barred
}

// awaitsSwitch reports whether a row is put off for its kind or its close. Whoever checked it knew of a switch that this shard reaches only at its cut.
func (s *Shard) awaitsSwitch(row *Row) bool {
	return s.net.CheckKind(&row.Timing, false) == protocol.KindNotInForce
}
