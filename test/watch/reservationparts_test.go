//go:build long

package watch

import (
	"fmt"
	"testing"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
)

func TestMarginIsAdjustedByCommandsAndAGateway(t *testing.T) {
	t.Parallel()
	c := create(t, localnet.Options{})
	c.start(0)
	m := plainMarket(c)
	c.mint(protocol.ReserveLedger, ada, protocol.CashName, 100_00)
	m.says("reserve --member Ada --beneficiary Bob --asset CASH --amount 6000 --id margin", 0)

	const of = " --member Bob --holder Ada margin"
	m.says("draw --amount 2500"+of, 2, "--id")
	for range 2 {
		m.says("draw --amount 2500 --id call-1"+of, 0, "drew 2500 of CASH from Ada")
	}
	m.says("draw --amount 2400 --id call-1"+of, 3, "ID_REUSED")
	m.says("release --amount 3501 --id too-much"+of, 3, "MORE_THAN_HELD")
	m.says("release --amount 1000 --id back-1"+of, 0, "released 1000 of CASH to Ada")
	m.says("reservation --member Ada margin", 0, "2500 of CASH from Ada in favour of Bob: held", "made for 6000. Parts have drawn 2500 of that, and released 1000")
	m.says("reservation --member Ada --part call-1 margin", 0, `part "call-1", 2500 of CASH`, "commit certified by")
	m.says("reservation --part back-1"+of, 0, "abort certified by")
	m.says("reservation --part too-much"+of, 3, "UNKNOWN_RESERVATION")
	if r, err := c.as(hostile).ReservationPart(t.Context(), ada, "margin", "call-1"); err != nil || r.Request != (protocol.Request{}) {
		t.Errorf("a stranger is told %+v (%v)", r, err)
	}

	g := m.gatewayWith(bob, hung)
	terms := func(amount string, part bool) string {
		return fmt.Sprintf(`{"member": "Ada", "id": "margin", "asset": "CASH", "amount": %q, "part": %t}`, amount, part)
	}
	g.instruct("STALE", "draw", terms("60.00", false), "refused RESERVATION_DIFFERS")
	g.instruct("OVER", "draw", terms("25.01", true), "refused MORE_THAN_HELD")
	g.instruct("MARGIN", "margin", `{"beneficiary": "Ada", "asset": "CASH", "amount": "1.00", "part": true}`, "refused BAD_FIELD")
	for range 2 {
		g.instruct("CALL-2", "draw", terms("5.00", true), "saved")
	}
	m.admin(bob, "sums", "--cash", "0", "--face", "0")
	g.instruct("BACK-2", "releaseReservation", terms("2.00", true), "awaiting_approval OVER_DAILY_SUM")
	g.approve("BACK-2", "saved")
	g.instruct("NEVER", "draw", terms("1.00", true), "awaiting_approval OVER_DAILY_SUM")
	g.is(call[gw.DeclineResponse](g.by("chief"), "%s", named("NEVER")).Result, "declined")
	await(t, "18.00 to be left", func() bool { return call[gw.ListReservationsResponse](g, "{}").Margins[0].Amount == "18.00" })

	m.says("release --amount 200 --id BACK-2"+of, 0) // It is a repeat of the gateway's, after which every read shows that.
	for range 2 {
		m.says("draw --id rest"+of, 0, "drew 1800 of CASH")
	}
	m.says("reservation"+of, 0, "1800 of CASH from Ada in favour of Bob: drawn", "commit certified by")
	if adaHas, bobHas := m.cashOf(ada), m.cashOf(bob); adaHas != 52_00 || bobHas != 48_00 {
		t.Errorf("Ada has %d, and Bob %d", adaHas, bobHas)
	}
}
