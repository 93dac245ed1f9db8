package intake_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

// A node archives only the kinds of record that its state machine calls serial.
func TestAForgottenTradeCanLeaveTheDataFolder(t *testing.T) {
	knownbug.Expect(t, "disks-fill-for-good", `can never be archived`, func(t *testing.T) {
		w := story.New(t, func(g *protocol.Genesis) { g.CycleMS = (12 * time.Hour).Milliseconds() })
		w.Deposit("ada", protocol.CashName, 100)
		w.Deposit("bob", "GILT", 4)
		forward := bargain("FORWARD", 100)
		forward.SettlementDate = cast.Today.AddDays(20)
		trade := w.Obligation(forward)
		w.Submit(trade)
		lastDay := w.Net.LastDayOf(trade.Timing, cast.Today)
		w.SettleUntil(lastDay.AddDays(2*w.Net.TradeDays + 4))
		w.Holds("bob", protocol.CashName, 100, 0)
		story.Want(t, "a retry", w.Submit(trade)[0].Reason, protocol.Forgotten)
		shard := w.Shards[w.Net.Shard(&trade.Identity)]
		if _, kept := shard.Days(); t.Failed() || kept <= lastDay {
			t.Fatalf("the trade still matters: days are kept from %d", kept)
		}

		for key := range w.Records[shard].(machine.Memory) {
			if strings.Contains(key, trade.TradeID) && !slices.Contains(shard.Serials(), key[0]) {
				t.Errorf("record %q can never be archived", key)
			}
		}
	})
}

// A shard waits for any archived record that it reads, so a cure must not have it read one.
func TestARetryOfAnOpenForwardNeedsNoArchivedRecord(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.CycleMS = (12 * time.Hour).Milliseconds() })
	forward := bargain("FORWARD", 100)
	forward.SettlementDate = cast.Today.AddDays(20)
	trade := w.Obligation(forward)
	first := w.Submit(trade)
	shard := w.Shards[w.Net.Shard(&trade.Identity)]
	records := w.Records[shard].(machine.Memory)
	ofThatDay := slices.Collect(maps.Keys(records))
	w.SettleUntil(cast.Today.AddDays(19))
	_, kept := shard.Days()
	story.Want(t, "that its day is archived", kept > cast.Today.AddDays(1), true)
	for _, key := range ofThatDay {
		if slices.Contains(shard.Serials(), key[0]) {
			delete(records, key)
		}
	}
	story.Want(t, "a retry", w.Submit(trade), first)
}
