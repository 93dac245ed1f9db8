package blob

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"korvane.example/korvane/internal/storage/disk"
)

type fataler interface {
	Helper()
	Fatal(...any)
	Fatalf(string, ...any)
}

func must(t fataler, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t fataler, dir string) *Store {
	t.Helper()
	s, err := Open(dir)
	must(t, err)
	return s
}

// sample returns the same bytes for the same arguments.
func sample(id, size int) []byte {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], uint64(id))
	binary.BigEndian.PutUint64(seed[8:], uint64(size))
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(seed).Read(data)
	return data
}

func samples(first, count, size int) (blobs [][]byte) {
	for i := range count {
		blobs = append(blobs, sample(first+i, size))
	}
	return blobs
}

func put(t fataler, s *Store, blobs ...[]byte) {
	t.Helper()
	hashes, err := s.Put(blobs...)
	must(t, err)
	for i, data := range blobs {
		if hashes[i] != sha256.Sum256(data) {
			t.Fatalf("blob %d has the wrong hash", i)
		}
	}
}

// holds reports whether s has data, and fails on any answer but that or missing.
func holds(t fataler, s *Store, data []byte) bool {
	t.Helper()
	got, err := s.Get(sha256.Sum256(data))
	if err != ErrMissing && (err != nil || !bytes.Equal(got, data)) {
		t.Fatalf("got %d wrong bytes, %v", len(got), err)
	}
	if s.Has(sha256.Sum256(data)) != (err == nil) {
		t.Fatal("Has disagrees with Get")
	}
	return err == nil
}

func holdsAll(t fataler, s *Store, blobs ...[]byte) {
	t.Helper()
	for i, data := range blobs {
		if !holds(t, s, data) {
			t.Fatalf("blob %d, of %d bytes, is missing", i, len(data))
		}
	}
}

func files(t fataler, dir, pattern string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(dir, pattern))
	must(t, err)
	return paths
}

func TestEverySizeSurvivesRestartsAndIsStoredOnce(t *testing.T) {
	dir := t.TempDir()
	blobs := [][]byte{nil, sample(1, 1), sample(2, smallSize), sample(3, smallSize+1), make([]byte, MaxSize), sample(1, 1)}
	for range 2 {
		s := open(t, dir)
		put(t, s, blobs...)
		holdsAll(t, s, blobs...)
		if _, err := s.Put(make([]byte, MaxSize+1)); err == nil || holds(t, s, sample(4, 9)) {
			t.Fatal("took too long a blob, or invented one")
		}
		if _, err := Open(dir); !errors.Is(err, disk.ErrLocked) {
			t.Fatalf("second Open: %v", err)
		}
		must(t, s.Close())
		if _, err := s.Put(nil); !errors.Is(err, fs.ErrClosed) {
			t.Fatalf("Put after Close: %v", err)
		}
	}
	if got := files(t, dir, "segments/*"); len(got) != 1 {
		t.Fatalf("duplicates were written again: %v", got)
	}
}

func TestCallerMayReuseItsBuffer(t *testing.T) {
	s := open(t, t.TempDir())
	defer s.Close()
	buffer := sample(1, 100)
	put(t, s, buffer)
	clear(buffer)
	holdsAll(t, s, sample(1, 100))
}

func TestConcurrentCallersAcrossSegments(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	const callers, calls, each = 8, 20, segmentBlobs / 64
	var wg sync.WaitGroup
	for c := range callers {
		wg.Go(func() {
			for i := range calls {
				blobs := append(samples((c*calls+i)*each, each, 16), sample(i, 500))
				hashes, err := s.Put(blobs...)
				if err != nil {
					t.Error(err)
					return
				}
				if got, _ := s.segments.read(hashes[i]); !bytes.Equal(got, blobs[i]) {
					t.Error("a blob is not on disk after Put")
				}
			}
		})
	}
	wg.Wait()
	must(t, s.Close())
	if got := files(t, dir, "segments/*"); len(got) < 2 {
		t.Fatalf("never finished a segment: %v", got)
	}
	s = open(t, dir)
	defer s.Close()
	for id := 0; id < callers*calls*each; id += 37 {
		holdsAll(t, s, sample(id, 16))
	}
}

func TestFailedWriteStopsEveryLaterPut(t *testing.T) {
	for name, sabotage := range map[string]func(*Store) []byte{
		"small": func(s *Store) []byte { must(t, s.segments.file.Close()); return sample(2, 100) },
		"large": func(s *Store) []byte { must(t, os.Remove(s.large.dir)); return sample(2, smallSize+1) },
	} {
		dir := t.TempDir()
		s := open(t, dir)
		kept := sample(1, 100)
		put(t, s, kept)
		for _, data := range [][]byte{sabotage(s), kept, sample(3, 100), sample(3, smallSize+1)} {
			if _, err := s.Put(data); err == nil {
				t.Fatalf("%s: Put succeeded", name)
			}
			if holds(t, s, data) != bytes.Equal(data, kept) {
				t.Fatalf("%s: holds the wrong blobs", name)
			}
		}
		_ = s.Close()
		s = open(t, dir)
		put(t, s, sample(3, 100))
		holdsAll(t, s, kept)
		must(t, s.Close())
	}
}

func TestCacheIsBounded(t *testing.T) {
	var c cache
	data := make([]byte, 1<<20)
	for i := range 100 {
		c.add(entry{[32]byte{byte(i)}, data})
	}
	if _, ok := c.get([32]byte{99}); !ok || len(c.blobs) > cacheSize>>20 {
		t.Fatalf("holds %d blobs; the latest: %v", len(c.blobs), ok)
	}
}
