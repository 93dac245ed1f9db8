package protocol

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"strings"
	"time"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol/edsig"
)

// A Date is a day in UTC, written as the number YYYYMMDD.
type Date uint32

// DateOf returns the day on which t falls.
func DateOf(t time.Time) Date {
	y, m, d := t.UTC().Date()
	return Date(y*10000 + int(m)*100 + d)
}

// Valid reports whether there is such a day.
func (d Date) Valid() bool {
	month, day := d/100%100, d%100
	if d < 1970_01_01 || d > 9999_12_31 || month < 1 || month > 12 || day < 1 {
		return false
	}
	return day <= 28 || d == DateOf(time.Date(int(d/10000), time.Month(month), int(day), 0, 0, 0, 0, time.UTC))
}

// An Identity names a trade. At most one is saved under each: one obligation, or the parts of one shaped trade.
type Identity struct {
	TradeDate Date
	Buyer     string
	Seller    string
	// TradeID is the parties' name for the trade, or else the [PairID] of two sides that had none.
	TradeID string
	// Venue names the venue that sends the trade, and is empty if both parties sign it. A venue
	// therefore has identities of its own, and can neither probe nor take up anybody else's.
	Venue string
}

// Append appends the identity's encoding.
func (id *Identity) Append(b []byte) []byte {
	return wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(id.appendHead(b), id.Buyer), id.Seller), id.TradeID)
}

func (id *Identity) appendHead(b []byte) []byte {
	if id.Venue != "" {
		b = wire.AppendBytes(append(b, venueMark), id.Venue)
	}
	return wire.AppendUint(b, id.TradeDate)
}

// Shard returns the one shard that may take an obligation with this identity.
func (n *Network) Shard(id *Identity) int {
	if n.Shards == 1 {
		return 0
	}
	if len(id.TradeID) == PairIDSize {
		sides := *id // A pair is saved where its sides met.
		sides.TradeID = ""
		return n.ShardOf(sides.Hash())
	}
	return n.ShardOf(id.Hash())
}

// Hash returns the hash of the identity's encoding.
func (id *Identity) Hash() Hash { return sha256.Sum256(id.Append(make([]byte, 0, 256))) }

// ShardOf is Shard for the Hash of an identity that has no [PairID].
func (n *Network) ShardOf(identity Hash) int {
	return int(binary.BigEndian.Uint32(identity[:]) % uint32(n.Shards))
}

// An Obligation binds a buyer and a seller to its terms. Both sign the same digest, unless
// a venue signs it for them in a [Bundle].
type Obligation struct {
	Identity
	Terms
	// Cancel makes this the obligation's cancellation. That has a digest of its own, so both parties sign
	// afresh, and is then submitted like any other row.
	Cancel bool
	// Side is zero unless one party signs the row alone.
	Side Side

	BuyerSignature, SellerSignature edsig.Signature
	// Salt stands in for the signatures if the row is FromVenue. It follows from the bundle.
	Salt Salt
}

// FromVenue reports whether the row needs a venue's signature, and not the parties'. The
// cancellation of a venue's trade is signed by both parties, like any other.
func (o *Obligation) FromVenue() bool { return o.Venue != "" && !o.Cancel && !o.OneSided() }

// appendSigned appends what the parties sign.
func (o *Obligation) appendSigned(b []byte) []byte {
	return o.appendTerms(o.Identity.Append(o.appendMarked(b)))
}

// appendMarked appends the optional parts that are signed, which go before the identity.
func (o *Obligation) appendMarked(b []byte) []byte {
	if o.OneSided() {
		b = o.Side.AppendSide(append(b, sideMark))
	}
	if o.Shape != 0 {
		b = append(b, shapeMark, o.Shape)
	}
	if o.Timing != (Timing{}) {
		b = o.AppendTiming(append(b, timingMark))
	}
	return b
}

// These marks may come before the trade date, in this order. None is a date, so a plain obligation pays nothing for them.
const (
	cancelMark = 1
	sideMark   = 5 // The side follows it.
	shapeMark  = 2 // The shape follows it.
	timingMark = 4 // The timing follows it.
	venueMark  = 3 // The venue's name follows it.
	lastMark   = sideMark
)

// Append appends the obligation's encoding: its identity, its terms, then both signatures, or its one sender's, or its salt.
func (o *Obligation) Append(b []byte) []byte {
	if o.Cancel {
		b = append(b, cancelMark)
	}
	if o.FromVenue() {
		return append(o.appendSigned(b), o.Salt[:]...)
	}
	return o.appendSignatures(o.appendSigned(b))
}

// appendSignatures appends none for a venue's trade.
func (o *Obligation) appendSignatures(b []byte) []byte {
	switch {
	case o.FromVenue():
		return b
	case o.OneSided():
		return append(b, o.Signature(o.Side.From)[:]...)
	}
	return append(append(b, o.BuyerSignature[:]...), o.SellerSignature[:]...)
}

// ReadObligation undoes Append.
func ReadObligation(r *wire.Reader) (o Obligation) {
	o.readUnsalted(r)
	if o.FromVenue() {
		o.Salt = readSalt(r)
	}
	return o
}

// readUnsalted is ReadObligation up to the salt. It says how many bytes the reader had left before the identity, and after it.
func (o *Obligation) readUnsalted(r *wire.Reader) (atIdentity, afterIdentity int) {
	next := func() uint32 {
		atIdentity = r.Len()
		return r.Uint32()
	}
	date := next()
	cancel := date == cancelMark
	if cancel {
		date = next()
	}
	var side Side
	if date == sideMark {
		side = ReadSide(r)
		date = next()
	}
	var shape uint8
	if date == shapeMark {
		shape = r.Byte()
		r.Require(shape != 0)
		date = next()
	}
	var timing Timing
	if date == timingMark {
		timing = ReadTiming(r)
		r.Require(timing != Timing{})
		date = next()
	}
	var venue string
	if date == venueMark {
		venue = r.Text()
		r.Require(venue != "")
		date = r.Uint32()
	}
	*o = Obligation{}
	o.Cancel = cancel
	o.Side = side
	o.Venue = venue
	o.TradeDate = Date(date)
	o.Buyer = r.Text()
	o.Seller = r.Text()
	o.TradeID = r.Text()
	afterIdentity = r.Len()
	o.Terms = readTerms(r, shape, timing)
	if o.OneSided() {
		*o.Signature(side.From) = r.Signature()
	} else if !o.FromVenue() {
		o.BuyerSignature = r.Signature()
		o.SellerSignature = r.Signature()
	}
	return atIdentity, afterIdentity
}

// ObligationDigest returns what the buyer and the seller each sign, or what the sender of a one-sided row does.
func (n *Network) ObligationDigest(o *Obligation) Hash {
	return sha256.Sum256(n.appendDigested(make([]byte, 0, 384), o))
}

// appendDigested appends the bytes of which ObligationDigest is the hash.
func (n *Network) appendDigested(b []byte, o *Obligation) []byte {
	label := labelObligation
	switch o.RowKind() {
	case TradeRow:
	case CancellationRow:
		label = labelCancel
	case SideRow:
		label = labelSide
		if o.Side.Marked() {
			label = labelMarkedSide // Version 1 refused such a side for good, so what was signed then must stay worthless.
		}
	case WithdrawalRow:
		label = labelWithdrawal
	case CancellationRequestRow:
		label = labelCancelRequest
	case ModificationRow:
		label = labelModification
	case ProvisoRow:
		label = labelProviso
	}
	return o.appendSigned(n.preamble(b, label))
}

// Cancellation returns the cancellation of this obligation, not yet signed.
func (o *Obligation) Cancellation() Obligation {
	return Obligation{Identity: o.Identity, Terms: o.Terms, Cancel: true}
}

// CheckObligations says what is wrong with each obligation in itself, whatever
// has been saved before. It verifies all the signatures together.
func (n *Network) CheckObligations(obligations []Obligation) []Reason {
	return n.CheckObligationsAt(n.ConfigVersion, obligations)
}

// CheckObligationsAt is CheckObligations with the keys that members had in this or an earlier configuration version.
func (n *Network) CheckObligationsAt(configVersion uint32, obligations []Obligation) []Reason {
	digests := n.ObligationDigests(len(obligations), func(i int) *Obligation { return &obligations[i] })
	return checkSigned(len(obligations), 2, edsig.VerifyAll, func(i int, signedDigests []edsig.SignedDigest) ([]edsig.SignedDigest, Reason) {
		o := &obligations[i]
		if reason := n.checkTerms(o); reason != OK {
			return signedDigests, reason
		}
		if o.FromVenue() {
			return signedDigests, MissingSignature // It comes without its bundle.
		}
		digest := digests[i]
		if o.OneSided() {
			return append(signedDigests, edsig.SignedDigest{Key: n.SenderKeyAt(o, configVersion), Digest: digest, Signature: *o.Signature(o.Side.From)}), OK
		}
		buyer, _ := n.Member(o.Buyer)
		seller, _ := n.Member(o.Seller)
		return append(signedDigests,
			edsig.SignedDigest{Key: n.MemberKeyAt(buyer, configVersion), Digest: digest, Signature: o.BuyerSignature},
			edsig.SignedDigest{Key: n.MemberKeyAt(seller, configVersion), Digest: digest, Signature: o.SellerSignature}), OK
	})
}

// CheckIdentity says why no obligation could have this identity.
func (n *Network) CheckIdentity(id *Identity) Reason {
	if !validName(id.TradeID) && !IsPairID(id.TradeID) {
		return BadID
	}
	return n.checkParties(id)
}

// checkParties is CheckIdentity for all but the trade id.
func (n *Network) checkParties(id *Identity) Reason {
	switch {
	case !id.TradeDate.Valid():
		return BadTradeDate
	case !n.isMember(id.Buyer) || !n.isMember(id.Seller):
		return UnknownMember
	case id.Buyer == id.Seller:
		return SameParty
	case id.Venue != "" && !n.isVenue(id.Venue):
		return UnknownVenue
	}
	return OK
}

// CheckAsset says why a ledger holds no asset of this name.
func (n *Network) CheckAsset(ledger Group, name string) Reason {
	switch asset, listed := n.Asset(name); {
	case !listed:
		return unlisted(name)
	case asset.Ledger() != ledger:
		return WrongLedger
	}
	return OK
}

func (n *Network) checkTerms(o *Obligation) Reason {
	if o.OneSided() {
		return n.CheckOneSided(o)
	}
	if !validName(o.TradeID) {
		return BadID
	}
	if reason := n.checkParties(&o.Identity); reason != OK {
		return reason
	}
	return n.checkGoods(o)
}

// checkGoods says what is wrong with the terms of a row whose identity is good.
func (n *Network) checkGoods(o *Obligation) Reason {
	if asset, listed := n.Asset(o.ISIN); !listed || asset == Cash {
		return unlisted(o.ISIN)
	}
	if reason := n.CheckKind(&o.Timing, o.Venue != ""); reason != OK {
		return reason
	}
	return o.checkNumbers(o.TradeDate)
}

// CheckNumbered makes the checks of CheckObligations, but for the signatures and [Network.CheckKind], on an
// obligation whose parties and security are listed and are given by number.
func CheckNumbered(date Date, tradeID string, buyer, seller Member, security Asset, amounts Terms) Reason {
	switch {
	case !validName(tradeID):
		return BadID
	case !date.Valid():
		return BadTradeDate
	case buyer == seller:
		return SameParty
	case security == Cash:
		return BadISIN
	}
	return amounts.checkNumbers(date)
}

func (t Terms) checkNumbers(tradeDate Date) Reason {
	if reason := t.checkAmounts(); reason != OK {
		return reason
	}
	if !t.validShape() {
		return BadShape
	}
	return t.check(tradeDate)
}

// checkSigned asks examine for the faults and the signatures of count things,
// and verifies the signatures of all that have no other fault in one batch.
func checkSigned(count, each int, verify func([]edsig.SignedDigest) []bool, examine func(i int, signedDigests []edsig.SignedDigest) ([]edsig.SignedDigest, Reason)) []Reason {
	reasons := make([]Reason, count)
	signedDigests := make([]edsig.SignedDigest, 0, count*each)
	owners := make([]int, 0, count*each)
	for i := range count {
		signedDigests, reasons[i] = examine(i, signedDigests)
		for _, c := range signedDigests[len(owners):] {
			if c.Signature == (edsig.Signature{}) {
				reasons[i] = MissingSignature
			}
		}
		if reasons[i] != OK {
			signedDigests = signedDigests[:len(owners)]
		}
		for len(owners) < len(signedDigests) {
			owners = append(owners, i)
		}
	}
	for j, good := range verify(signedDigests) {
		if !good {
			reasons[owners[j]] = BadSignature
		}
	}
	return reasons
}

func (n *Network) isMember(name string) bool {
	_, ok := n.Member(name)
	return ok
}

func validAmount(v uint64) bool { return 1 <= v && v <= math.MaxInt64 }

// IsISIN reports whether a name is an ISIN, with the right check digit.
func IsISIN(name string) bool { return unlisted(name) != BadISIN }

// unlisted tells a mistyped ISIN from a real one that this network lacks.
func unlisted(isin string) Reason {
	if len(isin) != 12 || isin[0] < 'A' || isin[1] < 'A' || isin[11] > '9' {
		return BadISIN
	}
	var digits []int
	for _, c := range []byte(isin) {
		v := strings.IndexByte("0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ", c)
		if v < 0 {
			return BadISIN
		}
		if v >= 10 {
			digits = append(digits, v/10)
		}
		digits = append(digits, v%10)
	}
	sum := 0
	for i, d := range digits {
		if (len(digits)-i)%2 == 0 {
			d = d*2/10 + d*2%10
		}
		sum += d
	}
	if sum%10 != 0 {
		return BadISIN
	}
	return UnknownSecurity
}

// An Answer is what the council says of an obligation once it is ordered. If
// Reason is OK it is an acknowledgement, and a retry gets the same one.
type Answer struct {
	Reason  Reason
	Cycle   uint64  // the first cycle that will try it, or that a cancellation strikes it from
	Differs TermSet // how it differs from what is saved, in a Conflict, or from the opposite side
	Match   Match   // of a side that is acknowledged
}

// AppendAnswer appends the item that stands for the answer in an Answers claim. The signatures or the salt are in
// it so that a neighbour, who sees its hash in a Merkle path, cannot guess at the terms.
func AppendAnswer(b []byte, o *Obligation, a Answer) []byte {
	return a.append(o.Append(b), formOf(o))
}

// append appends what follows the row in its item.
func (a Answer) append(b []byte, form rowForm) []byte {
	if a.Reason == Vetoed { // That is the SDK's name for a whole trade's NotSaved.
		a.Reason = NotSaved
	}
	b = append(wire.AppendUint(wire.AppendBytes(b, a.Reason), a.Cycle), byte(a.Differs))
	if form.laterTerms {
		b = append(b, byte(a.Differs>>8))
	}
	if form.oneSided || a.Match != (Match{}) {
		b = a.Match.Append(b)
	}
	return b
}

// VerifyAnswer checks that five authorities gave this answer to this obligation, by the rule of VerifyCurrent.
func (n *Network) VerifyAnswer(o *Obligation, a Answer, p *Proof) error {
	if s := p.Claim; s.Kind != Answers || int(s.Stream) != n.Shard(&o.Identity) {
		return ErrWrongClaim
	}
	if a.Differs != a.Differs.ToldTo(o.Timing) {
		return ErrBadPath // No item has the other terms.
	}
	return n.verifyItem(AppendAnswer(make([]byte, 0, 384), o, a), p)
}
