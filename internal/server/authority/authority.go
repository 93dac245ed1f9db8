// Package authority is the processes of one of the seven authorities. Its council process has the log,
// runs the council behind it, keeps the clock, and serves the API. Each shard of intake has a batcher,
// in that process or in a worker on another host. A worker reads the log from its council process, and
// deals with members and with the other authorities' workers directly.
package authority

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	"korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/placement"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/protocol"
)

type authority struct {
	node     *replica.Node
	batchers []*batcher // by shard; nil where this process is not set up to run it
	routes   atomic.Pointer[placement.Routes]
	verdicts *verdicts
	// trustedUntil is when a worker's shards may go to another, unless it has reported again.
	trustedUntil atomic.Pointer[time.Time]
	// These are nil in a worker.
	council    *replica.Follower[*council.Council, []machine.Bulletin]
	lookahead  *lookahead
	scheduler  *scheduler
	watch      *watch
	forwarders sync.Map           // a *connect.Client for each worker's address
	relays     *apiserver.Limiter // for calls about one shard that are passed on to a worker
	// checkers verify obligations, whether members or peers send them.
	checkers    *apiserver.Cores
	chunkCores  *apiserver.Cores
	archiveCore *apiserver.Cores
}

// Run runs one process of the authority until ctx ends or it fails.
func Run(ctx context.Context, options replica.Options) error {
	n, err := replica.Open(options)
	if err != nil {
		return err
	}
	a := &authority{node: n, checkers: apiserver.NewCores(0.75), chunkCores: apiserver.NewCores(0.25), relays: apiserver.NewLimiter(n, 16<<10).Share(256)}
	a.batchers, a.verdicts = make([]*batcher, n.Net().Shards), newVerdicts(a)
	a.archiveCore = apiserver.NewCores(0)
	a.routes.Store(new(placement.Routes))
	for _, shard := range n.Config.Shards {
		if a.batchers[shard], err = newBatcher(n, shard); err != nil {
			return err
		}
	}
	a.verifyBatches()
	n.Monitor.ExportIntake()
	var filters []connect.ServerInterceptor
	if n.Config.Worker != 0 {
		n.Go(a.work)
		n.Links.Serve(TopicTerms, n.ForOwn(a.serveChunk))
		filters = append(filters, onlyShardCalls)
	} else if err := a.convene(); err != nil {
		return err
	}
	feeds, err := newFeedService(a)
	if err != nil {
		return err
	}
	s := newService(a)
	apiserver.API(n, a.verdicts.cycles, func(server *connect.Server) {
		korvanev1connect.RegisterClearingServiceHandler(server, s)
		korvanev1connect.RegisterRouteServiceHandler(server, s)
		korvanev1connect.RegisterGovernanceServiceHandler(server, newGovernance(a))
		korvanev1connect.RegisterOperatorServiceHandler(server, newOperatorService(s))
		korvanev1connect.RegisterFeedServiceHandler(server, routedFeeds{feeds})
		korvanev1connect.RegisterProofServiceHandler(server, newProofService(s))
		korvanev1connect.RegisterHistoryServiceHandler(server, routedHistory{a, apiserver.History(n, a.auditLog)})
	}, filters...)
	return n.Run(ctx)
}

// convene sets up the council, with its streams to and from the ledgers.
func (a *authority) convene() (err error) {
	n := a.node
	a.scheduler = newScheduler(a)
	n.Links.Serve(TopicTerms, n.ForPeers(a.scheduler.servePeerChunk))
	n.Links.Serve(TopicOutcomes, n.ForOwn(a.verdicts.serveOutcomes))
	collectors := make([]*collector, len(a.batchers))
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
			closed, _ := a.verdicts.cycles()
			return intake.Lapsed(n.Net(), s.Number, closed) || a.ordered(int(s.Stream), s.Root)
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
		if a.verdicts.learn(c.Closed(), c.Settled()) {
			a.scheduler.announce()
		}
		a.watch.observe(c, restored)
	}
	return nil
}

// ownBatchers returns the batchers that this process has.
func (a *authority) ownBatchers() []*batcher {
	return slices.DeleteFunc(slices.Clone(a.batchers), func(d *batcher) bool { return d == nil })
}

// ordered reports whether the log is known to have taken a batch.
func (a *authority) ordered(shard int, batch protocol.Hash) bool {
	if shard >= len(a.batchers) {
		return false
	}
	d := a.batchers[shard]
	return d != nil && intake.Ordered(d.shard.Records(), batch) || a.scheduler != nil && a.scheduler.takenByWorker(batch)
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
	a.verdicts.learn(c.Closed(), 0)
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
