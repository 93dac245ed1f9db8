package client

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// The states of a cycle.
const (
	Open      State = "open"     // its cut-off is not yet in the log
	Settling  State = "settling" // closed, with no commit yet
	Committed State = "committed"
)

// A Cycle describes one cycle.
type Cycle struct {
	Number uint64
	State  State
	// Cutoff may still change for a cycle after the open one, if an amendment changes the length of cycles.
	Cutoff   time.Time
	Attempts []Attempt
	// Once it is committed, these count the obligations that it settled, carried on and rejected.
	Settled, Carried, Rejected uint64
	// Waiting counts those that it put by for their settlement dates.
	Waiting uint64
	// Late says that it ran behind the schedule, and so does not count among the tries of the obligations that it spared.
	Late bool
	// Disturbed says that it was late, or that the service was away in it. It is false before version 3.
	Disturbed bool
	// Netting is set once it is committed.
	Netting Netting
}

// Netting says what netting a cycle cost, over all its attempts, and what it achieved.
type Netting struct {
	// Steps never passes Budget.
	Steps  uint64 `json:"steps"`
	Budget uint64 `json:"budget"`
	// Bound says that some members' obligations spent their whole share of the budget.
	Bound bool `json:"bound"`
	// Excluded counts those members' obligations that were excluded though they would have fitted.
	Excluded uint64 `json:"left_out"`
	// FellBack says that netting worked around a bug of its own. Every outcome and reason is true, but less may have settled than could have.
	FellBack bool `json:"fell_back,omitempty"`
	// ValueSettled is the cash that the cycle settled, in ten-thousandths of the cash of all the obligations that it tried.
	// Once the network is on protocol version 4, only operators are told that, and this is zero.
	ValueSettled uint32 `json:"value_settled_bp,omitzero"`
	// ValueBound is on the same scale. No choice of whole obligations that members' funds cover settles more. Nodes give 10,000, since a tighter bound could tell what a member holds.
	ValueBound uint32 `json:"value_bound_bp"`
}

// An Attempt is one proposal to settle a cycle. Its number and its count of legs are in the Proposal.
type Attempt struct {
	protocol.Proposal
	Digest protocol.Hash
	// Verdict is zero while undecided.
	Verdict protocol.Verdict
	// Cause says why it was aborted: "shortfall", "deposit", "deadline", "late", "outage" or "mandate".
	Cause string
	// Certificate is the verified proof of the verdict, and is there whenever a verdict is.
	Certificate *protocol.Proof
}

// Cycle describes a cycle as three authorities do. An answer may lag.
func (h *Handle) Cycle(ctx context.Context, number uint64) (Cycle, error) {
	p := poll[Cycle]{
		client: h.client, group: protocol.Council, pace: &h.client.readPace, rows: 1,
		need: believed(protocol.Council), same: sameCycle,
		ask: func(ctx context.Context, n *node, _ []int) ([]ballot[Cycle], error) {
			authToken, err := h.authToken(n)
			if err != nil {
				return nil, err
			}
			response, err := n.clearing.GetCycle(ctx, &pb.GetCycleRequest{Pass: authToken, Cycle: number})
			if err != nil {
				return nil, err
			}
			b, err := h.client.checkCycle(number, response)
			if err != nil {
				return nil, falsify(err)
			}
			return []ballot[Cycle]{b}, nil
		},
	}
	got, err := p.run(ctx)
	return got[0], err
}

func (c *Client) checkCycle(number uint64, m *pb.GetCycleResponse) (ballot[Cycle], error) {
	b := ballot[Cycle]{need: believed(protocol.Council), value: Cycle{
		Number: number, State: stateOf(pb.GetCycleResponse_State_name, int32(m.State)), Cutoff: time.UnixMilli(m.CutoffMs),
		Settled: m.Settled, Carried: m.Carried, Rejected: m.Rejected, Waiting: m.Waiting, Late: m.Late, Disturbed: m.Disturbed,
		Netting: Netting{
			Steps: m.Netting.GetSteps(), Budget: m.Netting.GetBudget(), Bound: m.Netting.GetBound(), Excluded: m.Netting.GetLeftOut(),
			ValueSettled: m.Netting.GetValueSettledBp(), ValueBound: m.Netting.GetValueBoundBp(), FellBack: m.Netting.GetFellBack(),
		},
	}}
	for i, am := range m.Attempts {
		proposal, err := wire.Parse(am.Proposal, protocol.ReadProposal)
		if err != nil {
			return b, err
		}
		a := Attempt{Proposal: proposal, Digest: c.Network().ProposalDigest(&proposal), Cause: am.Cause}
		if proposal.Cycle != number || int(proposal.Attempt) != i+1 || !bytes.Equal(am.Digest, a.Digest[:]) {
			return b, errors.New("a proposal does not match its cycle, place or digest")
		}
		a.Verdict, a.Certificate, err = c.checkVerdict(a.Digest, am.Verdict, am.Certificate)
		if err != nil {
			return b, err
		}
		b.partial = b.partial || a.Verdict != 0 && a.Certificate == nil
		b.value.Attempts = append(b.value.Attempts, a)
	}
	return b, nil
}

// checkVerdict converts a verdict, and verifies its certificate if there is one.
func (c *Client) checkVerdict(digest protocol.Hash, v pb.Verdict, m *pb.Proof) (protocol.Verdict, *protocol.Proof, error) {
	verdict := verdictOf(v)
	if m == nil {
		return verdict, nil, nil
	}
	proof, err := api.ToProof(m)
	if err == nil {
		err = c.Network().VerifyCertificate(protocol.Certificate{Digest: digest, Verdict: verdict}, &proof)
	}
	return verdict, &proof, err
}

func verdictOf(v pb.Verdict) protocol.Verdict {
	switch v {
	case pb.Verdict_VERDICT_COMMIT:
		return protocol.Commit
	case pb.Verdict_VERDICT_ABORT:
		return protocol.Abort
	}
	return 0
}

// sameCycle ignores the proofs, since other signers do not make another certificate.
func sameCycle(a, b Cycle) bool {
	return a.State == b.State && a.Cutoff.Equal(b.Cutoff) && a.Settled == b.Settled && a.Carried == b.Carried && a.Rejected == b.Rejected && a.Waiting == b.Waiting &&
		a.Late == b.Late && a.Disturbed == b.Disturbed && a.Netting == b.Netting && slices.EqualFunc(a.Attempts, b.Attempts, func(a, b Attempt) bool {
		return a.Digest == b.Digest && a.Verdict == b.Verdict && a.Cause == b.Cause
	})
}
