package upgrade

import (
	"crypto/sha256"
	"fmt"
	"hash"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/internal/lab/sim/hostilebook"
	"korvane.example/korvane/protocol"
)

// An audit of version 1 repeats every search, one of a later version repeats a search that blames its budget, and a node repeats those
// in its log. So netting must choose for each released version exactly as that release did, down to the count of its steps.
// Each line of testdata/netting.txt has the digest that the release's own code gave. The books are drawn here, in
// whole numbers, so that no change to a generator can alter them.
func TestNettingChoosesAsEachReleaseDid(t *testing.T) {
	wantOldDigests(t, oldMarkets)
}

var oldMarkets = map[string]oldMarket{
	"tiny":            {members: 5, securities: 2, trades: 14, cash: 30, bonds: 60},
	"few-short":       {members: 40, securities: 30, trades: 2000, cash: 100, bonds: 100, emptied: 20},
	"all-short":       {members: 20, securities: 8, trades: 400, cash: 50, bonds: 50},
	"little-cash":     {members: 20, securities: 8, trades: 400, cash: 5, bonds: 100},
	"urgent":          {members: 12, securities: 4, trades: 300, cash: 60, bonds: 70, urgent: 6, struck: 25},
	"quick":           {members: 20, securities: 8, trades: 1500, cash: 70, bonds: 70, request: netting.Request{Effort: 1}},
	"by-member":       {members: 60, securities: 8, trades: 150, cash: 100, bonds: 100, emptied: 60, request: netting.Request{Rule: netting.ByMember}},
	"by-member-large": {members: 900, securities: 8, trades: 600, cash: 100, bonds: 100, emptied: 300, limits: shrunk(4000), request: netting.Request{Rule: netting.ByMember}},
	"unsearched":      {members: 20, securities: 8, trades: 1000, cash: 70, bonds: 70, urgent: 20, request: netting.Request{WithoutSearch: true}},
	"hostile":         {members: 8, securities: 4, trades: 100, cash: 80, bonds: 80, hostile: 2000},
	"peeled":          {members: 80, securities: 60, trades: 8000, cash: 100, bonds: 100, emptied: 30, urgent: 40, struck: 50, limits: shrunk(4000)},
	"crowded":         {members: 30, securities: 10, trades: 2000, cash: 50, bonds: 60, limits: shrunk(4000)},
	"over-contested":  {members: 30, securities: 10, trades: 6000, cash: 40, bonds: 60, urgent: 40, limits: shrunk(500)},
	"thrifty":         {members: 30, securities: 10, trades: 6000, cash: 40, bonds: 60, urgent: 40, limits: shrunk(500), thrifty: true},
	"drafted":         {members: 80, securities: 60, trades: 8000, cash: 100, bonds: 100, emptied: 30, urgent: 40, struck: 50, limits: shrunk(4000), drafts: 2},
	"drafted-contest": {members: 30, securities: 10, trades: 3000, cash: 60, bonds: 70, limits: shrunk(1000), drafts: 3},
}

// shrunk returns limits under which a few thousand obligations take the paths of millions.
func shrunk(contested int) netting.Limits {
	return netting.Limits{Small: 200, Crowded: contested * 2 / 3, Contested: contested, Waits: 1 << 14}
}

func wantOldDigests(t *testing.T, markets map[string]oldMarket) {
	text, err := os.ReadFile("testdata/netting.txt")
	must(t, err)
	for name, market := range markets {
		for version := 1; version <= 4; version++ {
			t.Run(fmt.Sprint(name, "/", version), func(t *testing.T) {
				t.Parallel()
				line := fmt.Sprintf("%s %d %s", name, version, market.play(version))
				if !slices.Contains(strings.Split(string(text), "\n"), line) {
					t.Errorf("the release did not give: %s", line)
				}
			})
		}
	}
}

// An oldMarket has the same number of new trades in each cycle, and carries what netting leaves out.
type oldMarket struct {
	members, securities, trades int
	// cash and bonds are the percentages of its net need that an account holds. One securities account in emptied holds nothing.
	cash, bonds int64
	emptied     int
	// One trade in urgent is marked, and one in struck is not tried.
	urgent, struck int
	// hostile is the size of a book, between strangers, that spends their part of netting's budget.
	hostile int
	drafts  int
	thrifty bool
	limits  netting.Limits
	request netting.Request
}

// play returns how many obligations three cycles leave out, and a digest of all that netting says of them.
func (m oldMarket) play(version int) string {
	if m.limits == (netting.Limits{}) {
		m.limits = netting.DefaultLimits()
	}
	dice, digest, excluded := rand.NewPCG(uint64(m.trades), uint64(m.members)), sha256.New(), 0
	draw := func(n int) int { return int(dice.Uint64() % uint64(n)) }
	var carried []netting.Obligation
	for range 3 {
		fresh := m.newTrades(draw)
		request := m.request
		request.Funds = m.funds(fresh, draw)
		request.Priced = version >= 2
		request.Bounded = version >= 3
		request.Fairer = version >= 3
		request.Thrifty = version >= 3 && m.thrifty
		request.Prompt = version >= 4
		request.Pressing = len(carried) / 3
		tally, size := netting.NewTally(m.limits, carried), len(carried)+len(fresh)
		for i := 0; version >= 2 && i < m.drafts; i++ {
			part := len(fresh) * 4 / 5
			tally.Add(fresh[:part])
			fresh = fresh[part:]
			writeFit(digest, tally.Draft(nil, request, m.members))
			request.FromDraft = true
		}
		tally.Add(fresh)
		struck, urgent := m.marks(size, draw)
		fit := tally.Open(struck).WithUrgent(urgent).Fit(request)
		fit.Reordered = fit.Reordered && version >= 2 // The first release has no such field.
		writeFit(digest, fit)
		excluded += len(fit.Excluded)
		carried = nil
		for _, short := range fit.Excluded {
			carried = append(carried, tally.Terms(short.Index))
		}
	}
	return fmt.Sprintf("%d %x", excluded, digest.Sum(nil)[:16])
}

func writeFit(digest hash.Hash, fit netting.Fit) {
	for _, short := range fit.Excluded {
		fmt.Fprintln(digest, short.Index, uint64(short.Account), short.ShortfallAmount)
	}
	for _, leg := range fit.Legs {
		fmt.Fprintln(digest, uint64(leg.Account), leg.Amount)
	}
	fmt.Fprintf(digest, "%d %d %d %d %t %t %t\n", fit.Wanting, fit.Spenders, fit.Steps, fit.LeastLost.Capped(), fit.Reordered, fit.Unsearched, fit.Mended)
}

// strangers are the parties to the hostile book.
func (m oldMarket) strangers() hostilebook.Cast {
	return hostilebook.Strangers(protocol.Member(m.members), protocol.Asset(m.securities+1))
}

// newTrades favours the members and securities with low numbers, and round lots.
func (m oldMarket) newTrades(draw func(int) int) (trades []netting.Obligation) {
	uneven := func(n int) int { return draw(1 + draw(1+draw(n))) }
	for len(trades) < m.trades {
		buyer, seller, security := uneven(m.members), draw(m.members), 1+uneven(m.securities)
		if draw(2) == 0 {
			buyer, seller = seller, buyer
		}
		if quantity := int64(100 * (1 + uneven(60))); buyer != seller {
			trades = append(trades, netting.Obligation{
				Buyer: protocol.Member(buyer), Seller: protocol.Member(seller), Security: protocol.Asset(security),
				Quantity: quantity, Cash: quantity * int64(9000+security*37+draw(100)),
			})
		}
	}
	if m.hostile > 0 {
		for _, row := range hostilebook.EightCents.Rows(m.strangers(), m.hostile) {
			trades = append(trades, netting.Obligation{Buyer: row.Buyer, Seller: row.Seller, Security: row.Security, Quantity: row.Quantity, Cash: row.Cash})
		}
	}
	return trades
}

func (m oldMarket) funds(trades []netting.Obligation, draw func(int) int) netting.Funds {
	held := map[protocol.Account]int64{}
	for _, o := range trades[:m.trades] {
		held[protocol.AccountOf(o.Buyer, protocol.Cash)] += o.Cash * m.cash
		held[protocol.AccountOf(o.Seller, protocol.Cash)] -= o.Cash * m.cash
		held[protocol.AccountOf(o.Seller, o.Security)] += o.Quantity * m.bonds
		held[protocol.AccountOf(o.Buyer, o.Security)] -= o.Quantity * m.bonds
	}
	for _, account := range slices.Sorted(maps.Keys(held)) {
		held[account] /= 100
		if account.Asset() != protocol.Cash && m.emptied > 0 && draw(m.emptied) == 0 {
			held[account] = 0
		}
	}
	if m.hostile > 0 {
		for _, leg := range hostilebook.EightCents.Holdings(m.strangers()) {
			held[leg.Account] = leg.Amount
		}
	}
	funds := make(netting.Funds, m.securities+10)
	for _, account := range slices.Sorted(maps.Keys(held)) {
		if held[account] > 0 {
			funds[account.Asset()] = append(funds[account.Asset()], protocol.Leg{Account: account, Amount: held[account]})
		}
	}
	return funds
}

func (m oldMarket) marks(size int, draw func(int) int) (struck []uint32, urgent []netting.Urgency) {
	for position := range uint32(size) {
		switch {
		case m.struck > 0 && draw(m.struck) == 0:
			struck = append(struck, position)
		case m.urgent > 0 && draw(m.urgent) == 0:
			urgent = append(urgent, netting.Urgency{Position: position, By: protocol.Party(1 + draw(3))})
		}
	}
	return struck, urgent
}
