package unwind

import (
	"cmp"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"
)

func untie(deliveries []Delivery, held []int64) *Knot {
	deliveries = slices.Clone(deliveries)
	slices.SortStableFunc(deliveries, func(a, b Delivery) int { return cmp.Compare(a.From, b.From) })
	return Untie(deliveries, held, func() {})
}

// auction returns rings through a few dealers and many small accounts. One link in so many is missing, and whole is the cash of the rings that lack none.
func auction(dice *rand.Rand, rings, accounts, missing int, lot func() int64) (deliveries []Delivery, whole int64) {
	other := func(than uint32) uint32 {
		for {
			if a := uint32(dice.IntN(1 + dice.IntN(1+dice.IntN(accounts)))); a != than {
				return a
			}
		}
	}
	for range rings {
		first, quantity, cash, closed := other(uint32(accounts)), lot(), int64(0), true
		for from, left := first, 2+dice.IntN(8); left > 0; left-- {
			to := other(from)
			if left == 1 {
				to = first
			}
			if dice.IntN(missing) == 0 {
				closed = false
			} else if to != from {
				deliveries = append(deliveries, Delivery{From: from, To: to, Quantity: quantity, Cash: quantity % 1e6, Position: uint32(len(deliveries))})
				cash += quantity % 1e6
			}
			from = to
		}
		if closed {
			whole += cash
		}
	}
	return deliveries, whole
}

// settled checks that a choice leaves no account short, and returns its cash.
func settled(t *testing.T, k *Knot, given []Delivery, held []int64) (cash int64) {
	t.Helper()
	levels, seen := slices.Clone(held), map[uint32]bool{}
	for _, d := range k.Deliveries {
		if !d.Out {
			levels[d.From] -= d.Quantity
			levels[d.To] += d.Quantity
			cash += d.Cash
		}
		d.Out = false
		seen[d.Position] = d == given[d.Position]
	}
	if len(seen) != len(given) || slices.ContainsFunc(given, func(d Delivery) bool { return !seen[d.Position] }) {
		t.Fatal("the deliveries are not those that were given")
	}
	if slices.Min(levels) < 0 {
		t.Fatalf("an account is short: %v", levels)
	}
	return cash
}

func TestEveryChoiceFitsInLinearSteps(t *testing.T) {
	for seed := range uint64(3000) {
		dice := rand.New(rand.NewPCG(seed, 0))
		accounts, lots, scale := 2+dice.IntN(60), 1+dice.Int64N(1+dice.Int64N(300)), []int64{1, 100, 1<<38 + 1}[dice.IntN(3)]
		lot := func() int64 { return scale * (1 + dice.Int64N(1+dice.Int64N(lots))) }
		deliveries, _ := auction(dice, 1+dice.IntN(1+dice.IntN(300)), accounts, 1+dice.IntN(12), lot)
		held := make([]int64, accounts)
		for range dice.IntN(2) * dice.IntN(accounts) {
			held[dice.IntN(accounts)] += lot()
		}
		k := untie(deliveries, held)
		settled(t, k, deliveries, held)
		if k.Steps > 100*int64(len(deliveries)+accounts) {
			t.Errorf("seed %d: %d deliveries took %d steps", seed, len(deliveries), k.Steps)
		}
	}
}

func TestAnAuctionSettlesFarMoreThanItsWholeRingsOnAnyCores(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 0))
	deliveries, whole := auction(dice, 10_000, 300, 10, func() int64 { return 100 * (1 + dice.Int64N(1+dice.Int64N(200))) })
	held := make([]int64, 300)
	k := untie(deliveries, held)
	var all int64
	for _, d := range deliveries {
		all += d.Cash
	}
	if cash := settled(t, k, deliveries, held); all-cash > (all-whole)/8 {
		t.Errorf("of %d, whole rings have %d, and only %d settles", all, whole, cash)
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	if alone := untie(deliveries, held); !reflect.DeepEqual(alone, k) {
		t.Error("one core chooses differently")
	}
}

// The first seller's lack has to reach some buyer by way of a reseller, so it costs twice itself.
func TestAShortIssueLosesLittleMoreThanItMust(t *testing.T) {
	const resellers, buyers = 40, 20
	dice := rand.New(rand.NewPCG(1, 0))
	var deliveries []Delivery
	var sold, all int64
	for range 3000 {
		from, quantity := uint32(0), 100+dice.Int64N(5000)
		sold += quantity
		for _, to := range append(dice.Perm(resellers)[:8], resellers+dice.IntN(buyers)) {
			deliveries = append(deliveries, Delivery{From: from, To: uint32(1 + to), Quantity: quantity, Cash: quantity, Position: uint32(len(deliveries))})
			from = uint32(1 + to)
			all += quantity
		}
	}
	held := make([]int64, 1+resellers+buyers)
	held[0] = sold - sold/10
	if lost := all - settled(t, untie(deliveries, held), deliveries, held); lost > sold/10*21/10 {
		t.Errorf("a lack of %d loses %d", sold/10, lost)
	}
}

func TestTrimmingMakesNobodyShort(t *testing.T) {
	mended := 0
	for seed := range uint64(200) {
		dice := rand.New(rand.NewPCG(seed, 0))
		accounts := 3 + dice.IntN(30)
		deliveries, _ := auction(dice, 1+dice.IntN(200), accounts, 10, func() int64 { return 1 + dice.Int64N(4) })
		for i := range deliveries {
			deliveries[i].Cash = deliveries[i].Quantity * (95 + dice.Int64N(10))
			deliveries[i].Out = dice.IntN(8) == 0
		}
		levels, short := make([]Level, accounts), []uint32(nil)
		for account := range uint32(accounts) {
			levels[account] = Level{Securities: dice.Int64N(6) * dice.Int64N(2), Cash: dice.Int64N(20)*dice.Int64N(2)*dice.Int64N(100) - 5*dice.Int64N(2)}
			if levels[account].Cash < 0 {
				short = append(short, account)
			}
		}
		chosen, _ := Trim(slices.Clone(deliveries), slices.Clone(levels), short)
		for _, d := range chosen {
			if d.Out == deliveries[d.Position].Out {
				continue
			}
			if !d.Out {
				d.Quantity, d.Cash = -d.Quantity, -d.Cash
			}
			levels[d.From].Securities += d.Quantity
			levels[d.From].Cash -= d.Cash
			levels[d.To].Securities -= d.Quantity
			levels[d.To].Cash += d.Cash
		}
		for account, level := range levels {
			wasShort := slices.Contains(short, uint32(account))
			if level.Securities < 0 || level.Cash < 0 && !wasShort {
				t.Fatalf("seed %d: account %d is left with %+v", seed, account, level)
			}
			if wasShort && level.Cash >= 0 {
				mended++
			}
		}
	}
	if mended < 400 {
		t.Errorf("only %d accounts are mended", mended)
	}
}
