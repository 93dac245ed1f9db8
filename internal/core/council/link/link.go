// Package link is the council's side of its numbered exchanges with the two ledgers. It gathers each block's steps
// into instructions, takes the receipts in turn, and keeps the balances that they report.
package link

import "korvane.example/korvane/protocol"

// Ledgers is what the council has told both ledgers, and heard from them.
type Ledgers struct {
	// PageSize is how many changed accounts a receipt may list. It is not part of a snapshot.
	PageSize int
	Streams  [len(protocol.Groups)]Stream // by ledger
	// Funds is what each account can pay: its total less its reservations, by the
	// ledgers' latest receipts and the commits since. It guides the fitting of a
	// proposal, but only a ledger's lock can promise that the money is there.
	Funds Funds
	// lastLegs is the legs of the last commit, until both ledgers have reported it: a receipt that
	// was written before then gives balances without them. booked says that they are in Funds.
	// That is left for the next receipt, so that the certificate need not wait for it.
	lastLegs []protocol.Leg
	booked   bool
}

// Balance returns an account's figure with the last commit's leg, even if that has yet to be booked.
func (l *Ledgers) Balance(account protocol.Account) int64 {
	if at, moves := protocol.FindLeg(l.lastLegs, account); moves && !l.booked {
		return addWithinRange(l.Funds.Of(account), l.lastLegs[at].Amount)
	}
	return l.Funds.Of(account)
}

// A Stream is the numbered exchange with one ledger.
type Stream struct {
	Issued, Received uint64
	LastCommit       uint64        // the instruction that carries the last commit
	LastVerdict      uint64        // and the one that carries the last verdict on a cycle
	Repaired         uint64        // how many of the council's figures the ledger has had to correct
	expected         []expectation // one for each instruction that has no receipt yet
	closing          closing
	paging           paging
	reconciled       protocol.Member // the member with whom the next reconciliation begins
	draft
}

// A draft is what the present block has gathered for its instruction to a ledger.
type draft struct {
	// The steps of the instruction that the present block will issue. Those of the
	// cycle go last and together, so that no reservation can slip between an abort
	// and the next lock, and a receipt shows the funds as the lock found them.
	forReservations, forCycle [][]byte
	inquiry                   protocol.Inquiry
	lockAccounts              int            // how many legs and covers its lock has
	moves                     []protocol.Leg // what its reservations, draws and releases will do to balances, in order
	HasVerdict                bool           // whether it has a verdict on a cycle
	Heard                     bool           // whether the block has taken one of the ledger's receipts
}

// InstructionSlot names an instruction to a ledger.
func InstructionSlot(ledger protocol.Group, number uint64) protocol.Slot {
	return protocol.Slot{Kind: protocol.Instruction, Stream: uint16(ledger), Number: number}
}

// Next returns the number of the instruction that the present block will issue.
func (s *Stream) Next() uint64 { return s.Issued + 1 }

// Add gives that instruction a step, ahead of the cycle's.
func (s *Stream) Add(step []byte) { s.forReservations = append(s.forReservations, step) }

// AddForCycle gives it the cycle's next step.
func (s *Stream) AddForCycle(step []byte) { s.forCycle = append(s.forCycle, step) }

// LatestVerdict returns the instruction with the latest verdict on a cycle, which may be the present block's.
func (s *Stream) LatestVerdict() uint64 {
	if s.HasVerdict {
		return s.Next()
	}
	return s.LastVerdict
}

// Accounted reports whether every instruction has one receipt, or awaits it.
func (s *Stream) Accounted() bool { return s.Issued == s.Received+uint64(len(s.expected)) }

// Flushed reports whether all the cycle's steps have been issued.
func (s *Stream) Flushed() bool { return len(s.forCycle) == 0 && s.LastCommit <= s.Issued }
