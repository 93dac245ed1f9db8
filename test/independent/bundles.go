package main

// This file is the part of spec/ that venues need: mandates, bundles, and paths from several leaves at once.

import (
	"cmp"
	"math"
	"slices"

	pb "korvane.example/korvane/api/korvane/v1"
)

const (
	noLimit  = math.MaxUint64
	saltSize = 16
)

func flag01(set bool) int {
	if set {
		return 1
	}
	return 0
}

func (n *network) mandateDigest(m *pb.Mandate) hash {
	extended := m.Allowance != 0 || m.DecidedAtMs != 0
	terms := enc{}.text(m.Member).text(m.Venue).uint(m.Number).byte(flag01(m.Revoke) + 4*flag01(extended)).uint(m.CashLimit).uint(m.FaceLimit)
	if extended {
		terms = terms.uint(uint64(m.Allowance)).uint(m.DecidedAtMs)
	}
	return n.digest("mandate", terms)
}

func (ed *configVersion) checkVenue(name string) string {
	return unless(ed.venueLimits[name] != 0, "UNKNOWN_VENUE")
}

func (n *network) checkMandate(ed *configVersion, m *pb.Mandate) string {
	isLimit := func(limit uint64) bool { return limit <= maxAmount || limit == noLimit }
	return cmp.Or(
		ed.checkMember(m.Member), ed.checkVenue(m.Venue),
		unless(m.Number != 0 && (!m.Revoke || m.CashLimit == 0 && m.FaceLimit == 0 && m.Allowance == 0), "MALFORMED"),
		unless(isLimit(m.CashLimit) && isLimit(m.FaceLimit) && m.Allowance <= maxAllowance, "BAD_AMOUNT"),
		n.checkSigned(ed, m.Member, council, n.mandateDigest(m), m.Signature))
}

// bundled reports whether a row needs its request's bundle.
func bundled(o *pb.Obligation) bool { return o.Venue != "" && !o.Cancel }

func bundleLeaf(seed []byte, o *pb.Obligation) hash {
	return enc{}.raw(seed).raw(obligationTerms(o)).leaf()
}

func branch(left, right hash) hash { return enc{1}.raw(left[:]).raw(right[:]).sum() }

// A subtree covers so many places of a tree, from the first on.
type subtree struct {
	first, places uint64
	hash          hash
}

// leftPlaces returns how many of a subtree's places are in its left half.
func leftPlaces(places uint64) uint64 {
	left := uint64(1)
	for 2*left < places {
		left *= 2
	}
	return left
}

// join returns the hash of some places of a tree, and whether the subtrees make it up.
func join(parts []subtree, first, places uint64) (hash, bool) {
	i := slices.IndexFunc(parts, func(s subtree) bool { return s.first == first && s.places == places })
	if i >= 0 {
		return parts[i].hash, true
	}
	if places < 2 {
		return hash{}, false
	}
	half := leftPlaces(places)
	left, leftFound := join(parts, first, half)
	right, rightFound := join(parts, first+half, places-half)
	return branch(left, right), leftFound && rightFound
}

func treeOver(leaves []hash) treeHead {
	var parts []subtree
	for i, leaf := range leaves {
		parts = append(parts, subtree{first: uint64(i), places: 1, hash: leaf})
	}
	root, _ := join(parts, 0, uint64(len(leaves)))
	return treeHead{size: uint64(len(leaves)), root: root}
}

// omissions returns the largest subtrees that have no leaf which is kept.
func omissions(leaves []hash, kept []bool, first uint64) []subtree {
	places := uint64(len(leaves))
	if !slices.Contains(kept, true) {
		return []subtree{{first: first, places: places, hash: treeOver(leaves).root}}
	}
	if places == 1 {
		return nil
	}
	half := leftPlaces(places)
	return slices.Concat(omissions(leaves[:half], kept[:half], first), omissions(leaves[half:], kept[half:], first+half))
}

func encodeOmissions(list []subtree) enc {
	e := enc{}.uint(uint64(len(list)))
	for _, s := range list {
		e = e.uint(s.first).uint(s.places).raw(s.hash[:])
	}
	return e
}

// bundleDigest returns what the venue must have signed, and whether the rows and the omissions make a tree.
func (n *network) bundleDigest(b *pb.Bundle, rows []*pb.Obligation) (hash, bool) {
	var omitted, parts []subtree
	d := dec{rest: b.Omitted}
	if len(b.Omitted) > 0 {
		for range min(d.uint(), 4096) {
			omitted = append(omitted, subtree{first: d.uint(), places: d.uint(), hash: hash(d.raw(32))})
		}
	}
	var places uint64
	skipOmitted := func() {
		for len(omitted) > 0 && omitted[0].first == places {
			parts = append(parts, omitted[0])
			places += omitted[0].places
			omitted = omitted[1:]
		}
	}
	skipOmitted()
	for _, o := range rows {
		if bundled(o) {
			parts = append(parts, subtree{first: places, places: 1, hash: bundleLeaf(b.Seed, o)})
			places++
			skipOmitted()
		}
	}
	if !d.whole() || len(omitted) > 0 || places > 4096 {
		return hash{}, false
	}
	root, whole := join(parts, 0, places)
	return n.digest("bundle", enc{}.text(b.Venue).raw(b.Seed).uint(places).raw(root[:])), whole
}

// An envelope is the bundle in which a venue's trade came.
type envelope struct {
	bundle *pb.Bundle
	digest hash
	whole  bool
}

// checkBundled returns the reason that a venue's trade has earned.
func (n *network) checkBundled(ed *configVersion, o *pb.Obligation, in envelope) string {
	if in.bundle == nil {
		return cmp.Or(ed.checkTerms(o), "MISSING_SIGNATURE")
	}
	signed := n.checkSigned(ed, in.bundle.Venue, council, in.digest, in.bundle.Signature)
	return cmp.Or(
		ed.checkVenue(in.bundle.Venue), unless(in.whole, "MALFORMED"), unless(!atTheDoor(signed), signed),
		unless(o.Venue == in.bundle.Venue, "MALFORMED"), ed.checkTerms(o), signed)
}

// hasRange reports whether a path leads to the root from leaves with consecutive indexes.
func (t treeHead) hasRange(first uint64, level []hash, hashes []byte) bool {
	if len(level) == 0 || first+uint64(len(level)) > t.size {
		return false
	}
	path := dec{rest: hashes}
	for width := t.size; width > 1; width = (width + 1) / 2 {
		if first%2 == 1 {
			level = slices.Concat([]hash{hash(path.raw(32))}, level)
			first--
		}
		if len(level)%2 == 1 && first+uint64(len(level)) < width {
			level = append(slices.Clip(level), hash(path.raw(32)))
		}
		var above []hash
		for pair := range slices.Chunk(level, 2) {
			if len(pair) == 2 {
				above = append(above, branch(pair[0], pair[1]))
			} else {
				above = append(above, pair[0])
			}
		}
		level = above
		first /= 2
	}
	return path.whole() && level[0] == t.root
}
