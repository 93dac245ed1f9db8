package protocol

import (
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"korvane.example/korvane/internal/base/wire"
)

// A TreeHead commits to a list: its length, and the root of its Merkle tree. An empty list has the zero TreeHead.
type TreeHead struct {
	Size uint64
	Root Hash
}

// Head returns the tree's size and root.
func (t Tree) Head() TreeHead { return TreeHead{Size: uint64(len(t[0])), Root: t[len(t)-1][0]} }

// Append appends the head's encoding.
func (h TreeHead) Append(b []byte) []byte { return append(wire.AppendUint(b, h.Size), h.Root[:]...) }

// ReadTreeHead undoes Append.
func ReadTreeHead(r *wire.Reader) TreeHead {
	return TreeHead{
		Size: r.Uint(),
		Root: r.Hash(),
	}
}

// Leaf returns the hash that stands for the whole list in another tree.
func (h TreeHead) Leaf() Hash { return Leaf(h.Append(nil)) }

func (h TreeHead) includes(leaf Hash, at Inclusion) bool {
	return onPath(leaf, at.Index, h.Size, at.Path, h.Root)
}

// An Inclusion is a Merkle inclusion proof: a leaf's index, and the hashes that lead from it to the root.
type Inclusion struct {
	Index uint64
	Path  []Hash
}

func (p Inclusion) append(b []byte) []byte { return AppendHashes(wire.AppendUint(b, p.Index), p.Path) }

func readInclusion(r *wire.Reader) Inclusion {
	return Inclusion{
		Index: r.Uint(),
		Path:  ReadHashes(r),
	}
}

// AppendHashes appends a list of hashes.
func AppendHashes(b []byte, hashes []Hash) []byte {
	return wire.AppendList(b, hashes, func(h Hash, b []byte) []byte { return append(b, h[:]...) })
}

// ReadHashes undoes AppendHashes.
func ReadHashes(r *wire.Reader) []Hash { return wire.List(r, len(Hash{}), (*wire.Reader).Hash) }

// An Accumulator is an append-only Merkle tree that lives in write-once records. It has the same
// roots and paths as a Tree. The function returns what Extend gave for the leaf with an index.
// That is two hashes on average, and each method reads a logarithmic number of them.
type Accumulator func(index uint64) []Hash

// Extend returns the hashes to store for a new leaf, whose index is the size of the tree so far.
func (a Accumulator) Extend(index uint64, leaf Hash) []Hash {
	return hashesOf(tlog.StoredHashesForRecordHash(int64(index), leaf, a.reader()))
}

// Head returns the head of the tree over the first size leaves.
func (a Accumulator) Head(size uint64) TreeHead {
	if size == 0 {
		return TreeHead{}
	}
	root, err := tlog.TreeHash(int64(size), a.reader())
	if err != nil {
		panic(fmt.Sprintf("an accumulator of %d leaves has no root: %v", size, err))
	}
	return TreeHead{Size: size, Root: root}
}

// Prove returns the proof that a leaf is among the first size leaves, which it must be.
func (a Accumulator) Prove(index, size uint64) Inclusion {
	return Inclusion{Index: index, Path: hashesOf(tlog.ProveRecord(int64(size), int64(index), a.reader()))}
}

func (a Accumulator) reader() tlog.HashReaderFunc {
	return func(indexes []int64) ([]tlog.Hash, error) {
		hashes := make([]tlog.Hash, len(indexes))
		for i, index := range indexes {
			// The root of a complete subtree is stored with the last leaf under it.
			level, position := tlog.SplitStoredHashIndex(index)
			last := uint64(position+1)<<level - 1
			stored := a(last)
			if level >= len(stored) {
				return nil, fmt.Errorf("the record of leaf %d is missing", last)
			}
			hashes[i] = stored[level]
		}
		return hashes, nil
	}
}

func hashesOf(theirs []tlog.Hash, err error) (hashes []Hash) {
	if err != nil {
		panic(fmt.Sprintf("an accumulator cannot be read: %v", err))
	}
	for _, h := range theirs {
		hashes = append(hashes, h)
	}
	return hashes
}
