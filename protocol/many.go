package protocol

import "korvane.example/korvane/protocol/hashes"

// The functions in this file hash many rows together, which is several times as quick as one by one. Each asks for the
// rows in order, and is done with one before it asks for the next, so a caller may build them all in one place.

// IdentityHashes returns the [Identity.Hash] of so many identities.
func IdentityHashes(count int, identity func(int) *Identity) []Hash {
	return sumsOf(count, func(b []byte, i int) []byte { return identity(i).Append(b) })
}

// ShardsOf returns the [Network.Shard] of so many identities. It may ask for one again.
func (n *Network) ShardsOf(count int, identity func(int) *Identity) []int {
	shards := make([]int, count)
	if n.Shards == 1 {
		return shards
	}
	for i, hash := range IdentityHashes(count, identity) {
		shards[i] = n.ShardOf(hash)
		if id := identity(i); len(id.TradeID) == PairIDSize {
			shards[i] = n.Shard(id)
		}
	}
	return shards
}

// ObligationDigests returns the [Network.ObligationDigest] of so many obligations.
func (n *Network) ObligationDigests(count int, obligation func(int) *Obligation) []Hash {
	return sumsOf(count, func(b []byte, i int) []byte { return n.appendDigested(b, obligation(i)) })
}

// Leaves returns the [Bundle.Leaf] of so many trades.
func (b *Bundle) Leaves(count int, trade func(int) *Obligation) []Hash {
	return sumsOf(count, func(item []byte, i int) []byte { return b.appendLeaf(item, trade(i)) })
}

// sumsOf returns the hashes of so many messages.
func sumsOf(count int, appendMessage func(b []byte, i int) []byte) []Hash {
	sums := make([]Hash, count)
	hashes.Build(sums, nil, appendMessage)
	return sums
}
