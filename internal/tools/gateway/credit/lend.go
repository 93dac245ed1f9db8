package credit

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

type lender struct {
	desk
	// from is the place in the feed, or nil to read the open cycle's events from their beginning.
	from *client.EventCursor
}

func (l *Loop) lender() *lender { return &lender{desk: desk{Loop: l, role: store.Lender}} }

// turn answers the next page of the feed.
func (l *lender) turn(ctx context.Context) (time.Duration, error) {
	news, err := l.follow(ctx)
	if err != nil {
		return 0, err
	}
	if news || l.from == nil { // What was over the limit may now fit.
		l.from = nil
		committed, err := l.Firm.LastCommitted(ctx)
		if err != nil {
			return 0, err
		}
		l.from = new(client.EventsFrom(committed + 1))
	}
	wait := min(longestPause, lengthAt(l.Firm.Network(), l.Now())/5)
	page, err := l.Firm.Events(ctx, client.EventQuery{From: *l.from, Wait: wait, ExceptionsOnly: true})
	if errors.Is(err, client.ErrLostPoint) {
		l.from = nil
	}
	if err == nil {
		err = l.answer(ctx, l.offersIn(page.Events))
	}
	if err == nil {
		l.from = &page.Next
	}
	return 0, err
}

// offersIn returns, by borrower, the sides that ask for credit and are not yet too late.
func (l *lender) offersIn(events []client.Event) map[string][]offer {
	offers, now := map[string][]offer{}, uint64(l.Now().UnixMilli())
	for i := range events {
		o := &events[i].Trade
		if events[i].Kind == client.AllegedEvent && o.Buyer == l.Firm.Name() && strings.HasPrefix(o.TradeID, IDPrefix) && o.AcceptByMS > now {
			offers[o.Seller] = append(offers[o.Seller], offer{Identity: o.Identity, Terms: o.Terms})
		}
	}
	return offers
}

// answer matches the offers that are within their lines.
func (l *lender) answer(ctx context.Context, offers map[string][]offer) error {
	if len(offers) == 0 {
		return nil
	}
	// A member that has no line cannot make the gateway write.
	parties, err := store.View(ctx, l.Store, func(tx *store.Tx) []string {
		return slices.DeleteFunc(slices.Sorted(maps.Keys(offers)), func(party string) bool { return tx.Line(l.role, party).Limit == 0 })
	})
	if err != nil || len(parties) == 0 {
		return err
	}
	net, now := l.Firm.Network(), l.Now()
	var loans []store.Loan
	err = l.commit(ctx, net, func(tx *store.Tx) {
		loans = nil
		t := termAt(net, now, tx.CreditTerms(l.role).Rate)
		for _, party := range parties {
			loans = append(loans, l.admit(tx, net, t, party, offers[party])...)
		}
	})
	if err != nil {
		return err
	}
	return l.send(ctx, loans)
}

// admit records the loans that one borrower may have, and returns all that are to be sent for it.
func (l *lender) admit(tx *store.Tx, net *protocol.Network, t term, party string, offers []offer) []store.Loan {
	line, loans := tx.Line(l.role, party), tx.LoansWith(l.role, party)
	send := l.unsent(tx, t, line, loans)
	left, made := minus(line.Limit, total(loans)), len(t.has(loans))
	known := make(map[protocol.Identity]bool, len(loans))
	for _, loan := range loans {
		known[protocol.Identity{TradeDate: loan.Date, Buyer: l.Firm.Name(), Seller: party, TradeID: loan.ID}] = true
	}
	refusal := ""
	for _, o := range offers {
		if known[o.Identity] {
			continue
		}
		loan, reason, why := t.judge(o, valueOf(net, tx.Bond(l.role, o.ISIN)), left, made)
		if reason != "" {
			refusal = note(reason, t.cycle, "the side %q %s", o.TradeID, why)
			continue
		}
		tx.AddLoan(l.role, loan)
		known[o.Identity] = true
		send = append(send, loan)
		left -= loan.Cash
		made++
	}
	if refusal != "" {
		setNote(tx, l.role, party, refusal)
	}
	return send
}
