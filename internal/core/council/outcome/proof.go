package outcome

import (
	"encoding/binary"
	"sort"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A Tree turns a cycle's exceptions, oldest first, into the leaves of the tree that its proposal commits to.
type Tree struct {
	page   protocol.ExceptionPage // the one that is being filled
	leaves []Branch
	// The last leaves have no hashes yet, since many are hashed faster than one. items has their pages, and ends says where each ends.
	items []byte
	ends  []int
}

// hashedTogether is how many pages wait for their hashes, at most.
const hashedTogether = 64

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

// Repeats reports whether a cycle leaves open an obligation that an earlier one has. From version 4 its tree does not list that.
func (o *Outcome) Repeats(cycle uint64) bool { return o.Ref.Cycle < cycle && !o.Final() }

// Add takes the next exception.
func (t *Tree) Add(o *Outcome) {
	e := o.exception()
	t.List(o.Ref, e.Carried, e.Reason)
}

// List is Add for one who has only what the tree says of an outcome.
func (t *Tree) List(ref intake.Ref, carried bool, reason protocol.Reason) {
	if page := ref.Page(); page != t.page.First {
		t.turn(page)
	}
	t.page.Exceptions = append(t.page.Exceptions, protocol.Exception{Offset: uint16(ref.Index % protocol.PagePositions), Carried: carried, Reason: reason})
}

func (t *Tree) turn(next intake.Ref) {
	t.page.Next = next
	t.items = t.page.Append(t.items)
	t.ends = append(t.ends, len(t.items))
	t.leaves = append(t.leaves, Branch{first: t.page.First})
	t.page.First = next
	t.page.Exceptions = t.page.Exceptions[:0]
	if len(t.ends) == hashedTogether {
		t.Hash()
	}
}

// Hash hashes the pages that are complete. A caller with several trees may do that side by side, before it joins them.
func (t *Tree) Hash() {
	var items [hashedTogether][]byte
	start := 0
	for i, end := range t.ends {
		items[i] = t.items[start:end]
		start = end
	}
	waiting := t.leaves[len(t.leaves)-len(t.ends):]
	for i, hash := range protocol.Leaves(items[:len(t.ends)]) {
		waiting[i].Hash = hash
	}
	t.items = t.items[:0]
	t.ends = t.ends[:0]
}

// Finish returns the leaves.
func (t *Tree) Finish(cycle uint64) []Branch {
	t.turn(intake.Ref{Cycle: cycle + 1})
	t.Hash()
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
	// once says that the tree has no outcome that [Outcome.Repeats].
	once bool
}

// foldedTogether is how many subtrees a joiner makes at a time, side by side.
const foldedTogether = 64

// A Joiner makes a cycle's tree of its strands' trees. It keeps only one hash for each subtree.
type Joiner struct {
	// History, unless it is nil, gets the tree's records.
	History machine.Records
	Cycle   uint64
	// Once says that the trees have no outcome that [Outcome.Repeats].
	Once     bool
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
	later.Hash()
	j.rest.turn(first)
	j.rest.Hash()
	j.rest.page = later.page
	j.rest.leaves = append(j.rest.leaves, later.leaves[1:]...)
	if count := len(j.rest.leaves); count >= foldedTogether*SubtreeLeaves {
		j.fold(count - count%SubtreeLeaves)
	}
}

// fold makes subtrees of so many of the leaves.
func (j *Joiner) fold(count int) {
	leaves, before := j.rest.leaves, len(j.subtrees)
	j.subtrees = append(j.subtrees, make([]Branch, (count+SubtreeLeaves-1)/SubtreeLeaves)...)
	parallel.Stretches(count, SubtreeLeaves, func(start, end int) {
		j.subtrees[before+start/SubtreeLeaves] = Branch{first: leaves[start].first, Hash: TreeOver(leaves[start:end]).Head().Root}
	})
	for start := 0; start < count && j.History != nil; start += SubtreeLeaves {
		j.History.Put(treeKey(j.Cycle, before+1+start/SubtreeLeaves), wire.AppendList(nil, leaves[start:min(count, start+SubtreeLeaves)], Branch.append))
	}
	j.size += uint64(count)
	j.rest.leaves = append(leaves[:0], leaves[count:]...)
}

// Finish returns the tree's head. It takes the leaves of the cycle's intake tree.
func (j *Joiner) Finish(shards []protocol.Hash) protocol.TreeHead {
	j.fold(len(j.rest.Finish(j.Cycle)))
	if j.History != nil {
		top := wire.AppendList(protocol.AppendHashes(nil, shards), j.subtrees, Branch.append)
		if j.Once {
			top = wire.AppendBool(top, true)
		}
		j.History.Put(treeKey(j.Cycle, 0), top)
	}
	return protocol.TreeHead{Size: j.size, Root: TreeOver(j.subtrees).Head().Root}
}

func treeTopIn(records machine.Records, cycle uint64) (treeTop, bool) {
	return machine.Lookup(records, treeKey(cycle, 0), func(r *wire.Reader) treeTop {
		return treeTop{
			shards:   protocol.ReadHashes(r),
			subtrees: readBranches(r),
			once:     r.Len() > 0 && r.Bool(),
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
		if !last.once || !o.Repeats(cycle) {
			page.Exceptions = append(page.Exceptions, o.exception())
		}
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
