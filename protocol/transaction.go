package protocol

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol/edsig"
)

// A TransactionKind says what a Transaction does.
type TransactionKind uint8

// The ledger's issuer signs Mint and Burn. The paying member signs Transfer.
const (
	Mint TransactionKind = iota + 1
	Burn
	Transfer
)

// MaxPostings is the most postings in one ledger transaction.
const MaxPostings = 1024

// A Transaction moves assets on one ledger, outside any cycle: all its postings or none. The ledger
// answers each ID of a signer once, and repeats that answer.
type Transaction struct {
	Ledger    Group
	Kind      TransactionKind
	ID        string
	From      string // the paying member of a Transfer, and otherwise empty
	Postings  []Posting
	Signature edsig.Signature
}

// A Posting names who gets an amount, or who loses it in a Burn.
type Posting struct {
	Member string
	Asset  string
	Amount uint64
}

func (o *Transaction) appendTerms(b []byte) []byte {
	const usualPosting = 40
	b = slices.Grow(b, usualPosting*len(o.Postings))
	b = wire.AppendBytes(wire.AppendBytes(append(b, byte(o.Ledger), byte(o.Kind)), o.ID), o.From)
	return wire.AppendList(b, o.Postings, func(p Posting, b []byte) []byte {
		return wire.AppendUint(wire.AppendBytes(wire.AppendBytes(b, p.Member), p.Asset), p.Amount)
	})
}

// Signer returns the member who must sign the transaction, or nothing if the issuer must.
func (o Transaction) Signer() string { return o.From }

// Append appends the transaction's encoding.
func (o Transaction) Append(b []byte) []byte { return append(o.appendTerms(b), o.Signature[:]...) }

// ReadTransaction undoes Append.
func ReadTransaction(r *wire.Reader) Transaction {
	return Transaction{
		Ledger: Group(r.Byte()),
		Kind:   TransactionKind(r.Byte()),
		ID:     r.Text(),
		From:   r.Text(),
		Postings: wire.List(r, 3, func(r *wire.Reader) Posting {
			return Posting{
				Member: r.Text(),
				Asset:  r.Text(),
				Amount: r.Uint(),
			}
		}),
		Signature: r.Signature(),
	}
}

// TransactionDigest returns what the issuer or the paying member signs.
func (n *Network) TransactionDigest(o *Transaction) Hash {
	return n.digest(labelTransaction, o.appendTerms(nil))
}

// CheckTransactions says what is wrong with each ledger transaction in itself, for this ledger.
func (n *Network) CheckTransactions(ledger Group, transactions []Transaction) []Reason {
	reasons := checkSigned(len(transactions), 1, n.verifiedRows.each, func(i int, signedDigests []edsig.SignedDigest) ([]edsig.SignedDigest, Reason) {
		o := &transactions[i]
		if reason := n.CheckTransactionTerms(ledger, o); reason != OK {
			return signedDigests, reason
		}
		key := n.signerKey(ledger, o.From)
		if key == nil {
			return signedDigests, BadSignature
		}
		return append(signedDigests, edsig.SignedDigest{Key: key, Digest: n.TransactionDigest(o), Signature: o.Signature}), OK
	})
	return n.blameKeys(ledger, reasons, func(i int) (string, Hash, edsig.Signature) {
		return transactions[i].From, n.TransactionDigest(&transactions[i]), transactions[i].Signature
	})
}

// CheckTransactionTerms is CheckTransactions without the signature.
func (n *Network) CheckTransactionTerms(ledger Group, o *Transaction) Reason {
	switch {
	case o.Ledger != ledger:
		return WrongLedger
	case o.Kind < Mint || o.Kind > Transfer || len(o.Postings) == 0 || o.Kind != Transfer && o.From != "":
		return Malformed
	case len(o.Postings) > MaxPostings:
		return TooLarge
	case !validName(o.ID):
		return BadID
	case o.Kind == Transfer && !n.isMember(o.From):
		return UnknownMember
	}
	for _, p := range o.Postings {
		asset, _ := n.Asset(p.Asset)
		switch reason := n.checkHolding(p.Member, p.Asset, p.Amount); {
		case reason != OK:
			return reason
		case asset.Ledger() != ledger:
			return WrongLedger
		case p.Member == o.From:
			return SameParty
		}
	}
	return OK
}

func (n *Network) checkHolding(member, asset string, amount uint64) Reason {
	_, listed := n.Asset(asset)
	switch {
	case !n.isMember(member):
		return UnknownMember
	case !listed:
		return unlisted(asset)
	case !validAmount(amount):
		return BadAmount
	}
	return OK
}

// signerKey returns the member's key, the issuer's for no name, or nil.
func (n *Network) signerKey(g Group, name string) *edsig.PublicKey {
	if m, ok := n.Member(name); ok {
		return n.memberKeys[m]
	}
	if name == "" && g.IsLedger() && !n.issuers[g].revoked {
		return n.issuers[g].key
	}
	return nil
}

// operatorPrefix starts with a control character, so no member can have such a name.
const operatorPrefix = "\x01operator/"

// OperatorName returns the name in a pass of an authority's operator. Only the council takes one.
func OperatorName(authority int) string { return operatorPrefix + strconv.Itoa(authority) }

// OperatorOf undoes OperatorName.
func OperatorOf(name string) (authority int, ok bool) {
	for authority := range Authorities {
		if strings.HasPrefix(name, operatorPrefix) && name == OperatorName(authority) {
			return authority, true
		}
	}
	return 0, false
}

// An Action says what a Request asks for.
type Action uint8

// The member signs Margin and Guarantee, which make a reservation. Only its
// beneficiary can end it, by Draw or Release, or take a part of it, by DrawPart or ReleasePart.
const (
	Margin Action = iota + 1
	Guarantee
	Draw
	Release
	DrawPart
	ReleasePart
)

// TakesPart reports whether the action draws or releases the request's amount, and leaves any rest reserved.
func (a Action) TakesPart() bool { return a == DrawPart || a == ReleasePart }

// Verdict returns that of the certificate for which a draw or a release asks, or zero.
func (a Action) Verdict() Verdict {
	switch a {
	case Draw, DrawPart:
		return Commit
	case Release, ReleasePart:
		return Abort
	case Margin, Guarantee:
	}
	return 0
}

// Reserves reports whether the action makes a new reservation.
func (a Action) Reserves() bool { return a == Margin || a == Guarantee }

// A Request asks the council to make or end a reservation. A Draw or Release
// repeats the reservation's terms, with the amount that is left. A part has its own amount. The council answers each ID of a signer
// once, and repeats that answer.
type Request struct {
	Action      Action
	ID          string
	Member      string
	Beneficiary string
	Asset       string
	Amount      uint64
	Reservation string // the ID of the reservation to end, and otherwise empty
	Signature   edsig.Signature
}

// Signer returns the member who must sign the request.
func (q Request) Signer() string {
	if q.Action.Reserves() {
		return q.Member
	}
	return q.Beneficiary
}

func (q *Request) appendTerms(b []byte) []byte {
	b = append(b, byte(q.Action))
	for _, s := range []string{q.ID, q.Member, q.Beneficiary, q.Asset} {
		b = wire.AppendBytes(b, s)
	}
	return wire.AppendBytes(wire.AppendUint(b, q.Amount), q.Reservation)
}

// Append appends the request's encoding.
func (q Request) Append(b []byte) []byte { return append(q.appendTerms(b), q.Signature[:]...) }

// ReadRequest undoes Append.
func ReadRequest(r *wire.Reader) Request {
	return Request{
		Action:      Action(r.Byte()),
		ID:          r.Text(),
		Member:      r.Text(),
		Beneficiary: r.Text(),
		Asset:       r.Text(),
		Amount:      r.Uint(),
		Reservation: r.Text(),
		Signature:   r.Signature(),
	}
}

// RequestDigest returns what the request's Signer signs.
func (n *Network) RequestDigest(q *Request) Hash {
	return n.digest(labelRequest, q.appendTerms(make([]byte, 0, 128)))
}

// ReservationDigest returns the digest that the certificate of a reservation names, given the request that made it or that takes a part.
// It covers the signature, so that a member who is shown the certificate's leaf in a path cannot confirm a guess at the terms.
func (n *Network) ReservationDigest(made *Request) Hash {
	return n.digest(labelReservation, made.Append(make([]byte, 0, 192)))
}

// CheckRequests says what is wrong with each request in itself.
func (n *Network) CheckRequests(requests []Request) []Reason {
	reasons := checkSigned(len(requests), 1, n.verifiedRows.each, func(i int, signedDigests []edsig.SignedDigest) ([]edsig.SignedDigest, Reason) {
		q := &requests[i]
		if reason := n.CheckRequestTerms(q); reason != OK {
			return signedDigests, reason
		}
		return append(signedDigests, edsig.SignedDigest{Key: n.signerKey(Council, q.Signer()), Digest: n.RequestDigest(q), Signature: q.Signature}), OK
	})
	return n.blameKeys(Council, reasons, func(i int) (string, Hash, edsig.Signature) {
		return requests[i].Signer(), n.RequestDigest(&requests[i]), requests[i].Signature
	})
}

// CheckRequestTerms checks all of a request but its signature.
func (n *Network) CheckRequestTerms(q *Request) Reason {
	switch {
	case q.Action < Margin || q.Action > ReleasePart || q.Action.Reserves() && q.Reservation != "":
		return Malformed
	case !validName(q.ID) || !q.Action.Reserves() && !validName(q.Reservation):
		return BadID
	case !n.isMember(q.Beneficiary):
		return UnknownMember
	}
	reason := n.checkHolding(q.Member, q.Asset, q.Amount)
	if reason == OK && q.Action.TakesPart() && !n.SplitsReservations() {
		return PartNotInForce
	}
	return reason
}

// MaxAuthTokenLife is how far ahead of a node's clock an auth token may expire.
const MaxAuthTokenLife = time.Hour

// An AuthToken shows one group who is calling. It names the group, so a node that sees it cannot use
// it to read another group's books.
type AuthToken struct {
	Member  string // empty for a ledger's issuer
	Group   Group
	Expires uint64 // in Unix milliseconds
	// Only, unless zero, is one more than the position of the only node that may take the auth token.
	// Otherwise a Byzantine node could use up the holder's share at all the others.
	Only      uint8
	Signature edsig.Signature
}

// AuthTokenDigest returns what the holder signs.
func (n *Network) AuthTokenDigest(p *AuthToken) Hash {
	body := wire.AppendUint(append(wire.AppendBytes(nil, p.Member), byte(p.Group)), p.Expires)
	if p.Only != 0 {
		body = append(body, p.Only)
	}
	return n.digest(labelAuthToken, body)
}

// Watcher is the name in the auth token of whoever holds an authority's watch key. No member can have it.
const Watcher = "\twatcher"

// CheckAuthToken reports whether a member's, an issuer's, an operator's or a venue's auth token is good
// at this node and time. Only the council takes the last two.
func (n *Network) CheckAuthToken(p *AuthToken, at NodeID, now time.Time) bool {
	key := n.signerKey(at.Group(), p.Member)
	if i, ok := OperatorOf(p.Member); ok && at.Group() == Council {
		key = n.operatorKeys[i]
	}
	if venue, ok := n.Venue(p.Member); ok && at.Group() == Council {
		key = n.venueKey(venue, n.ConfigVersion)
	}
	return n.checkAuthToken(p, key, at, now)
}

// CheckWatchAuthToken is CheckAuthToken for the holder of the node's own watch key.
func (n *Network) CheckWatchAuthToken(p *AuthToken, key *edsig.PublicKey, at NodeID, now time.Time) bool {
	return p.Member == Watcher && n.checkAuthToken(p, key, at, now)
}

func (n *Network) checkAuthToken(p *AuthToken, key *edsig.PublicKey, at NodeID, now time.Time) bool {
	return key != nil && p.Group == at.Group() && (p.Only == 0 && !n.BindsAuthTokens() || int(p.Only) == at.Index()+1) &&
		uint64(now.UnixMilli()) < p.Expires && p.Expires <= uint64(now.Add(MaxAuthTokenLife).UnixMilli()) &&
		n.verified.all([]edsig.SignedDigest{{Key: key, Digest: n.AuthTokenDigest(p), Signature: p.Signature}})
}
