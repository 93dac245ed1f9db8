//go:build long

package watch

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/internal/lab/localnet"
)

func TestTheCalendarGoesThroughGateways(t *testing.T) {
	t.Parallel()
	c := create(t, localnet.Options{})
	c.start(0)
	m := plainMarket(c)
	m.listParties()
	in := func(days int) time.Time { return time.Now().UTC().AddDate(0, 0, days) }
	date := func(days int) string { return in(days).Format(time.DateOnly) }
	adas, bobs := m.gatewayWith(ada, hung), m.gatewayWith(bob, hung)
	c.prints(2, "has passed", "motion", "propose", "--authority", "0", "holiday", date(-1))
	c.enact("weekend", in(3).Weekday().String(), "holiday", date(4))
	c.prints(0, "T+1 is "+in(5).Format("Mon 2006-01-02"), "calendar", date(2))
	file := fmt.Sprintf("reference,buyer,seller,isin,quantity,cash,settlement_date\nF1,Ada,Bob,%s,1,5,%s\nF2,Ada,Bob,%[1]s,1,5,%[3]s\n", bond, date(4), date(5))
	out, _ := c.korvane(file, "match", "--member", ada, "--trade-date", in(0).Format("20060102"))
	m.has(out, "NOT_A_SETTLEMENT_DAY", "unmatched")

	bobs.instruct("CLOSED", "side", m.terms(ada, 1, "10.00", fmt.Sprintf(`"settlementDate": %q`, date(3))), "provisional NOT_A_SETTLEMENT_DAY")
	await(t, "the gateway to have the calendar", func() bool {
		info := call[gw.GetInfoResponse](adas, "{}")
		return fmt.Sprint(info.Weekend, info.Holidays) == fmt.Sprintf("[%s] [%s]", in(3).Weekday(), date(4))
	})
	until := func(reference string, days int) string {
		last := "</SttlmDt><LateDlvryDt><Dt>" + date(days) + "</Dt></LateDlvryDt>"
		return strings.Replace(m.sese023(reference, "248750.10", "10.00", "250000", "1"), "</SttlmDt>", last, 1)
	}
	adas.answers("POST", "iso20022", until("HOLIDAY", 4), 422, "DDAT", "NOT_A_SETTLEMENT_DAY", "the next open day is "+date(5))
	adas.answers("POST", "iso20022", until("DISTANT", 40), 422, "DDAT", "BAD_LAST_DAY")
	adas.answers("POST", "iso20022", until("OPEN", 12), 200, "CMIS", "<LateDlvryDt>", date(12))
	bobs.instruct("OPEN", "side", m.terms(ada, 1, "10.00", fmt.Sprintf(`"settlementDate": %q, "lastDay": %q`, m.today, date(12))), "saved")
	if trade := adas.comesTo("OPEN", "carried").Trade; trade.LastDay != date(12) {
		t.Errorf("the trade is %v", trade)
	}
	adas.answers("GET", "iso20022?reference=OPEN", "", 200, "sese.024", "<LateDlvryDt>", date(12))
	t.Run("ThePage", func(t *testing.T) {
		m.admin(ada, "caller", "olive", "--may", "read", "--person")
		logIn(t, adas, "olive").shows("#funding", fmt.Sprintf("A new trade cannot name %s, %s.", in(3).Weekday(), date(4)))
	})
}

// prints runs a command, which must end with a code and say something.
func (c *cluster) prints(code int, phrase string, args ...string) string {
	c.t.Helper()
	out, got := c.korvane("", args...)
	if got != code || !strings.Contains(out, phrase) {
		c.t.Fatalf("korvane %q ends with %d, and not with %d and %q:\n%s", args, got, code, phrase, out)
	}
	return out
}

// enact has five operators pass a motion by the command line.
func (c *cluster) enact(changes ...string) {
	c.t.Helper()
	digest := regexp.MustCompile(`[0-9a-f]{64}`).FindString(c.prints(0, "", append([]string{"motion", "propose", "--timeout=2m", "--authority=0"}, changes...)...))
	for _, flags := range []string{"--authority=1", "--authority=2", "--authority=3", "--authority=4 --wait"} {
		c.prints(0, "", append([]string{"motion", "approve", "--timeout=2m", digest}, strings.Fields(flags)...)...)
	}
}
