// Package authority is the process of one of the seven authorities. Behind the
// council's log it runs a worker for each shard of intake, and the council
// itself, each at its own pace. It also keeps the clock, and serves the API.
package authority

import (
	"context"

	"connectrpc.com/connect/v2"

	"korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/council"
	"korvane.example/korvane/internal/group"
	"korvane.example/korvane/internal/intake"
	"korvane.example/korvane/internal/machine"
	"korvane.example/korvane/internal/serve"
	"korvane.example/korvane/protocol"
)

type authority struct {
	node    *group.Node
	seats   []*seat
	council *group.Follower[*council.Council, []machine.Bulletin]
	// checkers verify obligations, whether members or peers send them.
	checkers *serve.Cores
}

// Run runs the authority until ctx ends or it fails.
func Run(ctx context.Context, options group.Options) error {
	n, err := group.Open(options)
	if err != nil {
		return err
	}
	a := &authority{node: n, checkers: serve.NewCores(0.75)}
	for shard := range n.Net().Shards {
		w, err := newSeat(n, shard)
		if err != nil {
			return err
		}
		a.seats = append(a.seats, w)
	}
	a.bearWitness()
	if err := a.convene(ctx); err != nil {
		return err
	}
	feeds, err := newFeedService(a)
	if err != nil {
		return err
	}
	s := newService(a)
	serve.API(n, s.cycles, func(server *connect.Server) {
		korvanev1connect.RegisterClearingServiceHandler(server, s)
		korvanev1connect.RegisterGovernanceServiceHandler(server, newGovernance(a))
		korvanev1connect.RegisterFeedServiceHandler(server, feeds)
		korvanev1connect.RegisterConclusionServiceHandler(server, s)
		korvanev1connect.RegisterHistoryServiceHandler(server, serve.History(n, a.tape))
	})
	return n.Run(ctx)
}

// convene sets up the council, with its streams to and from the ledgers.
func (a *authority) convene(ctx context.Context) (err error) {
	n := a.node
	a.council, err = group.Follow(n, "council", func(records machine.Records) *council.Council {
		return council.New(n.Net(), records, func(cycle uint64) []intake.Cycle { return a.collect(ctx, cycle) })
	})
	if err != nil {
		return err
	}
	var receipts [len(protocol.Groups)]*group.Inbox
	for _, ledger := range protocol.Ledgers {
		n.Publishes(protocol.Instruction, int(ledger), a.council.Records())
		receipts[ledger] = n.Inbox(protocol.Receipt, ledger, a.council.Records())
	}
	clock := newClock(n)
	n.Spent = func(s protocol.Statement) bool {
		if s.Kind == protocol.BatchStored {
			return a.ordered(int(s.Stream), s.Root)
		}
		return clock.spent(s)
	}
	var held protocol.Slot // so that an attempt holds the log only once
	a.council.Emit = func(c *council.Council, instructions []machine.Bulletin, _ bool) {
		n.Learn(c.Network())
		for _, instruction := range instructions {
			n.Announce(instruction)
		}
		if awaited := c.Awaited(); len(awaited) > 0 && awaited[0] != held {
			held = awaited[0]
			n.HoldFor(maxHold, awaited...)
		}
		clock.observe(c)
		for _, ledger := range protocol.Ledgers {
			receipts[ledger].Limit(c.Issued(ledger))
			receipts[ledger].Taken(c.Received(ledger))
		}
	}
	return nil
}

// ordered reports whether the log has taken a batch.
func (a *authority) ordered(shard int, batch protocol.Hash) bool {
	return shard < len(a.seats) && intake.Ordered(a.seats[shard].shard.Records(), batch)
}

// collect waits until every seat has reached a cut that the council has seen.
func (a *authority) collect(ctx context.Context, cycle uint64) []intake.Cycle {
	shares := make([]intake.Cycle, len(a.seats))
	for i, w := range a.seats {
		if err := w.shard.Await(ctx, func(s *intake.Shard) (ok bool) {
			shares[i], ok = s.Closed(cycle)
			return ok
		}); err != nil {
			// The process is about to exit. Any answer but the true one would have the
			// council net, and perhaps sign, a wrong cycle, so its block is left unfinished.
			select {}
		}
	}
	return shares
}
