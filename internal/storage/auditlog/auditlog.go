// Package auditlog keeps what a machine was given, so that anyone can give it the
// same again. A log is pruned, and holds whatever a lying proposer put in it. A
// tape is kept for good, and holds only the entries, and the rows of members' entries, that had an effect.
//
// Each frame is one block's entries, and is chained to those before it by hash.
// Every honest replica has the same tape, so a quorum can sign any [Head], and
// that one attestation vouches for every byte up to there.
package auditlog

import (
	"crypto/sha256"
	"encoding/binary"
	"sync/atomic"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// KeyFrame is the first byte of a frame's record, which is serial. The machines use small letters.
const KeyFrame = 'T'

// A Head names the start of a tape: so many frames, and the hash of them all.
type Head struct {
	Frames uint64
	Chain  protocol.Hash
}

// start is the head of an empty tape. The name keeps one tape from passing for another.
func start(name string) Head {
	return Head{Chain: sha256.Sum256(wire.AppendBytes(wire.AppendBytes(nil, "korvane/1/tape"), name))}
}

func (h Head) next(frame []byte) Head {
	sum := sha256.New()
	sum.Write(h.Chain[:])
	sum.Write(frame)
	return Head{h.Frames + 1, protocol.Hash(sum.Sum(nil))}
}

// Append appends the head's encoding.
func (h Head) Append(b []byte) []byte { return append(wire.AppendUint(b, h.Frames), h.Chain[:]...) }

// ReadHead undoes Append.
func ReadHead(r *wire.Reader) Head { return Head{r.Uint(), r.Hash()} }

// A frame is the entries of one block as the log had them, and the blobs that they name.
type frame struct {
	height  uint64
	epoch   uint32
	entries [][]byte
	blobs   []protocol.Hash
}

func (f frame) append(b []byte) []byte {
	b = wire.AppendChunks(wire.AppendUint(wire.AppendUint(b, f.height), f.epoch), f.entries)
	return wire.AppendList(b, f.blobs, func(h protocol.Hash, b []byte) []byte { return append(b, h[:]...) })
}

func readFrame(r *wire.Reader) frame {
	return frame{r.Uint(), r.Uint32(), machine.ReadItems(r), wire.List(r, sha256.Size, (*wire.Reader).Hash)}
}

func frameKey(number uint64) []byte { return binary.BigEndian.AppendUint64([]byte{KeyFrame}, number) }

// A Tape lives in its machine's records. One goroutine may write it while others read.
type Tape struct {
	name    string
	records machine.Records
	head    atomic.Pointer[Head]
}

// New returns the empty tape of the machine with this name.
func New(name string, records machine.Records) *Tape {
	t := &Tape{name: name, records: records}
	t.Restore(start(name))
	return t
}

// Head returns the end of the tape.
func (t *Tape) Head() Head { return *t.head.Load() }

// Restore moves the end to where it was at a checkpoint. The records must be as of the same block.
func (t *Tape) Restore(h Head) { t.head.Store(&h) }

// Record adds what [machine.Loaded.Effective] returned for a block.
func (t *Tape) Record(height uint64, epoch uint32, entries []machine.Entry, blobs []protocol.Hash) {
	if len(entries) == 0 {
		return
	}
	f := frame{height: height, epoch: epoch, blobs: blobs}
	for _, e := range entries {
		f.entries = append(f.entries, encode(e))
	}
	for _, blob := range blobs {
		t.records.Keep(blob)
	}
	data := f.append(nil)
	head := t.Head().next(data)
	t.records.Put(frameKey(head.Frames), append(data, head.Chain[:]...))
	t.Restore(head)
}

func encode(e machine.Entry) []byte {
	if e.Statement.Kind == protocol.BatchStored {
		e.Items = nil // The batch is among the blobs.
	}
	return e.Encode()
}

// HeadAt returns the head as it was after so many frames, if the tape has come that far.
func (t *Tape) HeadAt(frames uint64) (Head, bool) {
	if frames == 0 {
		return start(t.name), true
	}
	record, ok := t.records.Get(frameKey(frames))
	if !ok {
		return Head{}, false
	}
	return Head{frames, protocol.Hash(record[len(record)-sha256.Size:])}, true
}
