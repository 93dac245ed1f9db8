//go:build long

package main

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"maps"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/tools/tradefile"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

// A desk runs commands in this process, against a network of its own.
type desk struct {
	*testing.T
	cluster *localnet.Cluster
}

func openDesk(t *testing.T) desk {
	harness.AwaitRoom(t)
	binary, err := exec.LookPath("korvane")
	if err != nil {
		t.Fatal(err)
	}
	up := upFlags{
		dir: filepath.Join(t.TempDir(), "korvane-data"), exclusion: protocol.ExcludeObligation,
		cycle: 2 * time.Second, members: 3, securities: 2, shards: 2, carry: 1000,
	}
	cluster, err := up.open(localnet.Options{Binary: binary})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := errors.Join(cluster.Close(), cluster.Err()); err != nil {
			t.Error(err)
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	if err := cluster.Start(ctx, time.Now()); err != nil {
		t.Fatal(err)
	}
	return desk{T: t, cluster: cluster}
}

// run returns a command's standard output, and then all that it has said.
func (d desk) run(line, input string) (out, all string, err error) {
	var stdout, stderr strings.Builder
	args := append(strings.Fields(line), "--genesis", d.cluster.GenesisPath())
	if !strings.Contains(line, "--timeout") {
		args = append(args, "--timeout=2m")
	}
	root := rootCommand()
	root.SetArgs(args)
	root.SetIn(strings.NewReader(input))
	root.SetOut(&stdout)
	root.SetErr(&lockedWriter{to: &stderr})
	err = root.ExecuteContext(d.Context())
	return stdout.String(), fmt.Sprint(&stdout, &stderr, err), err
}

type lockedWriter struct {
	sync.Mutex
	to *strings.Builder
}

func (w *lockedWriter) Write(data []byte) (int, error) {
	w.Lock()
	defer w.Unlock()
	return w.to.Write(data)
}

func (d desk) must(line, input string) string {
	d.Helper()
	out, all, err := d.run(line, input)
	if err != nil {
		d.Fatalf("korvane %s: %s", line, all)
	}
	return out
}

func (d desk) enact(change string) {
	motion := regexp.MustCompile(`[0-9a-f]{64}`).FindString(d.must("motion propose --authority 0 "+change, ""))
	for _, flags := range []string{"1", "2", "3", "4 --wait"} {
		d.must("motion approve "+motion+" --authority "+flags, "")
	}
}

// A sheet is a file of one row.
type sheet map[string]string

func (s sheet) String() string {
	names := slices.Sorted(maps.Keys(s))
	var cells []string
	for _, name := range names {
		cells = append(cells, s[name])
	}
	return strings.Join(names, ",") + "\n" + strings.Join(cells, ",") + "\n"
}

func (s sheet) with(cells sheet) sheet {
	s = maps.Clone(s)
	maps.Copy(s, cells)
	return s
}

func (d desk) through(s sheet, lines ...string) sheet {
	for _, line := range lines {
		rows, err := csv.NewReader(strings.NewReader(d.must(line, s.String()))).ReadAll()
		if err != nil {
			d.Fatal(err)
		}
		s = sheet{}
		for i, name := range rows[0] {
			s[name] = rows[1][i]
		}
	}
	return s
}

func tradeOf(id string, now time.Time) sheet {
	return sheet{"trade_date": now.Format("20060102"), "trade_id": id, "buyer": "M0001", "seller": "M0002", "isin": "XS0000000009", "quantity": "80", "cash": "8000"}
}

// A use is one way of giving rows to a command.
type use struct {
	line string
	// prepare saves what the command needs, and returns the row that stands for a trade.
	prepare func(d desk, trade sheet) sheet
	// The command has taken a row for the prepared one if probe, given that, prints sign. Without a probe it prints
	// the sign itself, and without a sign just what it prints for the prepared row.
	probe, sign string
	// same lists the changes that leave a row's meaning to this command as it is.
	same string
}

// Each command is given a row that it takes, with one column changed. It must refuse that, or take it for something else.
func TestEveryCommandHonoursOrRefusesEveryColumn(t *testing.T) {
	d, now, keys := openDesk(t), time.Now().UTC(), filepath.Join(t.TempDir(), "xams")
	if code := run(t.Context(), []string{"keygen", "--dir", keys, "--venue", "XAMS"}); code != 0 {
		t.Fatal("keygen exits with", code)
	}
	d.enact("admit-venue XAMS " + keys + "/public.json 100000")
	for _, member := range []string{"M0001", "M0002"} {
		d.must("mandate XAMS --cash unlimited --face unlimited --member "+member, "")
	}

	later, forged := now.AddDate(0, 0, 3), strings.Repeat("B", 85)+"A=="
	changes := map[string]sheet{
		"nothing":  {},
		"false":    {"cancel": "false"},
		"repo":     {"close_cash": "8100", "close_date": later.Format("20060102")},
		"one-part": {"state": "rejected", "first_cycle": "1", "quantity": "40", "cash": "4000", "parts": "2", "trade_quantity": "80", "trade_cash": "8000"},
	}
	for name, cell := range (sheet{
		"trade_date": now.AddDate(0, 0, -1).Format("20060102"), "trade_id": "OTHER", "buyer": "M0003", "seller": "M0003", "venue": "XPAR", "reference": "OTHER",
		"isin": "XS0000000017", "quantity": "81", "cash": "8001", "currency": "USD", "shape": "3", "tolerance": "5",
		"settlement_date": later.Format("20060102"), "last_day": later.Format("20060102"), "accept_by": later.Format(time.RFC3339), "accept_by_ms": fmt.Sprint(later.UnixMilli()),
		"may_hold": "false", "hold": "true", "cancel": "true", "buyer_signature": forged, "seller_signature": forged,
		"part": "1", "parts": "2", "trade_quantity": "160", "trade_cash": "16000", "urgent": "true", "kind": "free",
		"close_cash": "8100", "close_date": later.Format("20060102"), "close_at": later.Format(time.RFC3339),
		"close_last_day": later.Format("20060102"), "close_ms": fmt.Sprint(later.UnixMilli()),
	}) {
		changes[name] = sheet{name: cell}
	}
	for _, name := range tradefile.ColumnNames() {
		if changes[name] == nil {
			t.Errorf("the column %s is not tested", name)
		}
	}

	const buyer, seller, signatures = " --member M0001", " --member M0002", " buyer_signature seller_signature"
	venue := " --member XAMS --key " + keys + "/venue.key"
	after := func(lines ...string) func(desk, sheet) sheet {
		return func(d desk, trade sheet) sheet { return d.through(trade, lines...) }
	}
	sentBy := func(flags ...string) func(desk, sheet) sheet {
		return func(d desk, trade sheet) sheet {
			side := trade.with(sheet{"reference": "R"})
			for _, line := range flags {
				d.must(line, side.String())
			}
			return side
		}
	}
	matched := sentBy("match"+buyer, "match"+seller)
	uses := []use{
		{line: "sign" + buyer, prepare: after(), same: "false buyer_signature"},
		{line: "sign --cancel" + buyer, prepare: after(), same: "cancel" + signatures},
		{line: "countersign" + seller, prepare: after("sign" + buyer), same: "false seller_signature"},
		{line: "countersign --cancel" + seller, prepare: after("sign --cancel" + buyer), same: "cancel seller_signature"},
		{line: "submit" + buyer, prepare: after("sign"+buyer, "countersign"+seller), sign: ": acknowledged", same: "false"},
		{line: "submit" + venue, prepare: after(), probe: "obligation" + venue, sign: "shaped", same: "false"},
		{line: "cancel" + buyer, prepare: after("sign --cancel"+buyer, "countersign --cancel"+seller), sign: ": cancelled", same: "cancel one-part"},
		{line: "match" + buyer, prepare: sentBy(), probe: "side" + buyer, sign: ": unmatched", same: "false" + signatures},
		{line: "side" + buyer, prepare: sentBy("match" + buyer), sign: ": unmatched", same: "false one-part" + signatures},
		{line: "withdraw" + buyer, prepare: sentBy("match" + buyer), probe: "side" + buyer, sign: ": withdrawn", same: "cancel" + signatures},
		{line: "obligation" + buyer, prepare: matched, sign: "shaped", same: "cancel false one-part" + signatures},
		{line: "request-cancel" + buyer, prepare: matched, probe: "obligation" + buyer, sign: "has asked to cancel", same: "cancel" + signatures},
		{line: "hold" + buyer, prepare: matched, probe: "obligation --json" + buyer, sign: `"own":`, same: "false" + signatures},
		{line: "release-hold" + buyer, prepare: matched, probe: "obligation --json" + buyer, sign: `"own":`, same: "false" + signatures},
		{line: "urgent" + buyer, prepare: matched, probe: "obligation --json" + buyer, sign: `"own":`, same: "false" + signatures},
	}
	for _, cmd := range rootCommand().Commands() {
		tested := slices.ContainsFunc(uses, func(u use) bool { return strings.HasPrefix(u.line, cmd.Name()+" ") })
		if cmd.Flags().Lookup("ignore-columns") != nil && !tested {
			t.Errorf("the command %s is not tested", cmd.Name())
		}
	}

	for i, u := range uses {
		t.Run(strings.Fields(u.line)[0], func(t *testing.T) {
			t.Parallel()
			d := desk{T: t, cluster: d.cluster}
			for name, change := range changes {
				row := u.prepare(d, tradeOf(fmt.Sprint(i, name), now).with(sheet{"shape": "2", "may_hold": "true"}))
				changed := row.with(change)
				if name == "trade_id" {
					changed[name] += row[name]
				}
				if name == "one-part" && row["reference"] != "" { // A list of outcomes has a reference of its own.
					changed["our_ref"] = row["reference"]
				}
				shown, all, _ := d.run(u.line, changed.String())
				if u.probe != "" {
					shown, _, _ = d.run(u.probe, row.String())
				}
				taken := u.sign != "" && strings.Contains(shown, u.sign) || u.sign == "" && shown == d.must(u.line, row.String())
				if want := name == "nothing" || slices.Contains(strings.Fields(u.same), name); taken != want {
					t.Errorf("korvane %s, with %v: taken for the row without that: %v\n%s", u.line, map[string]string(change), taken, all)
				}
			}
		})
	}
}

func TestTheEndOfAFileIsJudgedByTheFaceValueThatAMotionHasListed(t *testing.T) {
	d := openDesk(t)
	d.enact("list US0378331005 100000")
	const columns, row = "trade_date,trade_id,buyer,seller,isin,", "\n20270104,A,M0001,M0002,US0378331005,"
	d.must("sign --member M0001", columns+"cash,quantity"+row+"990000,10")
	if _, all, _ := d.run("sign --member M0001", columns+"quantity,cash"+row+"10,9900"); !strings.Contains(all, "seems cut short") {
		t.Errorf("a price of 0.99%% gives: %s", all)
	}
}

func TestACheckThatCouldNotBeMadeIsSaid(t *testing.T) {
	d := openDesk(t)
	cancellation := d.through(tradeOf("T1", time.Now().UTC()), "sign --cancel --member M0001", "countersign --cancel --member M0002")
	for _, id := range []protocol.NodeID{0, 1, 2, protocol.ReserveLedger.Node(0), protocol.ReserveLedger.Node(1)} {
		if err := d.cluster.Kill(id); err != nil {
			t.Fatal(err)
		}
	}
	if _, all, _ := d.run("cancel --member M0001 --timeout 1s", cancellation.String()); !strings.Contains(all, "could not be checked") {
		t.Errorf("cancel cannot have learnt that the trade is unknown, and says: %s", all)
	}
	if _, all, err := d.run("positions --member M0001 --timeout 6s", ""); err == nil && !strings.Contains(all, "may be old") {
		t.Errorf("positions cannot have learnt how far the cash ledger has come, and says: %s", all)
	}
}
