package lanes

import (
	"crypto/sha256"
	"encoding/binary"
	"sync"
)

// longestMessage is the most that fits a lane, with its padding.
const longestMessage = len(padded{}) - 9

// fewestInLanes is how many messages it takes for sixteen lanes to beat one message after another.
const fewestInLanes = 12

// A Hashing is a way to hash: on a path, and with or without the processor's SHA extensions.
type Hashing struct {
	path       Path
	extensions bool
}

// BestHashing returns the quickest way that this processor has.
var BestHashing = sync.OnceValue(func() Hashing {
	var features uint32
	if Best() != Portable { // Package cpu does not know of the extensions.
		detectSHA(&features)
	}
	return Hashing{path: Best(), extensions: features>>29&1 == 1}
})

// A hasher has sixteen lanes, and no pointers.
type hasher struct {
	messages [16]padded
	sums     [16][32]byte
	state    [8][16]uint32
	counts   [16]int32
	places   [16]int
	sizes    [16]int
}

var hashers = sync.Pool{New: func() any { return &aligned[hasher](1)[0] }}

// Sum256 sets each of sums to the SHA-256 of the prefix and the message of its number. Message may
// append to the room that it is given, which saves a copy, or return bytes of its own.
func (way Hashing) Sum256(sums [][32]byte, prefix []byte, message func(room []byte, i int) []byte) {
	h := hashers.Get().(*hasher)
	defer hashers.Put(h)
	if way.path == Portable || len(sums) < 2 || len(prefix) >= longestMessage {
		for i := range sums {
			sums[i] = sumOne(prefix, message(h.messages[0][:0], i))
		}
		return
	}
	for lane := range min(len(sums), len(h.messages)) {
		copy(h.messages[lane][:], prefix)
	}
	n, blocks := 0, 0
	for i := range sums {
		room := h.messages[n][len(prefix):longestMessage:longestMessage]
		m := message(room[:0], i)
		if len(m) > len(room) {
			sums[i] = sumOne(prefix, m)
			continue
		}
		if len(m) > 0 && &m[0] != &room[0] {
			copy(room, m)
		}
		blocks = max(blocks, h.pad(n, len(prefix)+len(m)))
		h.places[n] = i
		n++
		if n == len(h.messages) {
			h.flush(way, sums, n, blocks)
			n = 0
			blocks = 0
		}
	}
	h.flush(way, sums, n, blocks)
}

func sumOne(prefix, message []byte) (sum [32]byte) {
	h := sha256.New()
	h.Write(prefix)
	h.Write(message)
	h.Sum(sum[:0])
	return sum
}

// pad ends the message of this size in a lane, and returns its number of blocks.
func (h *hasher) pad(lane, size int) int {
	to, blocks := &h.messages[lane], (size+8)/64+1
	to[size] = 0x80
	if rest := to[size+1:]; len(rest) >= 64 {
		*(*[64]byte)(rest) = [64]byte{}
	} else {
		clear(rest)
	}
	binary.BigEndian.PutUint64(to[64*blocks-8:], uint64(8*size))
	h.counts[lane] = int32(-blocks)
	h.sizes[lane] = size
	return blocks
}

// flush hashes the first n lanes, of which the longest has so many blocks.
func (h *hasher) flush(way Hashing, sums [][32]byte, n, blocks int) {
	clear(h.counts[n:])
	switch {
	case n >= fewestInLanes && (way.path == IFMA || !way.extensions):
		way.path.sum256(&h.sums, &h.state, &h.messages, &h.counts, blocks)
	case n > 0 && way.extensions:
		sum256PairsSHA(&h.sums, &h.state, &h.messages, &h.counts, (n+1)/2)
	default:
		for lane := range n {
			h.sums[lane] = sha256.Sum256(h.messages[lane][:h.sizes[lane]])
		}
	}
	for lane, place := range h.places[:n] {
		sums[place] = h.sums[lane]
	}
}
