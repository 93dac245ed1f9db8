package transport

import (
	"testing"
	"time"
)

func TestABudgetChargesForWorkAndNotForWaiting(t *testing.T) {
	const cores, long = 0.001, shortMessage + 1
	b := newBudget(cores)
	if wait := b.spend(long, func() { time.Sleep(maxSaved + 100*time.Millisecond) }); wait > 0 {
		t.Errorf("a handler that only slept made its sender wait %v", wait)
	}
	wait := b.spend(long, func() {
		for until := threadTime() + maxSaved + 200*time.Millisecond; threadTime() < until; {
		}
	})
	if wait < 100*time.Second {
		t.Errorf("a sender that is 200 ms over a budget of %v cores waits only %v", cores, wait)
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
