package archive

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
)

const manyRecords = 3000

func numberedKey(n int) []byte {
	return binary.BigEndian.AppendUint64([]byte{"iz"[n%2]}, uint64(n*7919%manyRecords))
}

func numberedValue(n int) []byte { return bytes.Repeat([]byte{byte(n)}, n*9) }

// overflowing returns a history that has been given 40 MB of lasting and serial records in one block.
func overflowing(t *testing.T, memoryBytes int) *history {
	h := open(t, t.TempDir())
	t.Cleanup(func() { must(t, h.Close()) })
	h.MemoryBytes = memoryBytes
	h.Keep(Hash{1})
	for n := range manyRecords {
		h.Put(numberedKey(n), numberedValue(n))
	}
	return h
}

func (h *history) wantNumbered(t *testing.T) {
	t.Helper()
	var keys []byte
	for n := range manyRecords {
		keys = append(keys, numberedKey(n)...)
		if value, ok := h.Get(numberedKey(n)); !ok || !bytes.Equal(value, numberedValue(n)) {
			t.Fatalf("record %d is missing or wrong", n)
		}
	}
	if slices.Contains(h.MayHave(keys, len(keys)/manyRecords), false) {
		t.Fatal("a record is said to be missing")
	}
}

func (h *history) overflowRuns(t *testing.T) []string {
	runs, err := filepath.Glob(filepath.Join(h.dir, overflowName, "*", "*.run"))
	must(t, err)
	return runs
}

func TestRecordsThatOverflowMakeTheSameVolumes(t *testing.T) {
	roomy, cramped := overflowing(t, 0), overflowing(t, 3<<20)
	if held := cramped.open.memory(); held > 3<<20 || len(cramped.overflowRuns(t)) == 0 || len(roomy.overflowRuns(t)) > 0 {
		t.Fatalf("%d bytes are in memory", held)
	}
	for _, h := range []*history{roomy, cramped} {
		h.wantNumbered(t)
		sealed := h.Seal()
		var err error
		h.contents, err = h.contents.Extend(sealed, 1, 0, h.put)
		must(t, err)
		h.wantNumbered(t)
		h.load(t)
		h.Release(sealed)
		h.wantNumbered(t)
	}
	if !reflect.DeepEqual(roomy.contents, cramped.contents) || len(roomy.contents.Today.Lasting) < 2 || len(cramped.overflowRuns(t)) > 0 {
		t.Error("the contents differ, or the overflow has stayed")
	}
}

func TestADamagedOverflowMakesNoCheckpoint(t *testing.T) {
	h := overflowing(t, 16<<20)
	run := h.overflowRuns(t)[0]
	info, err := os.Stat(run)
	must(t, err)
	must(t, os.Truncate(run, info.Size()/2))
	if _, err := h.contents.Extend(h.Seal(), 1, 0, h.put); err == nil {
		t.Error("volumes were made without some records")
	}
}

func TestARestartForgetsWhatOverflowed(t *testing.T) {
	killed, dir := overflowing(t, 16<<20), t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS(killed.dir)))
	h := open(t, dir)
	if _, found := h.Get(numberedKey(1)); found || len(h.overflowRuns(t)) > 0 {
		t.Error("records that the log will replay have stayed")
	}
	must(t, h.Close())
}
