package servicing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"testing"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

const (
	bond = "GILT"
	cash = protocol.CashName
)

// A ledgerPayer pays on a real ledger, and dies once it has had so many rows ordered.
type ledgerPayer struct {
	*story.World
	name     string
	rowsLeft int
	// lost has the ids whose refusals are repeated without being recorded, as after a recovery.
	lost map[string]bool
}

var errKilled = errors.New("killed")

func newPayer(w *story.World, name string) *ledgerPayer {
	return &ledgerPayer{World: w, name: name, rowsLeft: 1 << 30}
}

func (p *ledgerPayer) Name() string                  { return p.name }
func (p *ledgerPayer) CatchUp(context.Context) error { return nil }

func (p *ledgerPayer) LedgerPositions(context.Context, protocol.Group, client.Query) (client.Holdings, error) {
	h := p.Holding(p.name, cash)
	return client.Holdings{Positions: []client.Position{{Asset: cash, Available: uint64(h.Available), Locked: uint64(h.Locked), Reserved: uint64(h.Reserved)}}}, nil
}

func (p *ledgerPayer) Transactions(_ context.Context, ledger protocol.Group, ids ...string) (all []client.TransactionStatus, _ error) {
	for _, id := range ids {
		s := client.TransactionStatus{State: client.Unknown}
		if answer, digest, ok := p.Ledgers[ledger].Decided(p.name, id); ok {
			s = client.TransactionStatus{State: client.Decided, Digest: digest, Result: client.Result{Answered: true, Reason: answer.Reason}}
		}
		all = append(all, s)
	}
	return all, nil
}

func (p *ledgerPayer) SignTransaction(o *protocol.Transaction) error {
	*o = p.Transaction(*o)
	return nil
}

func (p *ledgerPayer) SubmitTransactions(_ context.Context, ledger protocol.Group, rows ...protocol.Transaction) ([]client.Result, error) {
	results := make([]client.Result, len(rows))
	var ordered []protocol.Transaction
	for _, o := range rows[:min(len(rows), p.rowsLeft)] {
		if !p.lost[o.ID] {
			ordered = append(ordered, o)
		}
	}
	if ordered != nil {
		p.Block(ledger, cast.FromMembers(ordered...))
	}
	p.rowsLeft -= len(rows)
	if p.rowsLeft <= 0 {
		return results, errKilled
	}
	for i, o := range rows {
		results[i] = client.Result{Answered: true, Reason: protocol.Shortfall}
		if !p.lost[o.ID] {
			results[i].Reason = p.Answer(o)
		}
	}
	return results, nil
}

func finish(ctx context.Context, run Run) (err error) {
	for more := true; more && err == nil; {
		more, err = run.Step(ctx)
	}
	return err
}

func (p *ledgerPayer) pay(ctx context.Context, c Coupon) (states string, _ error) {
	run, err := c.Begin(ctx, p.Net, p)
	if err != nil {
		return "", err
	}
	err = finish(ctx, run)
	for _, e := range run.Entitlements() {
		states += fmt.Sprintf("[%s%s]", e.State, e.Reason)
	}
	return states, err
}

func rate(t *testing.T, percent, period string) Rate {
	t.Helper()
	r, err := ParseRate(percent, period)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func reasonOf(err error) protocol.Reason {
	if r, ok := errors.AsType[*Refusal](err); ok {
		return r.Reason
	} else if err != nil {
		return protocol.Reason(err.Error())
	}
	return protocol.OK
}

// couponWorld has Eve owe 2.5% to Ada and Bob, which is 250 and 17. Cyd's comes to nothing, and Eve holds some herself.
func couponWorld(t *testing.T, funds uint64) (*story.World, Coupon) {
	w := story.New(t, func(g *protocol.Genesis) { g.FaceValues = map[string]uint64{bond: 10} })
	w.Deposit("eve", cash, funds)
	holders := []client.Holder{{Member: "ada", Quantity: 1000, Pledged: 400}, {Member: "bob", Quantity: 71}, {Member: "cyd", Quantity: 3}, {Member: "eve", Quantity: 500}}
	return w, Coupon{List: &List{ISIN: bond, Cycle: 7, Holders: holders}, Date: 20270115, Rate: rate(t, "5", "1/2")}
}

func wantPaidOnce(w *story.World) {
	w.Holds("ada", cash, 250, 0)
	w.Holds("bob", cash, 17, 0)
	w.Holds("cyd", cash, 0, 0)
}

func TestACouponPaysEachHolderOnceWhereverItIsKilled(t *testing.T) {
	for rows, want := range []string{1: "[paid][paid]", 2: "[paid before][paid]", 3: "[paid before][paid before]"} {
		for _, funds := range []uint64{267, 1000} {
			w, coupon := couponWorld(t, funds)
			killed := newPayer(w, "eve")
			killed.rowsLeft = rows
			_, err := killed.pay(t.Context(), coupon)
			story.Want(t, "the first run", err, errKilled)
			states, err := newPayer(w, "eve").pay(t.Context(), coupon)
			story.Want(t, "the repeat", err, nil)
			story.Want(t, "its states", states, cmp.Or(want, "[paid][paid]")+"[nothing][own]")
			wantPaidOnce(w)
		}
	}
}

func TestAPayerThatLacksTheTotalPaysNobodyAndFixesNoTerms(t *testing.T) {
	w, coupon := couponWorld(t, 300)
	margin := w.Reserve("eve", "cyd", cash, 34)
	w.Run()
	mistyped := coupon
	mistyped.Rate = rate(t, "50", "1/2")
	for _, c := range []Coupon{mistyped, coupon} {
		_, err := newPayer(w, "eve").pay(t.Context(), c)
		story.Want(t, "the reason", reasonOf(err), protocol.Shortfall)
		w.Holds("eve", cash, 266, 34)
	}
	w.End(protocol.Release, margin)
	w.Run()
	_, err := newPayer(w, "eve").pay(t.Context(), coupon)
	story.Want(t, "the error", err, nil)
	wantPaidOnce(w)
}

func TestACouponThatHasBegunTakesNoOtherListOrRate(t *testing.T) {
	for name, change := range map[string]func(*Coupon){
		"a later buyer": func(c *Coupon) {
			c.List = &List{ISIN: bond, Cycle: 8, Holders: []client.Holder{{Member: "cyd", Quantity: 1000}}}
		},
		"another rate": func(c *Coupon) { c.Rate = rate(t, "5.01", "1/2") },
		"another quantity": func(c *Coupon) {
			c.List = &List{ISIN: bond, Cycle: 7, Holders: []client.Holder{{Member: "cyd", Quantity: 1000}, {Member: "ada", Quantity: 2000}}}
		},
	} {
		w, coupon := couponWorld(t, 10_000)
		other := coupon
		change(&other)
		_, err := newPayer(w, "eve").pay(t.Context(), coupon)
		story.Want(t, "the first run", err, nil)
		_, err = newPayer(w, "eve").pay(t.Context(), other)
		story.Want(t, name, reasonOf(err), CouponDiffers)
		wantPaidOnce(w)
	}
}

func TestOfTwoRunsAtOnceOnlyOneListIsPaid(t *testing.T) {
	w, coupon := couponWorld(t, 10_000)
	later, same := coupon, coupon
	later.List = &List{ISIN: bond, Cycle: 8, Holders: []client.Holder{{Member: "cyd", Quantity: 1000}}}
	same.Rate = rate(t, "2.50", "1")
	var runs []Run
	for _, c := range []Coupon{coupon, later, same} {
		run, err := c.Begin(t.Context(), w.Net, newPayer(w, "eve"))
		story.Want(t, "a beginning", err, nil)
		runs = append(runs, run)
	}
	for i, want := range []protocol.Reason{protocol.OK, CouponDiffers, protocol.OK} {
		story.Want(t, fmt.Sprint("run ", i), reasonOf(finish(t.Context(), runs[i])), want)
	}
	wantPaidOnce(w)
}

func TestARefusedHolderIsPaidByARepeat(t *testing.T) {
	w, coupon := couponWorld(t, 267)
	run, _ := coupon.Begin(t.Context(), w.Net, newPayer(w, "eve"))
	w.Withdraw("eve", cash, 1)
	story.Want(t, "the run", finish(t.Context(), run), nil)
	story.Want(t, "Bob's refusal", run.Entitlements()[1].Reason, protocol.Shortfall)
	w.Deposit("eve", cash, 1000)
	for _, want := range []string{"[paid before][paid][nothing][own]", "[paid before][paid before][nothing][own]"} {
		states, _ := newPayer(w, "eve").pay(t.Context(), coupon)
		story.Want(t, "a repeat", states, want)
		wantPaidOnce(w)
	}
}

func TestARefusalThatARecoveryHasLostIsPassedOver(t *testing.T) {
	w, coupon := couponWorld(t, 1000)
	for range 2 {
		payer := newPayer(w, "eve")
		payer.lost = map[string]bool{coupon.paymentID("bob", 0): true}
		_, err := payer.pay(t.Context(), coupon)
		story.Want(t, "the error", err, nil)
		wantPaidOnce(w)
	}
}

// A later release must find the payments that this one has made.
func TestACouponsRowsNeverChange(t *testing.T) {
	w, coupon := couponWorld(t, 1)
	story.Want(t, "the id", coupon.paymentID("ada", 0), "coupon:GILT:20270115:7XXEGDKAXVL552WB:0")
	terms := (&couponRun{Coupon: coupon, net: w.Net, payer: newPayer(w, "eve")}).termsRow()
	story.Want(t, "the terms", fmt.Sprint(terms.ID, terms.Postings), "coupon:GILT:20270115:terms[{ada CASH 9223372036854775807} {ada CASH 6252725860492691060}]")
	isin, due, ok := CouponOf(coupon.paymentID("ada", 12))
	story.Want(t, "what the id names", fmt.Sprintln(isin, due, ok), "GILT 20270115 true\n")
}

func TestEightThousandHoldersFitInOneCycle(t *testing.T) {
	w := story.New(t, cast.WithSize(8001, 1))
	agent := w.Net.Members[0].Name
	coupon := Coupon{List: &List{ISIN: w.Net.Securities[0]}, Date: 20270115, Rate: rate(t, "100", "1")}
	for _, m := range w.Net.Members[1:] {
		coupon.Holders = append(coupon.Holders, client.Holder{Member: m.Name, Quantity: 1})
	}
	w.Deposit(agent, cash, 8000*w.Net.FaceValue(coupon.ISIN))
	_, err := newPayer(w, agent).pay(t.Context(), coupon)
	story.Want(t, "the error", err, nil)
	w.Holds(agent, cash, 0, 0)
}
