package index

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, dir string) *Index {
	t.Helper()
	x, err := Open(dir, func(err error) { t.Error(err) })
	must(t, err)
	t.Cleanup(func() { must(t, x.Close()) })
	return x
}

func key(i int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(i)) }

func value(i int) []byte {
	if i%1000 == 999 {
		return bytes.Repeat(key(i), blockSize)
	}
	return key(^i)
}

// batch holds count keys, a step apart.
func batch(first, count, step int) (b []byte) {
	for i := range count {
		b = Append(b, key(first+i*step), value(first+i*step))
	}
	return b
}

// check reads the keys below end, which must be present, and the next, which
// must not. It stops at the first error.
func check(t *testing.T, x *Index, end int) error {
	t.Helper()
	for i := range end + 1 {
		got, ok, err := x.Get(key(i))
		if err != nil {
			return err
		}
		if ok != (i < end) || ok && !bytes.Equal(got, value(i)) {
			t.Fatalf("key %d of %d: %x, %v", i, end, got, ok)
		}
	}
	return nil
}

func TestReadersSeeEverythingDuringMerges(t *testing.T) {
	const adds, each = 3 * fanIn * fanIn, 160 // Exactly three groups in all.
	dir := t.TempDir()
	x := open(t, dir)
	var stop atomic.Bool
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for i := 0; !stop.Load(); i += 7 {
				if count := x.Count(); count > 0 {
					k := i%each*adds + i%count
					if got, _, err := x.Get(key(k)); !bytes.Equal(got, value(k)) {
						t.Errorf("key %d: %x, %v", k, got, err)
						return
					}
				}
			}
		})
	}
	for i := range adds {
		must(t, x.Add(i, i+1, batch(i, each, adds)))
	}
	x.merges.Wait()
	stop.Store(true)
	readers.Wait()
	if entries, _ := os.ReadDir(dir); len(entries) != len(x.runs) || len(entries) > 4*fanIn {
		t.Fatalf("%d files for %d runs", len(entries), len(x.runs))
	}
	must(t, x.Close())
	if _, _, err := x.Get(key(0)); !errors.Is(err, fs.ErrClosed) {
		t.Fatalf("Get after Close: %v", err)
	}
	must(t, check(t, open(t, dir), adds*each))
}

func TestLatestValueWins(t *testing.T) {
	x := open(t, t.TempDir())
	for i := range 2 * fanIn {
		must(t, x.Add(i, i+1, Append(nil, nil, key(-1)), Append(nil, nil, key(i))))
		x.merges.Wait()
		if got, _, err := x.Get(nil); !bytes.Equal(got, key(i)) {
			t.Fatalf("after %d: %x, %v", i, got, err)
		}
	}
}

func TestBadAdditionsChangeNothing(t *testing.T) {
	x, good := open(t, t.TempDir()), batch(0, 3, 1)
	for i, err := range []error{
		x.Add(1, 2, good), x.Add(0, 0, good), x.Add(0, 1, good, good[:len(good)-1]),
		x.Add(0, 1, batch(3, 2, -1)), x.Add(0, 1, batch(3, 2, 0)),
	} {
		if err == nil {
			t.Errorf("took bad addition %d", i)
		}
	}
	must(t, x.Add(0, 1))
	must(t, x.Add(1, 5, good))
	must(t, check(t, x, 3))
}

// runFiles returns the files of eight runs of ten keys, and of their merge.
func runFiles(t *testing.T) map[span][]byte {
	contents := map[span][]byte{}
	spans := []span{{0, fanIn}}
	for i := range fanIn {
		spans = append(spans, span{i, i + 1})
	}
	for _, s := range spans {
		x := open(t, t.TempDir())
		if s.first > 0 {
			must(t, x.Add(0, s.first))
		}
		must(t, x.Add(s.first, s.end, batch(10*s.first, 10*(s.end-s.first), 1)))
		data, err := os.ReadFile(filepath.Join(x.dir, s.name()))
		must(t, err)
		contents[s] = data
	}
	return contents
}

func TestEveryCrashState(t *testing.T) {
	runs, merged := runFiles(t), span{0, fanIn}
	with := func(first, end int, extra map[string][]byte) map[string][]byte {
		for i := first; i < end; i++ {
			extra[span{i, i + 1}.name()] = runs[span{i, i + 1}]
		}
		return extra
	}
	type files = map[string][]byte
	third := span{2, 3}
	for name, c := range map[string]struct {
		files files
		count int
	}{
		"addition torn":         {with(0, 2, files{third.name() + ".tmp": runs[third][:99]}), 2},
		"addition not renamed":  {with(0, 2, files{third.name() + ".tmp": runs[third]}), 2},
		"merge torn":            {with(0, fanIn, files{merged.name() + ".tmp": runs[merged][:99]}), fanIn},
		"merge renamed":         {with(0, fanIn, files{merged.name(): runs[merged]}), fanIn},
		"inputs partly removed": {with(3, fanIn, files{merged.name(): runs[merged]}), fanIn},
		"reset unfinished":      {with(0, 3, files{discardName: nil}), 0},
		"first run lost":        {with(1, 3, files{}), 0},
		"middle run lost":       {with(0, 2, with(3, 5, files{})), 0},
		"run emptied":           {with(0, 2, files{third.name(): nil}), 0},
		"run cut short":         {with(0, 2, files{third.name(): runs[third][:filterSize+9]}), 0},
		"run zeroed":            {with(0, 2, files{third.name(): make([]byte, len(runs[third]))}), 0},
		"run misnamed":          {with(0, 2, files{third.name(): runs[span{3, 4}]}), 0},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			for name, data := range c.files {
				must(t, os.WriteFile(filepath.Join(dir, name), data, 0o600))
			}
			x := open(t, dir)
			if x.Count() != c.count {
				t.Fatalf("count %d; want %d", x.Count(), c.count)
			}
			must(t, check(t, x, 10*c.count))
			must(t, x.Add(c.count, c.count+1, batch(10*c.count, 10, 1)))
			must(t, x.Close())
			must(t, check(t, open(t, dir), 10*c.count+10))
		})
	}
}

// This works on a run alone, since condemning an index for each byte would
// spend minutes on syncs.
func TestNoDamagedByteGivesAWrongAnswer(t *testing.T) {
	const keys = 10
	dir, s := t.TempDir(), span{0, 1}
	must(t, open(t, dir).Add(0, 1, batch(0, keys, 1)))
	file, err := os.OpenFile(filepath.Join(dir, s.name()), os.O_RDWR, 0)
	must(t, err)
	defer file.Close()
	good, err := os.ReadFile(file.Name())
	must(t, err)
	for at := range good {
		_, err := file.WriteAt([]byte{^good[at]}, int64(at))
		must(t, err)
		r, err := openRun(dir, s)
		if err == nil {
			err = check(t, &Index{dir: filepath.Join(dir, "absent"), runs: []*run{r}}, keys)
			must(t, r.close())
		}
		// Only filter lines that no key uses may go unnoticed.
		if !errors.Is(err, ErrDamaged) && (err != nil || at >= filterSize) {
			t.Fatalf("byte %d: %v", at, err)
		}
		_, err = file.WriteAt(good[at:at+1], int64(at))
		must(t, err)
	}
}

func TestTruncationUnderTheMappedFilter(t *testing.T) {
	dir := t.TempDir()
	x := open(t, dir)
	must(t, x.Add(0, 1, batch(0, 10, 1)))
	must(t, os.Truncate(x.runs[0].file.Name(), 0))
	if err := check(t, x, 10); !errors.Is(err, ErrDamaged) {
		t.Fatal(err)
	}
	must(t, x.Reset())
	must(t, x.Add(0, 1, batch(0, 20, 1)))
	must(t, check(t, x, 20))
}

// A page of the filters that the disk cannot read raises the same fault as one that has been cut off.
func TestARunWhoseFiltersCannotBeReadIsSetAside(t *testing.T) {
	dir := t.TempDir()
	x := open(t, filepath.Join(dir, "index"))
	must(t, x.Add(0, 1, batch(0, 10, 1)))
	must(t, os.Truncate(x.runs[0].file.Name(), 0))
	if err := check(t, x, 10); !errors.Is(err, ErrDamaged) {
		t.Fatal(err)
	}
	must(t, x.Reset())
	if aside, _ := filepath.Glob(filepath.Join(dir, "*.unreadable-1")); len(aside) != 1 {
		t.Errorf("%d files were set aside", len(aside))
	}
}

func TestMergeReportsDamageInsteadOfCopyingIt(t *testing.T) {
	dir, failed := t.TempDir(), make(chan error, 1)
	x, err := Open(dir, func(err error) { failed <- err })
	must(t, err)
	for i := range fanIn {
		if i == fanIn-1 {
			must(t, os.Truncate(x.runs[1].file.Name(), filterSize+9))
		}
		must(t, x.Add(i, i+1, batch(10*i, 10, 1)))
	}
	if err := <-failed; !errors.Is(err, ErrDamaged) || x.Add(fanIn, fanIn+1) == nil {
		t.Fatalf("carried on after %v", err)
	}
	must(t, x.Close())
	if count := open(t, dir).Count(); count != 0 {
		t.Fatalf("kept a damaged index of %d", count)
	}
}
