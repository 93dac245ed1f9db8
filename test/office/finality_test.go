//go:build long

package office

import (
	"encoding/csv"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/statement"
	"korvane.example/korvane/protocol"
)

// outage is long enough that a time from its wrong end is seconds out.
const outage = 3 * time.Second

func replicasOf(ledger protocol.Group) (replicas []protocol.NodeID) {
	for i := range ledger.Size() {
		replicas = append(replicas, ledger.Node(i))
	}
	return replicas
}

func (m *market) killAll(nodes []protocol.NodeID) {
	for _, id := range nodes {
		m.must(m.Kill(id))
	}
}

func (m *market) startAll(nodes []protocol.NodeID) {
	for _, id := range nodes {
		m.must(m.StartNode(id))
	}
	m.must(m.WaitReady(m.ctx, nodes...))
}

// awaitAtEach returns a time by which each of the replicas had applied a cycle.
func (m *market) awaitAtEach(replicas []protocol.NodeID, cycle uint64) time.Time {
	for _, id := range replicas {
		for {
			got, err := m.ada.UnconfirmedPositions(m.ctx, id, client.Query{})
			m.must(m.ctx.Err())
			if err == nil && got.Cycle >= cycle {
				break
			}
			time.Sleep(2 * time.Millisecond)
		}
	}
	return time.Now()
}

// The cash ledger is out from before a cycle's cut-off, and is killed again as soon as it has applied the cycle.
func TestAStatementGivesTheTimeOfFinalityBetweenTwoOutages(t *testing.T) {
	m := open(t, 0)
	cashReplicas := replicasOf(protocol.ReserveLedger)
	m.request(m.ada, protocol.Request{Action: protocol.Margin, ID: "m", Member: "ada", Beneficiary: "cyd", Asset: cash, Amount: 300})
	m.killAll(cashReplicas)
	trade, _ := m.trade("late", plentiful, 4000)
	cycle := m.submit(m.ada, trade)
	time.Sleep(time.Until(m.Network().Cutoff(cycle).Add(outage)))

	earliest := time.Now().Truncate(time.Millisecond)
	for _, id := range cashReplicas {
		m.must(m.StartNode(id))
	}
	m.awaitAtEach(replicasOf(protocol.TitleNet), cycle)
	latest := m.awaitAtEach(cashReplicas, cycle).Add(time.Second)
	m.killAll(cashReplicas)
	time.Sleep(outage)
	m.startAll(cashReplicas[1:])

	s := statement.Statement{Source: m.ada, Network: m.Network(), Period: statement.Period{First: cycle, Last: cycle}, Dir: t.TempDir()}
	m.must(s.Write(m.ctx, "csv"))
	times := map[string]string{}
	for _, row := range m.readCSV(s.Dir, "accounts.csv") {
		if row["kind"] == "settlement" {
			times["the leg in "+row["asset"]] = row["time"]
		}
		if row["kind"] == "closing" && row["asset"] == cash {
			m.want("Ada's cash", []string{row["balance"], row["pledged"], row["available"]}, "[996000 300 995700]")
		}
	}
	times["the trade"] = m.readCSV(s.Dir, "outcomes.csv")[0]["final"]
	m.want("times in the statement", len(times), "3")
	for what, text := range times {
		got, err := time.Parse(time.RFC3339, text)
		m.must(err)
		t.Logf("%s is dated %v after the cut-off, and %v before it was seen everywhere", what, got.Sub(m.Network().Cutoff(cycle)), latest.Sub(got)-time.Second)
		if got.Before(earliest) || got.After(latest) {
			t.Errorf("%s is dated %v, and settled between %v and %v", what, got, earliest, latest)
		}
	}

	// A replica that was away, and applies blocks late, changes no time.
	agreed, err := m.ada.Finality(m.ctx, protocol.ReserveLedger, 1, cycle)
	m.must(err)
	m.startAll(cashReplicas[:1])
	m.killAll(cashReplicas[2:])
	again, err := m.ada.Finality(m.ctx, protocol.ReserveLedger, 1, cycle)
	m.must(err)
	if !slices.Equal(agreed, again) || !slices.IsSortedFunc(agreed, time.Time.Compare) {
		t.Errorf("the times were %v, and are now %v", agreed, again)
	}
}

func (m *market) readCSV(dir, name string) (rows []map[string]string) {
	file, err := os.Open(filepath.Join(dir, name))
	m.must(err)
	defer file.Close()
	records, err := csv.NewReader(file).ReadAll()
	m.must(err)
	for _, record := range records[1:] {
		row := map[string]string{}
		for i, column := range records[0] {
			row[column] = record[i]
		}
		rows = append(rows, row)
	}
	return rows
}
