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

// serviced is a history in which the member gets a coupon and an ordinary transfer, and has its bonds redeemed.
type serviced struct{ history }

const couponID = "coupon:" + bond + ":20270115:AAAAAAAAAAAAAAAA:0"

var redemption = protocol.Identity{TradeDate: cast.Today, Buyer: "bob", Seller: member, TradeID: "redemption:" + bond + ":3"}

func (serviced) Balances(_ context.Context, ledger protocol.Group, cycle uint64) ([]client.Balance, error) {
	if ledger == protocol.TitleNet || cycle == 3 {
		return nil, nil
	}
	return []client.Balance{{Asset: "CASH", Amount: 30}}, nil
}

func (serviced) Movements(_ context.Context, ledger protocol.Group, _, _ uint64) iter.Seq2[client.Movement, error] {
	if ledger == protocol.TitleNet {
		return all[client.Movement]()
	}
	return all(
		client.Movement{Cycle: 4, Kind: "transfer", ID: couponID, Counterparty: "bob", Asset: "CASH", Amount: 20},
		client.Movement{Cycle: 4, Kind: "transfer", ID: "coupon:fee", Counterparty: "bob", Asset: "CASH", Amount: 10})
}

func (serviced) Feed(context.Context, client.Selection) iter.Seq2[client.Page, error] {
	o := client.Outcome{Identity: redemption, Terms: protocol.Terms{ISIN: bond, Quantity: 1, Cash: 1000}, Status: client.Status{State: client.Settled, FirstCycle: 5, Cycle: 5}}
	return all(client.Page{Next: client.Cursor{Cycle: 5}}, client.Page{Outcomes: []client.Outcome{o}}, client.Page{Next: client.Cursor{Cycle: 6}})
}

func TestMessagesNameACouponAndARedemption(t *testing.T) {
	s := writtenIn(t, "EUR", serviced{})
	var cash struct {
		Entries []struct {
			Standard string `xml:"BkTxCd>Domn>Fmly>SubFmlyCd"`
			Own      string `xml:"BkTxCd>Prtry>Cd"`
			Words    string `xml:"AddtlNtryInf"`
		} `xml:"BkToCstmrStmt>Stmt>Ntry"`
	}
	parse(t, s, "camt.053.xml", &cash)
	if got, want := fmt.Sprint(cash.Entries), "[{INTR TRANSFER coupon of "+bond+" due 2027-01-15, transfer "+couponID+" from bob} { TRANSFER transfer coupon:fee from bob}]"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	var confirmation struct {
		Type  string `xml:"SctiesSttlmTxConf>SttlmParams>SctiesTxTp>Cd"`
		Event string `xml:"SctiesSttlmTxConf>SplmtryData>Envlp>Obligation>Event"`
	}
	parse(t, s, "sese.025/cycle-5/"+Reference(&redemption)+".xml", &confirmation)
	if confirmation.Type != "CORP" || confirmation.Event != "redemption" {
		t.Errorf("the confirmation has %+v", confirmation)
	}
	validateAll(t, s, map[string]int{"sese.025": 1, "camt.053": 1})
}
