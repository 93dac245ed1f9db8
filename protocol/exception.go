package protocol

import (
	"cmp"

	"korvane.example/korvane/internal/base/wire"
)

// A Position says where an obligation is saved. Positions sort by age.
type Position struct {
	Cycle uint64 // the first that tries it
	Shard uint16
	Index uint32 // among the shard's obligations of that cycle
}

// Compare orders positions by age.
func (p Position) Compare(other Position) int {
	switch {
	case p.Cycle != other.Cycle:
		return cmp.Compare(p.Cycle, other.Cycle)
	case p.Shard != other.Shard:
		return cmp.Compare(p.Shard, other.Shard)
	}
	return cmp.Compare(p.Index, other.Index)
}

// Append appends the position's encoding.
func (p Position) Append(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(b, p.Cycle), p.Shard), p.Index)
}

// ReadPosition undoes Append.
func ReadPosition(r *wire.Reader) Position {
	return Position{
		Cycle: r.Uint(),
		Shard: uint16(r.UpTo(MaxShards)),
		Index: r.Uint32(),
	}
}

// PagePositions is how many neighbouring positions have their exceptions on one page.
const PagePositions = 512

// Page returns the first position of the page on which an exception at this position is listed.
func (p Position) Page() Position {
	p.Index -= p.Index % PagePositions
	return p
}

// An Exception is an obligation that a cycle carried, rejected, or settled after an earlier cycle had carried it.
// Every other obligation settles in its first cycle, and so costs no hashing after the cut-off.
// From version 4, one that is carried once more is not listed again.
//
// Members see exceptions in proofs, and could guess them from hashes. So an exception
// must never hold a member, an asset or an amount.
type Exception struct {
	// Offset is the obligation's index, less that of its page's first position.
	Offset  uint16
	Carried bool
	// Reason says why it was rejected. It is OK if it was carried or settled.
	Reason Reason
}

// An ExceptionPage lists all of a cycle's exceptions from one position up to another, and so also proves
// that the other obligations in that range are none. A cycle's pages cover all positions without
// a gap: the first page begins at the zero position, and the last ends where the next cycle begins.
type ExceptionPage struct {
	First, Next Position
	Exceptions  []Exception
}

// Append appends the page's encoding, which is an item of the tree of a proposal's outcomes.
func (p *ExceptionPage) Append(b []byte) []byte {
	b = wire.AppendUint(p.Next.Append(p.First.Append(b)), len(p.Exceptions))
	for _, e := range p.Exceptions {
		b = wire.AppendBytes(wire.AppendBool(wire.AppendUint(b, e.Offset), e.Carried), e.Reason)
	}
	return b
}

func readExceptionPage(r *wire.Reader) ExceptionPage {
	p := ExceptionPage{
		First: ReadPosition(r),
		Next:  ReadPosition(r),
	}
	for range r.UpTo(PagePositions) {
		p.Exceptions = append(p.Exceptions, Exception{
			Offset:  uint16(r.UpTo(PagePositions - 1)),
			Carried: r.Bool(),
			Reason:  Reason(r.Text()),
		})
	}
	return p
}

func (p *ExceptionPage) covers(at Position) bool {
	return p.First.Compare(at) <= 0 && at.Compare(p.Next) < 0
}

func (p *ExceptionPage) find(at Position) (Exception, bool) {
	for _, e := range p.Exceptions {
		if at.Page() == p.First && at.Index == p.First.Index+uint32(e.Offset) {
			return e, true
		}
	}
	return Exception{}, false
}
