package workload

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
)

// foreign is a workload as another program might write it.
var foreign = map[string]string{
	"workload.json": `{"name":"x","cycle_ms":1000,"carry_cycles":1,"members":["A","B"],"securities":["XS0000000009"],"more":1}`,
	"balances.csv":  "\uFEFFasset,member,amount,note\r\nCASH,A,100,hello\r\n",
	"trades.csv": `at_ms,trade_id,buyer,seller,isin,quantity,cash,flaw,more
0,"a,""b"" é",A,B,XS0000000009,1,30,,x
1,"a,""b"" é",A,B,XS0000000009,1,30,,x
2,"a,""b"" é",B,A,XS0000000009,9223372036854775807,10,bad_signature,x
3,t,Z,B,XS0000000009,1,1,,x
4,u,A,B,CASH,1,1,,x
5,v,A,B,XS0000000009,-1,18446744073709551616,,x
6,,A,B,XS0000000009,1,1,,x
7.5,w,A,A,XS0000000009,1,0,,x
`,
	"events.csv": "at_ms,event_id,kind,member,asset,amount,ref\n5,e1,reserve,A,CASH,7,B\n",
	"faults.csv": "at_ms,action,target\n1,partition,authority/leader reserve/3\n2,heal,anything\n",
}

func folder(t *testing.T, files map[string]string) string {
	dir := t.TempDir()
	for name, text := range files {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

func load(t *testing.T, dir string) *Workload {
	w, err := Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestWrongRowsLoadAndSurviveSaving(t *testing.T) {
	dir := t.TempDir()
	if err := load(t, folder(t, foreign)).Save(dir); err != nil {
		t.Fatal(err)
	}
	w := load(t, dir)
	var wrong []string
	for i := range w.Trades {
		wrong = append(wrong, w.Wrong(&w.Trades[i]))
	}
	for _, c := range []struct{ got, want any }{
		{wrong, []string{"", "", "", "unknown member", "unknown ISIN", "amount out of range", "bad trade id", "buyer equal to seller"}},
		{w.Identities(), []int32{0, 0, 2, 3, 4, 5, 6, 7}},
		{w.TradeID(w.Trades[0].ID), `a,"b" é`},
		{w.Trades[2].BadSignature, true},
		{w.MemberName(w.Trades[3].Buyer), "Z"},
		{w.AmountText(w.Trades[5].Quantity) + " " + w.AmountText(w.Trades[5].Cash), "-1 18446744073709551616"},
		{w.Exclusion, ExcludeObligation},
		{w.Balances, []Balance{{0, Cash, 100}}},
		{w.Events, []Event{{5, "e1", Reserve, 0, Cash, 7, "B"}}},
		{w.Faults, []Fault{{1, Partition, []Target{{Authority, Leader, 0}, {ReserveLedger, 3, 0}}}, {2, Heal, nil}}},
	} {
		if !reflect.DeepEqual(c.got, c.want) {
			t.Errorf("got %v, want %v", c.got, c.want)
		}
	}
}

func TestErrorsSayWhere(t *testing.T) {
	const trades = "at_ms,trade_id,buyer,seller,isin,quantity,cash,flaw\n"
	for _, c := range []struct{ file, text, want string }{
		{"workload.json", "{\n\"cycle_ms\": \"x\"}", "workload.json:2:15:"},
		{"workload.json", "{}", "cycle_ms must"},
		{"trades.csv", "at_ms\n", "trades.csv:1: column trade_id"},
		{"trades.csv", trades + "5,t,A,B,X,1,1,\n4,t,A,B,X,1,1,\n", "trades.csv:3: column at_ms"},
		{"trades.csv", trades + "5,t,A,B,X,1,1,odd\n", "trades.csv:2: column flaw"},
		{"trades.csv", trades + "5,t,A,B,X,1,\"1,000\",\n", "trades.csv:2: column cash"},
		{"trades.csv", trades + "5,t\n", "trades.csv:2: column flaw"},
		{"trades.csv", trades + "5,t\"x\n", "line 2, column 4"},
		{"balances.csv", "member,asset,amount\nA,CASH,9223372036854775807\nB,CASH,1\n", "balances.csv:3: column amount"},
		{"faults.csv", "at_ms;action;target\n10.011;heal;\n", "faults.csv:2: column at_ms"},
		{"faults.csv", "at_ms,action,target\n1,kill,ledger/0\n", "faults.csv:2: column target"},
	} {
		files := maps.Clone(foreign)
		files[c.file] = c.text
		if _, err := Load(folder(t, files)); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want an error with %q", err, c.want)
		}
	}
}

// longTrades returns a trades.csv of several blocks, in which every row spans two lines.
func longTrades(rows int, atMs func(row int) int) map[string]string {
	var text strings.Builder
	text.WriteString("\uFEFFat_ms,trade_id,buyer,seller,isin,quantity,cash,flaw\n")
	for i := range rows {
		fmt.Fprintf(&text, "%07d,\"\"\"\n%07d\",A,Z%d,XS0000000009,1,1,\n", atMs(i), i, i%7)
	}
	files := maps.Clone(foreign)
	files["trades.csv"] = text.String()
	return files
}

func TestALongFileLoadsAndSavesInOrder(t *testing.T) {
	const rows = 100_000
	first, dir := load(t, folder(t, longTrades(rows, func(row int) int { return row }))), t.TempDir()
	if err := first.Save(dir); err != nil {
		t.Fatal(err)
	}
	w := load(t, dir)
	if len(w.Trades) != rows {
		t.Fatalf("got %d rows", len(w.Trades))
	}
	for i, row := range w.Trades {
		if row.AtMs != float64(i) || w.TradeID(row.ID) != fmt.Sprintf("\"\n%07d", i) || w.MemberName(row.Seller) != fmt.Sprint("Z", i%7) {
			t.Fatalf("row %d is %+v, with the id %q", i+1, row, w.TradeID(row.ID))
		}
	}
	a, _ := first.Digest()
	if b, err := w.Digest(); err != nil || a != b {
		t.Errorf("saving and loading changed the digest: %v", err)
	}
}

func TestTimeMayNotGoBackBetweenBlocks(t *testing.T) {
	const perBlock = blockBytes / len("0000000,'''\n0000000',A,Z0,XS0000000009,1,1,\n")
	_, err := Load(folder(t, longTrades(2*perBlock, func(row int) int { return row % perBlock })))
	if want := fmt.Sprintf("trades.csv:%d: column at_ms", 2+2*perBlock); err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want an error with %q", err, want)
	}
}

func sampleRecord() *Record {
	return &Record{
		Outcomes: []Outcome{
			{1, Acknowledged, Settled, "a,\"b\"", 20.125, 7, ""},
			{2, Acknowledged, Settled, "a,\"b\"", 1200, 7, ""},
			{3, Acknowledged, Settled, "c", 500, 8, ""},
			{4, Refused, NoFate, "t", 4, 0, "unknown, sadly"},
			{5, Unanswered, NoFate, "u", Never, 0, ""},
		},
		Events: []EventResult{{"e1", 6, 15, EventApplied}},
		Attempts: []Attempt{
			{7, 1, "aa", Abort, 4, 1000, Applied{Abort, 1010}, Applied{NoVerdict, Never}, true},
			{7, 2, "bb", Commit, 4, 1000, Applied{Commit, 1040}, Applied{Commit, 1030}, true},
			{8, 1, "cc", Commit, 4, 2000, Applied{Commit, 2010}, Applied{Commit, 2090}, false},
		},
		Reads:    []Read{{"0", 1, 2.5, "A", "CASH", 6, 100, "reserve/1"}},
		Balances: []FinalBalance{{ReserveLedger, 2, "A", "CASH", 63, 7}},
	}
}

func TestRecordSurvivesSaving(t *testing.T) {
	dir := t.TempDir()
	if err := sampleRecord().Save(dir); err != nil {
		t.Fatal(err)
	}
	if got, err := LoadRecord(dir); err != nil || !reflect.DeepEqual(got, sampleRecord()) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestFigures(t *testing.T) {
	f := Summarize(load(t, folder(t, foreign)), sampleRecord())
	got := []float64{float64(f.Obligations), f.Finality.P50Ms, f.Finality.WorstMs, f.Acknowledgement.P50Ms, f.Reservation.P99Ms, f.PerSecond, f.FirstCycleByCount, f.FirstCycleByValue}
	if want := []float64{2, 40, 90, 498, 10, 4, 0.5, 0.75}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	if !strings.Contains(f.String(), "p50 40.0 ms, worst 90.0 ms") {
		t.Errorf("two cycles should quote the worst and no p99:\n%s", f)
	}
}

func TestAWorkloadIsReadAsASpreadsheetSavesIt(t *testing.T) {
	files := maps.Clone(foreign)
	files["workload.json"] = "\uFEFF" + files["workload.json"]
	files["balances.csv"] = "Opening balances\n\nMember;Asset;Amount\nA ;CASH; 100\n;;\n"
	files["trades.csv"] = strings.ReplaceAll(strings.Replace(files["trades.csv"], "trade_id", "Trade ID", 1), "\n", "\r")
	files["events.csv"] = "at_ms, event_id, kind, member, asset, amount, ref\n5, e1, Reserve, A, CASH, 7, B\n"
	got, errGot := load(t, folder(t, files)).Digest()
	want, errWant := load(t, folder(t, foreign)).Digest()
	if got != want || errGot != nil || errWant != nil {
		t.Error("it is not the same workload", errGot, errWant)
	}
}
