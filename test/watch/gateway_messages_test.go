//go:build long

package watch

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/localnet"
)

func TestAMessageIsTakenOnlyOnItsOwnTerms(t *testing.T) {
	t.Parallel()
	c := create(t, localnet.Options{})
	c.start(0)
	m := plainMarket(c)
	m.listParties()
	message := func(id string) string {
		return m.sese023(id, "248750.10", "0.99", "250000", "1", "</Pmt>", "</Pmt><CmonId>"+id+"</CmonId>")
	}
	dearer := func(id string) string {
		return m.terms(ada, 1, "2.99", fmt.Sprintf(`"tradeId": %q, "settlementDate": %q`, id, m.today))
	}
	seller := m.gatewayWith(bob, hung)

	buyer := m.gatewayWith(ada, hung, "--iso-tolerance", "t2s")
	buyer.answers("POST", "iso20022", message("LAX"), 200, "CMIS")
	buyer.answers("POST", "iso20022?tolerance=0.00", message("ASKED"), 200, "CMIS")
	seller.instruct("ASKED", "side", dearer("ASKED"), "saved UNMATCHED")
	buyer.kill()

	// Without a default there is none, and a repeat is still the first message.
	buyer = m.gatewayWith(ada, hung)
	buyer.answers("POST", "iso20022", message("LAX"), 200, "CMIS")
	seller.instruct("LAX", "side", dearer("LAX"), "saved")
	buyer.answers("POST", "iso20022", message("EXACT"), 200, "CMIS")
	seller.instruct("EXACT", "side", dearer("EXACT"), "saved UNMATCHED")

	for _, days := range []int{c.Network().TradeDays + 1, 400} {
		old := strings.ReplaceAll(message(fmt.Sprint("OLD-", days)), m.today, time.Now().UTC().AddDate(0, 0, -days).Format(time.DateOnly))
		for range 2 {
			buyer.answers("POST", "iso20022", old, 422, "Rjctd", "DTRD", "STALE_TRADE_DATE")
		}
	}
	// Here the side is signed before the message comes, as when its date runs out between two tries.
	stale := time.Now().UTC().AddDate(0, 0, -c.Network().TradeDays-1).Format(time.DateOnly)
	side := m.terms(ada, 1, "0.99", fmt.Sprintf(`"tradeId": "LATE", "settlementDate": %q, "tolerance": "0.00"`, m.today))
	buyer.instruct("LATE", "side", strings.ReplaceAll(side, m.today, stale), "provisional STALE_TRADE_DATE")
	buyer.answers("POST", "iso20022", strings.ReplaceAll(message("LATE"), m.today, stale), 422, "Rjctd", "DTRD")
	buyer.answers("GET", "iso20022?reference=LATE", "", 200, "Rjctd", "DTRD")
}
