package client

import (
	"cmp"
	"context"
	"slices"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// FindModifications says whether the member has modified some trades under some references. Each question is a row from [protocol.Identity.Modification],
// and the search covers the [protocol.ModificationsSearched] versions below its own. Five authorities agree on each answer.
func (h *Handle) FindModifications(ctx context.Context, rows ...protocol.Obligation) ([]protocol.FoundModification, error) {
	type vote = ballot[protocol.FoundModification]
	return askOfOwnRows(ctx, h, rows, api.MaxRows/protocol.ModificationsSearched, func(ctx context.Context, n *node, authToken *pb.Pass, shard uint32, rows []*pb.Obligation) (votes []vote, _ error) {
		response, err := n.matching.FindModifications(ctx, &pb.FindModificationsRequest{Pass: authToken, Shard: shard, Modifications: rows})
		for _, m := range response.GetFound() {
			votes = append(votes, vote{value: protocol.FoundModification{Replaces: m.GetReplaces(), Cycle: m.GetCycle()}, need: protocol.Council.Quorum()})
		}
		return votes, err
	})
}

// askOfOwnRows polls each row's shard, with at most so many rows in a call. A row that no call can carry has never been sent, and gets the zero value.
func askOfOwnRows[V comparable](ctx context.Context, h *Handle, rows []protocol.Obligation, most int,
	ask func(_ context.Context, _ *node, authToken *pb.Pass, shard uint32, rows []*pb.Obligation) ([]ballot[V], error)) ([]V, error) {
	answers, messages := make([]V, len(rows)), make([]*pb.Obligation, len(rows))
	var sendable []int
	for i := range rows {
		if o := &rows[i]; carriableID(o.TradeID) && carriable(o.Buyer, o.Seller, o.Venue, o.ISIN, o.Side.Reference) {
			messages[i] = api.FromObligation(&protocol.Obligation{Identity: o.Identity, Terms: o.Terms})
			messages[i].Reference = cmp.Or(o.Side.Reference, "-")
			messages[i].Replaces = o.Side.Replaces
			sendable = append(sendable, i)
		}
	}
	identity := func(row int) *protocol.Identity { return &rows[row].Identity }
	return answers, h.client.byShard(ctx, sendable, identity, func(ctx context.Context, shard int, ofShard []int) error {
		for part := range slices.Chunk(ofShard, most) {
			p := poll[V]{
				client: h.client, group: protocol.Council, shard: &shard, pace: &h.client.readPace, rows: len(part), need: protocol.Council.Quorum(), same: equal[V],
				ask: func(ctx context.Context, n *node, open []int) ([]ballot[V], error) {
					authToken, err := h.authToken(n)
					if err != nil {
						return nil, err
					}
					return ask(ctx, n, authToken, uint32(shard), pick(messages, pick(part, open)))
				},
			}
			got, err := p.run(ctx)
			if err != nil {
				return err
			}
			for i, row := range part {
				answers[row] = got[i]
			}
		}
		return nil
	})
}
