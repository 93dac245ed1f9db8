package quorum

import (
	"slices"
	"testing"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

var (
	commit = cast.Instruction(protocol.TitleNet, 1, protocol.Certificate{Verdict: protocol.Commit}).Claim
	abort  = cast.Instruction(protocol.TitleNet, 1, protocol.Certificate{Verdict: protocol.Abort}).Claim
)

// A count is a tally with a note of what it has reported.
type count struct {
	Tally
	cast        *cast.Cast
	completed   int
	equivocated []protocol.NodeID
}

func (c *count) hear(s protocol.Claim, signers ...int) {
	for _, share := range c.cast.Attest(s, signers...).Shares {
		completed, evidence := c.Add(s, share)
		if completed {
			c.completed++
		}
		for _, e := range evidence {
			c.equivocated = append(c.equivocated, c.cast.Net.Equivocators(e)...)
		}
	}
}

func TestAQuorumAttestsOnce(t *testing.T) {
	c := count{cast: cast.New()}
	if c.hear(commit, 6, 0, 4, 2); c.completed != 0 || c.Needs(commit, 6) || !c.Needs(commit, 1) {
		t.Fatal("four shares are miscounted")
	}
	c.hear(commit, 1, 3, 5)
	if a, _ := c.Attested(commit); c.completed != 1 || c.cast.Net.Verify(a) != nil {
		t.Fatalf("completed %d times, with %+v", c.completed, a)
	}
}

func TestDuplicateSigners(t *testing.T) {
	c := count{cast: cast.New()}
	if c.hear(commit, 0, 1, 2, 3, 3, 3, 0); c.completed != 0 || len(c.equivocated) != 0 {
		t.Fatal("a repeated share counted, or was taken for an equivocation")
	}
}

func TestTwoByzantineNodesNeitherSplitNorStall(t *testing.T) {
	c := count{cast: cast.New()}
	c.hear(abort, 0)
	c.hear(commit, 2, 3, 4, 5, 6)
	c.hear(abort, 1)
	if a, _ := c.Attested(abort); a.Claim != commit || c.completed != 1 {
		t.Fatalf("attested %+v", a.Claim)
	}
	if !slices.Equal(c.equivocated, []protocol.NodeID{0, 1}) {
		t.Fatalf("incriminated %v", c.equivocated)
	}
}

func TestWhoeverSignsBothIsAProvenEquivocator(t *testing.T) {
	c := count{cast: cast.New()}
	c.hear(abort, 3)
	if !c.Needs(commit, 3) {
		t.Fatal("a contradiction is not thought worth verifying")
	}
	if c.hear(commit, 3); !slices.Equal(c.equivocated, []protocol.NodeID{3}) || !c.Said(abort, 3) || c.Said(commit, 3) {
		t.Fatalf("incriminated %v", c.equivocated)
	}
}

func TestTwoDeadlinesAreNoContradiction(t *testing.T) {
	c := count{cast: cast.New()}
	c.hear(cast.Deadline(protocol.Hash{1}).Claim)
	if c.hear(cast.Deadline(protocol.Hash{2}).Claim); c.completed != 2 || len(c.equivocated) != 0 {
		t.Fatalf("completed %d and incriminated %v", c.completed, c.equivocated)
	}
}

func TestAFloodPushesOutOnlyItsOwnShares(t *testing.T) {
	c := count{cast: cast.New()}
	c.hear(commit, 0, 1, 2, 3)
	for cycle := range uint64(3 * perSigner) {
		c.Add(cast.Cut(cycle).Claim, protocol.SignatureShare{Signer: 0})
	}
	if len(c.boxes) > perSigner+1 || c.Heard(commit.Slot, 0) {
		t.Fatalf("%d questions are kept", len(c.boxes))
	}
	if c.hear(commit, 4, 5); c.completed != 1 {
		t.Fatal("honest shares were lost")
	}
}

func TestARetiredKeyIsCountedNoLonger(t *testing.T) {
	c, cut := count{cast: cast.New()}, cast.Cut(1).Claim
	c.hear(commit, 0, 1, 2, 3, 4)
	c.hear(cut, 1, 2, 3, 4, 5)
	c.Succeed(c.cast.Succeed(0).Change.Node)
	if _, ok := c.Attested(commit); ok || !c.Needs(commit, 0) || c.Needs(commit, 1) {
		t.Fatal("the retired share still counts, or took others with it")
	}
	c.hear(commit, 0)
	for _, s := range []protocol.Claim{commit, cut} {
		if a, _ := c.Attested(s); a.Epoch != 1 || c.cast.Net.Verify(a) != nil {
			t.Errorf("%s is attested as %+v", s.Slot, a)
		}
	}
}
