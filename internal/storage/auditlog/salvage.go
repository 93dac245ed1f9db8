package auditlog

import (
	"bytes"
	"errors"
	"fmt"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// salvagedLine begins a file that was read from one node's disk. No quorum has signed its end, so its signed head has no shares.
// That is followed by a [Salvage]. The rest is as in any other file.
const salvagedLine = "korvane salvaged tape 1\n"

// A Salvage says how far an audit log from one disk goes, and how much of it is more than that node's word.
type Salvage struct {
	// Height is the last block that the state machine had been given.
	Height uint64
	// Signed is the last audit record for which the disk has a quorum's signatures. It is zero if there is none.
	Signed protocol.KeptHead
}

// Header returns the start of a salvaged file that ends at a head.
func (s Salvage) Header(net *protocol.Network, g protocol.Group, end Head) []byte {
	header := bytes.NewBufferString(salvagedLine)
	header.Write(Header(net, protocol.Attestation{Claim: end.SignedHead(net, g), Epoch: net.Epoch()})[len(magic+version):])
	_ = WriteChunk(header, s.Signed.Append(wire.AppendUint(nil, s.Height))) // A buffer never fails.
	return header.Bytes()
}

func (r *Reader) readSalvage() error {
	chunk, err := r.chunk()
	if err != nil {
		return err
	}
	rest := wire.NewReader(chunk)
	r.Salvage = &Salvage{
		Height: rest.Uint(),
		Signed: protocol.ReadKeptHead(rest),
	}
	signed, end := r.Salvage.Signed, r.SignedHead
	switch {
	case rest.Done() != nil || len(end.Shares) > 0 || signed.Record > end.Claim.Number:
		return errors.New("its header is malformed")
	case signed.Record == 0:
		return nil
	}
	if err := r.net.Verify(signed.Attestation(end.Claim.Speaker())); err != nil {
		return fmt.Errorf("its signed head does not hold: %w", err)
	}
	return nil
}

// Mark returns the place in its group's history of the audit record that ends in this head.
func (h Head) Mark(height uint64) protocol.Mark {
	return protocol.Mark{Kind: protocol.AuditMark, Height: height, Record: h.AuditRecords, Hash: h.Chain}
}

// check is given the mark of each audit record. A nil Salvage finds nothing.
func (s *Salvage) check(m protocol.Mark) error {
	switch {
	case s == nil:
	case m.Height > s.Height:
		return errors.New("the audit record is of a later block than the header gives")
	case m.Record == s.Signed.Record && m != s.Signed.Mark:
		return errors.New("the audit records are not those that the signed head vouches for")
	}
	return nil
}

// Raw returns the entries as the log had them, and their blobs.
func (b *Block) Raw() (entries, blobs [][]byte) { return b.entries, b.blobs }

// Head returns the end of what has been read.
func (r *Reader) Head() Head { return r.head }

// HashOf returns the hash by which a recovery names the heads of a group's audit logs, in the order of [Names].
func HashOf(heads ...Head) protocol.Hash {
	return protocol.Leaf(wire.AppendList(nil, heads, Head.Append))
}

// UpTo returns the head as it was after a block.
func (t *Log) UpTo(height uint64) Head {
	for number := t.Head().AuditRecords; number > 0; number-- {
		if head, at, ok := t.At(number); ok && at <= height {
			return head
		}
	}
	return start(t.name)
}
