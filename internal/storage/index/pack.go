package index

import (
	"bytes"
	"encoding/binary"
)

// Sorted records are packed for the disk by front coding: each key leaves out the bytes that it shares with the key before it.
//
// A packed record begins with one byte, whose low seven bits count the shared bytes. If its high bit is set, the
// lengths of the key and of the value follow as varints. Otherwise both are those of the record before. Then come
// the rest of the key and the value. So a record among many of its kind costs one byte more than what is new in it.
const (
	newLengths = 0x80
	maxShared  = newLengths - 1
)

// A Packer packs records whose keys strictly ascend. The zero value is ready to pack a first record.
type Packer struct {
	last        []byte
	valueLength int
	begun       bool
}

// Append appends one packed record.
func (p *Packer) Append(dst, key, value []byte) []byte {
	shared := 0
	for limit := min(len(key), len(p.last), maxShared); shared < limit && key[shared] == p.last[shared]; {
		shared++
	}
	if p.begun && len(key) == len(p.last) && len(value) == p.valueLength {
		dst = append(dst, byte(shared))
	} else {
		dst = append(dst, byte(shared)|newLengths)
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(len(key))), uint64(len(value)))
	}
	p.last = append(p.last[:0], key...)
	p.valueLength = len(value)
	p.begun = true
	return append(append(dst, key[shared:]...), value...)
}

// reset makes the next record a first one, which can be read without those before it.
func (p *Packer) reset() { *p = Packer{last: p.last[:0]} }

// An unpacker reads packed records in order. It accepts only what a Packer writes.
type unpacker struct {
	rest       []byte
	key, value []byte // of the record that was read last; key is overwritten by the next
	begun      bool
}

// next reads one record, of which there must be more, and reports whether it is well formed.
func (u *unpacker) next() bool {
	first, rest := u.rest[0], u.rest[1:]
	shared := int(first & maxShared)
	keyLength, valueLength := len(u.key), len(u.value)
	if first&newLengths != 0 {
		k, n := cutUvarint(rest)
		v, m := cutUvarint(rest[n:])
		if n == 0 || m == 0 || k > uint64(len(rest)+shared) || v > uint64(len(rest)) || u.begun && int(k) == keyLength && int(v) == valueLength {
			return false
		}
		keyLength = int(k)
		valueLength = int(v)
		rest = rest[n+m:]
	} else if !u.begun {
		return false
	}
	fresh := keyLength - shared
	if fresh < 0 || shared > len(u.key) || fresh+valueLength > len(rest) {
		return false
	}
	if fresh > 0 && shared < min(len(u.key), maxShared) && rest[0] == u.key[shared] {
		return false // It shares more than it says.
	}
	u.key = append(u.key[:shared], rest[:fresh]...)
	u.value = rest[fresh : fresh+valueLength : fresh+valueLength]
	u.rest = rest[fresh+valueLength:]
	u.begun = true
	return true
}

// Unpack appends packed records to dst as Append would write them, and reports whether they are well formed.
func Unpack(dst, packed []byte) ([]byte, bool) {
	u := unpacker{rest: packed, key: make([]byte, 0, 64)}
	for len(u.rest) > 0 {
		if !u.next() {
			return nil, false
		}
		dst = Append(dst, u.key, u.value)
	}
	return dst, true
}

// findPacked returns the value of a key among packed records.
func findPacked(packed, key []byte) (value []byte, ok bool) {
	u := unpacker{rest: packed, key: make([]byte, 0, 64)}
	// A key that shares more with the one before it than that did with the target is, like that one, below the target.
	matched := 0
	for len(u.rest) > 0 {
		if first := u.rest[0]; first < newLengths && int(first) > matched && int(first) <= len(u.key) {
			if size := 1 + len(u.key) - int(first) + len(u.value); size <= len(u.rest) {
				copy(u.key[first:], u.rest[1:])
				u.rest = u.rest[size:]
				continue
			}
		}
		if !u.next() {
			return nil, false
		}
		if order := bytes.Compare(u.key, key); order >= 0 {
			return u.value, order == 0
		}
		for matched = 0; matched < len(u.key) && u.key[matched] == key[matched]; {
			matched++
		}
	}
	return nil, false
}

// A Prefix is the first 16 bytes of a key, padded with zeros. Keys whose prefixes differ sort as those do, so
// most comparisons need not look at the keys themselves.
type Prefix struct{ high, low uint64 }

// PrefixOf returns a key's prefix.
func PrefixOf(key []byte) Prefix {
	var padded [16]byte
	copy(padded[:], key)
	return Prefix{high: binary.BigEndian.Uint64(padded[:]), low: binary.BigEndian.Uint64(padded[8:])}
}

// Compare returns -1, 0 or 1.
func (p Prefix) Compare(other Prefix) int {
	switch {
	case p.high < other.high || p.high == other.high && p.low < other.low:
		return -1
	case p == other:
		return 0
	}
	return 1
}
