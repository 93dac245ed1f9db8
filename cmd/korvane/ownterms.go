package main

import (
	"context"
	"math"
	"math/bits"
	"slices"
	"strings"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/tradefile"
	"korvane.example/korvane/protocol"
)

// A comparison holds a row against what is saved under its name.
type comparison struct {
	// differs names the columns in which the row is something else.
	differs string
	// incomplete says that the authorities did not tell all that is to be compared.
	incomplete bool
}

func (c *comparison) note(columns string) {
	c.differs = strings.Trim(c.differs+", "+columns, ", ")
}

// A savedTrade is what is saved under a row's identity and, if the row has a reference, under that.
type savedTrade struct {
	client.Trade
	side client.SideStatus
}

// compareTrade allows for a row that is not yet ready to be sent. That may lack terms which were added when it was signed, and flags give none.
func (c *caller) compareTrade(row *tradefile.Row, saved savedTrade) (result comparison) {
	if saved.Terms == (protocol.Terms{}) {
		return comparison{incomplete: saved.FirstCycle > 0 && row.Terms != protocol.Terms{}}
	}
	given := protocol.Differences(row.Terms, protocol.Terms{})
	switch {
	case row.Outcome:
		given &^= protocol.TermLastDay // It lists the last day that tries a trade, whether or not that was signed.
	case row.Signed(), given != 0 && c.isVenue():
		given = ^protocol.TermSet(0)
	case row.Denies(tradefile.MayHold):
		given |= protocol.TermMayHold
	}
	if given != 0 && !row.Outcome {
		given |= protocol.TermCloseMS // No flag adds a close to a file's row, so one without it is a sale.
	}
	result.note((given & protocol.Mismatch(row.Terms, saved.Terms, row.Side.Tolerance)).String())
	switch {
	case result.differs != "" || row.Side.Reference == "":
	case saved.side.State != client.Matched:
		result.note("reference")
	default:
		saved.side.HoldTold = false // A file that names trades has no such column.
		result.note(compareSide(&row.Obligation, saved.side).differs)
	}
	return result
}

// compareSide allows for nothing but a row without terms, since a side is sent just as it is written.
func compareSide(row *protocol.Obligation, saved client.SideStatus) (result comparison) {
	if none := (protocol.Terms{}); row.Terms == none || saved.Terms == none {
		return result
	}
	result.note(protocol.Differences(row.Terms, saved.Terms).String())
	if row.Side.Tolerance != saved.Tolerance {
		result.note("tolerance")
	}
	if saved.HoldTold && row.Side.Hold != saved.Hold {
		result.note("hold")
	}
	result.incomplete = !saved.HoldTold
	return result
}

const incompleteComparison = "the authorities did not tell whether it has all of this row's terms"

// compare returns a comparison for each row.
func (c *caller) compare(ctx context.Context, rows []tradefile.Row, kind tradefile.Kind) (results []comparison, _ error) {
	if kind.OfSides() {
		sides, err := c.sides(ctx, rows)
		for i := range sides {
			results = append(results, compareSide(&rows[i].Obligation, sides[i]))
		}
		return results, err
	}
	trades, err := c.trades(ctx, rows, false)
	for i := range trades {
		results = append(results, c.compareTrade(&rows[i], trades[i]))
	}
	return results, err
}

func hasReference(row tradefile.Row) bool { return row.Side.Reference != "" }

// sides returns the status of the member's own side under each row's reference, if it has one.
func (c *caller) sides(ctx context.Context, rows []tradefile.Row) ([]client.SideStatus, error) {
	if !slices.ContainsFunc(rows, hasReference) {
		return make([]client.SideStatus, len(rows)), nil
	}
	var all []client.SideStatus
	for some := range slices.Chunk(rows, rowsPerStep) {
		asking, cancel := c.limit(ctx)
		statuses, err := c.SideStatus(asking, sideIDs(obligationsOf(some))...)
		cancel()
		if err != nil {
			return nil, err
		}
		all = append(all, statuses...)
	}
	return all, nil
}

// requireOwnTerms finds fault with the rows under whose name something else is saved, lest a command act on that.
func (c *caller) requireOwnTerms(ctx context.Context, f *tradefile.File, kind tradefile.Kind) error {
	if !slices.ContainsFunc(f.Rows, func(row tradefile.Row) bool { return row.Fault == nil && row.Terms != protocol.Terms{} }) {
		return nil
	}
	what, refusal := "trade", &client.RefusedError{Reason: protocol.Conflict}
	if kind.OfSides() {
		what = "side"
		refusal.Reason = protocol.SideChanged
	}
	results, err := c.compare(ctx, f.Rows, kind)
	for i, result := range results {
		switch row := &f.Rows[i]; {
		case row.Fault != nil:
		case result.differs != "":
			row.Fault = f.Errorf(row, tradefile.TradeID, "the saved %s differs in %s, and was left alone: %w", what, result.differs, refusal)
		case result.incomplete:
			c.warn("row %d: a %s has this name, but %s", i+1, what, incompleteComparison)
		}
	}
	return beforeWriting(err)
}

// requireAllParts finds fault with the outcomes of parts, unless the file has every part of their trade that is still open.
// Whatever is signed for one part acts on them all.
func (c *caller) requireAllParts(ctx context.Context, f *tradefile.File) {
	listed := map[protocol.Identity]uint32{} // a bit for each part, from the second bit on
	var shaped []tradefile.Row
	for _, row := range f.Rows {
		if !row.OfPart || row.Fault != nil {
			continue
		}
		if listed[row.Identity] == 0 {
			shaped = append(shaped, row)
		}
		listed[row.Identity] |= 1 | 1<<row.Part
	}
	lacksPart := func(row *tradefile.Row) bool { return bits.TrailingZeros32(^listed[row.Identity]) <= int(row.Shape) }
	shaped = slices.DeleteFunc(shaped, func(row tradefile.Row) bool { return !lacksPart(&row) })
	trades, err := c.trades(ctx, shaped, false)
	for i, trade := range trades {
		for number, part := range trade.Parts {
			if part.Final() {
				listed[shaped[i].Identity] |= 2 << number
			}
		}
	}
	why := "are still open"
	if err != nil {
		why = "may be open, since the authorities could not be asked"
	}
	for i := range f.Rows {
		if row := &f.Rows[i]; row.OfPart && row.Fault == nil && lacksPart(row) {
			row.Fault = f.Errorf(row, tradefile.Quantity, "this is one part of a trade, and would act on others too that %s: list them all, or give the trade's own row", why)
		}
	}
}

// completeOutcomes gives the rows of a list of outcomes the terms that were signed, which their cancellations must have.
// Such a list lacks some terms, and has a last day that nobody may have signed.
func (c *caller) completeOutcomes(ctx context.Context, f *tradefile.File) error {
	if !slices.ContainsFunc(f.Rows, func(row tradefile.Row) bool { return row.Outcome }) {
		return nil
	}
	trades, err := c.trades(ctx, f.Rows, false)
	if err != nil {
		c.warn("a list of outcomes may not have the terms that were signed, and those could not be read, so a cancellation may be refused as a conflict: %v", err)
	}
	for i, trade := range trades {
		if row := &f.Rows[i]; row.Outcome && trade.Terms != (protocol.Terms{}) && c.compareTrade(row, trade).differs == "" {
			row.Terms = trade.Terms
		}
	}
	return ctx.Err()
}

// asideLimit bounds a read that only adds to an answer, and so must not hold up what is to be sent.
func (c *caller) asideLimit(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, min(c.timeout/8, 15*time.Second))
}

// watchForRetries is called before rows are sent. It returns a function that notes which of the acknowledged ones have ended.
// Only a trade whose first cycle was already committed can have, so new trades cost no read.
func (c *caller) watchForRetries(ctx context.Context) func(context.Context, []protocol.Obligation, []*answered) {
	asking, cancel := c.asideLimit(ctx)
	defer cancel()
	committed, err := c.connections.LastCommitted(asking)
	if err != nil {
		committed = math.MaxUint64
	}
	return func(ctx context.Context, rows []protocol.Obligation, into []*answered) {
		var retries []*answered
		var identities []protocol.Identity
		for i, a := range into {
			if (a.Answer == "acknowledged" || a.Answer == "matched") && a.Cycle <= committed {
				retries = append(retries, a)
				identities = append(identities, rows[i].Identity)
				identities[len(identities)-1].TradeID = a.TradeID // That of a pair of sides is new.
			}
		}
		statuses, _ := c.Status(ctx, identities...) // One that goes unanswered has no state.
		for i, status := range statuses {
			retries[i].takeEnd(status)
		}
	}
}

// takeEnd notes that an acknowledged trade has ended, or some of its parts have, or that this is not known.
func (a *answered) takeEnd(s client.Status) {
	switch {
	case s.State == "":
		a.Advice = "it may have ended already: a party can ask 'korvane obligation'"
	case s.Final(), slices.ContainsFunc(s.Parts, func(p client.PartStatus) bool { return p.Final() }):
		text, _, _ := strings.Cut(describeStatus(s), "\n")
		a.Advice = "it is already " + text
		a.Status = s
	}
}
