package apiserver

import (
	"testing"

	"korvane.example/korvane/internal/base/eviction"
)

func TestACallThatEntersTwiceGivesBackBothPlaces(t *testing.T) {
	g := &Limiter{quota: newQuota(1000), unsent: eviction.NewPool(1000)}
	g.Share(20)
	// Two admissions fill the member's share, so a place that leaked would keep a later call out.
	for call := range 3 {
		v := new(visit)
		for range 2 {
			leave, err := g.admit(v, "member", 10)
			if err != nil {
				t.Fatalf("call %d finds no room: %v", call, err)
			}
			leave()
		}
		if _, err := g.admit(new(visit), "member", 10); err == nil {
			t.Fatal("a response that is not sent yet does not count against its caller")
		}
		v.responseSent()
	}
}
