//go:build long

package watch

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

// A lending is what a lender's own feed shows of its loans, whatever its gateways believe.
type lending struct {
	market
	from client.Cursor
	open map[string]uint64
	// opened has the cycle of each open that has settled. Peak is the most that was lent, had every open come before every close.
	opened []uint64
	repaid int
	peak   uint64
}

func (l *lending) lent() (cash uint64) {
	for _, one := range l.open {
		cash += one
	}
	return cash
}

// read goes on to the last committed cycle, and returns that.
func (l *lending) read() uint64 {
	last, err := l.sdk.LastCommitted(l.t.Context())
	check(l.t, err)
	if last < l.from.Cycle {
		return last
	}
	var closed []string
	for page, err := range l.as(cyd).Outcomes(l.t.Context(), l.from, last) {
		check(l.t, err)
		for _, o := range page.Outcomes {
			if o.State == client.Settled && o.Leg() == protocol.OpenLeg {
				l.open[o.TradeID] = o.Cash
				l.opened = append(l.opened, o.Cycle)
			} else if o.State == client.Settled {
				closed = append(closed, o.TradeID)
			}
		}
		if l.peak = max(l.peak, l.lent()); page.Next.Cycle > l.from.Cycle {
			for _, id := range closed {
				delete(l.open, id)
			}
			l.repaid += len(closed)
			closed = nil
		}
		l.from = page.Next
	}
	return last
}

func (l *lending) until(what string, done func() bool) {
	l.t.Helper()
	await(l.t, what, func() bool {
		l.read()
		return done()
	})
}

func (g gateway) line() *gw.CreditLine {
	c := call[gw.GetCreditResponse](g, "{}")
	return append(c.Lending.GetLines(), c.Borrowing.GetLines()...)[0]
}

// Ada has 100.00, and buys for 1,000.00. Cyd lends, from gateways on two hosts.
func TestAMemberThatIsShortBorrowsUntilItHasTheCash(t *testing.T) {
	t.Parallel()
	c := createWith(t, localnet.Options{}, func(g *protocol.Genesis) {
		g.CycleMS, g.CarryCycles = 2000, 1000
		g.Members = append(g.Members, protocol.MemberInfo{Name: cyd})
	})
	c.start(0)
	m := plainMarket(c)
	m.addCallers(cyd)
	m.admin(cyd, "sums", "--cash", "unlimited", "--face", "unlimited")
	c.mint(protocol.ReserveLedger, ada, protocol.CashName, 100_00)
	c.mint(protocol.ReserveLedger, cyd, protocol.CashName, 10_000_00)
	c.mint(protocol.TitleNet, bob, bond, 1000)
	check(t, os.WriteFile(filepath.Join(c.dir, "bonds.csv"), []byte("Eligible bonds\r\n\r\nISIN;Price;Haircut\r\n"+bond+";100,00;5%\r\n"), 0o600))
	check(t, os.WriteFile(filepath.Join(c.dir, "bad.csv"), []byte("isin,price,haircut\n"+bond+",100,0.05\n"), 0o600))
	if out, code := c.run(harness.Korvane(t), "", "gateway", "lend", ada, "--limit", "9.00", "--collateral", "bad.csv", "--dir", cyd); code == 0 || !strings.Contains(out, "BAD_FILE") {
		t.Fatalf("a haircut that may be a fraction gives %d: %s", code, out)
	}
	m.has(m.admin(cyd, "lend"), "There is no limit")

	first, borrower := m.gatewayWith(cyd, hung), m.gatewayWith(ada, hung)
	m.tool(harness.Korvane(t), "backup", "--gateway", cyd, cyd+"-second")
	elsewhere := m
	elsewhere.desk = "-second"
	second := elsewhere.gatewayWith(cyd, hung)
	terms := []string{"--limit", "2000.00", "--collateral", "bonds.csv", "--rate", "50"}
	m.has(m.admin(cyd, append([]string{"lend", ada}, terms...)...), "Ada: limit 2000.00, lent 0.00", "left 2000.00")
	m.admin(ada, append([]string{"borrow", cyd, "--lead", "1400ms"}, terms...)...)
	feed := &lending{market: m, from: client.Cursor{Cycle: 1}, open: map[string]uint64{}}

	// The purchase is its own collateral, so it settles with the first loan.
	purchase := c.buyOn(ada, "BUY", protocol.Terms{ISIN: bond, Quantity: 1000, Cash: 1000_00})
	feed.until("a loan", func() bool { return feed.opened != nil })
	var statuses []client.Status
	await(t, "the purchase to settle", func() bool {
		var err error
		statuses, err = c.as(ada).Status(t.Context(), purchase)
		return err == nil && statuses[0].Final()
	})
	if s := statuses[0]; s.State != client.Settled || s.Cycle != feed.opened[0] {
		t.Fatalf("the purchase is %+v, and the loan opened in cycle %d", s, feed.opened[0])
	}

	// It rolls, also after one of the lender's gateways and the borrower's are killed.
	feed.until("a roll", func() bool { return feed.repaid > 0 && feed.lent() >= 900_00 })
	first.kill()
	borrower.kill()
	borrower = m.gatewayWith(ada, hung)
	killed := feed.read()
	feed.until("a roll by those that are left", func() bool { return feed.opened[len(feed.opened)-1] > killed+1 })

	// With no lender, nothing more is lent, and the close is carried against its collateral.
	second.kill()
	await(t, "the borrower to see that", func() bool {
		line := borrower.line()
		return line.Overdue != "0.00" && strings.HasPrefix(line.Note, "NOT_MATCHED")
	})

	// The lender's own limit binds, whatever the borrower believes, and at a host that has missed the last loans. So do its daily sums.
	m.admin(cyd, "lend", ada, "--limit", "1000.00")
	lowered := feed.read()
	lender := m.gatewayWith(cyd, hung)
	await(t, "a side over the limit", func() bool { return strings.HasPrefix(lender.line().Note, "OVER_LIMIT") })
	m.admin(cyd, "sums", "--cash", "1.00", "--face", "unlimited")
	m.admin(cyd, "lend", ada, "--limit", "2000.00")
	var awaited []*gw.Record
	await(t, "a side to await approval", func() bool {
		awaited = call[gw.ListOpenResponse](lender, `{"outcome": "awaiting_approval"}`).Records
		return awaited != nil
	})
	await(t, "it to be cancelled after its cut-off", func() bool { return lender.find(awaited[0].Instruction.Reference).Record.Result.Outcome == "cancelled" })
	feed.read()
	if last := feed.opened[len(feed.opened)-1]; last > lowered+1 {
		t.Errorf("a loan opened in cycle %d, though the lender has had no room since %d", last, lowered)
	}
	owed := amount(c, feed.lent())
	for _, g := range []gateway{lender, borrower} {
		await(t, g.firm+" to show "+owed+" as lent and overdue", func() bool {
			line := g.line()
			return line.Limit == "2000.00" && line.Lent == owed && line.Overdue == owed
		})
	}
	t.Run("ThePages", func(t *testing.T) {
		for other, g := range map[string]gateway{ada: lender, cyd: borrower} {
			m.admin(g.firm, "caller", "olive", "--may", "read", "--person")
			logIn(t, g, "olive").shows("#credit", other, "2,000.00", owed, "Left", "at 50% a year")
		}
	})

	// A deposit ends it all.
	c.mintAs("more", protocol.ReserveLedger, ada, protocol.CashName, 1000_00)
	feed.until("the repayment", func() bool { return feed.lent() == 0 })
	await(t, "both gateways to have the whole limit left", func() bool { return lender.line().Left == "2000.00" && borrower.line().Left == "2000.00" })
	if feed.peak > 2000_00 {
		t.Errorf("%d was lent at once", feed.peak)
	}
	await(t, "the cash to be back", func() bool { return lender.cash() == 10_000_00 && borrower.cash() == 100_00 })
}

func amount(c *cluster, cents uint64) string {
	return strings.TrimSuffix(c.Network().Currency.Format(cents), " EUR")
}
