package exposure

import (
	"cmp"
	"slices"

	"korvane.example/korvane/internal/base/wide"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// An ID names a member's mandates for one venue.
type ID struct {
	Venue  protocol.Venue
	Member protocol.Member
}

// Compare orders by venue, and then by member.
func (id ID) Compare(other ID) int {
	return cmp.Or(cmp.Compare(id.Venue, other.Venue), cmp.Compare(id.Member, other.Member))
}

// Append appends the id's encoding.
func (id ID) Append(b []byte) []byte { return wire.AppendUint(wire.AppendUint(b, id.Venue), id.Member) }

// ReadID undoes [ID.Append].
func ReadID(r *wire.Reader) ID {
	return ID{
		Venue:  protocol.Venue(r.UpTo(protocol.MaxVenues)),
		Member: protocol.Member(r.Uint32()),
	}
}

// Sums are what a mandate limits: those of one member's open obligations from one venue.
// They may pass 64 bits under a mandate without limits, which the member may then change for one that has them.
type Sums struct{ Cash, Face wide.Uint }

// Add adds others.
func (s *Sums) Add(other Sums) {
	s.Cash = s.Cash.Plus(other.Cash)
	s.Face = s.Face.Plus(other.Face)
}

// Subtract takes others off.
func (s *Sums) Subtract(other Sums) {
	s.Cash = s.Cash.Minus(other.Cash)
	s.Face = s.Face.Minus(other.Face)
}

// HasRoom reports whether a party's part of a trade keeps the sums within some limits. A purchase has no face amount, and only its cash is judged.
func (s Sums) HasRoom(part Sums, limits protocol.Limits) bool {
	s.Add(part)
	return s.Cash.Saturated() <= limits.Cash && (part.Face == wide.Uint{} || s.Face.Saturated() <= limits.Face)
}

// Saturated gives a sum that passes 64 bits as 2^64-1.
func (s Sums) Saturated() protocol.Limits {
	return protocol.Limits{Cash: s.Cash.Saturated(), Face: s.Face.Saturated()}
}

// Append appends the sums' encoding.
func (s Sums) Append(b []byte) []byte { return s.Face.Append(s.Cash.Append(b)) }

// ReadSums undoes [Sums.Append].
func ReadSums(r *wire.Reader) Sums {
	return Sums{
		Cash: wide.Read(r),
		Face: wide.Read(r),
	}
}

// Lower returns the lower of each limit.
func Lower(a, b protocol.Limits) protocol.Limits {
	return protocol.Limits{Cash: min(a.Cash, b.Cash), Face: min(a.Face, b.Face)}
}

// An Amount is the sums of some of a member's trades from one venue.
type Amount struct {
	ID
	Sums
}

// A ByVenue has a value for each member and venue. The venue 0 stands for what members sign themselves.
type ByVenue[T any] [protocol.MaxVenues + 1][]T

// At returns a value that may be changed, until one of the same venue is added.
func (table *ByVenue[T]) At(venue protocol.Venue, member protocol.Member) *T {
	if missing := int(member) + 1 - len(table[venue]); missing > 0 {
		table[venue] = append(table[venue], make([]T, missing)...)
	}
	return &table[venue][member]
}

// Get returns a value, or zero if there is none.
func (table *ByVenue[T]) Get(venue protocol.Venue, member protocol.Member) (value T) {
	if int(member) < len(table[venue]) {
		value = table[venue][member]
	}
	return value
}

// Clone returns a copy that shares nothing.
func (table ByVenue[T]) Clone() ByVenue[T] {
	for venue, members := range table {
		table[venue] = slices.Clone(members)
	}
	return table
}
