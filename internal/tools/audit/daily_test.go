package audit_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/storage/archive"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/storage/daily"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/protocol"
)

func init() { story.KeepClosingStates = true }

// isAsTold reports whether the export still has the world's own audit logs, as far as they have come.
func (e export) isAsTold() bool {
	if e.world == nil {
		return false
	}
	for name := range e.world.AuditLogs {
		if data, _ := os.ReadFile(filepath.Join(e.dir, name.File())); !e.world.Wrote(name) || !bytes.Equal(data, file(e.t, e.world, name)) {
			return false
		}
	}
	return true
}

// days returns a copy of the export whose days end with some cycles. Each audit log is cut into parts there.
func (e export) days(lastCycles []uint64, edit ...func(*story.ClosingState)) export {
	w := e.world
	e.dir = e.t.TempDir()
	for name, log := range w.AuditLogs {
		var states []story.ClosingState
		before := uint64(0)
		for _, s := range w.ClosingStates(name) {
			if slices.ContainsFunc(lastCycles, func(last uint64) bool { return before < last && last <= s.Cycle }) {
				for _, change := range edit {
					change(&s)
				}
				states = append(states, s)
			}
			before = s.Cycle
		}
		w.ExportClosingStates(e.dir, states)
		var after auditlog.Head
		for _, s := range append(states, story.ClosingState{Closing: daily.Closing{Head: log.Head()}}) {
			signed := w.AttestIn(0, s.Head.SignedHead(w.Net, name.Group))
			signed.Epoch = w.Net.Epoch()
			part := bytes.NewBuffer(append(auditlog.PartHeader(after), auditlog.Header(w.Net, signed)...))
			must(e.t, log.CopyAfter(part, after.AuditRecords, s.Head.AuditRecords, w.Blob))
			must(e.t, os.WriteFile(filepath.Join(e.dir, daily.PartName(name, after.AuditRecords)), part.Bytes(), 0o600))
			after = s.Head
		}
	}
	return e
}

func (e export) run(prepare ...func(*audit.Audit) error) (*audit.Report, error) {
	network, err := protocol.NewNetwork(e.network.Genesis)
	must(e.t, err)
	a, err := audit.New(network, e.dir)
	if err == nil && e.world.DraftsEveryBook() {
		a.DraftEveryBook()
	}
	for _, step := range prepare {
		if err == nil {
			err = step(a)
		}
	}
	if err != nil {
		return nil, err
	}
	return a.Run(e.t.Context())
}

func (e export) mustPass(prepare ...func(*audit.Audit) error) *audit.Report {
	e.t.Helper()
	report, err := e.run(prepare...)
	if err != nil || !report.Passed {
		e.t.Fatalf("an audit of the same history, with closing states: %v %v", report, err)
	}
	return report
}

func withResults(dir string) func(*audit.Audit) error {
	return func(a *audit.Audit) error { return a.UseResults(dir, auditor) }
}

// auditInSteps ends a day with up to so many cycles, and audits the history once more for each. Every audit goes on from the last
// one's result, and must find what the whole one did. If this fails, the result lacks a book, or a closing state lacks some state.
func (e export) auditInSteps(whole *audit.Report, steps uint64) {
	e.t.Helper()
	var ends []uint64
	for step, cycles := uint64(1), whole.Figures.Commits; step <= min(steps, cycles); step++ {
		ends = append(ends, step*cycles/(min(steps, cycles)+1)+1)
	}
	if len(ends) == 0 {
		return
	}
	ends = slices.Compact(ends)
	results := e.t.TempDir()
	for i := range ends {
		story.Want(e.t, "the figures of an audit that goes on from a result", e.days(ends[:i+1]).mustPass(withResults(results)).Figures, whole.Figures)
	}
	if len(ends) == 1 {
		story.Want(e.t, "the figures of an audit that passes no closing state", e.days(ends).mustPass(withResults(results)).Figures, whole.Figures)
	}
	if whole.Figures.Cycles >= ends[0] {
		story.Want(e.t, "the cycles from a closing state", e.days(ends[:1]).mustPass((*audit.Audit).FromClosingState).Figures.Cycles, whole.Figures.Cycles)
	}
}

func TestAnAuditGoesOnFromAnyCycle(t *testing.T) {
	e := exportOf(t, eventful(t))
	e.auditInSteps(e.mustPass(), 100)
}

func TestAnAuditSaysWhereItBegan(t *testing.T) {
	e, results := exportOf(t, eventful(t)).days([]uint64{2, 4}), t.TempDir()
	says := func(r *audit.Report, words ...string) {
		t.Helper()
		if text := r.String(); slices.ContainsFunc(words, func(w string) bool { return !strings.Contains(text, w) }) {
			t.Errorf("want %q in: %s", words, text)
		}
	}
	says(e.mustPass(withResults(results)), "from the genesis to the end of cycle 5", "10 checked", "result-000001")
	says(e.mustPass(withResults(results)), "went on from the result", "after cycle 4", "0 checked")
	unbooked := t.TempDir()
	says(e.mustPass(withResults(unbooked), (*audit.Audit).FromClosingState), "follows from the closing state of cycle 4", "NOT CHECKED")
	says(e.mustPass(withResults(unbooked)), "went on from the result", "NOT CHECKED")
}

func TestAFalseClosingStateIsFound(t *testing.T) {
	w := eventful(t)
	for name := range w.AuditLogs {
		first := w.ClosingStates(name)[0]
		for words, forge := range map[string]func(*story.ClosingState){
			"not the state":    func(s *story.ClosingState) { s.Snapshot = first.Snapshot },
			"not of this":      func(s *story.ClosingState) { s.Cycle++ },
			"records are not":  func(s *story.ClosingState) { s.Forge = func(a *archive.Archive) { a.Put([]byte("~"), nil) } },
			"records are not ": func(s *story.ClosingState) { s.Forge = func(a *archive.Archive) { a.DropUnindexed() } },
			"records are":      func(s *story.ClosingState) { s.Forge = func(a *archive.Archive) { a.Keep(protocol.Hash{1}) } },
		} {
			report, err := exportOf(t, w).days([]uint64{1, 4}, func(s *story.ClosingState) {
				if s.Name == name && s.Cycle >= 4 {
					forge(s)
				}
			}).run()
			if err != nil || report.Passed || report.Finding.File != name.File() || !strings.Contains(report.Finding.What, words) {
				t.Errorf("want %q of %s, and got %v %v", words, name.File(), report, err)
			}
		}
	}
}

func TestAChangeToAnyFileOfADailyHistoryFails(t *testing.T) {
	e := exportOf(t, eventful(t)).days([]uint64{2, 4})
	paths, _ := filepath.Glob(filepath.Join(e.dir, "reserve*"))
	story.Want(t, "the ledger's files", len(paths), 5)
	for _, path := range paths {
		whole, err := os.ReadFile(path)
		must(t, err)
		for at := 0; at < len(whole); at += 1 + at/64 {
			changed := slices.Clone(whole)
			changed[at] ^= 1
			must(t, os.WriteFile(path, changed, 0o600))
			if report, err := e.run(); err == nil && report.Passed {
				t.Fatalf("byte %d of %s has changed, and the audit passes", at, filepath.Base(path))
			}
		}
		must(t, os.WriteFile(path, whole, 0o600))
	}
	parts, _ := filepath.Glob(filepath.Join(e.dir, "reserve.after-*.tape"))
	must(t, os.Remove(parts[0]))
	if report, err := e.run(); err != nil || report.Passed || !strings.Contains(report.Finding.What, "one is missing") {
		t.Errorf("without a part: %v %v", report, err)
	}
}

func TestAResultIsBelievedOnlyAsItWasLeft(t *testing.T) {
	w := eventful(t)
	shorter := exportOf(t, w).days([]uint64{4})
	w.Deposit("ada", "CASH", 1)
	e, results := exportOf(t, w).days([]uint64{4}), t.TempDir()
	e.mustPass(withResults(results))
	if report, err := shorter.run(withResults(results)); err != nil || report.Passed || !strings.Contains(report.Finding.What, "does not extend") {
		t.Errorf("a history that has lost its end: %v %v", report, err)
	}
	forged := exportOf(t, w).days([]uint64{4}, func(s *story.ClosingState) { s.Forge = func(a *archive.Archive) { a.Put([]byte("~"), nil) } })
	if report, err := forged.run(withResults(results)); err != nil || report.Passed || !strings.Contains(report.Finding.What, "that the last audit checked") {
		t.Errorf("another closing state in the same place: %v %v", report, err)
	}
	path := filepath.Join(results, "result-000001")
	result, err := os.ReadFile(path)
	must(t, err)
	result[len(result)/2] ^= 1
	must(t, os.WriteFile(path, result, 0o600))
	if _, err := e.run(withResults(results)); err == nil || !strings.Contains(err.Error(), "your key has not signed") {
		t.Errorf("a changed result: %v", err)
	}
}
