package credit

import (
	"context"
	"slices"
	"time"

	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

// A borrower asks usualLead before the cut-off, or a part in leadPart of a short cycle. That is at least leastLead, or half the cycle.
const usualLead, leadPart, leastLead = 10 * time.Second, 5, 2 * time.Second

type borrower struct {
	desk
	// looked is the cut-off of the last cycle for which it has asked, or has found no need to.
	looked time.Time
}

func (l *Loop) borrower() *borrower { return &borrower{desk: desk{Loop: l, role: store.Borrower}} }

// turn looks at what the firm lacks once in each cycle, and returns how long to pause.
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
	lead, pause := min(usualLead, max(length/leadPart, leastLead), length/2), min(longestPause, length/10)
	if terms.LeadMS > 0 {
		lead = time.Duration(terms.LeadMS) * time.Millisecond
	}
	if early := t.cutoff.Sub(now) - lead; early > 0 {
		return min(early, pause), nil
	}
	if !t.cutoff.Equal(b.looked) {
		if err := b.look(ctx, net, t); err != nil {
			return 0, err
		}
		b.looked = t.cutoff
	}
	return pause, nil
}

// look asks for what the firm lacks in a cycle, unless a gateway has. It then sends whatever that one has not.
func (b *borrower) look(ctx context.Context, net *protocol.Network, t term) error {
	seen, err := store.View(ctx, b.Store, func(tx *store.Tx) *book { return b.open(tx, t) })
	if err != nil || seen == nil {
		return err
	}
	if t.has(seen.loans) == nil {
		if needed, err := b.read(ctx, seen); err != nil || !needed {
			return err
		}
	}
	var loans []store.Loan
	err = b.commit(ctx, net, func(tx *store.Tx) {
		loans = nil
		switch now := b.open(tx, t); {
		case now == nil:
		case t.has(now.loans) != nil:
			loans = b.unsent(tx, t, now.line, now.loans)
		default:
			now.cash = seen.cash
			now.bonds = seen.bonds
			now.value = func(isin string) valuation { return valueOf(net, tx.Bond(b.role, isin)) }
			loans = b.record(tx, net, now)
		}
	})
	if err != nil {
		return err
	}
	return b.send(ctx, loans)
}

// open returns the folder's part of a book, or nil if the firm has no lender.
func (b *borrower) open(tx *store.Tx, t term) *book {
	lines := tx.Lines(b.role)
	i := slices.IndexFunc(lines, func(l store.Line) bool { return l.Limit > 0 })
	if i < 0 {
		return nil
	}
	return &book{term: t, line: lines[i], loans: tx.LoansWith(b.role, lines[i].Party)}
}

// read adds the network's part, and reports whether there is anything to borrow, and still time to.
func (b *borrower) read(ctx context.Context, into *book) (needed bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, into.cutoff.Sub(b.Now()))
	defer cancel()
	funding, err := b.Firm.Funding(ctx, nil)
	if err != nil {
		return false, err
	}
	into.bonds = map[string]flow{}
	for _, p := range funding.Positions.Bonds.Positions {
		into.bonds[p.Asset] = flow{holds: p.Available}
	}
	for _, n := range funding.Needs {
		f := flow{holds: n.Holds, out: clip(n.Out), in: clip(n.In), short: clip(n.Short)}
		if n.Asset == protocol.CashName {
			into.cash = f
		} else {
			into.bonds[n.Asset] = f
		}
	}
	return into.need() > 0 && b.Now().Before(into.cutoff), nil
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
