package iso20022

import (
	"errors"
	"strings"
	"testing"

	"korvane.example/korvane/protocol"
)

func TestOneInstructionGivesBothLegsOfARepo(t *testing.T) {
	const transactionType, closing, end = "SttlmParams/SctiesTxTp/Cd", "SplmtryData/Envlp/Close/", "</SctiesSttlmTxInstr>"
	const date, cash = "<Date>2027-01-07</Date>", `<Cash Ccy="EUR">248770.83</Cash>`
	with := func(elements string, edits ...string) []string {
		return append(edits, end, `<SplmtryData><Envlp><Close xmlns="`+SupplementSpace+`">`+elements+"</Close></Envlp></SplmtryData>"+end)
	}
	overnight := protocol.Timing{SettlementDate: wanted.SettlementDate, CloseMS: uint64(protocol.Date(20270107).Midnight().UnixMilli()), CloseCash: 248770_83}
	for name, c := range map[string]struct {
		edits   []string
		want    func(*protocol.Obligation)
		refusal string
	}{
		"overnight": {edits: with(date+cash, "TRAD", "RVPO"), want: func(*protocol.Obligation) {}},
		"within the day": {edits: with("<Time>2027-01-07T00:00:00+01:00</Time>"+cash+"<LastDay>2027-01-08</LastDay>", "TRAD", "RVPO"), want: func(o *protocol.Obligation) {
			o.CloseMS -= 3_600_000
			o.CloseLastDay = 20270108
		}},
		"a loan of bonds": {edits: with(date, "TRAD", "SECB", "APMT", "FREE", part("SttlmAmt"), ""), want: func(o *protocol.Obligation) { o.Kind, o.Cash, o.CloseCash = protocol.FreeDelivery, 0, 0 }},
		"a loan of cash": {
			edits: with(date+cash, "<Cd>TRAD</Cd>", "<Prtry><Id>PFOD</Id><Issr>KORVANE</Issr></Prtry>", "250000", "0"),
			want:  func(o *protocol.Obligation) { o.Kind, o.Quantity = protocol.PaymentAlone, 0 },
		},
		"one leg alone":         {edits: []string{"TRAD", "RVPO"}, refusal: "SETR " + transactionType},
		"a trade with a close":  {edits: with(date + cash), refusal: "SETR " + transactionType},
		"the borrower's type":   {edits: with(date+cash, "TRAD", "REPU"), refusal: "SETR " + transactionType},
		"no cash":               {edits: with(date, "TRAD", "RVPO"), refusal: "DMON " + closing + "Cash"},
		"another currency":      {edits: with(date+strings.Replace(cash, "EUR", "USD", 1), "TRAD", "RVPO"), refusal: "NCRR " + closing + "Cash"},
		"a fee for bonds":       {edits: with(date+cash, "TRAD", "SECB", "APMT", "FREE", part("SttlmAmt"), ""), refusal: "DMON " + closing + "Cash"},
		"no date":               {edits: with(cash, "TRAD", "RVPO"), refusal: "DDAT " + closing + "Date"},
		"a time without a zone": {edits: with("<Time>2027-01-07T00:00:00</Time>"+cash, "TRAD", "RVPO"), refusal: "DDAT " + closing + "Time"},
		"a date and a time":     {edits: with(date+"<Time>2027-01-08T00:00:00Z</Time>"+cash, "TRAD", "RVPO"), refusal: "OTHR " + closing + "Date"},
		"not after its open":    {edits: with("<Date>2027-01-06</Date>"+cash, "TRAD", "RVPO"), refusal: "DDAT " + closing + "Date"},
		"a distant last day":    {edits: with(date+cash+"<LastDay>2027-03-01</LastDay>", "TRAD", "RVPO"), refusal: "DDAT " + closing + "LastDay"},
		"a rate":                {edits: with(date+cash+"<Rate>3</Rate>", "TRAD", "RVPO"), refusal: "OTHR " + closing + "Rate"},
	} {
		got, err := reader.Read([]byte(edited(c.edits...)))
		if refusal, refused := errors.AsType[*Refusal](err); refused || c.refusal != "" {
			if !refused || refusal.Code+" "+strings.TrimPrefix(refusal.Path, inside) != c.refusal {
				t.Errorf("%s: got %+v, and not %q", name, err, c.refusal)
			}
			continue
		}
		want := wanted
		want.Timing = overnight
		c.want(&want)
		if got.Side != want {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}
