package client

import (
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

// readAmidTrades has nobody lie. Alice has a purchase open, then more purchases and sales, and then one sale.
// For so many answers, each authority is at one of those moments.
func readAmidTrades(t *testing.T, answers int64) {
	w := newWorld(t)
	moments := []protocol.Limits{{Cash: 10}, {Cash: 20, Face: 20}, {Face: 10}}
	for authority, moment := range []int{0, 0, 1, 2, 2} {
		var given atomic.Int64
		w.give(byzantine(func(m *pb.GetMandatesResponse) {
			open := moments[2]
			if given.Add(1) <= answers {
				open = moments[moment]
			}
			m.Mandates[0].OpenCash = open.Cash
			m.Mandates[0].OpenFace = open.Face
		}), council, authority)
	}
	w.give(refusing(protocol.NotReady), council, 5, 6)
	began := time.Now()
	mandates, err := w.alice.Mandates(w.ctx, "")
	// A host that is too busy for a second read shows nothing.
	tooBusy := answers == 1 && time.Since(began) >= lastFiguresPatience
	if w.must(err); !slices.Contains(moments, mandates[0].Open) && !mandates[0].Approximate {
		t.Fatal("a blend of figures is not marked")
	}
	if !slices.Contains(moments, mandates[0].Open) && !tooBusy {
		t.Errorf("alice sees %+v, which were never open together", mandates[0].Open)
	}
}

func TestAMandatesOpenAmountsAreOfOneMoment(t *testing.T) { readAmidTrades(t, 1) }

func TestAMandatesOpenAmountsAreOfOneMomentWhileTradesFlow(t *testing.T) {
	knownbug.Expect(t, "reads-not-at-one-point", `which were never open together`, func(t *testing.T) { readAmidTrades(t, math.MaxInt64) })
}
