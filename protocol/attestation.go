package protocol

import (
	"errors"
	"fmt"

	"korvane.example/korvane/internal/wire"
	"korvane.example/korvane/protocol/edsig"
)

// A Kind says what a Statement means.
type Kind uint8

const (
	// Answers lists the council's answers to one batch. Stream is the shard.
	Answers Kind = iota + 1
	// Instruction lists Steps for a ledger. Stream is the ledger.
	Instruction
	// Receipt is a ledger's reply to the instruction with the same number. Stream is the ledger.
	Receipt
	// BatchStored says that the signer has checked and synced a batch. Stream is the shard, Root its hash.
	BatchStored
	// EntryStored says that the signer has synced an entry too long for the log. Stream is the group, Root its hash.
	EntryStored
	// Cut says that, by the signer's clock, cycle Number is due to have closed.
	Cut
	// Deadline says that the signer has waited long enough for the receipts of proposal Root.
	Deadline
	// Eve says that, by the signer's clock, cycle Number is about to close.
	Eve
	// Moved marks an entry of the council's log that holds an operator's Ballot. No node signs it.
	Moved
	// Enacted says that the amendment with the leaf Root made edition Number.
	Enacted

	kindLimit
)

var kindNames = [kindLimit]string{"", "answers", "instruction", "receipt", "batch", "entry", "cut", "deadline", "eve", "ballot", "amendment"}

// String names the kind.
func (k Kind) String() string {
	if k == 0 || k >= kindLimit {
		return fmt.Sprintf("kind(%d)", uint8(k))
	}
	return kindNames[k]
}

// Lists reports whether statements of this kind name a list of items. Those are
// numbered from 1 in each stream, and an honest node signs one for each number.
func (k Kind) Lists() bool { return k == Answers || k == Instruction || k == Receipt }

// A Slot is a place in a numbered stream of statements.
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
	s := Slot{Kind: Kind(r.Byte()), Stream: uint16(r.UpTo(MaxShards - 1)), Number: r.Uint()}
	r.Require(s.valid())
	return s
}

func (s Slot) valid() bool {
	switch s.Kind {
	case Answers, BatchStored:
		return s.Stream < MaxShards
	case Instruction, Receipt:
		return s.Stream == uint16(TitleNet) || s.Stream == uint16(ReserveLedger)
	case EntryStored:
		return int(s.Stream) < len(Groups)
	}
	return s.Kind != 0 && s.Kind < kindLimit && s.Stream == 0
}

// Speaker returns the group whose signatures count for this slot.
func (s Slot) Speaker() Group {
	if s.Kind == Receipt || s.Kind == EntryStored {
		return Group(s.Stream)
	}
	return Council
}

// A Statement is the only thing that a node signs for outsiders. Fields that
// its Kind does not use are zero.
type Statement struct {
	Slot
	Epoch uint32 // of the roster that signs; the one in the genesis is 0
	Count uint32 // of the items listed
	Root  Hash
}

// Append appends the statement's encoding.
func (s Statement) Append(b []byte) []byte {
	return append(wire.AppendUint(wire.AppendUint(s.Slot.Append(b), s.Epoch), s.Count), s.Root[:]...)
}

// ReadStatement undoes Append.
func ReadStatement(r *wire.Reader) Statement {
	return Statement{Slot: ReadSlot(r), Epoch: r.Uint32(), Count: r.Uint32(), Root: r.Hash()}
}

// StatementDigest returns what a node signs.
func (n *Network) StatementDigest(s Statement) Hash {
	return n.digest(labelStatement, s.Append(make([]byte, 0, 64)))
}

// A Share is one node's signature. Signer is its position in its group.
type Share struct {
	Signer    uint8
	Signature edsig.Signature
}

func (s Share) append(b []byte) []byte { return append(append(b, s.Signer), s.Signature[:]...) }

func readShare(r *wire.Reader) Share { return Share{Signer: r.Byte(), Signature: r.Signature()} }

// An Attestation is a statement with shares, in rising order of signer. It is
// known by its statement: other signers do not make it another attestation.
type Attestation struct {
	Statement Statement
	Shares    []Share
}

// Append appends the attestation's encoding.
func (a Attestation) Append(b []byte) []byte {
	return wire.AppendList(a.Statement.Append(b), a.Shares, Share.append)
}

// ReadAttestation undoes Append.
func ReadAttestation(r *wire.Reader) Attestation {
	return Attestation{Statement: ReadStatement(r), Shares: wire.List(r, 65, readShare)}
}

// Why an attestation or a proof does not hold.
var (
	ErrNoQuorum       = errors.New("too few nodes have signed")
	ErrBadShare       = errors.New("a signature is wrong, repeated, or not from the group")
	ErrWrongStatement = errors.New("the statement is about something else")
	ErrBadPath        = errors.New("the item is not in the statement")
)

// Verify checks that a quorum of distinct nodes of the right group signed.
func (n *Network) Verify(a Attestation) error {
	if len(a.Shares) < a.Statement.Speaker().Quorum() {
		return ErrNoQuorum
	}
	return n.VerifyShares(a)
}

// VerifyShares checks the shares that there are, however few.
func (n *Network) VerifyShares(a Attestation) error {
	if !a.Statement.valid() || a.Statement.Epoch != 0 {
		return ErrWrongStatement
	}
	group, digest := a.Statement.Speaker(), n.StatementDigest(a.Statement)
	claims := make([]edsig.Claim, 0, Authorities)
	for i, s := range a.Shares {
		if int(s.Signer) >= group.Size() || i > 0 && s.Signer <= a.Shares[i-1].Signer {
			return ErrBadShare
		}
		claims = append(claims, edsig.Claim{Key: n.attestKeys[group.Node(int(s.Signer))], Digest: digest, Signature: s.Signature})
	}
	if !n.verified.all(claims) {
		return ErrBadShare
	}
	return nil
}

// A Proof shows that an item is in an attested list, and shows no other item.
type Proof struct {
	Attestation
	Index uint32
	Path  []Hash
}

func (n *Network) verifyItem(item []byte, p *Proof) error {
	if !onPath(Leaf(item), p.Index, p.Statement.Count, p.Path, p.Statement.Root) {
		return ErrBadPath
	}
	return n.Verify(p.Attestation)
}

// Evidence is two signed statements for one slot. Honest nodes all sign the
// same, so whoever signed both has lied, and so has whoever signed against a quorum.
type Evidence struct{ A, B Attestation }

// Append appends the evidence's encoding.
func (e Evidence) Append(b []byte) []byte { return e.B.Append(e.A.Append(b)) }

// ReadEvidence undoes Append.
func ReadEvidence(r *wire.Reader) Evidence { return Evidence{ReadAttestation(r), ReadAttestation(r)} }

// Convicts returns the nodes that the evidence shows to have lied.
func (n *Network) Convicts(e Evidence) []NodeID {
	a, b := e.A.Statement, e.B.Statement
	if a == b || a.Slot != b.Slot || !a.Kind.Lists() || n.VerifyShares(e.A) != nil || n.VerifyShares(e.B) != nil {
		return nil
	}
	group := a.Speaker()
	quorumA, quorumB := len(e.A.Shares) >= group.Quorum(), len(e.B.Shares) >= group.Quorum()
	var liars []NodeID
	for i := range group.Size() {
		inA, inB := e.A.SignedBy(i), e.B.SignedBy(i)
		if inA && inB || inA && quorumB && !quorumA || inB && quorumA && !quorumB {
			liars = append(liars, group.Node(i))
		}
	}
	return liars
}

// SignedBy reports whether the attestation has a share from the group's i'th node.
func (a Attestation) SignedBy(i int) bool {
	for _, s := range a.Shares {
		if int(s.Signer) == i {
			return true
		}
	}
	return false
}
