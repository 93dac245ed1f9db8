package statement

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

func TestAnUnmatchedSideHasAnAdviceWithItsCode(t *testing.T) {
	s := &Statement{Source: history{}, Network: written(t).Network, Dir: t.TempDir()}
	for i, differs := range []protocol.TermSet{0, 0, protocol.TermCash, protocol.TermQuantity, protocol.TermISIN, protocol.TermSettlementDate, protocol.TermShape} {
		id := protocol.Identity{TradeDate: cast.Today, Buyer: member, Seller: "bob", TradeID: "T"[:min(i, 1)]}
		if err := s.WriteUnmatched(client.SideStatus{
			SideID: protocol.SideID{Identity: id, From: protocol.BuyerParty, Reference: fmt.Sprint("R", i)}, State: client.Unmatched,
			Terms: protocol.Terms{ISIN: bond, Quantity: 1, Cash: 100}, Differs: differs, CounterpartWithdrawn: i == 1,
		}); err != nil {
			t.Fatal(err)
		}
	}
	files, _ := os.ReadDir(filepath.Join(s.Dir, "sese.024", "unmatched"))
	var got []string
	for _, file := range files {
		var advice struct {
			Reference string `xml:"SctiesSttlmTxStsAdvc>TxId>AcctOwnrTxId"`
			Code      string `xml:"SctiesSttlmTxStsAdvc>MtchgSts>Umtchd>Rsn>Cd>Cd"`
		}
		parse(t, s, "sese.024/unmatched/"+file.Name(), &advice)
		got = append(got, advice.Reference+advice.Code)
	}
	slices.Sort(got)
	if want := "[R0CMIS R1CPCA R2DMON R3DQUA R4DSEC R5DDAT R6OTHR]"; fmt.Sprint(got) != want {
		t.Errorf("the advices have %v, and not %s", got, want)
	}
	validateAll(t, s, map[string]int{"sese.024": 7})
}

func TestASidesLongReferenceIsInItsTradesMessages(t *testing.T) {
	s, own, theirs := written(t), strings.Repeat("o", 64), strings.Repeat("t", 64)
	o := &client.Outcome{
		Identity: protocol.Identity{TradeDate: cast.Today, Buyer: member, Seller: "bob", TradeID: "T"},
		Terms:    protocol.Terms{ISIN: bond, Quantity: 1, Cash: 100}, Status: client.Status{State: client.Settled, FirstCycle: 4, Cycle: 4},
		BuyerReference: own, SellerReference: theirs,
	}
	for format, write := range map[string]func(io.Writer, *client.Outcome) error{"sese.024": s.statusAdvice, "sese.025": func(w io.Writer, o *client.Outcome) error { return s.confirmation(w, o, s.finalAt(o.Cycle)) }} {
		var text strings.Builder
		if err := write(&text, o); err != nil || !strings.Contains(text.String(), "<Reference>"+own+"<") {
			t.Errorf("%s lacks the reference (%v):\n%s", format, err, &text)
		}
	}
}

func TestTheAdviceOfAnUnmatchedSideHasItsHold(t *testing.T) {
	s := &Statement{Source: history{}, Network: written(t).Network, Dir: t.TempDir()}
	id := protocol.SideID{Identity: protocol.Identity{TradeDate: cast.Today, Buyer: member, Seller: "bob"}, From: protocol.BuyerParty, Reference: "R"}
	if err := s.WriteUnmatched(client.SideStatus{SideID: id, State: client.Unmatched, Terms: protocol.Terms{ISIN: bond, Quantity: 1, Cash: 100}, Hold: true}); err != nil {
		t.Fatal(err)
	}
	files, _ := filepath.Glob(filepath.Join(s.Dir, "sese.024", "unmatched", "*"))
	if text, err := os.ReadFile(files[0]); !strings.Contains(string(text), "PREA") {
		t.Errorf("it is %s: %v", text, err)
	}
}
