package shards

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"sync"

	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
)

// vouchedFile holds the last cycle that was closed when the process vouched for a batch. That says when the disk's batches
// expire. The times of files cannot say so, because wrong clocks may have cut cycles early.
const vouchedFile = "vouched-after-cycle"

// LastVouchedAfter returns the last cycle that was closed when the process with this data folder vouched for a batch.
func LastVouchedAfter(dataDir string) (closed uint64, _ error) {
	path := filepath.Join(dataDir, vouchedFile)
	data, err := vfs.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	closed, sound, err := disk.DecodeNumber(path, data)
	if err == nil && !sound {
		return 0, fmt.Errorf("%s %w", path, errVouchedDamaged)
	}
	return closed, err
}

var errVouchedDamaged = errors.New("is damaged, so it is not known when this disk's batches expire; keep the disk until five cycles have been cut, and a minute has passed, since its process stopped")

// A vouchedMark keeps the file up to date, with at most one write in a cycle.
type vouchedMark struct {
	dataDir string
	mu      sync.Mutex
	closed  uint64
	// A damaged file is left as it is until the process is ready. Before that, its shards may be behind what the file said.
	damaged bool
	ready   func() bool
	lastCut func() uint64 // by the council
}

func openVouchedMark(dataDir string, ready func() bool, lastCut func() uint64, log *slog.Logger) (*vouchedMark, error) {
	// An unreadable file becomes a damaged one. A missing one would say that the disk has no batch to keep.
	if _, err := disk.ReadOrSalvage(filepath.Join(dataDir, vouchedFile), log); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	closed, err := LastVouchedAfter(dataDir)
	damaged := errors.Is(err, errVouchedDamaged)
	if err != nil && !damaged {
		return nil, err
	}
	return &vouchedMark{dataDir: dataDir, closed: closed, damaged: damaged, ready: ready, lastCut: lastCut}, nil
}

// raise must return before the process vouches for a batch that it found timely with this cycle closed.
func (m *vouchedMark) raise(closed uint64) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.damaged && !m.ready() || !m.damaged && closed <= m.closed {
		return nil
	}
	if m.damaged {
		closed = max(closed, m.lastCut()) // A standby shard that has just been woken is behind, though the process is ready.
	}
	if err := disk.WriteFile(filepath.Join(m.dataDir, vouchedFile), disk.EncodeNumber(closed)); err != nil {
		return err
	}
	m.closed = closed
	m.damaged = false
	return nil
}
