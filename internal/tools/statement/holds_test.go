package statement

import (
	"context"
	"iter"
	"testing"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// holding is a history in which the member buys three times, and each purchase is held by other parties.
type holding struct{ history }

func heldOutcome(by protocol.Party) client.Outcome {
	o := datedOutcome(-1)
	o.TradeID = by.String()
	o.Shortfall = client.Shortfall{}
	o.HeldBy = by
	return o
}

func (holding) Feed(context.Context, client.Selection) iter.Seq2[client.Page, error] {
	outcomes := []client.Outcome{heldOutcome(protocol.BuyerParty), heldOutcome(protocol.SellerParty), heldOutcome(protocol.BothParties)}
	return all(client.Page{Outcomes: outcomes}, client.Page{Next: client.Cursor{Cycle: 6}})
}

func TestAStatusAdviceSaysWhoHolds(t *testing.T) {
	s := writtenIn(t, "EUR", holding{history: history{closing: 1234}})
	for by, want := range map[protocol.Party]string{protocol.BuyerParty: "PREA", protocol.SellerParty: "PRCY", protocol.BothParties: "BOTH"} {
		var got struct {
			Failing string `xml:"SctiesSttlmTxStsAdvc>SttlmSts>Flng>Rsn>Cd>Cd"`
		}
		parse(t, s, "sese.024/cycle-4/"+Reference(new(heldOutcome(by).Identity))+".xml", &got)
		if got.Failing != want {
			t.Errorf("a hold by %s has the code %q, and not %s", by, got.Failing, want)
		}
	}
	validateAll(t, s, map[string]int{"sese.024": 3})
}
