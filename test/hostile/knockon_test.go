//go:build long

package hostile

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// Ada buys from Mallory with what Trudy is to pay her. Trudy fails on purpose, so that Mallory may learn Ada's balance.
func TestTwoMembersCannotLearnAThirdsBalanceOrHaveItBlamed(t *testing.T) {
	t.Parallel()
	c, ctx := startWith(t, func(g *protocol.Genesis) { g.CarryCycles = 0 }), t.Context()
	const shortfall = 876_544
	purchase, sale := c.trade(ada, mallory, "purchase"), c.trade(trudy, ada, "sale")
	purchase.Cash = opening + shortfall
	sale.Cash = 2*opening + shortfall
	must(c.as(ada).Submit(ctx, c.signTrade(purchase, ada, mallory), c.signTrade(sale, trudy, ada)))
	final := func(member string, o protocol.Obligation) client.Status {
		for {
			if status := must(c.as(member).Status(ctx, o.Identity))[0]; status.Final() {
				return status
			}
			pause(ctx, 50*time.Millisecond)
		}
	}
	for _, told := range []struct {
		reader string
		of     protocol.Obligation
		want   client.Shortfall
	}{
		{reader: ada, of: purchase, want: client.Shortfall{Member: ada, Asset: cash, ShortfallAmount: shortfall, KnockOn: true}},
		{reader: mallory, of: purchase, want: client.Shortfall{Member: ada, Asset: cash, KnockOn: true}},
		{reader: ada, of: sale, want: client.Shortfall{Member: trudy, Asset: cash}},
		{reader: trudy, of: sale, want: client.Shortfall{Member: trudy, Asset: cash, ShortfallAmount: opening + shortfall}},
	} {
		if got := final(told.reader, told.of).Shortfall; got != told.want {
			t.Errorf("%s is told %+v of the %s, and not %+v", told.reader, got, told.of.TradeID, told.want)
		}
	}

	// Mallory asks one authority directly, far more often than it has places for proofs. Each place must come free again.
	l, authToken, id := c.dial(t, authority, binary), c.authToken(mallory, protocol.Council), api.FromIdentity(purchase.Identity)
	var proved *pb.GetOutcomeProofResponse
	for proofs := 0; proofs < 100; {
		response, err := l.GetOutcomeProof(ctx, &pb.GetOutcomeProofRequest{Pass: authToken, Identity: id})
		if err != nil && !strings.Contains(err.Error(), string(protocol.NotReady)) {
			t.Fatalf("after %d proofs: %v", proofs, err)
		}
		if response.GetProof() == nil {
			pause(ctx, 50*time.Millisecond) // This authority is a moment behind the three who answered.
			continue
		}
		proved = response
		proofs++
	}
	outcome := must(c.sdk.Network().VerifyOutcome(must(protocol.ParseOutcomeProof(proved.Proof))))
	page := must(l.GetOutcomes(ctx, &pb.GetOutcomesRequest{Pass: authToken, From: &pb.Cursor{Cycle: 1}, ToCycle: outcome.Cycle}))
	// A late cycle carries the trade, and has an outcome too.
	if outcome.Reason != protocol.Shortfall || uint64(len(page.Outcomes)) != outcome.Cycle-proved.Status.FirstCycle+1 {
		t.Fatalf("Mallory has a proof of %+v, and the page %v", outcome, page)
	}
	if status := page.Outcomes[len(page.Outcomes)-1].Status; !proto.Equal(status, proved.Status) {
		t.Errorf("Mallory is told %v in her feed, and %v with her proof", status, proved.Status)
	}
	for _, told := range page.Outcomes {
		if told.Status.Shortfall.Lacked != 0 || strings.Contains(told.Status.GetRefusal().GetMessage(), "876544") {
			t.Errorf("Mallory is told %v", told)
		}
	}
}
