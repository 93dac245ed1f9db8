package client

import (
	"context"

	"korvane.example/korvane/protocol"
)

// SetProviso says what is to become of some signed trades that are not yet saved, should they arrive. The handle must be
// a party's, or for a venue's trade that venue's. Each row replaces the same version of the signer's proviso, of which the first is 0.
// The same reference makes it a retry. It needs protocol version 3.
//
// An answer is [Answer.Saved] if the proviso is in force. It has [protocol.AlreadySaved] if the trade came first,
// [protocol.Conflict] if other terms did, and [protocol.StaleVersion] if another proviso has replaced that version.
func (h *Handle) SetProviso(ctx context.Context, p protocol.Proviso, reference string, replaces uint64, trades ...protocol.Obligation) ([]Answer, error) {
	rows := make([]protocol.Obligation, len(trades))
	for i := range trades {
		from := trades[i].PartyOf(h.name)
		if trades[i].Venue == h.name {
			from = protocol.BothParties
		}
		rows[i] = trades[i].WithProviso(p, from, reference, replaces)
	}
	return h.signAndSubmit(ctx, rows)
}
