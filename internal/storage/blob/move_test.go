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
	noLoss := func() error { t.Fail(); return nil }
	if _, err := s.Move(yesterday, none, func(map[[32]byte][]byte) error { return full }, noLoss); !errors.Is(err, full) {
		t.Errorf("a failed move gave %v", err)
	}
	needed := func(hash [32]byte) bool { return hash != sha256.Sum256(old[0]) }
	if _, err := s.Move(yesterday, needed, func(map[[32]byte][]byte) error { return full }, noLoss); err != nil {
		t.Errorf("a file with a blob that stays was moved: %v", err)
	}
	elsewhere := map[[32]byte][]byte{}
	_, err = s.Move(yesterday, none, func(blobs map[[32]byte][]byte) error {
		for _, blob := range blobs {
			elsewhere[sha256.Sum256(blob)] = bytes.Clone(blob)
		}
		return nil
	}, noLoss)
	check(err)
	for i, blob := range append(old, young...) {
		hash := sha256.Sum256(blob)
		if moved := bytes.Equal(elsewhere[hash], blob); moved != (i < len(old)) || s.Has(hash) == moved {
			t.Errorf("blob %d: moved %v, and still here %v", i, moved, s.Has(hash))
		}
	}
}

func TestAMoveSaysWhenItGivesUpAGarbledBlob(t *testing.T) {
	blobs := samples(0, 3, 100)
	for name, c := range map[string]struct {
		spoil   func(contents []byte) []byte
		givenUp bool
	}{
		"a sound segment":  {func(b []byte) []byte { return b }, false},
		"a garbled header": {func(b []byte) []byte { b[0]++; return b }, true},
		"a garbled blob":   {func(b []byte) []byte { b[len(b)/2]++; return b }, true},
		"a zeroed end":     {func(b []byte) []byte { clear(b[len(b)/3:]); return b }, true},
		"a shortened file": {func(b []byte) []byte { return b[:len(b)-1] }, true},
	} {
		dir := t.TempDir()
		s := open(t, dir)
		put(t, s, blobs...)
		must(t, s.Close())
		s = open(t, dir)
		path := files(t, dir, "segments/*")[0]
		contents, err := os.ReadFile(path)
		must(t, err)
		must(t, os.WriteFile(path, c.spoil(contents), 0o600))
		givenUp := false
		move := func(givesUp func() error) error {
			_, err := s.Move(time.Now().Add(time.Hour), func([32]byte) bool { return false }, func(map[[32]byte][]byte) error { return nil }, givesUp)
			return err
		}
		if unrecorded := errors.New("unrecorded"); c.givenUp && !errors.Is(move(func() error { return unrecorded }), unrecorded) {
			t.Errorf("%s: the move goes on though the loss cannot be recorded", name)
		}
		err = move(func() error { givenUp = true; return nil })
		must(t, errors.Join(err, s.Close()))
		if givenUp != c.givenUp {
			t.Errorf("%s: the move says that it gave something up: %v", name, givenUp)
		}
	}
}
