//go:build long

package watch

import (
	"encoding/base64"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

// inAWeek stays the same after midnight, so that two sides still match.
var inAWeek = sync.OnceValue(func() string {
	return fmt.Sprintf(`"settlementDate": %q`, time.Now().UTC().AddDate(0, 0, 7).Format(time.DateOnly))
})

func payment(to, amount string) string {
	return fmt.Sprintf(`{"to": %q, "asset": "CASH", "amount": %q}`, to, amount)
}

func everyKindOfCall(m market) {
	buyer, seller := m.gateway(ada), m.gateway(bob)

	whole := m.terms(ada, 8, "80.00", `"tradeId": "T1"`, `"shape": 2`)
	signature := base64.StdEncoding.EncodeToString(seller.instruct("S-whole", "trade", whole, "signed").Signature)
	whole = fmt.Sprintf(`{"counterpartySignature": %q, %s`, signature, whole[1:])
	first := buyer.instruct("B-whole", "trade", whole, "saved").Cycle
	buyer.instruct("B-twice", "trade", whole, "refused TRADE_REPEATED")
	var outcomes []*gw.Status
	next := fmt.Sprint(first)
	await(m.t, "both parts in the feed, under the buyer's reference", func() bool {
		page := call[gw.ListOutcomesResponse](buyer, `{"from": %q}`, next)
		outcomes, next = append(outcomes, page.Outcomes...), page.Next
		outcomes = slices.DeleteFunc(outcomes, func(s *gw.Status) bool { return s.Reference != "B-whole" || s.State != "settled" })
		return len(outcomes) == 2
	})
	var kept *gw.GetProofResponse
	await(m.t, "a proof", func() bool {
		kept, _ = try[gw.GetProofResponse](seller, `{"target": {"reference": "S-whole"}, "part": 2}`)
		return kept != nil
	})
	proof, err := protocol.ParseOutcomeProof(call[gw.RenewProofResponse](buyer, `{"proof": %q}`, base64.StdEncoding.EncodeToString(kept.Proof)).Proof)
	check(m.t, err)
	if proven, err := m.Network().VerifyOutcome(proof); err != nil || proven.Cash != 40_00 {
		m.t.Fatalf("the proof shows %v: %v", proven, err)
	}
	m.has(fmt.Sprint(call[gw.GetStatementResponse](buyer, `{"format": "csv", "cycle": %d}`, outcomes[0].Cycle).Files), "outcomes.csv", ",T1,")
	await(m.t, "a committed cycle", func() bool { return call[gw.GetCycleResponse](buyer, `{"cycle": %d}`, first).State == "committed" })

	later := m.terms(ada, 3, "30.00", inAWeek())
	buyer.instruct("B-gone", "side", later, "saved UNMATCHED")
	await(m.t, "an allegement", func() bool { return len(call[gw.ListSidesResponse](seller, `{"allegements": true}`).Sides) == 1 })
	buyer.instruct("B-gone-end", "cancel", named("B-gone"), "saved SIDE_WITHDRAWN")
	buyer.instruct("B-later", "side", later, "saved UNMATCHED")
	seller.instruct("S-later", "side", later, "saved")
	buyer.comesTo("B-later", "waiting")
	buyer.instruct("B-hold", "hold", named("B-later"), "saved")
	buyer.instruct("B-go", "release", named("B-later"), "saved")
	buyer.instruct("B-hold-again", "hold", named("B-later"), "saved")
	buyer.instruct("B-first", "urgent", named("B-later"), "saved")
	buyer.instruct("B-go", "release", named("B-later"), "saved")
	if s := buyer.find("B-later").Status; s.OnHoldBy != "buyer" || !s.Urgent || s.CounterpartyReference != "S-later" {
		m.t.Errorf("after an old release was repeated the trade is %v", s)
	}
	buyer.instruct("B-end", "cancel", named("B-later"), "saved CANCELLATION_REQUESTED")
	seller.instruct("S-end", "cancel", named("S-later"), "saved CANCELLED")
	buyer.comesTo("B-later", "rejected")

	// A side that came another way is not taken for this gateway's, and is not cancelled in its place.
	day, _ := time.Parse(time.DateOnly, m.today)
	other := protocol.Obligation{Identity: protocol.Identity{TradeDate: protocol.DateOf(day), Buyer: ada, Seller: bob}, Terms: protocol.Terms{ISIN: bond, Quantity: 77, Cash: 77}}
	_, err = m.as(ada).SendSides(m.t.Context(), other.AsSide(protocol.BuyerParty, "B-other"))
	check(m.t, err)
	buyer.instruct("B-other", "side", later, "refused SIDE_CHANGED")
	if s := buyer.find("B-other").Status; s != nil {
		m.t.Errorf("a refused side is %v", s)
	}
	buyer.instruct("B-other-end", "cancel", named("B-other"), "refused NO_TRADE")
	buyer.instruct("B-other-named", "cancel", fmt.Sprintf(`{"reference": "B-other", "tradeDate": %q, "buyer": "Ada", "seller": "Bob"}`, m.today), "saved SIDE_WITHDRAWN")

	before := buyer.cash()
	buyer.instruct("B-pay", "transfer", payment(bob, "1.00"), "saved")
	buyer.instruct("B-much", "transfer", payment(bob, "99999999.00"), "refused SHORTFALL")
	buyer.instruct("B-margin", "margin", `{"beneficiary": "Bob", "asset": "CASH", "amount": "2.00"}`, "saved")
	buyer.instruct("B-surety", "guarantee", `{"beneficiary": "Bob", "asset": "CASH", "amount": "4.00"}`, "saved")
	await(m.t, "two reservations", func() bool {
		open := call[gw.ListReservationsResponse](seller, "{}")
		return len(open.Margins) == 1 && len(open.Guarantees) == 1
	})
	seller.instruct("S-draw", "draw", `{"member": "Ada", "id": "B-surety", "asset": "CASH", "amount": "4.00"}`, "saved")
	seller.instruct("S-free", "releaseReservation", `{"member": "Ada", "id": "B-margin", "asset": "CASH", "amount": "2.00"}`, "saved")
	if paid := before - buyer.cash(); paid != 5_00 {
		m.t.Errorf("Ada has paid %d cents", paid)
	}
}

func mandates(m market) {
	one, two, seller, venue := m.gateway(ada), m.gateway(ada), m.gateway(bob), m.gateway(exchange)
	const mandate = `{"venue": "XAMS", "cash": "500.00", "face": "unlimited"}`
	trade := m.terms(ada, 1, "10.00")
	for _, g := range []gateway{one, seller} {
		g.instruct("M-1", "mandate", mandate, "awaiting_approval SECOND_PERSON")
	}
	venue.instruct("X-1", "trade", trade, "provisional NO_MANDATE")
	venue.instruct("X-twice", "trade", m.terms(ada, 1, "10.00", `"tradeId": "X-1"`), "refused TRADE_REPEATED")
	two.approve("M-1", "saved")
	seller.approve("M-1", "saved")
	await(m.t, "the venue's trade to be taken", func() bool {
		return call[gw.InstructResponse](venue, "%s", instruction("X-1", "trade", trade)).Results[0].Outcome == "saved"
	})
	venue.comesTo("X-1", "settled")
	for fields, want := range map[string]uint32{mandate: protocol.MaxAllowance, `{"allowance": 0, ` + mandate[1:]: 0} {
		seller.instruct(fmt.Sprint("M-cap-", want), "mandate", fields, "awaiting_approval SECOND_PERSON")
		seller.approve(fmt.Sprint("M-cap-", want), "saved")
		if all := call[gw.ListMandatesResponse](seller, "{}").Mandates; all[0].Mandate.GetAllowance() != want {
			m.t.Errorf("after %s the mandates are %v", fields, all)
		}
	}
	seller.instruct("M-over", "mandate", `{"allowance": 289, `+mandate[1:], "refused BAD_FIELD")

	// Neither a repeat nor a late approval undoes a revocation.
	one.instruct("M-2", "mandate", mandate, "awaiting_approval SECOND_PERSON")
	two.instruct("M-stop", "revokeMandate", `"XAMS"`, "saved")
	one.instruct("M-1", "mandate", mandate, "saved")
	one.approve("M-1", "saved")
	one.approve("M-2", "refused OVERTAKEN")
	if all := call[gw.ListMandatesResponse](two, "{}").Mandates; len(all) != 1 || all[0].Live {
		m.t.Errorf("the mandates are %v", all)
	}

	// Nor does a revocation whose answer was lost end a later mandate.
	one.instruct("M-3", "mandate", mandate, "awaiting_approval SECOND_PERSON")
	one.approve("M-3", "saved")
	two.loseAnswer("M-stop")
	two.instruct("M-stop", "revokeMandate", `"XAMS"`, "refused OVERTAKEN")
	if all := call[gw.ListMandatesResponse](two, "{}").Mandates; !all[0].Live {
		m.t.Errorf("the mandates are %v", all)
	}
	two.instruct("M-end", "revokeMandate", `"XAMS"`, "saved")
	two.loseAnswer("M-end")
	one.instruct("M-end", "revokeMandate", `"XAMS"`, "saved")

	// Nor does one that a kill kept from being sent.
	body, err := proto.Marshal(&gw.Instruction{Reference: "M-unsent", Kind: &gw.Instruction_RevokeMandate{RevokeMandate: exchange}})
	check(m.t, err)
	two.edit(func(tx *store.Tx) {
		e := tx.Entry("M-end")
		e.Reference, e.Outcome = "M-unsent", store.Unknown
		e.Body = body
		e.Basis++
		tx.Add(e)
	})
	one.instruct("M-4", "mandate", mandate, "awaiting_approval SECOND_PERSON")
	one.approve("M-4", "saved")
	two.instruct("M-unsent", "revokeMandate", `"XAMS"`, "refused OVERTAKEN")
	if all := call[gw.ListMandatesResponse](two, "{}").Mandates; !all[0].Live {
		m.t.Errorf("the mandates are %v", all)
	}
	two.instruct("M-last", "revokeMandate", `"XAMS"`, "saved")
}

// Another desk has sent the very sides that await approval here.
func anotherDeskWasFirst(m market) {
	m.admin(ada, "sums", "--cash", "1.00", "--face", "unlimited")
	g, later := m.gateway(ada), m.terms(ada, 5, "50.00", inAWeek())
	sent := []string{"O-held", "O-cancelled", "O-declined"}
	for _, reference := range append(sent, "O-unsent") {
		g.instruct(reference, "side", later, "awaiting_approval OVER_DAILY_SUM")
	}
	m.admin(ada, "sums", "--cash", "unlimited", "--face", "unlimited")
	g.atAnotherDesk(func(desk gateway) {
		for i, reference := range sent {
			desk.instruct(reference, "side", later, "saved UNMATCHED")
			if i == 0 {
				m.gateway(bob).instruct("O-sold", "side", later, "saved")
				desk.comesTo(reference, "waiting")
			}
		}
	})

	g.instruct("O-1", "cancel", named("O-cancelled"), "saved SIDE_WITHDRAWN")
	g.instruct("O-2", "hold", named("O-held"), "saved")
	if s := g.find("O-held").Status; s.GetOnHoldBy() != "buyer" {
		m.t.Errorf("the held trade is %v", s)
	}
	g.by("chief").answers("POST", service+"/Decline", named("O-declined"), 400, "NOT_AWAITING_APPROVAL", "saved")
	g.instruct("O-3", "cancel", named("O-declined"), "saved SIDE_WITHDRAWN")
	g.instruct("O-4", "cancel", named("O-unsent"), "noted CANCELLED")
	g.instruct("O-5", "cancel", named("O-held"), "saved CANCELLATION_REQUESTED")
	m.gateway(bob).instruct("O-6", "cancel", named("O-sold"), "saved CANCELLED")
}

// loseAnswer leaves the folder as a kill does that falls just after the network has answered.
func (g gateway) loseAnswer(reference string) {
	g.edit(func(tx *store.Tx) {
		e := tx.Entry(reference)
		e.Outcome = store.Unknown
		tx.Save(e)
	})
}

func (g gateway) edit(change func(*store.Tx)) {
	s, err := store.Open(filepath.Join(g.dir, g.firm))
	check(g.t, err)
	_, err = store.Update(g.t.Context(), s, func(tx *store.Tx) bool {
		change(tx)
		return true
	})
	check(g.t, errors.Join(err, s.Close()))
}
