package protocol

import (
	"errors"
	"fmt"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol/edsig"
)

// An UnknownChange is one that a later release has defined. A client skips it, and a node stops.
type UnknownChange struct {
	Tag  byte
	Body string
}

// Append implements Change.
func (c UnknownChange) Append(b []byte) []byte { return appendFramed(b, c.Tag, []byte(c.Body)) }

// String implements Change.
func (c UnknownChange) String() string {
	return fmt.Sprintf("Make a change of kind %d, which only a later release of Korvane can read.", c.Tag)
}

func (c UnknownChange) check() error {
	if c.Tag < firstFramedTag || changeKinds[c.Tag].since != 0 || len(c.Body) > maxFramedBytes {
		return ErrMalformed
	}
	return nil
}

func (c UnknownChange) apply(n *Network) error {
	n.skipped = true
	return nil
}

// Known reports whether this program can read all of the motion's changes.
func (m Motion) Known() bool {
	return !slices.ContainsFunc(m.Changes, func(c Change) bool {
		_, unknown := c.(UnknownChange)
		return unknown
	})
}

// SetVersion switches the network to its next protocol version. It stands alone in its motion, and
// reaches the log only in a [Switch]. Its encoding is the same in every version, so that any release can see that it must stop.
type SetVersion struct {
	Version int
	// LeftBehind has, by seat, the attest key of each node whose readiness is not awaited, and otherwise zero.
	// Those nodes are cut off until their seats change hands.
	LeftBehind [Nodes]Key
}

// SwitchTo returns the change to a protocol version that leaves the present holders of some seats behind.
// It also names those that are left behind already, since they are cut off and can sign no readiness.
func (n *Network) SwitchTo(version int, leftBehind ...NodeID) SetVersion {
	c := SetVersion{Version: version}
	for id := range NodeID(Nodes) {
		if n.LeftBehind(id) || slices.Contains(leftBehind, id) {
			c.LeftBehind[id] = n.Node(id).AttestKey
		}
	}
	return c
}

// named lists the seats in LeftBehind.
func (c SetVersion) named() (seats []NodeID) {
	for id, key := range c.LeftBehind {
		if key != (Key{}) {
			seats = append(seats, NodeID(id))
		}
	}
	return seats
}

// Append implements Change.
func (c SetVersion) Append(b []byte) []byte {
	return appendFramed(b, tagSetVersion, wire.AppendList(wire.AppendUint(nil, c.Version), c.named(), func(id NodeID, b []byte) []byte {
		return append(append(b, byte(id)), c.LeftBehind[id][:]...)
	}))
}

func readSetVersion(r *wire.Reader) SetVersion {
	c := SetVersion{Version: int(r.UpTo(maxVersion))}
	last := -1
	for range r.UpTo(Nodes) {
		id := int(r.UpTo(Nodes - 1))
		c.LeftBehind[id] = r.Hash()
		r.Require(id > last && c.LeftBehind[id] != Key{})
		last = id
	}
	return c
}

// String implements Change.
func (c SetVersion) String() string {
	text := fmt.Sprintf("Switch to protocol version %d, for good. A node that is shown five approvals can no longer run an earlier release.", c.Version)
	for _, id := range c.named() {
		text += fmt.Sprintf(" Leave behind %s, with the attest key %x, and cut it off until it is replaced.", id, c.LeftBehind[id])
	}
	return text
}

func (c SetVersion) check() error {
	if c.Version <= FirstVersion || c.Version > maxVersion {
		return fmt.Errorf("no network can switch to protocol version %d", c.Version)
	}
	var left [len(Groups)]int
	for _, id := range c.named() {
		g := id.Group()
		left[g]++
		if left[g] > g.Faults() {
			return errors.New("at most two authorities, and one replica of each ledger, can be left behind")
		}
	}
	return nil
}

func (c SetVersion) apply(n *Network) error {
	if c.Version != n.ProtocolVersion()+1 {
		return fmt.Errorf("the network is at protocol version %d, and can switch only to the next", n.ProtocolVersion())
	}
	n.switched = &c
	return nil
}

// Leaves reports whether a seat's holder in a roster is left behind.
func (c *SetVersion) Leaves(roster *Roster, id NodeID) bool {
	return c.LeftBehind[id] != Key{} && c.LeftBehind[id] == roster.nodes[id].AttestKey
}

// LeftBehind reports whether the latest switch has left a seat's present holder behind.
func (n *Network) LeftBehind(id NodeID) bool {
	return n.switched != nil && n.switched.Leaves(n.Roster(), id)
}

// SetsVersion returns the motion's change, if that is a switch of the protocol version.
func (m Motion) SetsVersion() (c SetVersion, ok bool) {
	if len(m.Changes) == 1 {
		c, ok = m.Changes[0].(SetVersion)
	}
	return c, ok
}

// A Petition is a motion to switch the protocol version, with its approvals so far. The authorities gather
// those outside the log, where a release that cannot read the motion would take them for forgeries.
type Petition struct {
	Motion    Motion
	Approvals []SignatureShare // in rising order of signer
}

// Append appends the petition's encoding.
func (p Petition) Append(b []byte) []byte {
	return wire.AppendList(p.Motion.Append(b), p.Approvals, SignatureShare.Append)
}

// ReadPetition undoes Append. It accepts only a motion that sets the version.
func ReadPetition(r *wire.Reader) Petition {
	p := Petition{
		Motion:    ReadMotion(r),
		Approvals: wire.List(r, 65, ReadSignatureShare),
	}
	_, ok := p.Motion.SetsVersion()
	r.Require(ok && len(p.Approvals) <= Authorities)
	return p
}

// Carries says why a petition could not be enacted on this configuration version, even if every node were ready.
func (n *Network) Carries(p Petition) error {
	if err := n.checkApprovals(n.MotionDigest(p.Motion), p.Approvals); err != nil {
		return err
	}
	return n.Allows(p.Motion)
}

// ReadinessDigest returns what a node signs, with its attest key, to say that it and its workers know the
// version to which a motion switches, and that their folders are closed to any release which does not.
func (n *Network) ReadinessDigest(motion Hash) Hash { return n.digest(labelReadiness, motion[:]) }

// A Switch is the one ballot by which a petition enters the log.
type Switch struct {
	Petition
	// Readiness has a share from each node that is not left behind, in order. Its Signer is the node's NodeID.
	Readiness []SignatureShare
}

// Append appends the switch's encoding.
func (s Switch) Append(b []byte) []byte {
	return wire.AppendList(s.Petition.Append(b), s.Readiness, SignatureShare.Append)
}

// ReadSwitch undoes Append.
func ReadSwitch(r *wire.Reader) Switch {
	return Switch{
		Petition:  ReadPetition(r),
		Readiness: wire.List(r, 65, ReadSignatureShare),
	}
}

// IsReady reports whether a share is the readiness of its seat's holder in a roster, for the motion with this digest.
func (n *Network) IsReady(roster *Roster, motion Hash, s SignatureShare) bool {
	return s.Signer < Nodes && n.verified.all([]edsig.SignedDigest{{Key: roster.attestKeys[s.Signer], Digest: n.ReadinessDigest(motion), Signature: s.Signature}})
}

// AllReady reports whether a switch has the readiness of every node in an epoch's roster, but for those that it leaves behind.
// The answer is the same in every configuration version.
func (n *Network) AllReady(epoch uint32, s Switch) bool {
	roster, known := n.RosterOf(epoch)
	change, ok := s.Motion.SetsVersion()
	if !known || !ok {
		return false
	}
	motion, shares := n.MotionDigest(s.Motion), s.Readiness
	for id := range NodeID(Nodes) {
		if change.Leaves(roster, id) {
			continue
		}
		if len(shares) == 0 || NodeID(shares[0].Signer) != id || !n.IsReady(roster, motion, shares[0]) {
			return false
		}
		shares = shares[1:]
	}
	return len(shares) == 0
}
