package index

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestPackedRecordsAgainstAMap(t *testing.T) {
	// Few letters and few lengths make keys that share much, and some share more than one byte can count.
	keys := rapid.Custom(func(t *rapid.T) string {
		start := rapid.SampledFrom([]int{0, 0, 0, 5, 9, prefixSize - 3, maxShared - 2}).Draw(t, "start")
		return string(make([]byte, start)) + rapid.StringMatching(`[ab\x00]{4}|[ab\x00]{0,5}`).Draw(t, "end")
	})
	rapid.Check(t, func(t *rapid.T) {
		model := rapid.MapOfN(keys, rapid.StringMatching(`[xy]{2}|x{0,3}`), 0, 100).Draw(t, "records")
		var plain, packed []byte
		var packer Packer
		for _, key := range slices.Sorted(maps.Keys(model)) {
			plain = Append(plain, []byte(key), []byte(model[key]))
			packed = packer.Append(packed, []byte(key), []byte(model[key]))
		}
		if got, ok := Unpack(make([]byte, 0, rapid.IntRange(0, 2*len(plain)).Draw(t, "room")), packed); !ok || !bytes.Equal(got, plain) {
			t.Fatalf("%x unpacks as %x", packed, got)
		}
		for _, key := range slices.AppendSeq(rapid.SliceOf(keys).Draw(t, "others"), maps.Keys(model)) {
			want, present := model[key]
			if got, found := findPacked(packed, []byte(key)); found != present || found && string(got) != want {
				t.Fatalf("key %q: %q, %v", key, got, found)
			}
		}
	})
}

func TestMayHaveMissesNoKeyAndFewOthersPass(t *testing.T) {
	const adds, each, step = 11, 3 * groupKeys / 2, 2 * 11
	x := open(t, t.TempDir())
	for i := range adds {
		var records []byte
		for j := range each {
			records = Append(records, key(2*i+j*step), nil)
		}
		must(t, x.Add(i, i+1, records))
	}
	var keys []byte
	for i := 2*adds*each + 99; i >= 0; i-- {
		keys = append(keys, key(i)...)
	}
	maybe := make([]bool, len(keys)/4)
	must(t, x.MayHave(keys, 4, maybe))
	slices.Reverse(maybe)
	passed := 0
	for i, may := range maybe {
		if present := i%2 == 0 && i < 2*adds*each; present && !may {
			t.Fatalf("key %d is missed", i)
		} else if may && !present {
			passed++
		}
	}
	if passed > adds*each/10 {
		t.Errorf("%d of %d absent keys passed", passed, adds*each)
	}
}

func TestMayHaveReportsADamagedFilter(t *testing.T) {
	for name, damage := range map[string]func(*os.File) error{
		"truncated": func(file *os.File) error { return file.Truncate(0) },
		"zeroed": func(file *os.File) error {
			_, err := file.WriteAt(make([]byte, filterSize), 0)
			return err
		},
	} {
		x := open(t, t.TempDir())
		must(t, x.Add(0, 1, batch(0, 10, 1)))
		file, err := os.OpenFile(x.runs[0].file.Name(), os.O_RDWR, 0)
		must(t, err)
		must(t, errors.Join(damage(file), file.Close()))
		if err := x.MayHave(key(3), 4, make([]bool, 1)); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
