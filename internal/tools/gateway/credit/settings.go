package credit

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

// A Change is what to set for a role. Whatever is nil stays as it is.
type Change struct {
	Lines []store.Line
	// Alone ends all the other lines. A borrower has one lender, so its new line always does.
	Alone bool
	Bonds []store.Bond
	Rate  *uint64
	Lead  *time.Duration
}

var errNoBonds = errors.New("NOT_ELIGIBLE: a limit needs the lender's list of bonds: give --collateral too")

// Set makes all of a change or none of it, and logs who did. Loans that are open run on, and count against any new limit.
func Set(ctx context.Context, s *store.Store, by string, r store.Role, c Change, currency protocol.Currency) error {
	now := time.Now()
	fault, err := store.Set(ctx, s, func(tx *store.Tx) error {
		var words []string
		for _, l := range c.Lines {
			if l.Limit > 0 && c.Bonds == nil && tx.CreditTerms(r).Priced == 0 {
				return errNoBonds
			}
		}
		if c.Alone || r == store.Borrower && len(c.Lines) > 0 && c.Lines[0].Limit > 0 {
			tx.RemoveLines(r)
			words = append(words, "no earlier limit")
		}
		for _, l := range c.Lines {
			tx.SetLine(r, l)
			words = append(words, fmt.Sprintf("%s for %q", currency.Format(l.Limit), l.Party))
		}
		if c.Bonds != nil {
			tx.SetBonds(r, c.Bonds, now)
			words = append(words, fmt.Sprintf("a list of %d bonds", len(c.Bonds)))
		}
		if c.Rate != nil {
			tx.SetRate(r, *c.Rate)
			words = append(words, "a rate of "+FormatPercent(*c.Rate))
		}
		if c.Lead != nil {
			tx.SetLead(r, uint64(c.Lead.Milliseconds()))
			words = append(words, "a lead of "+c.Lead.String())
		}
		tx.Log(by, "set-credit", "", fmt.Sprintf("as %s: %s", r, strings.Join(words, ", ")))
		return nil
	})
	return errors.Join(err, fault)
}
