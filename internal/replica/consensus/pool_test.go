package consensus

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestEntriesThatCanWaitDoSoOnlyAfterARunOfBlocksAndForOnePeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPool(0, 4)
		p.canWait = func(entry []byte) bool { return string(entry) == "batch" }
		var key [32]byte
		// block adds entries, and returns how long the consensus waits before it begins their block.
		block := func(entries ...string) time.Duration {
			start, first := time.Now(), key
			for _, entry := range entries {
				key[0]++
				p.add(0, key, false, []byte(entry), true)
			}
			<-p.ready()
			p.began(time.Now())
			for first != key {
				first[0]++
				p.ordered(first)
			}
			return time.Since(start)
		}
		want := func(what string, got, want time.Duration) {
			t.Helper()
			if got != want {
				t.Errorf("%s waited %v, not %v", what, got, want)
			}
		}
		for range promptBlocks + 1 {
			want("one of the first batches", block("batch"), 0)
		}
		want("a later batch", block("batch"), blockPeriod)
		for range 50 {
			want("a batch beside a cut", block("batch", "cut"), 0)
		}
		want("a batch after many quick blocks", block("batch"), blockPeriod)
		time.Sleep(3 * blockPeriod)
		want("a batch after a pause", block("batch")+block("batch"), 0)
	})
}

func TestAnEntryThatIsWithheldIsSentAsSoonAsItMayBe(t *testing.T) {
	p, withheld, now := newPool(0, 4), true, time.Now().Add(time.Second)
	p.withheld = func([]byte) bool { return withheld }
	p.add(0, [32]byte{}, false, []byte("rows"), false)
	if due, proposed := p.tick(now.Add(time.Hour), false), p.oldest(MaxEntry); len(due) != 0 || len(proposed) != 1 {
		t.Errorf("it sends %q, and proposes %q", due, proposed)
	}
	withheld = false
	if due := p.tick(now.Add(time.Hour+forwardAfter), false); len(due) != 1 {
		t.Errorf("it then sends %q", due)
	}
}
