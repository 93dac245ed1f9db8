//go:build long

package upgrade

import (
	"fmt"
	"slices"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// These two have no part in the workload.
const buyer, seller = "the buyer", "the seller"

// A business is one of each thing that can stay open. It is begun on the release's nodes, and ended under the latest version.
//
// The two members have no bonds. So a trade can settle only beside its opposite, and adds no leg that the workload's record would lack.
type business struct {
	*roll
	carried, waiting, held, unmatched protocol.Obligation
	// opposites are signed under the old version, and first sent under the latest.
	opposites []protocol.Obligation
	margin    protocol.Request
}

func (r *roll) openBusiness() *business {
	later := protocol.DateOf(time.Now()).AddDays(3)
	b := &business{
		roll:      r,
		carried:   r.save(r.terms("carried", 0, protocol.Timing{LastDay: later})),
		waiting:   r.save(r.terms("waiting", 1, protocol.Timing{SettlementDate: later})),
		held:      r.save(r.terms("held", 2, protocol.Timing{LastDay: later, MayHold: true})),
		unmatched: r.terms("unmatched", 3, protocol.Timing{LastDay: later}),
		margin:    protocol.Request{Action: protocol.Margin, ID: "margin", Member: buyer, Beneficiary: seller, Asset: protocol.CashName, Amount: 32},
	}
	for _, o := range []protocol.Obligation{b.carried, b.held, b.unmatched} {
		o.Buyer, o.Seller, o.TradeID = seller, buyer, "opposite of "+o.TradeID
		r.sign(&o)
		b.opposites = append(b.opposites, o)
	}
	holds, err := r.as(seller).Hold(r.ctx, b.held.Identity)
	must(r.t, err)
	same(r.t, "that the hold is saved", holds[0].Saved(), true)
	same(r.t, "that the side is kept", b.sendSide(buyer).Kept(), true)
	r.mint(buyer, protocol.CashName, 1000)
	r.reserve(b.margin)
	return b
}

// answers sends everything again, and asks about it. It leaves out what changes with every cycle.
func (b *business) answers() (answers []string) {
	trades := []protocol.Obligation{b.carried, b.waiting, b.held}
	again, err := b.as(buyer).Submit(b.ctx, trades...)
	must(b.t, err)
	for i, state := range []client.State{client.Carried, client.Waiting, client.Carried} {
		status := b.status(buyer, trades[i])
		same(b.t, "the state of "+trades[i].TradeID, status.State, state)
		answers = append(answers, fmt.Sprint(again[i].Answer, status.FirstCycle, status.TriedUntil, status.Holds))
	}
	side := b.sendSide(buyer)
	same(b.t, "that the side is kept", side.Kept(), true)
	b.reserve(b.margin)
	held, err := b.as(buyer).Positions(b.ctx, client.Query{})
	must(b.t, err)
	same(b.t, "what is reserved", held.Cash.Of(protocol.CashName).Reserved, b.margin.Amount)
	return append(answers, fmt.Sprint(side.Answer))
}

// finish ends each thing, and makes sure that it ended once.
func (b *business) finish() {
	cancellation := b.waiting.Cancellation()
	b.sign(&cancellation)
	_, err := b.as(buyer).Cancel(b.ctx, cancellation)
	must(b.t, err)
	_, err = b.as(seller).Release(b.ctx, b.held.Identity)
	must(b.t, err)
	same(b.t, "that the side is matched", b.sendSide(seller).Saved(), true)
	for _, o := range b.opposites {
		b.save(o)
	}
	draw := b.margin
	draw.Action, draw.ID, draw.Reservation = protocol.Draw, "draw", b.margin.ID
	b.reserve(draw)

	b.awaitEnd(b.waiting, client.Rejected)
	for _, o := range append(b.opposites, b.carried, b.held, b.unmatched) {
		b.awaitEnd(o, client.Settled)
		b.save(o)
	}
	last := b.settle()
	var ended []string
	for page, err := range b.as(seller).Outcomes(b.ctx, client.Cursor{}, last) {
		must(b.t, err)
		for _, o := range page.Outcomes {
			if o.Final() {
				ended = append(ended, o.TradeID)
			}
		}
	}
	slices.Sort(ended)
	same(b.t, "the trades that have ended", ended, []string{"carried", "held", "opposite of carried", "opposite of held", "opposite of unmatched", "unmatched", "waiting"})
	held, err := b.as(seller).Positions(b.ctx, client.Query{})
	must(b.t, err)
	same(b.t, "the seller's cash", held.Cash.Of(protocol.CashName).Available, b.margin.Amount)
}

func (b *business) sendSide(member string) client.Answer {
	answers, err := b.as(member).SendSides(b.ctx, b.unmatched.AsSide(0, "ours"))
	must(b.t, err)
	return answers[0]
}

// terms returns a signed trade in one bond.
func (r *roll) terms(id string, security int, timing protocol.Timing) protocol.Obligation {
	o := protocol.Obligation{
		Identity: protocol.Identity{TradeDate: r.Network().Day(1), Buyer: buyer, Seller: seller, TradeID: id},
		Terms:    protocol.Terms{ISIN: r.Network().Securities[security], Quantity: 1, Cash: 10, Timing: timing},
	}
	r.sign(&o)
	return o
}

func (r *roll) sign(o *protocol.Obligation) {
	must(r.t, r.as(buyer).SignObligation(o))
	must(r.t, r.as(seller).SignObligation(o))
}

func (r *roll) save(o protocol.Obligation) protocol.Obligation {
	answers, err := r.as(buyer).Submit(r.ctx, o)
	if must(r.t, err); !answers[0].Saved() {
		r.t.Fatalf("%s is answered %+v", o.TradeID, answers[0].Answer)
	}
	return o
}

func (r *roll) status(reader string, o protocol.Obligation) client.Status {
	statuses, err := r.as(reader).Status(r.ctx, o.Identity)
	must(r.t, err)
	return statuses[0]
}

// awaitStatus returns the first that is far enough. A second read might lag behind it.
func (r *roll) awaitStatus(reader string, o protocol.Obligation, enough func(client.Status) bool) (s client.Status) {
	await(r.ctx, r.t, "the status of "+o.TradeID+" to change", func() (bool, error) {
		s = r.status(reader, o)
		return enough(s), nil
	})
	return s
}

// awaitEnd waits for an outcome, and verifies its proof by the genesis alone.
func (r *roll) awaitEnd(o protocol.Obligation, want client.State) {
	same(r.t, "the end of "+o.TradeID, r.awaitStatus(buyer, o, client.Status.Final).State, want)
	proof, err := r.as(buyer).Prove(r.ctx, o.Identity)
	must(r.t, err)
	_, err = r.Network().VerifyOutcome(proof)
	must(r.t, err)
}

func (r *roll) mint(member, asset string, amount uint64) {
	number, _ := r.Network().Asset(asset)
	key, err := r.IssuerKey(number.Ledger())
	must(r.t, err)
	issuer := r.sdk.As("", key)
	o := protocol.Transaction{Ledger: number.Ledger(), Kind: protocol.Mint, ID: fmt.Sprint(member, amount), Postings: []protocol.Posting{{Member: member, Asset: asset, Amount: amount}}}
	must(r.t, issuer.SignTransaction(&o))
	results, err := issuer.SubmitTransactions(r.ctx, o.Ledger, o)
	must(r.t, err)
	same(r.t, "that a deposit is applied", results[0].Applied(), true)
}

func (r *roll) reserve(q protocol.Request) {
	signer := r.as(q.Signer())
	must(r.t, signer.SignRequest(&q))
	results, err := signer.Reserve(r.ctx, q)
	must(r.t, err)
	same(r.t, "that "+q.ID+" is applied", results[0].Applied(), true)
}
