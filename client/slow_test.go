package client

import (
	"net/http"
	"testing"
	"time"

	"korvane.example/korvane/api"
	"korvane.example/korvane/protocol"
)

func TestASlowNodeIsAskedLastUntilItSaysOtherwise(t *testing.T) {
	w := newWorld(t)
	n := w.seat(protocol.Council.Node(3))
	n.noteResponse(http.Header{api.SlowHeader: {"1"}}, time.Millisecond)
	if (&node{owner: n}).standing(time.Time{}, true) != passedOver {
		t.Error("its worker is not passed over")
	}
	n.heardAt = time.Now().Add(time.Hour)
	for range protocol.Authorities {
		if ranked := w.ranked(protocol.Council); ranked[protocol.Authorities-1] != n {
			t.Fatal("it is not asked last")
		}
	}
	// Its real answers have no such header.
	for later, end := time.Now(), time.Now().Add(time.Minute); n.standing(later, false) != healthy; later = later.Add(time.Hour) {
		if time.Now().After(end) {
			t.Fatal("it is never asked again")
		}
		time.Sleep(50 * time.Millisecond)
	}
}
