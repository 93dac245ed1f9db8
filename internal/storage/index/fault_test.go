package index

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
)

func TestARunInAnUnknownFormatIsNotRemovedEvenBesideDamage(t *testing.T) {
	runs, last := runFiles(t), span{2, 3}
	later := runs[last]
	at := len(later) - crc32.Size - binary.Size(trailer{})
	binary.BigEndian.PutUint32(later[at:], format+1)
	binary.BigEndian.PutUint32(later[len(later)-crc32.Size:], checksum(0, int64(at), later[at:len(later)-crc32.Size]))
	first, second := span{0, 1}, span{1, 2}
	for name, files := range map[string]map[string][]byte{
		"after sound runs":  {first.name(): runs[first], second.name(): runs[second], last.name(): later, "stray.tmp": nil},
		"after a gap":       {last.name(): later},
		"after a torn run":  {first.name(): nil, last.name(): later},
		"when condemned":    {discardName: nil, last.name(): later},
		"by its name's end": {first.name() + ".v3": nil},
	} {
		dir := t.TempDir()
		for name, data := range files {
			must(t, os.WriteFile(filepath.Join(dir, name), data, 0o600))
		}
		_, err := Open(dir, nil)
		_, readErr := OpenReadOnly(dir)
		left, _ := os.ReadDir(dir)
		if !errors.Is(err, disk.ErrUnknownFormat) || !errors.Is(readErr, disk.ErrUnknownFormat) || errors.Is(err, ErrDamaged) || len(left) != len(files) {
			t.Errorf("%s: opening gave %v and %v, and left %v", name, err, readErr, left)
		}
	}
}

func TestABugInReadingAFilterIsNotCalledDamage(t *testing.T) {
	dir := t.TempDir()
	x := open(t, filepath.Join(dir, "index"))
	must(t, x.Add(0, 1, batch(0, 10, 1)))
	for name, bug := range map[string]func() error{
		"a group that is not there": func() error { _, err := x.runs[0].mayHold(1<<20, new(probe)); return err },
		"a line that is not there": func() error {
			return x.runs[0].screen(&questions{tags: make([]Tag, 1), probes: []probe{{line: 1 << 20}}}, nil)
		},
	} {
		func() {
			defer func() {
				if _, ok := recover().(runtime.Error); !ok {
					t.Errorf("%s did not panic", name)
				}
			}()
			t.Log(bug())
		}()
	}
	if aside, _ := filepath.Glob(filepath.Join(dir, "*.unreadable-*")); len(aside) > 0 {
		t.Errorf("a sound file was set aside as %v", aside)
	}
}

type staleFile struct{ vfs.File }

func (staleFile) ReadAt([]byte, int64) (int, error) { return 0, syscall.ESTALE }

func TestAReadThatSaysNothingAboutARunCondemnsNothing(t *testing.T) {
	dir := t.TempDir()
	x := open(t, dir)
	must(t, x.Add(0, 1, batch(0, 10, 1)))
	x.runs[0].file = staleFile{x.runs[0].file}
	if err := check(t, x, 10); !errors.Is(err, syscall.ESTALE) || errors.Is(err, ErrDamaged) {
		t.Errorf("reading gave %v", err)
	}
	must(t, x.Close())
	must(t, check(t, open(t, dir), 10))
}
