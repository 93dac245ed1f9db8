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

// internal/replica/README.md says that a slow liar holds the fetch of a full batch for 0.9 s at most.
const timeoutOfABatch, longestHold = 100 * time.Millisecond, 900 * time.Millisecond

// reply has a peer send so many chunks, each after the wait that is given for its number.
func reply(m *Meter, peer int, of Group, chunks int, wait func(chunk int) time.Duration) *Download {
	d := m.Begin(peer, of)
	for chunk := range chunks {
		time.Sleep(wait(chunk))
		d.Progress()
	}
	return d
}

func evenly(wait time.Duration) func(int) time.Duration {
	return func(int) time.Duration { return wait }
}

// stalling is a reply that keeps a pace, but for one long wait before one of its chunks.
func stalling(before int, stall, others time.Duration) func(int) time.Duration {
	return func(chunk int) time.Duration {
		if chunk == before {
			return stall
		}
		return others
	}
}

// heldByALiar returns how long a liar that drips its reply has a fetch to itself.
func heldByALiar(m *Meter, of Group, drip time.Duration) time.Duration {
	began := time.Now()
	d := m.Begin(0, of)
	for !m.AllSlow(timeoutOfABatch, d) {
		time.Sleep(timeoutOfABatch / 10)
		if d.Silence() >= drip {
			d.Progress()
		}
	}
	return time.Since(began)
}

func TestOneStalledReplyDoesNotLetALiarHoldAFetchForLong(t *testing.T) {
	for _, c := range []struct {
		chunks, before int
		stall          time.Duration
	}{
		{chunks: leastChunks, before: 0, stall: crawlTime},
		{chunks: leastChunks, before: leastChunks - 1, stall: crawlTime},
		{chunks: 64, before: 0, stall: 19 * time.Second},
		{chunks: 64, before: 30, stall: 19 * time.Second},
	} {
		for _, liars := range []func(int) time.Duration{stalling(0, crawlTime, 0), evenly(crawlTime)} {
			for _, drip := range []time.Duration{crawlTime, timeoutOfABatch / 2} {
				synctest.Test(t, func(t *testing.T) {
					var m Meter
					council := Group{Faults: 2}
					for liar := range council.Faults {
						reply(&m, liar, council, leastChunks, liars)
					}
					reply(&m, council.Faults, council, c.chunks, stalling(c.before, c.stall, time.Millisecond/4))
					if got := m.Patience(); got > timeoutOfABatch {
						t.Errorf("after %+v, no timeout is under %v", c, got)
					}
					if held := heldByALiar(&m, council, drip); held > longestHold {
						t.Errorf("after %+v, the liar held the fetch for %v with a chunk every %v", c, held, drip)
					}
				})
			}
		}
	}
}

// On a thin line a reply may wait long behind cancelled ones, and then be over soon. A liar can send all its chunks at once.
func TestALineIsKnownToBeThinThoughRepliesWaitAndALiarSendsInBursts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perChunk = time.Second / 8
		var m Meter
		ledger := Group{Faults: 1}
		reply(&m, 0, ledger, leastChunks, stalling(0, crawlTime, perChunk))
		reply(&m, 1, ledger, 12, stalling(0, crawlTime, perChunk))
		reply(&m, 2, ledger, 12, stalling(0, crawlTime, 0))
		if got := m.Patience(); got < thinChunks*perChunk {
			t.Errorf("no timeout is under %v, and the line needs %v", got, thinChunks*perChunk)
		}
	})
}

// aReplyTook is how long each peer of thinLine needed for 2 MiB.
const aReplyTook = 16 * time.Second

// thinLine returns a meter that has just seen good replies crawl, from the liars of a group and from one honest peer.
func thinLine(of Group) *Meter {
	m := new(Meter)
	for peer := range of.Faults + 1 {
		reply(m, peer, of, thinChunks, evenly(aReplyTook/thinChunks)).Won()
	}
	return m
}

// overtake has one honest peer's reply make another's needless.
func overtake(m *Meter, of Group) {
	rival := m.Begin(of.Faults+1, of)
	reply(m, of.Faults, of, thinChunks, evenly(aReplyTook/thinChunks)).Won(rival)
}

// The line may have become fast meanwhile, and the liar does not let that show.
func TestALiarCannotHideBehindALineThatWasThin(t *testing.T) {
	for _, c := range []struct{ rest, drip, most time.Duration }{
		{rest: 0, drip: time.Hour, most: aReplyTook + 2*time.Second},
		{rest: 0, drip: time.Second / 2, most: leniency*aReplyTook + time.Second},
		{rest: memory, drip: time.Hour, most: longestHold},
		{rest: memory, drip: time.Second / 2, most: longestHold},
	} {
		synctest.Test(t, func(t *testing.T) {
			council := Group{Faults: 2}
			m := thinLine(council)
			overtake(m, council)
			time.Sleep(c.rest)
			if held := heldByALiar(m, council, c.drip); held > c.most {
				t.Errorf("after a rest of %v, the liar held the fetch for %v with a chunk every %v", c.rest, held, c.drip)
			}
		})
	}
}

func TestALineThatWasThinIsTriedWithNoMorePeersThanIncludeAnHonestOne(t *testing.T) {
	for _, c := range []struct {
		rest time.Duration
		want int
	}{{rest: 0, want: 1}, {rest: memory, want: 3}} {
		synctest.Test(t, func(t *testing.T) {
			council := Group{Faults: 2}
			m := thinLine(council)
			overtake(m, council)
			time.Sleep(c.rest)
			var open []*Download
			for began := time.Now(); time.Since(began) < aReplyTook; time.Sleep(timeoutOfABatch) {
				if m.AllSlow(timeoutOfABatch, open...) {
					open = append(open, m.Begin(len(open), council))
				}
			}
			if len(open) != c.want {
				t.Errorf("after a rest of %v, %d peers were asked for a reply that waits behind others, and not %d", c.rest, len(open), c.want)
			}
		})
	}
}

// A fetch that overtook no other leaves nothing on the line, so an honest peer's chunks would come at the line's pace.
func TestAThinLineExcusesALiarOnlyForTheChunksThatItSends(t *testing.T) {
	const perChunk = aReplyTook / thinChunks
	for _, drip := range []time.Duration{time.Hour, 4 * time.Second, 2 * leniency * perChunk} {
		synctest.Test(t, func(t *testing.T) {
			council := Group{Faults: 2}
			if held := heldByALiar(thinLine(council), council, drip); held > leniency*perChunk+longestHold {
				t.Errorf("with a chunk every %v, where the line needs %v, the liar held the fetch for %v", drip, perChunk, held)
			}
		})
	}
}

// A reply is waited for only while the cancelled one is really in its way.
func TestALiarCannotHideBehindACancelledReply(t *testing.T) {
	const perChunk, tick = aReplyTook / thinChunks, timeoutOfABatch
	for _, left := range []time.Duration{0, 20 * perChunk} {
		synctest.Test(t, func(t *testing.T) {
			council := Group{Faults: 2}
			m := thinLine(council)
			overtake(m, council)
			began, d := time.Now(), m.Begin(0, council)
			for !m.AllSlow(timeoutOfABatch, d) {
				time.Sleep(tick)
				carried := 400 // heartbeats
				if time.Since(began) <= left {
					carried = int(chunkBytes * tick / perChunk)
				}
				d.Traffic(carried, 0)
			}
			if held := time.Since(began); held < left || held > left+leniency*perChunk+longestHold {
				t.Errorf("the liar held the fetch for %v, behind %v of a cancelled reply", held, left)
			}
		})
	}
}

func TestLiarsAloneCannotKeepTheirCallsOpenByTrickling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m Meter
		for peer, want := range []bool{false, false, true} {
			d := m.Begin(peer, Group{Faults: 2})
			time.Sleep(trickleAfter)
			if d.Traffic(chunkBytes, trickleBytes-1) || d.Traffic(1, 1) != want {
				t.Errorf("when %d peers trickle, it should be %v that their replies are waited for", peer+1, want)
			}
		}
	})
}

// internal/COSTS.md says that another peer is asked after 30 timeouts, whatever comes.
func TestTheSecondPeerThatPadsGainsNoMoreThanTheFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m Meter
		var open []*Download
		for liar := range 2 {
			open = append(open, m.Begin(liar, Group{Faults: 2}))
			began := time.Now()
			for !m.AllSlow(timeoutOfABatch, open...) {
				time.Sleep(time.Millisecond)
				open[liar].Progress()
			}
			if held := time.Since(began); held > 30*timeoutOfABatch {
				t.Errorf("liar %d held the fetch for %v", liar, held)
			}
		}
	})
}

// Were it forgotten, all the peers would be asked for everything again.
func TestAThinLineIsRememberedThoughFewRepliesFitInFiveMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perChunk = 3 * time.Second
		var m Meter
		council := Group{Faults: 2}
		for peer := range 6 {
			reply(&m, peer, council, thinChunks, evenly(perChunk)).Won()
			if got := m.Patience(); peer >= council.Faults && got < thinChunks*perChunk {
				t.Errorf("after %d replies, no timeout is under %v", peer+1, got)
			}
		}
	})
}

// Copies of a reply that share a thin line bring their chunks together, with long gaps between.
func TestAGapBetweenChunksIsNoRoomOnAThinLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := thinLine(Group{Faults: 2})
		time.Sleep(lately)
		if m.HasRoom(1, time.Hour) {
			t.Errorf("there is room after %v with no chunk", lately)
		}
		time.Sleep(2 * aReplyTook)
		if !m.HasRoom(1, time.Hour) {
			t.Error("a silent peer keeps others off the line")
		}
	})
}

// A slow reply is remembered for longer than a quick one, and must not count again once that is forgotten.
func TestALineThatHasBecomeFastDoesNotSeemThinAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m Meter
		council := Group{Faults: 2}
		for peer := range council.Faults + 1 {
			reply(&m, peer, council, leastChunks, evenly(crawlTime)).Won()
		}
		reply(&m, council.Faults+1, council, thinChunks, evenly(time.Millisecond)).Won()
		for began := time.Now(); time.Since(began) < time.Hour; time.Sleep(time.Minute) {
			if got := m.Patience(); got > timeoutOfABatch {
				t.Fatalf("%v after a quick reply, no timeout is under %v", time.Since(began), got)
			}
		}
	})
}
