package gateway

import (
	"testing"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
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
