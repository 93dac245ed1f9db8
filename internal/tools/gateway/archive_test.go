package gateway

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/internal/tools/gateway/store"
)

// archiveAll moves everything that is finished, and wants the folder to be left with so many entries.
func (f *fixture) archiveAll(left int) {
	f.Helper()
	f.must(f.sealer.sealAll(f.Context()))
	f.must(f.store.MoveToArchive(f.Context(), f.now().AddDate(100, 0, 0)))
	f.exec(fmt.Sprintf("CREATE TEMP TABLE wanted (count CHECK (count = %d)); INSERT INTO wanted SELECT count(*) FROM entries", left))
}

func TestAnArchivedReferenceNeverActsTwice(t *testing.T) {
	f := start(t, withVenue)
	f.give("open", largePayment, "awaiting_approval")
	f.give("P", largePayment, "awaiting_approval")
	f.ask(Approve, "Decline", `{"reference": "P"}`, 200, "declined")
	f.keep("T", "trade")
	f.give("mandate", everyKind[13], "awaiting_approval")
	f.give("end", `"cancel": {"reference": "mandate"}`)
	f.exec("UPDATE entries SET outcome = 'cancelled' WHERE reference IN ('mandate', 'end')")
	f.give("last", largePayment, "awaiting_approval")
	other := f.otherHost()
	before := f.sameLog(other)
	f.archiveAll(3) // What is open, and the mandate.
	other.archiveAll(3)
	_, first := f.post(procedures+"GetLog", "{}", 200, "Authorization", "Bearer "+f.tokens[Read])
	if events := strings.Count(first, `"number"`); events != strings.Count(before, `"number"`)-1 || !strings.HasPrefix(before, strings.TrimSuffix(first, "]}")) {
		t.Errorf("the log was %s, and now begins %s", before, first)
	}

	repeats := func(f *fixture) {
		f.Helper()
		f.key.asked.Store(0)
		f.give("P", largePayment, "declined")
		f.give("P", smallPayment, "REFERENCE_REUSED")
		f.give("T again", row("trade", "1.00"), "TRADE_REPEATED")
		if asked := f.key.asked.Load(); asked != 0 {
			t.Errorf("repeats have asked for %d signatures", asked)
		}
	}
	repeats(f)
	repeats(f.otherHost()) // A backup has no index.

	// An archived instruction can still change, also at a host that has archived it too.
	f.give("T-end", `"cancel": {"reference": "T"}`, "noted")
	f.archiveAll(4)
	f.recorded("T", cancelled)
	f.must(other.sealer.refresh(t.Context()))
	other.recorded("T", cancelled)
}

func TestNoReferenceIsNewBecauseTheArchiveIsAway(t *testing.T) {
	f := start(t)
	decline := func(reference string) {
		f.give(reference, largePayment, "awaiting_approval")
		f.ask(Approve, "Decline", `{"reference": "`+reference+`"}`, 200, "declined")
	}
	decline("P")
	decline("Q")
	f.archiveAll(1)
	archive, older, later := filepath.Join(f.dir, store.Archive), filepath.Join(t.TempDir(), "older"), filepath.Join(t.TempDir(), "later")
	f.must(os.CopyFS(older, os.DirFS(archive)))
	decline("R")
	f.archiveAll(1)
	f.stop()
	f.must(os.Rename(archive, later))
	for _, wrong := range []string{t.TempDir(), older} {
		f.must(os.Symlink(wrong, archive))
		s, err := store.Open(f.dir)
		f.must(err)
		if _, err := New(t.Context(), f.client, f.firm, s, time.Minute, f.log); err == nil || !strings.Contains(err.Error(), "archive") {
			t.Errorf("with %s for its archive, a gateway that must read that starts: %v", wrong, err)
		}
		f.must(s.Close())
		f.must(os.Remove(archive))
	}
	f.whileStopped(func() { f.must(os.Symlink(later, archive)) })
	f.give("Q", largePayment, "declined")
}
