package statement

import (
	"cmp"
	"context"
	"encoding/csv"
	"io"
	"slices"
	"strconv"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/textfile"
	"korvane.example/korvane/protocol"
)

// OutcomeColumns names the fields of an OutcomeRow.
var OutcomeColumns = []string{
	"cycle", "state", "trade_date", "trade_id", "buyer", "seller", "isin", "quantity", "cash",
	"first_cycle", "reason", "short_member", "short_asset", "lacked", "cause", "reference", "next",
	"part", "parts", "trade_quantity", "trade_cash", "venue", "settlement_date", "last_day", "buyer_reference", "seller_reference",
}

// OutcomeRow returns an outcome as a row of CSV.
func OutcomeRow(o *client.Outcome) []string {
	return appendOutcome(make([]string, 0, len(OutcomeColumns)), o)
}

func appendOutcome(row []string, o *client.Outcome) []string {
	shortfall := ""
	if o.Shortfall.ShortfallAmount > 0 {
		shortfall = number(o.Shortfall.ShortfallAmount)
	}
	cause := ""
	if o.Shortfall.KnockOn {
		cause = "knock-on"
	} else if o.Shortfall.Member != "" {
		cause = "root"
	} else if o.HeldBy != 0 {
		cause = "held by " + o.HeldBy.String()
	}
	partOf := []string{"", "", "", ""}
	if p := o.PartOf; p.Part > 0 {
		partOf = []string{number(uint64(p.Part)), number(uint64(p.Parts)), number(p.TradeQuantity), number(p.TradeCash)}
	}
	partOf[0] = cmp.Or(o.Leg().String(), partOf[0])
	row = append(row,
		number(o.Cycle), string(o.State), number(uint64(o.TradeDate)), textfile.Inert(o.TradeID), textfile.Inert(o.Buyer), textfile.Inert(o.Seller), o.ISIN, number(o.Quantity), number(o.Cash),
		number(o.FirstCycle), string(o.Reason), textfile.Inert(o.Shortfall.Member), o.Shortfall.Asset, shortfall, cause, obligationReference(o), o.Next.String(),
	)
	return append(append(row, partOf...), textfile.Inert(o.Venue), optionalDate(o.SettlementDate), optionalDate(cmp.Or(o.TriedUntil, o.LastDay)),
		textfile.Inert(o.BuyerReference), textfile.Inert(o.SellerReference))
}

func optionalDate(date protocol.Date) string {
	if date == 0 {
		return ""
	}
	return number(uint64(date))
}

func number(n uint64) string { return strconv.FormatUint(n, 10) }

// A csv.Writer remembers its first error, so these functions look only at some writes and at the end.

func (s *Statement) outcomesCSV(ctx context.Context, out io.Writer) error {
	w := csv.NewWriter(out)
	var row []string
	_ = w.Write(append(slices.Clip(OutcomeColumns), "final"))
	if err := s.eachPage(ctx, s.selection(), func(page client.Page) error {
		if len(page.Outcomes) == 0 {
			return nil
		}
		final := timestamp(s.finalAt(page.Outcomes[0].Cycle)) // A page is of one cycle.
		for i := range page.Outcomes {
			row = append(appendOutcome(row[:0], &page.Outcomes[i]), final)
			_ = w.Write(row)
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
	_ = w.Write([]string{"cycle", "time", "kind", "asset", "amount", "id", "counterparty", "balance", "pledged", "available", "value", "currency"})
	row := func(m client.Movement, after client.Balance) error {
		return w.Write([]string{
			number(m.Cycle), timestamp(m.Applied), m.Kind, m.Asset, strconv.FormatInt(m.Amount, 10), textfile.Inert(m.ID), textfile.Inert(m.Counterparty),
			number(after.Amount), number(after.Pledged), number(after.Available()), s.value(m.Asset, m.Amount), s.Network.Currency.Code,
		})
	}
	balances := func(ledger protocol.Group, cycle uint64, kind string, list []client.Balance) {
		for _, b := range list {
			_ = row(client.Movement{Cycle: cycle, Applied: s.appliedAt(ledger, cycle), Kind: kind, Asset: b.Asset, Amount: int64(b.Amount)}, b)
		}
	}
	for _, ledger := range []protocol.Group{protocol.ReserveLedger, protocol.TitleNet} {
		b, err := s.open(ctx, ledger)
		if err != nil {
			return err
		}
		balances(ledger, s.First-1, "opening", b.opening)
		if err := s.eachMovement(ctx, b, row); err != nil {
			return err
		}
		balances(ledger, s.Last, "closing", b.closing)
	}
	w.Flush()
	return w.Error()
}
