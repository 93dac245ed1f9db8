// Package authority is the council process of one of the seven authorities. It has the log, runs the
// council behind it, keeps the clock, and serves the API. It runs the shards of intake itself (package shards),
// or assigns them to workers on other hosts (package worker) and passes on the calls about them.
package authority

import (
	"context"
	"sync"

	"connectrpc.com/connect/v2"

	"korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/internal/server/shards"
	"korvane.example/korvane/protocol"
)

type authority struct {
	node       *replica.Node
	shards     *shards.Set
	council    *replica.Follower[*council.Council, []machine.Bulletin]
	lookahead  *lookahead
	scheduler  *scheduler
	watch      *watch
	forwarders sync.Map // a *connect.Client for each worker's address
}

// Run runs the council process until ctx ends or it fails.
func Run(ctx context.Context, options replica.Options) error {
	n, err := replica.Open(options)
	if err != nil {
		return err
	}
	a := &authority{node: n}
	a.shards, err = shards.Open(n, a)
	if err != nil {
		return err
	}
	if err := a.convene(); err != nil {
		return err
	}
	if err := a.serveAPI(); err != nil {
		return err
	}
	return n.Run(ctx)
}

func (a *authority) serveAPI() error {
	feeds, err := a.shards.OpenFeeds()
	if err != nil {
		return err
	}
	s := newService(a)
	apiserver.API(a.node, a.shards.Cycles, func(server *connect.Server) {
		korvanev1connect.RegisterClearingServiceHandler(server, s)
		korvanev1connect.RegisterRouteServiceHandler(server, s)
		korvanev1connect.RegisterGovernanceServiceHandler(server, newGovernance(a))
		korvanev1connect.RegisterOperatorServiceHandler(server, newOperatorService(s))
		korvanev1connect.RegisterFeedServiceHandler(server, feeds)
		korvanev1connect.RegisterProofServiceHandler(server, s)
		korvanev1connect.RegisterHistoryServiceHandler(server, a.shards.History(a.council.AuditLog()))
	})
	return nil
}

// Trusted implements [shards.Process]. The council process decides for itself who holds each shard.
func (*authority) Trusted() bool { return true }

// OrderedElsewhere implements [shards.Process].
func (a *authority) OrderedElsewhere(batch protocol.Hash) bool {
	return a.scheduler.takenByWorker(batch)
}

// convene sets up the council, with its streams to and from the ledgers.
func (a *authority) convene() (err error) {
	n := a.node
	a.scheduler = newScheduler(n, a.shards)
	n.Links.Serve(replica.TopicTerms, n.ForPeers(a.scheduler.servePeerChunk))
	n.Links.Serve(replica.TopicOutcomes, n.ForOwn(a.serveOutcomes))
	collectors := make([]*collector, n.Net().Shards)
	for shard := range collectors {
		collectors[shard] = newCollector(a.scheduler, shard)
	}
	a.council, err = replica.Follow(n, "council", func(records machine.Records) *council.Council {
		return council.New(n.Net(), records)
	})
	if err != nil {
		return err
	}
	clock := newClock(n)
	a.lookahead = newLookahead(n, a.council, clock)
	a.council.Work = func(ctx context.Context, c *council.Council) (func() []machine.Bulletin, error) {
		return a.runJob(ctx, c, collectors)
	}
	var receipts [len(protocol.Groups)]*replica.Inbox
	for _, ledger := range protocol.Ledgers {
		n.Publishes(protocol.Instruction, int(ledger), a.council.Records())
		receipts[ledger] = n.Inbox(protocol.Receipt, ledger, a.council.Records())
	}
	n.Go(a.handOver)
	a.watch = newWatch(n, a.council.History())
	a.scheduler.export()
	n.Answered = func(row []byte) bool { return council.Answered(a.council.Records(), row) }
	n.Spent = func(s protocol.Claim) bool {
		if s.Kind == protocol.BatchStored {
			closed, _ := a.shards.Cycles()
			return intake.Lapsed(n.Net(), s.Number, closed) || a.shards.Ordered(int(s.Stream), s.Root)
		}
		return clock.spent(s)
	}
	var held protocol.Slot // so that an attempt holds the log only once
	a.council.Emit = func(c *council.Council, instructions []machine.Bulletin, restored bool) {
		for _, instruction := range instructions {
			n.Announce(instruction)
		}
		if awaited := c.Awaited(); len(awaited) > 0 && awaited[0] != held {
			held = awaited[0]
			n.HoldFor(maxHold, awaited...)
		}
		clock.observe(c)
		for _, ledger := range protocol.Ledgers {
			receipts[ledger].Expect(c.Received(ledger), c.ReceiptLimits(ledger, replica.InboxWindow))
			receipts[ledger].Taken(c.Received(ledger))
		}
		for _, collector := range collectors {
			collector.want(c.Settled() + 1)
		}
		if a.shards.LearnCycles(c.Closed(), c.Settled()) {
			a.scheduler.announce()
		}
		a.watch.observe(c, restored)
	}
	return nil
}

// runJob does the council's job, if it has one. The council can be read meanwhile.
func (a *authority) runJob(ctx context.Context, c *council.Council, collectors []*collector) (resume func() []machine.Bulletin, err error) {
	job := c.Job()
	if job == nil {
		return nil, nil
	}
	a.lookahead.councilBusy.Store(true)
	defer a.lookahead.councilBusy.Store(false)
	// Readers hear of a cut at once. They hear of a commit when the block has issued its certificate.
	a.shards.LearnCycles(c.Closed(), 0)
	var contributions []intake.Cycle
	if cycle, needed := job.NeedsContributions(); needed {
		contributions, err = collect(ctx, collectors, cycle)
		if err != nil {
			return nil, err
		}
	}
	job.Run(contributions)
	return func() []machine.Bulletin { return c.Resume(job) }, nil
}

// collect waits for every shard's contribution to a cycle that the council has seen cut.
func collect(ctx context.Context, collectors []*collector, cycle uint64) ([]intake.Cycle, error) {
	for _, c := range collectors {
		c.expect(cycle)
	}
	contributions := make([]intake.Cycle, len(collectors))
	for i, c := range collectors {
		var err error
		if contributions[i], err = c.collect(ctx, cycle); err != nil {
			return nil, err
		}
	}
	return contributions, nil
}
