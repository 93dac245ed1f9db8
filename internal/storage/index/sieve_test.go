package index

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// numbered returns count keys, a step apart: as records, and end to end.
func numbered(first, count, step int) (records, keys []byte) {
	for i := range count {
		keys = binary.BigEndian.AppendUint32(keys, uint32(first+i*step))
		records = Append(records, keys[4*i:], nil)
	}
	return records, keys
}

func passing(t *testing.T, x *Index, keys []byte) (count int) {
	t.Helper()
	maybe := make([]bool, len(keys)/4)
	must(t, x.MayHave(keys, 4, maybe))
	for _, may := range maybe {
		if may {
			count++
		}
	}
	return count
}

// Keys are added, and runs merged, while the first sieve and then a larger one are being filled.
func TestASieveMissesNoKeyWhileItGrows(t *testing.T) {
	const adds, each = 20, leastSieveBytes / 16
	dir := t.TempDir()
	x := open(t, dir)
	var all []byte
	for i := range adds {
		records, keys := numbered(i, each, 2*adds)
		must(t, x.Add(i, i+1, records))
		x.KeepSieve()
		if i == 5 {
			x.DropSieve()
		}
		all = append(all, keys...)
		if got := passing(t, x, keys[:4000]); got != 1000 {
			t.Fatalf("%d of 1,000 keys pass after addition %d", got, i)
		}
	}
	_, absent := numbered(adds, each, 2*adds)
	for _, when := range []string{"at the end", "after a restart"} {
		for range 2 { // The first wait may be for a sieve that is outgrown already.
			x.KeepSieve()
			x.merges.Wait()
		}
		sifted := 0
		x.sieve.sift(absent, 4, func(int) { sifted++ })
		if got := passing(t, x, all); got != adds*each || 8*len(x.sieve) != 4*leastSieveBytes || sifted > each/100 {
			t.Errorf("%s, a sieve of %d words passes %d of %d keys, and %d of %d others", when, len(x.sieve), got, adds*each, sifted, each)
		}
		must(t, x.Close())
		x = open(t, dir)
	}
}

func TestNoSieveIsMadeOfADamagedRun(t *testing.T) {
	dir, failures := t.TempDir(), make(chan error, 1)
	x, err := Open(dir, func(err error) { failures <- err })
	must(t, err)
	defer x.Close()
	records, keys := numbered(0, fewestSieved, 1)
	must(t, x.Add(0, 1, records))
	file, err := os.OpenFile(filepath.Join(dir, x.runs[0].name()), os.O_WRONLY, 0)
	must(t, err)
	_, err = file.WriteAt([]byte("damage"), x.runs[0].size*9/10)
	must(t, errors.Join(err, file.Close()))
	x.KeepSieve()
	if err := <-failures; !errors.Is(err, ErrDamaged) || !errors.Is(x.MayHave(keys, 4, make([]bool, fewestSieved)), ErrDamaged) {
		t.Errorf("the damage is not reported: %v", err)
	}
}
