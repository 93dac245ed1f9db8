package tradefile

import (
	"bytes"
	"strings"
	"testing"
)

const header = "trade_date,trade_id,buyer,seller,isin,quantity,cash\n"

func TestAFaultNamesItsFileLineAndColumn(t *testing.T) {
	const good = "20270104,T,a,b,X,1,1\n"
	for text, want := range map[string]string{
		"":                           "t.csv has no obligations",
		header:                       "t.csv has no obligations",
		"trade_id,buyer\n" + good:    "t.csv, line 1, column 3: the header has no trade_date",
		"cash," + header:             "t.csv, line 1, column 8: cash is there twice",
		header + "20270104,T,a\n":    "t.csv, line 2, column 4: the row has 3 columns",
		header + `20270104,T,"a,b,X`: "t.csv, line 2, column 3: extraneous or missing",
		header + good + "\n20270104,T,a,b,X,1,9.50\n":              `t.csv, line 4, column 7 (cash): "9.50" is not a whole number of minor units`,
		header + "20270104,\"T\nU\",a,b,X,1,1\n4/1/27,T,a,b,X,1,1": `t.csv, line 4, column 1 (trade_date): "4/1/27" is not a date`,
		header + "20270104,T,a,b,X,-1,1":                           "t.csv, line 2, column 6 (quantity)",
		"buyer_signature," + header + "AAAA," + good:               "t.csv, line 2, column 1 (buyer_signature)",
		"{}\n\n{\"cash\": -1}":                                     "t.csv, line 3: write one obligation to a line",
	} {
		f, err := Parse("t.csv", []byte(text), Options{})
		if err == nil {
			err = f.Rows[len(f.Rows)-1].Fault
		}
		if err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
}

func TestWhatASpreadsheetWritesIsReadAndWrittenBack(t *testing.T) {
	f, err := Parse("", []byte("\ufeffDesk,Cash,Quantity,ISIN,Seller,Buyer,Trade_ID\r\nrates,9223372036854775807,2,X,b,a,\"' T,\"\"1\"\r\n"), Options{Date: 20270104, Ignore: []string{"desk"}})
	if err != nil || f.Rows[0].Fault != nil {
		t.Fatal(err, f)
	}
	f.Rows[0].Cancel, f.Rows[0].SellerSignature[3] = true, 7
	want := f.Rows[0].Obligation
	if want.TradeID != ` T,"1` || want.TradeDate != 20270104 || want.Buyer != "a" || want.Cash != 1<<63-1 {
		t.Fatalf("%+v", want)
	}
	for _, f.CSV = range []bool{true, false} {
		var text bytes.Buffer
		if err := f.Write(&text); err != nil {
			t.Fatal(err)
		}
		if again, err := Parse("", text.Bytes(), Options{}); err != nil || again.CSV != f.CSV || again.Rows[0].Obligation != want {
			t.Errorf("%s is read as %+v, %v", &text, again, err)
		}
	}
}
