package auditlog

import (
	"bytes"
	"crypto/sha256"
	"io"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A Base describes the checkpoint that a state machine took at a day's end. For the council and a ledger that follows
// the block which committed the day's last cycle, and for a shard the block which cut it.
type Base struct {
	Name Name
	// Cycle is the day's last.
	Cycle uint64
	// Head is where the audit log stood at the checkpoint, whose bytes have this Size and this SHA-256 Hash.
	Head Head
	Size uint64
	Hash protocol.Hash
	// End is where the audit log stood at Height, the block in which its group committed the cycle. Only a shard's differs from Head.
	End    Head
	Height uint64
}

// Append appends the description's encoding.
func (b Base) Append(to []byte) []byte {
	to = wire.AppendUint(wire.AppendBytes(append(to, byte(b.Name.Group)), b.Name.StateMachine), b.Cycle)
	to = append(wire.AppendUint(b.Head.Append(to), b.Size), b.Hash[:]...)
	return wire.AppendUint(b.End.Append(to), b.Height)
}

// ReadBase undoes Append.
func ReadBase(r *wire.Reader) Base {
	return Base{
		Name: Name{
			Group:        protocol.Group(r.Byte()),
			StateMachine: r.Text(),
		},
		Cycle:  r.Uint(),
		Head:   ReadHead(r),
		Size:   r.Uint(),
		Hash:   r.Hash(),
		End:    ReadHead(r),
		Height: r.Uint(),
	}
}

// Claim returns what a group signs to attest the base. Its label keeps it from passing for any other signed head.
func (b Base) Claim(net *protocol.Network) protocol.Claim {
	root := sha256.Sum256(b.Append(append(wire.AppendBytes(nil, "korvane/1/base"), net.ID[:]...)))
	return protocol.Claim{Slot: protocol.Slot{Kind: protocol.SignedHead, Stream: uint16(b.Name.Group), Number: b.End.AuditRecords}, Root: root}
}

// HeadBy returns the head as it was after a block. It looks only beyond an earlier head.
func (t *Log) HeadBy(height uint64, earlier Head) Head {
	for last := t.Head().AuditRecords; earlier.AuditRecords < last; {
		middle := last - (last-earlier.AuditRecords)/2
		if head, at, ok := t.At(middle); ok && at <= height {
			earlier = head
		} else {
			last = middle - 1
		}
	}
	return earlier
}

// A Place is how far a [Reader] has come.
type Place struct {
	Head   Head
	Height uint64
	Epoch  uint32
}

// Place returns the end of what has been read.
func (r *Reader) Place() Place { return Place{Head: r.head, Height: r.height, Epoch: r.epoch} }

// StartAt tells a new Reader that its file lacks the audit records up to a place. The zero Place is the genesis.
func (r *Reader) StartAt(p Place) {
	if p != (Place{}) {
		r.head = p.Head
		r.height = p.Height
		r.epoch = p.Epoch
	}
}

// ReadHeader reads just what [Header] wrote, and checks none of it.
func ReadHeader(file io.Reader) ([]byte, error) {
	var header bytes.Buffer
	if _, err := io.CopyN(&header, file, int64(len(magic+version)+sha256.Size)); err != nil && err != io.EOF {
		return nil, err
	}
	_, err := ReadChunk(io.TeeReader(file, &header))
	return header.Bytes(), err
}

// Series says which of a state machine's records are serial, with those of its audit log, as an archive is to be told.
func Series(stateMachine any) (series [256]uint8) {
	for key := range machine.SlotKeys {
		series[key] = machine.SlotSeries
	}
	series[KeyAuditRecord] = 1
	if dated, ok := stateMachine.(machine.Dated); ok {
		for _, key := range dated.Serials() {
			series[key] = 1
		}
	}
	return series
}
