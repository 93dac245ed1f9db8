//go:build long

package audit_test

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/hostilebook"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/protocol"
)

// freeze writes a world's export, what the audit says of it, and the hash of each state machine's last snapshot with all its records.
func freeze(t *testing.T, name string, w *story.World) {
	e := exportOf(t, w)
	e.undivided = true
	report := e.audit()
	if !report.Passed {
		t.Fatal(report)
	}
	dir := filepath.Join(os.Getenv("FREEZE_INTO"), "histories", name)
	must(t, os.CopyFS(dir, os.DirFS(e.dir)))
	snapshots := map[string]map[uint64]protocol.Key{}
	note := func(name auditlog.Name, snapshot []byte, records machine.Records) {
		all := records.(machine.Memory)
		for _, key := range slices.Sorted(maps.Keys(all)) {
			if key[0] != machine.SlotKeys { // Those stand for a store of blobs.
				snapshot = append(append(snapshot, key...), all[key]...)
			}
		}
		snapshots[name.File()] = map[uint64]protocol.Key{w.Height(name.Group): sha256.Sum256(snapshot)}
	}
	note(auditlog.Council, w.Council.Snapshot(), w.CouncilRecords)
	for i, shard := range w.Shards {
		note(auditlog.Shard(i), shard.Snapshot(), w.Records[shard])
	}
	for _, g := range protocol.Ledgers {
		note(auditlog.Ledger(g), w.Ledgers[g].Snapshot(), w.Records[w.Ledgers[g]])
	}
	for file, value := range map[string]any{"genesis.json": w.Net.Genesis, "report.json": report, "snapshots.json": snapshots} {
		text, err := json.MarshalIndent(value, "", " ")
		must(t, err)
		must(t, os.WriteFile(filepath.Join(dir, file), text, 0o600))
	}
}

// Every kind of row, refusal and amendment meets every other.
func TestFreezeMixed(t *testing.T) {
	for seed := range uint64(6) {
		h := newMixedHistory(t, seed, func(g *protocol.Genesis) {
			if seed%2 == 1 {
				g.BookTotal = 4
			}
		})
		h.kinds, h.repos, h.defaults = seed > 0, seed > 1, seed > 3
		h.deposit("ada", protocol.CashName, 20_000)
		h.deposit("bob", "GILT", 2000)
		for range 70 {
			h.randomBlock()
			h.randomProgress()
		}
		h.finish()
		freeze(t, fmt.Sprint("mixed-", seed), h.World)
	}
}

// venueMarket returns a world in which a venue may trade for everybody.
func venueMarket(t *testing.T, members, securities int) *story.World {
	w := story.New(t, cast.WithSize(members, securities), cast.WithVenues, func(g *protocol.Genesis) { g.CarryCycles = 1 })
	for _, m := range w.Net.Members {
		w.Give(w.NextMandate(m.Name, "XAMS", protocol.NoLimit, protocol.NoLimit))
	}
	return w
}

// trade saves random trades of so many parts, and funds each account with what the callback makes of its net debit.
func trade(t *testing.T, w *story.World, r *rand.Rand, trades int, shape uint8, funds func(owed uint64) uint64) {
	var rows []protocol.Obligation
	owed := map[protocol.Account]int64{}
	for range trades {
		buyer := r.IntN(len(w.Net.Members))
		seller := (buyer + 1 + r.IntN(len(w.Net.Members)-1)) % len(w.Net.Members)
		quantity := (16 + r.Uint64N(200)) << shape
		o := w.NewVenueTrade("XAMS", w.Net.Members[buyer].Name, w.Net.Members[seller].Name, w.Net.Securities[r.IntN(len(w.Net.Securities))], quantity, quantity*(90+r.Uint64N(20)))
		o.Shape = shape
		rows = append(rows, o)
		owed[w.Account(o.Buyer, protocol.CashName)] += int64(o.Cash)
		owed[w.Account(o.Seller, protocol.CashName)] -= int64(o.Cash)
		owed[w.Account(o.Seller, o.ISIN)] += int64(o.Quantity)
		owed[w.Account(o.Buyer, o.ISIN)] -= int64(o.Quantity)
	}
	for _, m := range w.Net.Members {
		for _, asset := range append([]string{protocol.CashName}, w.Net.Securities...) {
			if amount := funds(uint64(max(0, owed[w.Account(m.Name, asset)]))); amount > 0 {
				w.Deposit(m.Name, asset, amount)
			}
		}
	}
	for bundle := range slices.Chunk(rows, 1000) {
		for _, answer := range w.SubmitBundle(bundle...) {
			story.Want(t, "an answer", answer.Reason, protocol.OK)
		}
	}
}

// Small books with little money, for the deep search, then under the other rules, and then a book that spends its budget.
func TestFreezeDeep(t *testing.T) {
	w, r := venueMarket(t, 12, 4), rand.New(rand.NewPCG(1, 1))
	for _, change := range []protocol.Change{
		protocol.SetCarry{Cycles: 0}, protocol.SetEffort{Effort: protocol.EffortQuick},
		protocol.SetExclusion{Rule: protocol.ExcludeMember}, protocol.SetExclusion{Rule: protocol.ExcludeObligation},
	} {
		trade(t, w, r, 200, 0, func(owed uint64) uint64 { return owed / 4 })
		w.Enact(change)
		w.Run()
	}
	freeze(t, "deep", w)

	w = venueMarket(t, 4, 3)
	parties := hostilebook.Strangers(0, 1)
	for _, l := range hostilebook.EightCents.Holdings(parties) {
		w.Deposit(w.Net.MemberName(l.Account.Member()), w.Net.AssetName(l.Account.Asset()), uint64(l.Amount))
	}
	var rows []protocol.Obligation
	for _, row := range hostilebook.EightCents.Rows(parties, 2000) {
		rows = append(rows, w.NewVenueTrade("XAMS", w.Net.MemberName(row.Buyer), w.Net.MemberName(row.Seller), w.Net.AssetName(row.Security), uint64(row.Quantity), uint64(row.Cash)))
	}
	w.SubmitBundle(rows...)
	w.Settle()
	story.Want(t, "that the budget bound", w.Council.Cycle(1).Netting.Bound(), true)
	freeze(t, "budget", w)
}

// A book too large to go whole to the search, of which little is short.
func TestFreezePeeled(t *testing.T) {
	w, r := venueMarket(t, 30, 4), rand.New(rand.NewPCG(2, 2))
	trade(t, w, r, netting.DefaultLimits().Small/protocol.MaxParts+100, protocol.MaxParts, func(owed uint64) uint64 {
		if r.IntN(10) == 0 {
			return owed / 2
		}
		return owed + 1<<28
	})
	w.CheckBalances()
	w.Run()
	w.Settle()
	story.Want(t, "that some are carried", w.Council.Cycle(1).Carried > 0, true)
	freeze(t, "peeled", w)
}

// Such a book is drafted, staged, mended and repaired.
func TestFreezeDrafted(t *testing.T) {
	w, r := venueMarket(t, 30, 4), rand.New(rand.NewPCG(3, 3))
	mostly := func(owed uint64) uint64 {
		if r.IntN(10) == 0 {
			return owed / 2
		}
		return owed + 1<<28
	}
	trade(t, w, r, netting.DefaultLimits().Small/protocol.MaxParts+100, protocol.MaxParts, mostly)
	for range 2 {
		w.Draft()
		trade(t, w, r, 20, 0, func(uint64) uint64 { return 0 })
	}
	w.CheckBalances()
	w.Run()
	w.VoteForMend()
	trade(t, w, r, 20, 0, func(uint64) uint64 { return 0 })
	w.Settle()
	w.Settle()
	freeze(t, "drafted", w)
}

// After an outage cycles are late, and a venue's trades draw on their mandate's allowance until it is spent.
func TestFreezeOutage(t *testing.T) {
	w := withBacklog(t, 4, 2)
	w.Trade("dee", "bob", "GILT", 1, 10)
	w.Settle()
	var last protocol.Obligation
	for range 12 {
		last = w.VenueTrade(cast.Venues[0], "ada", "bob", "GILT", 1, 1)
	}
	settleCycles(w, 6)
	story.Want(t, "the last trade's reason", w.Status(last).Reason, protocol.OverMandate)
	freeze(t, "outage", w)
}

// A firm's client trades, and has its margin drawn and released in parts.
func TestFreezeAccounts(t *testing.T) {
	w := story.New(t)
	client := openAccounts(w, 2)[1]
	w.Deposit(client, protocol.CashName, 1000)
	w.Deposit("bob", "GILT", 100)
	w.Trade("ada", "bob", "GILT", 1, 10)
	w.Trade(client, "bob", "GILT", 1, 10)
	margin := w.Reserve(client, "eve", protocol.CashName, 60)
	w.Run()
	margin.Amount = 20
	for _, action := range []protocol.Action{protocol.DrawPart, protocol.ReleasePart} {
		w.End(action, margin)
		w.Settle()
	}
	w.Holds("eve", protocol.CashName, 20, 0)
	freeze(t, "accounts", w)
}

// A default ends one repo's close, and another's still waits at the end.
func TestFreezeDefault(t *testing.T) {
	w := newRepoWorld(t)
	ended, waiting := w.repo("GILT", w.closeOn(9)), w.loan("ada", "cyd", w.closeOn(30))
	w.Deposit("ada", protocol.CashName, 1000)
	w.Settle()
	w.enact(protocol.Suspend{Member: "bob"}, protocol.DeclareDefault{Member: "bob"})
	w.Settle()
	w.wantLegs(ended, "settled", "rejected DEFAULTED")
	w.wantLegs(waiting, "settled", "waiting")
	freeze(t, "default", w.World)
}

// Dated trades are open at the switch from version 1, then take turns, and go on doing so under each later version.
func TestFreezeSwitched(t *testing.T) {
	h := crowdedHistory{Rand: rand.New(rand.NewPCG(4, 4))}
	h.World = story.New(t, cast.WithVenues, func(g *protocol.Genesis) {
		g.Version, g.Shards, g.CycleMS, g.TradeDays, g.FailDays = protocol.FirstVersion, 2, 6*3_600_000, 1, 1
	})
	for _, member := range cast.Members[:3] {
		h.Give(h.NextMandate(member, cast.Venues[0], 30, protocol.NoLimit))
	}
	for range 30 {
		h.act()
	}
	for range 2 {
		h.Submit(h.Reshape(h.NewDatedTrade(protocol.Timing{LastDay: h.Today().AddDays(2)}, "dee", "eve", "OAT", 1<<16, 1<<16), 12))
	}
	h.Enact(protocol.SetVersion{Version: 2})
	h.Enact(protocol.SetTotal{Total: protocol.BookTotal, Count: 12})
	deferred := 0
	for range 60 {
		h.act()
		deferred = max(deferred, h.Council.Overview().Deferred)
	}
	for version := 3; version <= protocol.Version; version++ {
		h.Enact(protocol.SetVersion{Version: version})
		for range 40 {
			h.act()
		}
	}
	h.Settle()
	story.Want(t, "that some took turns", deferred > 0, true)
	freeze(t, "switched", h.World)
}

// A day's last cycle waits for funding after an outage, and sweeps the trades that have no turn in it.
func TestFreezeSwept(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.CycleMS, g.BookTotal = 6*3_600_000, 20 })
	timing := protocol.Timing{LastDay: cast.Today.AddDays(1)}
	for range 50 {
		w.DatedTrade(timing, "cyd", "dee", "GILT", 1, 1)
	}
	for w.Net.Day(w.Council.Closed()+2) <= timing.LastDay {
		w.Settle()
	}
	w.Deposit("dee", "GILT", 50)
	w.Deposit("cyd", protocol.CashName, 20)
	w.Away(w.Council.Closed() + 1)
	w.Settle()
	w.Deposit("cyd", protocol.CashName, 23)
	w.MakeUp()
	w.Run()
	story.Want(t, "the value that settled", w.Council.Cycle(w.Council.Closed()).Netting.Value.Settled, 43)
	freeze(t, "swept", w)
}

// Trades are vetoed, let in again, and held on arrival.
func TestFreezeProvisos(t *testing.T) {
	w := story.New(t)
	w.Deposit("ada", protocol.CashName, 100)
	w.Deposit("bob", "GILT", 100)
	var trades []protocol.Obligation
	for _, provisos := range [][]protocol.Proviso{{protocol.Veto}, {protocol.Veto, protocol.LetIn}, {protocol.HoldOnArrival}} {
		o := w.NewDatedTrade(protocol.Timing{MayHold: true}, "ada", "bob", "GILT", 1, 10)
		for version, proviso := range provisos {
			row := o.WithProviso(proviso, protocol.BuyerParty, fmt.Sprint("proviso ", version), uint64(version))
			story.Want(t, "the answer to a proviso", w.Submit(w.Obligation(row))[0].Reason, protocol.OK)
		}
		trades = append(trades, o)
	}
	story.Want(t, "that the first is refused", w.Submit(trades...)[0].Reason != protocol.OK, true)
	w.Settle()
	w.Settle()
	freeze(t, "provisos", w)
}
