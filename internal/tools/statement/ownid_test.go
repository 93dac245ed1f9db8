package statement

import (
	"encoding/xml"
	"strings"
	"testing"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

// A venue or a counterparty chooses a trade's id, which may be the member's reference for another instruction.
func TestOnlyTheMembersOwnReferenceIsGivenAsItsOwn(t *testing.T) {
	s := &Statement{Source: history{}, Network: written(t).Network}
	type ids struct{ AcctOwnrTxId, CmonId string }
	for name, c := range map[string]struct {
		venue, reference string
		want             ids
	}{
		"a venue's trade": {venue: "XAMS", want: ids{AcctOwnrTxId: "NONREF", CmonId: "1001"}},
		"a whole trade":   {want: ids{AcctOwnrTxId: "NONREF", CmonId: "1001"}},
		"matched sides":   {reference: "OUR-1", want: ids{AcctOwnrTxId: "OUR-1", CmonId: "1001"}},
	} {
		for _, state := range []client.State{client.Settled, client.Carried} {
			var message strings.Builder
			err := s.AdviseOutcome(&message, &client.Outcome{
				Identity: protocol.Identity{TradeDate: cast.Today, Buyer: member, Seller: "bob", TradeID: "1001", Venue: c.venue},
				Terms:    protocol.Terms{ISIN: bond, Quantity: 1, Cash: 100}, Status: client.Status{State: state, Cycle: 1, FirstCycle: 1}, BuyerReference: c.reference,
			}, late)
			var got struct {
				Confirmed ids `xml:"SctiesSttlmTxConf>TxIdDtls"`
				Advised   ids `xml:"SctiesSttlmTxStsAdvc>TxId"`
			}
			if err != nil || xml.Unmarshal([]byte(message.String()), &got) != nil || got.Confirmed != c.want && got.Advised != c.want {
				t.Errorf("%s, %s: got %+v and %v, want %+v", name, state, got, err, c.want)
			}
		}
	}
}
