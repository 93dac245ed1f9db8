package council

import (
	"slices"

	"korvane.example/korvane/internal/base/sorted"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council/link"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// A large book is fitted before its cut-off, and the first attempt only repairs that draft. The result depends on where the book
// was divided, so the log says that. Five clocks call for a draft, and the council asks both ledgers for their balances. The block
// that has both answers is the draft's mark. The tally fits the draft behind the council's back, and when five authorities
// say that they have it, its legs go ahead to the ledgers. Only the marks are state: a restart fits the drafts again.
//
// From version 4, five authorities that have fitted all so far may also call for a mend. That is a repair with no balance check
// and no stage, whose mark is the block of the vote. So mends follow each other as fast as the hosts allow, up to the cut.

// drafts is how far the drafts of cycle settled+1 have come. It is cleared by that cycle's first attempt.
type drafts struct {
	steps int // how many votes for drafts have been taken
	marks []mark
	// mending says that the present block has taken a vote for a mend.
	mending bool
	// asked is, by ledger, the instruction whose receipt the next mark waits for. From version 4 a mark then notes the last receipt that its funds have.
	asked [len(protocol.Groups)]uint64
	// staging says that the present block waits for the job that hands over the last draft. secret is that of its vote.
	staging bool
	secret  protocol.Hash
	// record is that draft, for the present block's audit record.
	record []byte
}

// A mark fixes a draft: it has the obligations that the blocks up to a height saved, and is fitted to these funds.
type mark struct {
	height uint64
	funds  link.Funds
	mend   bool
}

// count returns how many of the marks are not mends.
func (d *drafts) count() (drafts int) {
	for _, m := range d.marks {
		if !m.mend {
			drafts++
		}
	}
	return drafts
}

func (d *drafts) awaitsMark() bool { return d.steps > 2*d.count() }

// unconfirmed reports whether the last mark is that of a draft which five authorities have yet to say that they have.
func (d *drafts) unconfirmed() bool {
	return d.steps%2 == 1 && !d.awaitsMark() && !d.marks[len(d.marks)-1].mend
}

func (d *drafts) lastFunds() link.Funds {
	if len(d.marks) == 0 {
		return nil
	}
	return d.marks[len(d.marks)-1].funds
}

// mayDraft reports whether the oldest cycle without a commit is open, and has rules under which it can be drafted.
func (s *state) mayDraft() bool {
	return s.rules.DraftsBooks() && s.rules.Exclusion != protocol.ExcludeMember && s.closed == s.settled
}

// A DraftStep is what the open cycle's drafts need next.
type DraftStep struct {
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

// NextDraftStep returns what the open cycle's drafts need next.
func (c *Council) NextDraftStep() DraftStep {
	d := &c.drafts
	if !c.mayDraft() {
		return DraftStep{Earliest: protocol.DraftNumber(c.closed+1, 0), EarliestMend: protocol.MendNumber(c.closed+1, 0)}
	}
	step := DraftStep{
		Cycle: c.closed + 1, Marks: len(d.marks), Drafts: d.count(), Reports: d.steps%2 == 1,
		Earliest: protocol.DraftNumber(c.closed+1, d.steps), EarliestMend: protocol.MendNumber(c.closed+1, len(d.marks)),
	}
	if d.awaitsMark() || c.net.Halted {
		return step
	}
	// No instruction may come between the balance check and the cut.
	mayInstruct := c.balanceChecked <= c.closed
	if d.steps < 2*protocol.MaxDrafts && mayInstruct {
		step.Vote = c.governance.ClockVote(protocol.Draft, step.Earliest)
	}
	if c.rules.NetsPromptly() && step.Marks > 0 && step.Marks-step.Drafts < protocol.MaxMarks-protocol.MaxDrafts && !(step.Reports && mayInstruct) {
		step.Mend = c.governance.ClockVote(protocol.Mend, step.EarliestMend)
		step.Confirms = d.unconfirmed()
	}
	return step
}

// takeMendVote takes five authorities' vote for a mend.
func (c *Council) takeMendVote(e machine.Entry) {
	if d := &c.drafts; e.Claim != c.NextDraftStep().Mend || d.staging || d.mending {
		e.Ignore()
		return
	}
	c.drafts.mending = true
}

// takeDraftVote takes five authorities' vote for the next step.
func (c *Council) takeDraftVote(e machine.Entry) {
	d, step := &c.drafts, c.NextDraftStep()
	if e.Claim != step.Vote || d.staging {
		e.Ignore()
		return
	}
	d.steps++
	if step.Reports {
		d.staging = true
		d.secret = protocol.SecretOf(e.Attestation)
		return
	}
	c.ledgers.CheckBalances(c.net.network())
	for _, ledger := range protocol.Ledgers {
		s := &c.ledgers.Streams[ledger]
		d.asked[ledger] = s.Issued
		if s.WillIssue() {
			d.asked[ledger] = s.Next()
		}
	}
}

// advanceDrafts ends a block. It makes that the next mark, if both ledgers have now answered, or if it has called for a mend.
func (c *Council) advanceDrafts(height uint64) {
	c.height = height
	d := &c.drafts
	open := c.mayDraft() && !c.net.Halted
	d.staging = d.staging && open
	unanswered := func(ledger protocol.Group) bool { return !c.Answered(ledger, d.asked[ledger]) }
	switch {
	case !open:
	case !d.awaitsMark() && d.mending:
		c.addMark(mark{height: height, mend: true})
	case d.awaitsMark() && c.ledgers.KnowLastCommit() && !slices.ContainsFunc(protocol.Ledgers[:], unanswered):
		c.addMark(mark{height: height})
	}
	d.mending = false
}

// addMark gives a mark its funds. Millions of accounts take a while to compare, so a mend keeps the last mark's unless a receipt has come since.
func (c *Council) addMark(m mark) {
	d := &c.drafts
	m.funds = d.lastFunds()
	if !m.mend || slices.ContainsFunc(protocol.Ledgers[:], func(l protocol.Group) bool { return c.ledgers.Streams[l].Received != d.asked[l] }) {
		m.funds = c.ledgers.Forecast().Frozen(m.funds)
	}
	d.marks = append(slices.Clip(d.marks), m)
	if c.rules.NetsPromptly() {
		for _, ledger := range protocol.Ledgers {
			d.asked[ledger] = c.ledgers.Streams[ledger].Received
		}
	}
}

// Marks tells a tally where its drafts are. It does not change.
type Marks struct {
	list []mark
	// open says that more may come, after this height.
	open   bool
	height uint64
	// abandons says that the cut has come before five authorities had the last mark's draft.
	abandons bool
}

// Marks returns those of the oldest cycle without a commit.
func (c *Council) Marks() Marks {
	return Marks{list: c.drafts.marks, open: c.mayDraft(), height: c.height, abandons: c.rules.NetsPromptly() && !c.mayDraft() && c.drafts.unconfirmed()}
}

// Abandons reports whether a tally that is fitting the last mark's draft may have to stop.
func (m Marks) Abandons() bool { return m.abandons }

// Height returns that of the council's last block, or zero.
func (m Marks) Height() uint64 { return m.height }

// Len returns how many marks there are.
func (m Marks) Len() int { return len(m.list) }

// A Draft is what the council takes from a draft: its legs, and the accounts that held it back.
type Draft struct {
	Legs    []protocol.Leg
	Wanting []protocol.Account
	// Mend says that it is only a mend, which has neither. Whole says that it is no repair, and so counts only once five authorities have it.
	Mend, Whole bool
	// Mended is how many obligations were new to a mend.
	Mended int
}

// stageDraft sends a draft ahead to the ledgers, and records how it differs from the last. It locks nothing, and
// the cycle's proposal is made from its own fit, so an audit need not hold a draft to any rule.
func (c *Council) stageDraft(draft Draft) {
	legs, isDifference := protocol.SubtractLegs(draft.Legs, c.stagedLegs())
	if !isDifference {
		legs = draft.Legs
	}
	news := sorted.Without(draft.Wanting, c.staged.asked)
	c.drafts.record = protocol.AppendAccounts(protocol.AppendLegs(wire.AppendBool(nil, isDifference), legs), news)
	if len(draft.Legs)+len(news) > 0 {
		c.stage(draft.Legs, news, c.drafts.secret)
	}
}

// ReadDraft reads the [Council.Choice] of a block that is about to stage a draft. It has only those wanting accounts that are new.
func (c *Council) ReadDraft(r *wire.Reader) (draft Draft) {
	isDifference := r.Bool()
	draft.Legs = protocol.ReadLegs(r)
	draft.Wanting = protocol.ReadAccounts(r)
	if isDifference && !r.Failed() {
		legs, exact := protocol.AddLegs(c.stagedLegs(), draft.Legs)
		r.Require(exact)
		draft.Legs = legs
	}
	return draft
}

// requestUnder returns how the rules ask for a book to be fitted to some funds.
func requestUnder(rules *cycleRules, funds link.Funds) netting.Request {
	request := netting.Request{Rule: netting.ByObligation, Effort: effortOf(rules), Funds: netting.Funds(funds), Priced: rules.PricesContestedBooks(), Bounded: rules.BoundsNetting()}
	request.Fairer = rules.NetsMoreFairly()
	request.Prompt = rules.NetsPromptly()
	if rules.Exclusion == protocol.ExcludeMember {
		request.Rule = netting.ByMember
	}
	return request
}

// appendDrafts gives each mark's funds as their difference from the council's own, which is seldom much. From version 4, all but the first differ from the mark before.
func (s *state) appendDrafts(b []byte) []byte {
	if !s.net.KeepsDrafts() {
		return b
	}
	b = wire.AppendUint(b, s.drafts.steps)
	for _, ledger := range protocol.Ledgers {
		b = wire.AppendUint(b, s.drafts.asked[ledger])
	}
	base := s.ledgers.Funds
	return wire.AppendList(b, s.drafts.marks, func(m mark, b []byte) []byte {
		b = protocol.AppendLegs(wire.AppendUint(b, m.height), m.funds.Minus(base))
		if s.net.KeepsMends() {
			b = wire.AppendBool(b, m.mend)
			base = m.funds
		}
		return b
	})
}

func (s *state) readDrafts(r *wire.Reader) {
	if !s.net.KeepsDrafts() {
		return
	}
	d := &s.drafts
	d.steps = int(r.UpTo(2 * protocol.MaxDrafts))
	for _, ledger := range protocol.Ledgers {
		d.asked[ledger] = r.Uint()
	}
	base := s.ledgers.Funds
	for range r.UpTo(protocol.MaxMarks) {
		m := mark{height: r.Uint()}
		difference := protocol.ReadLegs(r)
		r.Require(!slices.ContainsFunc(difference, func(l protocol.Leg) bool { return !s.net.network().Holds(l.Account.Asset().Ledger(), l.Account) }))
		m.mend = s.net.KeepsMends() && r.Bool()
		r.Require(!m.mend || len(d.marks) > 0)
		if r.Failed() {
			return
		}
		if len(difference) > 0 {
			m.funds = base.Frozen(nil)
			m.funds.Move(difference)
		} else {
			m.funds = base
		}
		m.funds = m.funds.Frozen(d.lastFunds())
		d.marks = append(d.marks, m)
		if s.net.KeepsMends() {
			base = m.funds
		}
	}
	r.Require(d.count() >= d.steps/2 && d.count() <= (d.steps+1)/2)
}
