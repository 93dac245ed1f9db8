package client

import (
	"context"
	"slices"

	"korvane.example/korvane/api"
	"korvane.example/korvane/protocol"
)

// SignBundle signs up to [protocol.MaxBundle] of a venue's trades at once, and gives each its salt.
// [Handle.Submit] does that by itself. This is for a venue that signs in one place and sends from another.
func (h *Handle) SignBundle(trades []protocol.Obligation) (protocol.Bundle, error) {
	b, leaves, err := h.signTrades(spell(trades))
	for i := range trades {
		trades[i].Salt = protocol.SaltOf(leaves[i])
	}
	return b, err
}

// SubmitBundle is [Handle.Submit] for trades that a venue has already signed, in the order in which it signed them.
func (h *Handle) SubmitBundle(ctx context.Context, b protocol.Bundle, trades []protocol.Obligation) ([]Answer, error) {
	trades = slices.Clone(trades)
	answers, leaves := make([]Answer, len(trades)), b.Salt(trades)
	network, spelling := h.client.Network(), spell(trades)
	_, wellFormed := network.BundleDigest(&b, leaves)
	var sendable []int
	for i := range trades {
		switch o := &trades[i]; {
		case !wellFormed:
			answers[i] = Answer{Answer: protocol.Answer{Reason: protocol.Malformed}, Answered: true}
		case o.FromVenue() && o.ReadsBack() && carriable(b.Venue, o.Venue, o.Buyer, o.Seller, o.TradeID, o.ISIN):
			sendable = append(sendable, i)
		default:
			answers[i] = Answer{Answer: protocol.Answer{Reason: network.CheckBundled(&b, o)}, Answered: true}
		}
	}
	identity := func(row int) *protocol.Identity { return &trades[row].Identity }
	err := h.client.byShard(ctx, sendable, identity, func(ctx context.Context, shard int, part []int) error {
		p := poll[rowAnswer]{
			client: h.client, group: protocol.Council, shard: &shard, pace: &h.client.submitPace, rows: len(part), need: 1, write: true,
			same:      rowAnswer.same,
			busyUntil: h.outbox.busy,
			ask: func(ctx context.Context, n *node, rows []int) ([]ballot[rowAnswer], error) {
				kept := pick(part, rows)
				c := cargo{shard: shard, rows: spelling.Pick(kept), bundle: api.FromBundle(b.Keep(leaves, kept)), leaves: pick(leaves, kept)}
				ballots, err := h.submitSigned(ctx, n, &c, new(try))
				h.outbox.heed(n.id, err)
				return ballots, err
			},
		}
		got, err := p.run(ctx)
		for i, row := range part {
			got[i].write(&answers[row])
		}
		return err
	})
	h.client.buildProofs(answers)
	h.sawBatches(ctx, answers)
	return answers, AfterSending(protocol.Council, err)
}
