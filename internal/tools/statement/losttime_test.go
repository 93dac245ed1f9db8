package statement

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/protocol"
)

// recovered is a history in which one ledger has lost the time of cycle 5.
type recovered struct {
	history
	ledger protocol.Group
}

func (r recovered) Finality(ctx context.Context, ledger protocol.Group, first, last uint64) ([]time.Time, error) {
	times, err := r.history.Finality(ctx, ledger, first, last)
	if ledger == r.ledger {
		times[5-first] = time.Time{}
	}
	return times, err
}

func TestAStatementGivesNoTimeThatIsLost(t *testing.T) {
	for _, ledger := range protocol.Ledgers {
		s := writtenIn(t, "EUR", recovered{history: history{1234}, ledger: ledger})
		own := map[protocol.Group]string{protocol.TitleNet: "semt.002.xml", protocol.ReserveLedger: "camt.053.xml"}[ledger]
		for _, pattern := range []string{own, "outcomes.csv", "sese.025/cycle-5/*", "secl.010/*"} {
			paths, _ := filepath.Glob(filepath.Join(s.Dir, pattern))
			text, err := os.ReadFile(paths[0])
			if err != nil || strings.Contains(string(text), "0001-01-01") || strings.Contains(string(text), "T09:05:") {
				t.Errorf("%s has a time for cycle 5, which %s has lost (error: %v):\n%s", pattern, ledger, err, text)
			}
		}
		validate(t, s)
	}
}

func TestALostTimeIsNoSignOfAnEarlyCut(t *testing.T) {
	net, _, start := earlySchedule(t)
	if early, err := cutEarly(t.Context(), appliedAt{}, net, 288, start.AddDate(0, 0, 1)); early || err != nil {
		t.Errorf("early is %v: %v", early, err)
	}
}
