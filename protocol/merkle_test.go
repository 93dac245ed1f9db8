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
