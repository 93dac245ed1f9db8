package protocol

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/test/mutate"
)

// roundTrip demands that whatever parses encodes back to the same bytes, and
// that use can be given it without a panic. Even without fuzzing, it tries every slightly damaged copy of each seed.
func roundTrip[T any](f *testing.F, read func(*wire.Reader) T, encode func(T, []byte) []byte, use func(T), seeds ...T) {
	for _, seed := range seeds {
		b := encode(seed, nil)
		if _, err := wire.Parse(b, read); err != nil {
			f.Fatalf("%+v does not parse: %v", seed, err)
		}
		f.Add(b)
		for damaged := range mutate.Each(b) {
			v, err := wire.Parse(damaged, read)
			if err == nil && !bytes.Equal(encode(v, nil), damaged) {
				f.Fatalf("%x came back as %x", damaged, encode(v, nil))
			}
			if err == nil && use != nil {
				use(v)
			}
		}
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		v, err := wire.Parse(b, read)
		if err != nil {
			return
		}
		if again := encode(v, nil); !bytes.Equal(again, b) {
			t.Fatalf("%x came back as %x", b, again)
		}
		if use != nil {
			use(v)
		}
	})
}

func valuesOf[T any](samples []sample[T]) (values []T) {
	for _, s := range samples {
		values = append(values, s.value)
	}
	return values
}

func FuzzObligation(f *testing.F) {
	seeds := valuesOf(slices.Concat(obligationSamples(), sideSamples(), modificationSamples()))
	ofVenue := Obligation{Identity: seeds[0].Identity, Terms: seeds[0].Terms}
	ofVenue.Venue = "XAMS"
	seeds = append(seeds, ofVenue, ofVenue.Cancellation())
	roundTrip(f, ReadObligation, func(o Obligation, b []byte) []byte { return o.Append(b) },
		func(o Obligation) { market.CheckObligations([]Obligation{o}) }, seeds...)
}

func FuzzMandate(f *testing.F) {
	roundTrip(f, ReadMandate, Mandate.Append, func(m Mandate) { market.CheckMandates([]Mandate{m}) }, valuesOf(mandateSamples())...)
}

// everyAmendment returns one amendment for each kind of change.
func everyAmendment() (amendments []Amendment) {
	fresh := publicKey("a venue's new key")
	for _, change := range slices.Concat(everyChange, []Change{
		AdmitVenue{Venue: "XPAR", Key: fresh, Limit: 1}, SetVenueLimit{Venue: "XAMS", Limit: 2}, SuspendVenue{Venue: "XAMS"}, ReinstateVenue{Venue: "XAMS"},
		ReplaceVenueKey{Venue: "XAMS", Key: fresh}, SetFailDays{Days: 2}, SetDatedLimit{Obligations: 100}, RepairSchedule{Cycle: 2, CutoffMS: home.Cutoff(1).UnixMilli()},
	}) {
		amendments = append(amendments, amendmentOf(home, 2, change))
	}
	return amendments
}

func FuzzBallot(f *testing.F) {
	var seeds []Ballot
	for _, a := range everyAmendment() {
		seeds = append(seeds, Ballot{Motion: a.Motion, Approval: a.Approvals[0]})
	}
	roundTrip(f, ReadBallot, Ballot.Append, func(b Ballot) { _ = market.Allows(b.Motion) }, seeds...)
}

func FuzzHandover(f *testing.F) {
	roundTrip(f, ReadHandover, Handover.Append, func(h Handover) {
		_ = home.CheckHandover(h)
		h.Attestation.Claim = h.Claim(h.Attestation.Epoch + 1) // Anybody can mend that.
		_ = home.CheckHandover(h)
	}, handoverSamples()[0].value, signedHandover(1, recoveryOf(Council)), signedHandover(1, recoveryOf(TitleNet)))
}

func recoveryOf(g Group) Transition {
	r := Recovery{Group: g, Height: RecoveryLeap}
	for i := range g.Size() {
		r.Nodes[i] = heir(g.Node(i)).Info
	}
	return home.TransitionOf(r)
}

func FuzzDecree(f *testing.F) {
	roundTrip(f, ReadDecree, Decree.Append, func(d Decree) {
		for _, ledger := range Ledgers {
			_ = home.CheckDecree(ledger, d)
		}
		if d.Transition != nil { // As if five operators had approved it.
			_ = home.checkTransition(home.Roster(), *d.Transition)
		}
	}, Decree{Lapses: 1}, Decree{Transition: new(recoveryOf(Council)), Approvals: make([]SignatureShare, 5), Witnesses: make([]SignatureShare, 3)})
}

func FuzzClosing(f *testing.F) {
	roundTrip(f, ReadClosing, Closing.Append, nil, Closing{}, Closing{Taken: 3, Balances: []Leg{{Account: AccountOf(1, Cash), Amount: 5}}})
}

func FuzzTransaction(f *testing.F) {
	roundTrip(f, ReadTransaction, Transaction.Append, func(o Transaction) { home.CheckTransactions(ReserveLedger, []Transaction{o}) }, valuesOf(transactionSamples())...)
}

func FuzzRequest(f *testing.F) {
	roundTrip(f, ReadRequest, Request.Append, func(q Request) { home.CheckRequests([]Request{q}) }, valuesOf(requestSamples())...)
}

func FuzzSlot(f *testing.F) {
	roundTrip(f, ReadSlot, Slot.Append, nil, Slot{Answers, 255, 1 << 63}, Slot{Receipt, 2, 1})
}

func FuzzClaim(f *testing.F) {
	roundTrip(f, ReadClaim, Claim.Append, nil, attestedClaim(EntryStored, 2, "a"))
}

func FuzzAttestation(f *testing.F) {
	var seeds []Attestation
	for _, s := range attestationSamples() {
		seeds = append(seeds, s.value)
	}
	roundTrip(f, ReadAttestation, Attestation.Append, func(a Attestation) { _ = home.Verify(a) }, seeds...)
}

func FuzzEvidence(f *testing.F) {
	var seeds []Evidence
	for _, s := range evidenceSamples() {
		seeds = append(seeds, s.evidence)
	}
	roundTrip(f, ReadEvidence, Evidence.Append, func(e Evidence) { home.Equivocators(e) }, seeds...)
}

func FuzzProposal(f *testing.F) {
	roundTrip(f, ReadProposal, func(p Proposal, b []byte) []byte { return p.Append(b) }, nil, proposal)
}

func FuzzLegs(f *testing.F) {
	roundTrip(f, ReadLegs, func(legs []Leg, b []byte) []byte { return AppendLegs(b, legs) }, nil, nil, cashPart.Legs, bondsPart.Legs)
}

func stepSamples() []Step {
	return []Step{
		Lock{proposal, bondsPart}, Lock{proposal, cashPart}, Reserve{requestSamples()[0].value}, certificateSamples()[0].value.certificate,
		Inquiry{Changed: 256, Accounts: []Account{AccountOf(0, 1), AccountOf(2, 1)}, FirstMember: 1, EndMember: 3, Salt: Salt{5}},
	}
}

func FuzzStep(f *testing.F) {
	roundTrip(f, ReadStep, Step.Append, nil, append(stepSamples(), BalanceCheck{}, everyAmendment()[0])...)
}

func FuzzReport(f *testing.F) {
	f.Add(wire.AppendChunks(nil, report.Items()))
	f.Add(wire.AppendChunks(nil, Report{}.Items()))
	f.Fuzz(func(t *testing.T, b []byte) {
		items, _ := wire.Parse(b, (*wire.Reader).Chunks)
		if r, err := ParseReport(items); err == nil && !slices.EqualFunc(r.Items(), items, bytes.Equal) {
			t.Fatalf("%x came back as %x", items, r.Items())
		}
	})
}

// A genesis is JSON and has many spellings, so it is its hash that must come back.
func FuzzGenesis(f *testing.F) {
	seed, _ := json.Marshal(testGenesis())
	f.Add(seed)
	f.Fuzz(func(t *testing.T, b []byte) {
		n, err := ParseGenesis(b)
		if err != nil {
			return
		}
		text, _ := json.Marshal(n.Genesis)
		if again, err := ParseGenesis(text); err != nil || again.ID != n.ID {
			t.Fatalf("%s came back as %s: %v", b, text, err)
		}
	})
}
