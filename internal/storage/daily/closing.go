// Package daily holds closing states, and the history that is exported a day at a time.
//
// A closing state is the checkpoint that a state machine takes as its day turns. Its hash vouches for the snapshot and for every
// record, so for every used id and every remembered trade. A node keeps its last few in a [Keeper], and signs them when an export asks.
//
// An export's [Folder] has each audit log in parts, and beside those the signed closing states. The file of one has only the
// volumes that the closing states before it lack, and no blob that the audit log's parts have.
package daily

import (
	"crypto/sha256"
	"errors"
	"io"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/storage/archive"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/protocol"
)

// ErrDamaged says that a closing state is not as it was signed.
var ErrDamaged = errors.New("it is damaged, or is not what its group signed")

// A Closing describes a closing state. The council's and a ledger's follow the block that commits a day's last cycle, and a shard's the block that cuts it.
type Closing struct {
	Name auditlog.Name
	// Cycle is the last that had been committed, or for a shard cut, by the block of this Height.
	Cycle, Height uint64
	// Head is where the audit log stood.
	Head auditlog.Head
	// Size and Hash, by SHA-256, are those of the checkpoint.
	Size uint64
	Hash protocol.Hash
}

// Describe completes the description of a checkpoint, which is given in pieces.
func (c Closing) Describe(checkpoint ...[]byte) Closing {
	sum := sha256.New()
	c.Size = 0
	for _, piece := range checkpoint {
		sum.Write(piece)
		c.Size += uint64(len(piece))
	}
	sum.Sum(c.Hash[:0])
	return c
}

// Append appends the description's encoding.
func (c Closing) Append(b []byte) []byte {
	b = wire.AppendBytes(append(b, byte(c.Name.Group)), c.Name.StateMachine)
	b = c.Head.Append(wire.AppendUint(wire.AppendUint(b, c.Cycle), c.Height))
	return append(wire.AppendUint(b, c.Size), c.Hash[:]...)
}

// ReadClosing undoes Append.
func ReadClosing(r *wire.Reader) Closing {
	return Closing{
		Name: auditlog.Name{
			Group:        protocol.Group(r.UpTo(uint64(protocol.ReserveLedger))),
			StateMachine: r.Text(),
		},
		Cycle:  r.Uint(),
		Height: r.Uint(),
		Head:   auditlog.ReadHead(r),
		Size:   r.Uint(),
		Hash:   r.Hash(),
	}
}

// Claim returns what a group signs. Its label keeps it from passing for any other signed head. Its root is the closing state's digest.
func (c Closing) Claim(net *protocol.Network) protocol.Claim {
	root := sha256.Sum256(c.Append(append(wire.AppendBytes(nil, "korvane/4/closing-state"), net.ID[:]...)))
	return protocol.Claim{Slot: protocol.Slot{Kind: protocol.SignedHead, Stream: uint16(c.Name.Group), Number: c.Head.AuditRecords}, Root: root}
}

// A State is what a closing state's checkpoint holds.
type State struct {
	// Checkpoint is all of it, as a node saves it.
	Checkpoint []byte
	Contents   archive.Contents
	Snapshot   []byte
}

// WriteCheckpoint writes a checkpoint in chunks, for [Closing.ReadState].
func WriteCheckpoint(w io.Writer, checkpoint []byte) error {
	for piece := range slices.Chunk(checkpoint, protocol.ChunkSize) {
		if err := auditlog.WriteChunk(w, piece); err != nil {
			return err
		}
	}
	return nil
}

// ReadState reads the checkpoint that is described, and no more.
func (c Closing) ReadState(from io.Reader) (State, error) {
	var s State
	for left := c.Size; left > 0; left = c.Size - uint64(len(s.Checkpoint)) {
		piece, err := auditlog.ReadChunk(from)
		if err != nil {
			return s, asDamage(err)
		}
		if uint64(len(piece)) != min(left, protocol.ChunkSize) {
			return s, ErrDamaged
		}
		s.Checkpoint = append(s.Checkpoint, piece...)
	}
	if c.Describe(s.Checkpoint) != c {
		return s, ErrDamaged
	}
	r := wire.NewReader(s.Checkpoint)
	height := r.Uint()
	s.Contents = archive.ReadContents(r)
	head := auditlog.ReadHead(r)
	s.Snapshot = r.Rest()
	if r.Done() != nil {
		return s, disk.UnknownFormat("the closing state")
	}
	if height != c.Height || head != c.Head {
		return s, ErrDamaged
	}
	return s, nil
}

// asDamage leaves alone an error that is the host's.
func asDamage(err error) error {
	if errors.Is(err, auditlog.ErrCutShort) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return ErrDamaged
	}
	return err
}
