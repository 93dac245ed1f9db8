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
		terms := tx.CreditTerms(r)
		var words []string
		for _, l := range c.Lines {
			if l.Limit > 0 && c.Bonds == nil && terms.Priced == 0 {
				return errNoBonds
			}
		}
		if c.Alone || r == store.Borrower && len(c.Lines) > 0 && c.Lines[0].Limit > 0 {
			for _, l := range tx.Lines(r) {
				tx.SetLine(r, store.Line{Party: l.Party})
			}
			words = append(words, "no earlier limit")
		}
		for _, l := range c.Lines {
			tx.SetLine(r, l)
			words = append(words, fmt.Sprintf("%s for %q", currency.Format(l.Limit), l.Party))
		}
		if c.Bonds != nil {
			tx.SetBonds(r, c.Bonds)
			terms.Priced = uint64(now.UnixMilli())
			words = append(words, fmt.Sprintf("a list of %d bonds", len(c.Bonds)))
		}
		if c.Rate != nil {
			terms.Rate = *c.Rate
			words = append(words, "a rate of "+FormatPercent(terms.Rate))
		}
		if c.Lead != nil {
			terms.LeadMS = uint64(c.Lead.Milliseconds())
			words = append(words, "a lead of "+c.Lead.String())
		}
		tx.SetCreditTerms(r, terms)
		tx.Log(by, "set-credit", "", fmt.Sprintf("as %s: %s", r, strings.Join(words, ", ")))
		return nil
	})
	return errors.Join(err, fault)
}
