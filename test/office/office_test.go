//go:build long

// Package office tests what a member's back office uses, on real processes.
package office

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/replay"
	"korvane.example/korvane/internal/tools/statement"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

func TestMain(m *testing.M) { harness.MainLong(m) }

// Ada buys from Bob. He has plenty of the first security, and none of the second.
const (
	plentiful, scarce = "XS0000000009", "XS0000000017"
	cash              = protocol.CashName
	wealth            = 1_000_000
)

type market struct {
	*testing.T
	*localnet.Cluster
	ctx           context.Context
	client        *client.Client
	ada, bob, cyd *client.Handle
	today         protocol.Date
}

// open starts a network in which nothing is carried for so long that it is rejected.
func open(t *testing.T, workers int) *market { return openWithShards(t, workers, 2) }

func openWithShards(t *testing.T, workers, shards int) *market {
	return openAt(t, protocol.Version, workers, shards)
}

func openAt(t *testing.T, version, workers, shards int) *market {
	t.Parallel()
	g := protocol.DefaultGenesis("office")
	g.Version = version
	g.RaiseLimits(1_000_000)
	g.CycleMS, g.CarryCycles, g.Shards, g.Securities = 400, 1000, shards, []string{plentiful, scarce}
	g.Members = []protocol.MemberInfo{{Name: "ada"}, {Name: "bob"}, {Name: "cyd"}}
	local := harness.Cluster(t, g, localnet.Options{Workers: workers})
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	t.Cleanup(cancel)
	m := &market{T: t, Cluster: local, ctx: ctx, today: protocol.DateOf(time.Now())}
	m.must(m.Start(ctx, time.Now()))
	m.client = client.New(m.Network())
	t.Cleanup(m.client.Close)
	keys, err := m.MemberKeys()
	m.must(err)
	m.ada, m.bob, m.cyd = m.client.As("ada", keys[0]), m.client.As("bob", keys[1]), m.client.As("cyd", keys[2])
	m.transact(protocol.Mint, "opening", nil, "ada", cash, wealth)
	m.transact(protocol.Mint, "opening", nil, "bob", plentiful, wealth)
	return m
}

func (m *market) must(err error) {
	m.Helper()
	if err != nil {
		m.Fatal(err)
	}
}

func (m *market) want(what string, got any, want string) {
	m.Helper()
	if fmt.Sprint(got) != want {
		m.Fatalf("%s: got %v, want %s", what, got, want)
	}
}

// transact submits a ledger transaction of the payer's, or else of the issuer's.
func (m *market) transact(kind protocol.TransactionKind, id string, by *client.Handle, member, asset string, amount uint64) {
	m.Helper()
	held, _ := m.Network().Asset(asset)
	if by == nil {
		key, err := m.IssuerKey(held.Ledger())
		m.must(err)
		by = m.client.As("", key)
	}
	o := protocol.Transaction{Ledger: held.Ledger(), Kind: kind, ID: id, From: by.Name(), Postings: []protocol.Posting{{Member: member, Asset: asset, Amount: amount}}}
	m.must(by.SignTransaction(&o))
	results, err := by.SubmitTransactions(m.ctx, o.Ledger, o)
	m.must(err)
	m.want("the transaction is applied", results[0].Applied(), "true")
}

func (m *market) request(by *client.Handle, q protocol.Request) {
	m.Helper()
	m.must(by.SignRequest(&q))
	results, err := by.Reserve(m.ctx, q)
	m.must(err)
	m.want("the request is applied", results[0].Applied(), "true")
}

// trade returns an obligation of one unit, and its cancellation.
func (m *market) trade(id, isin string, cents uint64) (o, cancellation protocol.Obligation) {
	o = protocol.Obligation{Identity: protocol.Identity{TradeDate: m.today, Buyer: "ada", Seller: "bob", TradeID: id}, Terms: protocol.Terms{ISIN: isin, Quantity: 1, Cash: cents}}
	cancellation = o.Cancellation()
	m.must(errors.Join(m.ada.SignObligation(&o), m.bob.SignObligation(&o), m.ada.SignObligation(&cancellation), m.bob.SignObligation(&cancellation)))
	return o, cancellation
}

// submit returns the last of the obligations' first cycles.
func (m *market) submit(by *client.Handle, obligations ...protocol.Obligation) (cycle uint64) {
	m.Helper()
	answers, err := by.Submit(m.ctx, obligations...)
	m.must(err)
	for _, a := range answers {
		m.want("it is saved", a.Saved(), "true")
		cycle = max(cycle, a.Cycle)
	}
	return cycle
}

// await waits until both ledgers have applied a cycle, and Ada's and Bob's reads show it.
func (m *market) await(cycle uint64) {
	for _, h := range []*client.Handle{m.ada, m.bob} {
		for m.settled(h) < cycle {
			time.Sleep(20 * time.Millisecond)
		}
	}
}

func (m *market) settled(h *client.Handle) uint64 {
	held, err := h.Positions(m.ctx, client.Query{})
	m.must(err)
	return held.Cycle
}

// follow reads a feed to the end of a cycle, and starts afresh from the cursor after every page.
func follow(ctx context.Context, h *client.Handle, last func() uint64) (outcomes []client.Outcome, _ error) {
	for at := (client.Cursor{}); at.Cycle <= last(); {
		for page, err := range h.Outcomes(ctx, at, last()) {
			if err != nil {
				return nil, err
			}
			if outcomes, at = append(outcomes, page.Outcomes...), page.Next; len(page.Outcomes) > 0 || at.Cycle > last() {
				break
			}
		}
	}
	return outcomes, nil
}

// Some races are set up, so that each way of ending is sure to occur. Hundreds more are left to
// chance while nodes fail. However each ends, the answer, both feeds and both ledgers must agree on it.
func TestCancellationsRaceSettlementWhileNodesFail(t *testing.T) {
	m := open(t, 1)
	var mu sync.Mutex
	last, results := uint64(client.Forever), map[string]client.Cancellation{}
	var feeds [3][]client.Outcome
	var following errgroup.Group
	for i, h := range []*client.Handle{m.ada, m.bob, m.cyd} {
		following.Go(func() (err error) {
			feeds[i], err = follow(m.ctx, h, func() uint64 {
				mu.Lock()
				defer mu.Unlock()
				return last
			})
			return err
		})
	}
	cancel := func(by *client.Handle, cancellations ...protocol.Obligation) error {
		got, err := by.Cancel(m.ctx, cancellations...)
		mu.Lock()
		defer mu.Unlock()
		for i, c := range cancellations {
			results[c.TradeID] = got[i]
		}
		return err
	}

	overtaken, overtaking := m.trade("overtaken", plentiful, 1)
	m.must(cancel(m.bob, overtaking))
	m.submit(m.ada, overtaken)
	settled, late := m.trade("settled", plentiful, 2)
	m.await(m.submit(m.ada, settled))
	m.must(cancel(m.ada, late))

	// With TitleNet stopped, these are cancelled after their cut-off and before any verdict.
	stopped := []protocol.NodeID{protocol.TitleNet.Node(0), protocol.TitleNet.Node(1)}
	m.must(errors.Join(m.Pause(stopped[0]), m.Pause(stopped[1])))
	funded, ofFunded := m.trade("funded", plentiful, 4)
	short, ofShort := m.trade("short", scarce, 8)
	for number, state := m.submit(m.ada, funded, short), client.Open; state == client.Open; time.Sleep(20 * time.Millisecond) {
		cycle, err := m.ada.Cycle(m.ctx, number)
		m.must(err)
		state = cycle.State
	}
	// An authority that has the cut has it in the log, before all that is ordered from now on.
	m.submit(m.cyd, ofFunded, ofShort)
	m.must(errors.Join(m.Resume(stopped[0]), m.Resume(stopped[1])))
	m.must(cancel(m.bob, ofFunded, ofShort))
	m.want("who won", []bool{results["overtaken"].Won, results["settled"].Won, results["funded"].Won, results["short"].Won}, "[true false false true]")

	var racing errgroup.Group
	racing.SetLimit(128)
	faultsOver := make(chan struct{})
	racing.Go(func() error {
		defer close(faultsOver)
		for round, fail := range []func(protocol.NodeID) error{m.Kill, m.Wipe, m.Kill} {
			ids := []protocol.NodeID{protocol.Council.Node(2 * round), protocol.Council.Node(2*round + 1), protocol.TitleNet.Node(round), protocol.ReserveLedger.Node(round)}
			var err error
			for _, id := range ids {
				err = errors.Join(err, fail(id))
			}
			time.Sleep(time.Second)
			for _, id := range ids {
				err = errors.Join(err, m.StartNode(id))
			}
			if err = errors.Join(err, m.WaitReady(m.ctx, ids...)); err != nil {
				return err
			}
		}
		return nil
	})
	for i, over := 0, false; !over; i++ {
		o, cancellation := m.trade(fmt.Sprint(i), []string{plentiful, plentiful, plentiful, scarce}[i%4], 1+uint64(i%7))
		racing.Go(func() error {
			time.Sleep(50 * time.Millisecond)
			_, err := m.ada.Submit(m.ctx, o)
			return err
		})
		racing.Go(func() error {
			time.Sleep(rand.N(600 * time.Millisecond))
			return cancel(m.bob, cancellation)
		})
		select {
		case <-faultsOver:
			over = true
		case <-time.After(5 * time.Millisecond):
		}
	}
	m.must(racing.Wait())

	mu.Lock()
	last = 0
	for _, r := range results {
		last = max(last, r.Cycle)
	}
	last = max(last, m.Network().Due(time.Now()))
	mu.Unlock()
	m.must(following.Wait())
	// Only Bob is ever short, and only he is told by how much.
	for i := range feeds[1] {
		shortfall := &feeds[1][i].Shortfall
		if (shortfall.Member == "bob") != (shortfall.ShortfallAmount > 0) {
			t.Fatalf("Bob was told %+v", feeds[1][i])
		}
		shortfall.ShortfallAmount = 0
	}
	if !slices.EqualFunc(feeds[0], feeds[1], client.Outcome.Equal) || len(feeds[2]) > 0 {
		t.Fatalf("Ada, Bob and the bystander were told %d, %d and %d outcomes, and the first two should be the same", len(feeds[0]), len(feeds[1]), len(feeds[2]))
	}
	var units, cents uint64
	next, ended := map[string]uint64{}, 0
	for _, o := range feeds[0] {
		r, told := results[o.TradeID], max(next[o.TradeID], o.FirstCycle)
		switch next[o.TradeID] = o.Cycle + 1; {
		case o.Cycle != told || !r.Decided:
			t.Fatalf("%+v follows cycle %d", o, told-1)
		case o.State == client.Carried && o.Cycle < r.Cycle:
			continue
		case o.State == client.Settled && !r.Won && o.Cycle < r.Cycle && o.Status.Equal(r.Status):
			units, cents = units+o.Quantity, cents+o.Cash
		case o.Reason != protocol.Cancelled || !r.Won || o.Cycle != r.Cycle:
			t.Fatalf("the feed says %+v, and the cancellation was told %+v", o, r)
		}
		next[o.TradeID], ended = client.Forever, ended+1
	}
	t.Logf("of %d cancellations, %d lost", len(results), units)
	m.want("obligations that ended", ended, fmt.Sprint(len(results)))
	for ledger, want := range map[protocol.Group]client.Balance{protocol.TitleNet: {Asset: plentiful, Amount: units}, protocol.ReserveLedger: {Asset: cash, Amount: wealth - cents}} {
		got, err := m.ada.Balances(m.ctx, ledger, last)
		m.must(err)
		m.want("Ada's balances", got, fmt.Sprint([]client.Balance{want}))
	}
}

func (m *market) funding(h *client.Handle) (needs []client.Need, risks []string) {
	m.Helper()
	f, err := h.Funding(m.ctx, nil)
	m.must(err)
	for risk, err := range f.AtRisk(m.ctx) {
		m.must(err)
		risks = append(risks, risk.TradeID+":"+risk.ShortOf)
	}
	slices.Sort(risks)
	return f.Needs, risks
}

func TestFundingWhatIsAskedForSettlesEverything(t *testing.T) {
	m := open(t, 0)
	m.request(m.ada, protocol.Request{Action: protocol.Margin, ID: "m", Member: "ada", Beneficiary: "cyd", Asset: cash, Amount: 100})
	dear, _ := m.trade("dear", plentiful, wealth)
	short, _ := m.trade("short", scarce, 10)
	mistake, cancellation := m.trade("mistake", scarce, 1000)
	m.await(m.submit(m.ada, dear, short, mistake))
	m.await(m.submit(m.bob, cancellation))
	// None of these can settle, so the answers are the same however many cycles pass.
	fresh, _ := m.trade("fresh", scarce, 1)
	m.submit(m.ada, fresh)
	m.submit(m.bob, fresh)

	needs, risks := m.funding(m.ada)
	m.want("Ada's needs", needs, "[{CASH 999900 1000011 0 111 111 <nil>} {XS0000000009 0 0 1 0 0 <nil>} {XS0000000017 0 0 2 0 0 <nil>}]")
	m.want("Ada's risks", risks, "[dear:CASH fresh:CASH short:CASH]")
	needs, risks = m.funding(m.bob)
	m.want("Bob's needs", needs, "[{CASH 0 0 1000011 0 0 <nil>} {XS0000000009 1000000 1 0 0 0 <nil>} {XS0000000017 0 2 0 2 2 <nil>}]")
	m.want("Bob's risks", risks, "[dear: fresh:XS0000000017 short:XS0000000017]")
	needs, risks = m.funding(m.cyd)
	m.want("the bystander's", []int{len(needs), len(risks)}, "[0 0]")

	m.transact(protocol.Mint, "asked for", nil, "ada", cash, 111)
	m.transact(protocol.Mint, "asked for", nil, "bob", scarce, 2)
	m.await(m.Network().Due(time.Now()) + 1)
	needs, risks = m.funding(m.ada)
	m.want("what is left", []int{len(needs), len(risks)}, "[0 0]")
}

// A replica that starts from a checkpoint cannot read back before it, so statements must come from elsewhere.
func TestStatementsReachBackAfterEveryNodeHasRestarted(t *testing.T) {
	m := open(t, 0)
	m.transact(protocol.Transfer, "gift", m.ada, "cyd", cash, 7)
	m.transact(protocol.Burn, "out", nil, "ada", cash, 20)
	margin := protocol.Request{Action: protocol.Margin, ID: "m", Member: "ada", Beneficiary: "cyd", Asset: cash, Amount: 300}
	m.request(m.ada, margin)
	margin.Action, margin.ID, margin.Reservation = protocol.Draw, "d", "m"
	m.request(m.cyd, margin)
	good, _ := m.trade("good", plentiful, 4000)
	mistake, cancellation := m.trade("mistake", scarce, 1)
	m.await(m.submit(m.ada, good, mistake))
	last := m.submit(m.ada, cancellation)
	// A ledger takes a checkpoint after 32 cycles at the latest.
	m.await(last + 33)
	for _, id := range localnet.All() {
		m.must(m.Kill(id))
	}
	for _, id := range localnet.All() {
		m.must(m.StartNode(id))
	}
	m.must(m.WaitReady(m.ctx, localnet.All()...))
	if _, err := m.ada.Positions(m.ctx, client.Query{Cycle: &last}); err == nil {
		t.Fatal("the ledgers can still read that cycle, so this test proves nothing")
	}

	var moved []string
	for movement, err := range m.ada.Movements(m.ctx, protocol.ReserveLedger, 1, last) {
		m.must(err)
		moved = append(moved, fmt.Sprint(movement.Kind, " ", movement.ID, " ", movement.Counterparty, " ", movement.Amount))
	}
	m.want("Ada's cash", moved, "[deposit opening  1000000 transfer gift cyd -7 withdrawal out  -20 pledge m cyd 0 draw m cyd -300 settlement   -4000]")

	// Writing a statement checks that it adds up.
	for first := uint64(1); first <= last; first++ {
		s := statement.Statement{Source: m.ada, Network: m.Network(), Period: statement.Period{First: first, Last: first}, Dir: t.TempDir()}
		m.must(s.Write(m.ctx, "csv"))
	}
	s := statement.Statement{Source: m.ada, Network: m.Network(), Period: statement.Period{First: 1, Last: last}, Dir: t.TempDir()}
	for _, format := range statement.Formats {
		m.must(s.Write(m.ctx, format))
	}
	need(t, "xmllint")
	formats := map[string]bool{}
	m.must(filepath.WalkDir(s.Dir, func(path string, _ fs.DirEntry, err error) error {
		if filepath.Ext(path) == ".xml" {
			format := path[len(s.Dir)+1:][:len("sese.024")]
			schemas, _ := filepath.Glob("../../internal/tools/statement/testdata/iso20022/" + format + "*")
			if out, err := exec.Command("xmllint", "--noout", "--nonet", "--schema", schemas[0], path).CombinedOutput(); err != nil {
				t.Errorf("%v: %s", err, out)
			}
			formats[format] = true
		}
		return err
	}))
	m.want("kinds of message", len(formats), "5")
}

// need skips the test on a host that lacks a program, but fails it in CI.
func need(t *testing.T, program string) {
	t.Helper()
	if _, err := exec.LookPath(program); err != nil && os.Getenv("CI") != "" {
		t.Fatal(err)
	} else if err != nil {
		t.Skipf("it needs %s", program)
	}
}

func TestEveryMembersFeedAgreesWithItsStatusesUnderRandomFaults(t *testing.T) {
	t.Parallel()
	w := harness.Workload(t, generate.Messy, func(o *generate.Options) {
		o.Faults, o.FaultGapMs, o.Cycles, o.CarryCycles = generate.RandomFaults, 600, 12, 2
	})
	run := harness.Play(t, w, harness.Options{Options: replay.Options{Shards: 2, Feeds: true}})
	if run.Feeds.Outcomes < run.Obligations {
		t.Fatalf("the feeds had %d outcomes of %d obligations", run.Feeds.Outcomes, run.Obligations)
	}
}
