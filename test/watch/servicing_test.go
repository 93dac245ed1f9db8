//go:build long

package watch

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

var holderCount = flag.Int("holders", 1100, "how many more holders TestCouponsAndRedemptions has; with -v it says how long each command took")

// says runs a command, and wants an exit code and some phrases.
func (m market) says(line string, code int, phrases ...string) string {
	m.t.Helper()
	began := time.Now()
	out, got := m.korvane("", append(strings.Fields(line), "--timeout", hung.String())...)
	m.t.Logf("%v: %s", time.Since(began).Round(time.Millisecond), line)
	if got != code {
		m.t.Fatalf("%s exits with %d, and not %d: %s", line, got, code, out[max(0, len(out)-2000):])
	}
	m.has(out, phrases...)
	return out
}

// listHolders writes a list's file, once it has a row.
func (m market) listHolders(file, row string) {
	m.t.Helper()
	var list string
	await(m.t, row, func() bool {
		list = m.says("holders --csv --isin "+bond, 0)
		return strings.Contains(list, "\n"+row)
	})
	check(m.t, os.WriteFile(filepath.Join(m.dir, file), []byte(list), 0o600))
}

// Ada is the paying agent of a bond whose unit has a face value of 1.00. Bob has a gateway, and Cyd uses commands. Many more hold 100 units each, and never answer.
func TestCouponsAndRedemptions(t *testing.T) {
	t.Parallel()
	var issue []protocol.Posting
	c := createWith(t, localnet.Options{}, func(g *protocol.Genesis) {
		g.CycleMS, g.CarryCycles = 1000, 1000
		for i := range *holderCount {
			issue = append(issue, protocol.Posting{Member: fmt.Sprint("H", i), Asset: bond, Amount: 100})
			g.Members = append(g.Members, protocol.MemberInfo{Name: issue[i].Member})
		}
		g.Members = append(g.Members, protocol.MemberInfo{Name: cyd})
	})
	c.start(0)
	m := plainMarket(c)
	key, err := c.IssuerKey(protocol.TitleNet)
	check(t, err)
	issuer := c.sdk.As("", key)
	for postings := range slices.Chunk(issue, protocol.MaxPostings) {
		o := protocol.Transaction{Ledger: protocol.TitleNet, Kind: protocol.Mint, ID: postings[0].Member, Postings: postings}
		check(t, issuer.SignTransaction(&o))
		_, err := issuer.SubmitTransactions(t.Context(), protocol.TitleNet, o)
		check(t, err)
	}
	c.mint(protocol.TitleNet, bob, bond, 1000)
	c.mint(protocol.TitleNet, cyd, bond, 500)
	m.says("reserve --member Cyd --beneficiary Bob --amount 200 --id margin --asset "+bond, 0)
	m.listHolders("record.csv", "Cyd,500,200,")

	cashKey, err := c.IssuerKey(protocol.ReserveLedger)
	check(t, err)
	for want, asker := range map[protocol.Reason]*client.Handle{protocol.NotAParty: c.as(bob), protocol.BadPass: c.sdk.As("", cashKey)} {
		_, err := asker.Holders(t.Context(), bond, 1)
		if refused, ok := errors.AsType[*client.RefusedError](err); !ok || refused.Reason != want {
			t.Errorf("%q is told %v, and not %s", asker.Name(), err, want)
		}
	}
	m.says("holders --isin CASH", 3, "BAD_ISIN")
	m.says("holders --isin XS0000000017", 3, "UNKNOWN_SECURITY")
	m.says("holders --day 29990101 --isin "+bond, 3, "NOT_READY")

	m.payACoupon()
	m.redeem()
}

func (m market) payACoupon() {
	const coupon = "coupon --member Ada --date 20270115 --percent 3 --period 1/2 "
	holders, total := *holderCount+2, uint64(*holderCount+15)*150
	m.says(coupon+"record.csv", 3, "SHORTFALL", fmt.Sprint("Deposit ", total))
	m.mint(protocol.ReserveLedger, ada, protocol.CashName, 3*total)
	m.says(coupon+"--dry-run record.csv", 0, fmt.Sprintf("due: %s, for %d of", m.Network().Currency.Format(total), holders))
	m.says("transfer --member Bob --to H0 --amount 400 --asset "+bond, 0)
	m.listHolders("later.csv", "H0,500,0,")

	first := exec.CommandContext(m.t.Context(), harness.Korvane(m.t), strings.Fields(coupon+"record.csv --timeout "+hung.String())...)
	first.Dir = m.dir
	check(m.t, first.Start())
	await(m.t, "the first payments", func() bool { return m.cashOf(bob) > 0 })
	_ = first.Process.Kill() // It may have finished.
	_ = first.Wait()
	m.says(coupon+"later.csv", 3, "COUPON_DIFFERS")
	m.says(coupon+"record.csv", 0, "paid before: ")
	m.says(coupon+"record.csv", 0, fmt.Sprintf("paid before: %s, for %d of", m.Network().Currency.Format(total), holders))
	for member, want := range map[string]uint64{ada: 2 * total, bob: 1500, cyd: 750, "H0": 150} {
		if got := m.cashOf(member); got != want {
			m.t.Errorf("%s has %d, and not %d", member, got, want)
		}
	}
	m.says(strings.Replace(coupon, "0115", "0715", 1)+"later.csv", 0, "H0, with 500 of which 0 are pledged, gets 750: paid\n")
}

func (m market) cashOf(member string) uint64 {
	h := m.as(member)
	check(m.t, h.CatchUp(m.t.Context()))
	held, err := h.LedgerPositions(m.t.Context(), protocol.ReserveLedger, client.Query{})
	check(m.t, err)
	return held.Of(protocol.CashName).Available + held.Of(protocol.CashName).Locked
}

func (m market) redeem() {
	const redeem, accept = "redeem --member Ada ", "accept-redemption --member Cyd --isin " + bond + " --agent "
	comesTo := func(list string, phrases ...string) {
		m.t.Helper()
		await(m.t, phrases[0], func() bool { return strings.Contains(m.says(redeem+list, 0), phrases[0]) })
		m.says(redeem+list, 0, phrases...)
	}
	m.says(redeem+"record.csv", 3, "SHORTFALL")
	m.says(accept+"Ada", 3, "NO_OFFER")
	m.mintAs("principal", protocol.ReserveLedger, ada, protocol.CashName, uint64(*holderCount+15)*100_00)
	m.says(redeem+"record.csv", 0, "Cyd, with 500 of which 200 are pledged, gets 30000: offered")
	m.says(redeem+"--percent 99 record.csv", 3, "SIDE_CHANGED")
	m.says(accept+"Bob", 3, "NO_OFFER")
	m.says(accept+"Ada --percent 100.01", 3, "LOW_PRICE")

	// Bob has parted with 400 since that list. The later one replaces his offer, and lets Cyd's stand.
	holder, request := m.gatewayWith(bob, hung), `{"reference": %q, "agent": "Ada", "isin": "`+bond+`"}`
	refuses := func(reference, reason string) {
		m.t.Helper()
		if _, err := try[gw.AcceptRedemptionResponse](holder, fmt.Sprintf(request, reference)); err == nil || !strings.Contains(err.Error(), reason) {
			m.t.Fatalf("got %v, want %s", err, reason)
		}
	}
	refuses("RED", "SHORTFALL")
	m.says(redeem+"later.csv", 0, "Bob, with 600 of which 0 are pledged, gets 60000: offered")
	m.says(redeem+"record.csv", 3, "OLD_LIST")
	bobHad, cydHad := m.cashOf(bob), m.cashOf(cyd)
	m.admin(bob, "sums", "--cash", "0", "--face", "0")
	holder.is(call[gw.AcceptRedemptionResponse](holder, request, "RED").Result, "awaiting_approval OVER_DAILY_SUM")
	holder.approve("RED", "saved")
	holder.is(call[gw.AcceptRedemptionResponse](holder, request, "RED").Result, "saved")
	refuses("AGAIN", "NO_OFFER")
	holder.instruct("PAY", "transfer", payment(ada, "1.00"), "awaiting_approval OVER_DAILY_SUM")
	refuses("PAY", "REFERENCE_REUSED")
	m.says(accept+"Ada", 0, "Ada redeems 300 of")
	m.says(accept+"Ada", 3, "NO_OFFER")
	comesTo("later.csv", "redeemed: 900.00 EUR, for 2 of", "H1, with 100 of which 0 are pledged, gets 10000: offered")

	m.listHolders("pledged.csv", "Cyd,200,200,")
	m.says(redeem+"pledged.csv", 0, "gets 0: pledged")
	m.says("release --member Bob --holder Cyd margin", 0)
	m.listHolders("free.csv", "Cyd,200,0,")
	m.says(redeem+"free.csv", 0)
	m.says(accept+"Ada", 0, "Ada redeems 200 of")
	m.listHolders("end.csv", "Ada,1100,0,")
	m.says("holders --isin "+bond, 0, "H1 holds 100,")
	if bobGot, cydGot := m.cashOf(bob)-bobHad, m.cashOf(cyd)-cydHad; bobGot != 600_00 || cydGot != 500_00 {
		m.t.Errorf("Bob has got %d, and Cyd %d", bobGot, cydGot)
	}
}
