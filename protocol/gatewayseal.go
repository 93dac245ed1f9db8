package protocol

import (
	"math"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol/edsig"
)

const (
	// MaxSealedFolders is how many gateway folders of one member or venue can have a seal. One more takes the place of the idlest.
	MaxSealedFolders = 64
	// MaxSealsPerBlock is how many seals of one member or venue a block takes. Others must be sent again.
	MaxSealsPerBlock = 4
	// MaxSealStep is how many changes one seal can cover. It keeps the thief of a key from using up a folder's numbers.
	MaxSealStep = 1 << 32
)

// A FolderID names a gateway's folder, and every copy of it, among those of one member or venue.
type FolderID [16]byte

// A FolderChange is one commit to a gateway's folder. The zero value stands for none.
type FolderChange struct {
	// Number counts the folder's changes, from 1.
	Number uint64
	// Name tells the change from one that a restored copy has made under the same number. The network does not look into it.
	Name Hash
}

// Append appends the change's encoding.
func (c FolderChange) Append(b []byte) []byte {
	return append(wire.AppendUint(b, c.Number), c.Name[:]...)
}

// ReadFolderChange undoes Append.
func ReadFolderChange(r *wire.Reader) FolderChange {
	return FolderChange{
		Number: r.Uint(),
		Name:   r.Hash(),
	}
}

// A GatewaySeal tells the council the latest change of a gateway's folder. The council keeps only the last seal of each
// folder, and replaces it only with one that names it. A copy of the folder that lacks that change can therefore seal nothing.
type GatewaySeal struct {
	// Firm is the member or the venue that signs it.
	Firm   string
	Folder FolderID
	// The seal covers the changes after Replaces, up to Latest.
	Replaces, Latest FolderChange
	Signature        edsig.Signature
}

func (s *GatewaySeal) appendTerms(b []byte) []byte {
	return s.Latest.Append(s.Replaces.Append(append(wire.AppendBytes(b, s.Firm), s.Folder[:]...)))
}

// Signer returns the member or the venue that must sign the seal.
func (s GatewaySeal) Signer() string { return s.Firm }

// Append appends the seal's encoding.
func (s GatewaySeal) Append(b []byte) []byte { return append(s.appendTerms(b), s.Signature[:]...) }

// ReadFolderID takes an id's bytes.
func ReadFolderID(r *wire.Reader) (id FolderID) {
	for i := range id {
		id[i] = r.Byte()
	}
	return id
}

// ReadGatewaySeal undoes Append.
func ReadGatewaySeal(r *wire.Reader) GatewaySeal {
	return GatewaySeal{
		Firm:      r.Text(),
		Folder:    ReadFolderID(r),
		Replaces:  ReadFolderChange(r),
		Latest:    ReadFolderChange(r),
		Signature: r.Signature(),
	}
}

// GatewaySealDigest returns what the firm signs.
func (n *Network) GatewaySealDigest(s *GatewaySeal) Hash {
	return n.digest(labelGatewaySeal, s.appendTerms(nil))
}

// CheckGatewaySealTerms checks all of a seal but its signature.
func (n *Network) CheckGatewaySealTerms(s *GatewaySeal) Reason {
	from, to := s.Replaces.Number, s.Latest.Number
	switch {
	case !n.SealsGateways(), to <= from, to-from > MaxSealStep, to > math.MaxInt64:
		return Malformed
	case !n.isMember(s.Firm) && !n.isVenue(s.Firm):
		return UnknownMember
	}
	return OK
}

// CheckGatewaySeals says what is wrong with each seal in itself.
func (n *Network) CheckGatewaySeals(seals []GatewaySeal) []Reason {
	signedIn := func(s *GatewaySeal, configVersion uint32) edsig.SignedDigest {
		return edsig.SignedDigest{Key: n.firmKey(s.Firm, configVersion), Digest: n.GatewaySealDigest(s), Signature: s.Signature}
	}
	reasons := checkSigned(len(seals), 1, n.verifiedRows.each, func(i int, signedDigests []edsig.SignedDigest) ([]edsig.SignedDigest, Reason) {
		if reason := n.CheckGatewaySealTerms(&seals[i]); reason != OK {
			return signedDigests, reason
		}
		return append(signedDigests, signedIn(&seals[i], n.ConfigVersion)), OK
	})
	for i := range seals {
		if reasons[i] != BadSignature {
			continue
		}
		for _, configVersion := range n.FormerKeysOf(seals[i].Firm) {
			if n.verifiedRows.all([]edsig.SignedDigest{signedIn(&seals[i], configVersion)}) {
				reasons[i] = KeyReplaced
			}
		}
	}
	return reasons
}

// firmKey returns the key that a member or a venue had in a configuration version.
func (n *Network) firmKey(name string, configVersion uint32) *edsig.PublicKey {
	if venue, ok := n.Venue(name); ok {
		return n.venueKey(venue, configVersion)
	}
	member, _ := n.Member(name)
	return n.MemberKeyAt(member, configVersion)
}
