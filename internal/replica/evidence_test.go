package replica

import (
	"log/slog"
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
)

func evidenceIn(t *testing.T, dir string, net *protocol.Network) *EvidenceFile {
	return must(openEvidence(&Self{Options: Options{
		Config: &config.Node{Network: net, DataDir: dir},
		Log:    slog.New(slog.DiscardHandler),
		Fatal:  func(err error) { t.Error(err) },
	}}))
}

// twoInstructions returns one authority's signatures, in the present epoch, of two instructions with one number.
func twoInstructions(c *cast.Cast, authority int) protocol.Evidence {
	return protocol.Evidence{
		A: c.Attest(cast.Instruction(protocol.TitleNet, 1, protocol.BalanceCheck{}).Claim, authority),
		B: c.Attest(cast.Instruction(protocol.TitleNet, 1, protocol.Certificate{Verdict: protocol.Abort}).Claim, authority),
	}
}

// The node stopped before it had written down the handover of another seat, or that file was damaged. So at its next
// start it cannot verify what was signed in the new epoch until a peer tells it of that handover.
func TestEvidenceOfALaterEpochCountsOnceThatEpochIsKnownAgain(t *testing.T) {
	c, dir := cast.New(), t.TempDir()
	handover := c.Succeed(1)
	evidenceIn(t, dir, c.Net).Report(twoInstructions(c, 3))

	genesis := cast.New().Net
	restarted := evidenceIn(t, dir, genesis)
	if err := genesis.Learn(handover); err != nil {
		t.Fatal(err)
	}
	restarted.recount(1)
	if got := restarted.count(3); got != 1 {
		t.Errorf("after a restart, %d equivocations of authority/3 are reported, want 1", got)
	}
}

// A node that equivocates goes on doing so while it is being replaced.
func TestANewcomerIsNotChargedWithEvidenceThatArrivesDuringItsHandover(t *testing.T) {
	c := cast.New()
	f, evidence := evidenceIn(t, t.TempDir(), c.Net), twoInstructions(c, 3)
	reported := make(chan struct{})

	f.mu.Lock() // This stands for the recount, which the report has to wait for.
	go func() {
		defer close(reported)
		f.Report(evidence)
	}()
	time.Sleep(100 * time.Millisecond)
	c.Succeed(3)
	f.mu.Unlock()

	<-reported
	if got := f.count(3); got != 0 {
		t.Errorf("the new authority/3 is reported for %d equivocations of the old one", got)
	}
}
