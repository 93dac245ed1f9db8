package monitor

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTheOldestWaitIsThatOfTheOldestUnansweredCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m IntakeMeter
		first := m.Admit(10)
		time.Sleep(time.Second)
		second := m.Admit(5)
		time.Sleep(time.Second)
		m.Admit(1)()
		if got, want := m.Backlog(), (Backlog{Rows: 15, OldestWait: 2 * time.Second}); got != want {
			t.Errorf("with two calls waiting the backlog is %+v", got)
		}
		first()
		if got, want := m.Backlog(), (Backlog{Rows: 5, OldestWait: time.Second}); got != want {
			t.Errorf("with one call waiting the backlog is %+v", got)
		}
		second()
		if got := m.Backlog(); got != (Backlog{}) {
			t.Errorf("with no call waiting the backlog is %+v", got)
		}
	})
}

func TestOneFloodingMemberIsNoOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m IntakeMeter
		refuse := func(seconds int, members ...string) {
			for range seconds {
				time.Sleep(time.Second)
				for _, member := range members {
					m.Refuse(member)
				}
			}
		}
		refuse(60, "flooder")
		refuse(1, "flooder", "unlucky")
		if got, want := m.Backlog(), (Backlog{RefusedMembers: 2, RefusedCalls: 62}); got != want {
			t.Errorf("after a flood, and one refusal of another member, the backlog is %+v", got)
		}
		refuse(10, "flooder", "unlucky")
		if got := m.Backlog().Overloaded; got != 10*time.Second {
			t.Errorf("two members have been refused for 10 s, and the overload is %v", got)
		}
		time.Sleep(refusalGap)
		if got := m.Backlog(); got != (Backlog{}) {
			t.Errorf("after the refusals have ended the backlog is %+v", got)
		}
	})
}
