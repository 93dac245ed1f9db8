package audit

import (
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/internal/lab/sim/hostilebook"
	"korvane.example/korvane/protocol"
)

var books = flag.Uint64("books", 2000, "how many random books each test of choices tries")

// randomBook returns one with few members and few different amounts, so that obligations compete. It may count as a large one.
func randomBook(r *rand.Rand, size int) (netting.Book, netting.Request) {
	return randomBookOf(r, size, func(*netting.Obligation) {})
}

// withZeros returns an edit that makes some obligations free deliveries, and some payments alone.
func withZeros(seed uint64) func(*netting.Obligation) {
	r := rand.New(rand.NewPCG(seed, 4))
	oneIn := 2 + r.IntN(12)
	return func(o *netting.Obligation) {
		switch r.IntN(oneIn) {
		case 0:
			o.Cash = 0
		case 1:
			o.Quantity = 0
		}
	}
}

func randomBookOf(r *rand.Rand, size int, edit func(*netting.Obligation)) (netting.Book, netting.Request) {
	members, securities, most := 2+r.IntN(6), 1+r.IntN(3), []int64{3, 10, 1000, math.MaxInt64 / 2}[r.IntN(4)]
	obligations := make([]netting.Obligation, 1+r.IntN(size))
	var struck []uint32
	var urgent []netting.Urgency
	marks := r.IntN(2) == 0
	for i := range obligations {
		buyer := r.IntN(members)
		obligations[i] = netting.Obligation{
			Buyer: protocol.Member(buyer), Seller: protocol.Member((buyer + 1 + r.IntN(members-1)) % members),
			Security: protocol.Asset(1 + r.IntN(securities)), Quantity: 1 + r.Int64N(most), Cash: 1 + r.Int64N(most),
		}
		edit(&obligations[i])
		if r.IntN(10) == 0 {
			struck = append(struck, uint32(i))
		} else if marks && r.IntN(4) == 0 {
			urgent = append(urgent, netting.Urgency{Position: uint32(i), By: protocol.Party(1 + r.IntN(3))})
		}
	}
	request := netting.Request{Effort: netting.Effort(r.IntN(2)), Funds: make(netting.Funds, 1+securities)}
	for asset := range request.Funds {
		for member := range members {
			if amount := r.Int64N(min(most, math.MaxInt64/32) * int64(1+r.IntN(3))); r.IntN(4) > 0 {
				request.Funds[asset] = append(request.Funds[asset], protocol.Leg{Account: protocol.AccountOf(protocol.Member(member), protocol.Asset(asset)), Amount: amount})
			}
		}
	}
	limits := netting.DefaultLimits()
	if r.IntN(2) == 0 {
		limits.Small = 0
		limits.Crowded = r.IntN(size)
		limits.Contested = r.IntN(size)
	}
	carried := r.IntN(len(obligations) + 1)
	tally := netting.NewTally(limits, obligations[:carried])
	tally.Add(obligations[carried:])
	return tally.Open(struck).WithUrgent(urgent), request
}

// mustPass takes netting's own fit through the history and the audit.
func mustPass(t *testing.T, name any, book netting.Book, request netting.Request) {
	t.Helper()
	fit := book.Fit(request)
	if fit.Panic != "" || fit.Mended {
		t.Fatalf("book %v: netting worked around a bug: %s", name, fit.Panic)
	}
	forms := [][]byte{council.AppendChoice(nil, &fit)}
	if request.Rule == netting.ByObligation {
		forms = append(forms, council.AppendBriefChoice(nil, &fit))
	}
	for _, form := range forms {
		recorded, err := wire.Parse(form, council.ReadChoice)
		if err == nil {
			err = newChoice(book, request, &recorded).check()
		}
		if err != nil || !slices.Equal(recorded.Legs, fit.Legs) || recorded.Lost != fit.Lost || !slices.Equal(recorded.Excluded, fit.Excluded) {
			t.Fatalf("book %v: %v\nnetting: %+v\naudit: %+v", name, err, fit, recorded)
		}
	}
}

func TestWhateverNettingChoosesKeepsTheRules(t *testing.T) {
	t.Parallel()
	for seed := range *books {
		r := rand.New(rand.NewPCG(seed, 1))
		book, request := randomBook(r, []int{6, 30, 30, 200}[seed%4])
		request.WithoutSearch = r.IntN(8) == 0
		if r.IntN(5) == 0 {
			request.Rule = netting.ByMember
		}
		mustPass(t, seed, book, request)
		request.Priced = true
		mustPass(t, seed, book, request)
		request.Fairer = true
		mustPass(t, seed, book, request)
	}
}

func TestWhateverADraftIsRepairedToKeepsTheRules(t *testing.T) {
	t.Parallel()
	for seed := range *books {
		r := rand.New(rand.NewPCG(seed, 3))
		book, request := randomBook(r, []int{12, 30, 60, 200}[seed%4])
		mustPassFromDraft(t, seed, r, book, request)
	}
}

func mustPassFromDraft(t *testing.T, seed uint64, r *rand.Rand, book netting.Book, request netting.Request) {
	t.Helper()
	request.Priced, request.Fairer, request.FromDraft = true, true, true
	var obligations []netting.Obligation
	var urgent []netting.Urgency
	for o := range book.Tried() {
		if o.UrgentBy != 0 {
			urgent = append(urgent, netting.Urgency{Position: uint32(len(obligations)), By: o.UrgentBy})
		}
		obligations = append(obligations, o.Obligation)
	}
	drafted := len(obligations) * 3 / 4
	carried := r.IntN(drafted + 1)
	tally := netting.NewTally(netting.Limits{Contested: r.IntN(200), Waits: 1 << 20}, obligations[:carried])
	tally.Add(obligations[carried:drafted])
	tally.Draft(nil, request, 8)
	tally.Add(obligations[drafted:])
	mustPass(t, seed, tally.Open(nil).WithUrgent(urgent), request)
}

func TestWhateverNettingChoosesAmongKindsKeepsTheRules(t *testing.T) {
	t.Parallel()
	for seed := range *books {
		r := rand.New(rand.NewPCG(seed, 5))
		book, request := randomBookOf(r, []int{6, 30, 60, 200}[seed%4], withZeros(seed))
		request.Priced, request.Fairer, request.Bounded = true, true, true
		mustPassFromDraft(t, seed, r, book, request)
		request.WithoutSearch = r.IntN(8) == 0
		if r.IntN(8) == 0 {
			request.Rule = netting.ByMember
		}
		mustPass(t, seed, book, request)
	}
}

func TestABookThatSpendsItsBudgetKeepsTheRules(t *testing.T) {
	t.Parallel()
	parties := hostilebook.Strangers(0, 1)
	for _, pattern := range hostilebook.All {
		var obligations []netting.Obligation
		for _, row := range pattern.Rows(parties, 4000) {
			obligations = append(obligations, netting.Obligation(row))
		}
		funds := make(netting.Funds, 1+hostilebook.Securities)
		for _, l := range pattern.Holdings(parties) {
			funds[l.Account.Asset()] = append(funds[l.Account.Asset()], l)
		}
		for _, small := range []int{0, len(obligations)} {
			for _, carried := range []int{0, len(obligations) / 2} {
				limits := netting.DefaultLimits()
				limits.Small = small
				limits.Crowded = small
				tally := netting.NewTally(limits, obligations[:carried])
				tally.Add(obligations[carried:])
				mustPass(t, pattern.Name, tally.Open(nil), netting.Request{Funds: funds})
				mustPass(t, pattern.Name, tally.Open(nil), netting.Request{Funds: funds, Priced: true})
				mustPass(t, pattern.Name, tally.Open(nil), netting.Request{Funds: funds, Priced: true, Fairer: true})
			}
		}
	}
}

// owesAnExchange tries every pair, by the words of the promises.
func owesAnExchange(c *choice) bool {
	for _, in := range c.excluded {
		for out := range c.book.Tried() {
			if slices.Contains(c.excluded, out) {
				continue
			}
			pays, delivers := in.Buyer == out.Buyer, in.Seller == out.Seller && in.Security == out.Security
			byAge := in.Position < out.Position && (in.Carried && (pays || delivers) || delivers && in.Quantity == out.Quantity)
			ahead := in.UrgentBy &^ out.UrgentBy
			byMark := in.UrgentBy > out.UrgentBy && (pays && ahead&protocol.BuyerParty != 0 || delivers && ahead&protocol.SellerParty != 0)
			c.net.add(&in.Obligation, 1)
			c.net.add(&out.Obligation, -1)
			possible := len(c.shortAccounts()) == 0
			c.net.add(&in.Obligation, -1)
			c.net.add(&out.Obligation, 1)
			if possible && (byAge || byMark) {
				return true
			}
		}
	}
	return false
}

// The choices are made by taking whatever fits, in a random order, and so are often unfair.
func TestAnExchangeIsFoundJustWhenOneIsOwed(t *testing.T) {
	t.Parallel()
	verdicts := map[bool]uint64{}
	for seed := range *books {
		r := rand.New(rand.NewPCG(seed, 2))
		book, request := randomBook(r, 24)
		c := &choice{Fit: &netting.Fit{}, book: book, request: request, net: netSums{}, excluded: slices.Collect(book.Tried())}
		r.Shuffle(len(c.excluded), func(i, j int) { c.excluded[i], c.excluded[j] = c.excluded[j], c.excluded[i] })
		for before := -1; before != len(c.excluded); {
			before = len(c.excluded)
			c.excluded = slices.DeleteFunc(c.excluded, func(o netting.Tried) bool {
				c.net.add(&o.Obligation, 1)
				fits := len(c.shortAccounts()) == 0
				if !fits {
					c.net.add(&o.Obligation, -1)
				}
				return fits
			})
		}
		slices.SortFunc(c.excluded, func(a, b netting.Tried) int { return a.Position - b.Position })
		err, owed := c.checkFairness(), owesAnExchange(c)
		if (err != nil) != owed || owed && !strings.Contains(err.Error(), "is owed the place") {
			t.Fatalf("book %d: the audit says %v, and that an exchange is owed is %t", seed, err, owed)
		}
		verdicts[owed]++
	}
	if min(verdicts[true], verdicts[false]) < *books/10 {
		t.Errorf("the books are too much alike: %v", verdicts)
	}
}
