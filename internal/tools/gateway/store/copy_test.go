package store

import (
	"os"
	"path/filepath"
	"testing"
)

func TestACopyOfAFolderInUseHasAllThatWasCommitted(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, to := filepath.Join(t.TempDir(), "gateway"), t.TempDir()
	must(os.Chmod(to, 0o700))
	s, err := Create(dir)
	must(err)
	defer s.Close()
	set := func(name string) {
		_, err := Update(t.Context(), s, func(tx *Tx) bool {
			tx.run("INSERT INTO settings VALUES (?, zeroblob(20000))", name)
			return true
		})
		must(err)
	}
	set("before")
	must(CopyDatabase(t.Context(), dir, to))
	set("after")
	must(CheckDatabase(to))
	whole, err := os.ReadFile(filepath.Join(to, fileName))
	must(err)

	copied, err := Open(to)
	must(err)
	count, err := View(t.Context(), copied, func(tx *Tx) (count uint64) {
		tx.get("SELECT count(*) FROM settings WHERE name IN ('before', 'after')", nil, &count)
		return count
	})
	must(err)
	if must(copied.Close()); count != 1 {
		t.Errorf("the copy has %d of the two changes", count)
	}
	damaged := t.TempDir()
	clear(whole[len(whole)-3*4096:])
	must(os.WriteFile(filepath.Join(damaged, fileName), whole, 0o600))
	if CheckDatabase(damaged) == nil {
		t.Error("a damaged copy passes its check")
	}
}
