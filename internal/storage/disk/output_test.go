package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

// filling returns a fill that writes the same text in some files.
func filling(text string, names ...string) func(string) error {
	return func(staging string) (err error) {
		for _, name := range names {
			path := filepath.Join(staging, name)
			err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(text), 0o600))
		}
		return err
	}
}

func textsOf(dir string, names ...string) (texts string) {
	for _, name := range names {
		data, _ := os.ReadFile(filepath.Join(dir, name))
		texts += string(data) + ";"
	}
	return texts
}

func watchSyncs(t *testing.T, watch func(path string) error) {
	var mu sync.Mutex
	t.Cleanup(func() { syncPath = SyncDir })
	syncPath = func(path string) error {
		mu.Lock()
		defer mu.Unlock()
		return watch(path)
	}
}

func TestAFolderIsSyncedBeforeItHasItsNameAndItsNameAfterwards(t *testing.T) {
	parent := t.TempDir()
	dir := filepath.Join(parent, "statement")
	var before, after []string
	watchSyncs(t, func(path string) error {
		if _, err := os.Stat(dir); err == nil {
			after = append(after, path)
		} else {
			before = append(before, filepath.Base(path))
		}
		return nil
	})
	if err := WriteFolder(dir, filling("x", "a", "inner/b")); err != nil {
		t.Fatal(err)
	}
	slices.Sort(before)
	if len(before) != 4 || !slices.Equal(before[1:], []string{"a", "b", "inner"}) || !slices.Equal(after, []string{parent}) {
		t.Errorf("synced %q before the folder had its name, and %q afterwards", before, after)
	}
	if WriteFolder(dir, filling("y", "a")) == nil || textsOf(dir, "a") != "x;" {
		t.Error("a folder was replaced")
	}
}

func TestFilesAreReplacedTogetherWhicheverSyncFails(t *testing.T) {
	for failing, done := 0, false; !done; failing++ {
		dir, syncs := t.TempDir(), 0
		if err := filling("old", "a", "b", "other")(dir); err != nil {
			t.Fatal(err)
		}
		watchSyncs(t, func(string) error {
			syncs++
			if syncs == failing+1 {
				return unix.EIO
			}
			return nil
		})
		done = ReplaceFiles(dir, filling("new", "a", "b")) == nil
		if done && syncs > failing {
			t.Fatalf("sync %d failed, and the files are reported as written", failing)
		}
		syncPath = SyncDir
		err := FinishReplacing(dir)
		if got := textsOf(dir, "a", "b", "other"); err != nil || got != "new;new;old;" && (done || got != "old;old;old;") {
			t.Errorf("when sync %d fails, the folder has %s (%v)", failing, got, err)
		}
	}
}

func TestAReplacementThatWasStoppedHalfWayIsFinishedByItsReader(t *testing.T) {
	dir := t.TempDir()
	if err := errors.Join(filling("old", "b")(dir), filling("new", "a", replacingFolder+"/b")(dir), FinishReplacing(dir)); err != nil {
		t.Fatal(err)
	}
	if got := textsOf(dir, "a", "b"); got != "new;new;" {
		t.Errorf("the folder has %s", got)
	}
}

func TestAddedFilesReplaceNoneAndAFailureAddsNone(t *testing.T) {
	dir := t.TempDir()
	failing := func(staging string) error { return errors.Join(filling("half", "a")(staging), unix.ENOSPC) }
	if AddFiles(dir, []string{"a", "b"}, failing) == nil || AddFiles(dir, []string{"a", "b"}, filling("old", "a", "b")) != nil {
		t.Fatal("a failure is not reported, or stands in the way of the next try")
	}
	if AddFiles(dir, []string{"b", "c"}, filling("new", "b", "c")) == nil || ReplaceFiles(dir, failing) == nil {
		t.Error("a failure is not reported")
	}
	if entries, _ := os.ReadDir(dir); len(entries) != 2 || textsOf(dir, "a", "b") != "old;old;" {
		t.Errorf("the folder has %v, with %s", entries, textsOf(dir, "a", "b"))
	}
}

func TestOutputReplacesNeitherALinkNorASpecialFile(t *testing.T) {
	dir := t.TempDir()
	link, pipe := filepath.Join(dir, "link"), filepath.Join(dir, "pipe")
	if err := errors.Join(filling("old", "target")(dir), os.Symlink("target", link), unix.Mkfifo(pipe, 0o600), WriteOutput(link, []byte("new"))); err != nil {
		t.Fatal(err)
	}
	if got := textsOf(dir, "target"); got != "new;" {
		t.Errorf("the link was replaced, and its target has %s", got)
	}
	err := WriteOutput(pipe, []byte("new"))
	if info, _ := os.Lstat(pipe); err == nil || info.Mode()&fs.ModeNamedPipe == 0 {
		t.Errorf("a named pipe has become %v (%v)", info.Mode(), err)
	}
}

// The folder is the user's, and others may be able to write in it.
func TestOutputUsesNoFileThatIsBesideIt(t *testing.T) {
	dir := t.TempDir()
	err := errors.Join(filling("old", "mine.tmp", "key")(dir), os.Symlink("key", filepath.Join(dir, "proof.tmp")))
	for _, name := range []string{"mine", "proof"} {
		err = errors.Join(err, WriteOutput(filepath.Join(dir, name), []byte("new")))
	}
	if got := textsOf(dir, "mine", "proof", "mine.tmp", "key"); err != nil || got != "new;new;old;old;" {
		t.Errorf("the two outputs and the two other files have %s (%v)", got, err)
	}
}

// An export may come from anybody, and whoever audits it finishes its replacement first.
func TestFinishingAReplacementTakesNoFileFromAnotherFolder(t *testing.T) {
	export, keys := t.TempDir(), t.TempDir()
	if err := errors.Join(filling("secret", "key")(keys), os.Symlink(keys, filepath.Join(export, replacingFolder))); err != nil {
		t.Fatal(err)
	}
	err := FinishReplacing(export)
	if got := textsOf(keys, "key") + textsOf(export, "key"); err == nil || got != "secret;;" {
		t.Errorf("the reader's folder and the export have %s (%v)", got, err)
	}
}
