package apiserver

import "testing"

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
