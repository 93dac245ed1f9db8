//go:build long

package watch

import (
	"testing"
	"time"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
)

// The back office gives up on a hold and a revocation while the council is away, and the gateway is restarted meanwhile.
func TestAGatewaySendsHoldsAndRevocationsFromAnOutageByItself(t *testing.T) {
	t.Parallel()
	c := createWith(t, localnet.Options{}, func(g *protocol.Genesis) { g.Venues = []protocol.VenueInfo{{Name: exchange, Limit: 10}} })
	c.start(0)
	m := plainMarket(c)
	g := m.gatewayWith(ada, hung)
	m.gatewayWith(bob, hung).instruct("S", "side", m.deal("S", "1.00"), "saved UNMATCHED")
	g.instruct("S", "side", m.deal("S", "1.00"), "saved")
	g.instruct("GO", "mandate", `{"venue": "XAMS", "cash": "5.00", "face": "0.00"}`, "awaiting_approval SECOND_PERSON")
	g.approve("GO", "saved")

	council := localnet.All()[:protocol.Authorities]
	c.each(c.Kill, council...)
	g.play([]step{
		{"HOLD", "hold", named("S"), "unknown NOT_SEALED"},
		{"FIRST", "urgent", named("S"), "unknown NOT_SEALED"},
		{"STOP", "revokeMandate", `"XAMS"`, "unknown NOT_SEALED"},
	})
	g.kill()
	g = m.gatewayWith(ada, hung)
	c.each(c.StartNode, council...)
	check(t, c.WaitReady(t.Context(), council...))
	back := time.Now()
	for _, reference := range []string{"STOP", "HOLD"} {
		await(t, reference+" to be saved", func() bool {
			found, _ := try[gw.FindResponse](g, `{"target": `+named(reference)+`}`)
			return found.GetRecord().GetResult().GetOutcome() == "saved"
		})
		t.Logf("%s is saved %v after the council was ready", reference, time.Since(back))
	}
	await(t, "the network to show both, and no more", func() bool {
		s := g.statusOf("S")
		return s.OnHoldBy == "buyer" && !s.Urgent && !call[gw.ListMandatesResponse](g, "{}").Mandates[0].Live
	})
}
