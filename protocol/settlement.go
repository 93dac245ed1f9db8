package protocol

import (
	"crypto/sha256"
	"slices"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/base/wire"
)

// A Proposal is one attempt to settle a cycle. Its digest is what both ledgers
// lock against, and what the certificate names.
type Proposal struct {
	Epoch    uint32
	Cycle    uint64
	Attempt  uint32   // from 1
	Previous Hash     // the digest that committed the cycle before, or zero
	Intake   Hash     // the root over each shard's batches, which fixes every obligation saved for the cycle
	Outcomes TreeHead // of the pages of exceptions, which fixes what becomes of each obligation that is due
	Legs     uint64   // how many there are, on both ledgers
	Bonds    Hash     // the root of TitleNet's part
	Cash     Hash     // the root of ReserveLedger's part
}

// Root returns the root of one ledger's part. The other ledger sees only this.
func (p *Proposal) Root(ledger Group) Hash {
	if ledger == TitleNet {
		return p.Bonds
	}
	return p.Cash
}

// Append appends the proposal's encoding.
func (p *Proposal) Append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, p.Epoch), p.Cycle), p.Attempt)
	b = p.Outcomes.Append(append(append(b, p.Previous[:]...), p.Intake[:]...))
	return append(append(wire.AppendUint(b, p.Legs), p.Bonds[:]...), p.Cash[:]...)
}

// ReadProposal undoes Append.
func ReadProposal(r *wire.Reader) Proposal {
	return Proposal{
		Epoch:    r.Uint32(),
		Cycle:    r.Uint(),
		Attempt:  r.Uint32(),
		Previous: r.Hash(),
		Intake:   r.Hash(),
		Outcomes: ReadTreeHead(r),
		Legs:     r.Uint(),
		Bonds:    r.Hash(),
		Cash:     r.Hash(),
	}
}

// ProposalDigest returns the proposal's digest.
func (n *Network) ProposalDigest(p *Proposal) Hash { return n.digest(labelProposal, p.Append(nil)) }

// A Part is what concerns one ledger in a proposal. Both lists are sorted by account.
type Part struct {
	// Salt keeps members and the other ledger, who all see the root, from confirming a guess at the legs.
	Salt Salt
	Legs []Leg
	// Cover asks the ledger to lock up to these amounts, as far as there is any,
	// whether or not the legs fit. The next attempt then cannot fail.
	Cover []Leg
	// Staged, unless it is zero, is the root of the part in the ledger's last [Stage]. Legs is then only what must be added to the staged legs.
	Staged Hash
}

// SecretOf returns the hash of the signatures on a cut. The council's log agrees on those, and only authorities ever see them.
func SecretOf(cut Attestation) Hash {
	return sha256.Sum256(wire.AppendList(nil, cut.Shares, SignatureShare.Append))
}

// PartSalt returns the salt of one ledger's part of a cycle, given the secret of the latest cut.
func (n *Network) PartSalt(secret Hash, cycle uint64, ledger Group) Salt {
	return SaltOf(n.digest(labelSalt, append(wire.AppendUint(secret[:], cycle), byte(ledger))))
}

// Append appends the part's encoding.
func (p Part) Append(b []byte) []byte {
	return append(AppendLegs(AppendLegs(append(b, p.Salt[:]...), p.Legs), p.Cover), p.tail()...)
}

// tail is empty unless the part builds on a stage, which none does in version 1.
func (p Part) tail() []byte {
	if p.Staged == (Hash{}) {
		return nil
	}
	return p.Staged[:]
}

// readPart undoes Append, for a part that ends its item.
func readPart(r *wire.Reader) Part {
	p := Part{
		Salt:  readSalt(r),
		Legs:  ReadLegs(r),
		Cover: ReadLegs(r),
	}
	if r.Len() > 0 {
		p.Staged = r.Hash()
		r.Require(p.Staged != Hash{})
	}
	return p
}

// Root returns the hash that stands for the part in its proposal.
func (p Part) Root() Hash { return p.Encode().Root() }

// Encode returns the part's encoding.
func (p Part) Encode() EncodedPart {
	return parallel.Concat(slices.Concat([][]byte{p.Salt[:]}, piecesOf(p.Legs), piecesOf(p.Cover), [][]byte{p.tail()}))
}

// An EncodedPart spares encoding millions of legs twice, for the root and for the lock.
type EncodedPart []byte

// Root is [Part.Root].
func (e EncodedPart) Root() Hash { return Leaf(e) }

// Lock returns the encoding of the step that locks this part of a proposal.
func (e EncodedPart) Lock(p *Proposal) []byte { return slices.Concat(p.Append([]byte{tagLock}), e) }

// Stage returns the encoding of the step that stages this part.
func (e EncodedPart) Stage() []byte { return slices.Concat([]byte{tagStage}, e) }

// A Verdict is the council's decision on a digest.
type Verdict uint8

// Commit applies a proposal's legs or draws a reservation. Abort only unlocks.
const (
	Commit Verdict = iota + 1
	Abort
)

// String returns "commit", "abort", or nothing while there is no verdict.
func (v Verdict) String() string {
	return map[Verdict]string{Commit: "commit", Abort: "abort"}[v]
}

// A Step is an item of an instruction: a Stage, a Lock, a Reserve, a Split, a Certificate, a BalanceCheck, an Amendment or an
// Inquiry. The five signatures on the instruction are the authorities' approval of each.
type Step interface {
	// Append appends the step's encoding, which starts with its tag.
	Append(b []byte) []byte
}

// The first byte of each item of an instruction or a receipt.
const (
	tagLock = iota + 1
	tagReserve
	tagCertificate
	tagResult
	tagBalances
	tagBalanceCheck
	tagAmendment
	tagInquiry
	tagStage
	tagSplit
)

// Lock asks a ledger to lock its part of a proposal.
type Lock struct {
	Proposal Proposal
	Part     Part
}

// Append implements Step.
func (l Lock) Append(b []byte) []byte { return l.Part.Append(l.Proposal.Append(append(b, tagLock))) }

// PartIn returns the part as it is encoded in the item from which the lock was read.
func (l Lock) PartIn(item []byte) EncodedPart { return item[len(l.Proposal.Append([]byte{tagLock})):] }

// Stage sends a ledger the legs of a draft ahead of the cut-off, so that the lock need bring only a difference. It locks nothing, and has
// no cover and no result. Each part names the one that it builds on, so a proposal's root fixes all its legs, however they travelled.
type Stage struct{ Part Part }

// Append implements Step.
func (s Stage) Append(b []byte) []byte { return s.Part.Append(append(b, tagStage)) }

// Reserve asks a ledger to lock a reservation.
type Reserve struct{ Request Request }

// Append implements Step.
func (s Reserve) Append(b []byte) []byte { return s.Request.Append(append(b, tagReserve)) }

// Split makes a part of a reservation into a reservation of its own, whose digest is the [Network.ReservationDigest] of the
// beneficiary's request. It unlocks nothing and has no result. The next step is the part's certificate.
type Split struct {
	Reservation Hash
	Request     Request
}

// Append implements Step.
func (s Split) Append(b []byte) []byte {
	return s.Request.Append(append(append(b, tagSplit), s.Reservation[:]...))
}

// A Certificate is the one verdict on a digest. Both ledgers get the same one.
type Certificate struct {
	Digest  Hash
	Verdict Verdict
}

// Append implements Step.
func (c Certificate) Append(b []byte) []byte {
	return append(append(append(b, tagCertificate), c.Digest[:]...), byte(c.Verdict))
}

// BalanceCheck tells a ledger that a cycle is about to close. It is sent for the sake of the balances in the receipt.
type BalanceCheck struct{}

// Append implements Step.
func (BalanceCheck) Append(b []byte) []byte { return append(b, tagBalanceCheck) }

// ReadStep undoes the Append of any step.
func ReadStep(r *wire.Reader) Step {
	switch r.Byte() {
	case tagLock:
		return Lock{
			Proposal: ReadProposal(r),
			Part:     readPart(r),
		}
	case tagStage:
		s := Stage{Part: readPart(r)}
		r.Require(len(s.Part.Cover) == 0)
		return s
	case tagReserve:
		return Reserve{Request: ReadRequest(r)}
	case tagSplit:
		return Split{
			Reservation: r.Hash(),
			Request:     ReadRequest(r),
		}
	case tagCertificate:
		c := Certificate{
			Digest:  r.Hash(),
			Verdict: Verdict(r.Byte()),
		}
		r.Require(c.Verdict == Commit || c.Verdict == Abort)
		return c
	case tagBalanceCheck:
		return BalanceCheck{}
	case tagAmendment:
		return readAmendment(r)
	case tagInquiry:
		return readInquiry(r)
	}
	r.Require(false)
	return nil
}

// VerifyCertificate checks that five authorities issued the certificate, by the rule of VerifyCurrent.
func (n *Network) VerifyCertificate(c Certificate, p *Proof) error {
	if p.Claim.Kind != Instruction {
		return ErrWrongClaim
	}
	return n.verifyItem(c.Append(nil), p)
}
