package transport

import (
	"testing"
	"time"
)

func TestABudgetChargesForWorkAndNotForWaiting(t *testing.T) {
	const cores = 0.001
	for _, bytes := range []int{1, shortMessage + 1} {
		b := newBudget(cores)
		for range 5 {
			if wait := b.spend(bytes, func() { time.Sleep(maxElapsed) }); wait > 0 {
				t.Errorf("handlers of %d bytes that only slept made their sender wait %v", bytes, wait)
			}
		}
		wait := b.spend(bytes, func() {
			for until := threadTime() + maxSaved + 200*time.Millisecond; threadTime() < until; {
			}
		})
		if wait < 100*time.Second {
			t.Errorf("a sender of %d bytes that is 200 ms over a budget of %v cores waits only %v", bytes, cores, wait)
		}
	}
}

func TestMessagesThatNoHandlerTakesAreChargedToo(t *testing.T) {
	b := newBudget(0.001)
	for range maxSaved / (MaxMessage * byteCharge) {
		b.spend(MaxMessage, func() {})
	}
	if wait := b.spend(2*MaxMessage, func() {}); wait <= 0 {
		t.Error("a sender has used more than its budget, and need not wait")
	}
}
