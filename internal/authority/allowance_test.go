package authority

import (
	"testing"
	"time"
)

func TestOnlyRowsThatSaveNothingSpendAnAllowance(t *testing.T) {
	var a allowances
	now := time.Now()
	want := func(when, caller string, rows int) {
		t.Helper()
		if got := a.left(caller, now); got != rows {
			t.Errorf("%s, %s has %d rows left, and should have %d", when, caller, got, rows)
		}
	}
	a.charge("ada", 10*maxAllowance, 10*maxAllowance, now)
	want("after sending every row twice", "ada", maxAllowance)
	a.charge("mallory", 0, maxAllowance, now)
	want("after a flood of retries", "mallory", 0)
	want("beside that flood", "ada", maxAllowance)
	now = now.Add(time.Minute)
	want("a minute later", "mallory", 60*allowancePerSecond)
	a.charge("mallory", 0, 1, now)
	want("after a call with one retry", "mallory", 60*allowancePerSecond-idleCallRows)
	now = now.Add(24 * time.Hour)
	want("a day later", "mallory", maxAllowance)
}
