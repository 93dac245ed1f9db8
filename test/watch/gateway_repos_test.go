//go:build long

package watch

import (
	"encoding/base64"
	"fmt"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
)

func TestReposGoThroughGateways(t *testing.T) {
	t.Parallel()
	c := create(t, localnet.Options{})
	c.start(0)
	m := plainMarket(c)
	m.listParties()
	c.mint(protocol.TitleNet, bob, bond, 3)
	c.mint(protocol.ReserveLedger, ada, protocol.CashName, 30_00)
	c.mint(protocol.ReserveLedger, bob, protocol.CashName, 1)
	lender, borrower := m.gatewayWith(ada, hung), m.gatewayWith(bob, hung)
	later := time.Now().UTC().AddDate(0, 0, 7).Format(time.DateOnly)
	term := func(more ...string) []string {
		return append(more, fmt.Sprintf(`"closeDate": %q`, later), `"closeCash": "20.05"`)
	}

	borrower.instruct("UNDATED", "side", m.terms(ada, 2, "20.00", `"closeCash": "20.05"`), "refused BAD_FIELD")
	borrower.instruct("UNPRICED", "side", m.terms(ada, 2, "20.00", term()[0]), "refused BAD_FIELD")
	borrower.instruct("PAST", "side", m.terms(ada, 2, "20.00", `"closeDate": "2001-01-01"`, term()[1]), "refused BAD_CLOSE_TIME")
	borrower.instruct("SHAPED", "side", m.terms(ada, 2, "20.00", term(`"shape": 2`)...), "refused BAD_SHAPE")
	borrower.instruct("PARTS", "side", m.terms(ada, 0, "20.00", `"kind": "payment"`, `"shape": 2`), "refused BAD_SHAPE")

	// Once a term repo has opened, neither party can hold it or cancel it.
	signature := borrower.instruct("TERM", "trade", m.terms(ada, 2, "20.00", term(`"mayHold": true`)...), "signed").Signature
	lender.instruct("TERM", "trade", m.terms(ada, 2, "20.00", term(`"mayHold": true`, fmt.Sprintf(`"counterpartySignature": %q`, base64.StdEncoding.EncodeToString(signature)))...), "saved")
	legsAre := func(reference, open, closing string) {
		t.Helper()
		await(t, reference+" to be "+open+" and "+closing, func() bool {
			parts := lender.find(reference).Status.GetParts()
			return len(parts) == 2 && parts[0].State == open && parts[1].State == closing
		})
	}
	legsAre("TERM", "settled", "waiting")
	if closing := lender.find("TERM").Status.Parts[1]; closing.Leg != "close" || closing.Trade.Buyer != bob || closing.Trade.Cash != "20.05" || closing.Trade.SettlementDate != later {
		t.Errorf("the close is %v", closing)
	}
	lender.instruct("HOLD", "hold", `{"reference": "TERM"}`, "refused ALREADY_ENDED")
	borrower.instruct("CANCEL", "cancel", `{"reference": "TERM"}`, "refused ALREADY_ENDED")
	lender.answers("GET", "iso20022?reference=TERM&part=2", "", 200, "sese.024", "FUTU", "<Cd>RVPO<", "DELI", ">20.05<", "<AcctOwnrTxId>TERM<")

	// One within the day, of which the lender's side is a sese.023.
	soon := time.Now().UTC().Add(20 * time.Second).Format(time.RFC3339)
	supplement := `<SplmtryData><Envlp><Close xmlns="urn:korvane:statement:1"><Time>` + soon + `</Time><Cash Ccy="EUR">10.01</Cash></Close></Envlp></SplmtryData>`
	message := strings.Replace(m.sese023("DAY", "TRAD", "RVPO", "248750.10", "10.00", "250000", "1"), "</SctiesSttlmTxInstr>", supplement+"</SctiesSttlmTxInstr>", 1)
	lender.answers("POST", "iso20022", message, 200, "CMIS", "<Cd>RVPO<", ">10.01<")
	borrower.instruct("DAY", "side", m.terms(ada, 1, "10.00", fmt.Sprintf(`"settlementDate": %q, "closeAt": %q, "closeCash": "10.01"`, m.today, soon)), "saved")
	legsAre("DAY", "settled", "settled")
	lender.answers("GET", "iso20022?reference=DAY&part=2", "", 200, "sese.025", "<Cd>RVPO<", "DELI", "CRDT", ">10.01<", "<AcctOwnrTxId>DAY<")
	lender.answers("POST", "iso20022", message, 200, "ALREADY_ENDED")
	await(t, "the repayment to show", func() bool { return borrower.cash() == 20_00 })

	// The dearer leg counts towards the daily sum, and an approver is told of both.
	m.admin(bob, "sums", "--cash", "500.00", "--face", "unlimited")
	borrower.instruct("RUINOUS", "side", m.terms(ada, 1, "1.00", term()[0], `"closeCash": "900.00"`), "awaiting_approval OVER_DAILY_SUM")
	t.Run("ThePage", func(t *testing.T) {
		m.admin(bob, "caller", "olive", "--may", "read,approve", "--person")
		logIn(t, borrower, "olive").shows("#approvals", "as a REPO: get the bonds back and pay 900.00 EUR at "+later)
	})
}

func TestACloseIsGivenUpThroughAGatewayAndACommand(t *testing.T) {
	t.Parallel()
	c := create(t, localnet.Options{})
	c.start(0)
	m := plainMarket(c)
	m.listParties()
	c.mint(protocol.TitleNet, bob, bond, 2)
	c.mint(protocol.ReserveLedger, ada, protocol.CashName, 20_00)
	lender, borrower := m.gatewayWith(ada, hung), m.gatewayWith(bob, hung)
	later := time.Now().UTC().AddDate(0, 0, 7).Format(time.DateOnly)
	terms := m.terms(ada, 2, "20.00", `"tradeId": "R1"`, fmt.Sprintf(`"closeDate": %q`, later), `"closeCash": "20.05"`)
	borrower.instruct("R1", "side", terms, "saved UNMATCHED")
	lender.instruct("R1", "side", terms, "saved")
	await(t, "the repo to open", func() bool {
		parts := lender.find("R1").Status.GetParts()
		return len(parts) == 2 && parts[0].State == "settled"
	})

	repo := fmt.Sprintf(`{"tradeDate": %q, "buyer": %q, "seller": %q, "tradeId": "R1"}`, m.today, ada, bob)
	lender.instruct("UNCLEAR", "giveUpClose", named("R1"), "refused BAD_FIELD")
	lender.instruct("GIVE", "giveUpClose", repo, "awaiting_approval SECOND_PERSON")
	giveUp := []string{"request-cancel", "--give-up-close", "--timeout=2m", "--member", bob, "--buyer", ada, "--seller", bob, "--trade-id", "R1", "--trade-date", strings.ReplaceAll(m.today, "-", "")}
	borrower.instruct("GIVE", "giveUpClose", repo, "awaiting_approval SECOND_PERSON")
	borrower.approve("GIVE", "saved CANCELLATION_REQUESTED")
	c.prints(0, ": requested", giveUp...)
	lender.approve("GIVE", "saved CANCELLED")
	c.prints(0, "cancelled", giveUp...)
	borrower.instruct("GIVE", "giveUpClose", repo, "saved CANCELLED")
	await(t, "the close to end", func() bool { return borrower.find("R1").Status.Parts[1].Reason == "CANCELLED" })
	lender.answers("GET", "iso20022?reference=R1&part=2", "", 200, "sese.024", "CANI")
}
