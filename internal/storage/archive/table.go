package archive

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"math/bits"

	"korvane.example/korvane/internal/storage/index"
)

// table holds one volume's records in memory, in a few large allocations
// without pointers, which cost the garbage collector nothing to scan.
type table struct {
	chunks   [][]byte // Encoded records, which never move.
	slots    []slot   // Open addressing; a power of two, at most two thirds full.
	count    int
	expected int // How many records the volume before had.
	kept     [][32]byte
	size     int
	overflow *overflow // or nil
}

// slot locates a record. It is empty if hash is 0.
type slot struct{ hash, chunk, offset uint32 }

const chunkSize = 128 << 10

// atOnce is how many places in memory are asked for together.
const atOnce = 32

// seed is secret because members choose keys, and could make them collide.
var seed = maphash.MakeSeed()

func hashKey(key []byte) uint32 { return uint32(maphash.Bytes(seed, key)) | 1<<31 }

func (t *table) record(s slot) (key, value []byte) {
	key, value, _, _ = index.Cut(t.chunks[s.chunk][s.offset:])
	return key, value
}

func (t *table) get(hash uint32, key []byte) ([]byte, bool) {
	if t.count == 0 {
		return nil, false
	}
	mask := uint32(len(t.slots) - 1)
	for i := hash & mask; t.slots[i].hash != 0; i = (i + 1) & mask {
		if t.slots[i].hash == hash {
			if found, value := t.record(t.slots[i]); bytes.Equal(found, key) {
				return value, true
			}
		}
	}
	return nil, false
}

// mayHave sets maybe for each of the hashes that some key in the table has.
func (t *table) mayHave(hashes []uint32, maybe []bool) {
	if t.count == 0 {
		return
	}
	mask := uint32(len(t.slots) - 1)
	var firsts [atOnce]uint32
	for from := 0; from < len(hashes); from += atOnce {
		// These loads depend on no branch, so they wait for memory together.
		some := hashes[from:min(from+atOnce, len(hashes))]
		for n, hash := range some {
			firsts[n] = t.slots[hash&mask].hash
		}
		for n, hash := range some {
			found := firsts[n]
			for i := hash + 1; found != 0 && found != hash; i++ {
				found = t.slots[i&mask].hash
			}
			maybe[from+n] = maybe[from+n] || found != 0
		}
	}
}

func slotsFor(records int) int { return max(64, 1<<bits.Len(uint(records+records/2))) }

func (t *table) put(key, value []byte) {
	if 3*t.count >= 2*len(t.slots) {
		old := t.slots
		t.slots = make([]slot, max(2*len(old), slotsFor(t.expected)))
		clear(t.slots) // A page that is first read and then written faults twice.
		for _, s := range old {
			if s.hash != 0 {
				t.place(s)
			}
		}
	}
	hash, mask := hashKey(key), uint32(len(t.slots)-1)
	free := hash & mask
	for ; t.slots[free].hash != 0; free = (free + 1) & mask {
		if t.slots[free].hash != hash {
			continue
		}
		if found, _ := t.record(t.slots[free]); bytes.Equal(found, key) {
			panic(fmt.Sprintf("archive: key %x put twice", key))
		}
	}
	need := 2*binary.MaxVarintLen64 + len(key) + len(value)
	last := len(t.chunks) - 1
	if last < 0 || cap(t.chunks[last])-len(t.chunks[last]) < need {
		t.chunks = append(t.chunks, make([]byte, 0, max(need, min(t.size, chunkSize))))
		last++
	}
	t.slots[free] = slot{hash: hash, chunk: uint32(last), offset: uint32(len(t.chunks[last]))}
	t.chunks[last] = index.Append(t.chunks[last], key, value)
	t.count++
	t.size += len(key) + len(value)
}

func (t *table) place(s slot) {
	mask := uint32(len(t.slots) - 1)
	i := s.hash & mask
	for t.slots[i].hash != 0 {
		i = (i + 1) & mask
	}
	t.slots[i] = s
}
