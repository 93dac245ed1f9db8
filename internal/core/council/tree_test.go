package council

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"korvane.example/korvane/internal/core/council/allowance"
	"korvane.example/korvane/internal/core/council/exposure"
	"korvane.example/korvane/internal/core/council/link"
	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/council/queues"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/lots"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// dueOf returns cycle 1 of some shards, each of which has saved its obligations in one block.
func dueOf(contributions ...[]netting.Obligation) *due {
	t := &Tally{cycle: 1, venues: noVenues(), history: machine.Memory{}, limits: netting.DefaultLimits(), shards: make([]inflow, len(contributions))}
	for shard, terms := range contributions {
		t.Add(shard, intake.Chunk{Terms: terms, Runs: []intake.Run{{Height: uint64(shard), Count: len(terms)}}, Last: true})
	}
	return newDue(t, lastBars{}, lots.Moment{}, queues.News{}, allowance.Deal{})
}

// randomCycle returns cycle 1 of 600 members and 3,000 securities, with one obligation in so many left out.
func randomCycle(rows, shards, oneIn int) (*due, *netting.Fit) {
	dice, contributions, fit := rand.New(rand.NewPCG(1, 2)), make([][]netting.Obligation, shards), new(netting.Fit)
	for shard := range contributions {
		terms := make([]netting.Obligation, rows/shards)
		for i := range terms {
			buyer := dice.IntN(600)
			o := netting.Obligation{
				Buyer: protocol.Member(buyer), Seller: protocol.Member((buyer + 1 + dice.IntN(599)) % 600),
				Security: protocol.Asset(1 + dice.IntN(3000)), Quantity: 100, Cash: 10_000,
			}
			terms[i] = o
			if dice.IntN(oneIn) == 0 {
				fit.Excluded = append(fit.Excluded, netting.Shortfall{Index: shard*len(terms) + i, Account: protocol.AccountOf(o.Seller, o.Security), ShortfallAmount: 1})
			}
		}
		contributions[shard] = terms
	}
	return dueOf(contributions...), fit
}

func (d *due) outcomesOf(fit *netting.Fit) cycleOutcomes {
	d.history = machine.Memory{}
	failed := d.failures(fit.Excluded)
	return d.decideOutcomes(failed.shortfalls, failed.rootCauses(), carrying{cycles: 3})
}

// Copies of a small book, each among its own members and securities, have the root causes of that book. So many are divided among inquests.
func TestRootCausesDoNotDependOnHowTheSecuritiesAreDivided(t *testing.T) {
	const members, securities, copies = 12, 7, 2000
	dice, terms := rand.New(rand.NewPCG(5, 0)), make([]netting.Obligation, 150)
	var held []protocol.Leg
	for i := range terms {
		buyer := dice.IntN(members)
		terms[i] = netting.Obligation{
			Buyer: protocol.Member(buyer), Seller: protocol.Member((buyer + 1 + dice.IntN(members-1)) % members),
			Security: protocol.Asset(1 + dice.IntN(securities)), Quantity: 1 + dice.Int64N(9), Cash: 1 + dice.Int64N(9),
		}
	}
	for asset := range protocol.Asset(securities + 1) {
		for member := range protocol.Member(members) {
			held = append(held, protocol.Leg{Account: protocol.AccountOf(member, asset), Amount: 1 + dice.Int64N(4)})
		}
	}
	d := dueOf(terms)
	small := d.failures(d.book.Fit(netting.Request{Funds: netting.Funds(link.FundsOf(held))}).Excluded)
	var large failures
	for n := range copies {
		for i, o := range small.terms {
			o.Buyer += protocol.Member(n * members)
			o.Seller += protocol.Member(n * members)
			o.Security += protocol.Asset(n * securities)
			large.terms = append(large.terms, o)
			large.shortfalls = append(large.shortfalls, small.shortfalls[i])
		}
	}
	want := slices.Repeat(small.rootCauses(), copies)
	if len(want) < 2*longStretch || !slices.Contains(want, true) || !slices.Contains(want, false) || !slices.Equal(large.rootCauses(), want) {
		t.Errorf("the %d copied failures are too few, too alike, or have other causes", len(want))
	}
}

func TestManyKnockOnsRestOnOneBalanceForEachAccount(t *testing.T) {
	d, fit := randomCycle(5*longStretch, 1, 1)
	failed := d.failures(fit.Excluded)
	roots, want := make([]bool, len(fit.Excluded)), map[protocol.Account]int64{}
	for i, short := range fit.Excluded {
		roots[i] = i%4 == 0
		if !roots[i] {
			want[short.Account] = 99
		}
	}
	got := new(settlement).excuses(new(cycleRules), failed, roots)
	for i, account := range slices.Sorted(maps.Keys(want)) {
		if len(got) != len(want) || got[i] != (protocol.Leg{Account: account, Amount: want[account]}) {
			t.Fatalf("it lists %d balances of %d, or number %d is wrong", len(got), len(want), i)
		}
	}
}

func TestPathsCrossTheRecordsOfALargeOutcomeTree(t *testing.T) {
	d, fit := randomCycle(600*protocol.PagePositions, 2, 300)
	d.outcomesOf(fit)
	records := d.history
	var tree outcome.Tree
	for i := range d.strands {
		d.rulings(records, &d.strands[i], fit.Excluded, carrying{cycles: 3}, func(r *ruling) { tree.Add(&r.Outcome) })
	}
	leaves := tree.Finish(1)
	whole := outcome.TreeOver(leaves)
	if len(leaves) <= outcome.SubtreeLeaves || len(leaves) >= 600 || whole.Head() != d.hashOutcomes(fit.Excluded, carrying{cycles: 3}) {
		t.Fatalf("the tree has %d leaves, or is not the proposal's", len(leaves))
	}
	for page := range 600 {
		ref := intake.Ref{Cycle: 1, Shard: uint16(page % 2), Index: uint32(page/2*protocol.PagePositions + page%7)}
		p, ok := outcome.ProveIn(records, ref, 1)
		if !ok || p.Page.First.Compare(ref) > 0 || p.Page.Next.Compare(ref) <= 0 {
			t.Fatalf("%+v gets the page %+v", ref, p)
		}
		index := int(p.InOutcomes.Index)
		if protocol.Leaf(p.Page.Append(nil)) != leaves[index].Hash || !slices.Equal(p.InOutcomes.Path, whole.Path(index)) {
			t.Fatalf("the page or the path of %+v is not that of the whole tree", ref)
		}
	}
}

// BenchmarkOutcomes times the hashing that lies between the cut-off and the lock, and the
// work that follows the certificate. One obligation in 16 is excluded.
func BenchmarkOutcomes(b *testing.B) {
	for _, size := range []struct{ rows, shards int }{{40_000, 1}, {30_000_000, 32}} {
		b.Run(fmt.Sprint(size.rows), func(b *testing.B) {
			d, fit := randomCycle(size.rows, size.shards, 16)
			b.Run("propose", func(b *testing.B) {
				for b.Loop() {
					d.hashOutcomes(fit.Excluded, carrying{cycles: 3})
				}
			})
			b.Run("conclude", func(b *testing.B) {
				for b.Loop() {
					d.outcomesOf(fit)
				}
			})
		})
	}
}

// The reference takes the definition literally, with the funds in hand, and repeats until nothing changes.
func TestRootCausesAgreeWithTheirDefinition(t *testing.T) {
	var roots, knockOns, spread int
	for seed := range uint64(3000) {
		dice, held := rand.New(rand.NewPCG(seed, 0)), map[protocol.Account]int64{}
		terms := make([]netting.Obligation, 2+dice.IntN(12))
		for i := range terms {
			buyer := dice.IntN(5)
			o := netting.Obligation{
				Buyer: protocol.Member(buyer), Seller: protocol.Member((buyer + 1 + dice.IntN(4)) % 5),
				Security: protocol.Asset(1 + dice.IntN(2)), Quantity: 1 + dice.Int64N(9), Cash: 1 + dice.Int64N(9),
			}
			terms[i] = o
			held[protocol.AccountOf(o.Buyer, protocol.Cash)] = dice.Int64N(12)
			held[protocol.AccountOf(o.Seller, o.Security)] = dice.Int64N(12)
		}
		var balances link.Funds
		for _, a := range slices.Sorted(maps.Keys(held)) {
			balances.Move([]protocol.Leg{{Account: a, Amount: held[a]}})
		}
		d := dueOf(terms)
		fit := d.book.Fit(netting.Request{Rule: netting.ByObligation, Funds: netting.Funds(balances)})

		root := map[protocol.Account]bool{}
		for round := range 10 {
			balance := maps.Clone(held)
			for _, o := range terms {
				balance[protocol.AccountOf(o.Buyer, protocol.Cash)] -= o.Cash
				balance[protocol.AccountOf(o.Seller, protocol.Cash)] += o.Cash
				balance[protocol.AccountOf(o.Seller, o.Security)] -= o.Quantity
				balance[protocol.AccountOf(o.Buyer, o.Security)] += o.Quantity
			}
			for _, short := range fit.Excluded {
				if o := terms[short.Index]; root[short.Account] && short.Account.Asset() == protocol.Cash {
					balance[protocol.AccountOf(o.Buyer, o.Security)] -= o.Quantity
				} else if root[short.Account] {
					balance[protocol.AccountOf(o.Seller, protocol.Cash)] -= o.Cash
				}
			}
			for account, amount := range balance {
				if amount < 0 && !root[account] {
					root[account] = true
					spread += min(round, 1)
				}
			}
		}
		for i, got := range d.failures(fit.Excluded).rootCauses() {
			if got != root[fit.Excluded[i].Account] {
				t.Fatalf("seed %d: it is %v that %+v is a root cause", seed, got, fit.Excluded[i])
			}
			if got {
				roots++
			} else {
				knockOns++
			}
		}
	}
	if min(roots, knockOns, spread) < 100 {
		t.Errorf("the books had only %d root causes, %d of them by forfeit, and %d knock-ons", roots, spread, knockOns)
	}
}

func noVenues() venueTally { return venueTally{exposures: Exposures{counts: new(exposure.Counts)}} }
