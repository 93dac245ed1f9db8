package council

import (
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/lots"
	"korvane.example/korvane/protocol"
)

// closeCounts counts the closes that wait in lots, by shard and then by member. The shards are told of them with all else that is
// open (opencount.go). Otherwise a repo whose open was rejected would hold a place for its whole term.
type closeCounts [][]int64

func (c *closeCounts) at(shard uint16, member protocol.Member) *int64 {
	*c = append(*c, make(closeCounts, max(0, int(shard)+1-len(*c)))...)
	members := &(*c)[shard]
	*members = append(*members, make([]int64, max(0, int(member)+1-len(*members)))...)
	return &(*members)[member]
}

func (c *closeCounts) shift(r *lots.Row, count int64) {
	if r.Repo.Leg() == protocol.CloseLeg {
		*c.at(r.Ref.Shard, r.Terms.Buyer) += count
		*c.at(r.Ref.Shard, r.Terms.Seller) += count
	}
}

func (c closeCounts) clone() closeCounts {
	c = slices.Clone(c)
	for shard := range c {
		c[shard] = slices.Clone(c[shard])
	}
	return c
}

// all yields the counts that are not zero, in order.
func (c closeCounts) all(yield func(intake.Holder, int64) bool) {
	for shard, members := range c {
		for member, count := range members {
			if count > 0 && !yield(intake.Holder{Shard: uint16(shard), Member: protocol.Member(member)}, count) {
				return
			}
		}
	}
}

// addTo adds the closes to a count of what is open.
func (c closeCounts) addTo(open map[intake.Holder]int64) {
	parties := make([]int64, len(c))
	for holder, count := range c.all {
		open[holder] += count
		parties[holder.Shard] += count
	}
	for shard, count := range parties {
		if count > 0 {
			open[intake.Holder{Shard: uint16(shard), Member: intake.AllMembers}] += count / 2
		}
	}
}

func (c closeCounts) append(b []byte) []byte {
	for holder, count := range c.all {
		b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, uint64(count)), holder.Shard), holder.Member)
	}
	return append(b, 0)
}

func readCloseCounts(r *wire.Reader, net *latestConfig) (c closeCounts) {
	last := -1
	for count := r.Uint32(); count > 0; count = r.Uint32() {
		shard := uint16(r.UpTo(uint64(net.Shards - 1)))
		member := protocol.Member(r.UpTo(uint64(len(net.Members) - 1)))
		place := int(shard)*len(net.Members) + int(member)
		r.Require(place > last)
		last = place
		*c.at(shard, member) = int64(count)
	}
	return c
}
