package textfile

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
	"pgregory.net/rapid"
)

func utf16(text string) string {
	encoded, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	return encoded
}

func TestTextIsDecodedByItsMark(t *testing.T) {
	for _, raw := range []string{"é\nb\n", "\ufeffé\r\nb\r\n", "é\rb\r", utf16("é\r\nb\r\n")} {
		if got := string(Decode([]byte(raw))); got != "é\nb\n" {
			t.Errorf("%q is read as %q", raw, got)
		}
	}
}

func rowsOf(table *Table) (text string, _ error) {
	for {
		cells, err := table.Next()
		if errors.Is(err, io.EOF) {
			return text, nil
		} else if err != nil {
			return text, err
		}
		text += fmt.Sprintf("%q", cells)
	}
}

func known(name string) bool { return name == "tradeid" || name == "cash" || name == "isin" }

func TestATableIsReadHoweverItWasSaved(t *testing.T) {
	const want = `["a,;é" "1"]["b" "2"]`
	for name, text := range map[string]string{
		"plain":      "trade_id,cash\n\"a,;é\",1\nb,2\n",
		"marked":     "\ufeffTrade ID,CASH\r\n\"a,;é\",1\r\nb,2",
		"returns":    "tradeId,cash\r\"a,;é\",1\rb,2\n",
		"UTF-16":     utf16("trade_id\tcash\r\na,;é\t1\r\nb\t2\r\n"),
		"semicolons": "sep=;\ntrade_id;cash\n\"a,;é\";1\n;\n  \nb;2\n;\n",
		"padded":     "trade_id, \"cash\"\n\"a,;é\", \"1\"\nb, 2\n",
		"titled":     "The \"A\" desk,\n\nExported by,Back office\n\"trade\nid\",cash\n\"a,;é\",1\nb,2\n",
	} {
		table, err := NewTable(strings.NewReader(text), known)
		if err != nil {
			t.Fatal(name, err)
		}
		if got, err := rowsOf(table); got != want || err != nil || Fold(table.Header[0]) != "tradeid" {
			t.Errorf("%s: %q, then %s, %v", name, table.Header, got, err)
		}
		if decoded := name == "returns" || name == "UTF-16"; decoded != (table.Offset == 0) {
			t.Errorf("%s: the rows begin at %d", name, table.Offset)
		} else if got, err := rowsOf(table.Part(strings.NewReader(text[table.Offset:]))); !decoded && (got != want || err != nil) {
			t.Errorf("%s: from its offset it has %s, %v", name, got, err)
		}
	}
}

func TestNothingThatMattersIsPassedOverAsATitle(t *testing.T) {
	for _, above := range []string{"a,1,X", "5,heal", "Cash,100", "# ISIN: X", "isin=X", "Cash 100", "Trades,Cash: 100"} {
		if _, err := NewTable(strings.NewReader(above+"\ntrade_id,cash,isin\nb,2,X\n"), known); err == nil || !strings.HasPrefix(err.Error(), "line 1: ") {
			t.Errorf("%q above the header: %v", above, err)
		}
	}
}

func TestAnInertCellRunsNothingAndGivesItsTextBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.StringOf(rapid.SampledFrom([]rune("'=+-@ \u00a0a1.E;"))).Draw(t, "text")
		cell := Inert(text)
		runs := func(piece string) bool { return strings.IndexAny(strings.TrimLeft(piece, " \u00a0"), "=+-@") == 0 }
		if back, _ := Literal(cell); back != text || slices.ContainsFunc(strings.Split(cell, ";"), runs) {
			t.Fatalf("%q is written as %q, and read as %q", text, cell, back)
		}
	})
}

func TestDittoMarksHideNoRow(t *testing.T) {
	for text, refused := range map[string]bool{
		"trade_id,note,cash\na,x,1\nb,\",2\nc,\",3\n":     true,
		"trade_id,cash,note\na,1,x\nb,2,\"\nc,3,\"\n":     true,
		"trade_id,note,cash\na,\"two,\nlines\",1\nb,,2\n": false,
	} {
		table, err := NewTable(strings.NewReader(text), known)
		if err != nil {
			t.Fatal(err)
		}
		if rows, err := rowsOf(table); errors.Is(err, errSwallowedRow) != refused {
			t.Errorf("%q is read as %s, %v", text, rows, err)
		}
	}
}
