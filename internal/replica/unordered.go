package replica

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"strings"
	"sync"

	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
	"korvane.example/korvane/protocol"
)

// Unordered keeps batches that the log may never order, in a file each, so that they can be deleted. No state machine
// reads from it: one that needs such a batch has it copied to the other blobs first. So nothing that is deleted here is history.
type Unordered struct {
	dir     string
	writing [256]sync.Mutex // held to write or remove a file, by the first byte of its hash

	mu      sync.Mutex
	batches map[protocol.Hash]unorderedBatch
}

// An unorderedBatch is what decides when a batch lapses.
type unorderedBatch struct {
	shard int
	cycle uint64
}

func (u *Unordered) path(hash protocol.Hash, b unorderedBatch) string {
	return filepath.Join(u.dir, fmt.Sprintf("%d-%d-%x", b.shard, b.cycle, hash[:]))
}

// Open finds what an earlier run has left in a folder.
func (u *Unordered) Open(dir string) error {
	u.dir = dir
	u.batches = map[protocol.Hash]unorderedBatch{}
	if err := disk.MkdirAll(dir); err != nil {
		return err
	}
	files, err := vfs.ReadDir(dir)
	for _, file := range files {
		var b unorderedBatch
		var digits string
		_, _ = fmt.Sscanf(file.Name(), "%d-%d-%s", &b.shard, &b.cycle, &digits) // Any other name leaves no digits.
		if hash, wrong := hex.DecodeString(digits); wrong == nil && len(hash) == sha256.Size {
			u.batches[protocol.Hash(hash)] = b
		} else if strings.HasSuffix(digits, ".tmp") {
			err = errors.Join(err, vfs.Remove(filepath.Join(dir, file.Name()))) // A crash has cut its writing short.
		}
	}
	return err
}

// Put returns once a batch is synced. The shard and the cycle are those that it names.
func (u *Unordered) Put(shard int, cycle uint64, data []byte) error {
	hash, b := protocol.Hash(sha256.Sum256(data)), unorderedBatch{shard: shard, cycle: cycle}
	u.writing[hash[0]].Lock()
	defer u.writing[hash[0]].Unlock()
	if err := disk.WriteFile(u.path(hash, b), data); err != nil {
		return err
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.batches[hash] = b
	return nil
}

// Get returns a batch that is here, and intact.
func (u *Unordered) Get(hash protocol.Hash) ([]byte, bool) {
	u.mu.Lock()
	b, found := u.batches[hash]
	u.mu.Unlock()
	if !found {
		return nil, false
	}
	data, err := disk.ReadOrKeep(u.path(hash, b), u.dir)
	if err != nil || sha256.Sum256(data) != hash {
		return nil, false
	}
	return data, true
}

// divide returns the batches that are here, and the hashes of the others.
func (u *Unordered) divide(hashes []protocol.Hash) (here [][]byte, others []protocol.Hash) {
	for _, hash := range hashes {
		if data, ok := u.Get(hash); ok {
			here = append(here, data)
		} else {
			others = append(others, hash)
		}
	}
	return here, others
}

// Discard deletes each batch that is needless, as judged by the shard and the cycle that it names.
func (u *Unordered) Discard(needless func(shard int, cycle uint64) bool) error {
	u.mu.Lock()
	batches := maps.Clone(u.batches)
	u.mu.Unlock()
	for hash, b := range batches {
		if !needless(b.shard, b.cycle) {
			continue
		}
		if err := u.remove(hash, b); err != nil {
			return err
		}
	}
	return nil
}

// remove need not sync. A file that a power cut brings back is discarded again.
func (u *Unordered) remove(hash protocol.Hash, b unorderedBatch) error {
	u.writing[hash[0]].Lock()
	defer u.writing[hash[0]].Unlock()
	u.mu.Lock()
	delete(u.batches, hash)
	u.mu.Unlock()
	if err := vfs.Remove(u.path(hash, b)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
