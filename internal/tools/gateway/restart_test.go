package gateway

import (
	"errors"
	"testing"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/gateway/credit"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

// restartKnowing restarts the gateway where it can learn of no later configuration version.
func (f *fixture) restartKnowing(net *protocol.Network) {
	f.whileStopped(func() { f.client = client.New(net, client.FailFast()) })
}

func TestARepeatFindsItsAccountBeforeTheAmendmentsAreKnown(t *testing.T) {
	f, _ := startFirm(t)
	f.give("waits", clientSide("C1", "900.00"), "awaiting_approval")
	f.give("stop", `"cancel": {"reference": "waits"}`, "noted")
	f.restartKnowing(f.cluster.Network())
	f.give("stop", `"cancel": {"reference": "waits"}`, "noted")
}

func TestNoAccountIsRefusedBeforeTheAmendmentsAreKnown(t *testing.T) {
	f, c1 := startFirm(t)
	amended := f.client.Network()
	f.give("waits", clientSide("C1", "900.00"), "awaiting_approval")
	f.give("early", `"cancel": {"reference": "late"}`, "provisional")
	f.restartKnowing(f.cluster.Network())
	f.give("stop", `"hold": {"reference": "waits"}`, `"unknown"`)
	f.give("fits", clientSide("C1", "60.00"), `"unknown"`)
	f.give("late", clientSide("C1", "1.00"), "WRONG_ACCOUNT")
	f.ask(Read, "GetPositions", `{"account": "C1"}`, 503)
	f.ask(Read, "GetInfo", "{}", 200, `"cashToday":"60.00"`)
	f.signatures(0, 0)

	f.restartKnowing(amended)
	f.as("C1").network = emptyNetwork{f.as("C1").firm, f.key}
	f.give("stop", `"hold": {"reference": "waits"}`, "noted")
	before := c1.asked.Load()
	f.give("fits", clientSide("C1", "60.00"), "jammed")
	if got := c1.asked.Load() - before; got != 1 {
		t.Errorf("the account's key was asked %d times", got)
	}
}

func TestAHoldFromAnOutageFindsItsAccount(t *testing.T) {
	f, _ := startFirm(t)
	f.give("P", largePayment, "awaiting_approval")
	away := f.otherHost()
	away.whileStopped(func() { away.accountKeys = f.accountKeys })
	away.line.cut.Store(true)
	f.give("waits", clientSide("C1", "900.00"), "awaiting_approval")
	away.give("stop", `"hold": {"reference": "waits"}`, "NOT_SEALED")
	away.line.cut.Store(false)
	away.must(away.sealer.sealAll(t.Context()))
	away.give("Q", largePayment, "awaiting_approval") // Any decision takes the outbox in.
	if e, err := away.entry(t.Context(), "waits"); err != nil || !e.Hold {
		t.Errorf("the side is %+v: %v", e, err)
	}
}

func TestAListReplacesWhatItsCopyHasYetToLearnOf(t *testing.T) {
	knownbug.Expect(t, "old-copy-keeps-replaced-limits", "Bob still has a limit", func(t *testing.T) {
		f := start(t)
		f.give("P", largePayment, "awaiting_approval")
		old := f.otherHost()
		old.line.cut.Store(true)
		set := func(host *fixture, c credit.Change) error {
			return credit.Set(t.Context(), host.store, "test", store.Lender, c, f.client.Network().Currency)
		}
		lent := credit.Change{Lines: []store.Line{{Party: "Bob", Limit: 1000_00}}, Bonds: []store.Bond{{ISIN: "XS0000000009", Price: 100 * credit.Percent}}}
		f.must(errors.Join(set(f, lent), f.sealer.sealAll(t.Context())))
		f.must(set(old, credit.Change{Alone: true})) // That is lend --stop.
		old.line.cut.Store(false)
		f.must(old.sealer.sealAll(t.Context()))
		line, err := store.View(t.Context(), old.store, func(tx *store.Tx) store.Line { return tx.Line(store.Lender, "Bob") })
		f.must(err)
		if line.Limit > 0 {
			t.Error("Bob still has a limit")
		}
	})
}
