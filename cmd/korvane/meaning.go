package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"regexp"
	"slices"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// A note says that this computer has printed no result. Its user may have learnt of that elsewhere, and then means a new
// order by the same line. To take it for the old one would lose a payment, and for a new one could make two. So the command asks.

// freshFor is how long after its last try the same line is surely a repeat, unless another computer has printed the result.
const freshFor = 15 * time.Minute

// Every id that a command makes up has this prefix, so that one can tell that its note is on another computer.
const madeUpPrefix = "AUTO"

var madeUpID = regexp.MustCompile(`^` + madeUpPrefix + `[A-Z2-7]{22}$`)

func makeUpID() string { return madeUpPrefix + rand.Text()[:22] }

// toldID is the id that is used up on an order's ledger before its result is printed away from its note.
func toldID(id string) string { return id + "-told" }

// A payment is an order that could be carried out any number of times, under different ids.
type payment struct {
	id, asset string
	// arrived says whether the network has had it.
	arrived func(context.Context) (bool, error)
}

// settleMeaning comes before a payment is sent. It fails if the command may mean either an earlier payment or a new one.
func (c *caller) settleMeaning(ctx context.Context, p payment) error {
	_, named := c.order.Given["id"]
	switch {
	case named && !c.order.recalled && madeUpID.MatchString(p.id):
		return c.send(ctx, protocol.LedgerOf(p.asset), func(ctx context.Context) error { return c.markTold(ctx, p) })
	case named || !c.order.recalled:
		return nil
	}
	ctx, cancel := c.limit(ctx)
	defer cancel()
	doubt := func(why string) error {
		return exitError{code: exitSayWhich, error: fmt.Errorf("nothing was sent: the same order was given at %s, and %s.\n"+
			"If you mean that order, add --id %s: that prints its result, and never pays twice. After that, or with an --id of your own, this line is a new order",
			c.order.Since.Format(time.RFC3339), why, p.id)}
	}
	switch told, err := c.Transactions(ctx, protocol.LedgerOf(p.asset), toldID(p.id)); {
	case client.NodesTooOld(err):
		return doubt("the ledger's release cannot say what became of it")
	case err != nil:
		return err
	case told[0].State != client.Unknown:
		return doubt("has been repeated on another computer")
	case !c.order.stale:
		return nil
	}
	arrived, err := p.arrived(ctx)
	if err == nil && arrived {
		return doubt("the network has had it")
	}
	return err
}

// markTold uses up an id with a void transaction.
func (c *caller) markTold(ctx context.Context, p payment) error {
	other := c.network.Members[max(0, slices.IndexFunc(c.network.Members, func(m protocol.MemberInfo) bool { return m.Name != c.member }))]
	void := protocol.Transaction{
		Ledger: protocol.LedgerOf(p.asset), Kind: protocol.Transfer, ID: toldID(p.id), From: c.member, Postings: []protocol.Posting{{Member: other.Name, Asset: p.asset}},
	}.Void()
	if c.issues != nil {
		void.Kind = protocol.Burn
	}
	if err := c.SignTransaction(&void); err != nil {
		return err
	}
	_, err := c.SubmitTransactions(ctx, protocol.LedgerOf(p.asset), void)
	return err
}

// settleDate fails if an old note would give a command another trade date than a new order would have.
func (c *caller) settleDate(today protocol.Date) error {
	_, named := c.order.Given["trade-date"]
	noted := c.order.MadeUp["trade-date"]
	if named || !c.order.stale || noted == "" || noted == fmt.Sprint(today) {
		return nil
	}
	return exitError{code: exitSayWhich, error: fmt.Errorf("nothing was sent: the same command has had no final result since %s.\n"+
		"If you mean that one, add --trade-date %s. For a new one, add --trade-date %d", c.order.Since.Format(time.RFC3339), noted, today)}
}
