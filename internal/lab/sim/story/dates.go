package story

import "korvane.example/korvane/protocol"

// Today returns the day of the open cycle.
func (w *World) Today() protocol.Date { return w.Council.Network().Day(w.Council.Closed() + 1) }

// NewDatedTrade returns a signed obligation of the open cycle's day, with a fresh id and this timing.
func (w *World) NewDatedTrade(timing protocol.Timing, buyer, seller, isin string, quantity, cash uint64) protocol.Obligation {
	id := protocol.Identity{TradeDate: w.Today(), Buyer: buyer, Seller: seller, TradeID: w.id()}
	return w.Obligation(protocol.Obligation{Identity: id, Terms: protocol.Terms{ISIN: isin, Quantity: quantity, Cash: cash, Timing: timing}})
}

// DatedTrade has a new obligation with this timing saved.
func (w *World) DatedTrade(timing protocol.Timing, buyer, seller, isin string, quantity, cash uint64) protocol.Obligation {
	w.t.Helper()
	o := w.NewDatedTrade(timing, buyer, seller, isin, quantity, cash)
	if answer := w.Submit(o)[0]; answer.Reason != protocol.OK {
		w.t.Fatalf("trade %s: %s", o.TradeID, answer.Reason)
	}
	return o
}

// SettleUntil settles cycles until the open one is of this day. It moves the retention cut-off whenever that is due.
func (w *World) SettleUntil(day protocol.Date) {
	w.t.Helper()
	for w.Today() < day {
		w.Settle()
		if ordered, due := w.Council.RetentionCutoff(); due > ordered {
			w.Block(protocol.Council, w.ClockVote(protocol.RetentionCutoff, uint64(due)))
		}
	}
}
