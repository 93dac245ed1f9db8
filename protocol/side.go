package protocol

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol/edsig"
)

const (
	// MaxTolerance is the largest difference in cash that a buyer's side may allow, in minor units.
	// A seller can take all of it by asking for more, so it must be small.
	MaxTolerance = 2500
	// MaxUnmatchedSides bounds [Network.SideLimit] in version 1, and how many sides with each party a short list can ask for.
	MaxUnmatchedSides = 1 << 15
)

// A Party is the buyer or the seller of a trade. The values are bits, so a Party can also name both.
type Party uint8

// The parties to a trade.
const (
	BuyerParty Party = 1 << iota
	SellerParty
	BothParties = BuyerParty | SellerParty
)

// Other returns the counterparty.
func (p Party) Other() Party { return p ^ BothParties }

var partyNames = [...]string{"", "buyer", "seller", "both"}

// String returns "buyer", "seller", "both", or nothing for neither.
func (p Party) String() string { return partyNames[p&BothParties] }

// MarshalText implements encoding.TextMarshaler.
func (p Party) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Party) UnmarshalText(text []byte) error {
	for party, name := range partyNames {
		if name == string(text) {
			*p = Party(party)
			return nil
		}
	}
	return fmt.Errorf("%q is neither \"buyer\" nor \"seller\"", text)
}

// Name returns the name of the buyer or of the seller.
func (id *Identity) Name(p Party) string {
	if p == BuyerParty {
		return id.Buyer
	}
	return id.Seller
}

// PartyOf says which party a member is, or returns zero if it is neither.
func (id *Identity) PartyOf(member string) Party {
	switch member {
	case id.Buyer:
		return BuyerParty
	case id.Seller:
		return SellerParty
	}
	return 0
}

// A Side makes an [Obligation] a row that one party signs alone. [RowKind] lists the kinds of such row, and each has its own label.
type Side struct {
	// Reference is the sender's own name for the side. It has the form of a trade id.
	Reference string
	// Tolerance is how far the seller's cash may be from the buyer's, either way. Only a buyer's side may have one.
	Tolerance uint64
	// Replaces is the version of the sender's [Conditions] in whose place a modification puts Hold and Urgent.
	Replaces uint64
	// FirstCycle is, in a cancellation request, the cycle for which its trade was saved.
	FirstCycle uint64

	From                 Party
	Withdraw             bool
	Modify, Hold, Urgent bool
	Proviso              Proviso
}

// The byte after the tolerance adds up these flags. The encoding has every field that is set, even in a row
// whose kind must lack it. Otherwise anybody could clear that field, and revive a row that was refused for good.
const (
	flagWithdraw = 1 << iota
	flagModify   // The conditions follow.
	// flagStrayConditions says that they follow though the row is no modification.
	flagStrayConditions
	flagFirstCycle // The first cycle follows.
	// flagProviso is multiplied by the proviso.
	flagProviso
)

func (s Side) hasConditions() bool { return s.Replaces != 0 || s.Hold || s.Urgent }

// Marked reports whether a side has Hold. The match then makes that version 1 of its sender's [Conditions], before any cycle can
// try the trade. No side may be Urgent, since a proof would show that to the counterparty.
func (s Side) Marked() bool {
	return s.Hold && !s.Urgent && !s.Modify && !s.Withdraw && s.Replaces == 0 && s.FirstCycle == 0
}

func (s Side) flags() (flags byte) {
	if s.Withdraw {
		flags |= flagWithdraw
	}
	if s.Modify {
		flags |= flagModify
	} else if s.hasConditions() {
		flags |= flagStrayConditions
	}
	if s.FirstCycle != 0 {
		flags |= flagFirstCycle
	}
	return flags + flagProviso*byte(s.Proviso)
}

// AppendSide appends the side's encoding.
func (s Side) AppendSide(b []byte) []byte {
	b = wire.AppendBytes(append(b, byte(s.From)), s.Reference)
	b = append(wire.AppendUint(b, s.Tolerance), s.flags())
	if s.Modify || s.hasConditions() {
		b = wire.AppendBool(wire.AppendBool(wire.AppendUint(b, s.Replaces), s.Hold), s.Urgent)
	}
	if s.FirstCycle != 0 {
		b = wire.AppendUint(b, s.FirstCycle)
	}
	return b
}

// ReadSide undoes AppendSide.
func ReadSide(r *wire.Reader) Side {
	s := Side{
		From:      Party(r.Byte()),
		Reference: r.Text(),
		Tolerance: r.Uint(),
	}
	flags := r.Byte()
	s.Withdraw = flags&flagWithdraw != 0
	s.Modify = flags&flagModify != 0
	s.Proviso = Proviso(flags/flagProviso) & Veto
	if flags&(flagModify|flagStrayConditions) != 0 {
		s.Replaces = r.Uint()
		s.Hold = r.Bool()
		s.Urgent = r.Bool()
	}
	if flags&flagFirstCycle != 0 {
		s.FirstCycle = r.Uint()
	}
	r.Require(flags == s.flags())
	r.Require(s.From == BuyerParty || s.From == SellerParty || s.From == BothParties && s.Proviso != 0)
	return s
}

// OneSided reports whether one party signs the row alone.
func (o *Obligation) OneSided() bool { return o.Side != Side{} }

// IsSide reports whether the row is a side, and not a withdrawal, a cancellation request, a modification, or a row that both parties sign.
func (o *Obligation) IsSide() bool { return o.RowKind() == SideRow }

// Signature returns the place of the buyer's or the seller's signature.
func (o *Obligation) Signature(of Party) *edsig.Signature {
	if of == BuyerParty {
		return &o.BuyerSignature
	}
	return &o.SellerSignature
}

// AsSide returns one party's side of a trade with this identity and these terms, not yet signed.
func (o *Obligation) AsSide(from Party, reference string) Obligation {
	return Obligation{Identity: o.Identity, Terms: o.Terms, Side: Side{From: from, Reference: reference}}
}

// A SideID names a side. Its trade id may be empty, and its identity alone picks its shard.
type SideID struct {
	Identity
	From      Party
	Reference string
}

// SideID returns the name of a side, or of the side that a withdrawal is to end.
func (o *Obligation) SideID() SideID {
	return SideID{Identity: o.Identity, From: o.Side.From, Reference: o.Side.Reference}
}

// Append appends the id's encoding.
func (id *SideID) Append(b []byte) []byte {
	return id.Identity.Append(wire.AppendBytes(append(b, byte(id.From)), id.Reference))
}

// Withdrawal returns the side's withdrawal, not yet signed. It has no terms, and may be sent before the side has arrived.
func (id *SideID) Withdrawal() Obligation {
	return Obligation{Identity: id.Identity, Side: Side{From: id.From, Reference: id.Reference, Withdraw: true}}
}

// CancellationRequest returns one party's request to cancel a saved trade, not yet signed. It has no terms. Take
// the trade's first cycle from its acknowledgement or its status. A request cannot be taken back, so one that was
// signed before its trade was saved could cancel whichever trade came to have the identity.
func (id *Identity) CancellationRequest(from Party, firstCycle uint64) Obligation {
	return Obligation{Identity: *id, Cancel: true, Side: Side{From: from, FirstCycle: firstCycle}}
}

const pairPrefix = "match-"

// PairIDSize is the length of a [PairID]. It is over [MaxName], so no trade id can equal one.
const PairIDSize = len(pairPrefix) + 2*sha256.Size

// PairID returns what stands for the trade id in the identity of two matched sides that had none.
// A side is matched at most once, so the two references are enough to tell the pair from all others.
func PairID(buyerReference, sellerReference string) string {
	hash := sha256.Sum256(wire.AppendBytes(wire.AppendBytes(make([]byte, 0, 2+2*MaxName), buyerReference), sellerReference))
	return pairPrefix + hex.EncodeToString(hash[:])
}

// IsPairID reports whether a text has the form of a [PairID].
func IsPairID(text string) bool {
	return len(text) == PairIDSize && strings.HasPrefix(text, pairPrefix) && strings.Trim(text[len(pairPrefix):], "0123456789abcdef") == ""
}

// SettledID returns the trade id under which a side is saved, given its own trade id and the other side's reference.
func (s Side) SettledID(tradeID, otherReference string) string {
	switch {
	case tradeID != "":
		return tradeID
	case s.From == BuyerParty:
		return PairID(s.Reference, otherReference)
	}
	return PairID(otherReference, s.Reference)
}

// Mismatch names the terms that keep two sides apart, if the buyer's has this tolerance. None reaches from a sale to a free delivery.
func Mismatch(a, b Terms, tolerance uint64) TermSet {
	if a.Kind == b.Kind && max(a.Cash, b.Cash)-min(a.Cash, b.Cash) <= tolerance {
		a.Cash = b.Cash
	}
	return Differences(a, b)
}

// A Seal is the start of the hash of a signed side's encoding.
type Seal [16]byte

// Seal returns the seal of a signed side.
func (o *Obligation) Seal() Seal {
	hash := sha256.Sum256(o.Append(make([]byte, 0, 384)))
	return Seal(hash[:])
}

// A Match is the part of a side's acknowledgement that says which trade the side has become.
type Match struct {
	// Cash is the amount that settles, which is the seller's.
	Cash uint64
	// Reference and Seal are those of the other side. They are zero if the trade was saved without this side.
	Reference string
	Seal      Seal
}

// Append appends the match's encoding.
func (m Match) Append(b []byte) []byte {
	b = wire.AppendUint(b, m.Cash)
	if m == (Match{}) {
		return b
	}
	return append(wire.AppendBytes(b, m.Reference), m.Seal[:]...)
}

// ReadMatch undoes Append, unless the match is of two sides without cash.
func ReadMatch(r *wire.Reader) Match {
	m := Match{Cash: r.Uint()}
	if m.Cash != 0 {
		m.Reference = r.Text()
		copy(m.Seal[:], r.Take(len(m.Seal)))
	}
	return m
}

// Matches reports whether two rows are opposite sides of one trade, with terms that agree.
func (o *Obligation) Matches(other *Obligation) bool {
	return o.IsSide() && other.IsSide() && o.Side.From == other.Side.From.Other() && o.Identity == other.Identity &&
		Mismatch(o.Terms, other.Terms, max(o.Side.Tolerance, other.Side.Tolerance)) == 0
}

// MatchWith returns what this side's acknowledgement says when it is matched with another.
func (o *Obligation) MatchWith(other *Obligation) Match {
	return other.Side.MatchFor(o.Cash, other.Cash, other.Seal())
}

// MatchFor returns what the acknowledgement of this side's counterpart says, given the cash of that, and this side's own cash and seal.
func (s Side) MatchFor(counterpartsCash, cash uint64, seal Seal) Match {
	if s.From != SellerParty {
		cash = counterpartsCash
	}
	return Match{Cash: cash, Reference: s.Reference, Seal: seal}
}

// Ordinary reports whether this is a side with a good reference and nothing else. Such a side has no fault if its trade has none and names no venue.
func (s Side) Ordinary() bool {
	return (s.From == BuyerParty || s.From == SellerParty) && s == Side{From: s.From, Reference: s.Reference} && validName(s.Reference)
}

// Trade returns the identity and the terms under which an acknowledged row is saved, given the match in its answer.
// They are the row's own unless it is a side.
func (o *Obligation) Trade(m Match) Obligation {
	trade := Obligation{Identity: o.Identity, Terms: o.Terms}
	if o.IsSide() {
		trade.TradeID = o.Side.SettledID(o.TradeID, m.Reference)
		trade.Cash = m.Cash
	}
	return trade
}

// checkForm says what is wrong with the fields that only a one-sided row has, or that it must lack.
// Bare says that the row has no terms at all.
func (s Side) checkForm(tradeID string, cancel, namesVenue, bare bool) Reason {
	switch {
	case s.From != BuyerParty && s.From != SellerParty, (cancel || s.Withdraw) && !bare, !cancel && !s.Modify && s.FirstCycle != 0:
		return BadSide
	case s.Modify || s.hasConditions():
		return s.checkModification(tradeID, cancel, bare)
	case cancel && s != Side{From: s.From, FirstCycle: s.FirstCycle}, cancel != (s.FirstCycle != 0), !cancel && namesVenue:
		return BadSide
	case cancel && !validName(tradeID) && !IsPairID(tradeID):
		return BadID
	case !cancel && (!validName(s.Reference) || tradeID != "" && !validName(tradeID)):
		return BadID
	case s.Tolerance > MaxTolerance, s.Tolerance > 0 && (s.From != BuyerParty || s.Withdraw):
		return BadTolerance
	}
	return OK
}

// CheckSideID says why no side could have this id.
func (n *Network) CheckSideID(id *SideID) Reason { return n.CheckOneSided(new(id.Withdrawal())) }

// CheckOneSided makes the checks of CheckObligations, but for the signature, on a row that one party signs.
func (n *Network) CheckOneSided(o *Obligation) Reason {
	side := o.Side
	if side.Proviso != 0 {
		return n.checkProviso(o)
	}
	if side.Marked() && !o.Cancel && o.Terms != (Terms{}) && n.TakesMarkedSides() {
		side.Hold = false
	}
	if side.GivesUpClose() && n.TakesCloses() {
		side.Reference = ""
	}
	if reason := side.checkForm(o.TradeID, o.Cancel, o.Venue != "", o.Terms == Terms{}); reason != OK {
		return reason
	}
	if reason := n.checkParties(&o.Identity); reason != OK || !o.IsSide() {
		return reason
	}
	if side.Tolerance > 0 && !o.Kind.HasCash() {
		return BadTolerance
	}
	return n.checkGoods(o)
}
