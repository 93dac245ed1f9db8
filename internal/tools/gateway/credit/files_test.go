package credit

import (
	"fmt"
	"strings"
	"testing"

	"korvane.example/korvane/protocol"
)

func TestListsOfBondsAsPeopleSaveThem(t *testing.T) {
	const clean = "[{XS0000000009 99125000 2500000}]"
	for text, want := range map[string]string{
		"isin,price,haircut\nX,99.125,2.5\n": clean,
		"\ufeffEligible bonds\r\n\r\nHaircut (%);Name;ISIN;Price %\r\n2,5;Ten years;X;99,125\r\n;;;\r\n": clean,
		"isin\tprice\thaircut\n xs0000000009 \t99.125%\t2.50 %":                                          clean,
		"isin,price,haircut\nX,\"99,125\",2.5\nX,99.1250,2.5000000001\n":                                 clean,
		"isin,price,haircut\nX,99.125,0.5%\n":                                                            "500000}",
		"isin,price,haircut\nX,99.125,0\n":                                                               " 0}",
		"isin,price,haircut\nX,99.125,0.025\n":                                                           "each haircut is so small",
		"isin,price,haircut\nX,0.99125,2.5\n":                                                            "each price is so small",
		"isin,price,haircut\nX,9912,2.5\n":                                                               "line 2: a price is above 0 and at most 300%",
		"isin,price,haircut\nX,99,101\n":                                                                 "a haircut at most 100%",
		"isin,price,haircut\nX,99,-2\n":                                                                  `the haircut "-2" is no percentage`,
		"isin,price,haircut\nX,99,\n":                                                                    `the haircut "" is no percentage`,
		"isin,price,haircut\nX,99,125,2\n":                                                               "line 2",
		"isin,price,haircut\nX,99,2\nX,98,2\n":                                                           "line 3: an earlier line has XS0000000009 with other figures",
		"isin,price,haircut\nXS0000000008,99,2\n":                                                        "check digit",
		"isin,price,haircut,eligible\nX,99,2,no\n":                                                       `the column "eligible"`,
		"isin,price\nX,99\n":                                                                             "no column haircut",
		"isin,price,haircut\n":                                                                           "no rows",
		"":                                                                                               "no column isin",
	} {
		bonds, err := ReadBonds("f.csv", strings.NewReader(strings.NewReplacer("\nX,", "\nXS0000000009,", ";X;", ";XS0000000009;").Replace(text)))
		if got := fmt.Sprint(bonds, err); !strings.Contains(got, want) || err != nil && (bonds != nil || !strings.HasPrefix(err.Error(), "BAD_FILE: f.csv: ")) {
			t.Errorf("%q gives %s, without %q", text, got, want)
		}
	}
}

func TestLimitsAsPeopleWriteThem(t *testing.T) {
	euro := protocol.DefaultGenesis("").Currency
	const bad = 1
	for text, want := range map[string]uint64{
		"1234567.50": 1234567_50, "1234567,5": 1234567_50, "1,234,567.50": 1234567_50, "1.234.567,50": 1234567_50, "1 234 567,50": 1234567_50, "EUR 1'234'567.50": 1234567_50,
		"0": 0, "0.00": 0, "1000": bad, "1,000": bad, "1.000": bad, "1.000.00": bad, "1,000.000,00": bad, "12,34.00": bad, "-5.00": bad, "": bad, "1.2E+07": bad, "USD 5.00": bad,
		"92233720368547758.08": bad,
	} {
		lines, err := ReadLimits("f.csv", strings.NewReader("Borrower;Limit\nAda;"+text+"\n"), euro)
		if (err != nil) != (want == bad) || err == nil && (lines[0].Limit != want || lines[0].Party != "Ada") {
			t.Errorf("%q gives %v, %v", text, lines, err)
		}
	}
	var long strings.Builder
	for i := range MaxRows + 1 {
		fmt.Fprintf(&long, "M%d,0\n", i)
	}
	if _, err := ReadLimits("f.csv", strings.NewReader("member,limit\n"+long.String()), euro); err == nil {
		t.Error("a file may have any number of rows")
	}
}
