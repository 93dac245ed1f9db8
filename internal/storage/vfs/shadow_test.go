package vfs_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"korvane.example/korvane/internal/storage/vfs"
)

func TestNothingDoneInAShadowReachesTheOriginal(t *testing.T) {
	original, dir := t.TempDir(), filepath.Join(t.TempDir(), "shadow")
	name := filepath.Join("log", "tail")
	if err := errors.Join(os.Mkdir(filepath.Join(original, "log"), 0o700), os.WriteFile(filepath.Join(original, name), []byte("torn"), 0o600), vfs.Shadow(original, dir)); err != nil {
		t.Fatal(err)
	}
	f, err := vfs.OpenFile(filepath.Join(dir, name), os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(f.Truncate(2), f.Close()); err != nil {
		t.Fatal(err)
	}
	if got, err := vfs.ReadFile(filepath.Join(dir, name)); string(got) != "to" {
		t.Errorf("the shadow has %q (error: %v)", got, err)
	}
	if err := vfs.RemoveAll(filepath.Join(dir, "log")); err != nil {
		t.Fatal(err)
	}
	if got, err := os.ReadFile(filepath.Join(original, name)); string(got) != "torn" {
		t.Errorf("the original has %q (error: %v)", got, err)
	}
}
