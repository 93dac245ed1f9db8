package outcome

import (
	"encoding/binary"
	"sort"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A Tree turns a cycle's exceptions, oldest first, into the leaves of the tree that its proposal commits to.
type Tree struct {
	page   protocol.ExceptionPage // the one that is being filled
	item   []byte
	leaves []Branch
}

// A Branch is a leaf or a subtree of an outcome tree, with the first position that it covers.
type Branch struct {
	first intake.Ref
	Hash  protocol.Hash
}

func (b Branch) append(to []byte) []byte { return append(b.first.Append(to), b.Hash[:]...) }

func readBranches(r *wire.Reader) []Branch {
	return wire.List(r, 35, func(r *wire.Reader) Branch {
		return Branch{
			first: protocol.ReadPosition(r),
			Hash:  r.Hash(),
		}
	})
}

func TreeOver(branches []Branch) protocol.Tree {
	hashes := make([]protocol.Hash, len(branches))
	for i, b := range branches {
		hashes[i] = b.Hash
	}
	return protocol.NewTree(hashes)
}

// covering returns the index of the branch that covers a position.
func covering(branches []Branch, ref intake.Ref) int {
	return sort.Search(len(branches), func(i int) bool { return branches[i].first.Compare(ref) > 0 }) - 1
}

// exception returns the part of an outcome that the proposal commits to, and that proofs show to other members.
func (o *Outcome) exception() protocol.Exception {
	e := protocol.Exception{Offset: uint16(o.Ref.Index % protocol.PagePositions), Carried: !o.Final()}
	if o.Final() {
		e.Reason = o.Reason
	}
	return e
}

// Add takes the next exception.
func (t *Tree) Add(o *Outcome) {
	if page := o.Ref.Page(); page != t.page.First {
		t.turn(page)
	}
	t.page.Exceptions = append(t.page.Exceptions, o.exception())
}

func (t *Tree) turn(next intake.Ref) {
	t.page.Next = next
	t.item = t.page.Append(t.item[:0])
	t.leaves = append(t.leaves, Branch{first: t.page.First, Hash: protocol.Leaf(t.item)})
	t.page.First = next
	t.page.Exceptions = t.page.Exceptions[:0]
}

// Finish returns the leaves.
func (t *Tree) Finish(cycle uint64) []Branch {
	t.turn(intake.Ref{Cycle: cycle + 1})
	return t.leaves
}

// SubtreeLeaves is how many leaves of an outcome tree are in one record, so that a proof reads and hashes
// little of a large tree. It is a power of two, which makes each record a subtree of the whole.
const SubtreeLeaves = 256

// treeKey names a record of a cycle's trees. Record 0 is a treeTop, and the others are the subtrees in order.
func treeKey(cycle uint64, record int) []byte {
	return wire.AppendUint(binary.BigEndian.AppendUint64([]byte{keyTree}, cycle), record)
}

// A treeTop has the leaves of a cycle's intake tree, and the subtrees of its outcome tree.
type treeTop struct {
	shards   []protocol.Hash
	subtrees []Branch
}

// A Joiner makes a cycle's tree of its strands' trees. It keeps only one hash for each subtree.
type Joiner struct {
	// History, unless it is nil, gets the tree's records.
	History  machine.Records
	Cycle    uint64
	rest     Tree
	subtrees []Branch
	size     uint64
}

// Join adds the exceptions of a tree, which all come later and on other pages.
func (j *Joiner) Join(later *Tree) {
	if len(later.leaves) == 0 {
		return
	}
	// Every tree's first leaf is an empty page that leads up to its first exception.
	first := later.page.First
	if len(later.leaves) > 1 {
		first = later.leaves[1].first
	}
	j.rest.turn(first)
	j.rest.page = later.page
	j.fold(SubtreeLeaves)
	for _, leaf := range later.leaves[1:] {
		j.rest.leaves = append(j.rest.leaves, leaf)
		j.fold(SubtreeLeaves)
	}
}

// fold makes a subtree of the leaves, if there are so many.
func (j *Joiner) fold(least int) {
	leaves := j.rest.leaves
	if len(leaves) < least {
		return
	}
	j.subtrees = append(j.subtrees, Branch{first: leaves[0].first, Hash: TreeOver(leaves).Head().Root})
	j.size += uint64(len(leaves))
	if j.History != nil {
		j.History.Put(treeKey(j.Cycle, len(j.subtrees)), wire.AppendList(nil, leaves, Branch.append))
	}
	j.rest.leaves = leaves[:0]
}

// Finish returns the tree's head. It takes the leaves of the cycle's intake tree.
func (j *Joiner) Finish(shards []protocol.Hash) protocol.TreeHead {
	j.rest.Finish(j.Cycle)
	j.fold(1)
	if j.History != nil {
		j.History.Put(treeKey(j.Cycle, 0), wire.AppendList(protocol.AppendHashes(nil, shards), j.subtrees, Branch.append))
	}
	return protocol.TreeHead{Size: j.size, Root: TreeOver(j.subtrees).Head().Root}
}

func treeTopIn(records machine.Records, cycle uint64) (treeTop, bool) {
	return machine.Lookup(records, treeKey(cycle, 0), func(r *wire.Reader) treeTop {
		return treeTop{
			shards:   protocol.ReadHashes(r),
			subtrees: readBranches(r),
		}
	})
}

// ProveIn returns the council's part of the proof of an obligation that ended in a cycle: all but the
// row, the commits and the handovers. The cycle must be settled.
func ProveIn(records machine.Records, ref intake.Ref, cycle uint64) (*protocol.OutcomeProof, bool) {
	first, hasFirst := treeTopIn(records, ref.Cycle)
	last, hasLast := treeTopIn(records, cycle)
	if !hasFirst || !hasLast {
		return nil, false
	}
	subtree := covering(last.subtrees, ref)
	leaves, ok := machine.Lookup(records, treeKey(cycle, subtree+1), readBranches)
	if !ok {
		return nil, false
	}
	leaf := covering(leaves, ref)

	page := protocol.ExceptionPage{First: leaves[leaf].first, Next: intake.Ref{Cycle: cycle + 1}}
	if leaf+1 < len(leaves) {
		page.Next = leaves[leaf+1].first
	} else if subtree+1 < len(last.subtrees) {
		page.Next = last.subtrees[subtree+1].first
	}
	readPage(records, cycle, page.First, func(o Outcome) bool {
		page.Exceptions = append(page.Exceptions, o.exception())
		return true
	})
	return &protocol.OutcomeProof{
		InIntake: protocol.Inclusion{Index: uint64(ref.Shard), Path: protocol.NewTree(first.shards).Path(int(ref.Shard))},
		Page:     page,
		InOutcomes: protocol.Inclusion{
			Index: uint64(subtree*SubtreeLeaves + leaf),
			Path:  append(TreeOver(leaves).Path(leaf), TreeOver(last.subtrees).Path(subtree)...),
		},
	}, true
}

func accumulatorKey(cycle uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{keyAccumulator}, cycle)
}

// CommitsIn returns the accumulator of the committed proposals, in which cycle n has the index n-1.
// Its records are never archived, so a commit can be proved at any age.
func CommitsIn(records machine.Records) protocol.Accumulator {
	return func(index uint64) []protocol.Hash {
		hashes, _ := machine.Lookup(records, accumulatorKey(index+1), protocol.ReadHashes)
		return hashes
	}
}

// Accumulate adds the commit of the cycle that has just been settled.
func Accumulate(records machine.Records, cycle uint64, digest protocol.Hash) {
	hashes := CommitsIn(records).Extend(cycle-1, protocol.CommitLeaf(digest))
	records.Put(accumulatorKey(cycle), protocol.AppendHashes(nil, hashes))
}
