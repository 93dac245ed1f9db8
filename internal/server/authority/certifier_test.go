package authority

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"korvane.example/korvane/protocol"
)

// A countingAttester has the signatures of instruction 1, and counts the others that it would have had signed again.
type countingAttester struct{ signings atomic.Int64 }

func (a *countingAttester) Attested(slot protocol.Slot) bool { return slot.Number == 1 }

func (a *countingAttester) Prove(_ context.Context, slot protocol.Slot, _ []byte) (protocol.Proof, error) {
	if !a.Attested(slot) {
		a.signings.Add(1)
	}
	return protocol.Proof{}, nil
}

func TestOneReaderCanHaveOnlySoManyInstructionsSignedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		attester := new(countingAttester)
		s := &certifier{attester: attester}
		proved := func(caller string, instruction uint64) bool {
			return s.prove(t.Context(), caller, protocol.Slot{Kind: protocol.Instruction, Number: instruction}, protocol.Certificate{Verdict: protocol.Commit}) != nil
		}
		const seconds = 10
		end := time.Now().Add(seconds * time.Second)
		var readers sync.WaitGroup
		for range 50 {
			readers.Go(func() {
				for time.Now().Before(end) {
					proved("mallory", 2)
					time.Sleep(100 * time.Millisecond)
				}
			})
		}
		time.Sleep(time.Until(end))
		const most = 1024 + 200*seconds
		if got := attester.signings.Load(); got > most || got < most-200 {
			t.Errorf("in %d s Mallory had %d instructions signed again, want nearly %d", seconds, got, most)
		}
		if !proved("ada", 2) || !proved("mallory", 1) || time.Now().After(end) {
			t.Error("Mallory's flood held up another reader, or a certificate that needs no new signatures")
		}
		readers.Wait()
	})
}
