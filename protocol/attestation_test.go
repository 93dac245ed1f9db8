package protocol

import (
	"slices"
	"testing"
)

func attestOn(n *Network, by Group, s Claim, signers ...uint8) Attestation {
	a := Attestation{Claim: s}
	for _, i := range signers {
		a.Shares = append(a.Shares, SignatureShare{i, sign(by.Node(int(i)).String()+" attest", n.ClaimDigest(s))})
	}
	return a
}

func attest(s Claim, signers ...uint8) Attestation {
	return attestOn(home, s.Speaker(), s, signers...)
}

func attestedClaim(kind Kind, stream uint16, content string) Claim {
	return TreeOf([][]byte{[]byte(content)}).Claim(Slot{kind, stream, 17})
}

// A claim is something attested, with the error that it must get.
type claim[T any] struct {
	name  string
	value T
	want  error
}

func attestationSamples() []claim[Attestation] {
	instruction, receipt := attestedClaim(Instruction, uint16(TitleNet), "a"), attestedClaim(Receipt, uint16(TitleNet), "a")
	altered := func(change func(*Attestation)) Attestation {
		a := attest(instruction, 0, 1, 2, 3, 4)
		change(&a)
		return a
	}
	return []claim[Attestation]{
		{"five authorities", attest(instruction, 0, 1, 2, 3, 4), nil},
		{"another five", attest(instruction, 1, 3, 4, 5, 6), nil},
		{"all seven", attest(instruction, 0, 1, 2, 3, 4, 5, 6), nil},
		{"three replicas", attest(receipt, 0, 2, 3), nil},
		{"cut", attest(Claim{Slot: Slot{Kind: Cut, Number: 300}}, 2, 3, 4, 5, 6), nil},
		{"four authorities", attest(instruction, 0, 1, 2, 3), ErrNoQuorum},
		{"two replicas", attest(receipt, 0, 1), ErrNoQuorum},
		{"a signer twice", attest(instruction, 0, 1, 2, 3, 3), ErrBadShare},
		{"signers out of order", attest(instruction, 0, 1, 2, 4, 3), ErrBadShare},
		{"an eighth authority", attest(instruction, 0, 1, 2, 3, 7), ErrBadShare},
		{"a fifth replica", attest(receipt, 0, 1, 4), ErrBadShare},
		{"the other ledger's replicas", attestOn(home, ReserveLedger, receipt, 0, 1, 2), ErrBadShare},
		{"authorities on a receipt", attestOn(home, Council, receipt, 0, 1, 2), ErrBadShare},
		{"another network", attestOn(foreign, Council, instruction, 0, 1, 2, 3, 4), ErrBadShare},
		{"a bad share beside a quorum", altered(func(a *Attestation) { a.Shares = append(a.Shares, SignatureShare{5, a.Shares[0].Signature}) }), ErrBadShare},
		{"a vote key", altered(func(a *Attestation) { a.Shares[0].Signature = sign("authority/0 vote", home.ClaimDigest(instruction)) }), ErrBadShare},
		{"kind changed", altered(func(a *Attestation) { a.Claim.Kind = Answers }), ErrBadShare},
		{"ledger changed", altered(func(a *Attestation) { a.Claim.Stream = uint16(ReserveLedger) }), ErrBadShare},
		{"number changed", altered(func(a *Attestation) { a.Claim.Number++ }), ErrBadShare},
		{"count changed", altered(func(a *Attestation) { a.Claim.Count++ }), ErrBadShare},
		{"root changed", altered(func(a *Attestation) { a.Claim.Root[31]++ }), ErrBadShare},
		{"unknown roster", altered(func(a *Attestation) { a.Epoch = 1 }), ErrUnknownEpoch},
	}
}

func TestVerify(t *testing.T) {
	impossible := attestOn(home, Council, attestedClaim(Receipt, uint16(Council), "a"), 0, 1, 2, 3, 4)
	samples := append(attestationSamples(), claim[Attestation]{"the council's receipt", impossible, ErrWrongClaim})
	// The second round meets remembered signatures.
	for _, s := range slices.Repeat(samples, 2) {
		if err := home.Verify(s.value); err != s.want {
			t.Errorf("%s: got %v, want %v", s.name, err, s.want)
		}
	}
}

// prove puts the item fourth of five, in a claim that five authorities sign.
func prove(item []byte, kind Kind, stream uint16) Proof {
	tree := TreeOf([][]byte{{0}, {1}, {2}, item, {4}})
	return Proof{attest(tree.Claim(Slot{kind, stream, 17}), 0, 2, 3, 5, 6), 3, tree.Path(3)}
}

type answered struct {
	obligation Obligation
	answer     Answer
	proof      Proof
}

func answerSamples() []claim[answered] {
	o, saved := obligationSamples()[0].value, Answer{Cycle: 300}
	shard := uint16(home.Shard(&o.Identity))
	given := func(a Answer, kind Kind, stream uint16) answered {
		return answered{o, a, prove(AppendAnswer(nil, &o, a), kind, stream)}
	}
	altered := func(change func(*answered)) answered {
		a := given(saved, Answers, shard)
		change(&a)
		return a
	}
	return []claim[answered]{
		{"acknowledgement", given(saved, Answers, shard), nil},
		{"conflict", given(Answer{Reason: Conflict, Differs: TermQuantity | TermCash}, Answers, shard), nil},
		{"another shard", given(saved, Answers, (shard+1)%4), ErrWrongClaim},
		{"only stored", given(saved, BatchStored, shard), ErrWrongClaim},
		{"another cycle", altered(func(a *answered) { a.answer.Cycle++ }), ErrBadPath},
		{"made a refusal", altered(func(a *answered) { a.answer.Reason = Conflict }), ErrBadPath},
		{"other terms", altered(func(a *answered) { a.obligation.Cash++ }), ErrBadPath},
		{"another index", altered(func(a *answered) { a.proof.Index-- }), ErrBadPath},
		{"four signatures", altered(func(a *answered) { a.proof.Shares = a.proof.Shares[1:] }), ErrNoQuorum},
	}
}

func TestVerifyAnswer(t *testing.T) {
	for _, s := range answerSamples() {
		if err := home.VerifyAnswer(&s.value.obligation, s.value.answer, &s.value.proof); err != s.want {
			t.Errorf("%s: got %v, want %v", s.name, err, s.want)
		}
	}
}

var (
	bondsPart = Part{Salt: Salt{5}, Legs: []Leg{{AccountOf(0, 1), 100}, {AccountOf(1, 1), -100}}, Cover: []Leg{{AccountOf(1, 1), 150}}}
	cashPart  = Part{Salt: Salt{6}, Legs: []Leg{{AccountOf(0, Cash), -995_000}, {AccountOf(1, Cash), 995_000}}}
	proposal  = Proposal{
		Cycle: 300, Attempt: 2, Previous: Hash{1}, Intake: Hash{2}, Outcomes: TreeHead{Size: 1, Root: Hash{3}}, Legs: 4, Bonds: bondsPart.Root(), Cash: cashPart.Root(),
	}
	report = Report{Results: []Result{{Hash{4}, Aborted}, {home.ProposalDigest(&proposal), Locked}}, Changed: []Leg{{AccountOf(2, 1), 7}},
		Unchanged: []Leg{{AccountOf(0, 1), 0}}, More: true}
)

type certified struct {
	certificate Certificate
	proof       Proof
}

func certificateSamples() []claim[certified] {
	digest := home.ProposalDigest(&proposal)
	commit, abort := Certificate{digest, Commit}, Certificate{digest, Abort}
	receipt := prove(commit.Append(nil), Receipt, uint16(TitleNet))
	receipt.Attestation = attest(receipt.Claim, 0, 1, 2)
	return []claim[certified]{
		{"commit", certified{commit, prove(commit.Append(nil), Instruction, uint16(TitleNet))}, nil},
		{"abort", certified{abort, prove(abort.Append(nil), Instruction, uint16(ReserveLedger))}, nil},
		{"the other verdict", certified{abort, prove(commit.Append(nil), Instruction, uint16(TitleNet))}, ErrBadPath},
		{"another digest", certified{Certificate{Hash{9}, Commit}, prove(commit.Append(nil), Instruction, uint16(TitleNet))}, ErrBadPath},
		{"among answers", certified{commit, prove(commit.Append(nil), Answers, 1)}, ErrWrongClaim},
		{"from a whole ledger", certified{commit, receipt}, ErrWrongClaim},
	}
}

func TestVerifyCertificate(t *testing.T) {
	for _, s := range certificateSamples() {
		if err := home.VerifyCertificate(s.value.certificate, &s.value.proof); err != s.want {
			t.Errorf("%s: got %v, want %v", s.name, err, s.want)
		}
	}
}

type accusation struct {
	name         string
	evidence     Evidence
	equivocators []NodeID
}

func evidenceSamples() []accusation {
	a, b := attestedClaim(Instruction, uint16(TitleNet), "a"), attestedClaim(Instruction, uint16(TitleNet), "b")
	ra, rb := attestedClaim(Receipt, uint16(ReserveLedger), "a"), attestedClaim(Receipt, uint16(ReserveLedger), "b")
	next := b
	next.Number++
	return []accusation{
		{"signed both", Evidence{attest(a, 1, 2), attest(b, 2, 3)}, []NodeID{2}},
		{"signed against a quorum", Evidence{attest(a, 0, 1, 2, 3, 4), attest(b, 4, 6)}, []NodeID{4, 6}},
		{"two quorums", Evidence{attest(ra, 0, 1, 2), attest(rb, 1, 2, 3)}, []NodeID{12, 13}},
		{"one's word against another's", Evidence{attest(a, 1), attest(b, 2)}, nil},
		{"the same statement", Evidence{attest(a, 0, 1, 2, 3, 4), attest(a, 4, 6)}, nil},
		{"different slots", Evidence{attest(a, 1), attest(next, 1)}, nil},
		{"two stored batches", Evidence{attest(attestedClaim(BatchStored, 0, "a"), 1), attest(attestedClaim(BatchStored, 0, "b"), 1)}, nil},
		{"forged", Evidence{attest(a, 0, 1, 2, 3, 4), attestOn(foreign, Council, b, 1)}, nil},
		{"a quorum by repetition", Evidence{attest(a, 0, 0, 0, 0, 0), attest(b, 1)}, nil},
	}
}

func TestEquivocators(t *testing.T) {
	for _, s := range evidenceSamples() {
		for _, e := range []Evidence{s.evidence, {s.evidence.B, s.evidence.A}} {
			if got := home.Equivocators(e); !slices.Equal(got, s.equivocators) {
				t.Errorf("%s: got %v, want %v", s.name, got, s.equivocators)
			}
		}
	}
}
