package archive

import (
	"bytes"
	"maps"
	"os"
	"slices"
	"testing"

	"pgregory.net/rapid"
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
