package gateway

import (
	"context"
	"testing"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

const givingUp = `"giveUpClose": {"tradeDate": "2027-01-04", "buyer": "Ada", "seller": "Bob", "tradeId": "R"}`

var (
	waitingClose = client.Status{State: client.Waiting}
	settledClose = client.Status{State: client.Settled}
	givenUpClose = client.Status{State: client.Rejected, Reason: protocol.Cancelled, Cycle: 9}
)

// A repoNetwork has a repo that has opened, under every identity.
type repoNetwork struct {
	emptyNetwork
	closing client.Status
	err     error
}

func (n repoNetwork) Trades(context.Context, ...protocol.Identity) ([]client.Trade, error) {
	parts := []client.PartStatus{{CloseMS: 1, Status: client.Status{State: client.Settled}}, {CloseMS: 1, Status: n.closing}}
	return []client.Trade{{Status: client.Status{State: client.Shaped, FirstCycle: 1, Parts: parts}}}, n.err
}

// startGivingUp has the request G approved, and answered as if the network had kept it.
func startGivingUp(t *testing.T) *fixture {
	f := start(t)
	f.give("G", givingUp, "awaiting_approval")
	f.ask(Approve, "Approve", `{"reference": "G"}`, 200, `"unknown"`)
	_, err := store.Update(f.Context(), f.store, func(tx *store.Tx) bool {
		e := tx.Entry("G")
		setResult(e, kept(protocol.CancellationRequested))
		tx.Save(e)
		return true
	})
	f.must(err)
	return f
}

func TestTheSweepChecksARequestToGiveUpAClose(t *testing.T) {
	for want, closing := range map[string]client.Status{store.Unknown: waitingClose, saved: givenUpClose} {
		t.Run(want, func(t *testing.T) {
			f := startGivingUp(t)
			f.network = repoNetwork{closing: closing}
			f.recovered = func(protocol.Group) uint32 { return 1 }
			if !f.sweep(f.byItself(t.Context())) {
				t.Error("the sweep does not go on")
			}
			f.recorded("G", want)
		})
	}
}

func TestARequestToGiveUpACloseWaitsOnlyUntilThatHasEnded(t *testing.T) {
	f := startGivingUp(t)
	o, err := store.View(t.Context(), f.store, func(tx *store.Tx) *order { return f.names(tx).order(tx.Entry("G")) })
	f.must(err)
	for want, closing := range map[string]client.Status{" ": waitingClose, "saved CANCELLED": givenUpClose, "saved ALREADY_ENDED": settledClose} {
		f.network = repoNetwork{closing: closing}
		if r := o.read(t.Context(), &o.entry); r.GetOutcome()+" "+r.GetReason() != want {
			t.Errorf("a close that is %s reads as %v, and not as %q", closing.State, r, want)
		}
	}
}

func TestGivingUpACloseIsDeclinedOnlyWhileTheNetworkShowsThatClose(t *testing.T) {
	f := start(t)
	f.give("G", givingUp, "awaiting_approval")
	f.give("H", givingUp, "awaiting_approval")
	f.network = repoNetwork{err: context.DeadlineExceeded}
	f.ask(Approve, "Decline", `{"reference": "G"}`, 200, `"unknown"`, "DECLINING")
	f.network = repoNetwork{closing: givenUpClose}
	f.ask(Approve, "Decline", `{"reference": "G"}`, 400, "Its outcome is refused", "in force already")
	f.network = repoNetwork{closing: waitingClose}
	f.ask(Approve, "Decline", `{"reference": "H"}`, 200, `"declined"`, "another desk")
	f.signatures(0, 0)
}
