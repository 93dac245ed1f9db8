package council_test

import (
	"testing"

	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/test/knownbug"
)

// A proof stands here for all evidence that rests on its signers alone. Unlike an acknowledgement, it could have been renewed by hand.
func TestKeptEvidenceOutlastsThreeOfItsSigners(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "kept-evidence-expires", `no longer verifies: .*(retired|replaced)`, func(t *testing.T) {
		w := story.New(t)
		w.Deposit("ada", cash, 100)
		w.Deposit("bob", "GILT", 10)
		o := w.Trade("ada", "bob", "GILT", 10, 100)
		w.Settle()
		kept := proofIn(t, w, o, 1)
		replaceSeats(w, 0, 1)
		_, err := w.Net.VerifyOutcome(kept)
		story.Want(t, "the error after two handovers", err, nil)
		replaceSeats(w, 2)
		if _, err := w.Net.VerifyOutcome(kept); err != nil {
			t.Errorf("a true proof no longer verifies: %v", err)
		}
	})
}
