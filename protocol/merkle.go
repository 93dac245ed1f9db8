package protocol

import (
	"crypto/sha256"
	"math/bits"
	"slices"
	"sync"

	"korvane.example/korvane/protocol/hashes"
)

// Leaf returns the hash that stands for an item in a Tree.
func Leaf(item []byte) Hash {
	if len(item) < 512 {
		return sha256.Sum256(append(make([]byte, 1, 512), item...))
	}
	return ManifestOf(item).Leaf()
}

// Leaves returns the [Leaf] of each item.
func Leaves(items [][]byte) []Hash {
	leaves := make([]Hash, len(items))
	hashes.Sum(leaves, []byte{0}, func(i int) []byte {
		if len(items[i]) > ChunkSize {
			return nil
		}
		return items[i]
	})
	for i, item := range items {
		if len(item) > ChunkSize {
			leaves[i] = Leaf(item)
		}
	}
	return leaves
}

func branch(left, right Hash) Hash {
	b := [65]byte{1}
	copy(b[1:], left[:])
	copy(b[33:], right[:])
	return sha256.Sum256(b[:])
}

// A Tree is the Merkle tree of RFC 6962, level by level from the leaves up.
type Tree [][]Hash

// NewTree builds the tree over at least one leaf, and keeps the slice.
func NewTree(leaves []Hash) Tree {
	t := Tree{leaves}
	for level := leaves; len(level) > 1; t = append(t, level) {
		level = levelAbove(level)
	}
	return t
}

func levelAbove(level []Hash) []Hash {
	return raise(make([]Hash, (len(level)+1)/2), level)
}

// raise returns the level above another. It is written at the start of room, which may be that level itself.
func raise(room, level []Hash) []Hash {
	pairs := len(level) / 2
	hashes.Build(room[:pairs], []byte{1}, func(b []byte, i int) []byte { return appendPair(b, level, i) })
	return room[:pairs+copy(room[pairs:], level[2*pairs:])] // The odd one out moves up as it is.
}

func appendPair(b []byte, level []Hash, pair int) []byte {
	b = slices.Grow(b, 64)[:len(b)+64]
	*(*Hash)(b[len(b)-64:]) = level[2*pair]
	*(*Hash)(b[len(b)-32:]) = level[2*pair+1]
	return b
}

// rootOf returns the root of the tree over at least one leaf, and keeps none of its levels.
func rootOf(leaves []Hash) Hash {
	room := levels.Get().(*[]Hash)
	defer levels.Put(room)
	*room = slices.Grow((*room)[:0], (len(leaves)+1)/2)
	level := raise((*room)[:cap(*room)], leaves)
	return SubtreeRoots(level, bits.Len(uint(len(level)-1)))[0]
}

var levels = sync.Pool{New: func() any { return new([]Hash) }}

// SubtreeRoots returns the level of a [Tree] that lies so far above some leaves, and writes it over them.
func SubtreeRoots(leaves []Hash, height int) []Hash {
	for range height {
		leaves = raise(leaves, leaves)
	}
	return leaves
}

// With returns the tree that has other leaves in some places, which rise. It hashes only the paths from those, and leaves this tree as it is.
func (t Tree) With(places []int, leaves []Hash) Tree {
	if len(places) == 0 {
		return t
	}
	changed := make(Tree, len(t))
	places = slices.Clone(places)
	leaves = slices.Clone(leaves)
	for height := range t {
		level := slices.Clone(t[height])
		changed[height] = level
		for i, place := range places {
			level[place] = leaves[i]
			places[i] /= 2
		}
		places = slices.Compact(places)
		paired := places
		if last := len(places) - 1; 2*places[last]+1 == len(level) {
			paired = places[:last]
			leaves[last] = level[len(level)-1]
		}
		hashes.Build(leaves[:len(paired)], []byte{1}, func(b []byte, i int) []byte { return appendPair(b, level, paired[i]) })
	}
	return changed
}

// TreeOf builds the tree over at least one item.
func TreeOf(items [][]byte) Tree { return NewTree(Leaves(items)) }

// Claim returns the claim that puts the tree's items in a slot.
func (t Tree) Claim(slot Slot) Claim {
	return Claim{Slot: slot, Count: uint32(len(t[0])), Root: t[len(t)-1][0]}
}

// Path returns the hashes that lead from leaf i to the root.
func (t Tree) Path(i int) []Hash {
	path := make([]Hash, 0, len(t)-1)
	for _, level := range t {
		if i^1 < len(level) {
			path = append(path, level[i^1])
		}
		i /= 2
	}
	return path
}

// RangePath returns the hashes that lead from count neighbouring leaves to the root: at most two for each level.
func (t Tree) RangePath(first, count int) (path []Hash) {
	for end, level := first+count, 0; level < len(t)-1; level++ {
		if first%2 == 1 {
			path = append(path, t[level][first-1])
		}
		if end%2 == 1 && end < len(t[level]) {
			path = append(path, t[level][end])
		}
		first /= 2
		end = (end + 1) / 2
	}
	return path
}

// A Subtree is the part of a tree that lies above some neighbouring leaves.
type Subtree struct {
	levels [][]Hash // each begins at an even place, and the last is the root
	first  int
}

// VerifyRange checks that the leaves stand in this tree from a place on, given their RangePath.
func (h TreeHead) VerifyRange(first int, leaves, path []Hash) (Subtree, error) {
	if first < 0 || len(leaves) == 0 || uint64(first)+uint64(len(leaves)) > h.Size {
		return Subtree{}, ErrBadPath
	}
	s := Subtree{first: first}
	// Each level has a spare place at either end, for its neighbours from the path.
	spaced := append(append(make([]Hash, 1, len(leaves)+2), leaves...), Hash{})
	level := spaced[1 : len(spaced)-1]
	for size := h.Size; size > 1; size = (size + 1) / 2 {
		end := first + len(level)
		before, after := first%2, 0
		if uint64(end) < size {
			after = end % 2
		}
		if len(path) < before+after {
			return Subtree{}, ErrBadPath
		}
		copy(spaced, path[:before])
		copy(spaced[1+len(level):], path[before:before+after])
		level = spaced[1-before : 1+len(level)+after]
		path = path[before+after:]
		s.levels = append(s.levels, level)
		spaced = make([]Hash, (len(level)+1)/2+2)
		level = raise(spaced[1:], level)
		first /= 2
	}
	if len(path) > 0 || level[0] != h.Root {
		return Subtree{}, ErrBadPath
	}
	return s, nil
}

// Path is [Tree.Path] for one of the leaves that were verified. Its place counts from the start of the whole tree.
func (s Subtree) Path(i int) []Hash {
	path := make([]Hash, 0, len(s.levels))
	first := s.first
	for _, level := range s.levels {
		if sibling := (i ^ 1) - (first &^ 1); sibling < len(level) {
			path = append(path, level[sibling])
		}
		i /= 2
		first /= 2
	}
	return path
}

func onPath(h Hash, index, count uint64, path []Hash, root Hash) bool {
	if index >= count {
		return false
	}
	for i, n := index, count; n > 1; i, n = i/2, (n+1)/2 {
		switch {
		case i^1 >= n:
			continue // the odd one out moves up as it is
		case len(path) == 0:
			return false
		case i%2 == 0:
			h = branch(h, path[0])
		default:
			h = branch(path[0], h)
		}
		path = path[1:]
	}
	return len(path) == 0 && h == root
}
