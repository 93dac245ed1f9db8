package audit_test

import (
	"fmt"
	"slices"
	"testing"

	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// openAccounts admits so many accounts of ada's, and returns their names after her own.
func openAccounts(w *story.World, count int) []string {
	names, changes := []string{"ada"}, []protocol.Change{protocol.SetCarry{Cycles: 3}}
	for i := range count {
		name := fmt.Sprint("client ", i)
		names = append(names, name)
		changes = append(changes, protocol.Admit{Member: name, Key: cast.Key(name)}, protocol.SetOwner{Account: name, Owner: "ada"})
	}
	w.Enact(changes...)
	w.Run()
	return names
}

func TestAFirmAndItsClientAreFundedApartAndSuspendedTogether(t *testing.T) {
	w := story.New(t)
	client := openAccounts(w, 1)[1]
	w.Deposit(client, "CASH", 1000)
	w.Deposit("bob", "GILT", 100)
	submit := func(o protocol.Obligation) protocol.Reason { return w.Submit(o)[0].Reason }
	own, bought := w.NewTrade("ada", "bob", "GILT", 1, 10), w.NewTrade(client, "bob", "GILT", 1, 10)
	waiting := w.NewDatedTrade(protocol.Timing{SettlementDate: w.Today().AddDays(2)}, client, "bob", "GILT", 1, 10)
	failing := w.NewTrade(client, "bob", "GILT", 1, 5000)
	for _, o := range []protocol.Obligation{own, bought, waiting, failing} {
		story.Want(t, "the answer", submit(o), protocol.OK)
	}
	w.Settle()
	story.Want(t, "the firm's purchase", w.Status(own).State, outcome.Carried)
	story.Want(t, "its client's", w.Status(bought).State, outcome.Settled)

	w.Enact(protocol.Suspend{Member: "ada"})
	w.Run()
	story.Want(t, "the client's new trade", submit(w.NewTrade(client, "bob", "GILT", 1, 10)), protocol.MemberSuspended)
	story.Want(t, "its transfer", w.Place(w.NewTransaction(protocol.Transfer, client, "ada", "CASH", 1)), protocol.MemberSuspended)
	w.Enact(protocol.ReplaceKey{Member: client, Key: cast.Key("moved")}, protocol.SetOwner{Account: client, Owner: "cyd"})
	w.Run()
	w.Settle()
	for _, o := range []protocol.Obligation{own, waiting, failing} {
		story.Want(t, "what was open at the suspension", w.Status(o).Reason, protocol.MemberSuspended)
	}
	transfer := w.NewTransaction(protocol.Transfer, client, "cyd", "CASH", 90)
	story.Want(t, "the old key", w.Council.Network().CheckTransactions(protocol.ReserveLedger, []protocol.Transaction{transfer})[0], protocol.KeyReplaced)
	transfer.Signature = w.SignAs("moved", w.Net.TransactionDigest(&transfer))
	story.Want(t, "the new one", w.Place(transfer), protocol.OK)
	w.Holds(client, "CASH", 900, 0)
	mustPassAudit(t, w)
}

// Each case sends more than there is room for, in turn from each of a firm's names, and counts what gets in.
func TestSixteenAccountsHaveNoMoreRoomThanNone(t *testing.T) {
	saved := func(w *story.World, rows ...protocol.Obligation) (count int) {
		for _, a := range w.Submit(rows...) {
			if a.Reason == protocol.OK || a.Reason == protocol.Unmatched {
				count++
			}
		}
		return count
	}
	each := func(count int, names []string, row func(name string) protocol.Obligation) (rows []protocol.Obligation) {
		for i := range count {
			rows = append(rows, row(names[i%len(names)]))
		}
		return rows
	}
	others := cast.Members[1:]
	trades := func(dated bool) func(*story.World, []string) int {
		return func(w *story.World, names []string) (count int) {
			var timing protocol.Timing
			if dated {
				timing.SettlementDate = w.Today().AddDays(3)
			}
			for _, other := range others {
				count += saved(w, each(60, names, func(name string) protocol.Obligation { return w.NewDatedTrade(timing, name, other, "GILT", 1, 1) })...)
			}
			return count
		}
	}
	sides := func(w *story.World, names []string) int {
		return saved(w, each(200, names, func(name string) protocol.Obligation {
			o := w.NewTrade(name, "bob", "GILT", 1, 1)
			return w.Side(o, protocol.BuyerParty, o.TradeID, 0)
		})...)
	}
	for name, c := range map[string]struct {
		rules func(*protocol.Genesis)
		fill  func(*story.World, []string) int
	}{
		"obligation_limit": {rules: func(g *protocol.Genesis) { g.ObligationLimit = 70 }, fill: trades(false)},
		"obligation_total": {rules: func(g *protocol.Genesis) { g.ObligationTotal = 200 }, fill: trades(false)},
		"dated_limit":      {rules: func(g *protocol.Genesis) { g.DatedLimit = 70 }, fill: trades(true)},
		"dated_total":      {rules: func(g *protocol.Genesis) { g.DatedTotal = 200 }, fill: trades(true)},
		"side_total":       {rules: func(g *protocol.Genesis) { g.SideTotal = 800 }, fill: sides},
		"book_total": {rules: func(g *protocol.Genesis) { g.BookTotal = 1000 }, fill: func(w *story.World, names []string) (places int) {
			for _, name := range names {
				m, _ := w.Council.Network().Member(name)
				places += int(council.RoomOf(w.Council.Network()).Signed[m])
			}
			return places
		}},
		"transfers": {rules: func(*protocol.Genesis) {}, fill: func(w *story.World, names []string) (count int) {
			for i := range 100 {
				o := w.NewTransaction(protocol.Transfer, names[i%len(names)], "bob", "CASH", 1)
				for len(o.Postings) < 1000 {
					o.Postings = append(o.Postings, o.Postings[0])
				}
				o = w.Transaction(o)
				if !w.Ledgers[protocol.ReserveLedger].Postponed(&o) {
					w.Place(o)
					count++
				}
			}
			return count
		}},
	} {
		t.Run(name, func(t *testing.T) {
			var counts []int
			for _, accounts := range []int{0, protocol.MaxClientAccounts} {
				w := story.New(t, c.rules, func(g *protocol.Genesis) { g.Shards = 1 })
				counts = append(counts, c.fill(w, openAccounts(w, accounts)))
				w.Settle()
				mustPassAudit(t, w)
			}
			if t.Log(counts); counts[0] != counts[1] || counts[0] == 0 {
				t.Errorf("a firm alone has room for %d, and with its accounts for %d", counts[0], counts[1])
			}
		})
	}
}

func TestPlacesMoveWithTheirAccount(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) {
		g.Shards = 1
		g.DatedLimit = 3
	})
	client := openAccounts(w, 1)[1]
	book := func(buyer, seller string) protocol.Reason {
		o := w.NewDatedTrade(protocol.Timing{SettlementDate: w.Today().AddDays(3)}, buyer, seller, "GILT", 1, 1)
		return w.Submit(o)[0].Reason
	}
	story.Want(t, "the client's first", book(client, "bob"), protocol.OK)
	story.Want(t, "its second", book(client, "bob"), protocol.OK)
	story.Want(t, "one that would count twice", book(client, "ada"), protocol.ObligationLimit)
	story.Want(t, "the firm's first", book("ada", "dee"), protocol.OK)
	story.Want(t, "its second", book("ada", "dee"), protocol.ObligationLimit)
	w.Enact(protocol.ReplaceKey{Member: client, Key: cast.Key("moved")}, protocol.SetOwner{Account: client, Owner: "cyd"})
	story.Want(t, "the old firm's second", book("ada", "dee"), protocol.OK)
	story.Want(t, "the new firm's first", book("cyd", "eve"), protocol.OK)
	story.Want(t, "its second", book("cyd", "eve"), protocol.ObligationLimit)
	w.Settle()
	mustPassAudit(t, w)
}

// The audit deals the turns by its own books, so it passes only if the council has charged each account's to its firm.
func TestAccountsTakeTurnsInTheirFirmsPortion(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) {
		g.BookTotal = 40
		g.Shards = 1
	})
	names, timing := openAccounts(w, 4), protocol.Timing{LastDay: w.Today().AddDays(1)}
	for range 100 {
		w.DatedTrade(timing, "bob", "cyd", "GILT", 1, 1)
	}
	var own []protocol.Obligation
	for i := range 20 {
		own = append(own, w.DatedTrade(timing, names[1+i%2], names[3+i%2], "GILT", 1, 1))
	}
	w.Settle()
	for _, name := range append(names, "bob", "cyd") {
		w.Deposit(name, "CASH", 100)
		w.Deposit(name, "GILT", 100)
	}
	w.Settle()
	settled := slices.DeleteFunc(own, func(o protocol.Obligation) bool { return w.Status(o).State != outcome.Settled })
	story.Want(t, "the accounts' turns behind a flood, which are a fifth of half the book", len(settled), 4)
	mustPassAudit(t, w)
}
