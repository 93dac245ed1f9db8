package statement

import (
	"context"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

// shaping is a history with one trade of four parts. Two settle in cycle 4, and the others are carried and then cancelled.
type shaping struct{ history }

var shapedTrade = protocol.Obligation{
	Identity: protocol.Identity{TradeDate: cast.Today, Buyer: member, Seller: "bob", TradeID: "S1"},
	Terms:    protocol.Terms{ISIN: bond, Quantity: 80, Cash: 8000, Shape: 4},
}

func (shaping) Feed(context.Context, client.Selection) iter.Seq2[client.Page, error] {
	part := func(index int, s client.Status) client.Outcome {
		s.FirstCycle = 4
		return client.Outcome{Identity: shapedTrade.Identity, Terms: shapedTrade.Parts()[index], PartOf: shapedTrade.PartOf(index), Status: s}
	}
	settled := client.Status{State: client.Settled, Cycle: 4}
	carried := client.Status{State: client.Carried, Cycle: 4, Shortfall: client.Shortfall{Member: "bob", Asset: bond}}
	cancelled := client.Status{State: client.Rejected, Cycle: 5, Reason: protocol.Cancelled}
	return all(
		client.Page{Outcomes: []client.Outcome{part(0, settled), part(1, settled), part(2, carried), part(3, carried)}},
		client.Page{Next: client.Cursor{Cycle: 5}},
		client.Page{Outcomes: []client.Outcome{part(2, cancelled), part(3, cancelled)}},
		client.Page{Next: client.Cursor{Cycle: 6}})
}

func TestEachPartHasItsOwnMessagesUnderTheTrade(t *testing.T) {
	s := writtenIn(t, "EUR", shaping{history: history{closing: 1234}})
	reference := Reference(&shapedTrade.Identity)

	type identifiers struct{ AcctOwnrTxId, CmonId, MktInfrstrctrTxId, PoolId string }
	var confirmation struct {
		IDs   identifiers `xml:"SctiesSttlmTxConf>TxIdDtls"`
		Cash  string      `xml:"SctiesSttlmTxConf>SttldAmt>Amt"`
		Part  int         `xml:"SctiesSttlmTxConf>SplmtryData>Envlp>Obligation>PartOf>Part"`
		Whole string      `xml:"SctiesSttlmTxConf>SplmtryData>Envlp>Obligation>PartOf>Cash"`
	}
	parse(t, s, "sese.025/cycle-4/"+reference+"-02.xml", &confirmation)
	want := identifiers{AcctOwnrTxId: "NONREF", CmonId: "S1", MktInfrstrctrTxId: reference + "-02", PoolId: reference}
	if c := confirmation; c.IDs != want || c.Cash != "20.00" || c.Part != 2 || c.Whole != "80.00" {
		t.Errorf("%+v", c)
	}

	table, err := os.ReadFile(filepath.Join(s.Dir, "outcomes.csv"))
	if err != nil || !strings.Contains(string(table), bond+",20,2000,") || !strings.Contains(string(table), ",2,4,80,8000,") {
		t.Errorf("%v:\n%s", err, table)
	}
	validate(t, s)
}
