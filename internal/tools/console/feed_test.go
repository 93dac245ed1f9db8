package console

import (
	"testing"

	"korvane.example/korvane/internal/tools/status"
)

// While too few authorities sign, a report's last committed cycle may be one liar's word.
func TestNoOtherAuthorityCanMoveTheTimelineIntoTheFuture(t *testing.T) {
	v := view{first: 1, report: status.Report{
		Committed: 1 << 40,
		Council:   &status.Council{Source: "authority/0"},
		Groups:    []status.Group{{Nodes: []status.Node{{Name: "authority/0", Settled: 1000}, {Name: "authority/1", Settled: 1 << 40}}}},
	}}
	v.advance()
	if want := uint64(1000 - Shown + 1); v.first != want {
		t.Errorf("the timeline begins with cycle %d, and not %d", v.first, want)
	}
}

func TestTheTimelineHasTheLatestCyclesWhileTooFewAuthoritiesSign(t *testing.T) {
	v := view{first: 1, report: status.Report{
		LeastCommitted: 1000,
		Council:        &status.Council{Source: "authority/0"},
		Groups:         []status.Group{{Nodes: []status.Node{{Name: "authority/0", Settled: 1000}}}},
	}}
	v.advance()
	if want := uint64(1000 - Shown + 1); v.first != want {
		t.Errorf("the timeline begins with cycle %d, and not %d", v.first, want)
	}
}
