package iso20022

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

func TestAZeroIsReadOnlyWithItsKind(t *testing.T) {
	const transactionType, ownType = "SttlmParams/SctiesTxTp/Cd", "<Prtry><Id>PFOD</Id><Issr>KORVANE</Issr></Prtry>"
	amount := part("SttlmAmt")
	for name, c := range map[string]struct {
		edits   []string
		kind    protocol.TradeKind
		refusal string
	}{
		"FREE":                     {edits: []string{"APMT", "FREE", amount, ""}, kind: protocol.FreeDelivery},
		"FREE for 0.00":            {edits: []string{"APMT", "FREE", "248750.10", "0.00"}, kind: protocol.FreeDelivery},
		"collateral":               {edits: []string{"APMT", "FREE", amount, "", "TRAD", "COLI"}, kind: protocol.FreeDelivery},
		"a claim":                  {edits: []string{"TRAD", "CLAI", "250000", "0"}, kind: protocol.PaymentAlone},
		"our own type":             {edits: []string{"<Cd>TRAD</Cd>", ownType, "<FaceAmt>250000</FaceAmt>", "<Unit>0.0</Unit>"}, kind: protocol.PaymentAlone},
		"FREE for an amount":       {edits: []string{"APMT", "FREE"}, refusal: "DMON SttlmAmt/Amt"},
		"FREE of nothing":          {edits: []string{"APMT", "FREE", amount, "", "250000", "0"}, refusal: "DQUA QtyAndAcctDtls/SttlmQty/Qty/FaceAmt"},
		"a FREE loan":              {edits: []string{"APMT", "FREE", amount, "", "TRAD", "SECL"}, refusal: "SETR " + transactionType},
		"a trade for 0.00":         {edits: []string{"248750.10", "0.00"}, refusal: "DMON SttlmAmt/Amt"},
		"a trade without amount":   {edits: []string{amount, ""}, refusal: "DMON SttlmAmt/Amt"},
		"a trade of no units":      {edits: []string{"250000", "0"}, refusal: "DQUA QtyAndAcctDtls/SttlmQty/Qty/FaceAmt"},
		"a claim with units":       {edits: []string{"TRAD", "CLAI"}, refusal: "DQUA QtyAndAcctDtls/SttlmQty/Qty/FaceAmt"},
		"a claim of nothing":       {edits: []string{"TRAD", "CLAI", "250000", "0", "248750.10", "0"}, refusal: "DMON SttlmAmt/Amt"},
		"a claim that goes astray": {edits: []string{"TRAD", "CLAI", "250000", "0", "DBIT", "CRDT"}, refusal: "DMON SttlmAmt/CdtDbtInd"},
	} {
		got, err := reader.Read([]byte(edited(c.edits...)))
		if refusal, refused := errors.AsType[*Refusal](err); refused || c.refusal != "" {
			if !refused || refusal.Code+" "+strings.TrimPrefix(refusal.Path, inside) != c.refusal {
				t.Errorf("%s: got %+v, and not %q", name, err, c.refusal)
			}
			continue
		}
		want := wanted
		want.Kind = c.kind
		if c.kind == protocol.FreeDelivery {
			want.Cash = 0
		} else {
			want.Quantity = 0
		}
		if noted := slices.Contains(got.Noted, inside+transactionType); got.Side != want || noted != (name == "collateral" || name == "a claim") {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

func TestANetworkOfVersionThreeRefusesAFreeInstruction(t *testing.T) {
	old := reader
	old.Network = cast.New(func(g *protocol.Genesis) {
		g.Securities = []string{bond}
		g.Version = 3
	}).Net
	_, err := old.Read([]byte(edited("APMT", "FREE", part("SttlmAmt"), "")))
	if err == nil || !strings.Contains(err.Error(), "SttlmTpAndAddtlParams/Pmt: KIND_NOT_IN_FORCE") {
		t.Error(err)
	}
}
