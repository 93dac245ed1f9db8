package machine

import (
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// Manifests stand for a list of items of any length. They can be checked against a claim, and then
// each chunk of a long item can be checked against them.
type Manifests []protocol.Manifest

// ManifestsOf hashes the long items.
func ManifestsOf(items [][]byte) Manifests {
	manifests := make(Manifests, len(items))
	for i, item := range items {
		manifests[i] = protocol.ManifestOf(item)
	}
	return manifests
}

// Append appends the encoding. If no item is long, it is that of the items.
func (list Manifests) Append(b []byte) []byte {
	return wire.AppendList(b, list, protocol.Manifest.Append)
}

// ReadManifests undoes Append.
func ReadManifests(r *wire.Reader) Manifests {
	requireFewItems(r)
	return wire.List(r, 1, protocol.ReadManifest)
}

// Size returns the length of all the items.
func (list Manifests) Size() (bytes int) {
	for _, o := range list {
		bytes += o.Size
	}
	return bytes
}

// Tree returns the tree over the items, of which there must be some.
func (list Manifests) Tree() protocol.Tree {
	leaves := make([]protocol.Hash, len(list))
	for i, o := range list {
		leaves[i] = o.Leaf()
	}
	return protocol.NewTree(leaves)
}

// ListedBy reports whether these stand for the items that the claim lists.
func (list Manifests) ListedBy(s protocol.Claim) bool {
	return len(list) > 0 && len(list) == int(s.Count) && list.Tree().Claim(s.Slot) == s
}

// Items puts the items together. It trusts chunk to give the bytes that have a hash.
func (list Manifests) Items(chunk func(protocol.Hash) ([]byte, error)) ([][]byte, error) {
	items := make([][]byte, len(list))
	for i, o := range list {
		items[i] = o.Body
		if o.Chunks() == 0 {
			continue
		}
		chunks := make([][]byte, o.Chunks())
		for j := range chunks {
			var err error
			chunks[j], err = chunk(o.ChunkHash(j))
			if err != nil {
				return nil, err
			}
		}
		items[i] = slices.Concat(chunks...)
	}
	return items, nil
}
