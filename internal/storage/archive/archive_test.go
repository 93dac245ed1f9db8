package archive

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"pgregory.net/rapid"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/storage/index"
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

// A history is an archive with what its node keeps for it.
type history struct {
	*Archive
	dir      string
	contents Contents
	blobs    sync.Map
	fetched  atomic.Int64
}

// open returns a history in which keys that start with 1, 2 or 'i' are serial.
func open(t fataler, dir string) *history {
	t.Helper()
	h := &history{dir: dir}
	h.reopen(t, func(err error) { panic(err) })
	return h
}

func (h *history) reopen(t fataler, fatal func(error)) {
	t.Helper()
	var err error
	h.Archive, err = Open(h.dir, fatal)
	must(t, err)
	h.Series = Series{1: 1, 2: 4, 'i': 1}
	h.load(t)
}

func (h *history) put(blobs ...[]byte) (hashes []Hash, _ error) {
	for _, blob := range blobs {
		hashes = append(hashes, sha256.Sum256(blob))
		h.blobs.Store(hashes[len(hashes)-1], blob)
	}
	return hashes, nil
}

func (h *history) fetch(hash Hash) ([]byte, error) {
	h.fetched.Add(1)
	if blob, ok := h.blobs.Load(hash); ok {
		return blob.([]byte), nil
	}
	return nil, os.ErrNotExist
}

func (h *history) load(t fataler) {
	t.Helper()
	_, err := h.Load(h.contents, h.fetch, h.fetch)
	must(t, err)
}

// save does what a checkpoint does.
func (h *history) save(t fataler, s *Sealed, today, from uint32) {
	t.Helper()
	next, err := h.contents.Extend(s, today, from, h.put)
	must(t, err)
	h.contents, err = wire.Parse(next.Append(nil), ReadContents)
	must(t, err)
	h.load(t)
	h.Release(s)
}

func TestAgainstAMap(t *testing.T) {
	root := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		dir, err := os.MkdirTemp(root, "")
		must(t, err)
		a := open(t, dir)
		defer func() { must(t, a.Close()) }()

		type pending struct {
			*Sealed
			records map[string][]byte
		}
		var sealed []pending
		var size int
		var today uint32
		indexed, fresh, asked := map[string][]byte{}, map[string][]byte{}, map[string]bool{}
		earlier, indexedEarlier := Contents{}, map[string][]byte{}
		drop := func() { sealed, fresh, size = nil, map[string][]byte{}, 0 }
		lookup := func(key string) ([]byte, bool) {
			value, ok := indexed[key]
			for _, p := range append(slices.Clip(sealed), pending{records: fresh}) {
				if !ok {
					value, ok = p.records[key]
				}
			}
			return value, ok
		}
		put := func(t *rapid.T) {
			for _, key := range rapid.SliceOfN(rapid.SliceOfN(rapid.ByteRange(0, 3), 0, 5), 1, 8).Draw(t, "keys") {
				if _, ok := lookup(string(key)); !ok {
					value := bytes.Repeat(append(key, 9), rapid.SampledFrom([]int{0, 1, 30, 900, 5000}).Draw(t, "repeat"))
					a.Put(key, value)
					fresh[string(key)], asked[string(key)], asked[string(key)+"\x00"] = value, true, true
					size += len(key) + len(value)
				}
			}
		}
		seal := func(*rapid.T) {
			sealed, fresh, size = append(sealed, pending{a.Seal(), fresh}), map[string][]byte{}, 0
		}
		indexAll := func(t *rapid.T) {
			for _, p := range sealed {
				earlier, indexedEarlier = a.contents, maps.Clone(indexed)
				today += rapid.Uint32Range(0, 2).Draw(t, "days")
				a.save(t, p.Sealed, today, rapid.Uint32Range(0, today).Draw(t, "from"))
				maps.Copy(indexed, p.records)
			}
			sealed = nil
		}
		t.Repeat(map[string]func(*rapid.T){
			"put":        put,
			"seal":       seal,
			"index":      indexAll,
			"checkpoint": func(t *rapid.T) { put(t); seal(t); indexAll(t) },
			"keep":       func(t *rapid.T) { a.Keep([32]byte{rapid.Byte().Draw(t, "hash")}); size += 32 },
			"forget": func(t *rapid.T) {
				switch rapid.IntRange(0, 5).Draw(t, "how") {
				case 3:
					// The newest checkpoint was damaged.
					a.DropUnindexed()
					a.contents, indexed = earlier, maps.Clone(indexedEarlier)
					a.load(t)
				case 4:
					must(t, errors.Join(a.Close(), os.RemoveAll(dir)))
					a.reopen(t, a.fatal)
				case 1, 2:
					a.DropUnindexed()
				default:
					must(t, a.Close())
					a.reopen(t, a.fatal)
				}
				drop()
			},
			"": func(t *rapid.T) {
				if a.OpenSize() != size {
					t.Fatalf("size %d; want %d", a.OpenSize(), size)
				}
				for key := range asked {
					want, has := lookup(key)
					if got, ok := a.Get([]byte(key)); ok != has || !bytes.Equal(got, want) {
						t.Fatalf("key %x: %d bytes, %v; want %d, %v", key, len(got), ok, len(want), has)
					}
					// The key is asked about among its neighbours, which may be of other series.
					if has && key != "" && !a.MayHave([]byte(key[1:]+"\x01"+key+"\x02"+key[1:]), len(key))[1] {
						t.Fatalf("key %x is said to be surely absent", key)
					}
				}
			},
		})
	})
}

func TestReadersNeverMissARecordOnItsWayToDisk(t *testing.T) {
	a := open(t, t.TempDir())
	defer a.Close()
	var written atomic.Int64
	var stop atomic.Bool
	var wg sync.WaitGroup
	for range 2 {
		wg.Go(func() {
			for !stop.Load() {
				if n := int(written.Load()); n > 0 {
					key := identity(nil, n-1-rand.N(min(n, 2000)))
					if got, _ := a.Get(key); !bytes.Equal(got, key) {
						t.Errorf("key %x: %x", key, got)
						return
					}
				}
			}
		})
	}
	sealed := make(chan *Sealed, 2)
	wg.Go(func() {
		defer stop.Store(true)
		var today uint32
		for s := range sealed {
			today++
			a.save(t, s, today/2, today/2)
		}
	})
	for i := range 20_000 {
		key := identity(nil, i)
		a.Put(key, key)
		if written.Add(1)%500 == 0 {
			sealed <- a.Seal()
		}
	}
	close(sealed)
	wg.Wait()
}

func TestDamageIsFatalAndThenDiscarded(t *testing.T) {
	for folder, key := range map[string][]byte{"index": []byte("key"), "day-00000007": identity(nil, 1)} {
		var reported error
		a := &history{dir: t.TempDir()}
		a.reopen(t, func(err error) { reported = err })
		a.Put(key, []byte("right"))
		a.save(t, a.Seal(), 7, 0)

		paths, _ := filepath.Glob(filepath.Join(a.dir, folder, "*"))
		data, err := os.ReadFile(paths[0])
		must(t, err)
		must(t, os.WriteFile(paths[0], bytes.Replace(data, []byte("right"), []byte("wrong"), 1), 0o600))
		func() {
			defer func() { _ = recover() }()
			value, ok := a.Get(key)
			t.Errorf("answered %q, %v", value, ok)
		}()
		if !errors.Is(reported, index.ErrDamaged) {
			t.Fatalf("reported %v", reported)
		}
		must(t, a.Close())

		a.Archive, err = Open(a.dir, a.fatal)
		must(t, err)
		if _, err := a.Load(a.contents, func(Hash) ([]byte, error) { return []byte("junk"), nil }, nil); err == nil {
			t.Fatal("indexed what is no volume")
		}
		must(t, a.Close())
		a.reopen(t, a.fatal)
		if got, _ := a.Get(key); string(got) != "right" {
			t.Fatalf("got %q", got)
		}
		must(t, a.Close())
	}
}

func TestArchivedDaysCostNothingUntilTheyAreAskedFor(t *testing.T) {
	const days, kept = 30, 3
	a := open(t, t.TempDir())
	key := func(day uint32) []byte { return []byte{1, byte(day)} }
	for day := uint32(kept); day <= days; day++ {
		a.Put(key(day), key(day))
		a.save(t, a.Seal(), day, day-kept+1)
	}
	if folders, _ := filepath.Glob(filepath.Join(a.dir, "day-*")); len(folders) != kept {
		t.Errorf("these have an index: %v", folders)
	}
	fetches := func(what string, want int64, do func()) {
		t.Helper()
		a.fetched.Store(0)
		if do(); a.fetched.Load() != want {
			t.Errorf("%s fetched %d blobs, and not %d", what, a.fetched.Load(), want)
		}
	}
	fetches("a restart", 0, func() {
		must(t, a.Close())
		a.reopen(t, a.fatal)
	})
	fetches("a rebuild", 2*kept-1, func() {
		must(t, errors.Join(a.Close(), os.RemoveAll(a.dir)))
		a.reopen(t, a.fatal)
	})
	defer a.Close()
	fetches("a key that is to come", 0, func() { a.Get(key(days + 1)) })
	fetches("an archived key, twice", 2, func() {
		for range 2 {
			if got, _ := a.Get(key(5)); !bytes.Equal(got, key(5)) {
				t.Errorf("it gave %x", got)
			}
		}
	})
}
