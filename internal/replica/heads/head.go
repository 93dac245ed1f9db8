// Package heads has the groups keep each other's signed heads, so that a group which has lost its past stops.
//
// A group whose disks all go back cannot tell by itself. So each node has a quorum of its own group sign the end
// of its history (renew.go), and deposits that with every node of the other groups to which it is linked, which
// are its keepers (keeper.go). A starting node asks for the deposits, and is stopped for as long as its history lacks
// one of them (judge.go).
//
// These rules hold it together:
//
//   - A node signs only a mark that is in its own history, so some honest node has had whatever a head names.
//   - A keeper is trusted with nothing. It stores bytes for each seat, and the owners verify them when they come back.
//   - A node replaces its deposit only once it has found in its history all that the keeper held, and it signs no
//     mark before a quorum of some group of keepers has answered. So a fork does not erase the proof that it is one.
//
// All the state of a [Guard] but its deposits and its mail belongs to one goroutine.
package heads

import (
	"crypto/sha256"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// A Kind says which of a group's two hash chains a mark is in.
type Kind uint8

const (
	// Block marks the log. That covers all the group's state machines, but it is pruned.
	Block Kind = iota
	// AuditRecord marks the audit log of the council or the ledger, which outlasts pruning and comes with a state sync.
	AuditRecord
	kinds
)

// A Mark is a place in a group's history. Its hash vouches for all that came before.
type Mark struct {
	Kind Kind
	// Height is that of the block, or of the block that made the audit record.
	Height uint64
	// Record is the number of the audit record, or 0.
	Record uint64
	Hash   protocol.Hash
}

func (m Mark) append(b []byte) []byte {
	return append(wire.AppendUint(wire.AppendUint(wire.AppendUint(b, m.Kind), m.Height), m.Record), m.Hash[:]...)
}

func readMark(r *wire.Reader) Mark {
	return Mark{
		Kind:   Kind(r.UpTo(uint64(kinds - 1))),
		Height: r.Uint(),
		Record: r.Uint(),
		Hash:   r.Hash(),
	}
}

// claim returns what a group signs. The label keeps it from passing for the signed head of an export.
func (m Mark) claim(g protocol.Group) protocol.Claim {
	root := sha256.Sum256(m.append(wire.AppendBytes(nil, "korvane/1/kept-head")))
	return protocol.Claim{Slot: protocol.Slot{Kind: protocol.SignedHead, Stream: uint16(g), Number: m.Height}, Root: root}
}

// A head is a mark with shares of its group's signature.
type head struct {
	Mark
	epoch  uint32
	shares []protocol.SignatureShare
}

func (h head) append(b []byte) []byte {
	return wire.AppendList(wire.AppendUint(h.Mark.append(b), h.epoch), h.shares, protocol.SignatureShare.Append)
}

func readHead(r *wire.Reader) head {
	return head{
		Mark:   readMark(r),
		epoch:  r.Uint32(),
		shares: readUpTo(r, protocol.Authorities, protocol.ReadSignatureShare),
	}
}

func (h head) attestation(g protocol.Group) protocol.Attestation {
	return protocol.Attestation{Claim: h.claim(g), Epoch: h.epoch, Shares: h.shares}
}

func appendHeads(b []byte, heads []head) []byte { return wire.AppendList(b, heads, head.append) }

// readHeads reads what one message or deposit may hold.
func readHeads(r *wire.Reader) []head { return readUpTo(r, int(kinds), readHead) }

func readUpTo[T any](r *wire.Reader, most int, each func(*wire.Reader) T) (list []T) {
	for range r.UpTo(uint64(most)) {
		list = append(list, each(r))
	}
	return list
}

// A Finding is what a node's history says of a mark.
type Finding uint8

const (
	// Pending means that the node cannot tell yet, though its log is long enough.
	Pending Finding = iota
	// Held means that the mark is in the history.
	Held
	// Short means that the log ends before the mark.
	Short
	// Differs means that the history has something else there.
	Differs
	// Forgotten means that the place has been pruned or archived.
	Forgotten
)

// A History is one node's. Its methods may read the disk, but wait for nothing else.
type History interface {
	// Tip returns the last mark of a kind, if there is one.
	Tip(Kind) (Mark, bool)
	Find(Mark) Finding
	// Progress returns the height of the log, and how much of it the state machines have applied.
	Progress() (height, applied uint64)
}
