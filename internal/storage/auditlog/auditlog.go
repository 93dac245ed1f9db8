// Package auditlog keeps what a state machine was given, so that anyone can give it the same again. The consensus
// log is pruned, and holds whatever a Byzantine proposer put in it. An audit log is kept for good, and holds
// only the entries, and the rows of members' entries, that had an effect.
//
// Each audit record is one block's entries, and is chained to those before it by hash. Every honest
// replica has the same audit log, so a quorum can sign any [Head], and that one attestation vouches
// for every byte up to there.
package auditlog

import (
	"crypto/sha256"
	"encoding/binary"
	"sync/atomic"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// KeyAuditRecord is the first byte of an audit record's key, which is serial. No state machine may use it.
const KeyAuditRecord = 'T'

// A Head names the start of an audit log: so many audit records, and the hash of them all.
type Head struct {
	AuditRecords uint64
	Chain        protocol.Hash
}

// start is the head of an empty audit log. The name keeps one audit log from passing for another.
func start(name string) Head {
	return Head{Chain: sha256.Sum256(wire.AppendBytes(wire.AppendBytes(nil, "korvane/1/tape"), name))}
}

func (h Head) next(auditRecord []byte) Head {
	sum := sha256.New()
	sum.Write(h.Chain[:])
	sum.Write(auditRecord)
	return Head{AuditRecords: h.AuditRecords + 1, Chain: protocol.Hash(sum.Sum(nil))}
}

// Append appends the head's encoding.
func (h Head) Append(b []byte) []byte {
	return append(wire.AppendUint(b, h.AuditRecords), h.Chain[:]...)
}

// ReadHead undoes Append.
func ReadHead(r *wire.Reader) Head {
	return Head{
		AuditRecords: r.Uint(),
		Chain:        r.Hash(),
	}
}

// An auditRecord is the entries of one block as the log had them, and the blobs that they name. It ends with what the state
// machine chose in that block, if anything. All but the last piece of a long choice go ahead, in records that have no entries.
type auditRecord struct {
	height  uint64
	epoch   uint32
	entries [][]byte
	blobs   []protocol.Hash
	choice  []byte
}

// choicePiece is the most bytes of a choice in one audit record.
const choicePiece = protocol.ChunkSize

func (f auditRecord) append(b []byte) []byte {
	b = wire.AppendChunks(wire.AppendUint(wire.AppendUint(b, f.height), f.epoch), f.entries)
	b = wire.AppendList(b, f.blobs, func(h protocol.Hash, b []byte) []byte { return append(b, h[:]...) })
	return append(b, f.choice...)
}

func readAuditRecord(r *wire.Reader) auditRecord {
	return auditRecord{
		height:  r.Uint(),
		epoch:   r.Uint32(),
		entries: machine.ReadItems(r),
		blobs:   wire.List(r, sha256.Size, (*wire.Reader).Hash),
		choice:  r.Rest(),
	}
}

func auditRecordKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{KeyAuditRecord}, number)
}

// A Log lives in its state machine's records. One goroutine may write it while others read.
type Log struct {
	name    string
	records machine.Records
	head    atomic.Pointer[Head]
}

// New returns the empty audit log of the state machine with this name.
func New(name string, records machine.Records) *Log {
	t := &Log{name: name, records: records}
	t.Restore(start(name))
	return t
}

// In returns the audit log as it is now, to be read through another view of the same records.
func (t *Log) In(records machine.Records) *Log {
	view := &Log{name: t.name, records: records}
	view.Restore(t.Head())
	return view
}

// Head returns the end of the audit log.
func (t *Log) Head() Head { return *t.head.Load() }

// Restore moves the end to where it was at a checkpoint. The records must be as of the same block.
func (t *Log) Restore(h Head) { t.head.Store(&h) }

// Record adds what [machine.Loaded.Effective] returned for a block, and what [machine.ChoiceOf] did.
func (t *Log) Record(height uint64, epoch uint32, entries []machine.Entry, blobs []protocol.Hash, choice ...byte) {
	if len(entries) == 0 {
		return
	}
	head := t.Head()
	for ; len(choice) > choicePiece; choice = choice[choicePiece:] {
		head = t.put(head, auditRecord{height: height, epoch: epoch, choice: choice[:choicePiece]})
	}
	f := auditRecord{height: height, epoch: epoch, blobs: blobs, choice: choice}
	for _, e := range entries {
		f.entries = append(f.entries, encode(e))
	}
	for _, blob := range blobs {
		t.records.Keep(blob)
	}
	t.Restore(t.put(head, f))
}

func (t *Log) put(head Head, f auditRecord) Head {
	data := f.append(nil)
	head = head.next(data)
	t.records.Put(auditRecordKey(head.AuditRecords), append(data, head.Chain[:]...))
	return head
}

func encode(e machine.Entry) []byte {
	if e.Claim.Kind == protocol.BatchStored {
		e.Items = nil // The batch is among the blobs.
	}
	return e.Encode()
}

// HeadAt returns the head as it was after so many audit records, if the audit log has come that far.
func (t *Log) HeadAt(auditRecords uint64) (Head, bool) {
	if auditRecords == 0 {
		return start(t.name), true
	}
	head, _, ok := t.At(auditRecords)
	return head, ok
}

// At returns the head that ends in an audit record, and the height of that record's block.
func (t *Log) At(number uint64) (_ Head, height uint64, ok bool) {
	record, ok := t.records.Get(auditRecordKey(number))
	if !ok {
		return Head{}, 0, false
	}
	return Head{AuditRecords: number, Chain: protocol.Hash(record[len(record)-sha256.Size:])}, wire.NewReader(record).Uint(), true
}
