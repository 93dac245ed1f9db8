//go:build long

package office

import (
	"math"
	"slices"
	"testing"

	"korvane.example/korvane/internal/tools/statement"
	"korvane.example/korvane/protocol"
)

func TestAStatementsCSVIsExactAndSafeInASpreadsheet(t *testing.T) {
	m := open(t, 0)
	var trades []protocol.Obligation
	for _, id := range []string{"=1+1", "+1", "-1", "@A1", "'quoted", `a,"b"`} {
		trade, _ := m.trade(id, plentiful, 1)
		trades = append(trades, trade)
	}
	dearest, _ := m.trade("dearest", plentiful, math.MaxInt64)
	m.transact(protocol.Mint, "=all", nil, "cyd", cash, math.MaxInt64-wealth)
	m.transact(protocol.Transfer, "@gift", m.cyd, "bob", cash, math.MaxInt64-wealth)
	last := m.submit(m.ada, append(trades, dearest)...)
	m.await(last)

	s := statement.Statement{Source: m.bob, Network: m.Network(), Period: statement.Period{First: 1, Last: last}, Dir: t.TempDir()}
	m.must(s.Write(m.ctx, "csv"))
	var outcomes, transfers []string
	for _, row := range m.readCSV(s.Dir, "outcomes.csv") {
		outcomes = append(outcomes, row["trade_id"]+" "+row["cash"])
	}
	slices.Sort(outcomes)
	m.want("the trades", slices.Compact(outcomes), `[''quoted 1 '+1 1 '-1 1 '=1+1 1 '@A1 1 a,"b" 1 dearest 9223372036854775807]`)
	for _, row := range m.readCSV(s.Dir, "accounts.csv") {
		if row["kind"] == "transfer" {
			transfers = append(transfers, row["id"]+" "+row["amount"]+" "+row["value"])
		}
	}
	m.want("the transfers", transfers, "['@gift 9223372036853775807 92233720368537758.07]")
}
