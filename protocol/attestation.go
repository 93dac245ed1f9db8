package protocol

import (
	"errors"
	"fmt"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol/edsig"
)

// A Kind says what a Claim means.
type Kind uint8

const (
	// Answers lists the council's answers to one batch. Stream is the shard.
	Answers Kind = iota + 1
	// Instruction lists Steps for a ledger. Stream is the ledger.
	Instruction
	// Receipt is a ledger's reply to the instruction with the same number. Stream is the ledger, which signs the claim.
	Receipt
	// BatchStored says that the signer has checked and synced a batch. Stream is the shard, Root the SHA-256 of the batch, and Number the cycle
	// that was open when it was made. A shard ignores the claim once the later cycles that are cut add up to a minute or more.
	BatchStored
	// EntryStored says that the signer has synced an entry too long for the log. Stream is the group, which signs the claim. Number and Count are
	// the entry's number and stream, and Root is the SHA-256 of its manifest.
	EntryStored
	// Cut says that, by the signer's clock, cycle Number is due to have closed. Root has 16 zero bytes, the vote round, and how often the schedule
	// has been changed or repaired. Each of those numbers has 8 bytes, big-endian.
	Cut
	// Deadline says that the signer has waited long enough for the receipts of proposal Root.
	Deadline
	// BalanceCheckDue says that, by the signer's clock, cycle Number is about to close. Root is as for a Cut.
	BalanceCheckDue
	// Moved marks an entry of the council's log that holds an operator's Ballot, whose leaf is Root. No node signs it.
	Moved
	// Enacted says that the amendment with the leaf Root made configuration version Number.
	Enacted
	// NewRoster lists the one Transition with which epoch Number begins.
	NewRoster
	// SignedHead says that Root is the hash of the first Number audit records of a state machine's history. Stream is the group, which signs the
	// claim. The kind also serves closing states, counterfoils, and the heads that groups keep for each other. In such a head Number is a height,
	// and Root is the SHA-256 of "korvane/1/kept-head" and a Mark.
	SignedHead
	// Renewal says that vote round Number is to begin, so that earlier votes for a Cut, a BalanceCheckDue or a RetentionCutoff expire.
	Renewal
	// RetentionCutoff says that every obligation with a trade date before Number has its outcome or a distant last day, and may be forgotten. Root
	// is as for a Cut.
	RetentionCutoff
	// ClockReadings says when the replica Stream, by its number among all 15 nodes, applied its ledger's blocks from Number on. Root is the leaf
	// of the readings. Only that replica signs it.
	ClockReadings
	// Mandates marks an entry of the council's log that holds members' mandates. No node signs it.
	Mandates
	// ClosingBalances lists the one Closing of a ledger's version Number. Stream is the ledger, which signs the claim.
	ClosingBalances
	// Draft says that, by the signer's clock, a step of a cycle's drafts has come. Number is 16 times the open cycle, plus the step. An even step
	// calls for a draft, and an odd step says that it is fitted. Root is as for a Cut.
	Draft

	// Recovering with Stream 0 marks an entry of a ledger's log, whose leaf is Root, and no node signs it. Number is then 0 for a Replay, 1 for a
	// Decree, 2 for the offer of a Handover, and 3 for a Notice. With a ledger as Stream, the claim is that ledger's countersignature of the
	// council's handover to epoch Number, and has the Root of the handover's claim.
	Recovering

	// Away says that, by the signer's measure, the service was away for some of cycle Number. Root is as for a Cut.
	Away
	// MadeUp says that, by the signer's measure, members have had the time to fund for which proposal Root of cycle Number was aborted.
	MadeUp
	// Queued says how many of the venues' trades cycle Number left waiting for room under their mandates. Root has that count, a bit for each
	// venue that has queued its whole portion, and 16 zero bytes. The first venue has the lowest bit, and each number has 8 bytes, big-endian.
	Queued
	// Served says that, by the signer's measure, the service has been there for some time since cycle Number opened. Root has that time in
	// milliseconds, as 8 bytes, big-endian, and then 24 zero bytes.
	Served
	// LeftOpen says how many dated obligations cycle Number left open. Root is the SHA-256 of the entry's one item, which has the counts.
	LeftOpen
	// GatewaySeals marks an entry of the council's log that holds gateways' seals. No node signs it.
	GatewaySeals
	// Mend says that the signer has fitted the open cycle's drafts so far, and calls for a mend. Number is 64 times the open cycle, plus its
	// drafts and mends so far. Root is as for a Cut.
	Mend
	kindLimit
)

var kindNames = [kindLimit]string{"", "answers", "instruction", "receipt", "batch", "entry", "cut", "deadline", "eve", "ballot", "amendment", "roster", "anchor", "renewal", "horizon", "readings", "mandates", "closing", "draft", "recovering", "away", "made-up", "queued", "served", "left-open", "gateway-seals", "mend"}

// String names the kind.
func (k Kind) String() string {
	if k == 0 || k >= kindLimit {
		return fmt.Sprintf("kind(%d)", uint8(k))
	}
	return kindNames[k]
}

// Lists reports whether claims of this kind name a list of items. Those are numbered from 1 in each
// stream, and an honest node signs at most one for each number.
func (k Kind) Lists() bool {
	return k == Answers || k == Instruction || k == Receipt || k == NewRoster || k == ClosingBalances
}

// IsVote reports whether the council's log orders a claim of this kind as soon as five authorities have signed it.
func (k Kind) IsVote() bool {
	return slices.Contains([]Kind{Cut, Deadline, BalanceCheckDue, Draft, Mend, RetentionCutoff, Renewal, Enacted, Away, MadeUp, Queued, Served}, k)
}

// MarksRows reports whether a claim of this kind only routes an entry of the council's log, whose items members or venues have signed.
func (k Kind) MarksRows() bool { return k == Mandates || k == GatewaySeals }

// OfShard reports whether the stream of such a claim is a shard.
func (k Kind) OfShard() bool { return k == Answers || k == BatchStored }

// A Slot is a place in a numbered stream of claims.
type Slot struct {
	Kind   Kind
	Stream uint16
	Number uint64
}

// String describes the slot for a log line.
func (s Slot) String() string { return fmt.Sprintf("%s %d/%d", s.Kind, s.Stream, s.Number) }

// Append appends the slot's encoding.
func (s Slot) Append(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(append(b, byte(s.Kind)), s.Stream), s.Number)
}

// ReadSlot undoes Append. It accepts only slots that some group can speak for.
func ReadSlot(r *wire.Reader) Slot {
	s := Slot{
		Kind:   Kind(r.Byte()),
		Stream: uint16(r.UpTo(MaxShards - 1)),
		Number: r.Uint(),
	}
	r.Require(s.valid())
	return s
}

func (s Slot) valid() bool {
	switch s.Kind {
	case Answers, BatchStored:
		return s.Stream < MaxShards
	case Instruction, Receipt, ClosingBalances:
		return s.Stream == uint16(TitleNet) || s.Stream == uint16(ReserveLedger)
	case Recovering:
		return s.Stream <= uint16(ReserveLedger)
	case ClockReadings:
		return s.Stream < Nodes && NodeID(s.Stream).Group().IsLedger()
	case EntryStored, SignedHead:
		return int(s.Stream) < len(Groups)
	}
	return s.Kind != 0 && s.Kind < kindLimit && s.Stream == 0
}

// Speaker returns the group whose signatures count for this slot.
func (s Slot) Speaker() Group {
	if s.Kind == Receipt || s.Kind == Recovering || s.Kind == ClosingBalances || s.Kind == EntryStored || s.Kind == SignedHead {
		return Group(s.Stream)
	}
	if s.Kind == ClockReadings {
		return NodeID(s.Stream).Group()
	}
	return Council
}

// A Claim is the only thing that a node signs for outsiders. Fields that its Kind does not use are
// zero. It does not depend on who signs it, so a later roster can attest the same again.
type Claim struct {
	Slot
	Count uint32 // of the items listed
	Root  Hash
}

// Append appends the claim's encoding.
func (s Claim) Append(b []byte) []byte {
	return append(wire.AppendUint(s.Slot.Append(b), s.Count), s.Root[:]...)
}

// ReadClaim undoes Append.
func ReadClaim(r *wire.Reader) Claim {
	return Claim{
		Slot:  ReadSlot(r),
		Count: r.Uint32(),
		Root:  r.Hash(),
	}
}

// ClaimDigest returns what a node signs.
func (n *Network) ClaimDigest(s Claim) Hash {
	return n.digest(labelClaim, s.Append(make([]byte, 0, 64)))
}

// A SignatureShare is one node's signature. Signer is its position in its group.
type SignatureShare struct {
	Signer    uint8
	Signature edsig.Signature
}

// Append appends the share's encoding.
func (s SignatureShare) Append(b []byte) []byte {
	return append(append(b, s.Signer), s.Signature[:]...)
}

// ReadSignatureShare undoes Append.
func ReadSignatureShare(r *wire.Reader) SignatureShare {
	return SignatureShare{
		Signer:    r.Byte(),
		Signature: r.Signature(),
	}
}

// An Attestation is a claim with shares, in rising order of signer. It is known by its claim: other
// signers do not make it another attestation.
type Attestation struct {
	Claim Claim
	// Epoch names the roster whose keys verify the shares. It is not signed: a share
	// is good in every epoch in which its key holds the seat.
	Epoch  uint32
	Shares []SignatureShare
}

// Append appends the attestation's encoding.
func (a Attestation) Append(b []byte) []byte {
	return wire.AppendList(wire.AppendUint(a.Claim.Append(b), a.Epoch), a.Shares, SignatureShare.Append)
}

// ReadAttestation undoes Append.
func ReadAttestation(r *wire.Reader) Attestation {
	return Attestation{
		Claim:  ReadClaim(r),
		Epoch:  r.Uint32(),
		Shares: wire.List(r, 65, ReadSignatureShare),
	}
}

// Why an attestation or a proof does not hold.
var (
	ErrNoQuorum       = errors.New("too few nodes have signed")
	ErrBadShare       = errors.New("a signature is wrong, repeated, or not from the group")
	ErrWrongClaim     = errors.New("the claim is about something else")
	ErrRetiredSigners = errors.New("so many of its signers have been replaced that retired keys could have forged it")
	ErrBadPath        = errors.New("the item is not in the claim")
)

// Verify checks that a quorum of distinct nodes of the right group signed, by the roster that the
// attestation names. The answer never changes, as a state machine needs, but retired keys count.
// So set the Epoch yourself, to the one in force, or else use VerifyCurrent.
func (n *Network) Verify(a Attestation) error {
	if len(a.Shares) < a.Claim.Speaker().Quorum() {
		return ErrNoQuorum
	}
	return n.VerifyShares(a)
}

// VerifyCurrent is Verify for a reader outside the logs. Retired keys may sign anything, so more of the
// signers must hold their seats in the latest known roster than may be faulty. One of those is honest.
func (n *Network) VerifyCurrent(a Attestation) error {
	if err := n.Verify(a); err != nil {
		return err
	}
	if len(n.signers(n.Roster(), a)) <= a.Claim.Speaker().Faults() {
		return ErrRetiredSigners
	}
	return nil
}

// VerifyShares checks the shares that there are, however few.
func (n *Network) VerifyShares(a Attestation) error {
	signedDigests, err := n.signedDigests(a)
	if err == nil && !n.verified.all(signedDigests) {
		err = ErrBadShare
	}
	return err
}

// Primed returns the same network, having checked the signatures of up to a thousand or so
// attestations together. To verify those is then nearly free, and in all a third of the work.
func (n *Network) Primed(attestations []Attestation) *Network {
	var all []edsig.SignedDigest
	for _, a := range attestations {
		signedDigests, _ := n.signedDigests(a) // Verify says what is wrong.
		all = append(all, signedDigests...)
	}
	primed := *n
	primed.verified = new(memo)
	primed.verified.each(all)
	return &primed
}

// Apart returns the same network with a short memory of its own for good signatures. Clients in one process
// that each have such a copy do as much work as if they ran on separate hosts.
func (n *Network) Apart() *Network {
	apart := *n
	apart.verified = &memo{size: 64}
	return &apart
}

func (n *Network) signedDigests(a Attestation) ([]edsig.SignedDigest, error) {
	if !a.Claim.valid() {
		return nil, ErrWrongClaim
	}
	roster, ok := n.RosterOf(a.Epoch)
	if !ok {
		return nil, ErrUnknownEpoch
	}
	group, digest := a.Claim.Speaker(), n.ClaimDigest(a.Claim)
	signedDigests := make([]edsig.SignedDigest, 0, Authorities)
	for i, s := range a.Shares {
		if int(s.Signer) >= group.Size() || i > 0 && s.Signer <= a.Shares[i-1].Signer {
			return nil, ErrBadShare
		}
		signedDigests = append(signedDigests, edsig.SignedDigest{Key: roster.attestKeys[group.Node(int(s.Signer))], Digest: digest, Signature: s.Signature})
	}
	return signedDigests, nil
}

// A Proof shows that an item is in an attested list, and shows no other item.
type Proof struct {
	Attestation
	Index uint32
	Path  []Hash
}

func (n *Network) verifyItem(item []byte, p *Proof) error {
	if !onPath(Leaf(item), uint64(p.Index), uint64(p.Claim.Count), p.Path, p.Claim.Root) {
		return ErrBadPath
	}
	return n.VerifyCurrent(p.Attestation)
}

// Evidence is two signed claims for one slot. Honest nodes all sign the same, so whoever signed both
// has equivocated, and so has whoever signed against a quorum.
type Evidence struct{ A, B Attestation }

// Append appends the evidence's encoding.
func (e Evidence) Append(b []byte) []byte { return e.B.Append(e.A.Append(b)) }

// ReadEvidence undoes Append.
func ReadEvidence(r *wire.Reader) Evidence {
	return Evidence{
		A: ReadAttestation(r),
		B: ReadAttestation(r),
	}
}

// Equivocators returns the seats whose present holders the evidence shows to have equivocated.
func (n *Network) Equivocators(e Evidence) []NodeID { return n.EquivocatorsOf(n.Roster(), e) }

// EquivocatorsOf is Equivocators for the holders in any roster. Nobody answers for another holder of its seat.
func (n *Network) EquivocatorsOf(accused *Roster, e Evidence) []NodeID {
	a, b := e.A.Claim, e.B.Claim
	if a == b || a.Slot != b.Slot || !a.Kind.Lists() || n.VerifyShares(e.A) != nil || n.VerifyShares(e.B) != nil {
		return nil
	}
	group := a.Speaker()
	quorumA, quorumB := len(e.A.Shares) >= group.Quorum(), len(e.B.Shares) >= group.Quorum()
	// Retired keys may sign anything, so a quorum shows what is true only while an honest signer must be left in it.
	trueA := quorumA && !quorumB && len(n.signers(n.Roster(), e.A)) > group.Faults()
	trueB := quorumB && !quorumA && len(n.signers(n.Roster(), e.B)) > group.Faults()
	signersA, signersB := n.signers(accused, e.A), n.signers(accused, e.B)
	var equivocators []NodeID
	for i := range group.Size() {
		id := group.Node(i)
		inA, inB := slices.Contains(signersA, id), slices.Contains(signersB, id)
		if inA && inB || inA && trueB || inB && trueA {
			equivocators = append(equivocators, id)
		}
	}
	return equivocators
}

// signers returns those of a roster's nodes that signed an attestation which has been verified.
func (n *Network) signers(of *Roster, a Attestation) (ids []NodeID) {
	named, known := n.RosterOf(a.Epoch)
	for _, s := range a.Shares {
		if id := a.Claim.Speaker().Node(int(s.Signer)); known && of.Keeps(named, id) {
			ids = append(ids, id)
		}
	}
	return ids
}
