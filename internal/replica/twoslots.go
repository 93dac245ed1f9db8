package replica

import (
	"bytes"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
)

const (
	// slotsSuffix tells a file of two slots from the sealed file that earlier releases keep under the plain name.
	slotsSuffix = ".slots"
	// slotUnit divides the size of a slot, so that the two share no page of the disk.
	slotUnit = 16 << 10
)

// A slotFile replaces a small value durably with one write and one sync, where writeSealed needs a new file and two syncs.
//
// Each half of the file is a slot, which holds a numbered and sealed value. The slot with the later value is never written to,
// so a write that is torn loses only the value that was not yet saved.
type slotFile struct {
	path string // without the suffix
	// slotSize is 0 until this process has written the whole file, and after a failure: what can be read need not be on the disk.
	slotSize int
	number   uint64 // of the later value
	last     []byte
}

// openSlots also returns the value, or nil if that is missing or damaged. It writes nothing.
// A sealed file is the later of the two, since the first save removes it.
func openSlots(path string, log *slog.Logger) (_ *slotFile, value []byte, _ error) {
	s := &slotFile{path: path}
	value, err := readSealed(path, log)
	if err != nil || value != nil {
		return s, value, err
	}
	file, err := disk.ReadOrSalvage(path+slotsSuffix, log)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	for _, slot := range [][]byte{file[:len(file)/2], file[len(file)/2:]} {
		r := wire.NewReader(unseal(wire.NewReader(slot).Bytes()))
		if number := r.Uint(); number > s.number {
			s.number = number
			value = r.Rest()
		}
	}
	return s, value, nil
}

// save may keep the slice.
func (s *slotFile) save(value []byte) error {
	if s.slotSize > 0 && bytes.Equal(value, s.last) {
		return nil
	}
	s.number++
	s.last = value
	slot := wire.AppendBytes(nil, seal(append(wire.AppendUint(nil, s.number), value...)))
	write := s.writeSlot
	if len(slot) > s.slotSize {
		write = s.writeWhole
	}
	err := write(slot)
	if err != nil {
		s.slotSize = 0
	}
	return err
}

func (s *slotFile) offset() int { return int(s.number%2) * s.slotSize }

func (s *slotFile) writeSlot(slot []byte) error {
	f, err := vfs.OpenFile(s.path+slotsSuffix, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(slot, int64(s.offset()))
	if err == nil {
		err = vfs.SyncData(f)
	}
	return errors.Join(err, f.Close())
}

func (s *slotFile) writeWhole(slot []byte) error {
	s.slotSize = (2*len(slot)/slotUnit + 1) * slotUnit
	file := make([]byte, 2*s.slotSize)
	copy(file[s.offset():], slot)
	if err := disk.WriteFile(s.path+slotsSuffix, file); err != nil {
		return err
	}
	if err := vfs.Remove(s.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return disk.SyncDir(filepath.Dir(s.path))
}
