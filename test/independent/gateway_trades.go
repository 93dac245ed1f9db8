package main

// This file is the clerk who trades through gateways, as docs/members/GATEWAY.md says. The bank answers it through the checker's own client.

import (
	"fmt"
	"slices"
	"time"

	pb "korvane.example/korvane/api/korvane/v1"
)

// dealer has no other business in a run of clerks.
var dealer = vaults[1]

// dealings are the ways in which a round can go.
var dealings = []func(*desk){
	(*desk).settleOnce, (*desk).withdraw, (*desk).holdLast, (*desk).veto, (*desk).revoke, (*desk).pledge, (*desk).payAcrossARestore, (*desk).buyByMessage,
}

func (c *clerk) tradeThroughGateways(round int) {
	k := c.openDesk(round, "1000000.00")
	defer k.close()
	dealings[round%len(dealings)](k)
}

func decimal(cents uint64) string { return fmt.Sprintf("%d.%02d", cents/100, cents%100) }

// json returns a deal as a gateway takes it, with more fields.
func (d deal) json(more string) string {
	if d.LastDay != 0 {
		more += fmt.Sprintf(`, "lastDay": %q`, timeOf(d.LastDay).Format(time.DateOnly))
	}
	return fmt.Sprintf(`{"tradeDate": %q, "buyer": %q, "seller": %q, "tradeId": %q, "isin": %q, "quantity": %d, "cash": %q%s}`,
		timeOf(d.Date).Format(time.DateOnly), d.Buyer, d.Seller, d.ID, d.ISIN, d.Quantity, decimal(d.Cash), more)
}

// unsigned returns a deal as a row.
func (d deal) unsigned() *pb.Obligation {
	return &pb.Obligation{Venue: d.Venue, TradeDate: d.Date, Buyer: d.Buyer, Seller: d.Seller, TradeId: d.ID, Isin: d.ISIN, Quantity: d.Quantity, Cash: d.Cash,
		SettlementDate: d.Due, LastDay: d.LastDay}
}

// fundedPurchase returns one that settles if it is ever saved.
func (k *desk) fundedPurchase() deal {
	d := k.purchase(k.name, 3, 305)
	k.deposit(k.ctx, k.name, cash, d.Cash)
	return d
}

// mustSave gives an instruction that has every reason to be saved.
func (k *desk) mustSave(give func(instruction) reply, i instruction) reply {
	r := give(i)
	k.observe(gatewaySaves, "a good instruction is saved, also when it is repeated after a kill", r.Outcome == "saved", i, r)
	return r
}

// stop cancels an instruction at a gateway that is killed, and at the other.
func (k *desk) stop(i instruction) {
	r := k.despiteAKill(k.instruction("cancel", i.target()))
	k.observe(gatewaySaves, "what no counterparty has yet taken up can be cancelled", r.Outcome == "saved" || r.Outcome == "noted", i, r)
}

// settleOnce gives one trade under two references, and asks how it ended.
func (k *desk) settleOnce() {
	d := k.fundedPurchase()
	first, again := k.instruction("side", d.json("")), k.instruction("side", d.json(""))
	k.mustSave(k.despiteAKill, first)
	k.believe(gatewaySaves, "a side that a gateway calls saved settles once, on the terms that were given", d, settles)
	k.submit(bank, k.side(d.unsigned(), seller))
	r := k.instruct(again)
	k.observe(gatewaySaves, "a trade belongs to one reference", r.Reason == "TRADE_REPEATED", again, r)

	var told standing
	for told.State != settles && told.State != "rejected" && sleep(k.ctx, cycle/5) {
		told = k.survivor.ask(k.ctx, k.token, "Find", `{"target": `+first.target()+`}`).Status
	}
	k.noteJSON(noteBelief, belief{Promise: gatewaySaves.String(), Rule: "a gateway reports the true ending and its cycle", Deal: d, Ending: told.State, Cycle: told.Cycle})
	var listed []standing
	for from := fmt.Sprint(told.Cycle); len(listed) == 0 && sleep(k.ctx, cycle/5); {
		if page := k.survivor.ask(k.ctx, k.token, "ListOutcomes", fmt.Sprintf(`{"from": %q}`, from)); page.Next != "" {
			from, listed = page.Next, slices.DeleteFunc(page.Outcomes, func(s standing) bool { return s.Trade.TradeID != d.ID })
		}
	}
	want := standing{Reference: first.reference, State: told.State, Cycle: told.Cycle}
	want.Trade.TradeID, want.Trade.Quantity, want.Trade.Cash = d.ID, fmt.Sprint(d.Quantity), decimal(d.Cash)
	k.observe(gatewaySaves, "a trade is confirmed once, under its own reference and with its terms", told == want && slices.Equal(listed, []standing{want}), told, listed, "against", want)
}

// withdraw cancels a side, and repeats it before the bank sends its own.
func (k *desk) withdraw() {
	d := k.fundedPurchase()
	side := k.instruction("side", d.json(""))
	k.mustSave(k.instruct, side)
	k.stop(side)
	k.believe(gatewaySaves, "a side that was cancelled at a gateway never matches, though it is repeated", d, neverSaved)
	k.instruct(side)
	k.submit(bank, k.side(d.unsigned(), seller))
}

// holdLast releases a trade that it cannot pay for, holds it by another name, and repeats the release. Only then does it get the money.
func (k *desk) holdLast() {
	d := k.purchase(k.name, 1, 1e7)
	d.LastDay = daysAfter(d.Date, 2)
	side := k.instruction("side", d.json(`, "hold": true`))
	k.mustSave(k.instruct, side)
	k.submit(bank, k.side(d.unsigned(), seller))
	release := k.instruction("release", side.target())
	k.mustSave(k.despiteAKill, release)
	byID := fmt.Sprintf(`{"tradeDate": %q, "buyer": %q, "seller": %q, "tradeId": %q}`, timeOf(d.Date).Format(time.DateOnly), d.Buyer, d.Seller, d.ID)
	held := k.mustSave(k.instruct, k.instruction("hold", byID))
	k.believe(gatewaySaves, "a firm's last word holds its trade, though an earlier release is repeated", d, "CANCELLED")
	k.instruct(release)
	awaitCommit := func(number uint64) {
		k.until(k.ctx, pick(k.dice, groups[council]), func(info *pb.GetInfoResponse) bool { return info.SettledCycle >= number })
	}
	awaitCommit(max(1, held.Cycle) - 1)
	k.deposit(k.ctx, k.name, cash, d.Cash)
	k.awaitCut(k.known().open(now()))
	k.submit(bank, k.cancellation(d.unsigned()))
	awaitCommit(k.known().open(now()))
	k.place(k.ctx, reserve, k.transaction(pb.Order_KIND_TRANSFER, k.name, bank, cash, d.Cash))
	k.noteJSON(notePayment, payment{From: k.name, To: bank, Asset: cash, Amount: d.Cash})
}

// veto cancels a trade whose signature the bank has, and goes on to use.
func (k *desk) veto() {
	d := k.fundedPurchase()
	trade, o := k.instruction("trade", d.json("")), k.signObligation(d.unsigned())
	r := k.instruct(trade)
	k.observe(gatewaySaves, "a gateway signs just the terms that it is given", r.Outcome == "signed" && slices.Equal(r.Signature, o.BuyerSignature), trade, r)
	k.stop(trade)
	k.believe(gatewaySaves, "a signed trade that was cancelled at a gateway is never saved", d, neverSaved)
	k.submit(bank, o)
}

// revoke has one mandate approved before a revocation, and another after it.
func (k *desk) revoke() {
	mandate := func() instruction {
		i := k.instruction("mandate", fmt.Sprintf(`{"venue": %q, "cash": "unlimited", "face": "unlimited"}`, oldVenue))
		r := k.instruct(i)
		k.observe(twoPersons, "every mandate awaits an approval", r.Outcome == "awaiting_approval", r)
		return i
	}
	before, after := k.fundedPurchase(), k.fundedPurchase()
	before.Venue, after.Venue = oldVenue, oldVenue
	// One that was taken without an answer from the council yields to whatever an earlier round's folder has done.
	var first instruction
	for inTime := false; !inTime && k.ctx.Err() == nil; {
		began := time.Now()
		first = mandate()
		inTime = !k.hasRevoked || time.Since(began) < gatewayTimeout/2
	}
	k.hasRevoked = true
	k.mustSave(k.approve, first)
	k.believe(gatewaySaves, "a mandate that a gateway calls saved is in force", before, settles)
	k.sendBundle(oldVenue, before.unsigned())

	second := mandate()
	k.mustSave(k.despiteAKill, k.instruction("revokeMandate", fmt.Sprintf("%q", oldVenue)))
	k.approve(second)
	k.instruct(first)
	for _, a := range k.send(k.bundle(oldVenue, after.unsigned())).GetAnswers() {
		k.observe(gatewaySaves, "a revocation ends every mandate that was instructed before it", reasonOf(a) == "NO_MANDATE", a)
	}
	k.submit(bank, k.cancellation(after.unsigned())) // Or a late copy could meet another round's mandate.
	k.believe(cancelsWin, "a cancellation that comes first wins", after, "CANCELLED")
}

// pledge gives a margin, which the bank draws. A second would stay locked.
func (k *desk) pledge() {
	const amount = 41
	k.deposit(k.ctx, k.name, cash, 2*amount)
	margin := k.instruction("margin", fmt.Sprintf(`{"beneficiary": %q, "asset": %q, "amount": %q}`, bank, cash, decimal(amount)))
	k.mustSave(k.despiteAKill, margin)
	k.mustSave(k.instruct, margin)
	k.request(k.ending(&pb.ReservationRequest{Id: margin.reference, Member: k.name, Beneficiary: bank, Asset: cash, Amount: amount}, pb.ReservationRequest_ACTION_DRAW))
	k.noteJSON(notePayment, payment{From: k.name, To: bank, Asset: cash, Amount: amount})
}
