package daily

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strings"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
	"korvane.example/korvane/protocol"
)

// Kept is how many closing states a node keeps of each state machine. That covers a long weekend without an export.
const Kept = 4

// A Keeper is the folder in which a node keeps a state machine's last closing states. The node itself needs none of them, so one that is
// damaged is only not offered. Each file has the description with its hash, as one chunk, and then the checkpoint.
type Keeper string

func (k Keeper) path(auditRecords uint64) string {
	return filepath.Join(string(k), fmt.Sprintf("%020d", auditRecords))
}

// Keep saves a closing state, and drops the oldest. One goroutine may call it, while others read.
func (k Keeper) Keep(c Closing, checkpoint ...[]byte) error {
	description := c.Describe(checkpoint...).Append(nil)
	sum := sha256.Sum256(description)
	var header bytes.Buffer
	_ = auditlog.WriteChunk(&header, append(sum[:], description...)) // A buffer never fails.
	if err := disk.MkdirAll(string(k)); err != nil {
		return err
	}
	if err := disk.WriteParts(k.path(c.Head.AuditRecords), append([][]byte{header.Bytes()}, checkpoint...)); err != nil {
		return err
	}
	files, err := vfs.ReadDir(string(k))
	kept := 0
	for i := len(files) - 1; i >= 0; i-- {
		if kept == Kept || strings.HasSuffix(files[i].Name(), ".tmp") {
			err = errors.Join(err, vfs.RemoveAll(filepath.Join(string(k), files[i].Name())))
		} else {
			kept++
		}
	}
	return err
}

// List describes the closing states that can be read, oldest first.
func (k Keeper) List() (all []Closing) {
	files, _ := vfs.ReadDir(string(k)) // What cannot be listed is not offered.
	for _, f := range files {
		path := filepath.Join(string(k), f.Name())
		c, file, err := openKept(path)
		if err != nil {
			continue
		}
		_ = file.Close() // It was only read.
		if path == k.path(c.Head.AuditRecords) {
			all = append(all, c)
		}
	}
	return all
}

func openKept(path string) (Closing, vfs.File, error) {
	file, err := vfs.Open(path)
	if err != nil {
		return Closing{}, nil, err
	}
	chunk, err := auditlog.ReadChunk(file)
	r := wire.NewReader(chunk)
	sum := r.Hash()
	c := ReadClosing(r)
	if err != nil || r.Done() != nil || sum != sha256.Sum256(chunk[len(sum):]) {
		return c, nil, errors.Join(fs.ErrNotExist, file.Close())
	}
	return c, file, nil
}

// Copy writes the checkpoint of the closing state that follows so many audit records, for [Closing.ReadState] to read and check.
func (k Keeper) Copy(w io.Writer, auditRecords uint64) error {
	c, file, err := openKept(k.path(auditRecords))
	if err != nil {
		return err
	}
	defer file.Close()
	piece := make([]byte, protocol.ChunkSize)
	for left := c.Size; left > 0 && err == nil; left -= uint64(len(piece)) {
		piece = piece[:min(left, protocol.ChunkSize)]
		if _, err = io.ReadFull(file, piece); err == nil {
			err = auditlog.WriteChunk(w, piece)
		}
	}
	return err
}
