package daily

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"errors"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/storage/archive"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/protocol"
)

// A base's file is a title, and then parts as in an audit log's: the checkpoint in pieces, and the
// blobs of [archive.Contents.Walk]. The hash of each part follows from the manifest and from the parts before it.
const baseTitle = "korvane base 1\n"

// BaseFile returns the path of a state machine's base.
func (d Day) BaseFile(name auditlog.Name) string {
	return strings.TrimSuffix(d.Part(name), filepath.Ext(name.File())) + ".base"
}

// A State is what a checkpoint holds.
type State struct {
	Height   uint64
	Contents archive.Contents
	Head     auditlog.Head
	Snapshot []byte
}

// walk opens a checkpoint, and goes through its blobs. Only a shard reads its batches again.
func walk(name auditlog.Name, checkpoint []byte, fetch func(hash protocol.Hash, isBatch bool) ([]byte, error)) (State, error) {
	s, err := wire.Parse(checkpoint, func(r *wire.Reader) State {
		return State{
			Height:   r.Uint(),
			Contents: archive.ReadContents(r),
			Head:     auditlog.ReadHead(r),
			Snapshot: r.Rest(),
		}
	})
	if err != nil {
		return s, disk.UnknownFormat("the base")
	}
	batch := func(hash protocol.Hash) error {
		_, err := fetch(hash, true)
		return err
	}
	if name.Among([]int{}) {
		batch = nil
	}
	return s, s.Contents.Walk(func(hash protocol.Hash) ([]byte, error) { return fetch(hash, false) }, batch)
}

func writeCheckpoint(w io.Writer, checkpoint []byte) error {
	_, err := io.WriteString(w, baseTitle)
	for piece := range slices.Chunk(checkpoint, protocol.ChunkSize) {
		if err == nil {
			err = auditlog.WriteChunk(w, piece)
		}
	}
	return err
}

// WriteBase writes the file of a checkpoint.
func WriteBase(w io.Writer, name auditlog.Name, checkpoint []byte, fetch archive.Fetch) error {
	if err := writeCheckpoint(w, checkpoint); err != nil {
		return err
	}
	_, err := walk(name, checkpoint, func(hash protocol.Hash, _ bool) ([]byte, error) {
		blob, err := fetch(hash)
		if err != nil {
			return nil, err
		}
		return blob, auditlog.WriteChunk(w, blob)
	})
	return err
}

// A Taker is given the parts of a base, once they have been checked. Any field may be nil.
type Taker struct {
	// Copy gets the file itself.
	Copy io.Writer
	Blob func(hash protocol.Hash, blob []byte, isBatch bool) error
	// Progress is called after each part that is read.
	Progress func()
}

// ReadBase reads the file of a base. It stops at the first part that is wrong, with [ErrDamaged].
func ReadBase(file io.Reader, base auditlog.Base, take Taker) (State, error) {
	take.Copy = cmp.Or(take.Copy, io.Discard)
	if take.Progress == nil {
		take.Progress = func() {}
	}
	s, err := readBase(bufio.NewReader(file), base, take)
	if errors.Is(err, auditlog.ErrCutShort) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = ErrDamaged
	}
	return s, err
}

func readBase(from *bufio.Reader, base auditlog.Base, take Taker) (State, error) {
	title := make([]byte, len(baseTitle))
	if _, err := io.ReadFull(from, title); err != nil || string(title) != baseTitle {
		return State{}, cmp.Or(err, ErrDamaged)
	}
	var checkpoint []byte
	for left := base.Size; left > 0; left = base.Size - uint64(len(checkpoint)) {
		piece, err := auditlog.ReadChunk(from)
		if err != nil || uint64(len(piece)) != min(left, protocol.ChunkSize) {
			return State{}, cmp.Or(err, ErrDamaged)
		}
		checkpoint = append(checkpoint, piece...)
		take.Progress()
	}
	if sha256.Sum256(checkpoint) != base.Hash {
		return State{}, ErrDamaged
	}
	if err := writeCheckpoint(take.Copy, checkpoint); err != nil {
		return State{}, err
	}
	s, err := walk(base.Name, checkpoint, func(hash protocol.Hash, isBatch bool) ([]byte, error) {
		blob, err := auditlog.ReadChunk(from)
		if err != nil || sha256.Sum256(blob) != hash {
			return nil, cmp.Or(err, ErrDamaged)
		}
		take.Progress()
		if err := auditlog.WriteChunk(take.Copy, blob); err != nil || take.Blob == nil {
			return blob, err
		}
		return blob, take.Blob(hash, blob, isBatch)
	})
	if err != nil {
		return s, err
	}
	if _, err := from.ReadByte(); err != io.EOF {
		return s, cmp.Or(err, ErrDamaged)
	}
	return s, nil
}
