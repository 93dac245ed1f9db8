package client

import (
	"testing"
	"time"

	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

// The ledger is recovered from before the reader's point, so its new replicas are never ready for that.
func TestAReadDoesNotWaitForAPointThatWasLost(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "reads-wait-for-lost-history", `waits for the lost point`, func(t *testing.T) {
		w := newWorld(t)
		standAt := func(version uint64) {
			for i := range cash.Size() {
				w.fakes[cash.Node(i)].version.Store(version)
			}
		}
		for i := range bonds.Size() {
			w.fakes[bonds.Node(i)].version.Store(5)
		}
		standAt(5)
		var reader Reader
		_, err := w.alice.Positions(w.ctx, Query{Reader: &reader})
		w.must(err)

		standAt(0)
		w.must(w.Network().Learn(w.recoveryOfCashFromNothing()))
		_, err = w.alice.Positions(w.ctx, Query{})
		w.must(err)
		ctx := w.briefly()
		if _, err = w.alice.Positions(AtLeast(ctx, reader.Point()), Query{}); err == nil {
			t.Fatal("the read is answered, as if nothing were lost")
		}
		if deadline, _ := ctx.Deadline(); !time.Now().Before(deadline) {
			t.Errorf("the client knows of the recovery, and waits for the lost point %v until its deadline: %v", reader.Point(), err)
		}
	})
}

// recoveryOfCashFromNothing is a first handover, which gives up all of that ledger's history.
func (w *world) recoveryOfCashFromNothing() protocol.Handover {
	recovery := protocol.Recovery{Group: cash, Signed: protocol.Extent{Height: 9, AuditRecords: 9}, Height: 2 * protocol.RecoveryLeap}
	for i := range cash.Size() {
		recovery.Nodes[i] = w.handover(nil, cash.Node(i), w.serveHeir(cash.Node(i))).Change.Info
	}
	var err error
	recovery.Consent, err = key("cash").Sign(w.Network().RecoveryDigest(recovery))
	w.must(err)
	transition := protocol.Transition{Recovery: &recovery}
	return protocol.Handover{Attestation: w.fakes[0].attest(transition.Claim(1)), Transition: transition}
}
