package credit

import (
	"context"
	"slices"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

const (
	// A borrower asks usualLead before the cut-off, or a part in leadPart of a short cycle. It leaves at least leastLead, or half the cycle.
	usualLead, leadPart, leastLead = 10 * time.Second, 5, 2 * time.Second
	// It looks once more, for what has come since, when a part in lastPart of that is left.
	lastPart = 3
)

type borrower struct {
	desk
	// looked is the time in the schedule of the last look that was finished.
	looked time.Time
}

func (l *Loop) borrower() *borrower { return &borrower{desk: desk{Loop: l, role: store.Borrower}} }

// turn looks at what the firm lacks if it is time to, and returns how long to pause.
func (b *borrower) turn(ctx context.Context) (time.Duration, error) {
	if _, err := b.follow(ctx); err != nil {
		return 0, err
	}
	terms, err := store.View(ctx, b.Store, func(tx *store.Tx) store.CreditTerms { return tx.CreditTerms(b.role) })
	if err != nil {
		return 0, err
	}
	net, now := b.Firm.Network(), b.Now()
	t, length := termAt(net, now, terms.Rate), lengthAt(net, now)
	lead := min(usualLead, max(length/leadPart, leastLead), length/2)
	if terms.LeadMS > 0 {
		lead = min(time.Duration(terms.LeadMS)*time.Millisecond, length)
	}
	next := t.cutoff
	for _, at := range []time.Time{t.cutoff.Add(-lead / lastPart), t.cutoff.Add(-lead)} {
		if at.After(now) {
			next = at
		} else if at.After(b.looked) {
			if err := b.look(ctx, net, t); err != nil {
				return 0, err
			}
			b.looked = at
		}
	}
	return min(next.Sub(b.Now()), longestPause, length/5), nil
}

// look asks for what the firm lacks in a cycle.
func (b *borrower) look(ctx context.Context, net *protocol.Network, t term) error {
	var unsent []store.Loan
	seen, err := store.View(ctx, b.Store, func(tx *store.Tx) *book {
		lines := tx.Lines(b.role)
		i := slices.IndexFunc(lines, func(l store.Line) bool { return l.Limit > 0 })
		if i < 0 {
			return nil
		}
		seen := &book{term: t, line: lines[i], loans: tx.LoansWith(b.role, lines[i].Party)}
		unsent = b.unsent(tx, t, seen.line, seen.loans)
		return seen
	})
	if err != nil || seen == nil {
		return err
	}
	if len(unsent) > 0 {
		return b.send(ctx, unsent)
	}
	// Funding counts a loan only once it has matched. While one waits, the shortfall would be borrowed twice.
	earlier := t.has(seen.loans)
	trades, err := b.trades(ctx, earlier)
	if err != nil || slices.ContainsFunc(trades, func(t client.Trade) bool { return !t.IsRepo() }) {
		return err
	}
	if needed, err := b.read(ctx, seen); err != nil || !needed {
		return err
	}
	var loans []store.Loan
	err = b.commit(ctx, net, func(tx *store.Tx) {
		loans = nil
		now := *seen
		now.line = tx.Line(b.role, seen.line.Party)
		now.loans = tx.LoansWith(b.role, seen.line.Party)
		now.value = func(isin string) valuation { return valueOf(net, tx.Bond(b.role, isin)) }
		if len(t.has(now.loans)) == len(earlier) { // Otherwise another gateway was first.
			loans = b.record(tx, net, &now)
		}
	})
	if err != nil {
		return err
	}
	return b.send(ctx, loans)
}

// read fills in a book, and reports whether there is anything to borrow, and still time to.
func (b *borrower) read(ctx context.Context, into *book) (needed bool, _ error) {
	funding, err := b.Firm.Funding(ctx, nil)
	if err != nil {
		return false, err
	}
	into.bonds = map[string]flow{}
	for _, n := range funding.Needs {
		f := flow{holds: n.Holds, out: clip(n.Out), in: clip(n.In), short: clip(n.Short)}
		if n.Asset == protocol.CashName {
			into.cash = f
		} else {
			into.bonds[n.Asset] = f
		}
	}
	if into.need() == 0 {
		return false, nil
	}
	held, err := b.Firm.Positions(ctx, client.Query{})
	for _, p := range held.Bonds.Positions {
		if _, moves := into.bonds[p.Asset]; !moves {
			into.bonds[p.Asset] = flow{holds: p.Available}
		}
	}
	return b.Now().Before(into.cutoff), err
}

func (b *borrower) record(tx *store.Tx, net *protocol.Network, now *book) []store.Loan {
	loans, lacking, why := now.plan()
	for _, l := range loans {
		tx.AddLoan(b.role, l)
	}
	if lacking > 0 {
		setNote(tx, b.role, now.line.Party, note(why, now.cycle, "the firm lacked %s beyond what it could borrow", net.Currency.Format(lacking)))
	}
	return loans
}
