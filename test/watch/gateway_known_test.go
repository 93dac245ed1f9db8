//go:build long

package watch

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

func TestARevocationFromAnOutageSparesALaterMandateAfterARestart(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "outage-revocation-ends-later-mandate", `UNHEARD.*saved`, func(t *testing.T) {
		c := createWith(t, localnet.Options{}, func(g *protocol.Genesis) {
			g.Venues, g.CycleMS = []protocol.VenueInfo{{Name: exchange, Limit: 10}}, time.Hour.Milliseconds()
		})
		check(t, c.SetOrigin(time.Now().Add(-2*time.Minute)))
		c.start(0)
		recorded := time.Now().Add(-time.Minute)
		_, err := c.as(ada).SetMandate(t.Context(), exchange, protocol.Limits{Cash: 1, Face: 1})
		check(t, err)
		council := localnet.All()[:protocol.Authorities]
		c.each(c.Kill, council...)
		c.each(c.StartNode, council...)
		_, err = c.as(ada).Mandates(t.Context(), exchange)
		check(t, err)
		g := plainMarket(c).gatewayWith(ada, hung)
		body, err := proto.Marshal(&gw.Instruction{Reference: "UNHEARD", Kind: &gw.Instruction_RevokeMandate{RevokeMandate: exchange}})
		check(t, err)
		g.edit(func(tx *store.Tx) {
			tx.Add(&store.Entry{Reference: "UNHEARD", Body: body, At: recorded, Basis: store.NoBasis, Outcome: store.Unknown})
		})
		g.instruct("UNHEARD", "revokeMandate", `"XAMS"`, "refused OVERTAKEN")
	})
}
