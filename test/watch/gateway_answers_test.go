//go:build long

package watch

import (
	"encoding/base64"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

func countersigned(terms string, signed *gw.Result) string {
	return fmt.Sprintf(`{"counterpartySignature": %q, %s`, base64.StdEncoding.EncodeToString(signed.Signature), terms[1:])
}

func onHold(terms string) string { return `{"hold": true, ` + terms[1:] }

// oneCall joins calls of one instruction each.
func oneCall(calls ...string) string {
	return strings.ReplaceAll(strings.Join(calls, ""), `]}{"instructions": [`, ",")
}

func (g gateway) comesToHealth(want string) {
	g.t.Helper()
	await(g.t, want, func() bool {
		_, text, _ := g.request("POST", "grpc.health.v1.Health/Check", "{}")
		return strings.Contains(text, `"`+want+`"`)
	})
}

func oneReferenceForATrade(m market) {
	buyer, seller := m.gateway(ada), m.gateway(bob)
	deal := func(id string, quantity int) string {
		return m.terms(ada, quantity, "1.00", fmt.Sprintf(`"tradeId": %q`, id))
	}
	confirms := func(id, owner string, others ...string) {
		m.t.Helper()
		cycle := buyer.comesTo(owner, "settled").Cycle
		buyer.answers("GET", "iso20022?reference="+owner, "", 200, "sese.025")
		for _, other := range others {
			buyer.answers("GET", "iso20022?reference="+other, "", 200, "sese.024", "Rjctd")
		}
		await(m.t, id+" in the feed as "+owner, func() bool {
			return slices.ContainsFunc(call[gw.ListOutcomesResponse](buyer, `{"from": "%d"}`, cycle).Outcomes,
				func(s *gw.Status) bool { return s.Trade.TradeId == id && s.Reference == owner })
		})
		m.has(fmt.Sprint(call[gw.GetStatementResponse](buyer, `{"format": "sese.025", "cycle": %d}`, cycle).Files), "<AcctOwnrTxId>"+owner+"<")
	}

	theirs := seller.instruct("R1-signed", "trade", deal("R1", 1), "signed")
	buyer.instruct("R1-side", "side", deal("R1", 1), "saved UNMATCHED")
	seller.instruct("R1-side", "side", deal("R1", 1), "saved")
	buyer.instruct("R1-again", "side", deal("R1", 1), "refused TRADE_REPEATED")
	buyer.instruct("R1-whole", "trade", countersigned(deal("R1", 1), theirs), "refused TRADE_REPEATED")
	confirms("R1", "R1-side", "R1-again", "R1-whole")

	ours := buyer.instruct("R2-first", "trade", deal("R2", 1), "signed")
	buyer.instruct("R2-corrected", "trade", deal("R2", 5), "signed")
	buyer.instruct("R2-held", "trade", onHold(countersigned(deal("R2", 1), theirs)), "refused TRADE_REPEATED")
	seller.instruct("R2-first", "trade", countersigned(deal("R2", 1), ours), "saved")
	confirms("R2", "R2-first", "R2-corrected")

	buyer.instruct("R3-signed", "trade", deal("R3", 1), "signed")
	buyer.instruct("R3-wrong", "trade", countersigned(deal("R3", 1), theirs), "provisional BAD_SIGNATURE")
	buyer.instruct("R3-right", "trade", countersigned(deal("R3", 1), seller.instruct("R3-signed", "trade", deal("R3", 1), "signed")), "saved")
	confirms("R3", "R3-right", "R3-signed", "R3-wrong")

	// A trade that came another way is confirmed under no reference, even once the firm has used its id as one.
	id := m.buy(ada, "R4", 1_00)
	var outside client.Status
	await(m.t, "R4 to settle", func() bool {
		statuses, err := m.as(ada).Status(m.t.Context(), id)
		check(m.t, err)
		outside = statuses[0]
		return outside.State == client.Settled
	})
	confirmations := func() string {
		return fmt.Sprint(call[gw.GetStatementResponse](buyer, `{"format": "sese.025", "cycle": %d}`, outside.Cycle).Files)
	}
	closed := confirmations()
	buyer.instruct("R4", "side", deal("R4-other", 1), "saved UNMATCHED")
	if now := confirmations(); now != closed {
		m.t.Errorf("a closed cycle's confirmations were\n%s\nand are now\n%s", closed, now)
	}
	m.has(closed, "<AcctOwnrTxId>NONREF<", "<CmonId>R4<")
}

func changesKeepTheirOrder(m market) {
	buyer, seller := m.gateway(ada), m.gateway(bob)
	whole := m.terms(ada, 1, "1.00", `"tradeId": "C1"`)
	whole = onHold(countersigned(whole, seller.instruct("C1", "trade", whole, "signed")))
	for _, r := range call[gw.InstructResponse](buyer, "%s", oneCall(instruction("C1", "trade", whole), instruction("C1-go", "release", named("C1")))).Results {
		buyer.is(r, "saved")
	}

	for kind, terms := range map[string]string{"release": onHold(m.terms(ada, 1, "1.00", `"tradeId": "C-release"`)), "hold": m.terms(ada, 1, "1.00", `"tradeId": "C-hold"`)} {
		byID := fmt.Sprintf(`{"tradeDate": %q, "buyer": "Ada", "seller": "Bob", "tradeId": "C-%s"}`, m.today, kind)
		both := oneCall(instruction("C-"+kind, "side", terms), instruction("C-"+kind+"-it", kind, byID))
		if r := call[gw.InstructResponse](buyer, "%s", both).Results[1]; r.Outcome != "saved" && r.Outcome != "noted" {
			m.t.Errorf("a %s has changed the side of its call, and is %v", kind, r)
		}
	}

	side := m.terms(ada, 1, "1.00", `"tradeId": "C2"`)
	buyer.instruct("C2", "side", onHold(side), "saved UNMATCHED")
	buyer.instruct("C2-early", "release", named("C2"), "provisional NOT_SAVED")
	first := seller.instruct("C2", "side", side, "saved").Cycle
	if s := buyer.comesTo("C2", "carried"); strings.Contains(s.Why, fmt.Sprintf("cycle %d is not yet decided", first)) {
		m.t.Errorf("a cycle that has carried it is called undecided: %v", s)
	}
	day, _ := time.Parse(time.DateOnly, m.today)
	_, err := m.as(ada).Hold(m.t.Context(), protocol.Identity{TradeDate: protocol.DateOf(day), Buyer: ada, Seller: bob, TradeID: "C2"})
	check(m.t, err)
	buyer.instruct("C2-early", "release", named("C2"), "refused OVERTAKEN")
	for _, r := range call[gw.InstructResponse](buyer, "%s", oneCall(instruction("C2-go", "release", named("C2")), instruction("C2-first", "urgent", named("C2")))).Results {
		buyer.is(r, "saved")
	}
	buyer.comesTo("C2", "settled")
	buyer.loseAnswer("C2-go")
	buyer.instruct("C2-go", "release", named("C2"), "saved")
	buyer.instruct("C2-late", "hold", named("C2"), "refused ALREADY_ENDED")

	// Another desk's hold comes after a release that the network never heard of.
	side = m.terms(ada, 1, "1.00", `"tradeId": "C3"`, inAWeek())
	id := protocol.Identity{TradeDate: protocol.DateOf(day), Buyer: ada, Seller: bob, TradeID: "C3"}
	seller.instruct("C3", "side", side, "saved UNMATCHED")
	buyer.instruct("C3", "side", side, "saved")
	release := &gw.Instruction_Release{Release: &gw.Target{Reference: "C3"}}
	buyer.plant(&gw.Instruction{Reference: "C3-unheard", Kind: release}, store.NoBasis)
	_, err = m.as(ada).Hold(m.t.Context(), id)
	check(m.t, err)
	buyer.instruct("C3-unheard", "release", named("C3"), "refused OVERTAKEN")

	// So it is after a release that came before its trade, whichever desk sends the side.
	early := id
	early.TradeID = "C4"
	byID := fmt.Sprintf(`{"tradeDate": %q, "buyer": "Ada", "seller": "Bob", "tradeId": "C4"}`, m.today)
	buyer.instruct("C4-early", "release", byID, "provisional NOT_SAVED")
	for _, firm := range []string{ada, bob} {
		terms := protocol.Terms{ISIN: bond, Quantity: 1, Cash: 1, Timing: protocol.Timing{SettlementDate: early.TradeDate.AddDays(7)}}
		_, err = m.as(firm).SendSides(m.t.Context(), protocol.Obligation{Identity: early, Terms: terms, Side: protocol.Side{Reference: "C4-desk"}})
		check(m.t, err)
	}
	await(m.t, "the other desk's hold", func() bool {
		held, err := m.as(ada).Hold(m.t.Context(), early)
		return err == nil && held[0].Saved()
	})
	buyer.instruct("C4-early", "release", byID, "refused OVERTAKEN")

	// A release by 0856bba, which noted no tries, arrives after a hold was recorded.
	buyer.plant(&gw.Instruction{Reference: "C3-old", Kind: release}, 1)
	buyer.plant(&gw.Instruction{Reference: "C3-hold", Kind: &gw.Instruction_Hold{Hold: release.Release}}, 1)
	_, err = m.as(ada).Release(m.t.Context(), id)
	check(m.t, err)
	buyer.instruct("C3-hold", "hold", named("C3"), "saved")
}

// plant leaves an instruction in the folder as an outage does.
func (g gateway) plant(in *gw.Instruction, basis uint64) {
	body, err := proto.Marshal(in)
	check(g.t, err)
	g.edit(func(tx *store.Tx) {
		tx.Add(&store.Entry{Reference: in.Reference, Body: body, At: time.Now(), Basis: basis, Outcome: store.Unknown})
	})
}

func messagesTellThePresent(m market) {
	m.admin(ada, "party", ada, "ADAADEF0", "70010000")
	m.admin(ada, "party", bob, "7002EU01", "BOBBFRP0", "TEST00000000000BOB00")
	m.admin(ada, "party", "KORVANE", "KORVDEF0")
	buyer, seller := m.gateway(ada), m.gateway(bob)
	message := func(reference string) string {
		return m.sese023(reference, "<Ind>false", "<Ind>true", "248750.10", "5.00", "250000", "5", "</Pmt>", "</Pmt><CmonId>I1</CmonId>")
	}
	buyer.answers("POST", "iso20022?Tolerance=0.00", message("I1"), 400, "Tolerance")
	buyer.answers("POST", "iso20022", message("I1"), 200, "CMIS", "PREA")
	seller.instruct("I1", "side", m.terms(ada, 5, "5.00", fmt.Sprintf(`"tradeId": "I1", "settlementDate": %q`, m.today)), "saved")
	buyer.comesTo("I1", "carried")
	seller.instruct("I1-hold", "hold", named("I1"), "saved")
	buyer.instruct("I1-go", "release", named("I1"), "saved")
	buyer.instruct("I1-end", "cancel", named("I1"), "saved CANCELLATION_REQUESTED")
	buyer.answers("GET", "iso20022?reference=I1", "", 200, "PRCY", "PdgCxl", "<AnyBIC>BOBBFRP0<")
	seller.instruct("I1-end", "cancel", named("I1"), "saved CANCELLED")
	await(m.t, "a repeat to tell of the cancellation", func() bool {
		_, text, _ := buyer.request("POST", "iso20022", message("I1"))
		return strings.Contains(text, "CANI")
	})
	buyer.answers("POST", "iso20022", message("I1-anew"), 422, "TRADE_REPEATED")

	stranger := m.sese023("I2")
	m.admin(ada, "party", bob, "7002EU99")
	buyer.answers("POST", "iso20022", stranger, 422, "Rjctd")
	m.admin(ada, "party", bob, "7002EU01", "BOBBFRP0", "TEST00000000000BOB00")
	buyer.answers("POST", "iso20022", stranger, 422, "refused before")

	// The first is how 0856bba read the second.
	misdeclared := m.sese023("MÜ-1", "UTF-8", "ISO-8859-1")
	buyer.answers("POST", "iso20022", misdeclared, 200, "MÃ")
	buyer.answers("POST", "iso20022", "\ufeff"+misdeclared, 200, "MÃ")
}

func TestARequestToCancelTheRestOfATradeIsListed(t *testing.T) {
	t.Parallel()
	c := createWith(t, localnet.Options{}, func(g *protocol.Genesis) { g.CarryCycles = 1000 })
	c.start(0)
	c.mint(protocol.ReserveLedger, ada, protocol.CashName, 2_00) // That pays for the first part alone.
	c.mint(protocol.TitleNet, bob, bond, 4)
	m := plainMarket(c)
	buyer, seller, terms := m.gatewayWith(ada, hung), m.gatewayWith(bob, hung), m.terms(ada, 4, "4.00", `"shape": 2`)
	buyer.instruct("REST", "side", terms, "saved UNMATCHED")
	seller.instruct("REST", "side", terms, "saved")
	await(m.t, "the first part", func() bool {
		parts := buyer.find("REST").Status.GetParts()
		return len(parts) > 0 && parts[0].State == "settled"
	})
	seller.instruct("REST-end", "cancel", named("REST"), "saved CANCELLATION_REQUESTED")
	await(m.t, "the request", func() bool { return len(call[gw.ListCancellationRequestsResponse](buyer, "{}").Trades) == 1 })
	buyer.instruct("REST-end", "cancel", named("REST"), "saved ALREADY_ENDED")
}

func anotherDeskAndOtherKinds(m market) {
	g := m.gateway(cyd)
	m.gateway(ada).instruct("K-surety", "guarantee", `{"beneficiary": "Cyd", "asset": "CASH", "amount": "4.00"}`, "saved")
	m.admin(cyd, "sums", "--cash", "0", "--face", "0")
	kinds := map[string]string{
		"transfer": payment(bob, "1.00"), "margin": `{"beneficiary": "Bob", "asset": "CASH", "amount": "2.00"}`,
		"draw": `{"member": "Ada", "id": "K-surety", "asset": "CASH", "amount": "4.00"}`, "mandate": `{"venue": "XAMS", "cash": "5.00", "face": "5.00"}`,
	}
	give := func(g gateway, reference, kind string) {
		m.has(call[gw.InstructResponse](g, "%s", instruction(reference, kind, kinds[kind])).String(), "awaiting_approval")
	}
	for kind := range kinds {
		give(g, "K-"+kind, kind)
		give(g, "K-unsent-"+kind, kind)
		g.is(call[gw.DeclineResponse](g.by("chief"), "%s", named("K-unsent-"+kind)).Result, "declined")
	}
	g.atAnotherDesk(func(desk gateway) {
		desk.admin(cyd, "sums", "--cash", "0", "--face", "0")
		for kind := range kinds {
			give(desk, "K-"+kind, kind)
			desk.approve("K-"+kind, "saved")
		}
		give(desk, "K-lost", "transfer")
		desk.approve("K-lost", "saved")
	})
	give(g, "K-lost", "transfer")
	for _, reference := range []string{"K-transfer", "K-margin", "K-draw", "K-mandate", "K-lost"} {
		g.by("chief").answers("POST", service+"/Decline", named(reference), 400, "Its outcome is saved")
	}
	if out, code := m.korvane("", "gateway", "sums", "--cash", "0", "--face", "0", "--dir", "misspelt"); code == 0 {
		m.t.Errorf("sums are set in a folder that is no gateway's: %s", out)
	}
	m.gateway(exchange).comesToHealth("SERVING")
}

func TestAGatewayAfterANewKey(t *testing.T) {
	t.Parallel()
	c := create(t, localnet.Options{})
	c.start(0)
	m := plainMarket(c)
	buyer, seller, side := m.gatewayWith(ada, hung), m.gatewayWith(bob, hung), m.terms(ada, 1, "1.00", inAWeek())
	buyer.instruct("S", "side", side, "saved UNMATCHED")
	seller.instruct("S", "side", side, "saved")
	buyer.instruct("END", "cancel", named("S"), "saved CANCELLATION_REQUESTED")
	buyer.instruct("W", "trade", side, "signed")
	agreed := countersigned(side, seller.instruct("Y", "trade", side, "signed"))
	buyer.instruct("Y", "trade", agreed, "saved")
	buyer.instruct("X", "trade", side, "signed")
	buyer.instruct("X-END", "cancel", named("X"), "noted CANCELLED")
	buyer.comesToHealth("SERVING")

	m.tool(harness.Korvane(t), "keygen", "--dir", "new", "--member", ada)
	key, err := config.ReadKey(filepath.Join(c.dir, "new", "member.key"))
	check(t, err)
	check(t, c.Enact(t.Context(), c.sdk, protocol.ReplaceKey{Member: ada, Key: key.Public()}))
	buyer.comesToHealth("NOT_SERVING")
	t.Run("ThePage", func(t *testing.T) {
		m.admin(ada, "caller", "olive", "--may", "read", "--person")
		p := logIn(t, buyer, "olive")
		p.submit("#find", "reference", "S")
		p.shows("#found", "BAD_PASS")
	})
	buyer = m.gatewayWith(ada, hung, "--key", "new/member.key")
	await(t, "the request to lapse", func() bool {
		found, _ := try[gw.FindResponse](buyer, `{"target": {"reference": "END"}}`)
		return found.GetRecord().GetResult().GetOutcome() == "unknown"
	})
	buyer.instruct("END", "cancel", named("S"), "saved CANCELLATION_REQUESTED")
	seller.instruct("END", "cancel", named("S"), "saved CANCELLED")
	buyer.instruct("X", "trade", side, "cancelled")
	seller.instruct("W", "trade", countersigned(side, buyer.instruct("W", "trade", side, "signed")), "saved")

	check(t, c.Enact(t.Context(), c.sdk, protocol.ReplaceKey{Member: bob, Key: cast.Key("Bob's second")}))
	buyer.loseAnswer("Y")
	buyer.instruct("Y", "trade", agreed, "saved")
}

func TestATradeThatIsPutOffStarvesNoHold(t *testing.T) {
	t.Parallel()
	c := createWith(t, localnet.Options{}, func(g *protocol.Genesis) {
		g.CycleMS = time.Hour.Milliseconds()
		g.ObligationLimit = 1
	})
	c.start(0)
	m := plainMarket(c)
	buyer, seller := m.gatewayWith(ada, time.Hour), m.gatewayWith(bob, hung)
	deal := func(id string) string {
		terms := m.terms(ada, 1, "1.00", `"mayHold": true`)
		return countersigned(terms, seller.instruct(id, "trade", terms, "signed"))
	}
	buyer.instruct("FITS", "trade", deal("FITS"), "saved")
	both := oneCall(instruction("WAITS", "trade", deal("WAITS")), instruction("STOP", "hold", named("FITS")))
	go func() { _, _ = try[gw.InstructResponse](buyer, both) }() // It ends with the test.
	await(t, "the hold", func() bool { return buyer.find("FITS").Status.OnHoldBy == "buyer" })
}

func TestNothingIsCancelledThatCanStillArrive(t *testing.T) {
	t.Parallel()
	c := createWith(t, localnet.Options{}, func(g *protocol.Genesis) { g.Venues = []protocol.VenueInfo{{Name: exchange, Limit: 10}} })
	c.start(0)
	m := plainMarket(c)
	buyer, seller, terms := m.gatewayWith(ada, hung), m.gatewayWith(bob, hung), m.terms(ada, 1, "1.00", `"tradeId": "W"`)
	buyer.instruct("W", "trade", onHold(terms), "withheld HELD")
	for reference, cash := range map[string]string{"M": "5.00", "N": "7.00", "O": "9.00"} {
		buyer.instruct(reference, "mandate", fmt.Sprintf(`{"venue": "XAMS", "cash": %q, "face": "0.00"}`, cash), "awaiting_approval SECOND_PERSON")
	}
	var agreed string
	buyer.atAnotherDesk(func(desk gateway) { agreed = countersigned(terms, desk.instruct("W", "trade", terms, "signed")) })
	buyer.instruct("END", "cancel", named("W"), "noted CANCELLED")
	seller.instruct("W", "trade", agreed, "provisional VETOED")
	buyer.instruct("W-anew", "trade", terms, "signed")
	buyer.instruct("END", "cancel", named("W"), "noted CANCELLED")
	seller.instruct("W", "trade", agreed, "saved")

	// The first mandate is on its way when it is declined. No decline ends another, whether that awaits approval or is in force.
	buyer.is(call[gw.DeclineResponse](buyer.by("chief"), "%s", named("M")).Result, "declined")
	late := protocol.Mandate{Member: ada, Venue: exchange, Number: 1, Limits: protocol.Limits{Cash: 5_00}}
	if err := c.as(ada).GiveMandate(t.Context(), &late); !errors.Is(err, client.ErrOvertaken) {
		t.Errorf("a declined mandate arrives: %v", err)
	}
	buyer.approve("N", "saved")
	buyer.is(call[gw.DeclineResponse](buyer.by("chief"), "%s", named("O")).Result, "declined")
	if all, err := c.as(ada).Mandates(t.Context(), exchange); err != nil || !all[0].Live || all[0].Cash != 7_00 {
		t.Errorf("after a decline the mandate is %+v: %v", all, err)
	}

	_, err := c.as(bob).SetMandate(t.Context(), exchange, protocol.Limits{Cash: 7_00, Face: 7_00})
	check(t, err)
	m.addCallers(exchange)
	venue := m.gatewayWith(exchange, hung)
	m.admin(exchange, "sums", "--cash", "0", "--face", "0")
	venue.instruct("X", "trade", terms, "awaiting_approval OVER_DAILY_SUM")
	venue.instruct("END", "cancel", named("X"), "noted CANCELLED")
	day, _ := time.Parse(time.DateOnly, m.today)
	key, err := config.ReadKey(filepath.Join(filepath.Dir(c.GenesisPath()), "venues", exchange+".key"))
	check(t, err)
	answers, err := c.sdk.As(exchange, key).Submit(t.Context(), protocol.Obligation{
		Identity: protocol.Identity{TradeDate: protocol.DateOf(day), Buyer: ada, Seller: bob, TradeID: "W", Venue: exchange},
		Terms:    protocol.Terms{ISIN: bond, Quantity: 1, Cash: 1_00},
	})
	if err != nil || answers[0].Reason != protocol.Vetoed {
		t.Errorf("a venue's cancelled trade arrives: %q, %v", answers[0].Reason, err)
	}
}

func TestARevocationFromAnOutageSparesOnlyAnotherDesksLaterMandate(t *testing.T) {
	t.Parallel()
	revokeAroundMandate(t, false)
}

func TestARevocationFromAnOutageSparesALaterMandateWithTheSameLimits(t *testing.T) {
	t.Parallel()
	revokeAroundMandate(t, true)
}

func revokeAroundMandate(t *testing.T, givenBefore bool) {
	c := createWith(t, localnet.Options{}, func(g *protocol.Genesis) {
		g.Venues = []protocol.VenueInfo{{Name: exchange, Limit: 10}}
		g.CycleMS = time.Hour.Milliseconds()
	})
	c.start(0)
	g := plainMarket(c).gatewayWith(ada, hung)
	revokeUnheard := func(reference string, at time.Time) {
		body, err := proto.Marshal(&gw.Instruction{Reference: reference, Kind: &gw.Instruction_RevokeMandate{RevokeMandate: exchange}})
		check(t, err)
		g.edit(func(tx *store.Tx) {
			tx.Add(&store.Entry{Reference: reference, Body: body, At: at, Basis: store.NoBasis, Outcome: store.Unknown})
		})
	}
	give := func() {
		_, err := c.as(ada).SetMandate(t.Context(), exchange, protocol.Limits{Cash: 1, Face: 1})
		check(t, err)
	}
	if givenBefore {
		give()
		revokeUnheard("BEFORE", time.Now())
		time.Sleep(10 * time.Second) // An authority's age of a mandate is counted from before it was asked, so the gap must be longer than any read.
	} else {
		revokeUnheard("BEFORE", time.Now().Add(-time.Minute))
	}
	give()
	revokeUnheard("AFTER", time.Now())
	g.instruct("MORE", "mandate", `{"venue": "XAMS", "cash": "5.00", "face": "0.00"}`, "awaiting_approval SECOND_PERSON")
	g.instruct("NO MORE", "cancel", named("MORE"), "noted CANCELLED")
	g.instruct("BEFORE", "revokeMandate", `"XAMS"`, "refused OVERTAKEN")
	g.instruct("AFTER", "revokeMandate", `"XAMS"`, "saved")

	// A skipped number overtakes no revocation from another desk, even after every authority has been restarted.
	give()
	revocation, err := c.as(ada).NextRevocation(t.Context(), exchange)
	check(t, err)
	g.instruct("LAST", "mandate", `{"venue": "XAMS", "cash": "5.00", "face": "0.00"}`, "awaiting_approval SECOND_PERSON")
	g.instruct("NO LAST", "cancel", named("LAST"), "noted CANCELLED")
	council := localnet.All()[:protocol.Authorities]
	c.each(c.Kill, council...)
	c.each(c.StartNode, council...)
	_, err = c.as(ada).GiveRevocation(t.Context(), revocation, false)
	check(t, err)
}

func TestAGatewayHeedsTheVetoesOfAnotherDesk(t *testing.T) {
	t.Parallel()
	c := create(t, localnet.Options{})
	c.start(0)
	m := plainMarket(c)
	buyer, seller := m.gatewayWith(ada, hung), m.gatewayWith(bob, hung)
	deal := func(id string) string { return m.terms(ada, 1, "1.00", fmt.Sprintf(`"tradeId": %q`, id)) }
	cancel := func(g gateway, reference string) {
		g.instruct(reference+"-end", "cancel", named(reference), "noted CANCELLED")
	}
	for _, id := range []string{"A", "B", "C"} {
		buyer.instruct(id, "trade", deal(id), "signed")
	}
	cancel(buyer, "C")
	anew := buyer.instruct("C-anew", "trade", deal("C"), "signed")
	buyer.atAnotherDesk(func(g gateway) {
		g.instruct("C-anew", "trade", deal("C"), "signed")
		for _, id := range []string{"A", "B", "D", "E", "F"} {
			g.instruct(id, "trade", deal(id), "signed")
		}
		for _, reference := range []string{"A", "B", "C-anew", "D", "E", "F"} {
			cancel(g, reference)
		}
	})

	// No repeat lifts a veto, even if the folder has never heard of its reference.
	buyer.instruct("A", "trade", deal("A"), "cancelled")
	buyer.is(buyer.find("B").Record.Result, "cancelled")
	buyer.instruct("C-anew", "trade", deal("C"), "cancelled")
	seller.instruct("C", "trade", countersigned(deal("C"), anew), "provisional VETOED")
	buyer.instruct("D", "trade", deal("D"), "cancelled")

	// Nor does a new instruction, which may have been given before the veto. The one after it does.
	buyer.instruct("E-first", "trade", deal("E"), "refused VETOED")
	buyer.instruct("F-first", "trade", deal("F"), "refused VETOED")
	seller.instruct("E", "trade", countersigned(deal("E"), buyer.instruct("E-anew", "trade", deal("E"), "signed")), "saved")
	buyer.instruct("F-anew", "trade", countersigned(deal("F"), seller.instruct("F", "trade", deal("F"), "signed")), "saved")
}

// After a restore the firm sends again, against the manual, all that it has instructed since the copy.
func TestAReplayAfterARestoreDoesNothingNew(t *testing.T) {
	t.Parallel()
	c := create(t, localnet.Options{})
	c.start(0)
	c.mint(protocol.ReserveLedger, ada, protocol.CashName, 100_00)
	m := plainMarket(c)
	buyer, seller := m.gatewayWith(ada, hung), m.gatewayWith(bob, hung)
	deal := func(id, cash string) string {
		return m.terms(ada, 1, cash, fmt.Sprintf(`"tradeId": %q`, id), inAWeek())
	}
	byID := func(id string) string {
		return fmt.Sprintf(`{"tradeDate": %q, "buyer": "Ada", "seller": "Bob", "tradeId": %q}`, m.today, id)
	}
	seller.instruct("C", "side", deal("C", "1.00"), "saved UNMATCHED")
	whole := countersigned(deal("W", "1.00"), seller.instruct("W", "trade", deal("W", "1.00"), "signed"))
	other := countersigned(deal("X", "1.00"), seller.instruct("X", "trade", deal("X", "1.00"), "signed"))
	margin := func(to string) string {
		return fmt.Sprintf(`{"beneficiary": %q, "asset": "CASH", "amount": "2.00"}`, to)
	}
	day := []step{
		{"C1", "side", deal("C", "9.00"), "saved UNMATCHED"},
		{"C1-end", "cancel", byID("C"), "saved SIDE_WITHDRAWN"},
		{"C1-end-again", "cancel", byID("C"), "saved SIDE_WITHDRAWN"},
		{"C1-go", "release", byID("C"), "provisional NOT_SAVED"},
		{"C2", "side", onHold(deal("C", "1.00")), "saved"},
		{"W1", "trade", onHold(whole), "withheld HELD"},
		{"W1-end", "cancel", named("W1"), "noted CANCELLED"},
		{"W2", "trade", whole, "saved"},
		{"X1", "trade", deal("X", "9.00"), "signed"},
		{"X1-end", "cancel", byID("X"), "noted CANCELLED"},
		{"X2", "trade", other, "saved"},
		{"P", "transfer", payment("Eve", "1.00"), "refused UNKNOWN_MEMBER"},
		{"G", "margin", margin("Eve"), "refused UNKNOWN_MEMBER"},
		{"M", "margin", margin(bob), "saved"},
	}
	buyer = buyer.forgetting(func(g gateway) { g.play(day) })
	seller.instruct("M-draw", "draw", `{"member": "Ada", "id": "M", "asset": "CASH", "amount": "2.00"}`, "saved")
	check(t, c.Enact(t.Context(), c.sdk, protocol.Admit{Member: "Eve", Key: cast.Key("Eve")}))
	buyer.replay(day)
	buyer = buyer.unlock()
	buyer.instruct("P-anew", "transfer", payment("Eve", "1.00"), "saved")
	if left := buyer.cash(); left != 97_00 {
		t.Errorf("%d cents are left", left)
	}
	buyer.instruct("C2-end", "cancel", byID("C"), "saved CANCELLATION_REQUESTED")
}

func (m market) listParties() {
	m.admin(ada, "party", ada, "ADAADEF0", "70010000")
	m.admin(ada, "party", bob, "7002EU01", "BOBBFRP0", "TEST00000000000BOB00")
	m.admin(ada, "party", "KORVANE", "KORVDEF0")
}

func TestAReplayedReleaseEndsNoLaterHold(t *testing.T) {
	t.Parallel()
	c := create(t, localnet.Options{})
	c.start(0)
	m := plainMarket(c)
	buyer, seller := m.gatewayWith(ada, hung), m.gatewayWith(bob, hung)
	side := m.terms(ada, 1, "1.00", inAWeek())
	buyer.instruct("S", "side", onHold(side), "saved UNMATCHED")
	seller.instruct("S", "side", side, "saved")
	whole := m.terms(ada, 1, "1.00", inAWeek(), `"mayHold": true`)
	buyer.instruct("W", "trade", onHold(countersigned(whole, seller.instruct("W", "trade", whole, "signed"))), "withheld HELD")
	buyer = buyer.forgetting(func(g gateway) {
		for _, trade := range []string{"S", "W"} {
			g.instruct(trade+"-go", "release", named(trade), "saved")
			g.instruct(trade+"-stop", "hold", named(trade), "saved")
		}
		m.listParties()
		g.answers("POST", "iso20022", m.sese023("I"), 200)
	})
	for _, trade := range []string{"S", "W"} {
		buyer.instruct(trade+"-go", "release", named(trade), locked)
		if buyer.find(trade).Status.OnHoldBy != "buyer" {
			t.Errorf("%s is released", trade)
		}
	}
	// Nor is a message rejected that the network has had, though the directory is as old as the folder.
	buyer.answers("POST", "iso20022", m.sese023("I"), 503, "FOLDER_LOCKED")

	buyer = buyer.unlock()
	for _, trade := range []string{"S", "W"} {
		buyer.instruct(trade+"-go-anew", "release", named(trade), "saved")
		if buyer.find(trade).Status.OnHoldBy != "" {
			t.Errorf("%s stays on hold", trade)
		}
	}
}

func TestAReplayedRevocationEndsNoLaterMandate(t *testing.T) {
	t.Parallel()
	c := createWith(t, localnet.Options{}, func(g *protocol.Genesis) { g.Venues = []protocol.VenueInfo{{Name: exchange, Limit: 10}} })
	c.start(0)
	g := plainMarket(c).gatewayWith(ada, hung).forgetting(func(g gateway) {
		g.instruct("STOP", "revokeMandate", `"XAMS"`, "saved")
		g.instruct("GO", "mandate", `{"venue": "XAMS", "cash": "5.00", "face": "0.00"}`, "awaiting_approval SECOND_PERSON")
		g.approve("GO", "saved")
	})
	g.instruct("STOP", "revokeMandate", `"XAMS"`, locked)
	g = g.unlock()
	if all := call[gw.ListMandatesResponse](g, "{}").Mandates; !all[0].Live {
		t.Errorf("the mandates are %v", all)
	}
	g.instruct("STOP-anew", "revokeMandate", `"XAMS"`, "saved")
}

func TestARefusedSideIsNotSentInAReplay(t *testing.T) {
	t.Parallel()
	c := create(t, localnet.Options{})
	c.start(0)
	m := plainMarket(c)
	terms := strings.Replace(m.terms(ada, 1, "1.00"), bob, "Eve", 1)
	g := m.gatewayWith(ada, hung).forgetting(func(g gateway) {
		g.instruct("S", "side", terms, "refused UNKNOWN_MEMBER")
		check(t, c.Enact(t.Context(), c.sdk, protocol.Admit{Member: "Eve", Key: cast.Key("Eve")}))
		g.instruct("S", "side", terms, "refused UNKNOWN_MEMBER")
		g.instruct("S-anew", "side", terms, "saved UNMATCHED")
	})
	g.instruct("S", "side", terms, locked)
}

func TestARefusedTradeThatIsBookedAnewIsNotCancelled(t *testing.T) {
	t.Parallel()
	c := create(t, localnet.Options{})
	c.start(0)
	m := plainMarket(c)
	terms := strings.Replace(m.terms(ada, 1, "1.00", `"tradeId": "W"`, `"hold": true`), bob, "Eve", 1)
	g := m.gatewayWith(ada, hung)
	g.instruct("W", "trade", terms, "refused UNKNOWN_MEMBER")
	check(t, c.Enact(t.Context(), c.sdk, protocol.Admit{Member: "Eve", Key: cast.Key("Eve")}))
	g.instruct("W-anew", "trade", terms, "withheld HELD")
	g.instruct("GO", "release", named("W-anew"), "signed")
	g.instruct("W-anew", "trade", terms, "signed")
}
