package council

import (
	"korvane.example/korvane/internal/base/sorted"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council/drafts"
	"korvane.example/korvane/internal/core/council/link"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// Package drafts says where the open cycle is drafted, and the tally fits each draft. This file sends those ahead to the ledgers.

func (c *Council) draftSetting() drafts.Setting {
	return drafts.Setting{
		Governance: c.governance, Ledgers: &c.ledgers, Mends: c.rules.NetsPromptly(), Checked: c.balanceChecked > c.closed,
		Open: c.rules.DraftsBooks() && c.rules.Exclusion != protocol.ExcludeMember && c.closed == c.settled,
	}
}

// NextDraftStep returns what the open cycle's drafts need next.
func (c *Council) NextDraftStep() drafts.Step { return c.drafts.Next(c.draftSetting()) }

// Marks returns those of the oldest cycle without a commit.
func (c *Council) Marks() drafts.Marks { return c.drafts.Marks(c.draftSetting(), c.height) }

// A Draft is what the council takes from a draft: its legs, and the accounts that held it back.
type Draft struct {
	Legs    []protocol.Leg
	Wanting []protocol.Account
	// Mend says that it is only a mend, which has neither. Whole says that it is no repair, and so counts only once five authorities have it.
	Mend, Whole bool
	// Hurried says that the next draft will be a whole one.
	Hurried bool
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
	c.draftRecord = protocol.AppendAccounts(protocol.AppendLegs(wire.AppendBool(nil, isDifference), legs), news)
	if len(draft.Legs)+len(news) > 0 {
		c.stage(draft.Legs, news, c.drafts.Secret)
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
