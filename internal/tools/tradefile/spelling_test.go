package tradefile

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"korvane.example/korvane/protocol"
)

// first returns the first row of a file, or the first fault.
func first(text string, options Options) (Row, error) {
	options.Currency = "EUR"
	f, err := Parse("t.csv", []byte(text), options)
	if err != nil {
		return Row{}, err
	}
	return f.Rows[0], f.Rows[0].Fault
}

func withColumn(name, cell string) string {
	return strings.TrimSpace(header) + "," + name + "\n20270104,T,a,b,X,1,1," + cell + "\n"
}

func TestASettlementDateIsHonouredHoweverItIsSpelt(t *testing.T) {
	texts := []string{`{"Value Date": 20270128}`, `{"settlementDate": 20270128, "currency": "eur"}`}
	for _, name := range []string{"Settlement Date", "settlementDate", "SETTLEMENT-DATE ", "value_date", "Settle Date"} {
		texts = append(texts, withColumn(name, "20270128"))
	}
	for _, date := range []string{"2027-01-28", " 2027/1/28 ", "28.01.2027", "28/01/2027", "1/28/2027", "28-JAN-2027", "2027-01-28 00:00:00", "2.0270128E+07"} {
		texts = append(texts, withColumn("settlement_date", date))
	}
	for _, text := range texts {
		if row, err := first(text, Options{}); err != nil || row.SettlementDate != 20270128 {
			t.Errorf("%q is due on %d: %v", text, row.SettlementDate, err)
		}
	}
}

func TestWhatCannotBeHonouredIsRefusedByName(t *testing.T) {
	const twoTables = header + "20270104,A,a,b,X,1,1\ntrade_date,trade_id,seller,buyer,isin,quantity,cash\n20270104,B,b,a,X,1,1\n"
	for text, want := range map[string]string{
		withColumn("Due", "20270128"):               `cannot honour column 8 ("Due")`,
		withColumn("hold", "true"):                  `cannot honour column 8 ("hold")`,
		withColumn("tolerance", "5"):                `cannot honour column 8 ("tolerance")`,
		withColumn("state", "cancelled"):            `cannot honour column 8 ("state")`,
		withColumn("", "20270128"):                  "in a column that has no name",
		withColumn("Currency", "USD"):               `"USD" is not EUR`,
		withColumn("value_date", "1/2/2027"):        "may be 20270201 or 20270102",
		withColumn("accept_by", "2027-01-04 17:00"): "with its zone",
		withColumn("last_day,Last Day", "0,0"):      "last_day is there twice",
		header + "20270104,2.02701E+15,a,b,X,1,1":   "a spreadsheet has rounded",
		header + "20270104,T,a,b,X,1,1.23457E+11":   "may have been rounded",
		"Value date: 2027-01-28\n" + header:         "is above the header",
		`{"cash": "1", "Cash": "2"}`:                "duplicate field",
		`{"cash": "9950.00"}`:                       "has a point",
		`{"cash": 2.03E+15}`:                        "rounded",
		`{"cash": 9950.00}`:                         "has a point",
		`{"quantity": "1.000"}`:                     "has a point",
		twoTables:                                   "a second header",
		`{"desk": "rates"}`:                         `unknown field "desk"`,
		`{"currency": "USD"}`:                       "settles only EUR",
	} {
		if _, err := first(text, Options{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
	for _, text := range []string{withColumn("Trading Desk", "rates"), `{"tradingDesk": "rates"}`, withColumn("ccy", "eur"), withColumn("", "")} {
		if _, err := first(text, Options{Ignore: []string{"trading_desk"}}); err != nil {
			t.Errorf("%q: %v", text, err)
		}
	}
}

func TestAStraySpaceMakesNoSecondIdentity(t *testing.T) {
	text := header
	for _, id := range []string{"T", "T ", "\u00a0T", "'T ", "é", "e\u0301"} {
		text += "20270104," + id + ",a,b,X,1,1\n"
	}
	f, err := Parse("", []byte(text), Options{})
	if err != nil || !slices.Equal(f.Repeats(), []int{0, 0, 0, 3, 4, 4}) {
		t.Fatal(f.Repeats(), err)
	}
}

func TestEveryIDIsWrittenAsTextAndReadBack(t *testing.T) {
	for _, id := range []string{"-4711", "=1+1", "'", "'-1", "'a", " T", "T ", "2.02701E+15", "e\u0301", "a\u00a0b"} {
		written := File{CSV: true, Rows: []Row{{Obligation: protocol.Obligation{Identity: protocol.Identity{TradeID: id, Buyer: id}}}}}
		var text bytes.Buffer
		if err := written.Write(&text); err != nil {
			t.Fatal(err)
		}
		if row, err := first(text.String(), Options{}); err != nil || row.Obligation != written.Rows[0].Obligation || !strings.Contains(text.String(), ",'"+id+",") {
			t.Errorf("%q is written as %q, and read as %q: %v", id, &text, row.TradeID, err)
		}
	}
}

func TestOnlyASignatureThatHoldsVouchesForTheZerosOfAnExponent(t *testing.T) {
	signature := strings.Repeat("B", 85) + "A=="
	options := Options{SignatureHolds: func(o *protocol.Obligation) bool { return o.Cash == 990000 }}
	for _, c := range []struct {
		signature, cash string
		want            uint64
	}{{"", "9.9E+05", 0}, {signature, "9.9E+05", 990000}, {signature, "9.8E+05", 0}} {
		row, err := first("buyer_signature,"+header+c.signature+",20270104,T,a,b,X,1,"+c.cash, options)
		if row.Cash != c.want || (err == nil) != (c.want != 0) {
			t.Errorf("%v: the cash is %d: %v", c, row.Cash, err)
		}
	}
}

func TestIDsThatLookAlikeAreOne(t *testing.T) {
	for _, id := range []string{"e\u0301 1", "é\u00a01", " é 1"} {
		row, err := first(header+"20270104,"+id+",a,b,X,1,1", Options{})
		if err != nil || row.TradeID != "é 1" || row.Written == nil || row.Written.TradeID != id {
			t.Errorf("%+q is read as %+q, written as %v: %v", id, row.TradeID, row.Written, err)
		}
	}
}

func TestAColumnWithoutANameIsIgnoredByItsNumber(t *testing.T) {
	if row, err := first(","+header+"0,20270104,T,a,b,X,1,1", Options{Ignore: []string{"1"}}); err != nil || row.TradeID != "T" {
		t.Fatal(row, err)
	}
}

func TestOneFormattedAmountPutsTheWholeFileInDoubt(t *testing.T) {
	const row, object = "20270104,A,a,b,X,10000,9900\n20270104,B,a,b,X,", `{"cash": 9900}` + "\n"
	for text, doubted := range map[string]bool{
		header + row + "10000,9950.5": true, header + row + `10000,"9950,5"`: true, header + row + "10000,9950,5": true, header + row + "10,000,9950,5": true,
		header + row + `10000,"9,950"`: true, header + row + "10000,€9950": true, header + row + "10000,9 950": true, header + row + "1.5,9950": true,
		header + row + "10k,9950": true, header + "20270104,A,a,b,X,1,9900\nsoon,B,a,b,X,1,99.5": true,
		object + `{"cash": 9950.5}`: true, object + `{"Cash": "9950.50"}`: true, object + `{"cash": 9950,5}`: true, object + `{"tolerance": "2 EUR"}`: true,

		header + row + "10000,9950": false, header + row + "10000,": false, header + row + "10000,n/a": false, header + row + "10000,-5": false,
		header + row + "10000,1.23457E+11": false, object + `{"cash": 9950, "desk": "1.5"}`: false,
	} {
		f, err := Parse("t", []byte(text), Options{})
		if err != nil || f.Rows[0].Fault != nil {
			t.Fatalf("%q: %v", text, err)
		}
		if err := f.CheckUnits(); (err != nil) != doubted {
			t.Errorf("%q: got %v", text, err)
		}
	}
}

func TestAFileThatIsNearParOnlyInMajorUnitsIsInDoubt(t *testing.T) {
	for amounts, doubted := range map[string]bool{
		"X,10000,9900": true, "X,10000,9900 X,5,5 X,10000,3000 unlisted,1,900 X,10000,0": true,
		// One bond at 210, one mistyped quantity, or one row in cents clears no others.
		"X,10000,9900 X,100,210": true, "X,10000,9900 X,1000,9900": true, "X,10000,9900 X,10000,9900 X,10000,990000": true,
		"X,10000,990000": false, "X,10000,9900 X,10000,990000": false, "X,5,5": false, "unlisted,10000,9900": false,
	} {
		f, err := Parse("t", []byte(header+"20270104,A,a,b,"+strings.ReplaceAll(amounts, " ", "\n20270104,B,a,b,")), Options{})
		if err != nil {
			t.Fatal(err)
		}
		err = f.CheckPrices(func(*Row) bool { return true }, 100, func(isin string) uint64 { return map[string]uint64{"X": 100}[isin] })
		if (err != nil) != doubted {
			t.Errorf("%s: got %v", amounts, err)
		}
	}
}
