package intake

import (
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// A Row is a row of any kind as a batch holds it, with its parties and its security by number.
// No name is ever withdrawn, so a number means the same in every configuration version that has it.
type Row struct {
	TradeDate     protocol.Date
	Buyer, Seller protocol.Member
	// Venue is the number of the venue that is part of the trade's identity, or 0 if there is none.
	Venue   protocol.Venue
	TradeID string

	// Kind is decided once, when the row is decoded or numbered. The flags in Side only spell it for the encodings.
	Kind           protocol.RowKind
	Shape          uint8
	Security       protocol.Asset
	Quantity, Cash uint64
	Timing         protocol.Timing
	Side           protocol.Side

	// Signatures is nil in a row of a [Bundle], for which its venue has signed.
	Signatures *Signatures
}

// Signatures is the buyer's signature, and then the seller's.
type Signatures [2 * len(edsig.Signature{})]byte

func (s *Signatures) buyer() edsig.Signature  { return edsig.Signature(s[:len(s)/2]) }
func (s *Signatures) seller() edsig.Signature { return edsig.Signature(s[len(s)/2:]) }

func (s *Signatures) set(o *protocol.Obligation) {
	copy(s[:], o.BuyerSignature[:])
	copy(s[len(s)/2:], o.SellerSignature[:])
}

// of returns one party's half.
func (s *Signatures) of(party protocol.Party) []byte {
	if party == protocol.BuyerParty {
		return s[:len(s)/2]
	}
	return s[len(s)/2:]
}

func signedBy(party protocol.Party, signature []byte) *Signatures {
	s := new(Signatures)
	copy(s.of(party), signature)
	return s
}

// signatureBytes returns the signatures as a batch holds them.
func (r *Row) signatureBytes() []byte {
	switch {
	case r.Signatures == nil:
		return nil
	case r.OneSided():
		return r.Signatures.of(r.Side.From)
	}
	return r.Signatures[:]
}

// OneSided reports whether one party has signed the row alone. A saved trade is OneSided if it was matched from sides.
func (r *Row) OneSided() bool { return r.Kind.OneSided() }

// Holdable reports whether a party may hold a saved trade: its terms allow that, or it was matched from sides.
func (r *Row) Holdable() bool { return r.Timing.MayHold || r.OneSided() }

func (r *Row) member(party protocol.Party) protocol.Member {
	if party == protocol.BuyerParty {
		return r.Buyer
	}
	return r.Seller
}

func (r *Row) sender() protocol.Member { return r.member(r.Side.From) }

// RowOf numbers the names of an obligation, and leaves out its signatures. It reports whether the network has all the names.
func RowOf(net *protocol.Network, o *protocol.Obligation) (_ Row, known bool) {
	row, knownParties := rowOfIdentity(net, &o.Identity)
	security, knownSecurity := net.Asset(o.ISIN)
	row.Security = security
	row.Shape = o.Shape
	row.Kind = o.RowKind()
	row.Quantity = o.Quantity
	row.Cash = o.Cash
	row.Timing = o.Timing
	row.Side = o.Side
	return row, knownParties && (knownSecurity || !row.Kind.HasTerms())
}

func rowOfIdentity(net *protocol.Network, id *protocol.Identity) (_ Row, known bool) {
	buyer, knownBuyer := net.Member(id.Buyer)
	seller, knownSeller := net.Member(id.Seller)
	venue, knownVenue := net.Venue(id.Venue)
	row := Row{TradeDate: id.TradeDate, Buyer: buyer, Seller: seller, Venue: venue, TradeID: id.TradeID}
	return row, knownBuyer && knownSeller && (knownVenue || id.Venue == "")
}

// SignedRows returns the rows for obligations that both parties have signed. The network must have all their names.
func SignedRows(net *protocol.Network, obligations ...protocol.Obligation) []Row {
	rows := make([]Row, len(obligations))
	signatures := make([]Signatures, len(obligations))
	for i := range obligations {
		o := &obligations[i]
		row, known := RowOf(net, o)
		if !known {
			panic("an obligation with an unknown name cannot be a row of a batch")
		}
		signatures[i].set(o)
		row.Signatures = &signatures[i]
		rows[i] = row
	}
	return rows
}

// Identity returns the row's identity, with its names.
func (r *Row) Identity(net *protocol.Network) protocol.Identity {
	return protocol.Identity{
		TradeDate: r.TradeDate, Buyer: net.MemberName(r.Buyer), Seller: net.MemberName(r.Seller), TradeID: r.TradeID, Venue: net.VenueName(r.Venue),
	}
}

// Terms returns the terms as the parties or their venue signed them.
func (r *Row) Terms(net *protocol.Network) protocol.Terms {
	terms := r.amounts()
	if r.Security != protocol.Cash || r.Kind.HasTerms() {
		terms.ISIN = net.AssetName(r.Security)
	}
	return terms
}

// amounts returns the terms without the security's name, which is all that dividing a trade needs.
func (r *Row) amounts() protocol.Terms {
	return protocol.Terms{Quantity: r.Quantity, Cash: r.Cash, Shape: r.Shape, Timing: r.Timing}
}

// Obligation undoes RowOf, and adds the row's signatures if it has any. It allocates nothing.
func (r *Row) Obligation(net *protocol.Network) (o protocol.Obligation) {
	r.spellSigned(net, &o)
	return o
}

// spell makes o the row's obligation, but leaves its signatures and its salt as they were. It returns o.
func (r *Row) spell(net *protocol.Network, o *protocol.Obligation) *protocol.Obligation {
	o.Identity = r.Identity(net)
	o.Terms = r.Terms(net)
	o.Cancel = r.Kind.Cancels()
	o.Side = r.Side
	return o
}

// spellSigned is spell, with the row's signatures if it has any.
func (r *Row) spellSigned(net *protocol.Network, o *protocol.Obligation) {
	r.spell(net, o)
	if r.Signatures != nil {
		o.BuyerSignature = r.Signatures.buyer()
		o.SellerSignature = r.Signatures.seller()
	}
}

// Whole returns what netting needs to know of the trade, were it not divided.
func (r *Row) Whole() netting.Obligation {
	return netting.Obligation{Buyer: r.Buyer, Seller: r.Seller, Security: r.Security, Quantity: int64(r.Quantity), Cash: int64(r.Cash)}
}

// bundledBy returns the venue in whose bundle the row came, or 0 if both parties signed it.
func (r *Row) bundledBy() protocol.Venue {
	if r.Signatures != nil || r.Kind != protocol.TradeRow {
		return 0
	}
	return r.Venue
}

// CheckRows says what is wrong with each row in itself, given the configuration version by whose keys the
// rows are signed. It verifies all the parties' signatures together. A bundle's is for [Batch.CheckBundles].
func CheckRows(net *protocol.Network, signedIn uint32, rows []Row) []protocol.Reason {
	reasons := make([]protocol.Reason, len(rows))
	var o protocol.Obligation
	var signed []int32
	signatures := 0
	for i := range rows {
		reasons[i] = rows[i].check(net, &o)
		if reasons[i] == protocol.OK && rows[i].Signatures != nil {
			signed = append(slices.Grow(signed, len(rows)-i), int32(i))
			signatures += len(rows[i].signers())
		}
	}
	signedDigests, owners := make([]edsig.SignedDigest, 0, signatures), make([]int32, 0, signatures)
	for j, digest := range net.ObligationDigests(len(signed), func(j int) *protocol.Obligation { return rows[signed[j]].spell(net, &o) }) {
		row := &rows[signed[j]]
		for _, party := range row.signers() {
			key := net.MemberKeyAt(row.member(party), signedIn)
			if row.Side.From == protocol.BothParties { // A venue signs in the seller's place.
				key = net.SenderKeyAt(row.spell(net, &o), signedIn)
			}
			signedDigests = append(signedDigests, edsig.SignedDigest{Key: key, Digest: digest, Signature: edsig.Signature(row.Signatures.of(party))})
			owners = append(owners, signed[j])
		}
	}
	for j, good := range edsig.VerifyAll(signedDigests) {
		if !good {
			reasons[owners[j]] = protocol.BadSignature
		}
	}
	return reasons
}

// check says what is wrong with the row, short of verifying its signatures. It may write to scratch.
func (r *Row) check(net *protocol.Network, scratch *protocol.Obligation) (reason protocol.Reason) {
	reason = protocol.CheckNumbered(r.TradeDate, r.TradeID, r.Buyer, r.Seller, r.Security, r.amounts())
	if reason == protocol.OK {
		reason = net.CheckKind(&r.Timing, r.Venue != 0)
	}
	if r.OneSided() && (reason != protocol.OK || r.Kind != protocol.SideRow || r.Venue != 0 || !r.Side.Ordinary()) {
		r.spellSigned(net, scratch)
		reason = net.CheckOneSided(scratch)
	}
	if reason != protocol.OK || r.Signatures == nil {
		return reason
	}
	for _, party := range r.signers() {
		if edsig.Signature(r.Signatures.of(party)) == (edsig.Signature{}) {
			return protocol.MissingSignature
		}
	}
	return protocol.OK
}

var buyerAndSeller = []protocol.Party{protocol.BuyerParty, protocol.SellerParty}

// signers returns the parties who sign a row that is in no bundle.
func (r *Row) signers() []protocol.Party {
	switch {
	case !r.OneSided():
		return buyerAndSeller
	case r.Side.From == protocol.BuyerParty:
		return buyerAndSeller[:1]
	}
	return buyerAndSeller[1:]
}

// A row begins with these flags, as one number. Each optional field follows in the order of its flag, so
// a new one costs nothing to the rows that lack it. Seven flags fit in the first byte.
const (
	flagBundled   = 1 << iota // the row has no signatures
	flagVenue                 // the venue's number follows
	flagOtherDate             // the trade date follows, because it is not that of the batch's first row
	flagShape                 // the shape follows
	flagCancel
	flagTiming // the timing follows
	flagSide   // the side follows, and the row has one signature
	allFlags   = 1<<iota - 1
)

// minRowSize is the fewest bytes that a row's encoding can have.
const minRowSize = 7

func (r *Row) flags(usualDate protocol.Date) (flags uint64) {
	if r.Signatures == nil {
		flags |= flagBundled
	}
	if r.Venue != 0 {
		flags |= flagVenue
	}
	if r.TradeDate != usualDate {
		flags |= flagOtherDate
	}
	if r.Shape != 0 {
		flags |= flagShape
	}
	if r.Kind.Cancels() {
		flags |= flagCancel
	}
	if r.Timing != (protocol.Timing{}) {
		flags |= flagTiming
	}
	if r.OneSided() {
		flags |= flagSide
	}
	return flags
}

// append appends all of the row but its signatures.
func (r *Row) append(b []byte, usualDate protocol.Date) []byte {
	flags := r.flags(usualDate)
	b = wire.AppendUint(b, flags)
	if flags&flagVenue != 0 {
		b = wire.AppendUint(b, r.Venue)
	}
	if flags&flagOtherDate != 0 {
		b = wire.AppendUint(b, r.TradeDate)
	}
	if flags&flagShape != 0 {
		b = append(b, r.Shape)
	}
	if flags&flagTiming != 0 {
		b = r.Timing.AppendTiming(b)
	}
	if flags&flagSide != 0 {
		b = r.Side.AppendSide(b)
	}
	b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, r.Buyer), r.Seller), r.Security)
	b = wire.AppendUint(wire.AppendUint(b, r.Quantity), r.Cash)
	return wire.AppendBytes(b, r.TradeID)
}

// A rowReader reads rows that follow each other. Their trade ids and references all share one copy of the bytes.
type rowReader struct {
	*wire.Reader
	size      int
	usualDate protocol.Date
}

func newRowReader(data []byte, usualDate protocol.Date) rowReader {
	return rowReader{Reader: wire.NewTextReader(data), size: len(data), usualDate: usualDate}
}

// offset returns how many bytes have been read.
func (r rowReader) offset() int { return r.size - r.Len() }

// unread stands for a row's signatures, which are elsewhere in its batch, until they are read.
var unread = new(Signatures)

// read undoes append.
func (r rowReader) read(row *Row) {
	flags := r.UpTo(allFlags)
	*row = Row{TradeDate: r.usualDate}
	if flags&flagBundled == 0 {
		row.Signatures = unread
	}
	if flags&flagVenue != 0 {
		row.Venue = protocol.Venue(r.Uint32())
	}
	if flags&flagOtherDate != 0 {
		row.TradeDate = protocol.Date(r.Uint32())
	}
	if flags&flagShape != 0 {
		row.Shape = r.Byte()
	}
	if flags&flagTiming != 0 {
		row.Timing = protocol.ReadTiming(r.Reader)
	}
	if flags&flagSide != 0 {
		row.Side = protocol.ReadSide(r.Reader)
		r.Require(flags&flagBundled == 0)
	}
	if flags&(flagCancel|flagSide) != 0 {
		row.Kind = protocol.RowKindOf(flags&flagCancel != 0, &row.Side)
	}
	r.Require(flags == row.flags(r.usualDate))
	row.Buyer = protocol.Member(r.Uint32())
	row.Seller = protocol.Member(r.Uint32())
	row.Security = protocol.Asset(r.Uint32())
	row.Quantity = r.Uint()
	row.Cash = r.Uint()
	row.TradeID = r.Text()
}

// named reports whether the network has a name for each of the row's numbers.
func (r *Row) named(net *protocol.Network) bool {
	return int(r.Buyer) < len(net.Members) && int(r.Seller) < len(net.Members) && int(r.Security) <= len(net.Securities) && int(r.Venue) <= len(net.Venues)
}
