package protocol

import (
	"errors"
	"slices"
	"testing"

	"korvane.example/korvane/test/mutate"
)

// sampleProof builds a proof of an obligation at index 513 of cycle 7, on whose page the last of the cycles lists these exceptions.
func sampleProof(lastCycle uint64, exceptions ...Exception) *OutcomeProof {
	return samplePartProof(0, 0, lastCycle, exceptions...)
}

// samplePartProof is sampleProof for a trade of any shape. If it is shaped, it follows another of two parts, and so begins at index 514.
func samplePartProof(shape, part uint8, lastCycle uint64, exceptions ...Exception) *OutcomeProof {
	o := signedObligation(home, func(o *Obligation) { o.Shape = shape })
	answers := TreeOf([][]byte{{1}, {2}, AppendAnswer(nil, &o, Answer{Cycle: 7})})
	row := RowProof{
		Obligation: o, Part: part, InAnswers: Inclusion{Index: 2, Path: answers.Path(2)},
		Batch: BatchSummary{Answers: answers.Head(), First: 512, Passed: []uint32{0}},
	}
	if shape != 0 {
		row.Batch.Shaped = []ShapedRow{{Row: 1, Parts: 2}, {Row: 2, Parts: shape}}
	}
	batches := NewTree([]Hash{{3}, row.Batch.Leaf()})
	row.InBatches, row.Batches = Inclusion{Index: 1, Path: batches.Path(1)}, batches.Head()

	shard, shards := home.Shard(&o.Identity), make([]Hash, home.Shards)
	shards[shard] = row.Batches.Leaf()
	page := ExceptionPage{First: Position{Cycle: 7, Shard: uint16(shard), Index: 512}, Next: Position{Cycle: lastCycle + 1}, Exceptions: exceptions}
	pages := TreeOf([][]byte{(&ExceptionPage{Next: page.First}).Append(nil), page.Append(nil)})

	p := &OutcomeProof{
		Row: row, InIntake: Inclusion{Index: uint64(shard), Path: NewTree(shards).Path(shard)},
		Page: page, InOutcomes: Inclusion{Index: 1, Path: pages.Path(1)},
		Commits: []CommitProof{{Proposal: Proposal{Cycle: 7, Attempt: 1, Intake: NewTree(shards).Head().Root}}},
	}
	if lastCycle > 7 {
		p.Commits = append(p.Commits, CommitProof{Proposal: Proposal{Cycle: lastCycle, Attempt: 1}})
	}
	p.Commits[len(p.Commits)-1].Proposal.Outcomes = pages.Head()
	for i := range p.Commits {
		certify(&p.Commits[i], Commit, 0, 1, 2, 3, 4)
	}
	return p
}

func certify(p *CommitProof, verdict Verdict, signers ...uint8) {
	steps := TreeOf([][]byte{BalanceCheck{}.Append(nil), Certificate{Digest: home.ProposalDigest(&p.Proposal), Verdict: verdict}.Append(nil)})
	claim := steps.Claim(Slot{Kind: Instruction, Stream: uint16(ReserveLedger), Number: 3})
	p.Certificate = &Proof{Attestation: attest(claim, signers...), Index: 1, Path: steps.Path(1)}
}

// withSignedHead replaces a proof's certificates by paths to a first handover.
func withSignedHead(p *OutcomeProof) *OutcomeProof {
	leaves := make([]Hash, 11)
	for _, c := range p.Commits {
		leaves[c.Proposal.Cycle-1] = CommitLeaf(home.ProposalDigest(&c.Proposal))
	}
	commits := NewTree(leaves)
	for i, c := range p.Commits {
		p.Commits[i] = CommitProof{Proposal: c.Proposal, Handover: 1, Path: commits.Path(int(c.Proposal.Cycle - 1))}
	}
	p.Handovers = []Handover{signedHandover(1, Transition{Change: heir(0), Commits: commits.Head()})}
	return p
}

// outcomeSamples are each offered to a network that knows only the genesis.
func outcomeSamples() []claim[*OutcomeProof] {
	refused := errors.New("refused")
	edited := func(edit func(*OutcomeProof)) *OutcomeProof {
		p := sampleProof(7)
		edit(p)
		return p
	}
	neighbour := Exception{Offset: 0, Carried: true}
	return []claim[*OutcomeProof]{
		{"settled", sampleProof(7, neighbour), nil},
		{"cancelled in its first cycle", sampleProof(7, Exception{Offset: 1, Reason: Cancelled}), nil},
		{"settled late", sampleProof(9, neighbour, Exception{Offset: 1}), nil},
		{"rejected late, under a handover", withSignedHead(sampleProof(10, Exception{Offset: 1, Reason: Shortfall})), nil},
		{"only carried", sampleProof(7, Exception{Offset: 1, Carried: true}), refused},
		{"not due in the later cycle", sampleProof(9, neighbour), refused},
		{"another page", edited(func(p *OutcomeProof) {
			p.Page, p.InOutcomes = ExceptionPage{Next: p.Page.First}, Inclusion{Path: []Hash{Leaf(p.Page.Append(nil))}}
		}), refused},
		{"four signatures", edited(func(p *OutcomeProof) { certify(&p.Commits[0], Commit, 0, 1, 2, 3) }), refused},
		{"an abort", edited(func(p *OutcomeProof) { certify(&p.Commits[0], Abort, 0, 1, 2, 3, 4) }), refused},
		{"three signers retired", edited(func(p *OutcomeProof) { p.Handovers = handoverChain(3) }), refused},
		{"the second of three parts, rejected", samplePartProof(3, 2, 7, Exception{Offset: 3, Reason: Shortfall}, Exception{Offset: 4, Carried: true}), nil},
		{"a part that was only carried", samplePartProof(3, 3, 7, Exception{Offset: 4, Carried: true}), refused},
		{"a shaped trade as a whole", samplePartProof(3, 0, 7), refused},
		{"a part past the last", samplePartProof(3, 4, 7), refused},
		{"a part of an unshaped trade", samplePartProof(0, 1, 7), refused},
	}
}

func TestAnOutcomeProofHoldsOnlyAsItWasMade(t *testing.T) {
	t.Parallel()
	holds := func(data []byte) bool {
		parsed, err := ParseOutcomeProof(data)
		if err == nil {
			_, err = after(0).VerifyOutcome(parsed)
		}
		return err == nil
	}
	for _, s := range outcomeSamples() {
		data := s.value.Encode()
		if holds(data) != (s.want == nil) {
			t.Errorf("%s: it is %v that the proof holds", s.name, holds(data))
		}
		if s.want != nil {
			continue
		}
		for at := range data {
			changed := slices.Clone(data)
			changed[at] ^= 1
			if holds(changed) || holds(data[:at]) {
				t.Errorf("%s: it holds when it is changed or cut at byte %d", s.name, at)
			}
		}
	}
}

func TestAnAccumulatorAgreesWithATree(t *testing.T) {
	var leaves []Hash
	var stored [][]Hash
	accumulator := Accumulator(func(index uint64) []Hash { return stored[index] })
	for size := range uint64(70) {
		leaves = append(leaves, Leaf([]byte{byte(size)}))
		stored = append(stored, accumulator.Extend(size, leaves[size]))
	}
	for size := 1; size <= len(leaves); size++ {
		tree := NewTree(leaves[:size])
		if accumulator.Head(uint64(size)) != tree.Head() {
			t.Fatalf("the roots of %d leaves differ", size)
		}
		for i := range size {
			if !slices.Equal(accumulator.Prove(uint64(i), uint64(size)).Path, tree.Path(i)) {
				t.Fatalf("the paths of leaf %d of %d differ", i, size)
			}
		}
	}
}

func FuzzOutcomeProof(f *testing.F) {
	for _, s := range outcomeSamples() {
		f.Add(s.value.Encode())
	}
	for damaged := range mutate.Each(outcomeSamples()[0].value.Encode()) {
		_, _ = ParseOutcomeProof(damaged)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if p, err := ParseOutcomeProof(data); err == nil {
			_, _ = after(0).VerifyOutcome(p)
			if !slices.Equal(p.Encode(), data) {
				t.Error("a proof has two encodings")
			}
		}
	})
}
