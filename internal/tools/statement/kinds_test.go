package statement

import (
	"context"
	"iter"
	"testing"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

// oneWay is a history with a free delivery to the member and a payment by it, which are carried in cycle 4 and settle in cycle 5.
type oneWay struct{ history }

var oneWayTrades = []protocol.Obligation{{
	Identity: protocol.Identity{TradeDate: cast.Today, Buyer: member, Seller: "bob", TradeID: "F1"},
	Terms:    protocol.Terms{ISIN: bond, Quantity: 80, Timing: protocol.Timing{Kind: protocol.FreeDelivery}},
}, {
	Identity: protocol.Identity{TradeDate: cast.Today, Buyer: member, Seller: "bob", TradeID: "P1"},
	Terms:    protocol.Terms{ISIN: other, Cash: 1250, Timing: protocol.Timing{Kind: protocol.PaymentAlone}},
}}

func (oneWay) Feed(context.Context, client.Selection) iter.Seq2[client.Page, error] {
	page := func(s client.Status) (p client.Page) {
		s.FirstCycle = 4
		for _, o := range oneWayTrades {
			p.Outcomes = append(p.Outcomes, client.Outcome{Identity: o.Identity, Terms: o.Terms, Status: s})
		}
		return p
	}
	return all(
		page(client.Status{State: client.Carried, Cycle: 4, Shortfall: client.Shortfall{Member: "bob"}}), client.Page{Next: client.Cursor{Cycle: 5}},
		page(client.Status{State: client.Settled, Cycle: 5}), client.Page{Next: client.Cursor{Cycle: 6}})
}

func TestMessagesSayThatADeliveryIsFreeAndThatAPaymentIsAlone(t *testing.T) {
	s := writtenIn(t, "EUR", oneWay{history: history{closing: 1234}})
	type confirmation struct {
		Payment string `xml:"SctiesSttlmTxConf>TxIdDtls>Pmt"`
		Type    string `xml:"SctiesSttlmTxConf>SttlmParams>SctiesTxTp>Cd"`
		OwnType string `xml:"SctiesSttlmTxConf>SttlmParams>SctiesTxTp>Prtry>Id"`
		Face    string `xml:"SctiesSttlmTxConf>QtyAndAcctDtls>SttldQty>Qty>FaceAmt"`
		Cash    string `xml:"SctiesSttlmTxConf>SttldAmt>Amt"`
		Way     string `xml:"SctiesSttlmTxConf>SttldAmt>CdtDbtInd"`
		Kind    string `xml:"SctiesSttlmTxConf>SplmtryData>Envlp>Obligation>Kind"`
	}
	for i, want := range []confirmation{
		{Payment: "FREE", Type: "TRAD", Face: "800.00", Kind: "free"},
		{Payment: "APMT", OwnType: "PFOD", Face: "0.00", Cash: "12.50", Way: "DBIT", Kind: "payment"},
	} {
		o := &oneWayTrades[i]
		var got confirmation
		parse(t, s, "sese.025/cycle-5/"+Reference(&o.Identity)+".xml", &got)
		if got != want {
			t.Errorf("got %+v, want %+v", got, want)
		}
		side := protocol.SideID{Identity: o.Identity, From: protocol.BuyerParty, Reference: "R"}
		if err := s.WriteUnmatched(client.SideStatus{SideID: side, State: client.Unmatched, Terms: o.Terms}); err != nil {
			t.Fatal(err)
		}
	}
	validateAll(t, s, map[string]int{"sese.024": 4, "sese.025": 2, "secl.010": 1})
}
