package protocol

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/protocol/edsig"
)

// A sample is a signed value with the reason that it must get. The samples of
// this file are also published as test vectors.
type sample[T any] struct {
	name  string
	value T
	want  Reason
}

func signedObligation(n *Network, change func(*Obligation)) Obligation {
	o := Obligation{Identity: Identity{TradeDate: 20270104, Buyer: "alice", Seller: "bob", TradeID: "T1"}, Terms: Terms{ISIN: bond, Quantity: 100, Cash: 995_000}}
	change(&o)
	o.BuyerSignature, o.SellerSignature = sign(o.Buyer, n.ObligationDigest(&o)), sign(o.Seller, n.ObligationDigest(&o))
	return o
}

// plusOrder adds the order of the group to S. Lax verifiers accept the result.
func plusOrder(s edsig.Signature) edsig.Signature {
	order := [32]byte{0xed, 0xd3, 0xf5, 0x5c, 0x1a, 0x63, 0x12, 0x58, 0xd6, 0x9c, 0xf7, 0xa2, 0xde, 0xf9, 0xde, 0x14, 31: 0x10}
	carry := 0
	for i, b := range order {
		carry += int(s[32+i]) + int(b)
		s[32+i], carry = byte(carry), carry>>8
	}
	return s
}

func obligationSamples() []sample[Obligation] {
	type o = *Obligation
	signed := func(change func(o)) Obligation { return signedObligation(home, change) }
	tampered := func(change func(o)) Obligation {
		good := signed(func(o) {})
		change(&good)
		return good
	}
	return []sample[Obligation]{
		{"good", signed(func(o) {}), OK},
		{"largest amounts", signed(func(o o) { o.Quantity, o.Cash = math.MaxInt64, math.MaxInt64 }), OK},
		{"id of 64 bytes", signed(func(o o) { o.TradeID = strings.Repeat("é", 32) }), OK},
		{"leap day", signed(func(o o) { o.TradeDate = 20280229 }), OK},
		{"a cancellation", signed(func(o o) { o.Cancel = true }), OK},
		{"an obligation passed off as its cancellation", tampered(func(o o) { o.Cancel = true }), BadSignature},
		{"empty id", signed(func(o o) { o.TradeID = "" }), BadID},
		{"id of 65 bytes", signed(func(o o) { o.TradeID = strings.Repeat("é", 32) + "x" }), BadID},
		{"control character", signed(func(o o) { o.TradeID = "T\u0085" }), BadID},
		{"no such day", signed(func(o o) { o.TradeDate = 20270229 }), BadTradeDate},
		{"no date", signed(func(o o) { o.TradeDate = 0 }), BadTradeDate},
		{"unknown buyer", signed(func(o o) { o.Buyer = "mallory" }), UnknownMember},
		{"unknown seller", signed(func(o o) { o.Seller = "" }), UnknownMember},
		{"same party", signed(func(o o) { o.Seller = "alice" }), SameParty},
		{"wrong check digit", signed(func(o o) { o.ISIN = "US0378331006" }), BadISIN},
		{"lower case", signed(func(o o) { o.ISIN = "us0378331005" }), BadISIN},
		{"cash as a security", signed(func(o o) { o.ISIN = CashName }), BadISIN},
		{"unlisted", signed(func(o o) { o.ISIN = realISIN }), UnknownSecurity},
		{"unlisted, with letters", signed(func(o o) { o.ISIN = "AU0000XVGZA3" }), UnknownSecurity},
		{"no quantity", signed(func(o o) { o.Quantity = 0 }), BadAmount},
		{"too much cash", signed(func(o o) { o.Cash = math.MaxInt64 + 1 }), BadAmount},
		{"buyer has not signed", tampered(func(o o) { o.BuyerSignature = edsig.Signature{} }), MissingSignature},
		{"seller has not signed", tampered(func(o o) { o.SellerSignature = edsig.Signature{} }), MissingSignature},
		{"buyer signed twice", tampered(func(o o) { o.SellerSignature = o.BuyerSignature }), BadSignature},
		{"cash changed", tampered(func(o o) { o.Cash++ }), BadSignature},
		{"S is not reduced", tampered(func(o o) { o.BuyerSignature = plusOrder(o.BuyerSignature) }), BadSignature},
		{"another network", signedObligation(foreign, func(o) {}), BadSignature},
		{"shaped", signed(func(o o) { o.Cash, o.Shape = 995_033, 5 }), OK},
		{"largest amounts in the largest shape", signed(func(o o) { o.Quantity, o.Cash, o.Shape = math.MaxInt64-1, math.MaxInt64, MaxParts }), OK},
		{"a shaped trade's cancellation", signed(func(o o) { o.Cancel, o.Shape = true, 5 }), OK},
		{"shaped, with every term of timing", signed(func(o o) {
			o.Shape = 2
			o.Timing = Timing{SettlementDate: o.TradeDate.AddDays(30), LastDay: o.TradeDate.AddDays(60), AcceptByMS: 1_800_000_000_000, MayHold: true}
		}), OK},
		{"a settlement date that was not signed", tampered(func(o o) { o.SettlementDate = o.TradeDate }), BadSignature},
		{"a settlement date 31 days on", signed(func(o o) { o.SettlementDate = o.TradeDate.AddDays(31) }), BadSettlementDate},
		{"a last day before the trade date", signed(func(o o) { o.LastDay = o.TradeDate.AddDays(-1) }), BadLastDay},
		{"a shape that was not signed", tampered(func(o o) { o.Shape = 2 }), BadSignature},
		{"a shape of one part", signed(func(o o) { o.Shape = 1 }), BadShape},
		{"a shape of 17 parts", signed(func(o o) { o.Quantity, o.Cash, o.Shape = 1<<40, 1<<40, 17 }), BadShape},
		{"too few units for its shape", signed(func(o o) { o.Shape = 9 }), BadShape},
		{"too few cents for its shape", signed(func(o o) { o.Cash, o.Shape = 3, 3 }), BadShape},
	}
}

func transactionSamples() []sample[Transaction] {
	type o = *Transaction
	by := func(n *Network, signer string, change func(o)) Transaction {
		transaction := Transaction{Ledger: ReserveLedger, Kind: Mint, ID: "O1", Postings: []Posting{{"alice", CashName, 500}, {"bob", CashName, 1}}}
		change(&transaction)
		if signer != "" {
			transaction.Signature = sign(signer, n.TransactionDigest(&transaction))
		}
		return transaction
	}
	issued := func(change func(o)) Transaction { return by(home, "reserve issuer", change) }
	transfer := func(from string) func(o) { return func(o o) { o.Kind, o.From = Transfer, from } }
	return []sample[Transaction]{
		{"mint", issued(func(o) {}), OK},
		{"burn", issued(func(o o) { o.Kind = Burn }), OK},
		{"transfer", by(home, "carol", transfer("carol")), OK},
		{"for the other ledger", issued(func(o o) { o.Ledger = TitleNet }), WrongLedger},
		{"the other ledger's asset", issued(func(o o) { o.Postings[1].Asset = bond }), WrongLedger},
		{"no such kind", issued(func(o o) { o.Kind = 4 }), Malformed},
		{"no postings", issued(func(o o) { o.Postings = nil }), Malformed},
		{"a member's mint", by(home, "carol", func(o o) { o.From = "carol" }), Malformed},
		{"no id", issued(func(o o) { o.ID = "" }), BadID},
		{"the issuer's transfer", issued(transfer("")), UnknownMember},
		{"unknown payee", issued(func(o o) { o.Postings[1].Member = "mallory" }), UnknownMember},
		{"unlisted", issued(func(o o) { o.Postings[1].Asset = realISIN }), UnknownSecurity},
		{"no amount", issued(func(o o) { o.Postings[1].Amount = 0 }), BadAmount},
		{"transfer to oneself", by(home, "bob", transfer("bob")), SameParty},
		{"unsigned", by(home, "", func(o) {}), MissingSignature},
		{"the other ledger's issuer", by(home, "titlenet issuer", func(o) {}), BadSignature},
		{"signed by the payee", by(home, "alice", transfer("carol")), BadSignature},
		{"another network", by(foreign, "reserve issuer", func(o) {}), BadSignature},
	}
}

func requestSamples() []sample[Request] {
	type q = *Request
	by := func(n *Network, signer string, change func(q)) Request {
		request := Request{Action: Margin, ID: "R1", Member: "alice", Beneficiary: "bob", Asset: CashName, Amount: 300}
		change(&request)
		if signer != "" {
			request.Signature = sign(signer, n.RequestDigest(&request))
		}
		return request
	}
	ending := func(a Action) func(q) { return func(q q) { q.Action, q.ID, q.Reservation = a, "R2", "R1" } }
	return []sample[Request]{
		{"margin", by(home, "alice", func(q) {}), OK},
		{"guarantee", by(home, "alice", func(q q) { q.Action, q.Asset = Guarantee, bond }), OK},
		{"draw", by(home, "bob", ending(Draw)), OK},
		{"release", by(home, "bob", ending(Release)), OK},
		{"no such action", by(home, "alice", func(q q) { q.Action = ReleasePart + 1 }), Malformed},
		{"margin that names a reservation", by(home, "alice", ending(Margin)), Malformed},
		{"no id", by(home, "alice", func(q q) { q.ID = "" }), BadID},
		{"draw that names none", by(home, "bob", func(q q) { q.Action = Draw }), BadID},
		{"unknown beneficiary", by(home, "alice", func(q q) { q.Beneficiary = "mallory" }), UnknownMember},
		{"unknown member", by(home, "alice", func(q q) { q.Member = "" }), UnknownMember},
		{"bad asset", by(home, "alice", func(q q) { q.Asset = "cash" }), BadISIN},
		{"no amount", by(home, "alice", func(q q) { q.Amount = 0 }), BadAmount},
		{"unsigned", by(home, "", func(q) {}), MissingSignature},
		{"margin taken by its beneficiary", by(home, "bob", func(q) {}), BadSignature},
		{"released by its own member", by(home, "alice", ending(Release)), BadSignature},
		{"another network", by(foreign, "alice", func(q) {}), BadSignature},
	}
}

// Auth tokens are shown to titlenet/2 at passTime.
var passTime = time.UnixMilli(1_799_000_000_000)

func authTokenSamples() []sample[AuthToken] {
	authToken := func(n *Network, member, signer string, g Group, life time.Duration) AuthToken {
		p := AuthToken{Member: member, Group: g, Expires: uint64(passTime.Add(life).UnixMilli())}
		p.Signature = sign(signer, n.AuthTokenDigest(&p))
		return p
	}
	relabelled := authToken(home, "alice", "alice", Council, time.Minute)
	relabelled.Group = TitleNet
	only := func(signed, shown uint8) AuthToken {
		p := AuthToken{Member: "alice", Group: TitleNet, Expires: relabelled.Expires, Only: signed}
		p.Signature, p.Only = sign("alice", home.AuthTokenDigest(&p)), shown
		return p
	}
	return []sample[AuthToken]{
		{"member", authToken(home, "alice", "alice", TitleNet, time.Minute), OK},
		{"issuer", authToken(home, "", "titlenet issuer", TitleNet, time.Minute), OK},
		{"longest life", authToken(home, "alice", "alice", TitleNet, MaxAuthTokenLife), OK},
		{"too long a life", authToken(home, "alice", "alice", TitleNet, MaxAuthTokenLife+time.Millisecond), BadPass},
		{"just expired", authToken(home, "alice", "alice", TitleNet, 0), BadPass},
		{"for another group", authToken(home, "alice", "alice", Council, time.Minute), BadPass},
		{"relabelled", relabelled, BadPass},
		{"for this node only", only(3, 3), OK},
		{"for another node", only(1, 1), BadPass},
		{"another node's, relabelled", only(1, 3), BadPass},
		{"another node's, made general", only(1, 0), BadPass},
		{"another's key", authToken(home, "alice", "bob", TitleNet, time.Minute), BadPass},
		{"no member", authToken(home, "mallory", "mallory", TitleNet, time.Minute), BadPass},
		{"the other ledger's issuer", authToken(home, "", "reserve issuer", TitleNet, time.Minute), BadPass},
		{"another network", authToken(foreign, "alice", "alice", TitleNet, time.Minute), BadPass},
	}
}

// checkSamples checks them alone and all together, since bad rows must not hurt good ones.
func checkSamples[T any](t *testing.T, samples []sample[T], check func([]T) []Reason) {
	var values []T
	for _, s := range samples {
		values = append(values, s.value)
	}
	together := check(values)
	for i, s := range samples {
		if alone := check(values[i : i+1])[0]; alone != s.want || together[i] != s.want {
			t.Errorf("%s: got %q alone and %q together, want %q", s.name, alone, together[i], s.want)
		}
	}
}

func TestCheckObligations(t *testing.T) {
	invalid := signedObligation(home, func(o *Obligation) { o.TradeID = "\xff" })
	checkSamples(t, append(obligationSamples(), sample[Obligation]{"not UTF-8", invalid, BadID}), home.CheckObligations)
}

func TestCheckTransactions(t *testing.T) {
	long := transactionSamples()[0].value
	long.Postings = slices.Repeat(long.Postings[:1], MaxPostings+1)
	checkSamples(t, append(transactionSamples(), sample[Transaction]{"too long", long, TooLarge}), func(transactions []Transaction) []Reason {
		return home.CheckTransactions(ReserveLedger, transactions)
	})
}

func TestCheckRequests(t *testing.T) { checkSamples(t, requestSamples(), home.CheckRequests) }

func TestNoAuthTokenIsGoodAtTwoNodes(t *testing.T) {
	n := networkWith(func(g *Genesis) { g.Version = Version })
	for only := range uint8(Authorities + 2) {
		p := AuthToken{Member: "alice", Group: Council, Only: only, Expires: uint64(passTime.Add(time.Minute).UnixMilli())}
		p.Signature = sign("alice", n.AuthTokenDigest(&p))
		for i := range Authorities {
			if n.CheckAuthToken(&p, Council.Node(i), passTime) != (int(only) == i+1) {
				t.Errorf("authority %d is wrong about an auth token whose only is %d", i, only)
			}
		}
	}
}

func TestCheckAuthToken(t *testing.T) {
	for _, s := range authTokenSamples() {
		if home.CheckAuthToken(&s.value, TitleNet.Node(2), passTime) != (s.want == OK) {
			t.Errorf("%s: want %q", s.name, s.want)
		}
	}
	remembered := authTokenSamples()[0].value
	if home.CheckAuthToken(&remembered, TitleNet.Node(2), passTime.Add(time.Hour)) {
		t.Error("a pass outlived its time because its signature was remembered")
	}
	issuer := AuthToken{Group: Council, Expires: remembered.Expires}
	if issuer.Signature = sign("titlenet issuer", home.AuthTokenDigest(&issuer)); home.CheckAuthToken(&issuer, Council.Node(0), passTime) {
		t.Error("the council let an issuer in")
	}
}
