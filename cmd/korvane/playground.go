package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
)

const (
	// So many members trade so many securities after the demo's story. The last has only what it earns.
	playMembers, playSecurities = 40, 50
	playInterval                = 250 * time.Millisecond
	playTrades                  = 100 // in each interval
	// playReservations is how many stand at a time.
	playReservations = 6
)

// A playground is the demo's cluster once the story is over: lightly traded on, and at the mercy of the console.
type playground struct {
	mu      sync.Mutex
	cluster *localnet.Cluster // nil until then
	harmed  map[protocol.NodeID]string
}

// Harmed implements console.Controls.
func (p *playground) Harmed() []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.cluster == nil {
		return nil
	}
	names := []string{}
	for id := range p.harmed {
		names = append(names, id.String())
	}
	return names
}

// Do implements console.Controls.
func (p *playground) Do(action string, id protocol.NodeID) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.cluster == nil:
		return errors.New("the demo is still telling its story")
	case action == "kill":
		p.harmed[id] = action
		return p.cluster.Kill(id)
	case action == "cut":
		p.harmed[id] = action
		return p.cluster.Partition(id)
	case action != "restore":
		return fmt.Errorf("there is no action named %q", action)
	}
	delete(p.harmed, id)
	linked := slices.DeleteFunc(localnet.All(), func(other protocol.NodeID) bool { return p.harmed[other] == "cut" })
	p.cluster.Mend(linked, linked)
	return p.cluster.StartNode(id)
}

// run trades until ctx ends, whatever is done to the nodes. The SDK keeps trying through an outage.
func (p *playground) run(ctx context.Context, cluster *localnet.Cluster) error {
	net := cluster.Network()
	c := client.New(net)
	defer c.Close()
	keys, err := cluster.MemberKeys()
	if err != nil {
		return err
	}
	members := make([]*client.Handle, playMembers)
	for i := range members {
		members[i] = c.As(net.Members[i].Name, keys[i])
	}
	// The poor member is the one that was short in the story, and has spent all that it had.
	members[playMembers-1] = c.As(net.Members[len(keys)-1].Name, keys[len(keys)-1])
	if err := endow(ctx, c, cluster, members); err != nil {
		return err
	}
	p.mu.Lock()
	p.cluster = cluster
	p.harmed = map[protocol.NodeID]string{}
	p.mu.Unlock()

	var pledging sync.WaitGroup
	defer pledging.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	pledging.Go(func() { pledge(ctx, members, time.Duration(net.CycleMS)*time.Millisecond) })
	for idle.For(ctx, playInterval) == nil {
		if _, err := members[0].Submit(ctx, inventTrades(members, net.Securities[:playSecurities])...); err != nil {
			return err
		}
	}
	return nil
}

func endow(ctx context.Context, c *client.Client, cluster *localnet.Cluster, members []*client.Handle) error {
	for ledger, assets := range map[protocol.Group][]string{
		protocol.ReserveLedger: {protocol.CashName}, protocol.TitleNet: cluster.Network().Securities[:playSecurities],
	} {
		key, err := cluster.IssuerKey(ledger)
		if err != nil {
			return err
		}
		issuer, mint := c.As("", key), protocol.Transaction{Ledger: ledger, Kind: protocol.Mint}
		for _, asset := range assets {
			for _, m := range members[:playMembers-1] {
				mint.Postings = append(mint.Postings, protocol.Posting{Member: m.Name(), Asset: asset, Amount: 1e12})
			}
		}
		for postings := range slices.Chunk(mint.Postings, protocol.MaxPostings) {
			mint.ID = rand.Text()
			mint.Postings = postings
			if err := issuer.SignTransaction(&mint); err != nil {
				return err
			}
			if _, err := issuer.SubmitTransactions(ctx, ledger, mint); err != nil {
				return err
			}
		}
	}
	return nil
}

func inventTrades(members []*client.Handle, securities []string) []protocol.Obligation {
	trades := make([]protocol.Obligation, playTrades)
	for i := range trades {
		pair := mathrand.Perm(len(members))
		buyer := members[pair[0]]
		seller := members[pair[1]]
		quantity := 1 + mathrand.Uint64N(1000)
		trades[i] = protocol.Obligation{
			Identity: protocol.Identity{TradeDate: protocol.DateOf(time.Now()), Buyer: buyer.Name(), Seller: seller.Name(), TradeID: rand.Text()},
			Terms:    protocol.Terms{ISIN: securities[mathrand.IntN(len(securities))], Quantity: quantity, Cash: quantity * (95_00 + mathrand.Uint64N(10_00))},
		}
		// A party's own key cannot fail.
		_ = buyer.SignObligation(&trades[i])
		_ = seller.SignObligation(&trades[i])
	}
	return trades
}

// pledge makes a reservation in each interval, and releases the oldest.
func pledge(ctx context.Context, members []*client.Handle, interval time.Duration) {
	ask := func(by *client.Handle, q protocol.Request) {
		if by.SignRequest(&q) == nil {
			_, _ = by.Reserve(ctx, q) // It fails only when the demo ends.
		}
	}
	house := members[0]
	var standing []protocol.Request
	for n := 1; ctx.Err() == nil; n++ {
		member := members[1+n%(playMembers-2)]
		q := protocol.Request{
			Action: protocol.Margin, ID: fmt.Sprint("margin-", n), Member: member.Name(), Beneficiary: house.Name(),
			Asset: protocol.CashName, Amount: (1 + mathrand.Uint64N(200)) * 25_000_00,
		}
		ask(member, q)
		standing = append(standing, q)
		if len(standing) > playReservations {
			q = standing[0]
			standing = standing[1:]
			q.Action = protocol.Release
			q.Reservation = q.ID
			q.ID = "end-" + q.ID
			ask(house, q)
			idle.For(ctx, interval)
		}
	}
}
