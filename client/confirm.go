package client

import (
	"context"
	"fmt"

	"korvane.example/korvane/protocol"
)

// A LostHistoryError says that the council has now committed a cycle otherwise than a proof shows, though a quorum signed
// for both. So the network has gone back on what was final. Keep the proof: it is the evidence.
type LostHistoryError struct {
	Cycle uint64
	// Proved is the digest of the proposal in the proof, and Committed that of the one which the council has now.
	Proved, Committed protocol.Hash
	// Doubtful says that the present roster does not vouch for the proof, so that retired keys could have forged it.
	Doubtful bool
}

func (e *LostHistoryError) Error() string {
	s := fmt.Sprintf("the network has lost history: the proof shows that cycle %d was committed as %x, and the council now has it as %x", e.Cycle, e.Proved[:], e.Committed[:])
	if e.Doubtful {
		s += ". Only if you did not fetch the proof yourself may it instead be a forgery by retired keys"
	}
	return s
}

// Confirm holds a kept proof against the running network, and returns what it shows. If all the nodes are restored from
// backups together they cannot tell, and a proof of what they have undone still verifies offline. The error is then
// a [LostHistoryError]. For a proof that never held it is a [FalseProofError].
//
// A proposal names the commit before it, so one proof confirms all earlier cycles as well. Any member can confirm any
// proof, of any age. It waits for the cycle to be committed.
func (h *Handle) Confirm(ctx context.Context, kept *protocol.OutcomeProof) (protocol.ProvenOutcome, error) {
	// The proof goes by its own handovers, which the client must not learn from a history that may be lost, or forged.
	outcome, err := h.client.Network().WithoutHandovers().VerifyOutcome(kept)
	if err != nil {
		return protocol.ProvenOutcome{}, &FalseProofError{Cause: err}
	}
	for i := range kept.Commits {
		commit := &kept.Commits[i]
		digest, err := h.committed(ctx, commit.Proposal.Cycle)
		if err != nil {
			return protocol.ProvenOutcome{}, err
		}
		if lost := h.client.contradiction(commit, digest); lost != nil {
			return protocol.ProvenOutcome{}, lost
		}
	}
	return outcome, nil
}

// contradiction returns nil if a commit is of the proposal with this digest.
func (c *Client) contradiction(commit *protocol.CommitProof, committed protocol.Hash) *LostHistoryError {
	proved := c.Network().ProposalDigest(&commit.Proposal)
	if proved == committed {
		return nil
	}
	return &LostHistoryError{Cycle: commit.Proposal.Cycle, Proved: proved, Committed: committed, Doubtful: c.Network().VerifyCommit(commit) != nil}
}

// committed returns the digest that an honest authority now has for a cycle. One proof is not enough for that,
// since a Byzantine authority may have kept the certificate of a lost history.
func (h *Handle) committed(ctx context.Context, cycle uint64) (protocol.Hash, error) {
	need := believed(protocol.Council)
	p := poll[protocol.Hash]{
		client: h.client, group: protocol.Council, pace: &h.client.readPace, rows: 1, need: need, same: equal[protocol.Hash],
		ask: func(ctx context.Context, n *node, _ []int) ([]ballot[protocol.Hash], error) {
			proof, err := h.commitAt(ctx, n, cycle)
			if err != nil || proof == nil {
				return []ballot[protocol.Hash]{{}}, err
			}
			return []ballot[protocol.Hash]{{value: h.client.Network().ProposalDigest(&proof.Proposal), need: need}}, nil
		},
	}
	got, err := p.run(ctx)
	if err != nil {
		return protocol.Hash{}, err
	}
	return got[0], nil
}
