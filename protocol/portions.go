package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"korvane.example/korvane/internal/base/wire"
)

// MaxWeight bounds a member's weight.
const MaxWeight = 1_000_000

// Portions says how the members share a total of what stays open. Its first half goes to whoever comes. The other half is
// kept for each member in proportion to its weight. So a league can use up the first half, and nobody else's portion.
type Portions struct {
	Common int64
	net    *Network
}

// Portions returns one shard's part of a total.
func (n *Network) Portions(total int64, shards int) Portions {
	return Portions{Common: total / 2 / int64(shards), net: n}
}

// Of returns the portion of a member's firm.
func (p Portions) Of(m Member) int64 {
	return max(1, p.Common*p.net.Weight(m)/(int64(p.net.Firms())+p.net.extraWeight))
}

// Room returns how many more a member may have, given how many all have together, and how many of those are its own.
func (p Portions) Room(all int64, m Member, own int64) int64 { return max(p.Common-all, p.Of(m)-own) }

// Weight returns the weight of a member's firm, which is 1 unless the genesis or a motion has set another.
func (n *Network) Weight(m Member) int64 { return cmp.Or(n.weights.entries[n.Firm(m)], 1) }

func (n *Network) indexWeights() error {
	if !n.HoldsTheMarket() && (len(n.Weights) > 0 || n.BookTotal != 0) {
		return errors.New("weights and book_total need protocol version 2")
	}
	for _, name := range slices.Sorted(maps.Keys(n.Weights)) {
		c := SetWeight{Member: name, Weight: n.Weights[name]}
		if err := cmp.Or(c.check(), c.apply(n)); err != nil {
			return fmt.Errorf("weights: %w", err)
		}
	}
	return nil
}

// appendLaterRules appends, for the network's ID, the rules that a genesis of the first version cannot have.
func (g *Genesis) appendLaterRules(b []byte) []byte {
	if len(g.Weights) == 0 && g.BookTotal == 0 {
		return b
	}
	b = wire.AppendUint(append(b, 0), uint64(g.BookTotal)) // No list of venues begins with a zero.
	return wire.AppendList(b, g.Members, func(m MemberInfo, b []byte) []byte {
		return wire.AppendUint(b, uint64(cmp.Or(g.Weights[m.Name], 1)))
	})
}

// SetWeight changes a member's weight, and so everybody's portions. What is open already stays open.
type SetWeight struct {
	Member string
	Weight int64
}

// Append implements Change.
func (c SetWeight) Append(b []byte) []byte {
	return appendFramed(b, tagSetWeight, wire.AppendUint(wire.AppendBytes(nil, c.Member), uint64(c.Weight)))
}

func readSetWeight(r *wire.Reader) SetWeight {
	return SetWeight{
		Member: r.Text(),
		Weight: int64(r.UpTo(MaxWeight)),
	}
}

// String implements Change.
func (c SetWeight) String() string {
	return fmt.Sprintf("Give the member %+q a weight of %d in the portions of what stays open.", c.Member, c.Weight)
}

func (c SetWeight) check() error {
	if c.Weight < 1 || c.Weight > MaxWeight {
		return fmt.Errorf("the weight of %+q must be between 1 and %d", c.Member, MaxWeight)
	}
	return checkName(c.Member)
}

func (c SetWeight) apply(n *Network) error {
	m, ok := n.Member(c.Member)
	if !ok {
		return fmt.Errorf("%+q is no member", c.Member)
	}
	if n.Firm(m) != m {
		return fmt.Errorf("%+q is an account, and shares the portions of %+q", c.Member, n.FirmNamed(c.Member))
	}
	n.extraWeight += c.Weight - n.Weight(m)
	n.weights.set(n.ConfigVersion, m, c.Weight)
	return nil
}
