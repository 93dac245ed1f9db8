package shards

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"korvane.example/korvane/internal/storage/disk"
)

// vouchedFile holds the last cycle that was closed when the process vouched for a batch. That says when the disk's batches
// expire. The times of files cannot say so, because wrong clocks may have cut cycles early.
const vouchedFile = "vouched-after-cycle"

// LastVouchedAfter returns the last cycle that was closed when the process with this data folder vouched for a batch.
func LastVouchedAfter(dataDir string) (closed uint64, _ error) {
	path := filepath.Join(dataDir, vouchedFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	closed, err = strconv.ParseUint(string(text), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%s is damaged: %w", path, err)
	}
	return closed, nil
}

// A vouchedMark keeps the file up to date, with at most one write in a cycle.
type vouchedMark struct {
	dataDir string
	mu      sync.Mutex
	closed  uint64
}

func openVouchedMark(dataDir string) (*vouchedMark, error) {
	closed, err := LastVouchedAfter(dataDir)
	return &vouchedMark{dataDir: dataDir, closed: closed}, err
}

// raise must return before the process vouches for a batch that it found timely with this cycle closed.
func (m *vouchedMark) raise(closed uint64) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if closed <= m.closed {
		return nil
	}
	if err := disk.WriteFile(filepath.Join(m.dataDir, vouchedFile), strconv.AppendUint(nil, closed, 10)); err != nil {
		return err
	}
	m.closed = closed
	return nil
}
