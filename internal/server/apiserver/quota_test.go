package apiserver

import (
	"fmt"
	"testing"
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

func TestALeagueThatHoldsTheQuotaCannotKeepOutASmallCall(t *testing.T) {
	const size, small, league = 32 << 10, 128, 100
	r := newQuota(size)
	for member := range league {
		for rows := 1024; rows >= minCost; rows /= 2 {
			fill(r, fmt.Sprint("league", member), rows)
		}
	}
	if calls := fill(r, "honest", small); calls != 1 {
		t.Errorf("beside a league of %d, a member got %d small calls in, want 1", league, calls)
	}
	for member := range 1000 {
		fill(r, fmt.Sprint("more", member), small)
	}
	if r.used > size+size/2 {
		t.Errorf("%d rows are in progress, in a quota of %d", r.used, size)
	}
}
