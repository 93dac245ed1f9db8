package statement

import (
	"context"
	"encoding/csv"
	"io"
	"strconv"
	"strings"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// OutcomeColumns names the fields of an OutcomeRow.
var OutcomeColumns = []string{
	"cycle", "state", "trade_date", "trade_id", "buyer", "seller", "isin", "quantity", "cash",
	"first_cycle", "reason", "short_member", "short_asset", "lacked", "reference", "next",
}

// OutcomeRow returns an outcome as a row of CSV.
func OutcomeRow(o *client.Outcome) []string {
	lacked := ""
	if o.Shortfall.Lacked > 0 {
		lacked = number(o.Shortfall.Lacked)
	}
	return []string{
		number(o.Cycle), string(o.State), number(uint64(o.TradeDate)), inert(o.TradeID), inert(o.Buyer), inert(o.Seller), o.ISIN, number(o.Quantity), number(o.Cash),
		number(o.FirstCycle), string(o.Reason), inert(o.Shortfall.Member), o.Shortfall.Asset, lacked, Reference(&o.Identity), o.Next.String(),
	}
}

// inert keeps a spreadsheet from running text that another member chose. Text that begins
// with an apostrophe gets one too, so that taking one off always gives the original.
func inert(text string) string {
	if strings.IndexAny(strings.TrimLeft(text, " "), "=+-@") == 0 || strings.HasPrefix(text, "'") {
		return "'" + text
	}
	return text
}

func number(n uint64) string { return strconv.FormatUint(n, 10) }

// A csv.Writer remembers its first error, so these functions look only at some writes and at the end.

func (s *Statement) outcomesCSV(ctx context.Context, out io.Writer) error {
	w := csv.NewWriter(out)
	_ = w.Write(OutcomeColumns)
	if err := s.eachPage(ctx, func(page client.Page) error {
		for i := range page.Outcomes {
			_ = w.Write(OutcomeRow(&page.Outcomes[i]))
		}
		return w.Error()
	}); err != nil {
		return err
	}
	w.Flush()
	return w.Error()
}

func (s *Statement) accountsCSV(ctx context.Context, out io.Writer) error {
	w := csv.NewWriter(out)
	_ = w.Write([]string{"cycle", "cutoff", "kind", "asset", "amount", "id", "counterparty"})
	balances := func(cycle uint64, kind string, list []client.Balance) {
		for _, b := range list {
			_ = w.Write([]string{number(cycle), s.cutoff(cycle), kind, b.Asset, number(b.Amount), "", ""})
		}
	}
	for _, ledger := range []protocol.Group{protocol.ReserveLedger, protocol.TitleNet} {
		b, err := s.open(ctx, ledger)
		if err != nil {
			return err
		}
		balances(s.First-1, "opening", b.opening)
		if err := s.eachMovement(ctx, b, func(m client.Movement) error {
			return w.Write([]string{number(m.Cycle), s.cutoff(m.Cycle), m.Kind, m.Asset, strconv.FormatInt(m.Amount, 10), inert(m.ID), inert(m.Counterparty)})
		}); err != nil {
			return err
		}
		balances(s.Last, "closing", b.closing)
	}
	w.Flush()
	return w.Error()
}
