package client

import (
	"errors"
	"testing"

	"korvane.example/korvane/api"
	"korvane.example/korvane/protocol"
)

// The authorities have committed the first cycle at the first attempt. A quorum has also signed for a second.
func TestAProofIsHeldAgainstTheRunningNetwork(t *testing.T) {
	w := newWorld(t)
	certified := func(attempt uint32) *protocol.OutcomeProof {
		proof := firstTradeSettled()
		proposal := proof.Commits[0].Proposal
		proposal.Attempt = attempt
		certificate, err := api.ToProof(w.fakes[0].certify(w.Network().ProposalDigest(&proposal), protocol.Commit))
		w.must(err)
		proof.Commits[0] = protocol.CommitProof{Proposal: proposal, Certificate: &certificate}
		return proof
	}
	if outcome, err := w.alice.Confirm(w.ctx, certified(1)); err != nil || outcome.TradeID != "1" {
		t.Errorf("a true proof gives %+v and %v", outcome, err)
	}
	_, confirming := w.alice.Confirm(w.ctx, certified(2))
	_, renewing := w.alice.Renew(w.ctx, certified(2))
	for _, err := range []error{confirming, renewing} {
		if lost, ok := errors.AsType[*LostHistoryError](err); !ok || lost.Cycle != 1 || lost.Doubtful {
			t.Errorf("a proof of what was undone gives %v", err)
		}
	}
	altered := certified(1)
	altered.Row.Obligation.Cash++
	if _, err := w.alice.Confirm(w.ctx, altered); !errors.As(err, new(*FalseProofError)) {
		t.Errorf("a proof with other terms gives %v", err)
	}

	permanent := certified(2)
	permanent.Handovers = []protocol.Handover{w.handoverAfter(permanent, cash.Node(0))}
	permanent.Commits[0] = protocol.CommitProof{Proposal: permanent.Commits[0].Proposal, Handover: 1}
	if _, err := w.alice.Confirm(w.ctx, permanent); !errors.As(err, new(*LostHistoryError)) || w.Network().Epoch() != 0 {
		t.Errorf("a proof whose handover was undone too gives %v, and the client is in epoch %d", err, w.Network().Epoch())
	}
}
