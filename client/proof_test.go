package client

import (
	"context"
	"testing"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/protocol"
)

// fakeProofs proves the commit of the first cycle: by the first handover if its node knows of one, and otherwise by the certificate.
type fakeProofs struct {
	rpc.UnimplementedProofServiceHandler
	node *fake
}

func (f fakeProofs) GetCommitProof(ctx context.Context, r *pb.GetCommitProofRequest) (*pb.GetCommitProofResponse, error) {
	commit := firstTradeSettled().Commits[0]
	if f.node.handovers.Load() == nil {
		certificate, err := api.ToProof(f.node.certify(f.node.network.ProposalDigest(&commit.Proposal), protocol.Commit))
		if err != nil {
			return nil, err
		}
		commit = protocol.CommitProof{Proposal: commit.Proposal, Certificate: &certificate}
	}
	return respond(ctx, f.node, r.Pass, &pb.GetCommitProofResponse{Proof: commit.Append(nil)})
}

// firstTradeSettled proves the only trade of the first cycle, given a first handover that has only that cycle's commit.
func firstTradeSettled() *protocol.OutcomeProof {
	row := protocol.RowProof{Obligation: protocol.Obligation{
		Identity: protocol.Identity{TradeDate: 20270104, Buyer: "alice", Seller: "bob", TradeID: "1"},
		Terms:    protocol.Terms{ISIN: bond, Quantity: 5, Cash: 500},
	}}
	row.Batch.Answers = protocol.TreeOf([][]byte{protocol.AppendAnswer(nil, &row.Obligation, protocol.Answer{Cycle: 1})}).Head()
	row.Batches = headOf(row.Batch.Leaf())
	page := protocol.ExceptionPage{Next: protocol.Position{Cycle: 2}}
	proposal := protocol.Proposal{Cycle: 1, Attempt: 1, Intake: headOf(row.Batches.Leaf()).Root, Outcomes: headOf(protocol.Leaf(page.Append(nil)))}
	return &protocol.OutcomeProof{Row: row, Page: page, Commits: []protocol.CommitProof{{Proposal: proposal, Handover: 1}}}
}

func headOf(leaves ...protocol.Hash) protocol.TreeHead { return protocol.NewTree(leaves).Head() }

// handoverAfter returns a first handover of a seat, which has only the proof's first commit.
func (w *world) handoverAfter(proof *protocol.OutcomeProof, seat protocol.NodeID) protocol.Handover {
	transition := w.handover(nil, seat, "127.0.0.1:1").Transition
	transition.Commits = headOf(protocol.CommitLeaf(w.Network().ProposalDigest(&proof.Commits[0].Proposal)))
	return w.countersigned(protocol.Handover{Attestation: w.fakes[0].attest(transition.Claim(1)), Transition: transition})
}

// The client has not heard of the handover, and the authority that it asks first has not either, or hides it.
func TestRenewingAPermanentProofAgainLeavesItPermanent(t *testing.T) {
	w := newWorld(t)
	for !w.heardLately(council) && w.ctx.Err() == nil {
		w.canvass(w.seats(council), protocol.Authorities, func() {}) // Unlike a probe, it leaves no call under way.
	}
	old := firstTradeSettled()
	old.Handovers = []protocol.Handover{w.handoverAfter(old, cash.Node(0))}
	for _, f := range w.fakes[1:protocol.Authorities] {
		f.handovers.Store(&old.Handovers)
	}
	w.turns[council].Store(protocol.Authorities - 1)
	renewed, err := w.alice.Renew(w.ctx, old)
	if w.must(err); !renewed.Permanent() {
		t.Error("the proof was permanent, and now rests on a certificate")
	}
}

// Five former keys have forged the file's handover. Every authority knows the true one, but none has answered the client's probe in time.
func TestAFalseProofTeachesNoHandoverBeforeAnAuthorityHasAnswered(t *testing.T) {
	w := newWorld(t)
	over := make(chan struct{})
	close(over)
	w.probes.begun[council], w.probes.done[council] = thisMoment(), over
	forged := firstTradeSettled()
	truth := []protocol.Handover{w.handoverAfter(forged, cash.Node(0))}
	for _, f := range w.fakes {
		f.handovers.Store(&truth)
	}
	forged.Handovers = []protocol.Handover{w.handoverAfter(forged, cash.Node(1))}
	renewed, err := w.alice.Renew(w.ctx, forged)
	w.must(err)
	if seat := renewed.Handovers[0].Change.Node; seat != cash.Node(0) {
		t.Errorf("the client believes that %s has changed hands", seat)
	}
}
