// Package machine is the contract between a replicated log and the pure state
// machines that follow it: a shard of intake, the council, and a ledger.
//
// A state machine reads no clock and touches no socket or file. It is given the entries of each block
// in order, keeps its history in [Records], and returns what its group now has to say. Every honest
// replica therefore says the same, byte for byte, which is why signing its output can never be a
// mistake.
package machine

import (
	"encoding/binary"
	"fmt"
	"io"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// A StateMachine turns blocks into output of type Out.
type StateMachine[Out any] interface {
	Reader
	// Apply takes the entries of the next block that Load returned. It must call [Entry.Ignore]
	// on each that changes nothing, and a block of such entries must be as good as an empty one.
	Apply(height uint64, entries []Entry) Out
	// Busy asks that a checkpoint be put off, because time matters just now.
	Busy() bool
	// Snapshot encodes the state, identically on every replica.
	Snapshot() []byte
	// Restore replaces the state by a snapshot. Records must be as of the same block.
	Restore(snapshot []byte) error
}

// A Large state machine may have a snapshot of gigabytes, which a checkpoint must not copy.
type Large interface {
	// SnapshotParts returns the snapshot in pieces. They may be shared with the state, and nobody changes them.
	SnapshotParts() [][]byte
}

// SnapshotParts returns any state machine's snapshot in pieces.
func SnapshotParts[Out any](m StateMachine[Out]) [][]byte {
	if large, ok := m.(Large); ok {
		return large.SnapshotParts()
	}
	return [][]byte{m.Snapshot()}
}

// A Dated state machine has history that may be archived. An archived record can still be read, but
// slowly, and perhaps only from a peer, so Apply should have no need of one.
type Dated interface {
	// Serials returns the first bytes of the keys that may be archived. The
	// next eight bytes of such a key are a big-endian number that rises with time.
	Serials() []byte
	// Days returns the date of the open cycle, and the oldest trade date that matters, or zero.
	Days() (today, retentionCutoff protocol.Date)
}

// A Settler is a state machine that nets or books cycles, which a restart has to do again from its last checkpoint.
type Settler interface {
	// Settled returns the last cycle committed.
	Settled() uint64
	// Effort returns a running total of the work in committed cycles, in units of one obligation netted. A snapshot
	// does not have the total, so only its growth means anything, and that is the same at every replica.
	// Finished is false while the last cycle's finality still waits for this state machine to apply a block.
	Effort() (total uint64, finished bool)
}

// Records is a state machine's history. It is too large for memory, and never changes once written.
// Keys that start with a byte below 'A' belong to this package.
type Records interface {
	// Get returns a value that the caller must not modify.
	Get(key []byte) ([]byte, bool)
	// MayHave is false for each key that surely has no record. It is true for the others, and by
	// chance for a few more. The keys all have one size, and lie end to end.
	MayHave(keys []byte, keySize int) []bool
	// Put copies a record. Each key is put at most once.
	Put(key, value []byte)
	// Keep notes that history is incomplete without this blob.
	Keep(blob protocol.Hash)
	// KeepReadable is Keep for a blob of which Read may later be asked for anything within this beginning.
	KeepReadable(blob protocol.Hash, beginning []byte)
	// Read returns a stretch of such a blob, which the caller must not modify.
	Read(Excerpt) []byte
}

// A BulkPutter is Records that can put many at once for less than each would cost.
type BulkPutter interface {
	// PutEach is Put for keys of one size and values of one size, which lie end to end.
	PutEach(keys []byte, keySize int, values []byte)
}

// PutEach is [BulkPutter.PutEach] for any records.
func PutEach(records Records, keys []byte, keySize int, values []byte) {
	if bulk, ok := records.(BulkPutter); ok {
		bulk.PutEach(keys, keySize, values)
		return
	}
	count := len(keys) / keySize
	for i := range count {
		records.Put(keys[i*keySize:][:keySize], values[i*len(values)/count:][:len(values)/count])
	}
}

// Lookup reads a record that the state machine wrote itself.
func Lookup[T any](records Records, key []byte, read func(*wire.Reader) T) (v T, ok bool) {
	value, ok := records.Get(key)
	if !ok {
		return v, false
	}
	v, err := wire.Parse(value, read)
	if err != nil {
		panic(fmt.Sprintf("record %x cannot be read: %v", key, err))
	}
	return v, true
}

// A Bulletin is a decided list of items, ready to be signed.
type Bulletin struct {
	Claim protocol.Claim
	Items [][]byte
}

const (
	keyPublished = iota
	keyTaken
	keyChunk
	keyPiece // only where there is no store of blobs
)

// SlotKeys is how many first bytes this package's keys of slots have, from zero. All are
// serial: a slot's number follows the SlotSeries bytes that name its stream.
const (
	SlotKeys   = keyChunk + 1
	SlotSeries = 4
)

func slotKey(kind byte, slot protocol.Slot) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16([]byte{kind, byte(slot.Kind)}, slot.Stream), slot.Number)
}

// Issue puts items in a slot, and records them so that they can be signed and sent again later. Each
// chunk of a long item is a record of its own, so no record is long.
func Issue(records Records, slot protocol.Slot, items [][]byte) Bulletin {
	manifests := ManifestsOf(items)
	b := Bulletin{Claim: manifests.Tree().Claim(slot), Items: items}
	records.Put(slotKey(keyPublished, slot), manifests.Append(b.Claim.Append(nil)))
	for i, o := range manifests {
		for j := range o.Chunks() {
			// Two items may have a chunk in common.
			key := chunkKey(slot, o.ChunkHash(j))
			if _, again := records.Get(key); !again {
				records.Put(key, protocol.Chunk(items[i], j))
			}
		}
	}
	return b
}

// Publish is Issue for a claim whose items are kept in some other way.
func Publish(records Records, s protocol.Claim) {
	records.Put(slotKey(keyPublished, s.Slot), Manifests{}.Append(s.Append(nil)))
}

func chunkKey(slot protocol.Slot, hash protocol.Hash) []byte {
	return append(slotKey(keyChunk, slot), hash[:]...)
}

// PublishedManifests returns what was published in a slot, without reading the chunks of long items.
func PublishedManifests(records Records, slot protocol.Slot) (s protocol.Claim, manifests Manifests, ok bool) {
	manifests, ok = Lookup(records, slotKey(keyPublished, slot), func(r *wire.Reader) Manifests {
		s = protocol.ReadClaim(r)
		return wire.List(r, 1, protocol.ReadManifest)
	})
	return s, manifests, ok
}

// Chunk returns a chunk of a long item that was published in a slot.
func Chunk(records Records, slot protocol.Slot, hash protocol.Hash) ([]byte, bool) {
	return records.Get(chunkKey(slot, hash))
}

// Published returns all that was published in a slot.
func Published(records Records, slot protocol.Slot) (Bulletin, bool) {
	s, manifests, ok := PublishedManifests(records, slot)
	items, err := manifests.Items(func(hash protocol.Hash) ([]byte, error) {
		if chunk, ok := Chunk(records, slot, hash); ok {
			return chunk, nil
		}
		return nil, io.ErrUnexpectedEOF
	})
	return Bulletin{Claim: s, Items: items}, ok && err == nil
}

// Take records the signatures on which the state machine acted. They prove afterwards that it was
// right to, and incriminate a signer who later says otherwise.
func Take(records Records, a protocol.Attestation) {
	records.Put(slotKey(keyTaken, a.Claim.Slot), a.Append(nil))
}

// Taken returns what Take recorded for a slot.
func Taken(records Records, slot protocol.Slot) (protocol.Attestation, bool) {
	return Lookup(records, slotKey(keyTaken, slot), protocol.ReadAttestation)
}

// Memory is Records in a map, for state machines that run without a disk.
type Memory map[string][]byte

// Get implements Records.
func (m Memory) Get(key []byte) ([]byte, bool) {
	value, ok := m[string(key)]
	return value, ok
}

// Put implements Records.
func (m Memory) Put(key, value []byte) {
	if _, exists := m[string(key)]; exists {
		panic(fmt.Sprintf("record %x is written twice", key))
	}
	m[string(key)] = append([]byte{}, value...)
}

// Keep implements Records.
func (Memory) Keep(protocol.Hash) {}

// MayHave implements Records.
func (m Memory) MayHave(keys []byte, keySize int) []bool {
	maybe := make([]bool, len(keys)/keySize)
	for i := range maybe {
		_, maybe[i] = m.Get(keys[i*keySize:][:keySize])
	}
	return maybe
}

// KeepReadable implements Records.
func (m Memory) KeepReadable(blob protocol.Hash, beginning []byte) { PutPieces(m, blob, beginning) }

// Read implements Records.
func (m Memory) Read(e Excerpt) []byte { return ReadPieces(m, e) }
