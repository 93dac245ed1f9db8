package protocol

import (
	"crypto/sha256"
	"math/bits"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol/edsig"
)

// MaxBundle is the most trades that a venue can sign at once.
const MaxBundle = 4096

// A Salt takes the place of the parties' signatures in a venue's trade. A member who is shown
// the hash of somebody else's trade in a Merkle path cannot guess the trade without its salt.
// A ledger's [Part] of a proposal and an [Inquiry] have one for the same reason.
type Salt [16]byte

// A Bundle is a venue's one signature on many trades. It does not hold the trades, which travel beside it.
// The venue signs the root of a Merkle tree that has a leaf for each. A trade that is refused can
// therefore be left out without harm to the others, since its hash is enough to check the signature.
type Bundle struct {
	Venue string
	// Seed is random, and is hashed into every leaf. Only the venue and the authorities see it.
	Seed [32]byte
	// Omitted stands in for the trades that have been left out, in order. The venue signs a bundle with none.
	Omitted   []Omission
	Signature edsig.Signature
}

// An Omission is a subtree of a bundle, all of whose trades have been left out. It is as large as it
// can be, so each trade that is kept needs at most twelve omissions.
type Omission struct {
	// First is the place of its first trade among all that the venue signed.
	First, Count uint32
	Hash         Hash
}

// Append appends the omission's encoding.
func (o Omission) Append(b []byte) []byte {
	return append(wire.AppendUint(wire.AppendUint(b, o.First), o.Count), o.Hash[:]...)
}

// ReadOmissions takes a list of omissions.
func ReadOmissions(r *wire.Reader) []Omission {
	return wire.List(r, 2+len(Hash{}), func(r *wire.Reader) Omission {
		return Omission{
			First: uint32(r.UpTo(MaxBundle)),
			Count: uint32(r.UpTo(MaxBundle)),
			Hash:  r.Hash(),
		}
	})
}

// Leaf returns the hash that stands for a trade in the bundle.
func (b *Bundle) Leaf(o *Obligation) Hash {
	return sha256.Sum256(b.appendLeaf(make([]byte, 0, 384), o))
}

// appendLeaf appends the bytes of which Leaf is the hash.
func (b *Bundle) appendLeaf(item []byte, o *Obligation) []byte {
	item = append(append(item, 0), b.Seed[:]...) // The first byte is zero, as in every leaf.
	if o.Cancel {
		item = append(item, cancelMark)
	}
	return o.appendSigned(item)
}

func readSalt(r *wire.Reader) (salt Salt) {
	copy(salt[:], r.Take(len(salt)))
	return salt
}

// SaltOf returns the salt of the trade that has this leaf in its bundle.
func SaltOf(leaf Hash) Salt { return Salt(leaf[:len(Salt{})]) }

// Salt gives each of the bundle's trades its salt, and returns their leaves.
func (b *Bundle) Salt(trades []Obligation) (leaves []Hash) {
	leaves = b.Leaves(len(trades), func(i int) *Obligation { return &trades[i] })
	for i := range trades {
		trades[i].Salt = SaltOf(leaves[i])
	}
	return leaves
}

// A bundleWalk goes through a bundle's tree from left to right, and consumes its leaves and omissions.
type bundleWalk struct {
	leaves    []Hash
	omitted   []Omission
	malformed bool

	// These are for Keep. The walk has passed so many of the leaves, and kept lists the later ones that are to stay.
	passed int
	kept   []int
	pruned []Omission
}

// size returns how many trades the venue signed, or zero if no bundle can have these leaves and omissions.
func (w *bundleWalk) size() uint32 {
	size := uint64(len(w.leaves))
	for _, o := range w.omitted {
		size += uint64(o.Count)
	}
	if len(w.leaves) == 0 || size > MaxBundle {
		return 0
	}
	return uint32(size)
}

// subtree returns the hash of so many places from the first. It says whether they are one omission, and whether any is kept.
func (w *bundleWalk) subtree(first, count uint32) (hash Hash, omitted, kept bool) {
	before := len(w.pruned)
	switch {
	case len(w.omitted) > 0 && w.omitted[0].First == first && w.omitted[0].Count == count:
		hash = w.omitted[0].Hash
		omitted = true
		w.omitted = w.omitted[1:]
	case count > 1 && w.pruned == nil && (len(w.omitted) == 0 || w.omitted[0].First >= first+count) && w.passed+int(count) <= len(w.leaves):
		// No omission lies in it, so it can be hashed a level at a time.
		hash = rootOf(w.leaves[w.passed:][:count])
		w.passed += int(count)
	case count > 1:
		half := uint32(1) << (bits.Len32(count-1) - 1)
		left, leftOmitted, leftKept := w.subtree(first, half)
		right, rightOmitted, rightKept := w.subtree(first+half, count-half)
		w.malformed = w.malformed || leftOmitted && rightOmitted
		hash = branch(left, right)
		kept = leftKept || rightKept
	case w.passed == len(w.leaves):
		w.malformed = true
	default:
		hash = w.leaves[w.passed]
		kept = len(w.kept) > 0 && w.kept[0] == w.passed
		if kept {
			w.kept = w.kept[1:]
		}
		w.passed++
	}
	if w.pruned != nil && !kept {
		w.pruned = append(w.pruned[:before], Omission{First: first, Count: count, Hash: hash})
	}
	return hash, omitted, kept
}

// BundleDigest returns what the venue signs, given the leaves of the trades that are not omitted.
// It reports false if those and the omissions make no tree.
func (n *Network) BundleDigest(b *Bundle, leaves []Hash) (digest Hash, wellFormed bool) {
	w := bundleWalk{leaves: leaves, omitted: b.Omitted}
	size := w.size()
	if size == 0 {
		return Hash{}, false
	}
	root, _, _ := w.subtree(0, size)
	body := append(wire.AppendBytes(nil, b.Venue), b.Seed[:]...)
	return n.digest(labelBundle, append(wire.AppendUint(body, size), root[:]...)), !w.malformed && len(w.omitted) == 0
}

// Keep returns the same signature for only some of a well-formed bundle's trades, which are given by their
// rising indexes among the leaves. At least one must be kept.
func (b *Bundle) Keep(leaves []Hash, kept []int) Bundle {
	smaller := *b
	if len(kept) < len(leaves) {
		w := bundleWalk{leaves: leaves, omitted: b.Omitted, kept: kept, pruned: []Omission{}}
		w.subtree(0, w.size())
		smaller.Omitted = w.pruned
	}
	return smaller
}

// CheckBundlesAt says what is wrong with the signature of each bundle, given its leaves, by the key that its venue
// had in this or an earlier configuration version. It does not look at the trades, which [Network.CheckBundled] does.
func (n *Network) CheckBundlesAt(configVersion uint32, bundles []Bundle, leaves [][]Hash) []Reason {
	return checkSigned(len(bundles), 1, edsig.VerifyAll, func(i int, signedDigests []edsig.SignedDigest) ([]edsig.SignedDigest, Reason) {
		venue, listed := n.Venue(bundles[i].Venue)
		if !listed {
			return signedDigests, UnknownVenue
		}
		digest, wellFormed := n.BundleDigest(&bundles[i], leaves[i])
		if !wellFormed {
			return signedDigests, Malformed
		}
		return append(signedDigests, edsig.SignedDigest{Key: n.venueKey(venue, configVersion), Digest: digest, Signature: bundles[i].Signature}), OK
	})
}

func (n *Network) checkBundleAt(configVersion uint32, b *Bundle, leaves []Hash) Reason {
	return n.CheckBundlesAt(configVersion, []Bundle{*b}, [][]Hash{leaves})[0]
}

// ExamineBundle is CheckBundlesAt for intake, as ExamineObligations is for rows that both parties sign.
func (n *Network) ExamineBundle(b *Bundle, leaves []Hash) Finding {
	reason := n.checkBundleAt(n.ConfigVersion, b, leaves)
	if reason == BadSignature {
		venue, _ := n.Venue(b.Venue)
		for _, former := range slices.Backward(n.venueStandings[venue-1].formerKeys) {
			if n.checkBundleAt(former.until, b, leaves) == OK {
				return Finding{Reason: OK, ConfigVersion: former.until}
			}
		}
	}
	return Finding{Reason: reason, ConfigVersion: n.ConfigVersion}
}

// CheckBundled says what is wrong in itself with a trade of a bundle. A venue can cancel nothing, and
// can use no identity but its own.
func (n *Network) CheckBundled(b *Bundle, o *Obligation) Reason {
	if !o.FromVenue() || o.Venue != b.Venue {
		return Malformed
	}
	return n.checkTerms(o)
}
