package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol/edsig"
)

// amended is what a configuration version has besides the indexes of its genesis. Those are large, and
// all configuration versions share them.
type amended struct {
	original        *Network // nil in the genesis itself
	amendments      []Amendment
	amendmentHashes [][]Hash // what their accumulator stores for each
	motions         []Hash   // the digest of each amendment's motion

	recoveries [len(Groups)]uint32 // how many have been enacted
	shutOut    [len(Groups)]bool

	calendar calendar

	switched *SetVersion // the latest, or nil
	skipped  bool        // an amendment has had an UnknownChange

	admitted      versionedMap[string, Member]
	listed        versionedMap[string, Asset]
	suspended     versionedMap[Member, bool] // by name, or as the account of a firm that is
	holdsReleased versionedMap[Member, uint64]
	delisted      versionedMap[Asset, bool]
	newKeys       versionedMap[Key, bool]
	formerKeys    versionedMap[Member, []formerKey] // oldest first

	listedFaceValues versionedMap[string, uint64] // by ISIN, of the securities that amendments have added

	weights     versionedMap[Member, int64]
	extraWeight int64 // the sum of all weights, less one for each firm

	suspendedByName versionedMap[Member, bool]
	suspensions     versionedMap[uint32, []Member] // by the configuration version that made them
	ownership
}

// A versionedMap is shared with later configuration versions until one of them changes it. That one takes a copy,
// once for all the changes of its amendment. The zero value is empty.
type versionedMap[K comparable, V any] struct {
	entries map[K]V
	owner   uint32 // the configuration version that made entries, and alone may change them
}

func (m *versionedMap[K, V]) set(configVersion uint32, key K, value V) {
	m.own(configVersion)
	m.entries[key] = value
}

func (m *versionedMap[K, V]) remove(configVersion uint32, key K) {
	m.own(configVersion)
	delete(m.entries, key)
}

func (m *versionedMap[K, V]) own(configVersion uint32) {
	if m.entries == nil {
		m.entries = map[K]V{}
	} else if m.owner != configVersion {
		m.entries = maps.Clone(m.entries)
	}
	m.owner = configVersion
}

// A formerKey was a member's up to a configuration version, inclusive.
type formerKey struct {
	key   *edsig.PublicKey
	until uint32
}

// Amend returns the next configuration version. It checks that five of this version's
// operators approved the motion, that it has not been enacted before, and that all its changes can be made.
func (n *Network) Amend(a Amendment) (*Network, error) {
	digest := n.MotionDigest(a.Motion)
	if a.ConfigVersion != n.ConfigVersion+1 || a.Cycle < max(n.Since, 2) || a.Cycle > n.LastCycle() {
		return nil, fmt.Errorf("amendment %d, from cycle %d, cannot follow configuration version %d, from cycle %d", a.ConfigVersion, a.Cycle, n.ConfigVersion, n.Since)
	}
	if err := n.checkApprovals(digest, a.Approvals); err != nil {
		return nil, err
	}
	return n.amend(a)
}

func (n *Network) checkApprovals(motion Hash, approvals []SignatureShare) error {
	switch {
	case len(approvals) < Council.Quorum():
		return errors.New("fewer than five operators have approved it")
	case !n.Approves(motion, approvals...):
		return errors.New("an approval is wrong, repeated, or not an operator's")
	case n.Enacted(motion):
		return errors.New("the motion has been enacted before")
	}
	return nil
}

// Allows says why a motion could not be enacted on this configuration version, even with five approvals.
func (n *Network) Allows(m Motion) error {
	cycle := n.Since + 1
	if repair, ok := m.Repair(); ok {
		cycle = max(n.Since, repair.Cycle)
	}
	_, err := n.amend(Amendment{ConfigVersion: n.ConfigVersion + 1, Cycle: cycle, Motion: m})
	return err
}

func (n *Network) amend(a Amendment) (*Network, error) {
	if err := a.Motion.Check(); err != nil {
		return nil, err
	}
	if !n.Reads(a.Motion) {
		return nil, errors.New("one of its changes needs a later protocol version: switch to that first")
	}
	if _, ok := a.Motion.Repair(); ok && a.Motion.Repairs != n.Repairs {
		return nil, errors.New("the schedule has been repaired since this repair was proposed")
	}
	next := *n
	next.ConfigVersion = a.ConfigVersion
	next.Since = a.Cycle
	next.original = n.Original()
	next.amendments = append(slices.Clip(n.amendments), a)
	next.amendmentHashes = append(slices.Clip(n.amendmentHashes), n.amendmentTree().Extend(uint64(n.ConfigVersion), a.Claim().Root))
	next.motions = append(slices.Clip(n.motions), n.MotionDigest(a.Motion))
	// The first append to each of these then makes a copy.
	next.Members = slices.Clip(n.Members)
	next.memberKeys = slices.Clip(n.memberKeys)
	next.Securities = slices.Clip(n.Securities)
	next.schedule = slices.Clip(n.schedule)
	for _, c := range a.Motion.Changes {
		if err := c.apply(&next); err != nil {
			return nil, err
		}
	}
	return &next, nil
}

// takeKey lists a new key. None is ever listed twice, so a replaced key is dead for good.
func (n *Network) takeKey(k Key) (*edsig.PublicKey, error) {
	key, err := edsig.ParsePublicKey(k[:])
	if err != nil {
		return nil, fmt.Errorf("the key %x: %w", k, err)
	}
	if n.genesisKeys[k] || n.newKeys.entries[k] {
		return nil, fmt.Errorf("the key %x has been used before", k)
	}
	n.newKeys.set(n.ConfigVersion, k, true)
	return key, nil
}

// Original returns configuration version 0, the genesis.
func (n *Network) Original() *Network { return cmp.Or(n.original, n) }

// Amendments returns all that lead from the genesis to this configuration version. The caller must not modify them.
func (n *Network) Amendments() []Amendment { return n.amendments }

// AnyAdded reports whether an amendment has added any of some members, venues and securities, which the genesis lacks.
func (n *Network) AnyAdded(names ...string) bool {
	return n.original != nil && slices.ContainsFunc(names, func(name string) bool {
		_, admitted := n.admitted.entries[name]
		_, listed := n.listed.entries[name]
		return admitted || listed || n.isVenue(name) && !n.original.isVenue(name)
	})
}

func (n *Network) amendmentTree() Accumulator {
	return func(index uint64) []Hash { return n.amendmentHashes[index] }
}

// AmendmentsHead returns the accumulator of all the amendments, as a handover carries it.
func (n *Network) AmendmentsHead() TreeHead { return n.amendmentTree().Head(uint64(n.ConfigVersion)) }

// AmendmentPath returns the path of an amendment, counted from 0, in the accumulator of the first so many.
// It returns nothing if the amendment is not among those, or if this configuration version has fewer.
func (n *Network) AmendmentPath(index, size uint64) []Hash {
	if index >= size || size > uint64(n.ConfigVersion) {
		return nil
	}
	return n.amendmentTree().Prove(index, size).Path
}

// Enacted reports whether the motion with this digest is among the amendments.
func (n *Network) Enacted(motion Hash) bool { return slices.Contains(n.motions, motion) }

// ForCycle returns the configuration version in force for a cycle, as far as this version knows. It
// works forward from an earlier version, if one is given that is not too late, or else from the genesis.
func (n *Network) ForCycle(cycle uint64, earlier *Network) *Network {
	if cycle >= n.Since {
		return n
	}
	if earlier == nil || earlier.Since > cycle {
		earlier = n.Original()
	}
	for _, a := range n.amendments[earlier.ConfigVersion:] {
		if a.Cycle > cycle {
			break
		}
		var err error
		if earlier, err = earlier.amend(a); err != nil {
			panic(fmt.Sprintf("amendment %d cannot be made a second time: %v", a.ConfigVersion, err))
		}
	}
	return earlier
}

// AppendAmendments appends what ReadConfigVersion needs to make this configuration version again.
func (n *Network) AppendAmendments(b []byte) []byte {
	return wire.AppendList(b, n.amendments, Amendment.Append)
}

// ReadConfigVersion undoes the AppendAmendments of any configuration version of this network, and checks each amendment.
func (n *Network) ReadConfigVersion(r *wire.Reader) *Network {
	n = n.Original()
	for range r.Count(65) {
		a := ReadAmendment(r)
		if r.Failed() {
			break
		}
		next, err := n.Amend(a)
		r.Require(err == nil)
		if err != nil {
			break
		}
		n = next
	}
	return n
}

// Suspended reports whether a member, or its owner, is suspended.
func (n *Network) Suspended(m Member) bool { return n.suspended.entries[m] }

// Delisted reports whether a security has been delisted. It keeps its number, and its holders their units.
func (n *Network) Delisted(a Asset) bool { return n.delisted.entries[a] }

// Bars says why there may be no business between two members in an asset.
func (n *Network) Bars(one, other Member, a Asset) Reason {
	switch {
	case n.suspended.entries[one] || n.suspended.entries[other]:
		return MemberSuspended
	case n.delisted.entries[a]:
		return SecurityDelisted
	}
	return OK
}

// KeyReplaced reports whether the key that a member had in an earlier configuration version is its key no longer.
func (n *Network) KeyReplaced(m Member, configVersion uint32) bool {
	return replacedSince(n.formerKeys.entries[m], configVersion)
}

// KeyReplacedBetween is KeyReplaced as a later configuration version, up to this one, would have answered it.
func (n *Network) KeyReplacedBetween(m Member, configVersion, later uint32) bool {
	return slices.ContainsFunc(n.formerKeys.entries[m], func(former formerKey) bool { return configVersion <= former.until && former.until < later })
}

func replacedSince(former []formerKey, configVersion uint32) bool {
	return len(former) > 0 && former[len(former)-1].until >= configVersion
}

// ConfigVersionOf returns the number of the configuration version in force for a cycle, as far as this version knows.
func (n *Network) ConfigVersionOf(cycle uint64) uint32 {
	return uint32(sort.Search(len(n.amendments), func(i int) bool { return n.amendments[i].Cycle > cycle }))
}

// SameKey reports whether a member had one key in two configuration versions.
func (n *Network) SameKey(m Member, one, other uint32) bool {
	return n.MemberKeyAt(m, one).Bytes() == n.MemberKeyAt(m, other).Bytes()
}

// MemberKeyAt returns the key that a member had in a configuration version.
func (n *Network) MemberKeyAt(m Member, configVersion uint32) *edsig.PublicKey {
	for _, former := range n.formerKeys.entries[m] {
		if former.until >= configVersion {
			return former.key
		}
	}
	return n.memberKeys[m]
}

// keyChanges returns the configuration versions in which these members last had each of their former keys.
func (n *Network) keyChanges(names ...string) (configVersions []uint32) {
	for _, name := range names {
		if m, ok := n.Member(name); ok {
			for _, former := range n.formerKeys.entries[m] {
				configVersions = append(configVersions, former.until)
			}
		}
	}
	return configVersions
}

// A Finding says what is wrong with an obligation, or else in which configuration version its signatures are good.
type Finding struct {
	Reason        Reason
	ConfigVersion uint32
}

// ExamineObligations is CheckObligations for intake, which also takes what was signed with keys that have
// since been replaced. That may be a retry of something saved, and only the shard can tell.
func (n *Network) ExamineObligations(obligations []Obligation) []Finding {
	findings := make([]Finding, len(obligations))
	for i, reason := range n.CheckObligations(obligations) {
		findings[i] = (Finding{Reason: reason, ConfigVersion: n.ConfigVersion})
		if reason != BadSignature {
			continue
		}
		for _, configVersion := range n.keyChanges(obligations[i].Buyer, obligations[i].Seller) {
			if n.CheckObligationsAt(configVersion, obligations[i:i+1])[0] == OK {
				findings[i] = Finding{Reason: OK, ConfigVersion: configVersion}
				break
			}
		}
	}
	return findings
}

// blameKeys turns each BadSignature that a former key of the signer has made into KeyReplaced.
func (n *Network) blameKeys(g Group, reasons []Reason, signed func(i int) (signer string, digest Hash, signature edsig.Signature)) []Reason {
	for i, reason := range reasons {
		if reason != BadSignature || len(n.formerKeys.entries)+len(n.issuers[g].former) == 0 {
			continue
		}
		signer, digest, signature := signed(i)
		var keys []formerKey
		if m, ok := n.Member(signer); ok {
			keys = n.formerKeys.entries[m]
		} else if signer == "" {
			keys = n.issuers[g].former
		}
		if slices.ContainsFunc(keys, func(former formerKey) bool {
			return n.verifiedRows.all([]edsig.SignedDigest{{Key: former.key, Digest: digest, Signature: signature}})
		}) {
			reasons[i] = KeyReplaced
		}
	}
	return reasons
}
