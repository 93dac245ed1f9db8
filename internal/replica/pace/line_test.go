package pace

import (
	"testing"
	"testing/synctest"
	"time"

	"korvane.example/korvane/test/knownbug"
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

// docs/PROMISES.md says that a slow liar holds the fetch of a full batch for 0.9 s at most.
func TestOneStalledReplyDoesNotLetALiarHoldAFetchForLong(t *testing.T) {
	knownbug.Expect(t, "peers-seeming-thin-line", `the liar held the fetch for`, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			const timeout, allowed, step = 100 * time.Millisecond, 900 * time.Millisecond, 10 * time.Millisecond
			var m Meter
			council := Group{Faults: 2}
			for peer := range council.Faults + 1 { // The last of them is honest.
				d := m.Begin(peer, council)
				time.Sleep(crawlTime)
				for range leastChunks {
					d.Progress()
				}
			}
			began := time.Now()
			d := m.Begin(0, council)
			for !m.AllSlow(timeout, d) {
				time.Sleep(step)
				if d.Silence() >= crawlTime {
					d.Progress()
				}
			}
			switch held := time.Since(began); {
			case held > lineMemory:
				t.Errorf("the line still seemed thin after %v", held)
			case held > allowed:
				t.Errorf("the liar held the fetch for %v", held)
			}
		})
	})
}
