package blob

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestOnlyOldFilesMoveAndOnlyOnceTheyAreSafeElsewhere(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	s, err := Open(dir)
	check(err)
	old, young := [][]byte{{1}, {2}, make([]byte, smallSize+1)}, [][]byte{{3}, make([]byte, smallSize+2)}
	_, err = s.Put(old...)
	check(err)
	longAgo := time.Now().Add(-48 * time.Hour)
	for _, pattern := range []string{"segments/*", "large/*"} {
		paths, _ := filepath.Glob(filepath.Join(dir, pattern))
		for _, path := range paths {
			check(os.Chtimes(path, longAgo, longAgo))
		}
	}
	s.Divide()
	_, err = s.Put(young...)
	check(errors.Join(err, s.Close()))
	s, err = Open(dir)
	check(err)
	defer s.Close()

	yesterday, full := time.Now().Add(-24*time.Hour), errors.New("full")
	none := func([32]byte) bool { return false }
	if _, err := s.Move(yesterday, none, func(map[[32]byte][]byte) error { return full }, t.Fail); !errors.Is(err, full) {
		t.Errorf("a failed move gave %v", err)
	}
	needed := func(hash [32]byte) bool { return hash != sha256.Sum256(old[0]) }
	if _, err := s.Move(yesterday, needed, func(map[[32]byte][]byte) error { return full }, t.Fail); err != nil {
		t.Errorf("a file with a blob that stays was moved: %v", err)
	}
	elsewhere := map[[32]byte][]byte{}
	_, err = s.Move(yesterday, none, func(blobs map[[32]byte][]byte) error {
		for _, blob := range blobs {
			elsewhere[sha256.Sum256(blob)] = bytes.Clone(blob)
		}
		return nil
	}, t.Fail)
	check(err)
	for i, blob := range append(old, young...) {
		hash := sha256.Sum256(blob)
		if moved := bytes.Equal(elsewhere[hash], blob); moved != (i < len(old)) || s.Has(hash) == moved {
			t.Errorf("blob %d: moved %v, and still here %v", i, moved, s.Has(hash))
		}
	}
}
