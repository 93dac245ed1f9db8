package disk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestWriteFileReplacesAndLeavesNothingBehind(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "state")
	must(t, os.WriteFile(path+".tmp", []byte("left by a crash"), 0o600))
	for _, want := range []string{"the first", "next"} {
		must(t, WriteFile(path, []byte(want)))
		if got, err := os.ReadFile(path); err != nil || string(got) != want {
			t.Fatalf("read %q, %v; want %q", got, err, want)
		}
	}
	if entries, _ := os.ReadDir(dir); len(entries) != 1 {
		t.Fatalf("the directory holds %v", entries)
	}
}

func TestMkdirAll(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "a", "b", "c")
	must(t, MkdirAll(dir))
	must(t, MkdirAll(dir))
	file := filepath.Join(dir, "file")
	must(t, WriteFile(file, nil))
	if MkdirAll(file) == nil || MkdirAll(filepath.Join(file, "d")) == nil {
		t.Fatal("took a file for a directory")
	}
}

func TestLockExcludesUntilClosed(t *testing.T) {
	dir := t.TempDir()
	for range 2 {
		held, err := Lock(dir)
		must(t, err)
		if _, err := Lock(dir); !errors.Is(err, ErrLocked) {
			t.Fatalf("second lock: %v", err)
		}
		must(t, held.Close())
	}
}
