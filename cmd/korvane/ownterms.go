package main

import (
	"context"
	"math"
	"slices"
	"strings"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/tradefile"
	"korvane.example/korvane/protocol"
)

// differences names the terms in which a row is not the trade that is saved under its identity.
// A row that is not yet ready to be sent may lack terms that were added when it was signed, and flags give none.
func (c *caller) differences(row *tradefile.Row, saved protocol.Terms) protocol.TermSet {
	if saved == (protocol.Terms{}) {
		return 0
	}
	given := protocol.Differences(row.Terms, protocol.Terms{})
	switch {
	case row.Outcome:
		given &^= protocol.TermLastDay // It lists the last day that tries a trade, whether or not that was signed.
	case row.Signed(), given != 0 && c.isVenue():
		given = math.MaxUint16
	case row.Denies(tradefile.MayHold):
		given |= protocol.TermMayHold
	}
	return given & protocol.Mismatch(row.Terms, saved, row.Side.Tolerance)
}

// requireOwnTerms finds fault with the rows under whose identity another trade is saved, lest a command act on that one.
func (c *caller) requireOwnTerms(ctx context.Context, f *tradefile.File) error {
	if !slices.ContainsFunc(f.Rows, func(row tradefile.Row) bool { return row.Fault == nil && row.Terms != protocol.Terms{} }) {
		return nil
	}
	trades, err := c.trades(ctx, f.Rows, false)
	for i, trade := range trades {
		row := &f.Rows[i]
		if differs := c.differences(row, trade.Terms); row.Fault == nil && differs != 0 {
			row.Fault = f.Errorf(row, tradefile.TradeID, "the saved trade differs in %s: %w", differs, &client.RefusedError{Reason: protocol.Conflict})
		}
	}
	return beforeWriting(err)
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
