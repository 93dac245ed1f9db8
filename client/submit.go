package client

import (
	"context"
	"errors"
	"slices"
	"time"
	"unicode/utf8"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// An Answer is the council's word on one obligation.
type Answer struct {
	protocol.Answer
	// Answered is false only beside an error, for a row whose fate is not known.
	Answered bool
	// Proof is the verified proof, which is worth keeping. It is nil for a row that
	// is wrong in itself.
	Proof *protocol.Proof
	// Salt is the one with which a venue's trade was sent. Put it in the obligation to verify the proof again.
	Salt protocol.Salt
}

// Saved reports whether the obligation is acknowledged. If not, see Refused, Kept and Forgotten.
func (a Answer) Saved() bool { return a.Answered && a.Reason == protocol.OK }

// Refused reports whether the obligation, as it was sent, had not been saved at a moment
// during the call. See Provisional for whether it still can be.
func (a Answer) Refused() bool { return a.Answered && !a.Saved() && !a.Kept() && !a.Forgotten() }

// Kept reports whether a side or a cancellation request is safely kept, and had to wait for the counterparty's.
// It may have stopped waiting since, or even before the call, because the proof does not say when it was made.
func (a Answer) Kept() bool { return a.Answered && a.Reason.Kept() }

// Provisional reports whether the refusal can end, as a suspension can. Whoever holds the signed obligation,
// be it the counterparty or a Byzantine authority, can then have it saved. So book the trade again only
// under the same identity, under which at most one obligation is ever saved.
func (a Answer) Provisional() bool {
	return a.Refused() && a.Reason.Provisional()
}

// Forgotten reports whether the trade date is no longer remembered. That is no refusal: nothing
// was done now, but the obligation may have settled back then. To book it again may pay it twice.
func (a Answer) Forgotten() bool { return a.Answered && a.Reason == protocol.Forgotten }

// Submit sends any number of obligations that both parties have signed, and returns an answer for
// each. The handle's member need not be a party. Beside an error it still returns the answers that it
// has.
//
// A venue's handle also takes trades that name the venue, and that the parties have not signed. It signs
// those of each call together, in a bundle.
//
// A handle sends its rows in the order in which it was given them, as fast as the authorities take them.
// Small calls of Submit that are made at the same time may share one call to an authority.
func (h *Handle) Submit(ctx context.Context, obligations ...protocol.Obligation) ([]Answer, error) {
	// Calls that we stop waiting for may outlive this one, and must not see the caller's changes.
	s := newSubmission(slices.Clone(obligations))
	network := h.client.Network()
	byShard := make([][]int, network.Shards)
	for i := range s.obligations {
		if o := &s.obligations[i]; carriable(o.Buyer, o.Seller, o.ISIN, o.Venue, o.Side.Reference) && carriableID(o.TradeID) {
			shard := network.Shard(&o.Identity)
			byShard[shard] = append(byShard[shard], i)
		} else {
			reason := network.CheckObligations(s.obligations[i : i+1])[0]
			s.answers[i] = Answer{Answer: protocol.Answer{Reason: reason}, Answered: true}
		}
	}
	err := h.send(ctx, s, byShard)
	h.acknowledged.note(s.answers)
	return s.answers, err
}

// A try is one call of Submit to one authority.
type try struct {
	// onlyIfPrompt has an authority refuse the call if its answers are slow.
	onlyIfPrompt bool
	// queued is set to how long the authority says that the call waited for its turn.
	queued time.Duration
}

// submitTo makes one call.
func (h *Handle) submitTo(ctx context.Context, n *node, obligations []protocol.Obligation, rows []int, t *try) ([]ballot[Answer], error) {
	obligations = pick(obligations, rows) // Each call salts a copy of its own.
	bundle, err := h.bundle(obligations)
	if err != nil {
		return nil, err
	}
	return h.submitSigned(ctx, n, obligations, bundle, t)
}

// submitSigned is submitTo for rows that have all the signatures that they will get.
func (h *Handle) submitSigned(ctx context.Context, n *node, rows []protocol.Obligation, bundle *pb.Bundle, t *try) ([]ballot[Answer], error) {
	authToken, err := h.authToken(n)
	if err != nil {
		return nil, err
	}
	request := &pb.SubmitRequest{Pass: authToken, Obligations: make([]*pb.Obligation, len(rows)), Bundle: bundle, RangePaths: true}
	for i := range rows {
		request.Obligations[i] = api.FromObligation(&rows[i])
	}
	request.OnlyIfPrompt = t.onlyIfPrompt
	request.BacklogRows, request.BacklogMs = h.outbox.backlog()
	response, err := n.clearing.Submit(ctx, request)
	if err != nil {
		return nil, err
	}
	h.client.spread.Store(!response.Trickle)
	t.queued = time.Duration(response.QueuedMs) * time.Millisecond
	if len(response.Answers) != len(rows) {
		return nil, falsify("it has the wrong number of rows")
	}
	attestations := make([]protocol.Attestation, len(response.Attestations))
	for i, b := range response.Attestations {
		attestations[i], err = wire.Parse(b, protocol.ReadAttestation)
		if err != nil {
			return nil, falsify(err)
		}
	}
	var ranges []provedRange
	if len(response.RangePaths) > 0 { // Otherwise each answer must have a path of its own.
		ranges, err = h.client.proveRanges(rows, response, attestations)
		if err != nil {
			return nil, falsify(err)
		}
	}
	ballots := make([]ballot[Answer], len(rows))
	for i, m := range response.Answers {
		ballots[i], err = h.client.checkAnswer(&rows[i], m, attestations, ranges)
		if err != nil {
			return nil, falsify(err)
		}
	}
	return ballots, nil
}

// answerIn returns the answer that a message states, and that its proof must be of.
func answerIn(m *pb.Answer) protocol.Answer {
	a := protocol.Answer{Reason: reasonOf(m.GetRefusal()), Cycle: m.GetCycle(), Differs: protocol.TermSet(m.GetDiffers())}
	if m.GetMatch() != nil {
		a.Match = api.ToMatch(m.Match)
	}
	if m.GetKept() != nil {
		a.Reason = reasonOf(m.Kept)
	}
	if m.GetForgotten() != "" {
		a.Reason = protocol.Forgotten
	}
	return a
}

// checkAnswer verifies one answer. If the response's ranges have been proved, that has been done already.
func (c *Client) checkAnswer(o *protocol.Obligation, m *pb.Answer, attestations []protocol.Attestation, ranges []provedRange) (ballot[Answer], error) {
	a := Answer{Answer: protocol.Answer{Reason: answerIn(m).Reason}, Answered: true}
	switch {
	case passing(a.Reason):
		return ballot[Answer]{putOff: a.Reason}, nil
	case m.Attestation == nil && a.Refused():
		// An honest authority proves the refusals that a shard gives, so a ballot without the proof cannot be the winner.
		return ballot[Answer]{value: a, need: believed(protocol.Council), dated: a.Reason.Dated(), partial: dependsOnLog(a.Reason)}, nil
	case m.Attestation == nil || uint64(*m.Attestation) >= uint64(len(attestations)):
		return ballot[Answer]{}, errors.New("an answer lacks its proof")
	}
	path, err := api.ToPath(m.Path)
	if err != nil {
		return ballot[Answer]{}, err
	}
	a.Answer = answerIn(m)
	a.Salt = o.Salt
	a.Proof = &protocol.Proof{Attestation: attestations[*m.Attestation], Index: m.Index, Path: path}
	// An answer is news, so no retired key may count. It may have been signed just before a handover.
	network, named := c.Network(), a.Proof.Epoch
	a.Proof.Epoch = max(named, network.Epoch())
	if ranges == nil {
		err = network.VerifyAnswer(o, a.Answer, a.Proof)
	} else {
		r := &ranges[*m.Attestation]
		a.Proof.Path = r.Path(int(m.Index))
		a.Proof.Epoch = r.epoch
		err = r.verdict
	}
	if err == protocol.ErrBadShare && named < a.Proof.Epoch {
		return ballot[Answer]{}, nil
	}
	if a.Kept() {
		return ballot[Answer]{value: a, need: 1, fleeting: true}, err
	}
	if !a.Reason.Lasting() {
		// The proof may be a replay from before the obligation was saved. An honest authority
		// puts each call's rows in the log afresh, so three who agree show that it is true now.
		return ballot[Answer]{value: a, need: believed(protocol.Council), fleeting: true}, err
	}
	return ballot[Answer]{value: a, need: 1}, err
}

// dependsOnLog reports whether only a shard can give a refusal, because the row is good in itself.
func dependsOnLog(reason protocol.Reason) bool {
	return reason.Lasting() || reason.Provisional() && !reason.Dated()
}

func reasonOf(m *pb.Refusal) protocol.Reason { return protocol.Reason(m.GetReason()) }

// carriable reports whether the texts can go in a call without spoiling it for
// other rows. No text that fails is a valid name, so its row can be refused here.
func carriable(texts ...string) bool {
	for _, s := range texts {
		if len(s) > protocol.MaxName || !utf8.ValidString(s) {
			return false
		}
	}
	return true
}

// carriableID is carriable for a trade id, for which a pair's id may stand.
func carriableID(tradeID string) bool { return carriable(tradeID) || protocol.IsPairID(tradeID) }
