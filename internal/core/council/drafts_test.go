package council_test

import (
	"fmt"
	"testing"

	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

func TestWhateverComesAfterADraftCounts(t *testing.T) {
	w := exchange(t, hourly)
	w.DraftEveryBook()
	cancelled := w.Trade("ada", "bob", "GILT", 1, 10)
	held := w.DatedTrade(mayHold, "ada", "bob", "GILT", 2, 20)
	funded := w.Trade("ada", "cyd", "BUND", 3, 30)
	hopeless := w.Trade("ada", "bob", "BUND", 900, 1)
	opened := w.Trade("cyd", "dee", "GILT", 5, 50)
	w.Draft()
	withdrawn := w.Trade("ada", "bob", "GILT", 600, 60)
	w.Draft()
	story.Want(t, "the drafts", w.Council.Marks().Len(), 2)
	w.Holds("bob", "GILT", 1000, 0)

	cancelled.Cancel = true
	w.Submit(w.Obligation(cancelled))
	w.Modify(held, buyer, hold)
	w.Deposit("cyd", "BUND", 3)
	story.Want(t, "the withdrawal", w.Withdraw("bob", "GILT", 500), protocol.OK)
	closed := w.Trade("dee", "cyd", "GILT", 5, 50)
	w.CheckBalances()
	w.Run()
	w.Settle()

	story.Want(t, "the attempts", len(w.Council.Cycle(1).Attempts), 1)
	story.Want(t, "the cancelled trade", w.Status(cancelled).Reason, protocol.Cancelled)
	for _, o := range []protocol.Obligation{funded, opened, closed} {
		story.Want(t, fmt.Sprint("the trade of ", o.Quantity), w.Status(o).State, outcome.Settled)
	}
	for _, o := range []protocol.Obligation{held, hopeless, withdrawn} {
		story.Want(t, fmt.Sprint("the trade of ", o.Quantity), w.Status(o).State, outcome.Carried)
	}
	w.Holds("bob", "GILT", 500, 0)
}

func TestAVoteForADraftCountsOnlyInItsTurn(t *testing.T) {
	ignored := func(w *story.World, when string, step int) {
		t.Helper()
		before := w.Council.Snapshot()
		w.VoteForDraft(step)
		story.Want(t, "the council after a vote "+when, w.Council.Snapshot(), before)
	}
	ignored(story.New(t, func(g *protocol.Genesis) { g.Version = protocol.FirstVersion }), "in version 1", 0)
	ignored(story.New(t, func(g *protocol.Genesis) { g.Exclusion = protocol.ExcludeMember }), "under the member rule", 0)

	w := story.New(t)
	ignored(w, "for a draft that was not called for", 1)
	w.VoteForDraft(0)
	ignored(w, "that is replayed", 0)
	ignored(w, "before the ledgers have answered", 1)
	w.Run()
	w.CheckBalances()
	ignored(w, "after the balance check", 1)
	w.Settle()
	for range protocol.MaxDrafts {
		w.Draft()
	}
	story.Want(t, "the drafts", w.Council.Marks().Len(), protocol.MaxDrafts)
	ignored(w, "for one draft too many", 2*protocol.MaxDrafts)
}

func TestACycleSettlesThoughItsDraftWasLeftHalfWay(t *testing.T) {
	w := exchange(t)
	w.DraftEveryBook()
	for _, answered := range []bool{false, true} {
		o := w.Trade("ada", "bob", "GILT", 1, 10)
		w.VoteForDraft(0)
		if answered {
			w.Run()
		}
		w.Cut()
		w.Run()
		story.Want(t, "the trade", w.Status(o).State, outcome.Settled)
	}
}

func TestATallyTakesNothingBeyondWhereAMarkMayYetFall(t *testing.T) {
	w := exchange(t)
	w.DraftEveryBook()
	w.Trade("ada", "bob", "GILT", 1, 10)
	tally := w.Council.NewTally()
	tally.Heed(w.Council.Marks())
	w.VoteForDraft(0)
	w.Run()
	w.Trade("ada", "bob", "GILT", 2, 20)

	tally.Add(0, w.Intake(1)[0]) // The shard is ahead of the council.
	tally.Heed(w.Council.Marks())
	story.Want(t, "the draft's first leg", tally.DraftDue()().Legs[0], protocol.Leg{Account: w.Account("ada", "CASH"), Amount: -10})
}

// draftedTally returns a tally that has been given all that is saved, and told of the marks.
func draftedTally(w *story.World) *council.Tally {
	tally := w.Council.NewTally()
	tally.Heed(w.Council.Marks())
	for shard, chunk := range w.Intake(tally.Cycle()) {
		tally.Add(shard, chunk)
		tally.Reached(shard, w.Council.Marks().Height())
	}
	return tally
}

func TestMendsFollowADraftUpToTheCut(t *testing.T) {
	w := exchange(t)
	w.DraftEveryBook()
	marks := func(when string, want int) {
		t.Helper()
		w.VoteForMend()
		story.Want(t, "the marks after a vote for a mend "+when, w.Council.Marks().Len(), want)
	}
	opened := w.Trade("cyd", "dee", "GILT", 5, 50)
	funded := w.Trade("ada", "cyd", "BUND", 3, 30)
	marks("before any draft", 0)
	w.VoteForDraft(0)
	marks("before the ledgers have answered", 0)
	w.Run()
	marks("before the draft is staged", 1)
	w.VoteForDraft(1)
	w.Run()
	closed := w.Trade("dee", "cyd", "GILT", 5, 50)
	marks("after that", 2)
	w.Draft()
	w.Deposit("cyd", "BUND", 3)
	w.CheckBalances()
	w.Run()
	for mark := 4; mark < protocol.MaxMarks; mark++ {
		marks("after the balance check", min(mark, 2+protocol.MaxMarks-protocol.MaxDrafts))
	}
	w.Settle()
	story.Want(t, "the attempts", len(w.Council.Cycle(1).Attempts), 1)
	for _, o := range []protocol.Obligation{funded, opened, closed} {
		story.Want(t, fmt.Sprint("the trade of ", o.Quantity), w.Status(o).State, outcome.Settled)
	}

	w = exchange(t, func(g *protocol.Genesis) { g.Version = 3 })
	w.Draft()
	marks("in version 3", 1)
}

func TestACutStopsADraftThatFiveHaveNotFitted(t *testing.T) {
	for _, confirmed := range []bool{false, true} {
		w := exchange(t)
		w.DraftEveryBook()
		w.Trade("ada", "bob", "GILT", 1, 10)
		w.VoteForDraft(0)
		w.Run()
		tally := draftedTally(w)
		fit := tally.DraftDue()
		w.CheckBalances()
		w.Run()
		if confirmed {
			w.VoteForMend()
		}
		w.Council.Apply(w.Council.Marks().Height()+1, []machine.Entry{{Attestation: protocol.Attestation{Claim: w.Council.Governance().ClockVote(protocol.Cut, 1)}}})
		tally.Heed(w.Council.Marks())
		draft := fit()
		story.Want(t, "whether the draft is a whole one", draft.Whole, true)
		story.Want(t, "whether it went on", len(draft.Legs) > 0, confirmed)
	}
}
