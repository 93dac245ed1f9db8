package ledger_test

import (
	"testing"

	"korvane.example/korvane/internal/core/governance"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

const firstIssuer = "reserve issuer"

func issuerKey(w *story.World, name string, forRecovery bool, consenting string) protocol.SetIssuerKey {
	c := protocol.SetIssuerKey{Ledger: protocol.ReserveLedger, ForRecovery: forRecovery, Key: cast.Key(name)}
	c.Consent = w.SignAs(consenting, w.Council.Network().IssuerKeyDigest(c))
	return c
}

func signedAs(w *story.World, name string, o protocol.Transaction) protocol.Transaction {
	o.Signature = w.SignAs(name, w.Net.TransactionDigest(&o))
	return o
}

func TestWhoseConsentChangesAnIssuersKeys(t *testing.T) {
	w := story.New(t)
	allowed := func(c protocol.Change) bool { return w.Council.Network().Allows(w.Motion(c)) == nil }
	want := func(forRecovery bool, only ...string) {
		t.Helper()
		var got []string
		for _, consenting := range []string{firstIssuer, "second", "spare", "second spare", "next", "titlenet issuer", "operator 0"} {
			if allowed(issuerKey(w, "next", forRecovery, consenting)) {
				got = append(got, consenting)
			}
		}
		story.Want(t, "the keys whose consent counts", got, only)
	}
	want(false, firstIssuer)
	want(true, firstIssuer)

	unused := issuerKey(w, "next", false, firstIssuer)
	w.Enact(issuerKey(w, "spare", true, firstIssuer))
	want(false, firstIssuer, "spare")
	want(true, "spare")
	story.Want(t, "a consent from before the last change", allowed(unused), false)

	w.Enact(issuerKey(w, "second", false, "spare"))
	want(false, "second", "spare")
	w.Enact(issuerKey(w, "second spare", true, "spare"))
	want(false, "second", "second spare")
	want(true, "second spare")
	story.Want(t, "a retired key's return", allowed(issuerKey(w, firstIssuer, false, "second")), false)

	otherUse := issuerKey(w, "next", true, "second spare")
	otherUse.ForRecovery = false
	story.Want(t, "a consent to the other kind of key", allowed(otherUse), false)
}

func TestAReplacedIssuersKeyMovesNothing(t *testing.T) {
	w := story.New(t)
	buyer, seller, bond := cast.Members[0], cast.Members[1], w.Net.Securities[0]
	w.Deposit(buyer, protocol.CashName, 100)
	w.Deposit(seller, bond, 1)
	w.Enact(issuerKey(w, "spare", true, firstIssuer))
	w.Run()
	w.Trade(buyer, seller, bond, 1, 100)
	w.Cut()
	w.Instruct(protocol.ReserveLedger)
	burn := w.NewTransaction(protocol.Burn, "", buyer, protocol.CashName, 60)
	w.Block(protocol.ReserveLedger, cast.FromMembers(&burn))
	books := w.Ledgers[protocol.ReserveLedger]
	story.Want(t, "the thief's burn waits for the lock", books.Waiting(&burn), true)

	w.Enact(issuerKey(w, "second", false, "spare"), protocol.Halt{})
	w.Expire()
	w.Run()
	w.Holds(buyer, protocol.CashName, 100, 0)

	mint := w.NewTransaction(protocol.Mint, "", buyer, protocol.CashName, 5)
	mints := []protocol.Transaction{mint, signedAs(w, "spare", mint), signedAs(w, "second", mint)}
	story.Want(t, "mints by each key", books.Network().CheckTransactions(protocol.ReserveLedger, mints), []protocol.Reason{protocol.KeyReplaced, protocol.BadSignature, protocol.OK})
	w.Block(protocol.ReserveLedger, cast.FromMembers(&mints[0]))
	w.Holds(buyer, protocol.CashName, 100, 0)
	story.Want(t, "junk", len(w.Junk), 0)
	w.Block(protocol.ReserveLedger, cast.FromMembers(&mints[2]))
	w.Holds(buyer, protocol.CashName, 105, 0)
}

func TestHandoversProveThemselvesAcrossAChangeOfIssuer(t *testing.T) {
	w := story.New(t)
	handOver := func(seat int, consenting string) {
		change := w.Successor(protocol.ReserveLedger.Node(seat))
		change.Consent = w.SignAs(consenting, w.Net.ConsentDigest(change))
		w.Enact(change)
		w.Run()
		w.HandOver()
	}
	handOver(0, firstIssuer)
	w.Enact(issuerKey(w, "second", false, firstIssuer))
	handOver(1, "second")
	for _, reader := range []*protocol.Network{w.Net.WithoutHandovers(), w.Council.Network().WithoutHandovers()} {
		story.Want(t, "learning both", reader.Learn(w.Net.HandoversAfter(0)...), nil)
		story.Want(t, "the epoch", reader.Epoch(), 2)
	}

	// A corrupt council leaves out the change, so that the retired key's consent would count.
	stale := protocol.Transition{Change: w.Successor(protocol.ReserveLedger.Node(2)), Previous: w.Net.Roster().HandoverRoot()}
	if w.Net.CheckHandover(protocol.Handover{Attestation: w.Attest(stale.Claim(3)), Transition: stale}) == nil {
		t.Error("a retired issuer's key has seated a replica")
	}
}

func TestVersionOneKeepsItsIssuers(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.Version = protocol.FirstVersion })
	if w.Net.Allows(w.Motion(issuerKey(w, "second", false, firstIssuer))) == nil {
		t.Error("an earlier release could not read that motion")
	}
}

func TestARevokedIssuersKeyMovesNothingAndCanStillBeReplaced(t *testing.T) {
	w := story.New(t)
	buyer, seller, bond := cast.Members[0], cast.Members[1], w.Net.Securities[0]
	w.Deposit(buyer, protocol.CashName, 100)
	w.Deposit(seller, bond, 1)
	w.Trade(buyer, seller, bond, 1, 100)
	w.Cut()
	w.Instruct(protocol.ReserveLedger)
	burn, mint := w.NewTransaction(protocol.Burn, "", buyer, protocol.CashName, 60), w.NewTransaction(protocol.Mint, "", buyer, protocol.CashName, 5)
	w.Block(protocol.ReserveLedger, cast.FromMembers(&burn))
	books := w.Ledgers[protocol.ReserveLedger]
	story.Want(t, "the thief's burn waits for the lock", books.Waiting(&burn), true)

	revocation := protocol.RevokeIssuerKey{Ledger: protocol.ReserveLedger}
	w.Enact(revocation, protocol.Halt{})
	w.Expire()
	w.Run()
	w.Block(protocol.ReserveLedger, cast.FromMembers(&mint, &burn))
	w.Holds(buyer, protocol.CashName, 100, 0)
	story.Want(t, "the answer to the thief", books.Network().CheckTransactions(protocol.ReserveLedger, []protocol.Transaction{mint})[0], protocol.KeyReplaced)
	story.Want(t, "junk", len(w.Junk), 0)
	w.Deposit(seller, bond, 1)
	w.Holds(seller, bond, 2, 0)

	// A second motion to revoke must not hit the new key.
	leftover := w.Motion(revocation)
	w.Approve(leftover, 0, 1, 2, 3)
	w.Enact(issuerKey(w, "second", false, firstIssuer))
	w.Approve(leftover, 4)
	w.Cut()
	w.Run()
	w.Block(protocol.ReserveLedger, cast.FromMembers(&burn))
	w.Block(protocol.ReserveLedger, cast.FromMembers(new(signedAs(w, "second", mint))))
	w.Holds(buyer, protocol.CashName, 105, 0)
}

func TestEarlierVersionsRevokeNoIssuersKey(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.Version = 2 })
	if w.Net.Allows(w.Motion(protocol.RevokeIssuerKey{Ledger: protocol.TitleNet})) == nil {
		t.Error("an earlier release could not read that motion")
	}
}

func TestOnlyANewIssuersKeyVoidsAnOpenRevocation(t *testing.T) {
	for forRecovery, want := range map[bool]governance.State{true: governance.Open, false: governance.Void} {
		w := story.New(t)
		w.Approve(w.Motion(protocol.RevokeIssuerKey{Ledger: protocol.ReserveLedger}, protocol.Halt{}), 0, 1, 2, 3)
		w.Enact(issuerKey(w, "next", forRecovery, firstIssuer))
		story.Want(t, "the revocation", w.Council.Governance().MotionStatuses()[0].State, want)
	}
}

func TestAnIssuerWithNoKeyLeftGetsANewOne(t *testing.T) {
	knownbug.Expect(t, "issuer-key-lost-for-good", `nor its recovery key has consented`, func(t *testing.T) {
		w := story.New(t)
		w.Enact(issuerKey(w, "second", false, "second"))
	})
}
