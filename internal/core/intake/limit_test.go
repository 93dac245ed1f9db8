package intake_test

import (
	"testing"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

func TestAMemberOverItsLimitWaitsForTheNextCycle(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.ObligationLimit = 2 })
	bought, sold := w.NewTrade("ada", "bob", "GILT", 1, 1), w.NewTrade("cyd", "ada", "GILT", 1, 1)
	third, others := w.NewTrade("bob", "ada", "GILT", 1, 1), w.NewTrade("bob", "cyd", "GILT", 1, 1)
	saved, over := protocol.Answer{Cycle: 1}, protocol.Answer{Reason: protocol.ObligationLimit}
	story.Want(t, "answers", w.Submit(bought, sold, third, others), []protocol.Answer{saved, saved, over, saved})
	story.Want(t, "a retry and a cancellation", w.Submit(bought, w.Obligation(sold.Cancellation())), []protocol.Answer{saved, saved})

	shard := w.Shards[0]
	if err := shard.Restore(shard.Snapshot()); err != nil {
		t.Fatal(err)
	}
	story.Want(t, "after a restart", w.Submit(third), []protocol.Answer{over})

	w.Cut()
	story.Want(t, "in the next cycle", w.Submit(third), []protocol.Answer{{Cycle: 2}})
	wantSaved(t, w, 1, 3)
}

func TestAPreviewAgreesWithTheAnswer(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.ObligationLimit = 1 })
	first := w.NewTrade("ada", "bob", "GILT", 1, 1)
	conflict, cancellation := first, w.Obligation(first.Cancellation())
	conflict.Cash++
	for i, row := range []struct {
		obligation protocol.Obligation
		saves      bool
	}{
		{obligation: first, saves: true},
		{obligation: first},
		{obligation: w.Obligation(conflict)},
		{obligation: w.NewTrade("ada", "bob", "GILT", 1, 1)},
		{obligation: cancellation, saves: true},
		{obligation: cancellation},
	} {
		reason, saves := w.Shards[0].Preview(&row.obligation, 0)
		if answer := w.Submit(row.obligation)[0]; reason != answer.Reason || saves != row.saves {
			t.Errorf("row %d was previewed as %q, saving %v, and answered %+v", i, reason, saves, answer)
		}
	}
}

// A row that is previewed as saving something needs no allowance, so a thief could send this one for ever.
func TestACancellationByAReplacedKeyIsNotPreviewedAsSaving(t *testing.T) {
	w := story.New(t)
	saved := w.Trade("ada", "bob", "GILT", 1, 1)
	cancellation := w.Obligation(saved.Cancellation())
	w.Enact(protocol.ReplaceKey{Member: "ada", Key: cast.Key("new")})
	reason, saves := w.Shards[w.Net.Shard(&saved.Identity)].Preview(&cancellation, 0)
	story.Want(t, "the preview's reason", reason, protocol.KeyReplaced)
	story.Want(t, "whether it saves", saves, false)
	story.Want(t, "the answer", w.Submit(cancellation)[0].Reason, protocol.KeyReplaced)
}
