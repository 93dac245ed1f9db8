// Package drafts is the part of the council's state that says where the open cycle's book is divided for its drafts.
//
// A large book is fitted before its cut-off, and the first attempt only repairs that draft. The result depends on where the book
// was divided, so the log says that. Five clocks call for a draft, and the council asks both ledgers for their balances. The block
// that has both answers is the draft's mark. The tally fits the draft behind the council's back, and when five authorities
// say that they have it, its legs go ahead to the ledgers. Only the marks are state: a restart fits the drafts again.
//
// From version 4, five authorities that have fitted all so far may also call for a mend. That is a repair with no balance check
// and no stage, whose mark is the block of the vote. So mends follow each other as fast as the hosts allow, up to the cut.
package drafts

import (
	"slices"

	"korvane.example/korvane/internal/core/council/link"
	"korvane.example/korvane/internal/core/governance"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// State is how far the drafts of the oldest cycle without a commit have come. That cycle's first attempt sets it to the zero value.
type State struct {
	steps int // how many votes for drafts have been taken
	marks []Mark
	// mending says that the present block has taken a vote for a mend.
	mending bool
	// asked is, by ledger, the instruction whose receipt the next mark waits for. From version 4 a mark then notes the last receipt that its funds have.
	asked [len(protocol.Groups)]uint64

	// Staging says that the present block waits for the job that hands over the last draft. Secret is that of its vote.
	Staging bool
	Secret  protocol.Hash
}

// A Mark fixes a draft: it has the obligations that the blocks up to a height saved, and is fitted to these funds.
type Mark struct {
	Height uint64
	Funds  link.Funds
	Mend   bool
}

// A Setting is what the drafts depend on in the rest of the council.
type Setting struct {
	Governance *governance.StateMachine
	Ledgers    *link.Ledgers
	// Open says that the oldest cycle without a commit is not cut, and has rules under which it can be drafted. Mends says that those allow mends.
	Open, Mends bool
	// Checked says that the open cycle has had its balance check.
	Checked bool
}

// Of returns the state of a cycle that has some marks, for a caller that plays it without a log.
func Of(marks ...Mark) State { return State{marks: marks} }

// Len returns how many marks there are.
func (s *State) Len() int { return len(s.marks) }

// count returns how many of the marks are not mends.
func (s *State) count() (drafts int) {
	for _, m := range s.marks {
		if !m.Mend {
			drafts++
		}
	}
	return drafts
}

func (s *State) awaitsMark() bool { return s.steps > 2*s.count() }

// unconfirmed reports whether the last mark is that of a draft which five authorities have yet to say that they have.
func (s *State) unconfirmed() bool {
	return s.steps%2 == 1 && !s.awaitsMark() && !s.marks[len(s.marks)-1].Mend
}

func (s *State) lastFunds() link.Funds {
	if len(s.marks) == 0 {
		return nil
	}
	return s.marks[len(s.marks)-1].Funds
}

// A Step is what the open cycle's drafts need next.
type Step struct {
	Cycle uint64
	// Marks is how many drafts and mends the cycle has, and Drafts how many of those are drafts.
	Marks, Drafts int
	// Vote is zero while the council would take none. If Reports is set it says that the last draft is fitted, and otherwise it calls for another.
	Vote    protocol.Claim
	Reports bool
	// Earliest is the least number that a vote for a draft can still need.
	Earliest uint64
	// Mend and EarliestMend are the same for a mend. If Confirms is set, only that vote can keep the cut from abandoning the last draft, if that is a whole one.
	Mend         protocol.Claim
	Confirms     bool
	EarliestMend uint64
}

// Next returns what the open cycle's drafts need next.
func (s *State) Next(in Setting) Step {
	cycle := in.Governance.Closed() + 1
	if !in.Open {
		return Step{Earliest: protocol.DraftNumber(cycle, 0), EarliestMend: protocol.MendNumber(cycle, 0)}
	}
	step := Step{
		Cycle: cycle, Marks: len(s.marks), Drafts: s.count(), Reports: s.steps%2 == 1,
		Earliest: protocol.DraftNumber(cycle, s.steps), EarliestMend: protocol.MendNumber(cycle, len(s.marks)),
	}
	if s.awaitsMark() || in.Governance.Network().Halted {
		return step
	}
	// No instruction may come between the balance check and the cut.
	mayInstruct := !in.Checked
	if s.steps < 2*protocol.MaxDrafts && mayInstruct {
		step.Vote = in.Governance.ClockVote(protocol.Draft, step.Earliest)
	}
	if in.Mends && step.Marks > 0 && step.Marks-step.Drafts < protocol.MaxMarks-protocol.MaxDrafts && !(step.Reports && mayInstruct) {
		step.Mend = in.Governance.ClockVote(protocol.Mend, step.EarliestMend)
		step.Confirms = s.unconfirmed()
	}
	return step
}

// TakeMendVote takes five authorities' vote for a mend.
func (s *State) TakeMendVote(in Setting, e machine.Entry) {
	if e.Claim != s.Next(in).Mend || s.Staging || s.mending {
		e.Ignore()
		return
	}
	s.mending = true
}

// TakeVote takes five authorities' vote for the next step.
func (s *State) TakeVote(in Setting, e machine.Entry) {
	step := s.Next(in)
	if e.Claim != step.Vote || s.Staging {
		e.Ignore()
		return
	}
	s.steps++
	if step.Reports {
		s.Staging = true
		s.Secret = protocol.SecretOf(e.Attestation)
		return
	}
	in.Ledgers.CheckBalances(in.Governance.Network())
	for _, ledger := range protocol.Ledgers {
		stream := &in.Ledgers.Streams[ledger]
		s.asked[ledger] = stream.Issued
		if stream.WillIssue() {
			s.asked[ledger] = stream.Next()
		}
	}
}

// EndBlock makes the block the next mark, if both ledgers have now answered, or if it has called for a mend.
func (s *State) EndBlock(in Setting, height uint64) {
	open := in.Open && !in.Governance.Network().Halted
	s.Staging = s.Staging && open
	unanswered := func(ledger protocol.Group) bool { return !in.Ledgers.Streams[ledger].Answered(s.asked[ledger]) }
	switch {
	case !open:
	case !s.awaitsMark() && s.mending:
		s.addMark(in, Mark{Height: height, Mend: true})
	case s.awaitsMark() && in.Ledgers.KnowLastCommit() && !slices.ContainsFunc(protocol.Ledgers[:], unanswered):
		s.addMark(in, Mark{Height: height})
	}
	s.mending = false
}

// addMark gives a mark its funds. Millions of accounts take a while to compare, so a mend keeps the last mark's unless a receipt has come since.
func (s *State) addMark(in Setting, m Mark) {
	streams := &in.Ledgers.Streams
	m.Funds = s.lastFunds()
	if !m.Mend || slices.ContainsFunc(protocol.Ledgers[:], func(l protocol.Group) bool { return streams[l].Received != s.asked[l] }) {
		m.Funds = in.Ledgers.Forecast().Frozen(m.Funds)
	}
	s.marks = append(slices.Clip(s.marks), m)
	if in.Mends {
		for _, ledger := range protocol.Ledgers {
			s.asked[ledger] = streams[ledger].Received
		}
	}
}
