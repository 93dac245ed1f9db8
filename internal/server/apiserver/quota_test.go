package apiserver

import (
	"fmt"
	"testing"
	"time"

	"korvane.example/korvane/api"
)

func fill(r *quota, caller string, rows int) (calls int) {
	for r.take(caller, rows) {
		calls++
	}
	return calls
}

func TestAFloodGetsHalfTheQuota(t *testing.T) {
	r := newQuota(6400)
	if calls := fill(r, "flood", 100); calls != 32 {
		t.Fatalf("the flood got %d calls in, want 32", calls)
	}
	if calls := fill(r, "other", 100); calls != 16 {
		t.Fatalf("the next member got %d calls in, want 16", calls)
	}
}

// Without this a small host took in many seconds of work, its members asked other authorities as well,
// and the copies crowded out everything else.
func TestAPacedQuotaFollowsHowLongAnswersTake(t *testing.T) {
	r, now := newQuota(6400), time.Unix(1, 0)
	r.paced = true
	round := func(took time.Duration) (calls int) {
		taken := now.Add(time.Millisecond)
		calls, now = fill(r, "member", 100), taken.Add(took)
		for range calls {
			r.give("member", 100, taken, now)
		}
		return calls
	}
	for i, want := range []int{32, 16, 8, 4, 2, 1, 1, 1} {
		if calls := round(2 * slowAnswer); calls != want {
			t.Fatalf("slow round %d let in %d calls, want %d", i, calls, want)
		}
	}

	if !r.take("flood", 4096) || r.take("flood", 1) || !r.take("other", 4096) || r.take("third", lightRows+1) {
		t.Fatal("a shrunken quota should take one large call, and one more beside it")
	}
	r.give("flood", 4096, now, now)
	r.give("other", 4096, now, now)
	if calls := round(0); calls != 32 {
		t.Fatalf("after quick answers the quota let in %d calls, want 32", calls)
	}
}

// shrunkenByAFlood returns Submit's quota as it is once a flood has made answers slow. The flood has one full call in it.
func shrunkenByAFlood(t *testing.T) *quota {
	r, now := newQuota(32<<10), time.Unix(1, 0)
	r.paced = true
	for r.size > r.full/maxShrink {
		taken := now.Add(time.Millisecond)
		now = taken.Add(2 * slowAnswer)
		for range fill(r, "flood", api.MaxRows) {
			r.give("flood", api.MaxRows, taken, now)
		}
	}
	if calls := fill(r, "flood", api.MaxRows); calls != 1 {
		t.Fatalf("the flood got %d calls into the shrunken quota, want 1", calls)
	}
	return r
}

func TestAFloodAndOrdinaryTrafficCannotKeepOutALightCaller(t *testing.T) {
	r := shrunkenByAFlood(t)
	for member := range 60 {
		fill(r, fmt.Sprint("member", member), 8)
	}
	if calls := fill(r, "ada", minCost); calls != lightRows/minCost {
		t.Fatalf("a member with nothing in progress got %d small calls in, want %d", calls, lightRows/minCost)
	}
	if r.take("flood", minCost) {
		t.Fatal("the flood was taken for a light caller")
	}
}

// A caller can read a response and call again before the server has noted that the response is sent.
func TestALightCallerNeedNotWaitForItsLastResponseToBeNoted(t *testing.T) {
	r := shrunkenByAFlood(t)
	r.addUnsent("ada", minCost)
	if calls := fill(r, "ada", minCost); calls != lightRows/minCost-1 {
		t.Fatalf("beside one unsent response, a member got %d small calls in, want %d", calls, lightRows/minCost-1)
	}
}

func TestLightCallersCannotOverfillAQuota(t *testing.T) {
	r := shrunkenByAFlood(t)
	for member := range 2 * r.full / lightRows {
		fill(r, fmt.Sprint("member", member), minCost)
	}
	if r.used > r.full {
		t.Fatalf("%d rows are in progress in a quota of %d", r.used, r.full)
	}
}
