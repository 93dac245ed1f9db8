package machine

import (
	"maps"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// Usage is how much of its quota each member has used in the present cycle. A nil Usage is ready for use.
type Usage map[protocol.Member]uint32

// Add charges a member.
func (u *Usage) Add(m protocol.Member, weight int) {
	if *u == nil {
		*u = Usage{}
	}
	(*u)[m] += uint32(weight)
}

// Append appends the usage to a snapshot.
func (u Usage) Append(b []byte) []byte {
	return wire.AppendList(b, slices.Sorted(maps.Keys(u)), func(m protocol.Member, b []byte) []byte {
		return wire.AppendUint(wire.AppendUint(b, m), u[m])
	})
}

// ReadUsage undoes Append.
func ReadUsage(r *wire.Reader) (u Usage) {
	var last protocol.Member
	for i := range r.Count(2) {
		m := protocol.Member(r.Uint32())
		r.Require(i == 0 || m > last)
		u.Add(m, int(r.Uint32()))
		last = m
	}
	return u
}
