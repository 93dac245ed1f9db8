package check

import (
	"fmt"
	"math"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/workload"
)

// folders holds a workload (w/) and its record (r/) as text.
type folders map[string]string

// story is a good record, small enough to check by hand. Rows 2 and 3 retry and contradict row 1. Row 6 is cured
// by a deposit, row 7 is rejected, and row 8 wins a race with a withdrawal. Rows 9 to 14 offset each other.
func story() folders {
	f := folders{
		"w/workload.json": `{"name":"story","cycle_ms":1000,"carry_cycles":1,"members":["A","B","C","D","E","F"],"securities":["X"]}`,
		"w/balances.csv":  "member,asset,amount\nA,CASH,1000\nB,X,10\n",
		"w/trades.csv": `at_ms,trade_id,buyer,seller,isin,quantity,cash,flaw
100,t1,A,B,X,4,400,
110,t1,A,B,X,4,400,
120,t1,A,B,X,4,401,
130,t1,A,B,X,4,400,bad_signature
140,t2,A,Z,X,1,1,
150,t3,A,C,X,2,200,
160,t4,A,D,X,1,100,
1500,t5,A,B,X,6,60,
1600,h1,E,F,X,9223372036854775807,9223372036854775807,
1600,h2,E,F,X,9223372036854775807,9223372036854775807,
1600,h3,E,F,X,9223372036854775807,9223372036854775807,
1600,h1,F,E,X,9223372036854775807,9223372036854775807,
1600,h2,F,E,X,9223372036854775807,9223372036854775807,
1600,h3,F,E,X,9223372036854775807,9223372036854775807,
`,
		"w/events.csv": `at_ms,event_id,kind,member,asset,amount,ref
200,r1,reserve,A,CASH,50,B
210,r2,reserve,A,CASH,30,C
220,r3,reserve,A,CASH,20,C
300,r1-end,draw,A,CASH,50,r1
300,r1-late,release,A,CASH,50,r1
310,r2-end,release,A,CASH,30,r2
1200,d1,deposit,C,X,2,
1300,w1,withdraw,B,CASH,7,
1990,w2,withdraw,B,X,6,
`,
		"r/outcomes.csv": `row,trade_id,answered_ms,answer,outcome,cycle,reason
1,t1,125,acknowledged,settled,1,
2,t1,126,acknowledged,settled,1,
3,t1,127,refused,,,conflict
4,t1,135,refused,,,signature
5,t2,145,refused,,,member
6,t3,155,acknowledged,settled,2,
7,t4,165,acknowledged,rejected,2,short
8,t5,1505,acknowledged,settled,2,
9,h1,1605,acknowledged,settled,2,
10,h2,1605,acknowledged,settled,2,
11,h3,1605,acknowledged,settled,2,
12,h1,1605,acknowledged,settled,2,
13,h2,1605,acknowledged,settled,2,
14,h3,1605,acknowledged,settled,2,
`,
		"r/events.csv": `event_id,sent_ms,answered_ms,result
r1,200,205,applied
r2,210,215,applied
r3,220,225,applied
r1-end,300,305,applied
r1-late,300,306,refused
r2-end,310,315,applied
d1,1200,1205,applied
w1,1300,1305,applied
w2,1990,2030,refused
`,
		"r/attempts.csv": `cycle,attempt,digest,verdict,legs,cutoff_ms,titlenet_verdict,titlenet_ms,reserve_verdict,reserve_ms
1,1,aa,abort,8,1000,abort,1020,abort,1021
1,2,bb,commit,4,1000,commit,1040,commit,1041
2,1,cc,commit,6,2000,commit,2040,commit,2041
3,1,dd,commit,0,3000,commit,3040,commit,3041
`,
		"r/reads.csv": `reader,sent_ms,answered_ms,member,asset,cycle,total,node
0,10,12,A,CASH,0,1000,reserve/0
0,1100,1102,A,X,1,4,titlenet/1
0,1400,1402,B,CASH,1,443,reserve/2
1,1400,1402,B,CASH,1,450,reserve/3
`,
		"r/balances.csv": "ledger,replica,member,asset,available,locked\n",
	}
	for replica := range replicas {
		f["r/balances.csv"] += strings.ReplaceAll("titlenet,#,A,X,12,0\nreserve,#,A,CASH,270,20\nreserve,#,B,CASH,503,0\nreserve,#,C,CASH,200,0\n", "#", fmt.Sprint(replica))
	}
	return f
}

// edit replaces every occurrence of a text in a file. With no text to find, it adds to the end.
type edit struct{ file, from, to string }

var (
	memberRule   = edit{"w/workload.json", `"name"`, `"exclusion":"member","name"`}
	fourAttempts = edit{"r/attempts.csv", "1,2,bb", "1,2,a2,abort,8,1000,abort,1022,abort,1023\n1,3,a3,abort,8,1000,abort,1024,abort,1025\n1,4,bb"}
	lostReplica  = edit{"r/balances.csv", "titlenet,3,A,X,12,0\n", ""}
)

// earlyDeposit has the deposit that cures row 6 answered at a given time, near the first cut-off.
func earlyDeposit(answeredMs string) []edit {
	return []edit{{"w/events.csv", "1200,d1", "990,d1"}, {"r/events.csv", "d1,1200,1205", "d1,990," + answeredMs}}
}

// checkStory checks the story as edited, through its files.
func checkStory(t *testing.T, o Options, edits ...edit) Report {
	t.Helper()
	files, dir := story(), t.TempDir()
	for _, e := range edits {
		if e.from == "" {
			files[e.file] += e.to
		} else if !strings.Contains(files[e.file], e.from) {
			t.Fatalf("%s has no %q", e.file, e.from)
		} else {
			files[e.file] = strings.ReplaceAll(files[e.file], e.from, e.to)
		}
	}
	for name, text := range files {
		path := filepath.Join(dir, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	w, err := workload.Load(filepath.Join(dir, "w"))
	if err != nil {
		t.Fatal(err)
	}
	rec, err := workload.LoadRecord(filepath.Join(dir, "r"))
	if err != nil {
		t.Fatal(err)
	}
	return checkWholeAndDivided(t, w, rec, o)
}

// secondDeposit adds 5 to C's X, which the first deposit has raised from 0 to 2 at 1200 ms. It takes 5 ms.
func secondDeposit(atMs int) []edit {
	event := fmt.Sprintf("%d,d2,deposit,C,X,5,\n", atMs)
	edits := []edit{{"w/events.csv", "1300,w1", event + "1300,w1"}, {"r/events.csv", "", fmt.Sprintf("d2,%d,%d,applied\n", atMs, atMs+5)}}
	if atMs > 1300 {
		edits[0] = edit{"w/events.csv", "", event}
	}
	for replica := range replicas {
		edits = append(edits, edit{"r/balances.csv", "", fmt.Sprintf("titlenet,%d,C,X,5,0\n", replica)})
	}
	return edits
}

func TestGoodRecordsPass(t *testing.T) {
	for name, edits := range map[string][]edit{
		"as it is":                                      nil,
		"under the member rule":                         {memberRule},
		"a deposit that races the cut":                  earlyDeposit("1000"),
		"the same, under the member rule":               append(earlyDeposit("1000"), memberRule),
		"a cut that is late":                            {{"r/outcomes.csv", "1,t1,125", "1,t1,1500"}, {"r/outcomes.csv", "2,t1,126", "2,t1,1500"}},
		"faults cost attempts and a node":               {fourAttempts, lostReplica, {"w/faults.csv", "", "at_ms,action,target\n5,kill,titlenet/leader\n"}},
		"a read of the later of two deposits that race": append(secondDeposit(1201), edit{"r/reads.csv", "", "2,1400,1402,C,X,1,5,titlenet/0\n"}),
		"a read that lags behind a deposit and a cycle": append(secondDeposit(1300), edit{"r/reads.csv", "", "2,2600,2602,C,X,1,2,titlenet/0\n"}),
		"an event's id used again for other terms": {
			{"w/events.csv", "1300,w1", "1250,d1,deposit,C,X,3,\n1300,w1"}, {"r/events.csv", "w1,1300", "d1,1250,1255,refused\nw1,1300"},
		},
		"a draw that is tried again under its id": {
			{"w/events.csv", "r1-late,release", "r1-end,draw"}, {"r/events.csv", "r1-late,300,306,refused", "r1-end,300,306,applied"},
		},
		"a release of what is no reservation": {
			{"w/events.csv", "1300,w1", "1201,odd,release,C,X,2,d1\n1300,w1"}, {"r/events.csv", "w1,1300", "odd,1201,1203,refused\nw1,1300"},
		},
		"only the last leader is started": {lostReplica, {"w/faults.csv", "",
			"at_ms,action,target\n5,kill,titlenet/leader\n6,kill,titlenet/leader\n7,start,titlenet/leader\n8,start,titlenet/leader\n"}},
		"another leader was hit since": {lostReplica, {"w/faults.csv", "",
			"at_ms,action,target\n5,pause,titlenet/leader\n6,wipe,titlenet/leader\n7,start,titlenet/leader\n8,resume,titlenet/leader\n"}},
	} {
		if report := checkStory(t, Options{}, edits...); !report.Passed {
			t.Errorf("%s:\n%s", name, report)
		}
	}
	if report := checkStory(t, Options{OutsideFaults: true}, fourAttempts, lostReplica); !report.Passed {
		t.Errorf("faults from outside:\n%s", report)
	}
	for ledger, want := range map[string]bool{"titlenet": true, "reserve": false} {
		if report := checkStory(t, Options{ExcusedReplicas: map[string]int{ledger: 1}}, lostReplica); report.Passed != want {
			t.Errorf("a replica of titlenet is missing, and one of %s is excused:\n%s", ledger, report)
		}
	}
}

// Rows 6 and 7 would both fit. A new row 8 never fits, so no cycle could have settled all that it was given.
func TestOnlyACycleThatBlamesNettingsBudgetMayLeaveOutWhatFits(t *testing.T) {
	fitting := append(earlyDeposit("999"), edit{"w/balances.csv", "", "D,X,1\n"},
		edit{"w/trades.csv", "1500,t5", "170,t6,F,D,X,99,1,\n1500,t5"},
		edit{"r/outcomes.csv", "", "15,h3,1605,acknowledged,settled,2,\n"},
		edit{"r/outcomes.csv", "8,t5,1505,acknowledged,settled,2,", "8,t6,175,acknowledged,rejected,2,SHORTFALL"},
		edit{"r/outcomes.csv", "9,h1,1605", "9,t5,1505"}, edit{"r/outcomes.csv", "10,h2", "10,h1"}, edit{"r/outcomes.csv", "11,h3", "11,h2"},
		edit{"r/outcomes.csv", "12,h1", "12,h3"}, edit{"r/outcomes.csv", "13,h2", "13,h1"}, edit{"r/outcomes.csv", "14,h3", "14,h2"})
	for replica := range replicas {
		fitting = append(fitting, edit{"r/balances.csv", "", fmt.Sprintf("titlenet,%d,D,X,1,0\n", replica)})
	}
	blamed := edit{"r/outcomes.csv", "rejected,2,short", "rejected,2,NETTING_BUDGET"}
	bound := func(lines string) edit { return edit{"r/netting.csv", "", "cycle,left_out\n" + lines} }
	if report := checkStory(t, Options{}, append(slices.Clone(fitting), blamed, bound("1,2\n2,1\n"))...); !report.Passed {
		t.Errorf("a record that accounts for all that the budget left out:\n%s", report)
	}
	for says, edits := range map[string][]edit{
		"row 7 was rejected as NETTING_BUDGET, but":         {blamed},
		"cycle 1 left out row 7, which would have fitted":   {blamed, bound("1,1\n2,1\n")},
		"cycle 2 left out row 7, which would have fitted":   {bound("1,2\n2,1\n")},
		"did not leave out so many":                         {blamed, bound("1,2\n2,1\n3,1\n")},
		"which it cannot under the member rule":             {blamed, bound("1,2\n2,1\n"), memberRule},
		"cycle 9, which attempts.csv does not have":         {blamed, bound("1,2\n2,1\n9,0\n")},
		"netting.csv does not have one good line for cycle": {blamed, bound("1,2\n2,1\n2,1\n")},
	} {
		report := checkStory(t, Options{}, slices.Concat(fitting, edits)...)
		if report.Passed || !strings.Contains(report.String(), says) {
			t.Errorf("the report should say %q:\n%s", says, report)
		}
	}
}

func TestBrokenRecordsFail(t *testing.T) {
	in := func(file string) func(from, to string) []edit {
		return func(from, to string) []edit { return []edit{{file, from, to}} }
	}
	outcomes, attempts, events, reads, balances := in("r/outcomes.csv"), in("r/attempts.csv"), in("r/events.csv"), in("r/reads.csv"), in("r/balances.csv")
	opening := in("w/balances.csv")
	hugeCarried := slices.Concat(outcomes("1605,acknowledged,settled,2", "1605,acknowledged,settled,3"), opening("", "D,X,1\n"))
	for _, c := range []struct {
		promise Promise
		says    string
		edits   []edit
	}{
		{Certificates, "has the digest of", attempts("bb", "aa")},
		{Certificates, "has no digest", attempts("bb", "")},
		{Certificates, "reserve applied abort", attempts("commit,1041", "abort,1041")},
		{Certificates, "titlenet applied commit", attempts("abort,1020", "commit,1020")},
		{Certificates, "(commit) after its commit", attempts("", "3,2,ee,commit,0,3000,commit,3050,commit,3051\n")},
		{Certificates, "(abort) after its commit", attempts("", "3,2,ee,abort,0,3000,abort,3050,abort,3051\n")},
		{Certificates, "where attempt 2 should be", attempts("1,2,bb", "1,3,bb")},
		{Certificates, "committed 5 legs", attempts("commit,4", "commit,5")},
		{Certificates, "reserve/2 ends with C's CASH at 0", balances("reserve,2,C,CASH", "reserve,2,D,CASH")},
		{Certificates, "from 3 replicas of titlenet", []edit{lostReplica}},
		{Certificates, "but 4 should be running", []edit{lostReplica, {"w/faults.csv", "", "at_ms,action,target\n5,wipe,titlenet/3\n6,start,titlenet/3\n"}}},
		{Certificates, "but 4 should be running", []edit{lostReplica, {"w/faults.csv", "",
			"at_ms,action,target\n5,kill,titlenet/leader\n6,start,titlenet/leader\n7,pause,titlenet/leader\n8,resume,titlenet/leader\n"}}},
		{Certificates, "but 3 should be running", []edit{lostReplica, {"r/balances.csv", "titlenet,2,A,X,12,0\n", ""}, {"w/faults.csv", "",
			"at_ms,action,target\n5,kill,titlenet/leader\n6,kill,titlenet/leader\n7,start,titlenet/leader\n"}}},

		{Obligations, "row 5 has no line", outcomes("5,t2,145,refused,,,member\n", "")},
		{Obligations, "more than one line", outcomes("", "7,t4,165,acknowledged,settled,2,\n")},
		{Obligations, "which trades.csv does not have", outcomes("", "15,t,1,refused,,,\n")},
		{Obligations, "but its line says", outcomes("5,t2", "5,t9")},
		{Obligations, "never answered", outcomes("145,refused", ",")},
		{Obligations, "no time of acknowledgement", outcomes("t5,1505", "t5,5")},
		{Obligations, "refused: unknown member", outcomes("145,refused,,", "145,acknowledged,rejected,2")},
		{Obligations, "refused: bad signature", outcomes("135,refused,,", "135,acknowledged,settled,1")},
		{Obligations, "both were acknowledged", outcomes("127,refused,,", "127,acknowledged,settled,1")},
		{Obligations, "conflicts with nothing saved", outcomes("165,acknowledged,rejected,2", "165,refused,,")},
		{Obligations, "but its twin, row 1", outcomes("126,acknowledged,settled,1", "126,refused,,")},
		{Obligations, "with which it conflicts, was sent", slices.Concat(outcomes("125,acknowledged,settled,1", "105,refused,,"),
			outcomes("126,acknowledged,settled,1", "126,refused,,"), outcomes("127,refused,,", "127,acknowledged,settled,1"))},
		{Obligations, "but its retry, row 2, was settled in cycle 2", outcomes("126,acknowledged,settled,1", "126,acknowledged,settled,2")},
		{Obligations, "but its retry, row 2, was rejected", outcomes("126,acknowledged,settled", "126,acknowledged,rejected")},
		{Obligations, "refused, and yet settled", outcomes("127,refused,,", "127,refused,settled,1")},
		{Obligations, "neither settled nor rejected", outcomes("rejected,2", ",")},
		{Obligations, "which attempts.csv does not have", outcomes("rejected,2", "rejected,9223372036854775807")},
		{Obligations, "which was over by", outcomes("1505,acknowledged,settled,2", "1505,acknowledged,settled,1")},
		{Obligations, "but rejected only in cycle 3", outcomes("rejected,2", "rejected,3")},
		{Obligations, "but settled only in cycle 3", outcomes("155,acknowledged,settled,2", "155,acknowledged,settled,3")},
		{Obligations, "is due 1 more", outcomes("rejected,2", "rejected,1")},

		{Supply, "a supply of 13 of X", balances("titlenet,1,A,X,12", "titlenet,1,A,X,13")},
		{Supply, "no account of that ledger", balances("", "titlenet,0,A,CASH,1,0\n")},
		{Supply, "twice", balances("", "titlenet,0,A,X,12,0\n")},
		{Supply, "overdrawn, at -1", balances("", "reserve,0,D,CASH,-1,1\n")},
		{Supply, "cycle 1 overdrew C's X by at least 2", outcomes("155,acknowledged,settled,2", "155,acknowledged,settled,1")},
		{Supply, "cycle 2 overdrew A's CASH by at least 1", opening("1000", "729")},
		{Supply, "cycle 2 overdrew E's CASH by at least 18446744073709551614", slices.Concat(
			outcomes("13,h2,1605,acknowledged,settled,2", "13,h2,1605,acknowledged,settled,3"),
			outcomes("14,h3,1605,acknowledged,settled,2", "14,h3,1605,acknowledged,settled,3"))},
		{Supply, "together overdrew B's X", events("2030,refused", "2030,applied")},

		{Locks, "reserve never resolved", attempts("abort,1021", ",")},
		{Locks, "never got a certificate", attempts("aa,abort,8,1000,abort,1020,abort,1021", "aa,,8,1000,,,,")},
		{Locks, "without a certificate", attempts("aa,abort", "aa,")},
		{Locks, "but open reservations come to 20", balances("reserve,1,A,CASH,270,20", "reserve,1,A,CASH,290,0")},
		{Locks, "but open reservations come to 0", balances("titlenet,2,A,X,12,0", "titlenet,2,A,X,11,1")},
		{Locks, "r1 was ended twice", []edit{{"w/events.csv", "r1-late,release", "r1-late,draw"}, {"r/events.csv", "306,refused", "306,applied"}}},
		{Locks, "both released and drawn", events("306,refused", "306,applied")},
		{Locks, "no reservation that was made", events("215,applied", "215,refused")},
		{Locks, "while reservation r2 was open", events("315,applied", "315,refused")},

		{Order, "cycle 2 has no commit", attempts("2,1,cc,commit,6,2000,commit,2040,commit,2041\n", "")},
		{Order, "cycle 3 has no commit", attempts("commit,0,3000,commit,3040,commit", "abort,0,3000,abort,3040,abort")},
		{Order, "but was due at 3000", attempts("0,3000", "0,3010")},
		{Order, "the first cut-off made no cycle", attempts("8,1000", "8,2000")},
		{Order, "far from all the others", attempts("3,1,dd", "3000000000000,1,dd")},
		{Order, "before its cut-off", attempts("3040", "2999")},
		{Order, "after a later cycle", attempts("2041", "3042")},
		{Order, "went back from cycle 1", reads("", "0,1500,1502,A,X,0,0,titlenet/0\n")},
		{Order, "A's X was 8 as of cycle 2, and not 12", reads("", "0,2500,2502,A,X,2,8,titlenet/0\n")},
		{Order, "A's X was 12 as of cycle 1, and not 4", reads("", "0,2500,2502,A,X,1,12,titlenet/0\n")},
		{Order, "B's CASH was 445", reads("443", "445")},
		{Order, "B's CASH was 510", reads("", "0,2500,2502,B,CASH,2,510,reserve/0\n")},
		{Order, "C's X was 5 as of cycle 1", append(secondDeposit(1300), reads("", "2,1400,1402,C,X,1,5,titlenet/0\n")...)},
		{Order, "C's X was 7 as of cycle 1", append(secondDeposit(2500), reads("", "2,2600,2602,C,X,1,7,titlenet/0\n")...)},
		{Order, "cannot have settled before", reads("", "0,1500,1502,A,X,2,12,titlenet/0\n")},
		{Order, "saw cycle 4", reads("", "0,4500,4502,A,X,4,12,titlenet/0\n")},
		{Order, "the workload does not have", reads("", "0,2500,2502,Z,X,2,12,titlenet/0\n")},

		{Shortfalls, "more than 3 attempts", []edit{fourAttempts}},
		{Shortfalls, "cycle 1 left out row 6, which would have fitted", earlyDeposit("999")},
		{Shortfalls, "cycle 1 left out row 6, but neither", append(earlyDeposit("999"), memberRule)},
		{Shortfalls, "cycle 2 left out row 7, which would have fitted", opening("", "D,X,1\n")},
		{Shortfalls, "cycle 2 left out row 8, which would have fitted", outcomes("1505,acknowledged,settled,2", "1505,acknowledged,settled,3")},
		{Shortfalls, "which would have fitted together", hugeCarried},
		{Shortfalls, "left out row 9, but neither", append(slices.Clone(hugeCarried), memberRule)},
		{Shortfalls, "left out row 7, but neither", slices.Concat([]edit{memberRule}, opening("1000", "800"), opening("", "D,X,1\n"))},

		{Locks, "d1 is no reservation", []edit{
			{"w/events.csv", "1300,w1", "1201,odd,release,C,X,2,d1\n1300,w1"}, {"r/events.csv", "w1,1300", "odd,1201,1203,applied\nw1,1300"},
		}},
		{Events, "d1 was applied, and then refused", []edit{
			{"w/events.csv", "1300,w1", "1250,d1,deposit,C,X,2,\n1300,w1"}, {"r/events.csv", "w1,1300", "d1,1250,1255,refused\nw1,1300"},
		}},
		{Events, "d1 has no line", events("d1,1200,1205,applied\n", "")},
		{Events, "more lines", events("", "d1,1200,1205,applied\n")},
		{Events, "never answered", events("1205,applied", ",")},
		{Events, "before it was due", events("1200,1205", "100,105")},
		{Events, "before reservation r1 was answered", events("200,205", "200,302")},
		{Events, "should have been refused", in("w/events.csv")("deposit,C", "deposit,Z")},
		{Events, "deposit d1 was refused", events("1205,applied", "1205,refused")},
		{Events, "w1 asked for 7 and was refused", events("1305,applied", "1305,refused")},
	} {
		report := checkStory(t, Options{}, c.edits...)
		found := slices.ContainsFunc(report.Findings, func(f Finding) bool {
			return f.Promise == c.promise && strings.Contains(strings.Join(f.Examples, "\n"), c.says)
		})
		if report.Passed || !found {
			t.Errorf("after %q, want %s broken with %q, but got:\n%s", c.edits, c.promise, c.says, report)
		}
	}
}

func smallWorkload(t testing.TB, shape generate.Shape, exclusion string, seed uint64) *workload.Workload {
	o := generate.Defaults(shape)
	o.Members, o.Securities, o.Obligations, o.Cycles, o.CycleMs = 10+int(seed%4)*30, 16, 60+int(seed%5)*60, 5, 1000
	o.Exclusion, o.Seed, o.CarryCycles, o.Short = exclusion, seed, int(seed%3), o.Short*float64(seed%2)
	w, err := generate.Workload(o)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestRacesRaiseNoFalseAlarm(t *testing.T) {
	for _, shape := range generate.Shapes {
		for _, exclusion := range []string{workload.ExcludeObligation, workload.ExcludeMember} {
			t.Run(string(shape)+"/"+exclusion, func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(35) {
					w := smallWorkload(t, shape, exclusion, seed)
					lagMs, first := []float64{1, 20, 50, 150, 400, 1000, 3000}[seed%7], []int64{1, 500}[seed/7%2]
					if report := checkWholeAndDivided(t, w, play(w, seed, lagMs, first), Options{}); !report.Passed {
						t.Fatalf("seed %d:\n%s", seed, report)
					}
				}
			})
		}
	}
}

// Whatever one outcome is changed to, some other part of the record gives it away.
func TestAnyChangedFateFails(t *testing.T) {
	w := smallWorkload(t, generate.Messy, workload.ExcludeObligation, 1)
	rec := play(w, 1, 20, 1)
	for i := 0; i < len(rec.Outcomes); i += 5 {
		o, was := &rec.Outcomes[i], rec.Outcomes[i]
		if o.Fate = workload.Settled; was.Fate == workload.Settled {
			o.Fate = workload.Rejected
		}
		if checkWholeAndDivided(t, w, rec, Options{}).Passed {
			t.Errorf("row %d passes as both %q and %q", o.Row, was.Fate, o.Fate)
		}
		*o = was
	}
}

func TestWildRecordsCauseNoPanic(t *testing.T) {
	w := smallWorkload(t, generate.Messy, workload.ExcludeObligation, 5)
	number := rapid.OneOf(rapid.Int64Range(-2, 12), rapid.SampledFrom([]int64{math.MinInt64, math.MaxInt64}))
	ms := rapid.OneOf(rapid.Float64Range(-2000, 9000), rapid.SampledFrom([]float64{-1e300, 1e300, workload.Never}))
	rapid.Check(t, func(t *rapid.T) {
		rec := play(w, 1, 100, 1)
		pick := func(n int) int { return rapid.IntRange(0, n-1).Draw(t, "line") }
		for range 3 {
			a, o := &rec.Attempts[pick(len(rec.Attempts))], &rec.Outcomes[pick(len(rec.Outcomes))]
			e, r := &rec.Events[pick(len(rec.Events))], &rec.Reads[pick(len(rec.Reads))]
			*rapid.SampledFrom([]*int64{&a.Cycle, &o.Cycle, &r.Cycle, &r.Total}).Draw(t, "field") = number.Draw(t, "number")
			times := []*float64{&a.CutoffMs, &a.Reserve.Ms, &o.AnsweredMs, &e.SentMs, &e.AnsweredMs, &r.AnsweredMs}
			*rapid.SampledFrom(times).Draw(t, "field") = ms.Draw(t, "ms")
		}
		Record(w, rec, Options{})
		if _, err := joinShares(divide(w, rec, 2), Options{}); err != nil {
			t.Fatal(err)
		}
	})
	if Record(w, new(workload.Record), Options{}).Passed {
		t.Error("an empty record passes")
	}
}

func TestSumsAreExact(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var got sum
		want := new(big.Int)
		for _, n := range rapid.SliceOf(rapid.OneOf(rapid.Int64(), rapid.Just[int64](math.MaxInt64))).Draw(t, "terms") {
			if rapid.Bool().Draw(t, "add") {
				got, want = got.plus(wide(n)), want.Add(want, big.NewInt(n))
			} else {
				got, want = got.minus(wide(n)), want.Sub(want, big.NewInt(n))
			}
		}
		if got.String() != want.String() || got.negative() != (want.Sign() < 0) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}
