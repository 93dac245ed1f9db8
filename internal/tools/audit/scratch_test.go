package audit

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestAScratchKeepsWhatHasGoneToDisk(t *testing.T) {
	s, err := newScratch(func(err error) { t.Error(err) })
	if err != nil {
		t.Fatal(err)
	}
	const records = 9
	value := func(i byte) []byte { return bytes.Repeat([]byte{i}, scratchBytes/4) }
	for i := range byte(records) {
		s.Put([]byte{i}, value(i))
	}
	s.writing.Wait()
	if runs, _ := filepath.Glob(filepath.Join(s.dir, "index", "*.run")); s.held.OpenSize() > scratchBytes || len(runs) == 0 {
		t.Errorf("%d bytes are in memory, and %d runs on disk", s.held.OpenSize(), len(runs))
	}
	for i := range byte(records) {
		if got, _ := s.Get([]byte{i}); !bytes.Equal(got, value(i)) {
			t.Errorf("record %d is lost", i)
		}
	}
	if err := s.remove(); err != nil {
		t.Error(err)
	}
	if _, err := os.Stat(s.dir); err == nil {
		t.Error("its folder is left behind")
	}
}
