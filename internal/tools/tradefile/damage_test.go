package tradefile

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

var damageSeeds = flag.Uint("damage-seeds", 60, "how many good files to damage")

// goodFile draws a table of trades near par, with some of the optional columns, in any order.
func goodFile(random *rand.Rand) (cells [][]string, _ Options) {
	oneOf := func(values ...string) func(int) string {
		return func(int) string { return values[random.IntN(len(values))] }
	}
	type column struct {
		name string
		draw func(row int) string
	}
	options := Options{Kind: []Kind{Trades, NewSides}[random.IntN(2)], Currency: "EUR", Ignore: []string{"note"}}
	chosen := []column{
		{"trade_date", oneOf("20270114", "2027-01-14", "14.01.2027")},
		{"trade_id", func(row int) string { return fmt.Sprint("T", row, "00") }},
		{"buyer", oneOf("M1", "M10")},
		{"seller", oneOf("M2", "M20")},
		{"isin", oneOf("XS0000000009")},
		{"quantity", oneOf("9900", "10000")},
		{"cash", oneOf("990000", "1000050")},
	}
	optional := []column{
		{"settlement_date", oneOf("", "0", "20270128", "2027-01-28", "04.02.2027")},
		{"last_day", oneOf("", "20270213", "2027/2/13")},
		{"accept_by", oneOf("", "2027-01-14T17:00:00Z", "2027-01-14T17:00:00+05:30")},
		{"shape", oneOf("", "2", "16")},
		{"may_hold", oneOf("", "true", "no")},
		{"cancel", oneOf("", "false")},
		{"currency", oneOf("", "EUR")},
		{"venue", oneOf("", "XAMS")},
		{"note", oneOf("", "late")},
	}
	if options.Kind == NewSides {
		chosen = append(chosen, column{"reference", func(row int) string { return fmt.Sprint("R", row, "00") }})
		optional = append(optional, column{"tolerance", oneOf("", "250")}, column{"hold", oneOf("", "yes")})
	}
	for _, c := range optional {
		if random.IntN(3) == 0 {
			chosen = append(chosen, c)
		}
	}
	random.Shuffle(len(chosen), func(i, j int) { chosen[i], chosen[j] = chosen[j], chosen[i] })
	if random.IntN(5) == 0 {
		chosen = append(chosen, column{"", oneOf("")})
	}
	cells = make([][]string, 2+random.IntN(3))
	for _, c := range chosen {
		cells[0] = append(cells[0], c.name)
		for row := 1; row < len(cells); row++ {
			cells[row] = append(cells[row], c.draw(row))
		}
	}
	return cells, options
}

func atPar(string) (uint64, error) { return 100, nil }

// signable returns the rows that a command would go on with, and any warning. The totals are those of whole, unless that is nil.
func signable(text string, options Options, whole *File) (rows []protocol.Obligation, doubt string) {
	f, err := Parse("t.csv", []byte(text), options)
	if err != nil {
		return nil, ""
	}
	for _, row := range f.Rows {
		if row.Fault == nil {
			rows = append(rows, row.Obligation)
		}
	}
	if whole != nil && (len(rows) != len(whole.Rows) || f.TotalCash().Cmp(whole.TotalCash()) != 0) {
		return nil, ""
	}
	doubt, err = f.CheckEnd(EndCheck{RowsCounted: whole != nil, CashAdded: whole != nil, FaceValue: atPar})
	if err != nil {
		return nil, ""
	}
	return rows, doubt
}

func TestADamagedFileIsNeverReadAsOtherTrades(t *testing.T) {
	for seed := range uint64(*damageSeeds) {
		random := rand.New(rand.NewPCG(seed, 0))
		cells, options := goodFile(random)
		separator, newline := []string{",", ";", "\t"}[random.IntN(3)], []string{"\n", "\r\n"}[random.IntN(2)]
		text := ""
		for _, row := range cells {
			text += strings.Join(row, separator) + newline
		}
		whole, err := Parse("t.csv", []byte(text), options)
		want, _ := signable(text, options, whole)
		if err != nil || len(want) != len(cells)-1 {
			t.Fatalf("seed %d: the good file %q is not read: %v", seed, text, err)
		}
		check := func(damaged string, looksWhole bool) {
			if got, _ := signable(damaged, options, whole); got != nil && !slices.Equal(got, want) {
				t.Fatalf("seed %d: %q meets the totals of %q", seed, damaged, text)
			}
			got, doubt := signable(damaged, options, nil)
			for _, o := range got {
				if !slices.Contains(want, o) && (!looksWhole || doubt == "") {
					t.Fatalf("seed %d: %q has a trade that %q has not: %+v", seed, damaged, text, o)
				}
			}
		}
		// A whole file can end in any name or small number, or in no value. Only a warning is possible then.
		freeForm := slices.Contains(strings.Fields("trade_id reference buyer seller venue shape tolerance"), cells[0][len(cells[0])-1])
		for at := range len(text) {
			cut := text[:at]
			check(cut, freeForm || strings.HasSuffix(cut, separator) || strings.HasSuffix(cut, separator+"0"))
			check(cut+separator+text[at:], false)
		}
	}
}

func TestAWholeFileNeedsNoEndToItsLastLine(t *testing.T) {
	for _, text := range []string{header + "20270104,T,a,b,X,10,990", header + "20270104,T,a,b,X,10,990,", withColumn("settlement_date", ""), withColumn("venue", "XAMS")} {
		if rows, _ := signable(strings.TrimSpace(text), Options{}, nil); len(rows) != 1 {
			t.Errorf("%q is refused", text)
		}
	}
}

func TestAThousandsSeparatorInEveryRowIsRefused(t *testing.T) {
	for _, last := range []string{"settlement_date", "shape", "note"} {
		text := strings.TrimSpace(header) + "," + last + "\n20270104,A,a,b,X,10000,990,000,\n20270104,B,a,b,X,10000,980,000,\n"
		if rows, _ := signable(text, Options{Ignore: []string{"note"}}, nil); rows != nil {
			t.Errorf("%q is read as %+v", text, rows)
		}
	}
}

func TestAThousandsSeparatorIsRefusedInARowOfTheRightWidth(t *testing.T) {
	for columns, cells := range map[string]string{"settlement_date,": "0,", "shape,": "000,", "shape": "000"} {
		if row, err := first(withColumn(columns, cells), Options{}); err == nil {
			t.Errorf("1,%s under cash,%s is read as %d", cells, columns, row.Cash)
		}
	}
}

func TestAMistakeHidesNoRepeat(t *testing.T) {
	const (
		cashFirst = "cash,trade_date,trade_id,buyer,seller,isin,quantity\n"
		object    = `{"cash":%s,"trade_date":20270104,"trade_id":"ID","buyer":"a","seller":"b"}`
	)
	for _, c := range []struct{ header, good, bad string }{
		{header, "20270104,ID,a,b,X,1,9900", "20270104,ID,a,b,X,1,99.00"},
		{header, "20270104,ID,a,b,X,1,9900", "20270104,ID,a,b,X,1,9,900"},
		{header, "20270104,ID,a,b,X,1,9900", "20270104,ID,a,b,X,9900"},
		{header, "20270104,ID,a,b,X,1,9900", "4/1/2027,ID,a,b,X,1,9900"},
		{cashFirst, "9900,20270104,ID,a,b,X,1", "9,900,20270104,ID,a,b,X,1"},
		{"", fmt.Sprintf(object, "9900"), fmt.Sprintf(object, "99.5")},
		{"", fmt.Sprintf(object, "9900"), fmt.Sprintf(object, "9,900")},
	} {
		for rows, want := range map[string][]int{
			c.good + "\n" + c.bad: {0, 0},
			c.bad + "\n" + c.good: {1, 1},
			c.good + "\n" + strings.Replace(c.bad, "ID", "OTHER", 1): {0, 1},
		} {
			f, err := Parse("", []byte(c.header+rows), Options{})
			if err != nil || !slices.Equal(f.Repeats(), want) {
				t.Errorf("%q has the repeats %v: %v", rows, f.Repeats(), err)
			}
		}
	}
}

func TestATitleThatGivesATermIsRefused(t *testing.T) {
	for title, refused := range map[string]bool{
		"Currency USD": true, "currency usd": true, "Value date T+2": true, "Trades for value date tomorrow": true, "All amounts in USD": true,
		"Settling T+2": true, "Venue XAMS": true, "Cancel yes": true,
		"Amounts in US dollars": true, "Settlement: 2027-01-28": true, "Settle t+2": true, "Amounts in EUR thousands": true,
		"Settlement: Jan 15 2027": true, "For value 15.01.2027": true, "SD 2027-01-15": true, "Amounts in US$": true, "amounts in usd": true, "EUR '000": true, "Trades in €": false,
		"All amounts in EUR": true, "Cash is in euros.": true, "Amounts in euro cents": false,
		"Cash trades": false, "ALL CASH TRADES": false, "EUR bonds of 4 January 2027": false, "Venue report": false,
	} {
		if _, err := first(title+"\n"+header+"20270104,T,a,b,X,1,1\n", Options{}); (err != nil) != refused {
			t.Errorf("under %q: %v", title, err)
		}
		if _, err := first(header+"20270104,A,a,b,X,1,1\n"+title+",,,,,,\n20270104,B,a,b,X,1,1\n", Options{}); (err != nil) != refused {
			t.Errorf("with %q between its rows: %v", title, err)
		}
	}
}

func TestAFileThatHasLostItsLastRowsIsRefusedWithoutTotals(t *testing.T) {
	knownbug.Expect(t, "files-still-misread", `is taken for the whole file`, func(t *testing.T) {
		const whole = header + "20270104,A,a,b,X,10,990\n20270104,B,a,b,X,10,990\n"
		if rows, doubt := signable(whole[:strings.LastIndex(whole, "20270104")], Options{}, nil); rows != nil && doubt == "" {
			t.Error("the first row is taken for the whole file")
		}
	})
}
