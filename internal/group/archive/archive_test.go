package archive

import (
	"bytes"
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

	"korvane.example/korvane/internal/disk/index"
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

func open(t fataler, dir string) *Archive {
	t.Helper()
	a, err := Open(dir, func(err error) { panic(err) })
	must(t, err)
	return a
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
		var size, count int
		indexed, fresh, asked := map[string][]byte{}, map[string][]byte{}, map[string]bool{}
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
				volumes := p.Volumes()
				must(t, a.Index(count, volumes...))
				a.Release(p.Sealed)
				maps.Copy(indexed, p.records)
				count += len(volumes)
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
				case 4:
					must(t, a.Reset())
					indexed, count = map[string][]byte{}, 0
				case 1, 2:
					a.DropUnindexed()
				default:
					must(t, a.Close())
					a = open(t, dir)
				}
				drop()
			},
			"": func(t *rapid.T) {
				if a.OpenSize() != size || a.Indexed() != count {
					t.Fatalf("size %d and count %d; want %d and %d", a.OpenSize(), a.Indexed(), size, count)
				}
				for key := range asked {
					want, has := lookup(key)
					if got, ok := a.Get([]byte(key)); ok != has || !bytes.Equal(got, want) {
						t.Fatalf("key %x: %d bytes, %v; want %d, %v", key, len(got), ok, len(want), has)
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
		for s := range sealed {
			if err := a.Index(a.Indexed(), s.Volumes()...); err != nil {
				t.Error(err)
			}
			a.Release(s)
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
	dir, key := t.TempDir(), []byte("key")
	var reported error
	a, err := Open(dir, func(err error) { reported = err })
	must(t, err)
	a.Put(key, []byte("right"))
	volumes := a.Seal().Volumes()
	must(t, a.Index(0, volumes...))
	a.DropUnindexed()

	paths, _ := filepath.Glob(filepath.Join(dir, "index", "*"))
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

	a = open(t, dir)
	defer a.Close()
	if a.Index(1, volumes...) == nil || a.Index(0, volumes[0], []byte("junk")) == nil {
		t.Fatal("indexed the wrong volume")
	}
	must(t, a.Index(0, volumes...))
	if got, _ := a.Get(key); string(got) != "right" {
		t.Fatalf("got %q", got)
	}
}
