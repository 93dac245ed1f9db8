// Package heads has the groups keep each other's signed heads, so that a group which has lost its past stops.
//
// A group whose disks all go back cannot tell by itself. So each node has a quorum of its own group sign the end
// of its history (renew.go), and deposits that with every node of the other groups to which it is linked, which
// are its keepers (keeper.go). A starting node asks for the deposits, and is stopped for as long as its history lacks
// one of them (judge.go). It confirms a write to a member only once a head that covers it is kept (cover.go),
// and gives the member a counterfoil, which serves where no head is kept (counterfoil.go). For that each node offers its peers
// its signature on every new block (offer.go).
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
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

type (
	// A Kind says which of a group's two hash chains a mark is in.
	Kind = protocol.MarkKind
	// A Mark is a place in a group's history.
	Mark = protocol.Mark
	head = protocol.KeptHead
)

// The kinds of mark.
const (
	Block       = protocol.BlockMark
	AuditRecord = protocol.AuditMark
	kinds       = AuditRecord + 1
)

func appendHeads(b []byte, heads []head) []byte { return wire.AppendList(b, heads, head.Append) }

// readHeads reads what one message or deposit may hold.
func readHeads(r *wire.Reader) (heads []head) {
	for range r.UpTo(uint64(kinds)) {
		heads = append(heads, protocol.ReadKeptHead(r))
	}
	return heads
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
	// Block returns the mark of a block, if the log has it.
	Block(height uint64) (Mark, bool)
	Find(Mark) Finding
	// Progress returns the height of the log, and how much of it the state machines have applied.
	Progress() (height, applied uint64)
}
