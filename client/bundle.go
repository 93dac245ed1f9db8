package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// SignBundle signs up to [protocol.MaxBundle] of a venue's trades at once, and gives each its salt.
// [Handle.Submit] does that by itself. This is for a venue that signs in one place and sends from another.
func (h *Handle) SignBundle(trades []protocol.Obligation) (protocol.Bundle, error) {
	b := protocol.Bundle{Venue: h.name}
	rand.Read(b.Seed[:])
	digest, wellFormed := h.client.Network().BundleDigest(&b, b.Salt(trades))
	if !wellFormed {
		return b, fmt.Errorf("a bundle has from 1 to %d trades", protocol.MaxBundle)
	}
	err := h.sign(digest, &b.Signature)
	return b, err
}

// SubmitBundle is [Handle.Submit] for trades that a venue has already signed, in the order in which it signed them.
func (h *Handle) SubmitBundle(ctx context.Context, b protocol.Bundle, trades []protocol.Obligation) ([]Answer, error) {
	trades = slices.Clone(trades)
	answers, leaves := make([]Answer, len(trades)), b.Salt(trades)
	network := h.client.Network()
	_, wellFormed := network.BundleDigest(&b, leaves)
	var sendable []int
	for i := range trades {
		switch o := &trades[i]; {
		case !wellFormed:
			answers[i] = Answer{Answer: protocol.Answer{Reason: protocol.Malformed}, Answered: true}
		case o.FromVenue() && carriable(b.Venue, o.Venue, o.Buyer, o.Seller, o.TradeID, o.ISIN):
			sendable = append(sendable, i)
		default:
			answers[i] = Answer{Answer: protocol.Answer{Reason: network.CheckBundled(&b, o)}, Answered: true}
		}
	}
	identity := func(row int) *protocol.Identity { return &trades[row].Identity }
	err := h.client.byShard(ctx, sendable, identity, func(ctx context.Context, shard int, part []int) error {
		p := poll[Answer]{
			client: h.client, group: protocol.Council, shard: &shard, pace: &h.client.submitPace, rows: len(part), need: 1, write: true,
			same:      func(a, b Answer) bool { return a.Answer == b.Answer },
			busyUntil: h.outbox.busy,
			ask: func(ctx context.Context, n *node, rows []int) ([]ballot[Answer], error) {
				kept := pick(part, rows)
				ballots, err := h.submitSigned(ctx, n, pick(trades, kept), api.FromBundle(b.Keep(leaves, kept)), new(try))
				h.outbox.heed(n.id, err)
				return ballots, err
			},
		}
		got, err := p.run(ctx)
		for i, row := range part {
			answers[row] = got[i]
		}
		return err
	})
	h.acknowledged.note(answers)
	return answers, AfterSending(protocol.Council, err)
}

// bundle signs the trades of one call that need a venue's signature, if the handle is a venue that one of them names.
func (h *Handle) bundle(obligations []protocol.Obligation) (*pb.Bundle, error) {
	if !slices.ContainsFunc(obligations, func(o protocol.Obligation) bool { return o.FromVenue() && o.Venue == h.name }) {
		return nil, nil
	}
	var rows []int
	for i := range obligations {
		if obligations[i].FromVenue() {
			rows = append(rows, i)
		}
	}
	trades := obligations
	if len(rows) < len(obligations) {
		trades = pick(obligations, rows)
	}
	b, err := h.SignBundle(trades)
	for i, row := range rows {
		obligations[row].Salt = trades[i].Salt
	}
	return api.FromBundle(b), err
}

// A provedRange is the neighbouring answers of one batch that a response has proved together.
type provedRange struct {
	protocol.Subtree
	first  uint32
	leaves []protocol.Hash
	// verdict is what came of verifying the attestation by the roster of this epoch.
	epoch   uint32
	verdict error
}

// proveRanges checks a response that has one path for each attestation, and none in its answers.
// That takes two hashes for each answer, where a path of its own would take thirteen.
func (c *Client) proveRanges(obligations []protocol.Obligation, response *pb.SubmitResponse, attestations []protocol.Attestation) ([]provedRange, error) {
	if len(response.RangePaths) != len(attestations) {
		return nil, errors.New("an attestation lacks its path")
	}
	network := c.Network()
	ranges := make([]provedRange, len(attestations))
	var item []byte
	for i, m := range response.Answers {
		if m.Attestation == nil || uint64(*m.Attestation) >= uint64(len(ranges)) {
			continue
		}
		r, claim := &ranges[*m.Attestation], &attestations[*m.Attestation].Claim
		if len(r.leaves) == 0 {
			r.first = m.Index
		}
		if uint64(m.Index) != uint64(r.first)+uint64(len(r.leaves)) {
			return nil, protocol.ErrBadPath
		}
		if claim.Kind != protocol.Answers || int(claim.Stream) != network.Shard(&obligations[i].Identity) {
			return nil, protocol.ErrWrongClaim
		}
		item = protocol.AppendAnswer(item[:0], &obligations[i], answerIn(m))
		r.leaves = append(r.leaves, protocol.Leaf(item))
	}
	for i := range ranges {
		r, a := &ranges[i], attestations[i]
		path, err := api.ToPath(response.RangePaths[i])
		if err != nil {
			return nil, err
		}
		r.Subtree, err = protocol.TreeHead{Size: uint64(a.Claim.Count), Root: a.Claim.Root}.VerifyRange(int(r.first), r.leaves, path)
		if err != nil {
			return nil, err
		}
		a.Epoch = max(a.Epoch, network.Epoch())
		r.epoch = a.Epoch
		r.verdict = network.VerifyCurrent(a)
	}
	return ranges, nil
}
