//go:build long

package watch

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

func TestARevocationFromAnOutageSparesALaterMandateAfterARestart(t *testing.T) {
	t.Parallel()
	revokeBeforeMandate(t, nil, localnet.All()[:protocol.Authorities], nil)
}

func TestARevocationFromAnOutageSparesALaterMandateThatOnlyFourSawCome(t *testing.T) {
	t.Parallel()
	revokeBeforeMandate(t, []protocol.NodeID{5, 6}, nil, []protocol.NodeID{0})
}

// revokeBeforeMandate repeats a revocation that is older than a mandate. Some authorities miss that mandate, some are restarted after it, and some miss the repeat.
func revokeBeforeMandate(t *testing.T, missing, restarted, gone []protocol.NodeID) {
	c := createWith(t, localnet.Options{}, func(g *protocol.Genesis) {
		g.Venues, g.CycleMS = []protocol.VenueInfo{{Name: exchange, Limit: 10}}, time.Hour.Milliseconds()
	})
	check(t, c.SetOrigin(time.Now().Add(-2*time.Minute)))
	c.start(0)
	c.each(c.Kill, missing...)
	recorded := time.Now().Add(-time.Minute)
	_, err := c.as(ada).SetMandate(t.Context(), exchange, protocol.Limits{Cash: 1, Face: 1})
	check(t, err)
	c.each(c.Kill, restarted...)
	c.each(c.StartNode, slices.Concat(missing, restarted)...)
	g := plainMarket(c).gatewayWith(ada, hung)
	c.each(c.Kill, gone...)
	body, err := proto.Marshal(&gw.Instruction{Reference: "UNHEARD", Kind: &gw.Instruction_RevokeMandate{RevokeMandate: exchange}})
	check(t, err)
	g.edit(func(tx *store.Tx) {
		tx.Add(&store.Entry{Reference: "UNHEARD", Body: body, At: recorded, Basis: store.NoBasis, Outcome: store.Unknown})
	})
	g.instruct("UNHEARD", "revokeMandate", `"XAMS"`, "refused OVERTAKEN")
}
