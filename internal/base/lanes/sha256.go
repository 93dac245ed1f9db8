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

// Sum256 sets each of sums to the SHA-256 of the prefix and the message of its number.
func (way Hashing) Sum256(sums [][32]byte, prefix []byte, message func(i int) []byte) {
	if way.path == Portable || len(sums) < 2 {
		for i := range sums {
			sums[i] = sumOne(prefix, message(i))
		}
		return
	}
	h := hashers.Get().(*hasher)
	n, blocks := 0, 0
	for i := range sums {
		m := message(i)
		if len(prefix)+len(m) > longestMessage {
			sums[i] = sumOne(prefix, m)
			continue
		}
		blocks = max(blocks, h.pad(n, prefix, m))
		h.places[n] = i
		n++
		if n == len(h.messages) {
			h.flush(way, sums, n, blocks)
			n = 0
			blocks = 0
		}
	}
	h.flush(way, sums, n, blocks)
	hashers.Put(h)
}

func sumOne(prefix, message []byte) (sum [32]byte) {
	h := sha256.New()
	h.Write(prefix)
	h.Write(message)
	h.Sum(sum[:0])
	return sum
}

// pad puts a message in a lane, and returns its number of blocks.
func (h *hasher) pad(lane int, prefix, message []byte) int {
	to, size := &h.messages[lane], len(prefix)+len(message)
	blocks := (size+8)/64 + 1
	*(*[64]byte)(to[size&^63:]) = [64]byte{}
	*(*[64]byte)(to[64*(blocks-1):]) = [64]byte{}
	copy(to[:], prefix)
	copy(to[len(prefix):], message)
	to[size] = 0x80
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
