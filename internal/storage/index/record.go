package index

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/bits"
)

// Append adds one record to dst: the lengths of key and value as the shortest
// unsigned varints, then key and value.
func Append(dst, key, value []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(key)))
	dst = binary.AppendUvarint(dst, uint64(len(value)))
	return append(append(dst, key...), value...)
}

// Size returns how many bytes Append adds.
func Size(key, value []byte) int {
	prefixed := func(b []byte) int { return (bits.Len(uint(len(b))|1)+6)/7 + len(b) }
	return prefixed(key) + prefixed(value)
}

// Cut splits the first record off records without copying. It accepts only
// what Append writes.
func Cut(records []byte) (key, value, rest []byte, ok bool) {
	if len(records) >= 2 && records[0]|records[1] < 0x80 { // Nearly all records are short.
		if k, end := 2+int(records[0]), 2+int(records[0])+int(records[1]); end <= len(records) {
			return records[2:k:k], records[k:end:end], records[end:], true
		}
	}
	k, n := cutLength(records)
	v, m := cutLength(records[n:])
	rest = records[n+m:]
	if n == 0 || m == 0 || k > len(rest) || v > len(rest)-k {
		return nil, nil, nil, false
	}
	return rest[:k:k], rest[k : k+v : k+v], rest[k+v:], true
}

// cutLength returns the leading varint and its size, which is 0 if it is bad.
func cutLength(b []byte) (length, size int) {
	x, n := cutUvarint(b)
	if x > uint64(len(b)) {
		return 0, 0
	}
	return int(x), n
}

// cutUvarint is cutLength for a number of any size.
func cutUvarint(b []byte) (x uint64, size int) {
	x, n := binary.Uvarint(b)
	if n <= 0 || (n > 1 && b[n-1] == 0) {
		return 0, 0
	}
	return x, n
}

// Check counts the records in a batch. It fails unless they are well formed
// and their keys strictly ascend.
func Check(batch []byte) (int, error) {
	var previous []byte
	count := 0
	for ; len(batch) > 0; count++ {
		key, _, rest, ok := Cut(batch)
		if !ok {
			return 0, errors.New("malformed record")
		}
		if count > 0 && bytes.Compare(previous, key) >= 0 {
			return 0, errors.New("records out of order")
		}
		previous = key
		batch = rest
	}
	return count, nil
}

// seek returns the first record of a sorted batch whose key is at least target.
func seek(batch, target []byte) (key, value []byte, ok bool) {
	for {
		key, value, batch, ok = Cut(batch)
		if !ok || bytes.Compare(key, target) >= 0 {
			return key, value, ok
		}
	}
}
