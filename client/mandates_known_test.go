package client

import (
	"slices"
	"testing"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

// Nobody lies. Alice has a purchase open, then more purchases and sales, and then one sale. Each authority is at one of those moments.
func TestAMandatesOpenAmountsAreOfOneMoment(t *testing.T) {
	knownbug.Expect(t, "reads-not-at-one-point", `which were never open together`, func(t *testing.T) {
		w := newWorld(t)
		moments := []protocol.Limits{{Cash: 10}, {Cash: 20, Face: 20}, {Face: 10}}
		for authority, moment := range []int{0, 0, 1, 2, 2} {
			w.give(byzantine(func(m *pb.GetMandatesResponse) {
				m.Mandates[0].OpenCash = moments[moment].Cash
				m.Mandates[0].OpenFace = moments[moment].Face
			}), council, authority)
		}
		w.give(refusing(protocol.NotReady), council, 5, 6)
		mandates, err := w.alice.Mandates(w.ctx, "")
		if w.must(err); !slices.Contains(moments, mandates[0].Open) {
			t.Errorf("alice sees %+v, which were never open together", mandates[0].Open)
		}
	})
}
