package protocol

import "korvane.example/korvane/protocol/edsig"

// A Proviso says what is to become of a signed trade that is not yet saved, should it arrive. Each signer has its own, in versions.
// It has no effect on a trade that is saved, on one with other terms, or on sides.
type Proviso uint8

// The provisos.
const (
	// LetIn ends a veto.
	LetIn Proviso = iota + 1
	// HoldOnArrival has the trade saved on hold, as version 1 of its sender's [Conditions]. Its terms must have MayHold.
	// It stands apart from the versions, and so replaces 0. Only a release of the saved trade ends it.
	HoldOnArrival
	// Veto has the trade refused.
	Veto
)

// A VetoStatus is what one signer has said of one trade, under its present key.
type VetoStatus struct {
	// Version is the one that its next Veto or LetIn must replace.
	Version uint64
	InForce bool
	// ReferenceUsed says that one of its vetoes has had the reference that was asked about.
	ReferenceUsed bool
	// ReferenceEverUsed says the same of the vetoes under all the keys that it has had.
	ReferenceEverUsed bool
}

// WithProviso returns the row, not yet signed, by which a signer of the trade replaces a version of its proviso. The first is 0.
// A venue signs for [BothParties]. The reference tells a retry from another row, as in a modification.
func (o *Obligation) WithProviso(p Proviso, from Party, reference string, replaces uint64) Obligation {
	return Obligation{Identity: o.Identity, Terms: o.Terms, Side: Side{From: from, Reference: reference, Modify: true, Replaces: replaces, Proviso: p}}
}

// checkProviso is CheckOneSided for a row with a proviso. Only those who sign a trade can have one, so no party has for a venue's trade.
func (n *Network) checkProviso(o *Obligation) Reason {
	s := o.Side
	switch {
	case !n.TakesProvisos(), s.Proviso > Veto, o.Cancel, s != o.WithProviso(s.Proviso, s.From, s.Reference, s.Replaces).Side,
		s.Proviso == HoldOnArrival && (!o.MayHold || o.Venue != "" || s.Replaces != 0):
		return BadModification
	case s.From == 0, s.From > BothParties, (s.From == BothParties) != (o.Venue != ""):
		return BadSide
	case !validName(s.Reference):
		return BadID
	}
	return n.checkTerms(&Obligation{Identity: o.Identity, Terms: o.Terms})
}

// Sender returns the name of the member who signs a one-sided row, or of the venue.
func (o *Obligation) Sender() string {
	if o.Side.From == BothParties {
		return o.Venue
	}
	return o.Name(o.Side.From)
}

// SenderKeyAt returns the key that the sender of a checked one-sided row had in a configuration version.
func (n *Network) SenderKeyAt(o *Obligation, configVersion uint32) *edsig.PublicKey {
	if o.Side.From == BothParties {
		venue, _ := n.Venue(o.Venue)
		return n.venueKey(venue, configVersion)
	}
	sender, _ := n.Member(o.Sender())
	return n.MemberKeyAt(sender, configVersion)
}

// FormerKeysOf returns the configuration versions in which a member or a venue last had each of its former keys.
func (n *Network) FormerKeysOf(name string) []uint32 {
	configVersions := n.keyChanges(name)
	if venue, ok := n.Venue(name); ok {
		for _, former := range n.venueStandings[venue-1].formerKeys {
			configVersions = append(configVersions, former.until)
		}
	}
	return configVersions
}

// SignerOf returns for whom a member or a venue signs a whole trade, or 0.
func (id *Identity) SignerOf(name string) Party {
	if id.Venue != "" && id.Venue == name {
		return BothParties
	}
	return id.PartyOf(name)
}

// Signers returns those whose signatures make a whole trade: both parties, or its venue for them.
func (id *Identity) Signers() []Party {
	if id.Venue != "" {
		return []Party{BothParties}
	}
	return []Party{BuyerParty, SellerParty}
}
