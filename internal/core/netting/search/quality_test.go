package search

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"korvane.example/korvane/protocol"
)

// best tries every choice. Keeping is tried first, from the oldest on, so the
// first choice found with the most value is also the one that age prefers.
func (m market) best() map[int]bool {
	var best map[int]bool
	var least *big.Int
	for choice := range 1 << len(m.due) {
		out, lost := map[int]bool{}, new(big.Int)
		for i, o := range m.due {
			if choice>>(len(m.due)-1-i)&1 == 1 {
				out[i] = true
				lost.Add(lost, big.NewInt(o.Cash))
			}
		}
		if (best == nil || lost.Cmp(least) < 0) && len(m.balances(out).short()) == 0 {
			best, least = out, lost
		}
	}
	return best
}

// The best choice stands, unless fairness requires an exchange in it. Its loss is the bound in any case.
func TestSmallBooksGetTheBestChoice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := markets(10).Draw(t, "market")
		fit, want := m.fit(ByObligation), m.best()
		if got := excluded(fit); m.unfairness(want) == "" && !reflect.DeepEqual(got, want) {
			t.Fatalf("left out %v, want %v", got, want)
		}
		m.wantFair(t)
		if fit.LeastLost != m.valueOf(want) {
			t.Fatalf("the least loss is %v, want %v", fit.LeastLost, m.valueOf(want))
		}
	})
}

func TestTheOlderOfTwinsIsKept(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := markets(30).Draw(t, "market")
		if len(m.due) > 0 {
			m.due = rapid.SliceOfN(rapid.SampledFrom(m.due), 100, 500).Draw(t, "repeats")
		}
		out, twinOut := excluded(m.fit(ByObligation)), map[Obligation]bool{}
		for i, o := range m.due {
			if twinOut[o] && !out[i] {
				t.Fatalf("obligation %d is kept, though an older twin is not", i)
			}
			twinOut[o] = out[i]
		}
	})
}

// TestKnotsInALargeBook repeats three hand-sized puzzles among separate members,
// until there are far too many to solve by trying every choice.
func TestKnotsInALargeBook(t *testing.T) {
	m := market{funds: map[protocol.Account]int64{}}
	want := map[int]bool{}
	for k := range protocol.Member(200) {
		a, b, c, d := 4*k, 4*k+1, 4*k+2, 4*k+3
		first := len(m.due)
		switch k % 3 {
		case 0: // Two payments of 50 beat one of 60.
			m.funds[protocol.AccountOf(a, protocol.Cash)], m.funds[protocol.AccountOf(b, 1)] = 100, 3
			m.due = append(m.due, Obligation{a, b, 1, 1, 60}, Obligation{a, b, 1, 1, 50}, Obligation{a, b, 1, 1, 50})
		case 1: // A ring without funds survives a better sale that has no bonds behind it.
			m.funds[protocol.AccountOf(d, protocol.Cash)] = 1000
			m.due = append(m.due, Obligation{d, a, 1, 5, 1000}, Obligation{b, a, 1, 5, 50}, Obligation{c, b, 1, 5, 50}, Obligation{a, c, 1, 5, 50})
		case 2: // The older of two equal purchases is kept.
			m.funds[protocol.AccountOf(a, protocol.Cash)] = 70
			m.funds[protocol.AccountOf(b, 1)], m.funds[protocol.AccountOf(c, 2)] = 9, 9
			m.due = append(m.due, Obligation{a, c, 2, 9, 50}, Obligation{a, b, 1, 3, 50})
			first++
		}
		want[first] = true
	}
	fit := m.fit(ByObligation)
	m.check(t, ByObligation, fit)
	if got := excluded(fit); !reflect.DeepEqual(got, want) {
		t.Errorf("left out %v, want %v", got, want)
	}
}

func TestALongRingSurvivesABadSaleBesideIt(t *testing.T) {
	const members = 1000
	m := market{
		due:   []Obligation{{members, 0, 1, 5, 5000}},
		funds: map[protocol.Account]int64{protocol.AccountOf(members, protocol.Cash): 5000},
	}
	for k := range protocol.Member(members) {
		m.due = append(m.due, Obligation{(k + 1) % members, k, 1, 5, 50})
	}
	if got := m.fit(ByObligation).Excluded; len(got) != 1 || got[0].Index != 0 {
		t.Errorf("%d are left out, want only the bad sale", len(got))
	}
}

// TestBriefSizedCycles holds full cycles to every promise, and to a least share
// of value. The journal has the upper bounds for these same markets.
func TestBriefSizedCycles(t *testing.T) {
	least := map[string]float64{
		"funded": 100, "fails": 96.85, "fails-lean": 96.65, "fails-bare": 96.5,
		"cascade": 99.82, "dealer-cash": 75.3, "dealer-bonds": 92.25, "ninety": 79.85,
	}
	for _, shape := range shapes {
		t.Run(shape.name, func(t *testing.T) {
			t.Parallel()
			m := generate(evenTier, shape.short, 1)
			fit := m.fit(ByObligation)
			m.check(t, ByObligation, fit)
			if kept := m.percentKept(fit); kept < least[shape.name] {
				t.Errorf("kept %.2f%% of the value, want at least %.2f%%", kept, least[shape.name])
			}
			quick := m
			quick.effort = Quick
			fit = quick.fit(ByObligation)
			quick.check(t, ByObligation, fit)
			if kept, want := m.percentKept(fit), least[shape.name]; kept < want {
				t.Errorf("the quick search kept %.2f%% of the value, want at least %.2f%%", kept, want)
			}
			if shape.name != "cascade" { // The obvious version is slow over 70 waves.
				m.check(t, ByMember, m.fit(ByMember))
			}
		})
	}
}

func TestALargeBookKeepsItsPromises(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	m := fails(r, tier{2000, 10_000, largeBook + 1, 1.3, true}.trades(r), 0)
	m.check(t, ByObligation, m.fit(ByObligation))
}

// Authorities have different hosts, and get a cycle's obligations in different chunks.
func TestCoresAndChunksMakeNoDifference(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, size := range []int{3 * leastShare, largeBook + 1} {
		r := rand.New(rand.NewPCG(2, 0))
		m := fails(r, tier{2000, 10_000, size, 1.3, true}.trades(r), 0)
		m.funds[protocol.AccountOf(3, protocol.Cash)] = 0
		var first Fit
		for _, cores := range []int{1, 2, 7, 32} {
			runtime.GOMAXPROCS(cores)
			chunks := slices.Collect(slices.Chunk(m.due, 1+r.IntN(size/cores)))
			fit := Open(append(chunks, nil)...).fitFunds(ByObligation, func(a protocol.Account) int64 { return m.funds[a] })
			if cores == 1 {
				first = fit
				m.check(t, ByObligation, fit)
			} else if !reflect.DeepEqual(fit, first) {
				t.Errorf("%d obligations get another answer on %d cores", size, cores)
			}
		}
	}
}

// TestAbsurdTradesHurtNobodyElse adds trades that can never settle to a market
// in which every account has just what it needs.
func TestAbsurdTradesHurtNobodyElse(t *testing.T) {
	const most = math.MaxInt64
	sound := generate(evenTier, shapes[0].short, 1)
	for name, absurd := range map[string][]Obligation{
		"two against one": {{0, 1, 1, 1, most}, {0, 1, 1, 1, most}, {1, 0, 1, 1, most}},
		"mixed":           {{0, 1, 1, 1, most}, {0, 300, 1, 1, 1 << 50}, {2, 0, 1, most, 1}, {5, 1, 2, 1 << 40, 1 << 54}},
		"many":            slices.Repeat([]Obligation{{4, 598, 1, 1 << 33, 1 << 47}}, 40),
	} {
		m := market{due: append(absurd, sound.due...), funds: sound.funds}
		fit := m.fit(ByObligation)
		m.check(t, ByObligation, fit)
		if last := fit.Excluded[len(fit.Excluded)-1]; last.Index >= len(absurd) {
			t.Errorf("%s: a sound obligation is left out: %+v", name, last)
		}
	}
}

// TestChoicesArePinned fails if the same book gets another answer: on another host, from another
// goroutine, or from changed code. Authorities that run versions which differ here would approve
// different digests.
func TestChoicesArePinned(t *testing.T) {
	r := rand.NewPCG(1, 2)
	draw := func(n uint64) uint64 { return r.Uint64() % (1 + r.Uint64()%n) }
	due := make([]Obligation, 5000)
	for i := range due {
		buyer, quantity := draw(40), int64(1+draw(20))
		seller := (buyer + 1 + draw(39)) % 40
		due[i] = Obligation{protocol.Member(buyer), protocol.Member(seller), protocol.Asset(1 + draw(30)), quantity, quantity * int64(98+draw(4))}
	}
	m, book := fund(due, 90, 0), Open(due)
	funds := func(a protocol.Account) int64 { return m.funds[a] }
	scarce := scarceCash(10)(nil, due) // for the deep search
	if scarce.fit(ByObligation).Steps == scarce.quickly().fit(ByObligation).Steps {
		t.Fatal("the book that is short of cash is not searched deeply")
	}
	choice := func(f Fit) any {
		if f.Panic != "" {
			t.Error(f.Panic)
		}
		return struct{ legs, excluded, wanting, steps, spenders, lost, leastLost any }{f.Legs, f.Excluded, f.Wanting, f.Steps, f.Spenders, f.Lost, f.LeastLost}
	}
	var group sync.WaitGroup
	for range 4 {
		group.Go(func() {
			const want = "37afb6093e87f68d"
			digest := sha256.Sum256(fmt.Append(nil, choice(book.fitFunds(ByObligation, funds)), choice(book.fitFunds(ByMember, funds)), choice(scarce.fit(ByObligation))))
			if got := fmt.Sprintf("%x", digest[:8]); got != want {
				t.Errorf("the choices hash to %s, want %s", got, want)
			}
		})
	}
	group.Wait()
}

func TestBrokenCallsPanic(t *testing.T) {
	good := Obligation{Buyer: 0, Seller: 1, Security: 1, Quantity: 1, Cash: 1}
	for name, call := range map[string]func(){
		"no amount":      func() { Open([]Obligation{{0, 1, 1, 0, 0}}) },
		"negative units": func() { Open([]Obligation{{0, 1, 1, -1, 1}}) },
		"negative cash":  func() { Open([]Obligation{{0, 1, 1, 1, -1}}) },
		"one party":      func() { Open([]Obligation{{1, 1, 1, 1, 1}}) },
		"cash as bonds":  func() { Open([]Obligation{{0, 1, protocol.Cash, 1, 1}}) },
		"negative funds": func() { Open([]Obligation{good}).fitFunds(ByMember, func(protocol.Account) int64 { return -1 }) },
		"unknown rule":   func() { Open(nil).fitFunds(ByMember+1, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if recover() == nil {
					t.Error("no panic")
				}
			}()
			call()
		})
	}
}
