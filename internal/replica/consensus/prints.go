package consensus

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strconv"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
)

// A block's fingerprint is the start of its hash. The store keeps that long after it has pruned the block, so two histories
// can still be told apart there. Eight bytes show that blocks differ. Nothing may be signed because they are the same.
type fingerprint uint64

const (
	// unknown stands for a fingerprint that this disk has never had, or has lost.
	unknown fingerprint = 0

	// Each file has a place for printsInFile fingerprints, each with a checksum. The last keptPrintFiles take 100 MB.
	printSize      = 8 + 4
	printsInFile   = 1 << 14
	keptPrintFiles = 1 << 9
)

func printOf(hash [sha256.Size]byte) fingerprint {
	return fingerprint(binary.BigEndian.Uint64(hash[:]))
}

// hashIn returns the hash of the block in a record, or zeros.
func hashIn(record []byte) (hash [sha256.Size]byte, ok bool) {
	var commit cmtproto.Commit
	fields, err := split(record)
	if err != nil || len(fields) != 2 || commit.Unmarshal(fields[0]) != nil || len(commit.BlockID.Hash) != sha256.Size {
		return hash, false
	}
	return [sha256.Size]byte(commit.BlockID.Hash), true
}

func printIn(record []byte) fingerprint {
	hash, _ := hashIn(record)
	return printOf(hash)
}

func (p fingerprint) sealed(height uint64) []byte {
	b := binary.BigEndian.AppendUint64(nil, uint64(p))
	return binary.BigEndian.AppendUint32(b, crc32.Update(uint32(height), castagnoli, b))
}

// Differs reports whether this node's history is known to have another block at a height, which may be pruned. It reads no block.
func (l *Log) Differs(height uint64, hash [sha256.Size]byte) bool {
	own := l.store.fingerprint(height)
	return own != unknown && own != printOf(hash)
}

func (s *store) printsDir() string { return s.dir + "-pruned" }

func (s *store) printsPath(height uint64) string {
	return filepath.Join(s.printsDir(), fmt.Sprintf("%020d", height-height%printsInFile))
}

func (s *store) fingerprint(height uint64) fingerprint {
	s.mu.Lock()
	if seg := s.holder(height); seg != nil {
		defer s.mu.Unlock()
		return seg.prints[height-seg.first]
	}
	s.mu.Unlock()
	f, err := vfs.Open(s.printsPath(height))
	if err != nil {
		return unknown
	}
	defer f.Close()
	var sealed [printSize]byte
	_, _ = f.ReadAt(sealed[:], int64(height%printsInFile*printSize)) // What is not read fails the checksum.
	if p := fingerprint(binary.BigEndian.Uint64(sealed[:])); sealed == [printSize]byte(p.sealed(height)) {
		return p
	}
	return unknown
}

// keepPrints saves those of segments that are about to go, and that nobody appends to.
func (s *store) keepPrints(segments []*segment) error {
	if len(segments) == 0 {
		return nil
	}
	if err := disk.MkdirAll(s.printsDir()); err != nil {
		return err
	}
	var run []byte
	for i, seg := range segments {
		for j, p := range seg.prints {
			next := seg.first + uint64(j) + 1
			run = append(run, p.sealed(next-1)...)
			if next%printsInFile != 0 && (next < seg.next() || i+1 < len(segments) && segments[i+1].first == next) {
				continue
			}
			if err := s.writePrints(next-uint64(len(run))/printSize, run); err != nil {
				return err
			}
			run = nil
		}
	}
	files, err := disk.List(s.printsDir())
	for _, file := range files {
		first, notOurs := strconv.ParseUint(file.Name(), 10, 63)
		if notOurs == nil && first+keptPrintFiles*printsInFile < segments[len(segments)-1].next() {
			err = errors.Join(err, vfs.Remove(s.printsPath(first)))
		}
	}
	return errors.Join(err, disk.SyncDir(s.printsDir()))
}

// writePrints replaces the file, since a write in place would fail for ever on a page that has gone bad.
func (s *store) writePrints(first uint64, sealed []byte) error {
	path, offset := s.printsPath(first), int(first%printsInFile*printSize)
	data, err := disk.ReadOrSalvage(path, s.log)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	data = append(data, make([]byte, max(0, offset+len(sealed)-len(data)))...)
	copy(data[offset:], sealed)
	return replaceSynced(path, data)
}
