// Package authority is the council process of one of the seven authorities. It has the log, runs the
// council behind it, keeps the clock, and serves the API. It runs the shards of intake itself (package shards),
// or assigns them to workers on other hosts (package worker) and passes on the calls about them.
package authority

import (
	"context"
	"path/filepath"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect/v2"

	"korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/council/reservation"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/internal/server/shardrouter"
	"korvane.example/korvane/internal/server/shards"
	"korvane.example/korvane/protocol"
)

type authority struct {
	node       *replica.Node
	shards     *shards.Set
	council    *replica.Follower[*council.Council, []machine.Bulletin]
	clock      *clock
	gatherer   *gatherer
	searches   *searchRecord
	receipts   [len(protocol.Groups)]*replica.Inbox
	held       protocol.Slot // what the log was last held for, so that an attempt holds it only once
	sentAhead  bool          // whether the present block's instructions have gone out before its job
	lookahead  *lookahead
	canvasser  *canvasser
	scheduler  *scheduler
	watch      *watch
	mandates   atomic.Pointer[mandatesInForce]
	forwarders sync.Map // a *connect.Client for each worker's address

	gatewaySeals atomic.Pointer[sealsInForce]
}

// Run runs the council process until ctx ends or it fails. The router must be the one under options.Links.
func Run(ctx context.Context, options replica.Options, router *shardrouter.Router) error {
	a := new(authority)
	n, err := replica.Open(options, a, a)
	if err != nil {
		return err
	}
	a.node = n
	a.shards, err = shards.Open(n, a)
	if err != nil {
		return err
	}
	n.TellServed(func() replica.ShardSet { return router.Quorate(a.shards.Served()) })
	a.scheduler = newScheduler(n, a.shards, router)
	a.serveWorkers()
	a.shards.DiscardLapsed(func() uint64 { return a.scheduler.staffing().StoredCycle })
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
	seals, err := newSealService(s)
	if err != nil {
		return err
	}
	mandates := newMandateService(s, feeds)
	apiserver.API(a.shards.Scheduler, a.shards.Cycles, a.scheduler.staffing, func(server *connect.Server) {
		korvanev1connect.RegisterClearingServiceHandler(server, s)
		korvanev1connect.RegisterMandateServiceHandler(server, mandates)
		korvanev1connect.RegisterFundingServiceHandler(server, newFundingService(mandates, feeds))
		korvanev1connect.RegisterSealServiceHandler(server, seals)
		korvanev1connect.RegisterMatchingServiceHandler(server, s.Matching())
		korvanev1connect.RegisterRouteServiceHandler(server, s)
		korvanev1connect.RegisterGovernanceServiceHandler(server, newGovernance(a))
		korvanev1connect.RegisterOperatorServiceHandler(server, newOperatorService(s))
		korvanev1connect.RegisterFeedServiceHandler(server, feeds)
		korvanev1connect.RegisterRecoveryServiceHandler(server, commitPaths{Keeper: a.shards.Keeper(a.council), authority: a, turns: apiserver.NewTurns()})
		korvanev1connect.RegisterProofServiceHandler(server, s)
		korvanev1connect.RegisterHistoryServiceHandler(server, a.shards.History(a.council))
	})
	return nil
}

// convene sets up the council, with its streams to and from the ledgers.
func (a *authority) convene() (err error) {
	n := a.node
	n.Links.Serve(replica.TopicTerms, n.ForPeers(a.scheduler.servePeerChunk))
	a.gatherer = newGatherer(a.scheduler)
	a.searches, err = openSearchRecord(filepath.Join(n.Config.DataDir, "searches"), n.Log)
	if err != nil {
		return err
	}
	a.council, err = replica.Follow(n, replica.Setup[*council.Council, []machine.Bulletin]{
		Name: "council",
		Build: func(records machine.Records) *council.Council {
			c := council.New(n.Net(), records)
			if n.DraftsEveryBook {
				c.DraftEveryBook()
			}
			return c
		},
		Emit: a.emit,
		Work: a.runJob,
	})
	if err != nil {
		return err
	}
	n.Log.Info("the council's memory if members use up every total", "worst_gb", council.WorstMemory(n.Net())/1e9, "limit_gb", debug.SetMemoryLimit(-1)/1e9)
	a.gatherer.history = a.council.History()
	a.clock = newClock(n, a.gatherer, a.shards.Scheduler.Due)
	a.lookahead = newLookahead(n, a.council, a.clock)
	a.canvasser, err = openCanvasser(n, a.lookahead)
	if err != nil {
		return err
	}
	for _, ledger := range protocol.Ledgers {
		n.Attester.Publishes(protocol.Instruction, int(ledger), a.council.Records())
		a.receipts[ledger] = n.Inbox(protocol.Receipt, ledger, a.council.Records())
	}
	n.Registrar.Lost = a.recovering
	n.Go(a.handOver)
	a.watch = newWatch(n, a.council.History())
	return nil
}

func (a *authority) send(instructions []machine.Bulletin) {
	for _, instruction := range instructions {
		a.node.Attester.Announce(instruction)
	}
}

// emit acts on what the council has done in one block.
func (a *authority) emit(c *council.Council, instructions []machine.Bulletin, restored bool) {
	if !a.sentAhead {
		a.send(instructions)
	}
	a.sentAhead = false
	if awaited := c.Awaited(); len(awaited) > 0 && awaited[0] != a.held {
		a.held = awaited[0]
		a.node.HoldFor(maxHold+tripsToReceipts*a.clock.distance(), awaited...)
	}
	a.clock.observe(c)
	a.shards.Scheduler.Committed(c.Settled())
	a.shards.Scheduler.Settled(c.Reported())
	a.node.ExpectSwitch(c.Governance().Switching())
	for _, ledger := range protocol.Ledgers {
		a.receipts[ledger].Expect(c.Received(ledger), c.ReceiptLimits(ledger, replica.InboxWindow))
		var until uint32
		if c.GivesUp(ledger) {
			until = c.Epoch() + 1
		}
		a.node.Disown(ledger, until)
		a.receipts[ledger].Taken(c.Received(ledger))
	}
	a.gatherer.follow(c)
	a.mandates.Store(mandatesOf(c.Governance()))
	newlySettled := a.shards.LearnCycles(c.Closed(), c.Settled())
	if newlySettled {
		a.scheduler.announce()
	}
	a.watch.observe(c, restored)
	a.gatewaySeals.Store(&sealsInForce{Book: c.GatewaySeals(), net: c.Network()})
}

// Spent implements [replica.Role].
func (a *authority) Spent(s protocol.Claim) bool {
	if s.Kind == protocol.BatchStored {
		closed, _ := a.shards.Cycles()
		return intake.Lapsed(a.node.Net(), s.Number, closed) || a.shards.Ordered(int(s.Stream), s.Root)
	}
	return a.clock.spent(s)
}

// Answered implements [replica.Role].
func (a *authority) Answered(row []byte) bool { return reservation.Answered(a.council.Records(), row) }

// Saw implements [replica.Role].
func (a *authority) Saw(slot protocol.Slot) { a.watch.Saw(slot, a.node.Health.Witnessed()) }

// Settlement implements [replica.Role].
func (a *authority) Settlement() (settled uint64, _ replica.OpenLock) {
	overview, _, lock := a.watch.Now()
	return overview.Settled, lock
}

// runJob does the council's job, if it has one. The council can be read meanwhile.
func (a *authority) runJob(ctx context.Context, c *council.Council) (resume func() []machine.Bulletin, err error) {
	job := c.Job()
	if job == nil {
		return nil, nil
	}
	a.sentAhead = len(job.Issued()) > 0
	if a.sentAhead {
		a.shards.LearnOfCommit(c.Settled() + 1)
		a.scheduler.announce()
	}
	a.send(job.Issued())
	a.lookahead.councilBusy.Store(true)
	defer a.lookahead.councilBusy.Store(false)
	resume = func() []machine.Bulletin { return c.Resume(job) }
	if job.NeedsDraft() {
		draft, err := a.gatherer.awaitDraft(ctx, c)
		if err != nil {
			return nil, err
		}
		job.Stage(draft)
		return resume, nil
	}
	// Readers hear of a cut at once. They hear of a commit's outcomes when its cycle is concluded.
	a.shards.LearnCycles(c.Closed(), 0)
	var tally *council.Tally
	if job.NeedsTally() {
		tally, err = a.gatherer.await(ctx, c)
		if err != nil {
			return nil, err
		}
		a.node.Log.Debug("tallied", "kind", protocol.Cut.String(), "stream", 0, "number", tally.Cycle()) // for bench/trace.py
	}
	if err := a.searches.run(job, tally); err != nil {
		return nil, err
	}
	return resume, nil
}
