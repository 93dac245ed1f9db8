package client

import (
	"context"
	"fmt"
	"slices"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// A NoOutcomeError says that an obligation is neither settled nor rejected, or has been forgotten.
type NoOutcomeError struct{ State State }

func (e *NoOutcomeError) Error() string {
	return fmt.Sprintf("the obligation is %s, so there is nothing to prove", e.State)
}

// A proofAnswer is what one authority says when it is asked for a proof: the proof, or why there is none.
type proofAnswer struct {
	proof   *protocol.OutcomeProof
	state   State
	refusal protocol.Reason
}

// Prove returns a proof that an obligation of the member's settled, or was rejected.
// [protocol.Network.VerifyOutcome] checks it offline. Before then, and once its trade date has been
// forgotten, the error is a [NoOutcomeError].
//
// Unless the proof is [protocol.OutcomeProof.Permanent], it lasts only until three of its
// signers have been replaced. [Handle.Renew] makes it permanent, at any time after the next handover.
func (h *Handle) Prove(ctx context.Context, id protocol.Identity) (*protocol.OutcomeProof, error) {
	return h.ProvePart(ctx, id, 0)
}

// ProvePart is Prove for one part of a shaped trade, counted from 1. Each part has a proof of its
// own as soon as it has ended, and the whole trade has none. The part 0 stands for an unshaped trade.
func (h *Handle) ProvePart(ctx context.Context, id protocol.Identity, part uint8) (*protocol.OutcomeProof, error) {
	if reason := h.client.Network().CheckIdentity(&id); reason == protocol.BadID || !carriable(id.Buyer, id.Seller, id.Venue) {
		return nil, &RefusedError{Reason: reason}
	}
	p := poll[proofAnswer]{
		client: h.client, group: protocol.Council, pace: &h.client.readPace, rows: 1, need: 1, same: equal[proofAnswer],
		ask: func(ctx context.Context, n *node, _ []int) ([]ballot[proofAnswer], error) {
			b, err := h.proofAt(ctx, n, id, part)
			return []ballot[proofAnswer]{b}, err
		},
	}
	got, err := p.run(ctx)
	switch {
	case err != nil:
		return nil, err
	case got[0].refusal != protocol.OK:
		return nil, &RefusedError{Reason: got[0].refusal}
	case got[0].proof == nil:
		return nil, &NoOutcomeError{State: got[0].state}
	}
	for i := range got[0].proof.Commits {
		sawCommit(ctx, got[0].proof.Commits[i].Proposal.Cycle)
	}
	got[0].proof.Handovers = h.client.Network().HandoversAfter(0)
	return got[0].proof, nil
}

func (h *Handle) proofAt(ctx context.Context, n *node, id protocol.Identity, part uint8) (ballot[proofAnswer], error) {
	authToken, err := h.authToken(n)
	if err != nil {
		return ballot[proofAnswer]{}, err
	}
	m, err := n.proofs.GetOutcomeProof(ctx, &pb.GetOutcomeProofRequest{Pass: authToken, Identity: api.FromIdentity(id), Part: uint32(part)})
	if err != nil {
		return ballot[proofAnswer]{}, err
	}
	if m.Proof == nil {
		none := proofAnswer{state: stateOf(pb.Status_State_name, int32(m.Status.GetState())), refusal: reasonOf(m.Status.GetRefusal())}
		return ballot[proofAnswer]{value: none, need: protocol.Council.Quorum()}, nil
	}
	proof, err := protocol.ParseOutcomeProof(m.Proof)
	if err != nil || len(proof.Handovers) > 0 || proof.Row.Trade().Identity != id || proof.Row.Part != part {
		return ballot[proofAnswer]{}, falsify("the proof is malformed, or of another obligation")
	}
	if slices.ContainsFunc(proof.Commits, h.client.outdated) {
		return ballot[proofAnswer]{}, nil
	}
	if _, err := h.client.Network().VerifyOutcome(proof); err != nil {
		return ballot[proofAnswer]{}, falsify(err)
	}
	return ballot[proofAnswer]{value: proofAnswer{proof: proof}, need: 1}, nil
}

// outdated reports whether a commit is proved by its certificate although a known handover covers it. An honest
// authority gives such a proof until it hears of the handover. The SDK then asks another for the permanent one.
func (c *Client) outdated(p protocol.CommitProof) bool {
	_, _, covered := c.Network().HandoverCovering(p.Proposal.Cycle)
	return covered && !p.Permanent()
}

// Renew returns the same proof with its commits proved afresh, so that it is valid for a reader who knows the present
// roster. The result is permanent if a handover has followed the outcome. Any member can renew any proof, of any age.
// If the proof is still valid and the network contradicts it, the error is a [LostHistoryError].
func (h *Handle) Renew(ctx context.Context, old *protocol.OutcomeProof) (*protocol.OutcomeProof, error) {
	renewed := *old
	renewed.Commits = nil
	for _, commit := range old.Commits {
		fresh, err := h.renewCommit(ctx, commit.Proposal.Cycle, old.Handovers)
		if err != nil {
			return nil, err
		}
		if lost := h.client.contradiction(&commit, h.client.Network().ProposalDigest(&fresh.Proposal)); lost != nil && !lost.Doubtful {
			return nil, lost
		}
		renewed.Commits = append(renewed.Commits, *fresh)
	}
	renewed.Handovers = h.client.Network().HandoversAfter(0)
	if _, err := h.client.Network().VerifyOutcome(&renewed); err != nil {
		return nil, &FalseProofError{Cause: err}
	}
	return &renewed, nil
}

// Anchor is [Handle.Renew] for anybody who holds a proof that a known handover has followed. It needs no key.
// Whatever retired keys have signed, the result holds only if the commits were true ones.
func (c *Client) Anchor(ctx context.Context, old *protocol.OutcomeProof) (*protocol.OutcomeProof, error) {
	anchored := *old
	anchored.Commits = slices.Clone(old.Commits)
	for i, commit := range old.Commits {
		if !c.outdated(commit) {
			continue
		}
		epoch, _, _ := c.Network().HandoverCovering(commit.Proposal.Cycle)
		p := poll[*protocol.CommitProof]{
			client: c, group: protocol.Council, pace: &c.readPace, rows: 1, need: 1, same: equal[*protocol.CommitProof],
			ask: func(ctx context.Context, n *node, _ []int) ([]ballot[*protocol.CommitProof], error) {
				m, err := n.recovery.GetCommitPath(ctx, &pb.GetCommitPathRequest{Cycle: commit.Proposal.Cycle})
				path, _ := wire.Parse(m.GetPath(), protocol.ReadHashes) // One that is malformed leads nowhere.
				fresh := &protocol.CommitProof{Proposal: commit.Proposal, Handover: epoch, Path: path}
				if c.Network().VerifyCommit(fresh) != nil { // The authority lies, or the proof does.
					return []ballot[*protocol.CommitProof]{{need: believed(protocol.Council)}}, err
				}
				return []ballot[*protocol.CommitProof]{{value: fresh, need: 1}}, err
			},
		}
		got, err := p.run(ctx)
		if err != nil {
			return nil, err
		}
		if got[0] == nil {
			return nil, &FalseProofError{Cause: fmt.Errorf("another proposal was committed in cycle %d", commit.Proposal.Cycle)}
		}
		anchored.Commits[i] = *got[0]
	}
	anchored.Handovers = c.Network().HandoversAfter(0)
	return &anchored, nil
}

// renewCommit is ProveCommit for a proof that comes with handovers, of which the client and the authority that answers may not
// have heard. They are learnt only after that answer, so that any which retired keys have forged do not come before the true ones.
func (h *Handle) renewCommit(ctx context.Context, cycle uint64, handovers []protocol.Handover) (*protocol.CommitProof, error) {
	fresh, err := h.ProveCommit(ctx, cycle)
	if err != nil || fresh.Permanent() {
		return fresh, err
	}
	_ = h.client.Network().Learn(handovers...) // The renewed proof has only those that hold.
	if h.client.outdated(*fresh) {
		return h.ProveCommit(ctx, cycle)
	}
	return fresh, nil
}

// A FalseProofError says that a proof does not fit the proposals that were really committed.
type FalseProofError struct{ Cause error }

func (e *FalseProofError) Error() string { return "the proof is false: " + e.Cause.Error() }

// ProveCommit returns the proposal that committed a cycle, with a proof that [protocol.Network.VerifyCommit] accepts.
// It waits for the cycle to be committed.
func (h *Handle) ProveCommit(ctx context.Context, cycle uint64) (*protocol.CommitProof, error) {
	p := poll[*protocol.CommitProof]{
		client: h.client, group: protocol.Council, pace: &h.client.readPace, rows: 1, need: 1, same: equal[*protocol.CommitProof],
		ask: func(ctx context.Context, n *node, _ []int) ([]ballot[*protocol.CommitProof], error) {
			proof, err := h.commitAt(ctx, n, cycle)
			if err != nil || proof == nil {
				return []ballot[*protocol.CommitProof]{{}}, err
			}
			return []ballot[*protocol.CommitProof]{{value: proof, need: 1}}, nil
		},
	}
	got, err := p.run(ctx)
	if err != nil {
		return nil, err
	}
	sawCommit(ctx, cycle)
	return got[0], nil
}

// commitAt returns one authority's proof of a commit, once verified, or nil if that is outdated.
func (h *Handle) commitAt(ctx context.Context, n *node, cycle uint64) (*protocol.CommitProof, error) {
	authToken, err := h.authToken(n)
	if err != nil {
		return nil, err
	}
	m, err := n.proofs.GetCommitProof(ctx, &pb.GetCommitProofRequest{Pass: authToken, Cycle: cycle})
	if err != nil {
		return nil, err
	}
	proof, err := wire.Parse(m.Proof, protocol.ReadCommitProof)
	if err != nil || proof.Proposal.Cycle != cycle {
		return nil, falsify("the proof is malformed, or of another cycle")
	}
	if h.client.outdated(proof) {
		return nil, nil
	}
	if err := h.client.Network().VerifyCommit(&proof); err != nil {
		return nil, falsify(err)
	}
	return &proof, nil
}
