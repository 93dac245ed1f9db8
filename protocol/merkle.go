package protocol

import "crypto/sha256"

// Leaf returns the hash that stands for an item in a Tree.
func Leaf(item []byte) Hash {
	if len(item) < 512 {
		return sha256.Sum256(append(make([]byte, 1, 512), item...))
	}
	return ManifestOf(item).Leaf()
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
		above := make([]Hash, 0, (len(level)+1)/2)
		for ; len(level) > 1; level = level[2:] {
			above = append(above, branch(level[0], level[1]))
		}
		level = append(above, level...)
	}
	return t
}

// TreeOf builds the tree over at least one item.
func TreeOf(items [][]byte) Tree {
	leaves := make([]Hash, len(items))
	for i, item := range items {
		leaves[i] = Leaf(item)
	}
	return NewTree(leaves)
}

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
