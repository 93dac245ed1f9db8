package protocol

import (
	"crypto/sha256"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/base/wire"
)

// PieceSize is the most of an item that is hashed as one. A longer item is hashed in
// pieces, so that many cores can hash it, and each piece can be checked as it arrives.
const PieceSize = 1 << 20

// An Outline stands for an item in little space, and has the same leaf.
type Outline struct {
	Size int
	// Body is the item itself, or if that is longer than a piece, the hashes of its pieces.
	Body []byte
}

// OutlineOf returns an item's outline, which may share its memory.
func OutlineOf(item []byte) Outline {
	o := Outline{Size: len(item), Body: item}
	if pieces := o.Pieces(); pieces > 0 {
		o.Body = make([]byte, pieces*sha256.Size)
		parallel.Each(pieces, func(i int) {
			hash := sha256.Sum256(Piece(item, i))
			copy(o.Body[i*sha256.Size:], hash[:])
		})
	}
	return o
}

// Piece returns piece i of an item.
func Piece(item []byte, i int) []byte { return item[i*PieceSize : min((i+1)*PieceSize, len(item))] }

// Pieces returns how many pieces the outline names. A short item has none.
func (o Outline) Pieces() int {
	if o.Size <= PieceSize {
		return 0
	}
	return (o.Size-1)/PieceSize + 1
}

// PieceHash returns the hash of piece i.
func (o Outline) PieceHash(i int) Hash { return Hash(o.Body[i*sha256.Size:]) }

// IsPiece reports whether data is piece i.
func (o Outline) IsPiece(i int, data []byte) bool {
	return len(data) == min(PieceSize, o.Size-i*PieceSize) && sha256.Sum256(data) == o.PieceHash(i)
}

// Leaf returns the hash that stands for the item in a Tree.
func (o Outline) Leaf() Hash {
	if o.Pieces() > 0 {
		return sha256.Sum256(o.Append([]byte{2}))
	}
	h := sha256.New()
	h.Write([]byte{0})
	h.Write(o.Body)
	return Hash(h.Sum(nil))
}

// Append appends the outline's encoding. For a short item that is its length and itself.
func (o Outline) Append(b []byte) []byte { return append(wire.AppendUint(b, o.Size), o.Body...) }

// ReadOutline undoes Append.
func ReadOutline(r *wire.Reader) Outline {
	const longest = 1 << 40
	o := Outline{Size: int(r.UpTo(longest))}
	size := o.Size
	if o.Pieces() > 0 {
		size = o.Pieces() * sha256.Size
	}
	if o.Body = r.Take(size); len(o.Body) < size {
		return Outline{}
	}
	return o
}
