package recovery

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/storage/archive"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/storage/daily"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

func init() { story.KeepClosingStates = true }

// closeDays exports the closing states of the cycles up to one.
func (s scene) closeDays(last uint64, edit func(*story.ClosingState)) {
	for name := range s.AuditLogs {
		states := slices.DeleteFunc(s.ClosingStates(name), func(c story.ClosingState) bool { return c.Cycle > last })
		for i := range states {
			edit(&states[i])
		}
		s.ExportClosingStates(s.dir, states)
	}
}

// auditInto audits the folder once more, with some results.
func (s scene) auditInto(results Results) Results {
	if results.Dir == "" {
		results = Results{Dir: s.t.TempDir(), Key: edsig.NewKey([32]byte{7})}
	}
	a, err := audit.New(s.Net.Original(), s.dir)
	must(s.t, err)
	must(s.t, a.UseResults(results.Dir, results.Key))
	report, err := a.Run(s.t.Context())
	if must(s.t, err); !report.Passed {
		s.t.Fatal(report)
	}
	return results
}

func (s scene) draftFrom(results Results, lost protocol.Group) *Plan {
	q := Request{Network: s.Net, History: s.dir, Results: results, Lapses: s.Net.Cutoff(s.Council.Closed()).Add(time.Hour)}
	for i := range lost.Size() {
		q.Seats = append(q.Seats, s.Successor(lost.Node(i)))
	}
	plan, err := Draft(s.t.Context(), q)
	must(s.t, err)
	return plan
}

func twoDays(t *testing.T) (scene, Results) {
	s := newScene(t)
	for range 2 {
		s.Trade("ada", "bob", "GILT", 1, 10)
		s.Settle()
	}
	s.export(protocol.Groups[:]...)
	s.closeDays(2, func(*story.ClosingState) {})
	return s, s.auditInto(Results{})
}

func TestAPlanFromAClosingStateIsTheOneFromTheGenesis(t *testing.T) {
	s, results := twoDays(t)
	s.Deposit("ada", "CASH", 500) // This is lost, and so is the cycle that spends it.
	s.Trade("ada", "bob", "GILT", 1, 400)
	s.Settle()
	s.missCash()
	plan, whole := s.draftFrom(results, cash), s.draftFrom(Results{}, cash)
	if plan.Recovery().From == "" || len(plan.exchanges) >= len(whole.exchanges) || plan.Recovery().Funded == 0 {
		t.Fatalf("it begins at %x, with %d of %d receipts", plan.Recovery().From, len(plan.exchanges), len(whole.exchanges))
	}
	same := *plan.Recovery()
	same.From = ""
	same.Nodes = whole.Recovery().Nodes
	story.Want(t, "the rest of the recovery", same, *whole.Recovery())
	must(t, plan.Rehearse(t.Context(), s.Net, s.dir, slog.New(slog.DiscardHandler)))
	must(t, plan.Check(t.Context(), s.Net, s.dir, nil, nil, results))
	must(t, plan.Check(t.Context(), s.Net, s.dir, nil, nil)) // This signer checks the closing state from the genesis.

	must(t, os.Remove(filepath.Join(s.dir, auditlog.Council.File())))
	must(t, plan.Check(t.Context(), s.Net, s.dir, nil, nil, results))
	plan.exchanges = plan.exchanges[1:]
	wantError(t, plan.Check(t.Context(), s.Net, s.dir, nil, nil, results), "the ledger has not signed it")
}

// Whoever has stolen the ledger's keys signs a closing state that lacks the used ids, and a planner names it.
func TestNobodySignsForAClosingStateThatItHasNotChecked(t *testing.T) {
	s, results := twoDays(t)
	s.missCash()
	plan := s.draftFrom(results, cash)
	s.closeDays(2, func(c *story.ClosingState) {
		if c.Name.Group == cash {
			c.Forge = (*archive.Archive).DropUnindexed
		}
	})
	wantError(t, plan.Rehearse(t.Context(), s.Net, s.dir, slog.New(slog.DiscardHandler)), "lacks the closing state")

	folder, err := daily.List(s.dir)
	must(t, err)
	files := folder.Log(auditlog.Ledger(cash)).Closings
	forged, err := files[len(files)-1].Signed(s.Net)
	must(t, err)
	digest := forged.Digest()
	plan.Recovery().From = string(digest[:])
	for _, alone := range []bool{false, true} {
		if alone {
			must(t, os.Remove(filepath.Join(s.dir, auditlog.Council.File())))
		}
		wantError(t, plan.Check(t.Context(), s.Net, s.dir, nil, nil, results), "not the closing state that the last audit checked")
		wantError(t, plan.Check(t.Context(), s.Net, s.dir, nil, nil), "its records are not those")
	}
	s.export(protocol.Council)
	s.closeDays(2, func(*story.ClosingState) {})
	wantError(t, plan.Check(t.Context(), s.Net, s.dir, nil, nil, results), "no audit of yours has checked")
}

// The ledger is lost just before it takes the commit with which the council closes a day.
func TestAPlanGoesBackToAResultFromBeforeWhatTheLostGroupLacks(t *testing.T) {
	s, results := twoDays(t)
	s.Trade("ada", "bob", "GILT", 1, 10)
	s.Cut()
	for s.Council.Settled() < 3 {
		s.Exchange()
	}
	s.export(protocol.Groups[:]...)
	s.closeDays(3, func(*story.ClosingState) {})
	s.auditInto(results)
	s.missCash()
	plan := s.draftFrom(results, cash)
	story.Want(t, "that the ledger lacks an instruction", s.Ledgers[cash].Settled(), uint64(2))
	story.Want(t, "that it begins at a closing state", plan.Recovery().From != "", true)
	must(t, plan.Check(t.Context(), s.Net, s.dir, nil, nil, results))
}
