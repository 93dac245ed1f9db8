package council

import (
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/protocol"
)

// A sweptSet says which obligations a sweep has settled. It is sorted by strand.
type sweptSet []sweptStrand

// A sweptStrand has a bit for each obligation of a strand whose last day ends in its lot, in order. So it is small however those are scattered.
type sweptStrand struct {
	first intake.Ref // whose Index is zero
	bits  []byte
}

func (s sweptStrand) has(number int) bool {
	return number/8 < len(s.bits) && s.bits[number/8]>>(number%8)&1 != 0
}

func (s sweptSet) find(first intake.Ref) (index int, found bool) {
	return slices.BinarySearchFunc(s, first, func(s sweptStrand, first intake.Ref) int { return s.first.Compare(first) })
}

func (s sweptSet) of(first intake.Ref) sweptStrand {
	if i, found := s.find(first); found {
		return s[i]
	}
	return sweptStrand{}
}

func (s *sweptSet) add(first intake.Ref, number int) {
	i, found := s.find(first)
	if !found {
		*s = slices.Insert(*s, i, sweptStrand{first: first})
	}
	strand := &(*s)[i]
	for len(strand.bits) <= number/8 {
		strand.bits = append(strand.bits, 0)
	}
	strand.bits[number/8] |= 1 << (number % 8)
}

func (s sweptSet) append(b []byte) []byte {
	return wire.AppendList(b, s, func(s sweptStrand, b []byte) []byte { return wire.AppendBytes(s.first.Append(b), s.bits) })
}

func readSweptSet(r *wire.Reader) sweptSet {
	return wire.List(r, 4, func(r *wire.Reader) sweptStrand {
		return sweptStrand{
			first: protocol.ReadPosition(r),
			bits:  slices.Clone(r.Bytes()),
		}
	})
}
