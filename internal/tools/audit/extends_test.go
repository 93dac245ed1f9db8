package audit_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/protocol"
)

// extending audits the export with another as the earlier one.
func (e export) extending(earlier export) (*audit.Report, error) {
	network, err := protocol.NewNetwork(e.network.Genesis)
	must(e.t, err)
	a, err := audit.New(network, e.dir)
	must(e.t, err)
	if err := a.Extends(earlier.dir); err != nil {
		return nil, err
	}
	return a.Run(e.t.Context())
}

// Each history is sound by itself.
func TestAnExportMustBeginWithTheWholeOfAnEarlierOne(t *testing.T) {
	history := func(successor int, quantities ...uint64) export {
		w := small(t)
		for _, quantity := range quantities {
			w.Trade("ada", "bob", "GILT", quantity, 10)
			w.Settle()
		}
		if successor > 0 {
			w.Enact(w.Successor(protocol.Council.Node(successor)))
			w.Run()
			w.HandOver()
		}
		return exportOf(t, w)
	}
	empty := exportOf(t, story.New(t, func(g *protocol.Genesis) { g.Shards, g.CarryCycles = 2, 1 }))
	for name, c := range map[string]struct {
		earlier, later export
		says           string
	}{
		"the same":         {history(0, 1), history(0, 1), "It extends the export"},
		"a longer one":     {history(0, 1), history(5, 1, 2), "It extends the export"},
		"an empty one":     {empty, history(0, 1), "It extends the export"},
		"a shorter one":    {history(0, 1, 2), history(0, 1), "this has fewer"},
		"nothing at all":   {history(0), empty, "this has fewer"},
		"a fork":           {history(0, 1), history(0, 2, 2, 2), "begins with others"},
		"another handover": {history(5), history(6), "begins with others"},
	} {
		r, err := c.later.extending(c.earlier)
		must(t, err)
		if r.Passed != strings.HasPrefix(c.says, "It extends") || !strings.Contains(r.String(), c.says) {
			t.Errorf("%s: %s", name, r)
		}
	}
}

func TestAnAuditSaysWhatItCouldNotCompare(t *testing.T) {
	later, earlier := exportOf(t, small(t)), exportOf(t, small(t))
	must(t, os.Remove(filepath.Join(earlier.dir, auditlog.Council.File())))
	r, err := later.extending(earlier)
	must(t, err)
	if !r.Passed || !strings.Contains(r.String(), "not there to compare: council.tape.") {
		t.Errorf("without the council's part: %s", r)
	}
	for name, earlier := range map[string]export{"an empty folder": {dir: t.TempDir()}, "another network's export": exportOf(t, story.New(t))} {
		if r, err := later.extending(earlier); err == nil {
			t.Errorf("%s is taken for an earlier export: %s", name, r)
		}
	}
}
