package index

import (
	"encoding/binary"
	"hash/crc32"
)

// Each group of keys has a Bloom filter of 12 bits a key. A key's bits all lie
// in one line, which has its own checksum, so a lookup reads and verifies just
// one cache line, and nothing has to be loaded when the index is opened.
const (
	groupKeys  = 10240
	filterSize = 16 << 10
	lineSize   = 64
	lineBits   = (lineSize - crc32.Size) * 8
	probeBits  = 7
)

// probe is a key's place in any filter.
type probe struct {
	line int
	bits [probeBits]uint16
}

func newProbe(hash uint64) probe {
	p := probe{line: int(hash%(filterSize/lineSize)) * lineSize}
	for i := range p.bits {
		hash *= 0x9e3779b97f4a7c15
		p.bits[i] = uint16((hash >> 32) * lineBits >> 32)
	}
	return p
}

func (p *probe) set(filter []byte) {
	for _, bit := range p.bits {
		filter[p.line+int(bit/8)] |= 1 << (bit % 8)
	}
}

// in has no branch, since half of a line's bits are set, and no processor could guess which.
func (p *probe) in(line []byte) bool {
	all := byte(1)
	for _, bit := range &p.bits {
		all &= line[bit/8] >> (bit % 8)
	}
	return all != 0
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksum covers the file's salt and the place in it as well as the data, so
// that good bytes in the wrong place count as damage.
func checksum(salt uint32, offset int64, data []byte) uint32 {
	return crc32.Update(salt^uint32(offset)^uint32(offset>>32), castagnoli, data)
}

// verify strips the checksum that ends frame, and reports whether it is right.
func verify(salt uint32, offset int64, frame []byte) ([]byte, bool) {
	data := frame[:len(frame)-crc32.Size]
	return data, binary.BigEndian.Uint32(frame[len(data):]) == checksum(salt, offset, data)
}
