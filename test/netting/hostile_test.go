//go:build long

package netting

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/api"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/core/council/link"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/internal/core/netting/search"
	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/sim/hostilebook"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

var (
	patternName = flag.String("pattern", hostilebook.EightCents.Name, "the benchmark's hostile book, from package hostilebook")
	cycleLength = flag.Duration("cycle", 45*time.Second, "the benchmark's cycle, within which all obligations must be saved")
)

const hostileRows = 200_035

// An attack is a cycle of the brief's size and shape, followed by a hostile book among four more members.
type attack struct {
	genesis  protocol.Genesis
	cast     hostilebook.Cast
	holdings []protocol.Leg
	rows     []netting.Obligation
	honest   int // how many of the rows are, from the first
}

func newAttack(t testing.TB, pattern hostilebook.Pattern) *attack {
	options := generate.Defaults(generate.Brief)
	options.Cycles = 1
	w, err := generate.Workload(options)
	if err != nil {
		t.Fatal(err)
	}
	a := &attack{genesis: protocol.DefaultGenesis("attack"), honest: len(w.Trades)}
	a.genesis.RaiseLimits(1_000_000)
	a.cast = hostilebook.Strangers(protocol.Member(len(w.Members)), protocol.Asset(len(w.Securities)+1))
	for _, name := range append(w.Members, "mallory", "trudy", "eve", "oscar") {
		a.genesis.Members = append(a.genesis.Members, protocol.MemberInfo{Name: name})
	}
	for i := range len(w.Securities) + hostilebook.Securities {
		a.genesis.Securities = append(a.genesis.Securities, generate.ISIN(i))
	}
	for _, b := range w.Balances {
		a.holdings = append(a.holdings, protocol.Leg{Account: protocol.AccountOf(protocol.Member(b.Member), protocol.Asset(b.Asset)), Amount: b.Amount})
	}
	a.holdings = append(a.holdings, pattern.Holdings(a.cast)...)
	for _, trade := range w.Trades {
		a.rows = append(a.rows, netting.Obligation{
			Buyer: protocol.Member(trade.Buyer), Seller: protocol.Member(trade.Seller), Security: protocol.Asset(trade.ISIN),
			Quantity: int64(trade.Quantity), Cash: int64(trade.Cash),
		})
	}
	for _, row := range pattern.Rows(a.cast, hostileRows) {
		a.rows = append(a.rows, netting.Obligation(row))
	}
	return a
}

// submit saves all the rows in order, for cycle 1, and returns them as they were signed.
func (a *attack) submit(c *cluster) []protocol.Obligation {
	c.mint(a.holdings)
	signed := make([]protocol.Obligation, len(a.rows))
	parallel.Each(len(signed), func(i int) {
		o := a.rows[i]
		signed[i] = c.sign(i, o.Buyer, o.Seller, o.Security, o.Quantity, o.Cash)
	})
	// One call at a time keeps the order, and a call this small is not split.
	h := c.as(a.cast.Members[0])
	for some := range slices.Chunk(signed, api.MaxRows/4) {
		if cycle := c.save(h, some...); cycle != 1 {
			c.t.Fatalf("obligations were saved for cycle %d: the first was too short", cycle)
		}
	}
	return signed
}

// pointsLost compares the honest value that settled with what netting keeps when no hostile row is there.
// It also holds the honest members' cash against the statuses that they are given.
func (a *attack) pointsLost(c *cluster, signed []protocol.Obligation) float64 {
	funds := map[protocol.Account]int64{}
	for _, l := range a.holdings {
		funds[l.Account] += l.Amount
	}
	honest := a.rows[:a.honest]
	var all, lostAlone, lost int64
	for _, s := range search.Open(honest).Fit(search.Request{Funds: func(account protocol.Account) search.Sum { return search.SumOf(funds[account]) }}).Excluded {
		lostAlone += honest[s.Index].Cash
	}
	byBuyer := map[protocol.Member][]int{}
	for i, o := range honest {
		byBuyer[o.Buyer] = append(byBuyer[o.Buyer], i)
		all += o.Cash
	}
	for buyer, rows := range byBuyer {
		var identities []protocol.Identity
		for _, i := range rows {
			identities = append(identities, signed[i].Identity)
		}
		var statuses []client.Status
		c.await("the statuses of cycle 1", func() bool {
			var err error
			statuses, err = c.as(buyer).Status(c.ctx, identities...)
			c.must(err)
			return !slices.ContainsFunc(statuses, func(s client.Status) bool { return s.State == client.Pending })
		})
		for k, s := range statuses {
			switch o := honest[rows[k]]; {
			case s.State == client.Settled && s.Cycle == 1:
				funds[protocol.AccountOf(o.Buyer, protocol.Cash)] -= o.Cash
				funds[protocol.AccountOf(o.Seller, protocol.Cash)] += o.Cash
			case s.Reason == protocol.Shortfall:
				lost += o.Cash
			default:
				c.t.Fatalf("the honest obligation %+v is %+v", o, s)
			}
		}
	}
	for member := range protocol.Member(20) {
		held, err := c.as(member).Positions(c.ctx, client.Query{})
		c.must(err)
		if got, want := held.Cash.Of(protocol.CashName).Available, funds[protocol.AccountOf(member, protocol.Cash)]; got != uint64(want) {
			c.t.Errorf("member %d holds %d cents, want %d", member, got, want)
		}
	}
	return 100 * float64(lost-lostAlone) / float64(all)
}

func TestAHostileBookSettlesAndCostsHonestMembersNothing(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a cluster")
	}
	a := newAttack(t, hostilebook.EightCents)
	a.genesis.CycleMS = timeout.Milliseconds()
	a.genesis.CarryCycles = 0
	// The first cycle is due in 10 s, and stays open until all is saved, however slow this host is. The second
	// outlasts the test, so the first is never late, and the book ends with it.
	options := localnet.Options{Binary: harness.Build(t, harness.DroppingProgram), Env: []string{"KORVANE_DROP=uncut"}}
	c := startSince(t, a.genesis, options, timeout-10*time.Second)
	signed := a.submit(c)
	for i := range protocol.Authorities {
		c.must(os.WriteFile(filepath.Join(c.DataDir(protocol.Council.Node(i)), "..", "drop"), nil, 0o600))
	}
	c.awaitFinal(1)
	lost := a.pointsLost(c, signed)
	t.Logf("the honest obligations lose %.4f points of value", lost)
	if lost >= 0.1 {
		t.Error("that is too much")
	}

	cycle, err := c.as(0).Cycle(c.ctx, 1)
	c.must(err)
	t.Logf("%d attempts, and %+v", len(cycle.Attempts), cycle.Netting)
	if n := cycle.Netting; !n.Bound || n.Steps > n.Budget || cycle.Settled+cycle.Rejected != uint64(len(signed)) {
		t.Errorf("the cycle is %+v", cycle)
	}
	out, err := exec.CommandContext(c.ctx, harness.Korvane(t), "cycle", "--genesis", c.GenesisPath(), "--member", "mallory", "1").CombinedOutput()
	if err != nil || !strings.Contains(string(out), "netting's budget bound") {
		t.Errorf("korvane cycle says %v: %s", err, out)
	}
	c.await("the metric", func() bool {
		response, err := http.Get("http://" + c.DebugAddress(protocol.Council.Node(0)) + "/metrics")
		c.must(err)
		defer response.Body.Close()
		metrics, err := io.ReadAll(response.Body)
		c.must(err)
		return strings.Contains(string(metrics), "korvane_netting_budget_bound_total 1\n")
	})
	if got, want := fmt.Sprint(c.audit().BudgetBound), fmt.Sprintf("[{1 [mallory trudy] %d}]", cycle.Netting.Excluded); got != want {
		t.Errorf("the audit finds that the budget bound in %s, want %s", got, want)
	}
}

// A late cycle carries the hostile book on. It is then older than the next cycle's obligations, and has the rights of its age.
func TestACarriedHostileBookCostsHonestMembersNothing(t *testing.T) {
	a := newAttack(t, hostilebook.EightCents)
	slices.SortFunc(a.holdings, func(a, b protocol.Leg) int { return cmp.Compare(a.Account, b.Account) })
	request := netting.Request{Funds: netting.Funds(link.FundsOf(a.holdings)), Priced: true, Bounded: true}
	honest := a.rows[:a.honest]
	pointsLost := func(carried []netting.Obligation) float64 {
		rows := netting.NewTally(netting.DefaultLimits(), carried)
		rows.Add(honest)
		book := rows.Open(nil)
		fit := book.Fit(request)
		if fit.Steps > book.Budget() || len(fit.Spenders) > 0 && fit.Spenders[0] < a.cast.Members[0] {
			t.Errorf("it took %d steps of %d, and named %v", fit.Steps, book.Budget(), fit.Spenders)
		}
		var lost int64
		for _, short := range fit.Excluded {
			if short.Index >= len(carried) {
				lost += rows.Terms(short.Index).Cash
			}
		}
		return 100 * float64(lost) / float64(search.Open(honest).Value().Capped())
	}
	if more := pointsLost(a.rows[a.honest:]) - pointsLost(nil); more >= 0.1 {
		t.Errorf("the honest obligations lose %.4f points of value", more)
	}
}

// BenchmarkHostileCycle times a cycle of 40,000 honest obligations and 200,035 hostile ones,
// from its cut-off until a member has read it on both ledgers. Each run takes a cycle and some seconds.
//
//	go test -tags long ./test/netting -run '^$' -bench HostileCycle -benchtime 1x -count 3
func BenchmarkHostileCycle(b *testing.B) {
	i := slices.IndexFunc(hostilebook.All, func(p hostilebook.Pattern) bool { return p.Name == *patternName })
	if i < 0 || b.N > 1 {
		b.Fatal("give a -pattern that exists, and -benchtime 1x")
	}
	a := newAttack(b, hostilebook.All[i])
	a.genesis.CycleMS = cycleLength.Milliseconds()
	a.genesis.CarryCycles = 0
	c := start(b, a.genesis, localnet.Options{})
	signed := a.submit(c)
	time.Sleep(time.Until(c.net.Cutoff(1)))
	c.awaitFinal(1)
	b.ReportMetric(time.Since(c.net.Cutoff(1)).Seconds(), "s-to-final")
	b.ReportMetric(a.pointsLost(c, signed), "points-lost")
	cycle, err := c.as(0).Cycle(c.ctx, 1)
	c.must(err)
	b.ReportMetric(float64(cycle.Netting.Steps), "steps")
	b.ReportMetric(float64(len(cycle.Attempts)), "attempts")
	b.ReportMetric(0, "ns/op")
}
