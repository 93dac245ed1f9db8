package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
)

func TestFilesOfTheLogInAnUnknownFormatAreLeftAsTheyAre(t *testing.T) {
	record := seal(nil, binary.BigEndian.AppendUint64(nil, 1), bytes.Repeat([]byte{0xff}, 40))
	block := filepath.Join("blocks", "00000000000000000001"+segmentSuffix)
	for _, name := range []string{"wal", block, block + ".v2"} {
		c := newCluster(t, 4)
		n := c.nodes[0]
		n.fatal = make(chan error, 1)
		l := n.open()
		path := filepath.Join(l.cfg.Dir, name)
		c.check(disk.WriteFile(path, record))
		_, err := openWAL(&engine{log: l}, 0)
		if name != "wal" {
			c.check(l.Close())
			err = l.load(filepath.Dir(path))
		}
		if found, _ := os.ReadFile(path); !errors.Is(err, disk.ErrUnknownFormat) || !bytes.HasPrefix(found, record) {
			t.Errorf("%s: opening it gave %v", name, err)
		}
	}
}

// A stutter is the host's disk, except that one read finds nothing.
type stutter struct {
	vfs.FS
	before *int // how many files are opened first
}

func (s stutter) OpenFile(name string, flag int, perm fs.FileMode) (vfs.File, error) {
	if *s.before--; *s.before == -1 {
		return nil, fs.ErrNotExist
	}
	return os.OpenFile(name, flag, perm)
}

func TestAReadThatFailsOnceIsNoUnknownFormat(t *testing.T) {
	dir, log := t.TempDir(), slog.New(slog.DiscardHandler)
	record := seal(nil, binary.BigEndian.AppendUint64(nil, 1), join(nil, nil, nil))
	if err := disk.WriteFile(filepath.Join(dir, "00000000000000000001"+segmentSuffix), record); err != nil {
		t.Fatal(err)
	}
	s, err := openStore(dir, provesAll, log)
	if err != nil {
		t.Fatal(err)
	}
	defer s.close()
	s.spare <- <-s.spare
	for before := range 4 {
		unmount := vfs.Mount(dir, stutter{before: new(before)})
		err := s.checkFormat()
		if unmount(); err != nil {
			t.Errorf("read %d failed, and that gave: %v", before+1, err)
		}
	}
}
