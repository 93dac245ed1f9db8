package statement

import (
	"context"
	"fmt"
	"iter"
	"testing"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

// dating is a history with a trade for yesterday, one for today and one for tomorrow. The first two are carried.
type dating struct{ history }

func datedOutcome(day int) client.Outcome {
	o := client.Outcome{
		Identity: protocol.Identity{TradeDate: cast.Today - 1, Buyer: member, Seller: "bob", TradeID: fmt.Sprint("D", day)},
		Terms:    protocol.Terms{ISIN: bond, Quantity: 1, Cash: 100, Timing: protocol.Timing{SettlementDate: cast.Today.AddDays(day)}},
		Status:   client.Status{State: client.Waiting, FirstCycle: 4, Cycle: 4, TriedUntil: cast.Today + 3},
	}
	if day <= 0 {
		o.State = client.Carried
		o.Shortfall = client.Shortfall{Member: "bob", Asset: bond}
	}
	return o
}

func (dating) Feed(context.Context, client.Selection) iter.Seq2[client.Page, error] {
	return all(client.Page{Outcomes: []client.Outcome{datedOutcome(-1), datedOutcome(0), datedOutcome(1)}}, client.Page{Next: client.Cursor{Cycle: 6}})
}

func TestATradeIsPendingUntilItsDateIsOver(t *testing.T) {
	s := writtenIn(t, "EUR", dating{history: history{closing: 1234}})
	type advice struct {
		Pending string `xml:"SctiesSttlmTxStsAdvc>SttlmSts>Pdg>Rsn>Cd>Cd"`
		Failing string `xml:"SctiesSttlmTxStsAdvc>SttlmSts>Flng>Rsn>Cd>Cd"`
		Date    string `xml:"SctiesSttlmTxStsAdvc>TxDtls>SttlmDt>Dt>Dt"`
	}
	for day, want := range map[int]advice{
		-1: {Failing: "CLAC", Date: "2027-01-14"}, 0: {Pending: "CLAC", Date: "2027-01-15"}, 1: {Pending: "FUTU", Date: "2027-01-16"},
	} {
		var got advice
		parse(t, s, "sese.024/cycle-4/"+Reference(new(datedOutcome(day).Identity))+".xml", &got)
		if got != want {
			t.Errorf("the trade for day %d has %+v, and not %+v", day, got, want)
		}
	}
	validateAll(t, s, map[string]int{"sese.024": 3})
}
