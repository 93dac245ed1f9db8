package statement

import (
	"context"
	"iter"
	"testing"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

// lent is a history in which the member lends cash in a repo. It opens in cycle 4, while its close waits, and closes in cycle 5.
type lent struct{ history }

var lentRepo = protocol.Obligation{
	Identity: protocol.Identity{TradeDate: cast.Today, Buyer: member, Seller: "bob", TradeID: "R1"},
	Terms:    protocol.Terms{ISIN: bond, Quantity: 80, Cash: 700_00, Timing: protocol.Timing{CloseMS: uint64(cast.Today.AddDays(1).Midnight().UnixMilli()), CloseCash: 700_06}},
}

func (lent) Feed(context.Context, client.Selection) iter.Seq2[client.Page, error] {
	leg := func(index int, state client.State, cycle uint64) client.Outcome {
		o := &lentRepo
		return client.Outcome{Identity: o.ForLeg(o.LegOf(index)), Terms: o.Parts()[index], PartOf: o.PartOf(index), Status: client.Status{State: state, FirstCycle: 4, Cycle: cycle}}
	}
	return all(
		client.Page{Outcomes: []client.Outcome{leg(0, client.Settled, 4), leg(1, client.Waiting, 4)}}, client.Page{Next: client.Cursor{Cycle: 5}},
		client.Page{Outcomes: []client.Outcome{leg(1, client.Settled, 5)}}, client.Page{Next: client.Cursor{Cycle: 6}})
}

func TestBothLegsOfARepoHaveItsReferenceAndTheirOwnDirections(t *testing.T) {
	s := writtenIn(t, "EUR", lent{history: history{closing: 1234}})
	type confirmation struct {
		Pool      string `xml:"SctiesSttlmTxConf>TxIdDtls>PoolId"`
		Movement  string `xml:"SctiesSttlmTxConf>TxIdDtls>SctiesMvmntTp"`
		Type      string `xml:"SctiesSttlmTxConf>SttlmParams>SctiesTxTp>Cd"`
		Cash      string `xml:"SctiesSttlmTxConf>SttldAmt>Amt"`
		Way       string `xml:"SctiesSttlmTxConf>SttldAmt>CdtDbtInd"`
		CloseCash string `xml:"SctiesSttlmTxConf>SplmtryData>Envlp>Obligation>Close>Cash"`
	}
	pool := Reference(&lentRepo.Identity)
	for file, want := range map[string]confirmation{
		"cycle-4/" + pool + "-01": {Pool: pool, Movement: "RECE", Type: "RVPO", Cash: "700.00", Way: "DBIT", CloseCash: "700.06"},
		"cycle-5/" + pool + "-02": {Pool: pool, Movement: "DELI", Type: "RVPO", Cash: "700.06", Way: "CRDT", CloseCash: "700.06"},
	} {
		var got confirmation
		parse(t, s, "sese.025/"+file+".xml", &got)
		if got != want {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
	side := protocol.SideID{Identity: lentRepo.Identity, From: protocol.BuyerParty, Reference: "R"}
	if err := s.WriteUnmatched(client.SideStatus{SideID: side, State: client.Unmatched, Terms: lentRepo.Terms}); err != nil {
		t.Fatal(err)
	}
	validateAll(t, s, map[string]int{"sese.024": 2, "sese.025": 2, "secl.010": 2})
}
