package pace

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAnHonestPeerCanShowALineToBeThin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m Meter
		council := Group{ID: 0, Faults: 2}
		ledger := Group{ID: 1, Faults: 1}
		receive := func(peer int, of Group, perChunk time.Duration) {
			d := m.Begin(peer, of)
			for range 64 {
				time.Sleep(perChunk)
				d.Progress()
			}
		}
		want := func(after string, least, most time.Duration) {
			if got := m.Patience(); got < least || got > most {
				t.Errorf("after %s, no timeout is under %v", after, got)
			}
		}
		receive(0, council, time.Second)
		receive(1, council, time.Second)
		receive(7, ledger, time.Second)
		want("as many have crawled as may be Byzantine", 0, 0)
		receive(2, council, time.Second/8)
		want("one more, whose reply came sooner", 8*time.Second, 9*time.Second)
		receive(3, council, time.Millisecond)
		want("a quick reply", 0, 70*time.Millisecond)
		time.Sleep(lineMemory)
		want("a long rest", 0, 0)
	})
}
