package client

import (
	"cmp"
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
	statuses := make([]VetoStatus, len(trades))
	messages := make([]*pb.Obligation, len(trades))
	var sendable []int
	for i := range trades {
		o := &trades[i]
		if carriable(o.Buyer, o.Seller, o.TradeID, o.Venue, o.ISIN, o.Side.Reference) {
			messages[i] = api.FromObligation(&protocol.Obligation{Identity: o.Identity, Terms: o.Terms})
			messages[i].Reference = cmp.Or(o.Side.Reference, "-")
			sendable = append(sendable, i)
		} else {
			statuses[i].Reason = protocol.Malformed
		}
	}
	identity := func(row int) *protocol.Identity { return &trades[row].Identity }
	return statuses, h.client.byShard(ctx, sendable, identity, func(ctx context.Context, shard int, part []int) error {
		p := poll[VetoStatus]{
			client: h.client, group: protocol.Council, shard: &shard, pace: &h.client.readPace, rows: len(part),
			need: protocol.Council.Quorum(), same: equal[VetoStatus],
			ask: func(ctx context.Context, n *node, rows []int) ([]ballot[VetoStatus], error) {
				return h.vetoesAt(ctx, n, shard, pick(messages, pick(part, rows)))
			},
		}
		got, err := p.run(ctx)
		for i, row := range part {
			statuses[row] = got[i]
		}
		return err
	})
}

func (h *Handle) vetoesAt(ctx context.Context, n *node, shard int, trades []*pb.Obligation) ([]ballot[VetoStatus], error) {
	authToken, err := h.authToken(n)
	if err != nil {
		return nil, err
	}
	response, err := n.matching.GetVetoes(ctx, &pb.GetVetoesRequest{Pass: authToken, Shard: uint32(shard), Trades: trades})
	if err != nil {
		return nil, err
	}
	ballots := make([]ballot[VetoStatus], len(response.Statuses))
	for i, m := range response.Statuses {
		s := VetoStatus{Reason: reasonOf(m.GetRefusal())}
		s.VetoStatus = protocol.VetoStatus{Version: m.GetVersion(), InForce: m.GetInForce(), ReferenceUsed: m.GetReferenceUsed()}
		if !passing(s.Reason) {
			ballots[i] = ballot[VetoStatus]{value: s, need: protocol.Council.Quorum(), dated: s.Reason.Dated()}
		}
	}
	return ballots, nil
}
