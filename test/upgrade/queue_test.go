//go:build long

package upgrade

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

// A trade that Bob cannot deliver fills Ada's mandate, so that what the release has queued behind it stays queued until the test cancels that trade.
func TestWhatTheReleaseHasQueuedSettlesUnderTheLatestVersion(t *testing.T) {
	t.Parallel()
	old, latest := buildRelease(t, releases[2]), harness.Korvane(t)
	o, local := openOfficeOn(t, old, localnet.Options{Binary: old})
	r := &roll{Cluster: local, t: t, ctx: o.ctx, sdk: client.New(local.Network())}
	defer r.sdk.Close()
	o.ask("mandate --member Ada XAMS --cash 100 --face 0")
	o.ask("mandate --member Bob XAMS --cash 100000 --face 100000")
	key, err := client.LoadKey(local.VenueKeyPath("XAMS"))
	must(t, err)
	send := func(id string, quantity uint64) protocol.Obligation {
		trade := protocol.Obligation{
			Identity: protocol.Identity{TradeDate: protocol.DateOf(o.today), Buyer: "Ada", Seller: "Bob", TradeID: id, Venue: "XAMS"},
			Terms:    protocol.Terms{ISIN: bond, Quantity: quantity, Cash: 100},
		}
		answers, err := r.sdk.As("XAMS", key).Submit(r.ctx, trade)
		must(t, err)
		same(t, "that "+id+" is saved", answers[0].Saved(), true)
		return trade
	}
	// Version 2 queues only after an outage of a minute or more. So all nodes come back with clocks that have gone on by two.
	restart := func(program string, ids ...protocol.NodeID) {
		for _, id := range ids {
			must(t, r.Kill(id))
			r.Configure(id, localnet.NodeOptions{Binary: program, ClockOffset: 2 * time.Minute})
		}
		r.start(ids...)
	}
	restart(old, localnet.All()...)
	// Its patience counts from a trade's first cycle. One that is saved ahead of the overdue cuts would have hardly any left.
	due := r.Network().Due(time.Now().Add(2 * time.Minute))
	await(r.ctx, t, "the missed cycles to be final", func() (bool, error) {
		last, err := r.sdk.LastCommitted(r.ctx)
		return last >= due, err
	})
	short := send("short", 1000)
	queued := []protocol.Obligation{send("first", 1), send("second", 1)}
	wantQueued := func(when string, by uint64) {
		for _, trade := range queued {
			s := r.awaitStatus("Ada", trade, func(s client.Status) bool { return s.Final() || s.State == client.Carried && s.Cycle >= by })
			same(t, trade.TradeID+" "+when, fmt.Sprint(s.State, s.Reason), fmt.Sprint(client.Carried, protocol.OverMandate))
		}
	}
	wantQueued("at the release", 0)

	for _, id := range localnet.All() {
		restart(latest, id)
	}
	must(t, r.Enact(r.ctx, r.sdk, protocol.SetVersion{Version: protocol.Version}))
	wantQueued("after the switch", r.sdk.Network().Since+1)

	cancellation := short.Cancellation()
	must(t, errors.Join(r.as("Ada").SignObligation(&cancellation), r.as("Bob").SignObligation(&cancellation)))
	_, err = r.as("Ada").Cancel(r.ctx, cancellation)
	must(t, err)
	var cycles []uint64
	for _, trade := range queued {
		end := r.awaitStatus("Ada", trade, client.Status.Final)
		same(t, "the end of "+trade.TradeID, end.State, client.Settled)
		cycles = append(cycles, end.Cycle)
	}
	if first, second := cycles[0], cycles[1]; first >= second {
		t.Errorf("the mandate has room for one, and they settled in cycles %d and %d", first, second)
	}
	history := t.TempDir()
	for _, command := range []string{"export", "audit"} {
		run(r.ctx, t, latest, command, "--genesis", r.GenesisPath(), "--history", history)
	}
}
