package council

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// A proposal commits to the tree of its outcomes, so that tree lies between the cut-off and finality. From version 4 it lists an obligation
// that is left open only in its first cycle, and when it ends. What it says of nearly all then follows from two bits: whether
// netting left the obligation out, and whether this is its last try. The commit builds the tree again from whole rulings, and compares.

// A positionSet has a bit for each position of a book.
type positionSet []uint64

func newPositionSet(length int) positionSet { return make(positionSet, length/64+1) }

func (s positionSet) has(position int) bool { return s[position>>6]>>(position&63)&1 != 0 }
func (s positionSet) add(position int)      { s[position>>6] |= 1 << (position & 63) }

// next returns the set's first position from one on, or an end if that comes sooner.
func (s positionSet) next(from, end int) int {
	for ; from < end; from = from&^63 + 64 {
		if word := s[from>>6] >> (from & 63); word != 0 {
			return min(from+bits.TrailingZeros64(word), end)
		}
	}
	return end
}

// A commitment is what an attempt's tree is made from.
type commitment struct {
	*due
	shortfalls []netting.Shortfall
	carry      carrying
	tries      *triesTable
	// out has all that do not settle. unusual has those of them that need a whole ruling: the struck, and those that lacked nothing.
	out, unusual positionSet
}

func (d *due) newCommitment(shortfalls []netting.Shortfall, carry carrying) *commitment {
	c := &commitment{due: d, shortfalls: shortfalls, carry: carry, tries: d.triesUnder(carry), out: newPositionSet(d.rows.Len()), unusual: newPositionSet(d.rows.Len())}
	d.book.MarkPositions(c.out, shortfalls)
	for _, short := range d.book.Unblamed(shortfalls) {
		c.unusual.add(short.Index)
	}
	for _, position := range d.struck {
		c.out.add(int(position))
		c.unusual.add(int(position))
	}
	return c
}

// list adds a strand's exceptions to a tree.
func (c *commitment) list(s *strand, tree *outcome.Tree) {
	add, finish := c.withCloses(func(r *ruling) {
		if !r.Repeats(c.cycle) {
			tree.Add(&r.Outcome)
		}
	})
	withdrawBefore := c.withdrawals(c.history, s, c.carry, add)
	anyWithdrawn := s.withdrawn.Last.Cycle != 0
	isOld := s.cycle < c.cycle
	isPlainOld := isOld && !anyWithdrawn && !c.dates.anyLeg
	var whole ruling
	for _, r := range s.runs {
		for position, end := int(r.position), int(r.position+r.length); position < end; position++ {
			if !isOld {
				position = c.out.next(position, end)
			}
			if position == end {
				break
			}
			if isPlainOld && c.out.has(position) && !c.unusual.has(position) && c.tries.carried[position]&lastTry == 0 {
				continue // It is carried once more.
			}
			ref := s.refAt(r, position)
			if anyWithdrawn {
				withdrawBefore(ref.Index)
			}
			if (anyWithdrawn || c.dates.anyLeg) && !c.unusual.has(position) {
				finish() // This is not the close of a rejected open, since that is struck.
			}
			switch {
			case !c.out.has(position):
				tree.List(ref, false, protocol.OK)
			case c.unusual.has(position), c.dates.anyLeg && c.tries.at(position)&lastTry != 0: // A leg of a repo does not simply end short.
				short := c.shortfallAt(position)
				c.ruleOn(&whole, ref, position, short == nil, short, c.carry)
				add(&whole)
			case c.tries.ends(position, &c.carry.spared):
				tree.List(ref, false, protocol.Shortfall)
			case !isOld:
				tree.List(ref, true, protocol.OK)
			}
		}
	}
	withdrawBefore(math.MaxUint32)
	finish()
}

// shortfallAt returns nil unless netting left the obligation out.
func (c *commitment) shortfallAt(position int) *netting.Shortfall {
	i, found := slices.BinarySearchFunc(c.shortfalls, position, func(s netting.Shortfall, position int) int { return cmp.Compare(s.Index, position) })
	if !found {
		return nil
	}
	return &c.shortfalls[i]
}

// hashOutcomes returns the proposal's commitment to the outcomes. It leaves their causes to decideOutcomes.
func (d *due) hashOutcomes(shortfalls []netting.Shortfall, carry carrying) protocol.TreeHead {
	list := func(s *strand, tree *outcome.Tree) {
		d.rulings(d.history, s, shortfalls, carry, func(r *ruling) {
			if !r.unchanged {
				tree.Add(&r.Outcome)
			}
		})
	}
	if d.listsOnce {
		list = d.newCommitment(shortfalls, carry).list
	}
	tree := outcome.Joiner{Cycle: d.cycle}
	eachStrand(d.strands, func(s *strand) *outcome.Tree {
		part := new(outcome.Tree)
		list(s, part)
		part.Hash()
		return part
	}, tree.Join)
	return tree.Finish(d.intake[0])
}
