package localnet

import (
	"reflect"
	"testing"
	"time"

	"korvane.example/korvane/protocol"
)

func TestSlownessIsReadOrRefused(t *testing.T) {
	got, err := ParseSlowness("sync=100ms:authority/1, reserve/0")
	want := Slowness{Nodes: []protocol.NodeID{protocol.Council.Node(1), protocol.ReserveLedger.Node(0)}, Sync: 100 * time.Millisecond}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	for _, bad := range []string{"", "sync=100ms", "sync=100:authority/1", "far=-1s:authority/1", "loss=1:authority/1", "loss=NaN:authority/1", "nap=1s:authority/1", "far=1s:authority/7", "far=1s:"} {
		if _, err := ParseSlowness(bad); err == nil {
			t.Errorf("%q was taken", bad)
		}
	}
}

func TestSitesKeepTheMeanRoundTrip(t *testing.T) {
	const mean = 30 * time.Millisecond
	for _, s := range []Sites{{}, {Uneven: true}, {LedgersApart: true}, {Uneven: true, LedgersApart: true}} {
		var sum, longest time.Duration
		for _, a := range All()[:protocol.Authorities] {
			for _, b := range All()[:protocol.Authorities] {
				sum += s.roundTrip(mean, a, b)
				longest = max(longest, s.roundTrip(mean, a, b))
			}
		}
		if got := sum / (protocol.Authorities * (protocol.Authorities - 1)); (got-mean).Abs() > time.Microsecond || longest > mean != s.Uneven {
			t.Errorf("%+v: the mean is %v, and the longest %v", s, got, longest)
		}
		if within := s.roundTrip(mean, protocol.TitleNet.Node(1), protocol.TitleNet.Node(2)); within > 0 != s.LedgersApart {
			t.Errorf("%+v: two replicas of a ledger are %v apart", s, within)
		}
	}
}
