// Package wire holds the few building blocks of Korvane's binary formats.
//
// Every value has exactly one encoding, so whatever parses encodes back to the
// same bytes. That is what lets a hash stand for a value.
package wire

import (
	"encoding/binary"
	"errors"
	"math"
)

// ErrMalformed reports bytes that are short, too long, or not canonical.
var ErrMalformed = errors.New("malformed encoding")

// AppendUint appends v as an unsigned LEB128 number.
func AppendUint[T ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int](b []byte, v T) []byte {
	return binary.AppendUvarint(b, uint64(v))
}

// AppendInt appends v as a zigzag LEB128 number.
func AppendInt(b []byte, v int64) []byte { return binary.AppendVarint(b, v) }

// AppendBool appends one byte, 0 or 1.
func AppendBool(b []byte, v bool) []byte {
	if v {
		return append(b, 1)
	}
	return append(b, 0)
}

// AppendBytes appends v after its length.
func AppendBytes[T ~string | ~[]byte](b []byte, v T) []byte {
	return append(AppendUint(b, len(v)), v...)
}

// AppendList appends the number of items, then each of them.
func AppendList[T any](b []byte, items []T, each func(T, []byte) []byte) []byte {
	b = AppendUint(b, len(items))
	for _, item := range items {
		b = each(item, b)
	}
	return b
}

// AppendChunks appends a list of byte strings.
func AppendChunks(b []byte, chunks [][]byte) []byte {
	return AppendList(b, chunks, func(c, b []byte) []byte { return AppendBytes(b, c) })
}

// A Reader takes values off the front of a byte string. After the first fault
// it returns only zeros, so a decoder reads straight through and asks Done once.
// Slices that it returns share memory with its input.
type Reader struct {
	rest   []byte
	failed bool
	text   string // a copy of the whole input, if texts are to be cut from that
}

// NewReader reads from b.
func NewReader(b []byte) *Reader { return &Reader{rest: b} }

// NewTextReader reads from b, and allocates once for all its texts. Whoever keeps one for long must copy it.
func NewTextReader(b []byte) *Reader { return &Reader{rest: b, text: string(b)} }

// NewCopiedReader is NewTextReader for a caller who has the copy of b already.
func NewCopiedReader(b []byte, copied string) *Reader { return &Reader{rest: b, text: copied} }

// Parse runs read over the whole of b.
func Parse[T any](b []byte, read func(*Reader) T) (T, error) {
	r := NewReader(b)
	v := read(r)
	if err := r.Done(); err != nil {
		var zero T
		return zero, err
	}
	return v, nil
}

// Require fails the reader unless ok.
func (r *Reader) Require(ok bool) {
	if !ok {
		r.rest = nil
		r.failed = true
	}
}

// Failed reports whether anything so far was malformed. What has been read may then break the rules of its
// type, so a decoder must ask this before it does more with a value than store it.
func (r *Reader) Failed() bool { return r.failed }

// Done reports whether everything was well formed and nothing is left.
func (r *Reader) Done() error {
	if r.failed || len(r.rest) > 0 {
		return ErrMalformed
	}
	return nil
}

// Len returns how many bytes are left.
func (r *Reader) Len() int { return len(r.rest) }

// Rest takes all that is left.
func (r *Reader) Rest() []byte { return r.Take(len(r.rest)) }

// Take takes n bytes, or returns nil if there are fewer.
func (r *Reader) Take(n int) []byte {
	r.Require(n <= len(r.rest))
	if r.failed {
		return nil
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

// Byte takes one byte.
func (r *Reader) Byte() byte {
	if b := r.Take(1); len(b) == 1 {
		return b[0]
	}
	return 0
}

// Bool takes one byte, which must be 0 or 1.
func (r *Reader) Bool() bool {
	b := r.Byte()
	r.Require(b <= 1)
	return b == 1
}

// Hash takes 32 bytes.
func (r *Reader) Hash() (h [32]byte) {
	copy(h[:], r.Take(len(h)))
	return h
}

// Signature takes 64 bytes.
func (r *Reader) Signature() (s [64]byte) {
	copy(s[:], r.Take(len(s)))
	return s
}

// Uint takes an unsigned number in its shortest form.
func (r *Reader) Uint() uint64 { return r.UpTo(math.MaxUint64) }

// UpTo takes an unsigned number that may not exceed limit.
func (r *Reader) UpTo(limit uint64) uint64 {
	if len(r.rest) > 0 && uint64(r.rest[0]) <= min(limit, 0x7f) {
		v := r.rest[0]
		r.rest = r.rest[1:]
		return uint64(v)
	}
	v, n := binary.Uvarint(r.rest)
	if v > limit || n < 1 || n > 1 && r.rest[n-1] == 0 {
		r.Require(false)
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// Uint32 takes an unsigned number that fits 32 bits.
func (r *Reader) Uint32() uint32 { return uint32(r.UpTo(1<<32 - 1)) }

// Int takes a signed number.
func (r *Reader) Int() int64 {
	u := r.Uint()
	return int64(u>>1) ^ -int64(u&1)
}

// Count takes the length of a list whose items have at least minSize bytes
// each, so that a forged length cannot make the caller allocate without bound.
func (r *Reader) Count(minSize int) int { return int(r.UpTo(uint64(len(r.rest) / minSize))) }

// Bytes takes a byte string that follows its length.
func (r *Reader) Bytes() []byte { return r.Take(r.Count(1)) }

// Text takes a string that follows its length.
func (r *Reader) Text() string {
	b := r.Bytes()
	if r.text == "" || len(b) == 0 {
		return string(b)
	}
	end := len(r.text) - len(r.rest)
	return r.text[end-len(b) : end]
}

// Chunks takes a list of byte strings.
func (r *Reader) Chunks() [][]byte { return List(r, 1, (*Reader).Bytes) }

// List takes a list whose items have at least minSize bytes each. It returns no item if any is malformed.
func List[T any](r *Reader, minSize int, each func(*Reader) T) []T {
	n := r.Count(minSize)
	if n == 0 {
		return nil
	}
	items := make([]T, n)
	for i := range items {
		items[i] = each(r)
		if r.failed {
			return nil
		}
	}
	return items
}
