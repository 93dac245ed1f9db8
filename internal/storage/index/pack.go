package index

import (
	"bytes"
	"encoding/binary"
	"math/bits"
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
	// These describe the last record. Its key is kept whole only if it is longer than its prefix.
	prefix                 Prefix
	long                   []byte
	keyLength, valueLength int
	begun                  bool
}

// Append appends one packed record.
func (p *Packer) Append(dst, key, value []byte) []byte {
	prefix, limit := PrefixOf(key), min(len(key), p.keyLength, maxShared)
	shared := min(prefix.shares(p.prefix), limit)
	for shared >= prefixSize && shared < limit && key[shared] == p.long[shared] {
		shared++
	}
	if p.begun && len(key) == p.keyLength && len(value) == p.valueLength {
		dst = append(dst, byte(shared))
	} else {
		dst = append(dst, byte(shared)|newLengths)
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(len(key))), uint64(len(value)))
	}
	if len(key) > prefixSize {
		p.long = append(p.long[:0], key...)
	}
	p.prefix = prefix
	p.keyLength = len(key)
	p.valueLength = len(value)
	p.begun = true
	return append(append(dst, key[shared:]...), value...)
}

// reset makes the next record a first one, which can be read without those before it.
func (p *Packer) reset() { *p = Packer{long: p.long} }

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
		dst = u.appendAlike(Append(dst, u.key, u.value))
	}
	return dst, true
}

// appendAlike is given records that end with the one that was read last. If that is short, it goes on with those of the same
// lengths, with two moves for each. It leaves anything odd to next.
func (u *unpacker) appendAlike(dst []byte) []byte {
	const move = 16
	keyLength, body := len(u.key), len(u.key)+len(u.value)
	if body > move || 2+keyLength > move {
		return dst
	}
	rest, last := u.rest, len(dst)-2-body
	for len(rest) > move && cap(dst)-len(dst) >= 2*move {
		shared, room := int(rest[0]), dst[:cap(dst)]
		if shared >= keyLength || rest[1] == room[last+2+shared] {
			break
		}
		at := len(dst)
		*(*[move]byte)(room[at:]) = [move]byte(room[last:])
		*(*[move]byte)(room[at+2+shared:]) = [move]byte(rest[1:])
		rest = rest[1+body-shared:]
		dst = room[:at+2+body]
		last = at
	}
	u.rest = rest
	copy(u.key, dst[last+2:])
	return dst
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

const prefixSize = 16

// shares returns with how many bytes two prefixes begin alike.
func (p Prefix) shares(other Prefix) int {
	if p.high != other.high {
		return bits.LeadingZeros64(p.high^other.high) / 8
	}
	return 8 + bits.LeadingZeros64(p.low^other.low)/8
}

// PrefixOf returns a key's prefix.
func PrefixOf(key []byte) Prefix {
	if len(key) >= 8 {
		kept := min(len(key), prefixSize)
		return Prefix{high: binary.BigEndian.Uint64(key), low: binary.BigEndian.Uint64(key[kept-8:]) << (8 * uint(prefixSize-kept))}
	}
	var padded [prefixSize]byte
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
