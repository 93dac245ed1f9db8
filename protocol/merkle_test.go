package protocol

import (
	"bytes"
	"crypto/sha256"
	"math/bits"
	"slices"
	"testing"
)

// naive follows the recursive definitions of RFC 6962, section 2.1.
func naive(items [][]byte, index int) (root Hash, path []Hash) {
	if len(items) == 1 {
		return sha256.Sum256(slices.Concat([]byte{0}, items[0])), nil
	}
	k := 1 << (bits.Len(uint(len(items)-1)) - 1)
	left, leftPath := naive(items[:k], index)
	right, rightPath := naive(items[k:], index-k)
	if path = append(leftPath, right); index >= k {
		path = append(rightPath, left)
	}
	return sha256.Sum256(slices.Concat([]byte{1}, left[:], right[:])), path
}

func TestTreeIsThatOfRFC6962(t *testing.T) {
	var items [][]byte
	for n := 1; n <= 70; n++ {
		// The lengths cross the one at which Leaf changes its method.
		items = append(items, bytes.Repeat([]byte{byte(n)}, 480+n))
		tree := TreeOf(items)
		s := tree.Claim(Slot{})
		for i, item := range items {
			root, path := naive(items, i)
			if root != s.Root || int(s.Count) != n || !slices.Equal(path, tree.Path(i)) {
				t.Fatalf("item %d of %d differs", i, n)
			}
			for claimed := range uint32(2*n + 1) {
				if onPath(Leaf(item), uint64(claimed), uint64(s.Count), path, root) != (int(claimed) == i) {
					t.Fatalf("item %d of %d, claimed at %d", i, n, claimed)
				}
			}
			if onPath(Leaf(item), uint64(i), uint64(s.Count), append(path, root), root) ||
				n > 1 && onPath(Leaf(item), uint64(i), uint64(s.Count), path[:len(path)-1], root) {
				t.Fatalf("item %d of %d passed with a path of the wrong length", i, n)
			}
		}
	}
}

func TestABranchIsNoItem(t *testing.T) {
	tree := TreeOf([][]byte{{0}, {1}})
	for _, item := range [][]byte{slices.Concat(tree[0][0][:], tree[0][1][:]), slices.Concat([]byte{1}, tree[0][0][:], tree[0][1][:])} {
		if onPath(Leaf(item), 0, 1, nil, tree[1][0]) {
			t.Error("two leaves passed for one item")
		}
	}
}

func TestARangeOfLeavesGivesEachItsOwnPath(t *testing.T) {
	for size := 1; size <= 19; size++ {
		leaves := make([]Hash, size)
		for i := range leaves {
			leaves[i] = Leaf([]byte{byte(i)})
		}
		tree := NewTree(leaves)
		for first := range size {
			for end := first + 1; end <= size; end++ {
				path := tree.RangePath(first, end-first)
				subtree, err := tree.Head().VerifyRange(first, leaves[first:end], path)
				if err != nil {
					t.Fatalf("leaves %d to %d of %d: %v", first, end, size, err)
				}
				for i := first; i < end; i++ {
					if !slices.Equal(subtree.Path(i), tree.Path(i)) {
						t.Fatalf("leaves %d to %d of %d give leaf %d a wrong path", first, end, size, i)
					}
				}
				_, moved := tree.Head().VerifyRange(first+1, leaves[first:end], path)
				_, padded := tree.Head().VerifyRange(first, leaves[first:end], append(path, Hash{}))
				_, altered := tree.Head().VerifyRange(first, append([]Hash{{}}, leaves[first+1:end]...), path)
				if moved == nil || padded == nil || altered == nil {
					t.Fatalf("leaves %d to %d of %d: a false range passed: %v, %v, %v", first, end, size, moved, padded, altered)
				}
			}
		}
	}
}
