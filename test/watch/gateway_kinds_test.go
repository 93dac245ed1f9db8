//go:build long

package watch

import (
	"encoding/base64"
	"fmt"
	"testing"

	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
)

func TestFreeDeliveriesAndPaymentsGoThroughGateways(t *testing.T) {
	t.Parallel()
	c := create(t, localnet.Options{})
	c.start(0)
	m := plainMarket(c)
	m.listParties()
	c.mint(protocol.TitleNet, bob, bond, 3)
	c.mint(protocol.ReserveLedger, ada, protocol.CashName, 12_50)
	buyer, seller := m.gatewayWith(ada, hung, "--iso-tolerance", "t2s"), m.gatewayWith(bob, hung)
	due := fmt.Sprintf(`"settlementDate": %q`, m.today)

	seller.instruct("ZERO", "side", m.terms(ada, 1, "0.00"), "refused BAD_AMOUNT")
	seller.instruct("PRICED", "side", m.terms(ada, 1, "1.00", `"kind": "free"`), "refused BAD_AMOUNT")
	seller.instruct("GIFT", "side", m.terms(ada, 1, "1.00", `"kind": "gift"`), "refused BAD_KIND")
	seller.instruct("MISSPELT", "side", m.terms(ada, 1, "", `"kind": "FREE"`), "refused BAD_KIND")

	buyer.answers("POST", "iso20022", m.sese023("IN", "APMT", "FREE", "248750.10", "0", "250000", "1"), 200, "CMIS", "<Pmt>FREE<")
	seller.instruct("OUT", "side", m.terms(ada, 1, "", `"kind": "free"`, due), "saved")
	buyer.answers("POST", "iso20022", m.sese023("PAY", "TRAD", "CLAI", "248750.10", "12.50", "250000", "0"), 200, "CMIS", "PFOD")
	seller.instruct("CLAIM", "side", m.terms(ada, 0, "12.50", `"kind": "payment"`, due), "saved")
	whole := []string{`"kind": "free"`, `"tradeId": "WHOLE"`, `"shape": 2`}
	signature := seller.instruct("WHOLE", "trade", m.terms(ada, 2, "", whole...), "signed").Signature
	buyer.instruct("WHOLE", "trade", m.terms(ada, 2, "0.00", append(whole, fmt.Sprintf(`"counterpartySignature": %q`, base64.StdEncoding.EncodeToString(signature)))...), "saved")

	for reference, kind := range map[string]string{"OUT": "free", "CLAIM": "payment"} {
		if trade := seller.comesTo(reference, "settled").Trade; trade.Kind != kind {
			t.Errorf("%s settled as %v", reference, trade)
		}
	}
	await(t, "both parts to settle free", func() bool {
		parts := seller.find("WHOLE").Status.GetParts()
		return len(parts) == 2 && parts[0].State == "settled" && parts[1].State == "settled" && parts[0].Trade.Kind == "free" && parts[1].Trade.Kind == "free"
	})
	seller.instruct("OUT", "side", m.terms(ada, 1, "", `"kind": "free"`, due), "saved")
	buyer.comesTo("IN", "settled")
	buyer.comesTo("PAY", "settled")
	buyer.answers("GET", "iso20022?reference=IN", "", 200, "sese.025", "<Pmt>FREE<", "<AcctOwnrTxId>IN<")
	buyer.answers("GET", "iso20022?reference=PAY", "", 200, "sese.025", "PFOD", ">12.50<", "DBIT")
	await(t, "the payment to show", func() bool { return seller.cash() == 12_50 })

	// Each counts towards the sum that it has, and an approver is told what leaves for nothing.
	m.admin(bob, "sums", "--cash", "unlimited", "--face", "0")
	m.admin(ada, "sums", "--cash", "0", "--face", "unlimited")
	seller.instruct("MORE", "side", m.terms(ada, 5, "", `"kind": "free"`), "awaiting_approval OVER_DAILY_SUM")
	buyer.instruct("MORE", "side", m.terms(ada, 0, "7.00", `"kind": "payment"`), "awaiting_approval OVER_DAILY_SUM")
	t.Run("ThePage", func(t *testing.T) {
		for _, firm := range []string{ada, bob} {
			m.admin(firm, "caller", "olive", "--may", "read,approve", "--person")
		}
		logIn(t, seller, "olive").shows("#approvals", "Deliver 5 of "+bond+" to "+ada+" free of payment")
		logIn(t, buyer, "olive").shows("#approvals", "Pay 7.00 EUR to "+bob+" with no delivery")
	})
}
