package protocol

import (
	"crypto/sha256"
	"slices"

	"korvane.example/korvane/internal/base/wire"
)

// A Counterfoil is what a member keeps of a confirmation: a block of the group's log, no earlier than the one
// that has the write, with a quorum's stamps. Shown to a node later, it tells whether the group has lost that block.
type Counterfoil struct {
	Height uint64
	Hash   Hash
	Stamps []Stamp
}

// A Stamp is one node's signature on a block, and on its own latest starts.
type Stamp struct {
	Epoch uint32
	SignatureShare
	// Starts has at most StartsInStamp, oldest first.
	Starts []Start
}

// StartsInStamp is how far back a stamp shows where its signer's data folder came from.
const StartsInStamp = 6

// A Start is when a node began to run, in Unix milliseconds, and how far its log went once it had caught up.
// Two copies of a data folder have the same starts until they part.
type Start struct {
	At     int64
	Height uint64
}

// Append appends the start's encoding.
func (s Start) Append(b []byte) []byte { return wire.AppendUint(wire.AppendInt(b, s.At), s.Height) }

// ReadStart undoes Append.
func ReadStart(r *wire.Reader) Start {
	return Start{
		At:     r.Int(),
		Height: r.Uint(),
	}
}

// Append appends the counterfoil's encoding.
func (c Counterfoil) Append(b []byte) []byte {
	return wire.AppendList(append(wire.AppendUint(b, c.Height), c.Hash[:]...), c.Stamps, func(s Stamp, b []byte) []byte {
		return wire.AppendList(s.Append(wire.AppendUint(b, s.Epoch)), s.Starts, Start.Append)
	})
}

// ReadCounterfoil undoes Append.
func ReadCounterfoil(r *wire.Reader) (c Counterfoil) {
	c.Height = r.Uint()
	c.Hash = r.Hash()
	for range r.UpTo(Authorities) {
		s := Stamp{
			Epoch:          r.Uint32(),
			SignatureShare: ReadSignatureShare(r),
		}
		for range r.UpTo(StartsInStamp) {
			s.Starts = append(s.Starts, ReadStart(r))
		}
		c.Stamps = append(c.Stamps, s)
	}
	return c
}

// Mark returns the place that the counterfoil names.
func (c Counterfoil) Mark() Mark { return Mark{Kind: BlockMark, Height: c.Height, Hash: c.Hash} }

// Claim returns what a node with these starts signs.
func (c Counterfoil) Claim(g Group, starts []Start) Claim {
	root := sha256.Sum256(wire.AppendList(append(wire.AppendBytes(nil, "korvane/3/counterfoil"), c.Hash[:]...), starts, Start.Append))
	return Claim{Slot: Slot{Kind: SignedHead, Stream: uint16(g), Number: c.Height}, Root: root}
}

// Attestation returns one of the stamps as an attestation with one share, to be verified.
func (c Counterfoil) Attestation(g Group, s Stamp) Attestation {
	return Attestation{Claim: c.Claim(g, s.Starts), Epoch: s.Epoch, Shares: []SignatureShare{s.SignatureShare}}
}

// VerifyCounterfoil is [Network.VerifyCurrent] for a group's counterfoil. With [ErrRetiredSigners], all else about it is right.
func (n *Network) VerifyCounterfoil(g Group, c Counterfoil) error {
	if len(c.Stamps) < g.Quorum() {
		return ErrNoQuorum
	}
	serving := 0
	for i, s := range c.Stamps {
		if i > 0 && s.Signer <= c.Stamps[i-1].Signer {
			return ErrBadShare
		}
		a := c.Attestation(g, s)
		if err := n.VerifyShares(a); err != nil {
			return err
		}
		serving += len(n.signers(n.Roster(), a))
	}
	if serving <= g.Faults() {
		return ErrRetiredSigners
	}
	return nil
}

// RecoveryAfter returns the recovery that ended the log of a group's counterfoil, or nil.
func (n *Network) RecoveryAfter(g Group, c Counterfoil) *Recovery {
	if len(c.Stamps) == 0 || c.Stamps[0].Epoch >= n.Roster().Recovered(g) {
		return nil
	}
	later := n.HandoversAfter(c.Stamps[0].Epoch)
	return later[slices.IndexFunc(later, func(h Handover) bool { return h.Recovery != nil && h.Recovery.Group == g })].Recovery
}

// Extends reports whether the stamp's history went on from a data folder with these starts, before that folder was started again.
// The folder is then an old copy. That is not so for a rehearsal, which has other starts, nor for a fork, which started later.
// Nor is it for a drill on a copy, which started while the folder or its group ran. For each start, ranUntil may say until when that was.
func (s Stamp) Extends(own []Start, ranUntil ...int64) bool {
	for i, start := range slices.Backward(s.Starts) {
		switch shared := slices.Index(own, start); {
		case shared < 0:
		case shared == len(own)-1:
			return false
		case i == len(s.Starts)-1:
			return true
		default:
			theirs, ours := s.Starts[i+1], own[shared+1]
			return theirs.At < ours.At && theirs.Height >= ours.Height && (len(ranUntil) == 0 || theirs.At > ranUntil[shared+1])
		}
	}
	return false
}
