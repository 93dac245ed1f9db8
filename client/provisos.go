package client

import (
	"context"
	"slices"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"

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
		rows[i] = trades[i].WithProviso(p, trades[i].SignerOf(h.name), reference, replaces)
	}
	return h.SendProvisos(ctx, rows...)
}

// SendProvisos is [Handle.SetProviso] for rows from [protocol.Obligation.WithProviso], whose references and versions may differ.
func (h *Handle) SendProvisos(ctx context.Context, rows ...protocol.Obligation) ([]Answer, error) {
	return h.signAndSubmit(ctx, slices.Clone(rows))
}

// A VetoStatus is what the handle's member or venue has said of one whole trade, unless Reason says why it cannot be asked about.
type VetoStatus struct {
	protocol.VetoStatus
	Reason protocol.Reason
}

// Vetoes reads the handle's own vetoes of any number of trades. Each question's reference is in its Side. Five authorities
// agree on each answer, so it includes every proviso that was acknowledged before the call.
func (h *Handle) Vetoes(ctx context.Context, trades ...protocol.Obligation) ([]VetoStatus, error) {
	return askOfOwnRows(ctx, h, trades, api.MaxRows, func(ctx context.Context, n *node, authToken *pb.Pass, shard uint32, rows []*pb.Obligation) ([]ballot[VetoStatus], error) {
		response, err := n.matching.GetVetoes(ctx, &pb.GetVetoesRequest{Pass: authToken, Shard: shard, Trades: rows})
		ballots := make([]ballot[VetoStatus], len(response.GetStatuses()))
		for i, m := range response.GetStatuses() {
			s := VetoStatus{Reason: reasonOf(m.GetRefusal())}
			s.VetoStatus = protocol.VetoStatus{Version: m.GetVersion(), InForce: m.GetInForce(), ReferenceUsed: m.GetReferenceUsed(), ReferenceEverUsed: m.GetReferenceEverUsed()}
			if !passing(s.Reason) {
				ballots[i] = ballot[VetoStatus]{value: s, need: protocol.Council.Quorum(), dated: s.Reason.Dated()}
			}
		}
		return ballots, err
	})
}
