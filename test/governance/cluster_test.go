//go:build long

// Package governance holds the tests of motions on real processes.
package governance

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
	"korvane.example/korvane/test/harness"
)

func TestMain(m *testing.M) { harness.MainLong(m) }

const (
	bond, doomedBond, newBond = "XS0000000009", "XS0000000017", "US0378331005"
	cash                      = protocol.CashName
	wealth                    = 1 << 40
)

// The traders make the load. The others each have a part to play.
var (
	traders = []string{"t0", "t1", "t2"}
	others  = []string{"bank", "suspect", "robbed", "short", "poor"}
)

// A cluster is a running network, with every key at hand.
type cluster struct {
	*testing.T
	*localnet.Cluster
	ctx    context.Context
	client *client.Client
	keys   map[string]edsig.Signer // by member
	serial atomic.Uint64
}

func newKey(name string) edsig.Signer { return edsig.NewKey(sha256.Sum256([]byte(name))) }

// start runs nodes that prune their logs within seconds, so that one which is wiped can learn
// the amendments only from a checkpoint. Two authorities keep their shards in workers.
func start(t *testing.T, edits ...func(*protocol.Genesis)) *cluster {
	g := protocol.DefaultGenesis("governance")
	g.RaiseLimits(1_000_000)
	g.CycleMS, g.DeadlineMS, g.CarryCycles, g.Shards, g.Securities = 250, time.Hour.Milliseconds(), 1<<20, 2, []string{bond, doomedBond}
	for _, name := range append(traders, others...) {
		g.Members = append(g.Members, protocol.MemberInfo{Name: name})
	}
	for _, edit := range edits {
		edit(&g)
	}
	local := harness.Cluster(t, g, localnet.Options{
		Binary:    harness.Build(t, "korvane.example/korvane/test/faults/shortlog"),
		WorkersAt: map[protocol.NodeID]int{1: 2, 5: 1},
	})
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	t.Cleanup(cancel)
	c := &cluster{T: t, Cluster: local, ctx: ctx, keys: map[string]edsig.Signer{}}
	c.must(c.Start(ctx, time.Now()))
	c.client = c.newClient()
	for _, m := range g.Members {
		key, err := config.ReadKey(c.MemberKeyPath(m.Name))
		c.must(err)
		c.keys[m.Name] = key
	}
	for _, name := range append(traders, "bank", "robbed") {
		for _, asset := range []string{cash, bond, doomedBond} {
			c.want(c.mint(name, asset, wealth), protocol.OK)
		}
	}
	return c
}

func (c *cluster) must(err error) {
	if c.Helper(); err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) want(got, want any) {
	if c.Helper(); got != want {
		c.Fatalf("got %+v, want %+v", got, want)
	}
}

// newClient returns a client that knows only the genesis.
func (c *cluster) newClient() *client.Client {
	connections := client.New(c.Network())
	c.Cleanup(connections.Close)
	return connections
}

func (c *cluster) as(name string) *client.Handle { return c.client.As(name, c.keys[name]) }

func (c *cluster) id() string { return fmt.Sprint("id-", c.serial.Add(1)) }

func (c *cluster) trade(buyer, seller, isin string, quantity, amount uint64) protocol.Obligation {
	id := protocol.Identity{TradeDate: protocol.DateOf(time.Now()), Buyer: buyer, Seller: seller, TradeID: c.id()}
	o := protocol.Obligation{Identity: id, Terms: protocol.Terms{ISIN: isin, Quantity: quantity, Cash: amount}}
	c.must(errors.Join(c.as(buyer).SignObligation(&o), c.as(seller).SignObligation(&o)))
	return o
}

// submit has a client that has heard of no amendment submit an obligation.
func (c *cluster) submit(o protocol.Obligation) protocol.Answer {
	c.Helper()
	answers, err := c.newClient().As("bank", c.keys["bank"]).Submit(c.ctx, o)
	c.must(err)
	return answers[0].Answer
}

func (c *cluster) save(o protocol.Obligation) protocol.Obligation {
	c.Helper()
	c.want(c.submit(o).Reason, protocol.OK)
	return o
}

func (c *cluster) place(signer *client.Handle, o protocol.Transaction) protocol.Reason {
	c.Helper()
	c.must(signer.SignTransaction(&o))
	results, err := c.newClient().As("bank", c.keys["bank"]).SubmitTransactions(c.ctx, o.Ledger, o)
	c.must(err)
	return results[0].Reason
}

func (c *cluster) mint(member, asset string, amount uint64) protocol.Reason {
	c.Helper()
	ledger := protocol.TitleNet
	if asset == cash {
		ledger = protocol.ReserveLedger
	}
	key, err := c.IssuerKey(ledger)
	c.must(err)
	return c.place(c.client.As("", key), protocol.Transaction{Ledger: ledger, Kind: protocol.Mint, ID: c.id(), Postings: []protocol.Posting{{Member: member, Asset: asset, Amount: amount}}})
}

// pay has a cent transferred to the bank, under this id.
func (c *cluster) pay(from *client.Handle, id string) protocol.Reason {
	c.Helper()
	postings := []protocol.Posting{{Member: "bank", Asset: cash, Amount: 1}}
	return c.place(from, protocol.Transaction{Ledger: protocol.ReserveLedger, Kind: protocol.Transfer, ID: id, From: from.Name(), Postings: postings})
}

func (c *cluster) until(done func() bool) {
	for c.Helper(); !done(); time.Sleep(20 * time.Millisecond) {
		c.must(c.ctx.Err())
	}
}

func (c *cluster) status(o protocol.Obligation) client.Status {
	c.Helper()
	statuses, err := c.as(o.Seller).Status(c.ctx, o.Identity)
	c.must(err)
	return statuses[0]
}

// after returns an obligation's status once its first cycle, and this one, have been committed.
func (c *cluster) after(cycle uint64, o protocol.Obligation) (s client.Status) {
	c.Helper()
	c.until(func() bool { s = c.status(o); return s.Final() || s.State == client.Carried && s.Cycle >= cycle })
	return s
}

// settles has a new trade settled, and returns its cycle. Both ledgers have then taken every amendment before it.
func (c *cluster) settles() uint64 {
	c.Helper()
	s := c.after(0, c.save(c.trade("bank", "robbed", bond, 1, 1)))
	c.want(s.State, client.Settled)
	return s.Cycle
}

// timelyFrom waits for the first cycle, from this one on, that counts as a try.
func (c *cluster) timelyFrom(number uint64) uint64 {
	c.Helper()
	c.until(func() bool {
		cycle := c.cycle(number)
		if cycle.Late || cycle.Disturbed {
			number++
		}
		return cycle.State == client.Committed && !cycle.Late && !cycle.Disturbed
	})
	return number
}

func (c *cluster) cycle(number uint64) client.Cycle {
	c.Helper()
	cycle, err := c.as("bank").Cycle(c.ctx, number)
	c.must(err)
	return cycle
}

// cuts waits for the cuts of the open cycle and the next, and returns the first of them.
func (c *cluster) cuts() uint64 {
	c.Helper()
	open := c.submit(c.trade("bank", "robbed", bond, 1, 1)).Cycle
	c.until(func() bool { return c.cycle(open+1).State != client.Open })
	return open
}

// restart kills or wipes nodes, and waits until they are back.
func (c *cluster) restart(stop func(protocol.NodeID) error, ids ...protocol.NodeID) {
	c.Helper()
	for _, id := range ids {
		c.must(stop(id))
	}
	for _, id := range ids {
		c.must(c.StartNode(id))
	}
	c.must(c.WaitReady(c.ctx, ids...))
}

// load has the traders trade until the function that it returns is called. That checks
// that each obligation was acknowledged and settled, and that the ledgers moved by exactly those.
func (c *cluster) load() (finish func()) {
	handles := map[string]*client.Handle{}
	for _, name := range traders {
		handles[name] = c.as(name)
	}
	var sent []protocol.Obligation
	var stop atomic.Bool
	ended := make(chan error, 1)
	go func() {
		var err error
		for err == nil && !stop.Load() {
			rows := make([]protocol.Obligation, 20)
			for i := range rows {
				pair := rand.Perm(len(traders))
				id := protocol.Identity{TradeDate: protocol.DateOf(time.Now()), Buyer: traders[pair[0]], Seller: traders[pair[1]], TradeID: c.id()}
				rows[i] = protocol.Obligation{Identity: id, Terms: protocol.Terms{ISIN: bond, Quantity: 1 + rand.Uint64N(100), Cash: 1 + rand.Uint64N(10_000)}}
				err = errors.Join(err, handles[id.Buyer].SignObligation(&rows[i]), handles[id.Seller].SignObligation(&rows[i]))
			}
			answers, failure := handles[traders[0]].Submit(c.ctx, rows...)
			for _, a := range answers {
				if err = errors.Join(err, failure); err == nil && !a.Saved() {
					err = fmt.Errorf("an obligation of the load was refused: %s", a.Reason)
				}
			}
			sent = append(sent, rows...)
			time.Sleep(10 * time.Millisecond)
		}
		ended <- err
	}()
	return func() {
		stop.Store(true)
		c.must(<-ended)
		last := c.settles()
		for name, handle := range handles {
			var ids []protocol.Identity
			holds := map[string]uint64{cash: wealth, bond: wealth, doomedBond: wealth}
			for _, o := range sent {
				switch name {
				case o.Buyer:
					holds[cash], holds[bond], ids = holds[cash]-o.Cash, holds[bond]+o.Quantity, append(ids, o.Identity)
				case o.Seller:
					holds[cash], holds[bond] = holds[cash]+o.Cash, holds[bond]-o.Quantity
				}
			}
			c.until(func() bool { return c.holdsAsOf(handle, last, holds) })
			statuses, err := handle.Status(c.ctx, ids...)
			c.must(err)
			for i, s := range statuses {
				if s.State != client.Settled {
					s = c.after(last, protocol.Obligation{Identity: ids[i]})
				}
				if want := (client.Status{State: client.Settled, FirstCycle: s.FirstCycle, Cycle: s.FirstCycle}); !s.Equal(want) {
					c.Fatalf("got %+v, want %+v", s, want)
				}
			}
		}
		c.Logf("the load was %d obligations over %d cycles", len(sent), last)
	}
}

// holdsAsOf checks a member's positions, unless they do not yet include the cycle.
func (c *cluster) holdsAsOf(member *client.Handle, cycle uint64, holds map[string]uint64) bool {
	held, err := member.Positions(c.ctx, client.Query{})
	if c.must(err); held.Cycle < cycle {
		return false
	}
	positions := append(held.Cash.Positions, held.Bonds.Positions...)
	c.want(len(positions), len(holds))
	for _, p := range positions {
		c.want(p.Available+p.Locked, holds[p.Asset])
	}
	return true
}

// audit exports the history, and has the shipped program play it again from the genesis.
func (c *cluster) audit() {
	history := filepath.Join(c.TempDir(), "history")
	for _, command := range []string{"export", "audit"} {
		if out, err := exec.CommandContext(c.ctx, harness.Korvane(c), command, "--history", history, "--genesis", c.GenesisPath()).CombinedOutput(); err != nil {
			c.Fatalf("korvane %s: %v\n%s", command, err, out)
		}
	}
}

func refusal(err error) protocol.Reason {
	if e, ok := errors.AsType[*client.UnansweredError](err); ok && e.Refusal != protocol.OK {
		return e.Refusal
	}
	if e, ok := errors.AsType[*client.RefusedError](err); ok {
		return e.Reason
	} else if err != nil {
		return protocol.Reason(err.Error())
	}
	return protocol.OK
}
