package consensus

import (
	"slices"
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

func TestALongUrgentEntryGoesInTheSameBlockAsAShortOne(t *testing.T) {
	const room, short, long = 128 << 10, 100, 300 << 10
	for _, c := range []struct {
		room                 int
		urgent, others, want []int // Their lengths.
	}{
		{room: room, urgent: []int{short, long}, others: []int{short}, want: []int{short, long, short}},
		{room: room, urgent: []int{long, short}, want: []int{long, short}},
		{room: room, urgent: []int{long, short, long}, want: []int{long, short}},
		{room: room, urgent: []int{short}, others: []int{long}, want: []int{short}},
		{room: room, urgent: []int{long}, others: []int{long}, want: []int{long}},
		{room: room, others: []int{long, short}, want: []int{long}},
		{room: maxBlock, urgent: []int{MaxEntry, MaxEntry, MaxEntry}, want: []int{MaxEntry, MaxEntry}},
	} {
		p := newPool(0, 1)
		for i, length := range slices.Concat(c.urgent, c.others) {
			p.add(0, [32]byte{byte(i)}, i < len(c.urgent), make([]byte, length), true)
		}
		var got []int
		for _, entry := range p.oldest(c.room) {
			got = append(got, len(entry))
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("of %v urgent and %v other bytes, a block of %d takes %v, and not %v", c.urgent, c.others, c.room, got, c.want)
		}
	}
}
