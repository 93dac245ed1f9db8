package machine

import (
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// Outlines stand for a list of items of any length. They can be checked against a
// statement, and then each piece of a long item can be checked against them.
type Outlines []protocol.Outline

// OutlinesOf hashes the long items.
func OutlinesOf(items [][]byte) Outlines {
	outlines := make(Outlines, len(items))
	for i, item := range items {
		outlines[i] = protocol.OutlineOf(item)
	}
	return outlines
}

// Append appends the encoding. If no item is long, it is that of the items.
func (list Outlines) Append(b []byte) []byte {
	return wire.AppendList(b, list, protocol.Outline.Append)
}

// ReadOutlines undoes Append.
func ReadOutlines(r *wire.Reader) Outlines {
	requireFewItems(r)
	return wire.List(r, 1, protocol.ReadOutline)
}

// Size returns the length of all the items.
func (list Outlines) Size() (bytes int) {
	for _, o := range list {
		bytes += o.Size
	}
	return bytes
}

// Tree returns the tree over the items, of which there must be some.
func (list Outlines) Tree() protocol.Tree {
	leaves := make([]protocol.Hash, len(list))
	for i, o := range list {
		leaves[i] = o.Leaf()
	}
	return protocol.NewTree(leaves)
}

// ListedBy reports whether these stand for the items that the statement lists.
func (list Outlines) ListedBy(s protocol.Statement) bool {
	return len(list) > 0 && len(list) == int(s.Count) && list.Tree().Statement(s.Slot) == s
}

// Items puts the items together. It trusts piece to give the bytes that have a hash.
func (list Outlines) Items(piece func(protocol.Hash) ([]byte, error)) ([][]byte, error) {
	items := make([][]byte, len(list))
	for i, o := range list {
		if items[i] = o.Body; o.Pieces() == 0 {
			continue
		}
		pieces := make([][]byte, o.Pieces())
		for j := range pieces {
			var err error
			if pieces[j], err = piece(o.PieceHash(j)); err != nil {
				return nil, err
			}
		}
		items[i] = slices.Concat(pieces...)
	}
	return items, nil
}
