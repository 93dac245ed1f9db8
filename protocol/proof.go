package protocol

import (
	"errors"
	"fmt"
	"slices"

	"korvane.example/korvane/internal/base/wire"
)

// A BatchSummary stands for one batch in the tree of a shard's batches of a cycle. With the tree of the
// batch's answers, which intake builds anyway, it commits to the position of each obligation that the batch saved.
type BatchSummary struct {
	Answers TreeHead
	// First is the index that the first obligation saved by the batch got. The others follow in order.
	First uint32
	// Passed lists in order the rows that saved no obligation, such as retries.
	Passed []uint32
	// Shaped lists in order the rows that saved several obligations.
	Shaped []ShapedRow
}

// A ShapedRow is a row of a batch that saved a shaped trade, whose parts have consecutive positions.
type ShapedRow struct {
	Row   uint32
	Parts uint8
}

// Append appends the row's encoding.
func (s ShapedRow) Append(b []byte) []byte { return append(wire.AppendUint(b, s.Row), s.Parts) }

// ReadShapedRow undoes Append.
func ReadShapedRow(r *wire.Reader) ShapedRow {
	return ShapedRow{
		Row:   r.Uint32(),
		Parts: r.Byte(),
	}
}

func (s *BatchSummary) append(b []byte) []byte {
	b = wire.AppendUint(s.Answers.Append(b), s.First)
	b = wire.AppendList(b, s.Passed, func(row uint32, b []byte) []byte { return wire.AppendUint(b, row) })
	return wire.AppendList(b, s.Shaped, ShapedRow.Append)
}

// Leaf returns the hash that stands for the batch.
func (s *BatchSummary) Leaf() Hash { return Leaf(s.append(nil)) }

// A RowProof shows where a shard saved an obligation. It leads to the head of the shard's batches of a cycle.
type RowProof struct {
	// Obligation is the row that saved it. That is its cancellation, if the cancellation arrived first.
	Obligation Obligation
	// EarlierSide is set if that row is a side. It is the other party's, as that party signed it.
	EarlierSide Obligation
	// Part says which of a shaped trade's obligations is meant, from 1. It is 0 for an unshaped trade.
	Part      uint8
	InAnswers Inclusion
	Batch     BatchSummary
	InBatches Inclusion
	Batches   TreeHead
}

// Append appends the proof's encoding.
func (p *RowProof) Append(b []byte) []byte {
	b = p.Batches.Append(p.InBatches.append(p.Batch.append(p.InAnswers.append(append(p.Obligation.Append(b), p.Part)))))
	if p.Obligation.OneSided() {
		b = p.EarlierSide.Append(b)
	}
	return b
}

func (p *RowProof) match() Match {
	if !p.Obligation.OneSided() {
		return Match{}
	}
	return p.Obligation.MatchWith(&p.EarlierSide)
}

// Trade returns the identity and the terms of the trade that the row saved.
func (p *RowProof) Trade() Obligation { return p.Obligation.Trade(p.match()) }

// ReadRowProof undoes Append.
func ReadRowProof(r *wire.Reader) RowProof {
	p := RowProof{
		Obligation: ReadObligation(r),
		Part:       r.Byte(),
		InAnswers:  readInclusion(r),
		Batch: BatchSummary{
			Answers: ReadTreeHead(r),
			First:   r.Uint32(),
			Passed:  wire.List(r, 1, (*wire.Reader).Uint32),
			Shaped:  wire.List(r, 2, ReadShapedRow),
		},
		InBatches: readInclusion(r),
		Batches:   ReadTreeHead(r),
	}
	if p.Obligation.OneSided() {
		p.EarlierSide = ReadObligation(r)
	}
	return p
}

// Locate checks the proof's paths for an obligation whose first cycle is given, and returns its position.
// That position is true only if a committed proposal of the cycle includes p.Batches.
func (n *Network) Locate(p *RowProof, cycle uint64) (Position, error) {
	if p.Obligation.OneSided() && !p.Obligation.Matches(&p.EarlierSide) {
		return Position{}, errors.New("the two sides do not match")
	}
	acknowledgement := Leaf(AppendAnswer(nil, &p.Obligation, Answer{Cycle: cycle, Match: p.match()}))
	if !p.Batch.Answers.includes(acknowledgement, p.InAnswers) || !p.Batches.includes(p.Batch.Leaf(), p.InBatches) {
		return Position{}, errors.New("the obligation is not in the shard's batches")
	}
	row := uint32(p.InAnswers.Index)
	passedBefore, passed := slices.BinarySearch(p.Batch.Passed, row)
	if passed {
		return Position{}, errors.New("the row is a retry, and not the one that saved the obligation")
	}
	if trade := p.Trade(); !trade.validShape() || !trade.HasPart(int(p.Part)) {
		return Position{}, errors.New("the trade has no such part")
	}
	index := p.Batch.First + row - uint32(passedBefore) + uint32(p.partIndex())
	for _, shaped := range p.Batch.Shaped {
		if shaped.Row < row {
			index += uint32(shaped.Parts) - 1
		}
	}
	return Position{Cycle: cycle, Shard: uint16(n.Shard(&p.Obligation.Identity)), Index: index}, nil
}

func (p *RowProof) partIndex() int { return PartOf{Part: p.Part}.Index() }

// CommitLeaf returns the hash that stands for a committed proposal in a handover's accumulator.
func CommitLeaf(digest Hash) Hash { return Leaf(digest[:]) }

// A CommitProof shows that a proposal was committed, in one of two ways. A path to a handover's
// accumulator stays valid for good. Until there is such a handover the proof is the commit
// certificate, which is valid for as long as three of its signers hold their seats.
type CommitProof struct {
	Proposal Proposal
	// Handover is the epoch of the handover to whose accumulator Path leads. It is zero if there is a Certificate instead.
	Handover    uint32
	Path        []Hash
	Certificate *Proof
}

// Permanent reports whether the proof stays valid however many keys are retired.
func (p *CommitProof) Permanent() bool { return p.Handover > 0 }

// Append appends the proof's encoding.
func (p CommitProof) Append(b []byte) []byte {
	b = wire.AppendUint(p.Proposal.Append(b), p.Handover)
	if p.Permanent() {
		return AppendHashes(b, p.Path)
	}
	return AppendHashes(wire.AppendUint(p.Certificate.Attestation.Append(b), p.Certificate.Index), p.Certificate.Path)
}

// ReadCommitProof undoes Append.
func ReadCommitProof(r *wire.Reader) CommitProof {
	p := CommitProof{
		Proposal: ReadProposal(r),
		Handover: r.Uint32(),
	}
	if p.Permanent() {
		p.Path = ReadHashes(r)
	} else {
		p.Certificate = &Proof{
			Attestation: ReadAttestation(r),
			Index:       r.Uint32(),
			Path:        ReadHashes(r),
		}
	}
	return p
}

// VerifyCommit checks that the proposal was committed. No key that the network knows to be retired can make it pass.
func (n *Network) VerifyCommit(p *CommitProof) error {
	digest := n.ProposalDigest(&p.Proposal)
	if !p.Permanent() {
		return n.VerifyCertificate(Certificate{Digest: digest, Verdict: Commit}, p.Certificate)
	}
	roster, known := n.RosterOf(p.Handover)
	if !known {
		return ErrUnknownEpoch
	}
	if !roster.handover.Commits.includes(CommitLeaf(digest), Inclusion{Index: p.Proposal.Cycle - 1, Path: p.Path}) {
		return ErrBadPath
	}
	return nil
}

// HandoverCovering returns the first known handover whose accumulator includes a cycle's commit.
func (n *Network) HandoverCovering(cycle uint64) (epoch uint32, commits TreeHead, found bool) {
	for _, r := range *n.rosters.known.Load() {
		if cycle > 0 && r.handover.Commits.Size >= cycle {
			return r.Epoch, r.handover.Commits, true
		}
	}
	return 0, TreeHead{}, false
}

// An OutcomeProof shows how one obligation ended, by Merkle paths to committed proposals. Of other members' business it
// has hashes, counts, and one page of exceptions, which names no member, asset, amount or trade id.
type OutcomeProof struct {
	Row RowProof
	// InIntake leads from the shard's batches to the Intake of the first commit.
	InIntake Inclusion
	// Page covers the obligation's position, and InOutcomes leads from it to the Outcomes of the last commit.
	Page       ExceptionPage
	InOutcomes Inclusion
	// Commits has the commit of the obligation's first cycle, and then that of the cycle in which it ended, if that is a later one.
	Commits []CommitProof
	// Handovers lead from the genesis to the rosters and accumulators that the commits need.
	Handovers []Handover
}

// A ProvenOutcome is what an OutcomeProof shows.
type ProvenOutcome struct {
	// Identity is the trade's, but that the parties change places in the close of a repo.
	Identity
	// Terms are those of the one obligation that is proved. If PartOf is set, that is only a part of the trade.
	Terms
	PartOf
	// Cycle is the one that settled or rejected the obligation, and Digest is that of its committed proposal.
	Cycle  uint64
	Digest Hash
	// Reason is why the obligation was rejected, or OK if it settled.
	Reason Reason
}

// Permanent reports whether the proof stays valid however many keys are retired.
func (p *OutcomeProof) Permanent() bool {
	return !slices.ContainsFunc(p.Commits, func(c CommitProof) bool { return !c.Permanent() })
}

const outcomeProofFormat = "korvane outcome proof 1\n"

// Encode returns the proof as it is kept in a file.
func (p *OutcomeProof) Encode() []byte {
	b := p.InIntake.append(p.Row.Append([]byte(outcomeProofFormat)))
	b = p.InOutcomes.append(p.Page.Append(b))
	b = wire.AppendList(b, p.Commits, CommitProof.Append)
	return wire.AppendList(b, p.Handovers, Handover.Append)
}

// ParseOutcomeProof undoes Encode. It verifies nothing.
func ParseOutcomeProof(data []byte) (*OutcomeProof, error) {
	r := wire.NewReader(data)
	if string(r.Take(len(outcomeProofFormat))) != outcomeProofFormat {
		return nil, fmt.Errorf("it does not begin with %q, which is the format that this program reads", outcomeProofFormat)
	}
	p := &OutcomeProof{
		Row:        ReadRowProof(r),
		InIntake:   readInclusion(r),
		Page:       readExceptionPage(r),
		InOutcomes: readInclusion(r),
	}
	for range r.UpTo(2) {
		p.Commits = append(p.Commits, ReadCommitProof(r))
	}
	r.Require(len(p.Commits) > 0)
	p.Handovers = ReadHandovers(r)
	return p, r.Done()
}

// VerifyOutcome checks a proof, and returns what it shows. The network learns the handovers in it.
// If the error is ErrRetiredSigners, the proof may be true, and is to be renewed.
func (n *Network) VerifyOutcome(p *OutcomeProof) (ProvenOutcome, error) {
	if err := n.Learn(p.Handovers...); err != nil {
		return ProvenOutcome{}, err
	}
	outcome, err := n.followPaths(p)
	if err != nil {
		return ProvenOutcome{}, err
	}
	for i := range p.Commits {
		if err := n.VerifyCommit(&p.Commits[i]); err != nil {
			return ProvenOutcome{}, fmt.Errorf("the commit of cycle %d: %w", p.Commits[i].Proposal.Cycle, err)
		}
	}
	return outcome, nil
}

// followPaths returns the outcome that the proof's proposals give to its obligation.
func (n *Network) followPaths(p *OutcomeProof) (ProvenOutcome, error) {
	if len(p.Commits) != 1 && (len(p.Commits) != 2 || p.Commits[0].Proposal.Cycle >= p.Commits[1].Proposal.Cycle) {
		return ProvenOutcome{}, errors.New("it must have the commit of one cycle, or of two in order")
	}
	first, last := &p.Commits[0].Proposal, &p.Commits[len(p.Commits)-1].Proposal
	position, err := n.Locate(&p.Row, first.Cycle)
	if err != nil {
		return ProvenOutcome{}, err
	}
	intake := TreeHead{Size: uint64(n.Shards), Root: first.Intake}
	if p.InIntake.Index != uint64(position.Shard) || !intake.includes(p.Row.Batches.Leaf(), p.InIntake) {
		return ProvenOutcome{}, errors.New("the obligation is not in the intake of its first cycle")
	}
	if !p.Page.covers(position) || !last.Outcomes.includes(Leaf(p.Page.Append(nil)), p.InOutcomes) {
		return ProvenOutcome{}, errors.New("the page is not the one that the proposal has for the obligation")
	}
	// An obligation that is no exception settles in its first cycle. In a later cycle it is not due at all.
	exception, listed := p.Page.find(position)
	if exception.Carried || !listed && last.Cycle != first.Cycle {
		return ProvenOutcome{}, fmt.Errorf("the obligation did not end in cycle %d", last.Cycle)
	}
	o, part := p.Row.Trade(), p.Row.partIndex()
	return ProvenOutcome{
		Identity: o.ForLeg(o.LegOf(part)), Terms: o.Parts()[part], PartOf: o.PartOf(part),
		Cycle: last.Cycle, Digest: n.ProposalDigest(last), Reason: exception.Reason,
	}, nil
}
