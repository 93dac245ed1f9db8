package store

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// copyFiles puts some of a folder's files in another, over those that it has.
func copyFiles(t *testing.T, to, from string, names ...string) {
	check(t, os.MkdirAll(to, 0o700))
	for _, name := range names {
		data, err := os.ReadFile(filepath.Join(from, name))
		check(t, err)
		check(t, os.WriteFile(filepath.Join(to, name), data, 0o600))
	}
}

func TestABackupThatIsCopiedOverACrashIsNotDamaged(t *testing.T) {
	whole := []string{fileName, fileName + "-wal", openingsFile}
	for name, files := range map[string][]string{"the whole folder": whole, "the database alone, as an earlier release left it": {fileName}} {
		t.Run(name, func(t *testing.T) {
			live, backup, crashed := filepath.Join(t.TempDir(), "live"), filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "crashed")
			run := func(prefix string, meanwhile func()) {
				s := open(t, live)
				add(t, s, prefix)
				meanwhile()
				check(t, s.Close())
			}
			run("old", func() {})
			copyFiles(t, backup, live, files...)
			run("new", func() {})
			run("last", func() { copyFiles(t, crashed, live, whole...) })
			copyFiles(t, crashed, backup, files...)

			s, err := Open(crashed)
			if len(files) == 1 {
				if err == nil || !strings.Contains(err.Error(), fileName+"-wal") {
					t.Fatalf("it opens with the error %v", err)
				}
				check(t, os.Remove(filepath.Join(crashed, fileName+"-wal")))
				s, err = Open(crashed)
			}
			check(t, err)
			defer s.Close()
			if old, later := add(t, s, "old"), add(t, s, "last"); old != 0 || later != 50 {
				t.Errorf("it lacks %d of the backup's references, and %d of the crash's", old, later)
			}
		})
	}
}

// SQLite's own backup is one file. The log of a later crash has only some of what has changed since, and that may include the latest seal.
func TestABackupFromBeforeACheckpointIsNotOpenedBesideALaterLog(t *testing.T) {
	live, backup, crashed := filepath.Join(t.TempDir(), "live"), filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "crashed")
	s := open(t, live)
	defer s.Close()
	copyFiles(t, backup, live, fileName)
	for _, size := range []int{5 << 20, 1, 2} { // The first brings a checkpoint, and the others begin the next log.
		_, err := Update(t.Context(), s, func(tx *Tx) bool {
			tx.run("REPLACE INTO settings VALUES (?, ?)", fmt.Sprint("filler", size), make([]byte, size))
			return true
		})
		check(t, err)
	}
	copyFiles(t, crashed, live, fileName, fileName+"-wal", openingsFile)
	whole, err := Open(crashed)
	check(t, err)
	check(t, whole.Close())

	copyFiles(t, crashed, live, fileName+"-wal", openingsFile)
	copyFiles(t, crashed, backup, fileName)
	if _, err := Open(crashed); err == nil || !strings.Contains(err.Error(), fileName+"-wal") {
		t.Fatalf("it opens with the error %v", err)
	}
}
