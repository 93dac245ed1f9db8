package client

import (
	"context"
	"fmt"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/wire"
	"korvane.example/korvane/protocol"
)

// A NotConcludedError says that an obligation is neither settled nor rejected, or has been forgotten.
type NotConcludedError struct{ State State }

func (e *NotConcludedError) Error() string {
	return fmt.Sprintf("the obligation is %s, so there is nothing to prove", e.State)
}

// A word is what one authority says when it is asked for a conclusion.
type word struct {
	protocol.Conclusion
	state   State
	refusal protocol.Reason
}

// Prove returns a testimony that an obligation of the member's settled, or was rejected.
// [protocol.Network.VerifyTestimony] checks it offline. Before then, and once its trade
// date has been forgotten, the error is a [NotConcludedError].
func (h *Handle) Prove(ctx context.Context, id protocol.Identity) (*protocol.Testimony, error) {
	if reason := h.client.Network().CheckIdentity(&id); reason == protocol.BadID || !carriable(id.Buyer, id.Seller) {
		return nil, &RefusedError{reason}
	}
	shares, quorum := h.client.petition(), protocol.Council.Quorum()
	p := poll[word]{
		client: h.client, group: protocol.Council, shard: new(h.client.Network().Shard(&id)),
		pace: &h.client.readPace, rows: 1, need: quorum, same: equal[word],
		ask: func(ctx context.Context, n *node, _ []int) ([]ballot[word], error) {
			w, err := h.conclusionAt(ctx, n, id, shares)
			return []ballot[word]{{value: w, need: quorum}}, err
		},
	}
	got, err := p.run(ctx)
	switch {
	case err != nil:
		return nil, err
	case got[0].refusal != protocol.OK:
		return nil, &RefusedError{got[0].refusal}
	case got[0].Cycle == 0:
		return nil, &NotConcludedError{got[0].state}
	}
	t := &protocol.Testimony{Conclusion: got[0].Conclusion}
	if t.Attestation, err = shares.attestation(t.Statement()); err != nil {
		return nil, err
	}
	// Five have seen the commit, but the three who answer next may include none but laggards and liars.
	for {
		cycle, err := h.Cycle(ctx, t.Cycle)
		if err != nil {
			return nil, err
		}
		if cycle.State == Committed {
			last := cycle.Attempts[len(cycle.Attempts)-1]
			t.Proposal, t.Certificate = last.Proposal, *last.Certificate
			t.Handovers = h.client.Network().HandoversAfter(0)[:max(t.Attestation.Epoch, t.Certificate.Epoch)]
			return t, h.client.Network().VerifyTestimony(t)
		}
	}
}

func (h *Handle) conclusionAt(ctx context.Context, n *node, id protocol.Identity, shares *petition) (word, error) {
	pass, err := h.pass(n)
	if err != nil {
		return word{}, err
	}
	m, err := n.conclusions.SignConclusion(ctx, &pb.SignConclusionRequest{Pass: pass, Identity: api.FromIdentity(id)})
	if err != nil {
		return word{}, err
	}
	if m.Conclusion == nil {
		return word{state: stateOf(pb.Status_State_name, int32(m.Status.GetState())), refusal: reasonOf(m.Status.GetRefusal())}, nil
	}
	c, malformed := wire.Parse(m.Conclusion, protocol.ReadConclusion)
	signed, err := shares.add(n, m.Attestation)
	if err == nil && (malformed != nil || c.Identity != id || signed != c.Statement()) {
		err = lie("it signed something else")
	}
	return word{Conclusion: c}, err
}
