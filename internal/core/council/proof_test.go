package council_test

import (
	"bytes"
	"errors"
	"testing"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// commitProof proves a cycle's commit as an authority would at this moment.
func commitProof(w *story.World, cycle uint64) protocol.CommitProof {
	attempts := w.Council.Cycle(cycle).Attempts
	committed := attempts[len(attempts)-1]
	if epoch, commits, covered := w.Net.HandoverCovering(cycle); covered {
		path := outcome.CommitsIn(w.CouncilRecords).Prove(cycle-1, commits.Size).Path
		return protocol.CommitProof{Proposal: committed.Proposal, Handover: epoch, Path: path}
	}
	return certified(w, w.Net.Epoch(), committed.Proposal)
}

// certified has the first five authorities of an epoch sign a commit certificate.
func certified(w *story.World, epoch uint32, p protocol.Proposal) protocol.CommitProof {
	instruction := cast.Instruction(protocol.ReserveLedger, 1, protocol.Certificate{Digest: w.Net.ProposalDigest(&p), Verdict: protocol.Commit})
	return protocol.CommitProof{Proposal: p, Certificate: &protocol.Proof{Attestation: w.AttestIn(epoch, instruction.Claim, 0, 1, 2, 3, 4)}}
}

// proofIn puts together the proof of what a cycle did with an obligation, whether or not it ended there.
func proofIn(t *testing.T, w *story.World, o protocol.Obligation, cycle uint64) *protocol.OutcomeProof {
	t.Helper()
	return partProofIn(t, w, o, 0, cycle)
}

// partProofIn is proofIn for the part of a trade with this index.
func partProofIn(t *testing.T, w *story.World, o protocol.Obligation, index int, cycle uint64) *protocol.OutcomeProof {
	t.Helper()
	shard := w.Shards[w.Net.Shard(&o.Identity)]
	first, _ := shard.Find(&o.Identity)
	ref := intake.PartRef(first, index)
	row, found := intake.FindRow(w.Records[shard], ref)
	proof, ok := outcome.ProveIn(w.CouncilRecords, ref, cycle)
	if !found || !ok {
		t.Fatalf("there is no proof of %s in cycle %d", o.TradeID, cycle)
	}
	blob, _ := w.Blob(row.Batch)
	var err error
	if proof.Row, err = row.Prove(w.Net, blob); err != nil {
		t.Fatal(err)
	}
	proof.Commits = []protocol.CommitProof{commitProof(w, ref.Cycle)}
	if cycle > ref.Cycle {
		proof.Commits = append(proof.Commits, commitProof(w, cycle))
	}
	parsed, err := protocol.ParseOutcomeProof(proof.Encode())
	if err != nil {
		t.Fatal(err)
	}
	return parsed
}

func replaceSeats(w *story.World, seats ...protocol.NodeID) {
	for _, seat := range seats {
		w.Enact(w.Successor(seat))
		w.Run()
		w.HandOver()
	}
}

func TestEveryOutcomeHasAProofAndNoOtherHas(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.Shards, g.CarryCycles = 3, 2 })
	w.Deposit("ada", cash, 1_000_000)
	w.Deposit("bob", "GILT", 1_000_000)
	var trades []protocol.Obligation
	for cycle := range 3 {
		for range 5 {
			settles, late, never := w.NewTrade("ada", "bob", "GILT", 1, 10), w.NewTrade("cyd", "bob", "GILT", 1, 10), w.NewTrade("ada", "dee", "BUND", 777, 10)
			cancelled, stale := w.NewTrade("ada", "bob", "GILT", 2, 20), w.NewTrade("ada", "bob", "GILT", 1, 10)
			cancelled.Cancel = true
			stale.TradeDate = 2020_01_01
			// Retries and refusals lie between the rows that are saved, and some batches save nothing.
			byShard := make([][]protocol.Obligation, w.Net.Shards)
			for _, o := range []protocol.Obligation{w.Obligation(stale), settles, settles, w.Obligation(cancelled), late, settles, never} {
				byShard[w.Net.Shard(&o.Identity)] = append(byShard[w.Net.Shard(&o.Identity)], o)
			}
			for _, rows := range byShard {
				if len(rows) > 0 {
					w.Submit(rows...)
				}
			}
			w.Submit(settles)
			trades = append(trades, settles, late, never, cancelled)
		}
		if cycle == 2 {
			w.Deposit("cyd", cash, 1000)
		}
		w.Settle()
	}
	w.Settle()
	w.Settle()

	seen := map[outcome.Status]bool{}
	for _, o := range trades {
		status := w.Status(o)
		ref, _ := w.Shards[w.Net.Shard(&o.Identity)].Find(&o.Identity)
		seen[outcome.Status{State: status.State, Reason: status.Reason, Cycle: min(status.Cycle-ref.Cycle, 1)}] = true
		for cycle := ref.Cycle; cycle <= w.Council.Settled(); cycle++ {
			proof := proofIn(t, w, o, cycle)
			got, err := w.Net.VerifyOutcome(proof)
			want := protocol.ProvenOutcome{
				Identity: o.Identity, Terms: o.Terms, Cycle: status.Cycle, Digest: got.Digest, Reason: status.Reason,
			}
			if (err == nil) != (cycle == status.Cycle) || err == nil && got != want {
				t.Fatalf("%s is %+v, and its proof for cycle %d gives %+v, %v", o.TradeID, status, cycle, got, err)
			}
			for _, name := range []string{"ada", "bob", "cyd", "dee", "GILT", "BUND"} {
				if name != o.Buyer && name != o.Seller && name != o.ISIN && bytes.Contains(proof.Encode(), wire.AppendBytes(nil, name)) {
					t.Errorf("the proof of %s names %s", o.TradeID, name)
				}
			}
		}
	}
	story.Want(t, "the kinds of outcome", len(seen), 4)
}

func TestATreeListsAFailureInItsFirstCycleAndInItsLast(t *testing.T) {
	for version, want := range map[int][]int{3: {1, 1, 1, 1}, 4: {1, 0, 0, 1}} {
		w := story.New(t, func(g *protocol.Genesis) { g.Version, g.CarryCycles = version, 3 })
		fails := w.Trade("ada", "bob", "GILT", 1, 10)
		var listed []int
		for cycle := range uint64(4) {
			w.Settle()
			proof := proofIn(t, w, fails, cycle+1)
			listed = append(listed, len(proof.Page.Exceptions))
			if got, err := w.Net.VerifyOutcome(proof); (err == nil) != (cycle == 3) || err == nil && got.Reason != protocol.Shortfall {
				t.Errorf("in version %d, the proof of cycle %d gives %+v, %v", version, cycle+1, got, err)
			}
		}
		story.Want(t, "the exceptions that each cycle lists", listed, want)
	}
}

// A hash of the amount would give it away too, since there are few amounts to try.
func TestAProofDoesNotDependOnTheShortfallAmount(t *testing.T) {
	proofWith := func(balance uint64) []byte {
		w := story.New(t, func(g *protocol.Genesis) { g.CarryCycles = 0 })
		w.Deposit("ada", cash, balance)
		w.Deposit("eve", "GILT", 100)
		o := w.Trade("ada", "eve", "GILT", 100, 1_000_000)
		w.CheckBalances()
		w.Run()
		w.Settle()
		story.Want(t, "lacked", w.Status(o).ShortfallAmount.Amount, int64(1_000_000-balance))
		return proofIn(t, w, o, 1).Encode()
	}
	if !bytes.Equal(proofWith(123_456), proofWith(7)) {
		t.Error("the seller's proof differs with the buyer's balance")
	}
}

// Three retired keys and the two Byzantine authorities of the fault budget make a quorum of the first roster.
func TestRetiredKeysCannotForgeAnOutcome(t *testing.T) {
	w := story.New(t)
	w.Deposit("ada", cash, 100)
	w.Deposit("bob", "GILT", 10)
	o := w.Trade("ada", "bob", "GILT", 10, 100)
	w.Settle()
	kept := proofIn(t, w, o, 1)
	replaceSeats(w, 0)
	renewed := proofIn(t, w, o, 1)
	replaceSeats(w, 1, 2, 3, 4, 5, 6)

	if _, err := w.Net.VerifyOutcome(kept); !errors.Is(err, protocol.ErrRetiredSigners) {
		t.Errorf("a proof that rests on retired keys alone gives %v", err)
	}
	if _, err := w.Net.VerifyOutcome(renewed); err != nil || !renewed.Permanent() {
		t.Errorf("a proof that was renewed after the first handover gives %v", err)
	}

	for _, cycle := range []uint64{1, 999_999} {
		forged := cast.ForgeOutcome(w.Net, w.NewTrade("ada", "bob", "GILT", 1, 1e15), cycle)
		proposal := forged.Commits[0].Proposal
		forged.Commits[0] = certified(w, 0, proposal)
		if _, err := cast.New().Net.VerifyOutcome(forged); err != nil {
			t.Fatalf("the forgery does not even fool a reader who has heard of no handover: %v", err)
		}
		if _, err := w.Net.VerifyOutcome(forged); !errors.Is(err, protocol.ErrRetiredSigners) {
			t.Errorf("a forged certificate of cycle %d gives %v", cycle, err)
		}
		forged.Commits[0] = protocol.CommitProof{Proposal: proposal, Handover: 1, Path: renewed.Commits[0].Path}
		if _, err := w.Net.VerifyOutcome(forged); !errors.Is(err, protocol.ErrBadPath) {
			t.Errorf("a forged path of cycle %d gives %v", cycle, err)
		}
	}

	// They sign the first handover again, with the same change of keys and their own accumulator.
	forged := cast.ForgeOutcome(w.Net, w.NewTrade("ada", "bob", "GILT", 1, 1e15), 1)
	forged.Commits[0].Handover = 1
	handovers := w.Net.HandoversAfter(0)
	handovers[0].Commits = protocol.TreeHead{Size: 1, Root: protocol.CommitLeaf(w.Net.ProposalDigest(&forged.Commits[0].Proposal))}
	handovers[0].Attestation = w.AttestIn(0, handovers[0].Claim(1))
	forged.Handovers = handovers[:1]
	if _, err := w.Net.VerifyOutcome(forged); err == nil {
		t.Error("a forged first handover replaces the known one")
	}
	reader := cast.New().Net
	if reader.Learn(handovers...) == nil || reader.Epoch() != 1 {
		t.Errorf("a reader follows the true handovers to epoch %d after a forged one", reader.Epoch())
	}
}

// The operators' approvals do not say when a motion was enacted, or whether. Only the council does.
func TestRetiredKeysCannotSealAnAmendment(t *testing.T) {
	w := story.New(t)
	replaceSeats(w, 0, 1, 2)
	w.Enact(protocol.Halt{})

	reader := w.Net
	for _, a := range w.Council.Network().Amendments() {
		path := w.Council.Network().AmendmentPath(uint64(reader.ConfigVersion), reader.Roster().Amendments().Size)
		moved := a
		moved.Cycle++
		if _, err := reader.AmendSealed(moved, w.AttestIn(0, moved.Claim(), 0, 1, 2, 3, 4), path); err == nil {
			t.Errorf("retired keys have moved amendment %d to another cycle", a.ConfigVersion)
		}
		// The true seal was made by the roster of its day.
		var err error
		if reader, err = reader.AmendSealed(a, w.AttestIn(a.ConfigVersion-1, a.Claim(), 0, 1, 2, 3, 4), path); err != nil {
			t.Fatalf("amendment %d is refused: %v", a.ConfigVersion, err)
		}
	}
}
