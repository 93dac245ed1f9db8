package auditlog

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// An audit log's file is a line with the magic and the version, the hash of the genesis, and then
// parts, each after its length in four bytes: first the signed head, with the handovers that lead to
// its roster, and then each audit record with its chain, followed by its blobs. Nothing else is
// allowed, so a quorum has vouched for every byte.
const (
	magic    = "korvane tape "
	version  = "1\n"
	maxChunk = 64 << 20
)

// A Name says whose audit log it is.
type Name struct {
	Group        protocol.Group
	StateMachine string // as its follower is called
}

// Council names the audit log of the council itself.
var Council = Name{Group: protocol.Council, StateMachine: "council"}

// Shard names the audit log of a shard of intake.
func Shard(i int) Name { return Name{Group: protocol.Council, StateMachine: fmt.Sprint("shard-", i)} }

// Ledger names the audit log of a ledger.
func Ledger(g protocol.Group) Name { return Name{Group: g, StateMachine: "ledger"} }

// Names lists a group's audit logs. The council's own comes before those of its shards.
func Names(net *protocol.Network, g protocol.Group) []Name {
	if g.IsLedger() {
		return []Name{Ledger(g)}
	}
	names := []Name{Council}
	for i := range net.Shards {
		names = append(names, Shard(i))
	}
	return names
}

// Among reports whether an audit log belongs to one host's part of an export. With nil that part is
// everything, with an empty list it is all but the shards' audit logs, and otherwise it is only those of the listed shards.
func (n Name) Among(shards []int) bool {
	if len(shards) == 0 {
		return shards == nil || n == Council || n.Group.IsLedger()
	}
	return slices.ContainsFunc(shards, func(shard int) bool { return n == Shard(shard) })
}

// Files lists the files of those of a group's audit logs that are [Name.Among] some shards.
func Files(net *protocol.Network, g protocol.Group, shards []int) (files []string) {
	for _, name := range Names(net, g) {
		if name.Among(shards) {
			files = append(files, name.File())
		}
	}
	return files
}

// File returns the name of the audit log's file in an export.
func (n Name) File() string {
	if n.Group.IsLedger() {
		return n.Group.String() + ".tape"
	}
	return n.StateMachine + ".tape"
}

// SignedHead returns the claim by which a group vouches for an audit log up to this head. It names the
// genesis, because a signature names only the keys, and two networks may have the same.
func (h Head) SignedHead(net *protocol.Network, g protocol.Group) protocol.Claim {
	root := sha256.Sum256(slices.Concat(net.ID[:], h.Chain[:]))
	return protocol.Claim{Slot: protocol.Slot{Kind: protocol.SignedHead, Stream: uint16(g), Number: h.AuditRecords}, Root: root}
}

// WriteChunk writes one part of a file, after its length.
func WriteChunk(w io.Writer, chunk []byte) error {
	if _, err := w.Write(binary.BigEndian.AppendUint32(nil, uint32(len(chunk)))); err != nil {
		return err
	}
	_, err := w.Write(chunk)
	return err
}

// Header returns the start of a file, which [Log.Copy] completes.
func Header(net *protocol.Network, signedHead protocol.Attestation) []byte {
	header := bytes.NewBufferString(magic + version + string(net.ID[:]))
	handovers := net.HandoversAfter(0)[:signedHead.Epoch]
	_ = WriteChunk(header, wire.AppendList(signedHead.Append(nil), handovers, protocol.Handover.Append)) // A buffer never fails.
	return header.Bytes()
}

// Copy writes the first so many audit records, with their blobs.
func (t *Log) Copy(w io.Writer, auditRecords uint64, blob func(protocol.Hash) ([]byte, error)) error {
	return t.CopyAfter(w, 0, auditRecords, blob)
}

// CopyAfter is Copy without some audit records at the start.
func (t *Log) CopyAfter(w io.Writer, after, auditRecords uint64, blob func(protocol.Hash) ([]byte, error)) error {
	for number := min(after, auditRecords) + 1; number <= auditRecords; number++ {
		record, ok := t.records.Get(auditRecordKey(number))
		if !ok {
			return fmt.Errorf("the audit log has no record %d", number)
		}
		if err := WriteChunk(w, record); err != nil {
			return err
		}
		for _, hash := range readAuditRecord(wire.NewReader(record)).blobs {
			data, err := blob(hash)
			if err == nil {
				err = WriteChunk(w, data)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// A Block is one audit record of a file, with its blobs.
type Block struct {
	AuditRecord uint64 // from 1
	Before      Head   // the end of the audit log without this record
	Height      uint64
	Epoch       uint32 // of the roster that is to have signed its entries
	Size        int    // in the file
	Choice      []byte // as given to [Log.Record]

	entries [][]byte
	hashes  []protocol.Hash
	blobs   [][]byte
}

// Len returns the number of entries. On a true audit log, Load returns them all to its state machine.
func (b *Block) Len() int { return len(b.entries) }

// Attestations returns the entries' attestations, not yet verified.
func (b *Block) Attestations() (list []protocol.Attestation) {
	for _, data := range b.entries {
		if e, _ := machine.ParseEntry(data); len(e.Shares) > 0 {
			list = append(list, e.Attestation)
		}
	}
	return list
}

// Load checks the entries of some streams as a follower does.
func (b *Block) Load(net *protocol.Network, g protocol.Group, reads machine.Streams) (machine.Loaded, error) {
	return machine.Load(net, g, b.Epoch, b.entries, reads, func(hash protocol.Hash) ([]byte, error) {
		if i := slices.Index(b.hashes, hash); i >= 0 {
			return b.blobs[i], nil
		}
		return nil, fmt.Errorf("blob %x is missing", hash)
	})
}

// HoldsOnly reports whether the audit record is exactly what [Log.Record] makes of these entries and blobs.
func (b *Block) HoldsOnly(entries []machine.Entry, blobs []protocol.Hash) bool {
	return len(entries) > 0 && slices.Equal(b.hashes, blobs) && slices.EqualFunc(b.entries, entries, func(data []byte, e machine.Entry) bool {
		return bytes.Equal(data, encode(e))
	})
}

// A Reader reads a file, and checks each audit record against the chain, and the end against the
// signed head.
type Reader struct {
	SignedHead protocol.Attestation
	// Salvage is nil unless the file is from one node's disk. Nobody has then signed SignedHead.
	Salvage *Salvage

	net       *protocol.Network
	from      *bufio.Reader
	fileEnd   protocol.Claim // the signed head of the file that is being read
	more      func() (*Reader, error)
	head      Head
	height    uint64
	epoch     uint32
	continued bool // whether the last audit record was only a piece of a choice
}

var laterVersion = regexp.MustCompile(`^([2-9]|[1-9][0-9]{1,3})\n$`)

// NewReader verifies the header of an audit log of this network, which learns the rosters in it.
func NewReader(file io.Reader, net *protocol.Network, name Name) (*Reader, error) {
	r := &Reader{net: net, from: bufio.NewReaderSize(file, 64<<10), head: start(name.StateMachine)}
	line, _ := r.from.ReadSlice('\n')
	if string(line) == partLine {
		if err := r.readStart(); err != nil {
			return nil, err
		}
		line, _ = r.from.ReadSlice('\n')
	}
	salvaged := string(line) == salvagedLine
	switch found, isAuditLog := bytes.CutPrefix(line, []byte(magic)); {
	case salvaged:
	case !isAuditLog:
		return nil, errors.New("it is not an audit log")
	case laterVersion.Match(found):
		return nil, fmt.Errorf("its format is %s, and this program reads %s: %w", bytes.TrimSpace(found), version[:1], protocol.ErrUnknownVersion)
	case string(found) != version:
		return nil, fmt.Errorf("its format is %.8q, and this program reads %s", bytes.TrimSpace(found), version[:1])
	}
	var of protocol.Hash
	if _, err := io.ReadFull(r.from, of[:]); err != nil || of != net.ID {
		return nil, fmt.Errorf("it is of genesis %x, and not of %x", of, net.ID)
	}
	chunk, err := r.chunk()
	if err != nil {
		return nil, err
	}
	rest := wire.NewReader(chunk)
	r.SignedHead = protocol.ReadAttestation(rest)
	handovers := protocol.ReadHandovers(rest)
	if s := r.SignedHead.Claim; rest.Done() != nil || s.Kind != protocol.SignedHead || s.Speaker() != name.Group || len(handovers) != int(r.SignedHead.Epoch) ||
		s.Number < r.head.AuditRecords {
		return nil, errors.New("its signed head is malformed")
	}
	r.fileEnd = r.SignedHead.Claim
	if err := net.Learn(handovers...); err != nil {
		return nil, err
	}
	if salvaged {
		return r, r.readSalvage()
	}
	if err := net.Verify(r.SignedHead); err != nil {
		return nil, fmt.Errorf("its signed head does not hold: %w", err)
	}
	return r, nil
}

// ErrCutShort says that a chunk is not whole.
var ErrCutShort = errors.New("the file is cut short, or a length in it is damaged")

func (r *Reader) chunk() ([]byte, error) { return ReadChunk(r.from) }

// ReadChunk undoes WriteChunk.
func ReadChunk(from io.Reader) ([]byte, error) {
	var length [4]byte
	_, err := io.ReadFull(from, length[:])
	size := binary.BigEndian.Uint32(length[:])
	if size > maxChunk {
		return nil, ErrCutShort
	}
	chunk := make([]byte, size)
	if err == nil {
		_, err = io.ReadFull(from, chunk)
	}
	if err == io.EOF || err == io.ErrUnexpectedEOF {
		err = ErrCutShort
	}
	return chunk, err
}

// AuditRecords returns how many audit records have been read.
func (r *Reader) AuditRecords() uint64 { return r.head.AuditRecords }

// Next returns the next block. It returns io.EOF only at an end that the signed head names.
func (r *Reader) Next() (*Block, error) {
	var choice []byte
	for size := 0; ; {
		var chunks [][]byte
		b, err := r.next(func(_ Head, chunk []byte) error {
			chunks = append(chunks, chunk)
			return nil
		})
		if err != nil {
			return nil, err
		}
		choice = append(choice, b.Choice...)
		size += b.Size
		if !r.continued {
			b.blobs = chunks[1:]
			b.Choice = choice
			b.Size = size
			return b, nil
		}
	}
}

// Skim checks the next audit record as Next does, and keeps none of it. That is for a file whose end has not been checked yet,
// in which a forged audit record may name any number of blobs. Visit is given the audit record and then each blob,
// with the head that ends in that record. Those bytes are true if the head is.
func (r *Reader) Skim(visit func(head Head, chunk []byte) error) error {
	_, err := r.next(visit)
	return err
}

func (r *Reader) next(visit func(head Head, chunk []byte) error) (*Block, error) {
	for r.head.AuditRecords == r.fileEnd.Number {
		if err := r.endFile(); err != nil {
			return nil, err
		}
	}
	record, err := r.chunk()
	if err != nil {
		return nil, err
	}
	data := record[:max(0, len(record)-sha256.Size)]
	head := r.head.next(data)
	if !bytes.Equal(head.Chain[:], record[len(data):]) {
		return nil, errors.New("the audit record does not match its hash, or is out of its place")
	}
	f, err := wire.Parse(data, readAuditRecord)
	if err != nil || f.height < r.height || (f.height == r.height) != r.continued {
		return nil, errors.New("the audit record is malformed")
	}
	if f.epoch > r.SignedHead.Epoch {
		return nil, errors.New("the roster that signed its head had retired by this audit record")
	}
	if f.epoch < r.epoch {
		return nil, errors.New("the audit record goes back to a roster that had retired")
	}
	if err := r.Salvage.check(head.Mark(f.height)); err != nil {
		return nil, err
	}
	if err := visit(head, record); err != nil {
		return nil, err
	}
	b := &Block{AuditRecord: head.AuditRecords, Before: r.head, Height: f.height, Epoch: f.epoch, Size: 4 + len(record), entries: f.entries, hashes: f.blobs, Choice: f.choice}
	for _, hash := range f.blobs {
		blob, err := r.chunk()
		if err != nil {
			return nil, err
		}
		if sha256.Sum256(blob) != hash {
			return nil, fmt.Errorf("blob %x does not match its hash", hash)
		}
		if err := visit(head, blob); err != nil {
			return nil, err
		}
		b.Size = b.Size + 4 + len(blob)
	}
	r.head = head
	r.height = f.height
	r.epoch = f.epoch
	r.continued = len(f.entries) == 0 && len(f.blobs) == 0 && len(f.choice) == choicePiece
	return b, nil
}
