package protocol

import (
	"cmp"
	"fmt"

	"korvane.example/korvane/internal/base/wire"
)

// A limit for each member does not bound what many members can make an authority hold. So the rules have totals as
// well, and docs/operators/CAPACITY.md says how much memory they need.

// A Division says how a total is shared. Its first half goes to whoever comes. The other half is kept, in equal
// portions, for those who have less than a portion. So a league can use up the first half, and nobody else's portion.
type Division struct {
	Common, Portion int64
	// Shared is room beyond Common for those who have had little of it. See [Network.IntakeShares].
	Shared int64
}

// leaveForOthers is how many times its own count a holder must leave free of what is shared.
const leaveForOthers = 4

// IntakeShares returns how the members share one shard's part of a cycle's new obligations. Portions alone would leave a large member next
// to nothing once a league has used up the common half. So three eighths of the total go to whoever leaves four times its own count
// free. All who keep asking end with the same, and there is room left for one who comes later. The last eighth is in equal portions.
func (n *Network) IntakeShares() Division {
	d := Divide(n.ObligationTotal, n.Firms(), n.Shards)
	if n.HoldsTheMarket() {
		d.Shared = d.Common * 3 / 4
		d.Portion = max(1, d.Portion/4)
	}
	return d
}

// Plus returns the division with more for whoever comes.
func (d Division) Plus(more int64) Division {
	d.Common += more
	return d
}

// Divide returns one shard's part of a total that so many members, or venues, share.
func Divide(total int64, holders, shards int) Division {
	half := total / 2 / int64(shards)
	return Division{Common: half, Portion: max(1, half/int64(max(1, holders)))}
}

// Room returns how many more a holder may have, given how many all have together, and how many of those are its own.
// For what has two parties, own is the lower of their counts: a member keeps its portion whoever its counterparty is.
func (d Division) Room(all, own int64) int64 {
	room := max(d.Common-all, d.Portion-own)
	if d.Shared == 0 {
		return room
	}
	return max(room, (d.Common+d.Shared-all-leaveForOthers*own)/(leaveForOthers+1))
}

// ChangeTotal returns how many obligations one cycle can cancel, apart from its own, and how many it can modify.
func (n *Network) ChangeTotal() int64 { return n.changes(n.ObligationTotal, n.DatedTotal) }

// CancellationLimit returns how many of those cancellations a member can be a party to.
func (n *Network) CancellationLimit() int64 { return n.changes(n.ObligationLimit, n.DatedLimit) }

// changes does not grow with all that can wait on disk, because a cycle's changes are held in memory.
func (n *Network) changes(inCycle, dated int64) int64 {
	if n.HoldsTheMarket() {
		dated = min(dated, inCycle)
	}
	return inCycle + dated
}

// defaultBookTotal has room for a whole day of the market that falls due at once.
const defaultBookTotal = 13_000_000

// BookLimit returns how many obligations one cycle tries, before an excess takes turns.
func (g *Genesis) BookLimit() int64 {
	return cmp.Or(g.BookTotal, max(defaultBookTotal, 2*g.CatchUpTotal()))
}

// CatchUpTotal returns how many new obligations the cycles that an outage has missed can hand on, to members and venues together.
func (g *Genesis) CatchUpTotal() int64 { return 8 * g.ObligationTotal }

// furtherSides returns how much of the total of sides is beyond what sixteen senders' [MaxUnmatchedSides] come to, in version 2.
// The largest member may be a party to half of all sides, so one sender may have half of these, and only a quarter is kept in portions.
func (n *Network) furtherSides() int64 {
	if !n.LeavesSidesInBatches() {
		return 0
	}
	return max(0, n.SideTotal-16*MaxUnmatchedSides)
}

// SideLimit returns how many unmatched sides each shard keeps for one sender.
func (n *Network) SideLimit() int64 {
	shards := int64(n.Shards)
	return max(1, min(MaxUnmatchedSides, n.SideTotal/16/shards), n.furtherSides()/2/shards)
}

// SideDivision returns each shard's part of the total of sides, with one sender's portion.
func (n *Network) SideDivision(sender Member) Division {
	if !n.LeavesSidesInBatches() {
		return Divide(n.SideTotal, n.Firms(), n.Shards)
	}
	onlyCommon := n.furtherSides() / 2
	p := n.Portions(n.SideTotal-onlyCommon, n.Shards)
	return Division{Common: p.Common + onlyCommon/int64(n.Shards), Portion: p.Of(sender)}
}

// RaiseLimits lets a member be a party to so many new obligations in a cycle, and raises the other limits and
// the totals in proportion. It lowers none. Such rules need larger hosts than the default ones, if they are ever reached.
func (g *Genesis) RaiseLimits(obligations int64) {
	raise := func(rule *int64, times int64) {
		*rule = max(*rule, min(times*min(obligations, MaxObligationLimit), MaxObligationLimit))
	}
	raise(&g.ObligationLimit, 1)
	raise(&g.DatedLimit, 4)
	raise(&g.ObligationTotal, 12)
	raise(&g.DatedTotal, 48)
	raise(&g.SideTotal, 12)
}

// A Total names one of the totals of [Genesis].
type Total uint8

// The totals.
const (
	ObligationTotal Total = iota + 1
	DatedTotal
	SideTotal
	BookTotal
)

// String returns the total's name in the genesis file.
func (t Total) String() string {
	switch t {
	case ObligationTotal:
		return "obligation_total"
	case DatedTotal:
		return "dated_total"
	case SideTotal:
		return "side_total"
	case BookTotal:
		return "book_total"
	}
	return fmt.Sprintf("total %d", uint8(t))
}

// SetTotal changes one of the totals. What is open already stays open.
type SetTotal struct {
	Total Total
	Count int64
}

// Append implements Change.
func (c SetTotal) Append(b []byte) []byte {
	return wire.AppendUint(append(b, tagSetTotal, byte(c.Total)), uint64(c.Count))
}

func readSetTotal(r *wire.Reader) SetTotal {
	return SetTotal{
		Total: Total(r.Byte()),
		Count: int64(r.Uint32()),
	}
}

// String implements Change.
func (c SetTotal) String() string {
	switch c.Total {
	case ObligationTotal:
		return fmt.Sprintf("Let all members together save at most %d new obligations in each cycle, and all venues as many.", c.Count)
	case DatedTotal:
		return fmt.Sprintf("Let all members together have at most %d open obligations with a settlement date or a last day, and all venues as many.", c.Count)
	case BookTotal:
		return fmt.Sprintf("Let one cycle try %d obligations, before an excess takes turns.", c.Count)
	}
	return fmt.Sprintf("Let all members together have at most %d unmatched sides.", c.Count)
}

func (c SetTotal) check() error {
	if c.Total < ObligationTotal || c.Total > BookTotal {
		return fmt.Errorf("there is no %v", c.Total)
	}
	if c.Count < 1 || c.Count > MaxObligationLimit {
		return fmt.Errorf("%v must be between 1 and %d", c.Total, MaxObligationLimit)
	}
	return nil
}

func (c SetTotal) apply(n *Network) error {
	switch c.Total {
	case ObligationTotal:
		n.ObligationTotal = c.Count
	case DatedTotal:
		n.DatedTotal = c.Count
	case SideTotal:
		n.SideTotal = c.Count
	case BookTotal:
		n.BookTotal = c.Count
	}
	return nil
}

func (g *Genesis) checkTotals() error {
	for _, c := range []SetTotal{
		{Total: ObligationTotal, Count: g.ObligationTotal}, {Total: DatedTotal, Count: g.DatedTotal}, {Total: SideTotal, Count: g.SideTotal},
		{Total: BookTotal, Count: cmp.Or(g.BookTotal, 1)},
	} {
		if err := c.check(); err != nil {
			return err
		}
	}
	return nil
}
