package intake_test

import (
	"strconv"
	"testing"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// A member chooses both texts, so the work is that of a birthday search. No test can do it.
func TestNoMemberCanGrindTwoPlacesThatCollide(t *testing.T) {
	if work := 8 * intake.PlaceSize / 2; work < 80 {
		t.Errorf("2^%d hashes find a slot that is also a band, and so split the replicas", work)
	}
}

// collidingSides grinds trade ids until two of a buyer's sides share their short key.
func collidingSides(net *protocol.Network) (first, second protocol.Obligation) {
	second = new(bargain("", 100)).AsSide(buyer, "A")
	seen := map[[10]byte]int{}
	for i := 0; ; i++ {
		second.TradeID = strconv.Itoa(i)
		key := intake.ShortSideKey(net, &second.Identity, "A")
		if other, again := seen[key]; again {
			return new(bargain(strconv.Itoa(other), 200)).AsSide(buyer, "A"), second
		}
		seen[key] = i
	}
}

func TestSidesThatShareAShortKeyAreNeverConfused(t *testing.T) {
	first, second := collidingSides(story.New(t).Net)
	withdrawal := func(o protocol.Obligation) protocol.Obligation { return new(o.SideID()).Withdrawal() }
	partner := func(o protocol.Obligation) protocol.Obligation { return o.AsSide(seller, "B") }
	for want, rows := range map[string][]protocol.Obligation{
		"[UNMATCHED UNMATCHED UNMATCHED   UNMATCHED ALREADY_MATCHED]": {first, second, second, partner(second), second, first, withdrawal(second)},
		"[UNMATCHED  SIDE_WITHDRAWN UNMATCHED UNMATCHED]":             {first, withdrawal(second), second, first, partner(second)},
		"[ UNMATCHED SIDE_WITHDRAWN  SIDE_WITHDRAWN UNMATCHED]":       {withdrawal(first), second, first, withdrawal(second), second, partner(second)},
	} {
		order := func(w *story.World, rows ...protocol.Obligation) []protocol.Answer {
			w.Block(protocol.Council, w.BatchOf(0, rows...))
			return w.Answered[len(w.Answered)-1].Answers
		}
		story.Want(t, "in one batch", reasonsOf(order(story.New(t), rows...)), want)
		w := story.New(t)
		var answers []protocol.Answer
		for _, row := range rows {
			answers = append(answers, order(w, row)...)
			restart(t, w)
		}
		story.Want(t, "with restarts", reasonsOf(answers), want)
	}
}
