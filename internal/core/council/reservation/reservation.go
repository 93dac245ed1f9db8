// Package reservation is the part of the council that takes members' requests for margin and guarantees.
//
// A reservation is a small proposal in a ledger's stream, with no deadline. Its
// digest is that of the member's signed request. A commit certificate draws it, and an
// abort certificate releases it. Only its beneficiary can ask for either, but a
// motion of five operators can also have it released. The beneficiary can also take
// parts, each under a certificate of its own, while the rest keeps its digest.
package reservation

import (
	"korvane.example/korvane/internal/core/council/link"
	"korvane.example/korvane/internal/core/governance"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// The first byte of each kind of record. The council's other packages have other bytes.
const (
	keyEnding  = 'e' // a reservation or a part: its certificate, from version 4 the cycle in which it was locked, and what parts had taken
	keyRequest = 'q' // a signer and an id: the request, and its answer
)

// A Book is the requests that are open and the reservations that stand.
type Book struct {
	open     map[requestKey]*openRequest
	awaiting map[protocol.Hash]*openRequest // the same, by the digest that the ledger will name
	locking  map[string]int                 // how many of them would make a reservation, by member
	openAt   [len(protocol.Groups)]int      // how many of them are not blocked, by ledger
	openBy   map[signerAt]int               // the same, by signer too
	held     holdings
	usage    machine.Usage                 // of each member's quota of requests
	backlogs [len(protocol.Groups)]backlog // by ledger
}

// A backlog is what waits for a place in an instruction to one ledger.
type backlog struct {
	queue    []*openRequest  // the open reservations that a lock has blocked, oldest first
	releases []queuedRelease // by motions, oldest first
	// These count how many of each the present block's instruction has taken.
	askedAgain, released int
	// takenBack says that the present block has left gaps in the queue.
	takenBack bool
	// reminded has the accounts for which the present block has a reminder.
	reminded map[protocol.Account]bool
}

// A line is a ledger's stream, with its backlog.
type line struct {
	*link.Stream
	*backlog
}

// NewBook returns an empty book.
func NewBook() *Book {
	return &Book{open: map[requestKey]*openRequest{}, awaiting: map[protocol.Hash]*openRequest{}, locking: map[string]int{}, openBy: map[signerAt]int{}}
}

// RenewQuotas is called at each cut.
func (b *Book) RenewQuotas() { b.usage = nil }

// Standing returns how many reservations are held.
func (b *Book) Standing() int { return b.held.count }

// A Desk is a book, with the parts of the council that it works with.
type Desk struct {
	*Book
	governance *governance.StateMachine
	records    machine.Records
	ledgers    *link.Ledgers
}

// At returns the book's desk.
func (b *Book) At(g *governance.StateMachine, records machine.Records, ledgers *link.Ledgers) Desk {
	return Desk{Book: b, governance: g, records: records, ledgers: ledgers}
}

// net returns the latest configuration version, which reservations follow.
func (d Desk) net() *protocol.Network { return d.governance.Network() }

func (d Desk) line(ledger protocol.Group) line {
	return line{Stream: &d.ledgers.Streams[ledger], backlog: &d.backlogs[ledger]}
}

// EndBlock gives a ledger's instruction its part of the backlog, just before it is issued.
func (d Desk) EndBlock(ledger protocol.Group) {
	d.askAgain(ledger)
	d.askReminded(ledger)
	s := d.line(ledger)
	if s.takenBack {
		s.closeGaps()
	}
	// Queued releases go with any instruction, and a receipt calls for one.
	if s.Heard || s.WillIssue() {
		s.takeReleases()
	}
	s.askedAgain = 0
	s.released = 0
}
