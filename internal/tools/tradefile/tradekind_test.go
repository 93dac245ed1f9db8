package tradefile

import (
	"fmt"
	"strings"
	"testing"
)

func TestOnlyAKindLetsAnAmountBeEmpty(t *testing.T) {
	const names, row = "trade_date,trade_id,buyer,seller,isin,", "\n20270104,T,a,b,X,"
	for text, want := range map[string]string{
		"quantity,cash,kind" + row + "5,,Free":                         "free 5 0",
		"quantity,cash,kind" + row + "5,0.00,FOP":                      "free 5 0",
		"quantity,cash,Trade kind" + row + "5, - ,free of payment":     "free 5 0",
		"quantity,kind" + row + "5,free":                               "free 5 0",
		"kind,cash" + row + "PFOD,7":                                   "payment 0 7",
		"kind,quantity,cash" + row + "payment,,7":                      "payment 0 7",
		"kind,quantity,cash" + row + ",5,7":                            "sale 5 7",
		"kind,quantity,cash" + row + "free,5,7":                        "free 5 7", // The network refuses that.
		"kind,quantity,cash" + row + "sale,5,":                         `column 8 (cash): "" is not a whole number`,
		"kind,quantity,cash" + row + "payment,5,":                      `column 8 (cash): "" is not a whole number`,
		"kind,quantity,cash" + row + "gift,5,":                         `column 6 (kind): "gift" is not sale, free or payment`,
		"kind,quantity,cash" + row + "-,5,7":                           `column 6 (kind): "-" is not sale, free or payment`,
		"kind,quantity,cash" + row + "free,1,000":                      "may be one amount with a separator in it",
		"kind,quantity,cash" + row + "free,1,000,":                     "a separator within a value",
		"kind" + row + "free":                                          "the header has no quantity",
		"quantity,cash,state,first_cycle" + row + "5,0,settled,4":      "free 5 0",
		"quantity,cash,state,first_cycle" + row + "0,7,settled,4":      "payment 0 7",
		"quantity,cash" + row + "5,0":                                  "sale 5 0", // And that.
		`{"trade_id": "T", "quantity": 5, "kind": "FOP"}`:              "free 5 0",
		`{"trade_id": "T", "quantity": 5, "cash": 7, "kind": null}`:    "sale 5 7",
		`{"trade_id": "T", "quantity": 5, "cash": 7, "kind": "repos"}`: `kind "repos" is not sale, free or payment`,
	} {
		if text[0] != '{' {
			text = names + text
		}
		var got string
		switch f, err := Parse("t.csv", []byte(text+"\n"), Options{}); {
		case err != nil:
			got = err.Error()
		case f.Rows[0].Fault != nil:
			got = f.Rows[0].Fault.Error()
		default:
			got = fmt.Sprint(f.Rows[0].Kind, f.Rows[0].Quantity, f.Rows[0].Cash)
		}
		if !strings.Contains(got, want) {
			t.Errorf("%q: got %s, want %s", text, got, want)
		}
	}
}

// A sale's price tells whether its last amount was cut short. Other kinds have no price.
func TestALastLineWithoutAnEndIsJudgedByItsKind(t *testing.T) {
	for last, doubtful := range map[string]bool{"free,5,0": false, "free,5,": false, "payment,0,7": true} {
		f, err := Parse("t.csv", []byte("trade_date,trade_id,buyer,seller,isin,kind,quantity,cash\n20270104,T,a,b,X,"+last), Options{})
		if err != nil {
			t.Fatal(err)
		}
		doubt, err := f.CheckEnd(EndCheck{FaceValue: func(string) (uint64, error) { return 1000, nil }})
		if err != nil || (doubt != "") != doubtful {
			t.Errorf("%s: %q, %v", last, doubt, err)
		}
	}
}
