package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/protocol"
)

var monday = time.Date(2027, 1, 4, 0, 0, 0, 0, time.UTC)

// trade has a folder seal a day's finished entries in some changes, and returns the last.
func trade(t *testing.T, s *Store, day, changes int) (latest protocol.FolderChange) {
	for change := range changes {
		var err error
		latest, err = s.Propose([]func(*Tx){func(tx *Tx) {
			tx.BeginSealing()
			for i := range 100 {
				e := &Entry{Reference: fmt.Sprint(day, "-", change, "-", i), Body: make([]byte, 100), At: monday.AddDate(0, 0, day), Outcome: "saved"}
				tx.Add(e)
				tx.run("INSERT INTO log VALUES (NULL, ?, 'desk', 'instructed', ?, ?, ?)", e.At, e.Reference, strings.Repeat("x", 100), e.Number)
			}
		}}, func(tx *Tx) bool {
			tx.SetSealed(tx.LatestChange())
			return true
		})
		check(t, err)
	}
	return latest
}

func pages(t *testing.T, s *Store) uint64 {
	count, err := View(t.Context(), s, func(tx *Tx) (count uint64) {
		tx.get("PRAGMA page_count", nil, &count)
		return count
	})
	check(t, err)
	return count
}

func TestAFolderStopsGrowing(t *testing.T) {
	const days, changes = 8, 7
	dir := filepath.Join(t.TempDir(), "g")
	s, err := Create(dir)
	check(t, err)
	s.keptChanges = 3
	s.finder.runSize = 1000
	var sizes []uint64
	var sealed []protocol.FolderChange
	for day := range days {
		sealed = append(sealed, trade(t, s, day, changes))
		check(t, s.MoveToArchive(t.Context(), monday.AddDate(0, 0, day)))
		sizes = append(sizes, pages(t, s))
	}
	if sizes[days-1] > sizes[2]*105/100 {
		t.Errorf("day by day, the database has %d pages", sizes)
	}
	check(t, errors.Join(s.Close(), os.RemoveAll(filepath.Join(dir, "index-0"))))

	s = open(t, dir)
	defer s.Close()
	s.finder.runSize = 1000
	_, err = View(t.Context(), s, func(tx *Tx) bool {
		var lines uint64
		for page := tx.Events(0, 1000); page != nil; page = tx.Events(lines, 1000) {
			for _, line := range page {
				lines++
				if e := tx.Entry(line.Reference); line.Number != lines || e == nil || e.Number != lines {
					t.Fatalf("line %d is %v, and its entry %v: %v", lines, line, e, tx.err)
				}
			}
		}
		if lines != days*changes*100 || !tx.HasChange(sealed[0]) || tx.HasChange(protocol.FolderChange{Number: 1}) {
			t.Errorf("it has %d lines, and knows its first day's change: %t", lines, tx.HasChange(sealed[0]))
		}
		return true
	})
	check(t, err)
}

func TestOnlyOldReferencesNeedTheArchive(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "g")
	s := open(t, dir)
	defer s.Close()
	trade(t, s, 0, 1)
	trade(t, s, 1, 1)
	check(t, s.MoveToArchive(t.Context(), monday.AddDate(0, 0, 1)))
	check(t, errors.Join(s.archive.close(), os.RemoveAll(filepath.Join(dir, Archive))))
	trade(t, s, 2, 1)
	for reference, old := range map[string]bool{"0-0-7": true, "1-0-7": false} {
		if e, err := View(t.Context(), s, func(tx *Tx) *Entry { return tx.Entry(reference) }); (err != nil) != old || (e == nil) != old {
			t.Errorf("%s is %v: %v", reference, e, err)
		}
	}
	if s.MoveToArchive(t.Context(), monday.AddDate(0, 0, 2)) == nil || s.CheckArchive(t.Context()) == nil || CheckDatabase(dir) == nil {
		t.Error("nobody misses the archive")
	}
}

func TestNothingIsArchivedBesideAnEarlierRelease(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "g")
	s := open(t, dir)
	defer s.Close()
	check(t, os.Mkdir(filepath.Join(dir, "index-0"), 0o700))
	earlier, err := disk.Lock(filepath.Join(dir, "index-0"))
	check(t, err)
	trade(t, s, 0, 1)
	for _, want := range []uint64{0, 99} {
		check(t, s.MoveToArchive(t.Context(), monday.AddDate(0, 0, 1)))
		if got, _ := View(t.Context(), s, (*Tx).archived); got.entries != want {
			t.Errorf("%d entries are archived, and not %d", got.entries, want)
		}
		_ = earlier.Close() // The second time it is closed already.
	}
}
