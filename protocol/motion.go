package protocol

import (
	"errors"
	"fmt"
	"time"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol/edsig"
)

// The bounds of a motion.
const (
	MaxChanges = 256 // changes
	MaxNote    = 512 // bytes of its note
	// MaxMotionLife is how long after the cut-off of the open cycle a new motion may lapse.
	MaxMotionLife = 30 * 24 * time.Hour
)

// A Motion asks for changes to the network: all of them, in order, or none.
// It is enacted at the first cut after five authorities' operators have approved it.
// Only a [RepairSchedule] does not wait for a cut.
type Motion struct {
	Mover uint8 // the authority whose operator proposes it, and so approves it first
	// Lapses is in Unix milliseconds. The motion ends with the first cycle whose
	// cut-off is not earlier. It also tells a motion from a like one that went before.
	Lapses int64
	// Repairs is Network.Repairs when the motion is proposed. A repair sets the schedule back, so Lapses
	// alone could no longer keep an ended motion from being proposed again with its old signatures.
	Repairs uint32
	Note    string // the mover's reasons; quote it when you show it
	Changes []Change
}

// Append appends the motion's encoding.
func (m Motion) Append(b []byte) []byte {
	b = wire.AppendUint(append(b, m.Mover), uint64(m.Lapses))
	b = wire.AppendBytes(wire.AppendUint(b, m.Repairs), m.Note)
	return wire.AppendList(b, m.Changes, Change.Append)
}

// ReadMotion undoes Append. It accepts only a motion that passes Check.
func ReadMotion(r *wire.Reader) Motion {
	m := Motion{
		Mover:   r.Byte(),
		Lapses:  int64(r.UpTo(maxTime)),
		Repairs: r.Uint32(),
		Note:    r.Text(),
	}
	for range r.UpTo(MaxChanges) {
		m.Changes = append(m.Changes, readChange(r))
	}
	r.Require(!r.Failed() && m.Check() == nil)
	return m
}

// Check says what is wrong with the form of a motion, on any network.
func (m Motion) Check() error {
	switch {
	case m.Mover >= Authorities:
		return errors.New("the mover is no authority")
	case m.Lapses < 1 || m.Lapses > maxTime:
		return errors.New("the time at which it lapses is no Unix time in milliseconds")
	case len(m.Note) > MaxNote || !plainText(m.Note):
		return fmt.Errorf("the note must be one line of at most %d bytes", MaxNote)
	case len(m.Changes) == 0 || len(m.Changes) > MaxChanges:
		return fmt.Errorf("a motion has from 1 to %d changes", MaxChanges)
	}
	seats := 0
	for _, c := range m.Changes {
		if _, ok := c.(ReplaceNode); ok {
			seats++
		}
		if _, ok := c.(RepairSchedule); ok && len(m.Changes) > 1 {
			return errors.New("a motion that repairs the schedule carries no other change, because it does not wait for a cut")
		}
		if _, ok := c.(SetVersion); ok && len(m.Changes) > 1 {
			return errors.New("a motion that switches the protocol version carries no other change")
		}
		if seats > 1 {
			return errors.New("a motion replaces one node at most, since each newcomer is a fault until it has caught up")
		}
		if c == nil {
			return ErrMalformed
		} else if err := c.check(); err != nil {
			return err
		}
	}
	return nil
}

// Repair returns the motion's change, if that is a repair of the schedule.
func (m Motion) Repair() (repair RepairSchedule, ok bool) {
	if len(m.Changes) == 1 {
		repair, ok = m.Changes[0].(RepairSchedule)
	}
	return repair, ok
}

// MotionDigest returns what an operator signs to approve a motion, and by which it is known.
func (n *Network) MotionDigest(m Motion) Hash {
	return n.digest(labelMotion, m.Append(nil))
}

// A Ballot is one operator's approval, with the motion that it approves.
type Ballot struct {
	Motion   Motion
	Approval SignatureShare // Signer is the operator's authority
}

// Append appends the ballot's encoding.
func (v Ballot) Append(b []byte) []byte { return v.Approval.Append(v.Motion.Append(b)) }

// ReadBallot undoes Append.
func ReadBallot(r *wire.Reader) Ballot {
	v := Ballot{
		Motion:   ReadMotion(r),
		Approval: ReadSignatureShare(r),
	}
	r.Require(v.Approval.Signer < Authorities)
	return v
}

// Approves reports whether the approvals, in rising order of signer, are all by this configuration
// version's operators, of the motion with this digest.
func (n *Network) Approves(motion Hash, approvals ...SignatureShare) bool {
	signedDigests := make([]edsig.SignedDigest, 0, Authorities)
	for i, s := range approvals {
		if s.Signer >= Authorities || i > 0 && s.Signer <= approvals[i-1].Signer {
			return false
		}
		signedDigests = append(signedDigests, edsig.SignedDigest{Key: n.operatorKeys[s.Signer], Digest: motion, Signature: s.Signature})
	}
	return n.verified.all(signedDigests)
}

// An Amendment is a motion that has been enacted.
type Amendment struct {
	ConfigVersion uint32 // that it makes; the genesis is configuration version 0
	Cycle         uint64 // the first under that configuration version
	Motion        Motion
	Approvals     []SignatureShare // in rising order of signer
}

// Append implements Step, for that is how a ledger learns an amendment.
func (a Amendment) Append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(append(b, tagAmendment), a.ConfigVersion), a.Cycle)
	return wire.AppendList(a.Motion.Append(b), a.Approvals, SignatureShare.Append)
}

// ReadAmendment undoes Append.
func ReadAmendment(r *wire.Reader) Amendment {
	r.Require(r.Byte() == tagAmendment)
	return readAmendment(r)
}

func readAmendment(r *wire.Reader) Amendment {
	return Amendment{
		ConfigVersion: r.Uint32(),
		Cycle:         r.Uint(),
		Motion:        ReadMotion(r),
		Approvals:     wire.List(r, 65, ReadSignatureShare),
	}
}

// Claim returns what the authorities sign to say that the amendment was enacted. Approvals alone do
// not show that, nor when: the motion may have lapsed, or clashed with another.
func (a Amendment) Claim() Claim {
	return Claim{Slot: Slot{Kind: Enacted, Number: uint64(a.ConfigVersion)}, Root: Leaf(a.Append(nil))}
}

// AmendSealed is Amend for one who does not follow a log, and so needs the seal: the council's
// attestation of the amendment's claim. The seal's keys may all be retired in time. So an amendment that
// came before the latest known handover needs its path in that handover's accumulator instead.
func (n *Network) AmendSealed(a Amendment, seal Attestation, path []Hash) (*Network, error) {
	want := a.Claim()
	if head := n.Roster().Amendments(); uint64(n.ConfigVersion) < head.Size {
		if !head.includes(want.Root, Inclusion{Index: uint64(n.ConfigVersion), Path: path}) {
			return nil, errors.New("the latest handover does not have that amendment for that configuration version")
		}
		return n.Amend(a)
	}
	if seal.Claim.Slot != want.Slot || seal.Claim.Root != want.Root {
		return nil, ErrWrongClaim
	}
	if err := n.VerifyCurrent(seal); err != nil {
		return nil, err
	}
	return n.Amend(a)
}
