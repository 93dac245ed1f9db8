// Package worker is a process that runs some of an authority's shards on another host. It reads the log
// from its council process, and deals with members and with the other authorities' workers directly.
package worker

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/internal/server/logtail"
	"korvane.example/korvane/internal/server/placement"
	"korvane.example/korvane/internal/server/shardrouter"
	"korvane.example/korvane/internal/server/shards"
	"korvane.example/korvane/protocol"
)

const (
	// reportTimeout ends a report that the council process sits on.
	reportTimeout = 5 * time.Second
	// hungAfter is how long the disk may store nothing before the worker falls silent, and so gives its shards to their standbys.
	hungAfter = 10 * time.Second
	// outcomesTimeout ends the fetching of one list of outcomes.
	outcomesTimeout = 10 * time.Second
)

type worker struct {
	*logtail.Tail
	node   *replica.Node
	router *shardrouter.Router
	shards *shards.Set
	// councilReady is what the council process last said of its own readiness.
	councilReady atomic.Bool
	// trustedUntil is when the worker's shards may go to another, unless it has reported again.
	trustedUntil atomic.Pointer[time.Time]
	stalls       stalls
}

// Run runs the worker until ctx ends or it fails. The router must be the one under options.Links.
func Run(ctx context.Context, options replica.Options, router *shardrouter.Router) error {
	w := &worker{Tail: logtail.New(options.Config, options.Links), router: router}
	n, err := replica.OpenMirror(options, w, w)
	if err != nil {
		return err
	}
	w.node = n
	w.shards, err = shards.Open(n, w)
	if err != nil {
		return err
	}
	n.TellServed(func() replica.ShardSet { return router.Quorate(w.stalls.without(w.shards.Served())) })
	if err := w.Attach(n); err != nil {
		return err
	}
	n.Go(w.report)
	w.shards.DiscardLapsed(func() uint64 { return 0 }) // A worker knows only of its own shards.
	n.Links.Serve(replica.TopicOwnBlobs, n.ForOwn(n.Fetcher.ServeBlobs))
	n.Links.Serve(replica.TopicTerms, n.ForOwn(w.shards.ServeChunk))
	if err := w.serveAPI(); err != nil {
		return err
	}
	return n.Run(ctx)
}

// report is a worker's side of shard placement. It reports to the council process, and does as it is told.
func (w *worker) report(ctx context.Context) error {
	n, c := w.node, w.node.Config
	report := placement.Report{Place: placement.Place{Worker: c.Worker, Peer: c.PeerAddress, API: c.APIAddress}}
	var height uint64 // of the council process, at its last briefing
	for ctx.Err() == nil {
		if w.hung() {
			idle.For(ctx, replica.RetryInterval)
			continue
		}
		if !w.Trusted() {
			w.shards.Doubt(0)
		}
		asked := time.Now()
		report.Shards = w.shards.Progress()
		w.stalls.observe(report.Shards, height)
		if w.Astray() {
			report.Shards = nil // It still reports, or the next run of its council process could not answer it.
		}
		report.Evidence = n.Evidence.List()
		report.Backlog = placement.Backlog(n.Monitor.Intake.Backlog())
		report.Ordered = w.shards.DrainOrdered()
		msg := report.Append(nil)
		call, cancel := context.WithTimeout(ctx, reportTimeout)
		reply, err := n.Links.Call(call, int(n.ID), replica.TopicReport, msg)
		cancel()
		if err != nil {
			w.trustedUntil.Store(nil) // It may be starting afresh, and know of no worker.
			// The council process cannot answer until it knows where this one is.
			n.Links.Send(int(n.ID), transport.Urgent, replica.TopicReport, msg)
			idle.For(ctx, replica.RetryInterval/2)
			continue
		}
		briefing, err := wire.Parse(reply, placement.ReadBriefing)
		if err != nil {
			return err
		}
		report.Seen = briefing.Version
		height = briefing.Height
		w.councilReady.Store(briefing.Ready)
		w.shards.LearnOfCommit(briefing.Certified)
		w.shards.LearnCycles(briefing.Closed, briefing.Settled)
		w.shards.Scheduler.Settled(briefing.Settled)
		if !w.Trusted() {
			w.shards.Doubt(briefing.Height)
		}
		w.router.Route(briefing.Map)
		w.shards.Obey(briefing.Map[n.ID], briefing.Height)
		w.trustedUntil.Store(new(asked.Add(placement.SilentAfter)))
	}
	return nil
}

func (w *worker) hung() bool { return w.node.Fetcher.Blobs.Stalled() > hungAfter }

// Trusted implements [shards.Process]. It reports whether it is too soon for the council process to have taken this one for dead.
func (w *worker) Trusted() bool {
	until := w.trustedUntil.Load()
	return until != nil && time.Now().Before(*until)
}

// Outcomes implements [shards.Process]. It asks the council process.
func (w *worker) Outcomes(q outcome.Query, mayRecall bool) (outcome.Outcomes, error) {
	ctx, cancel := context.WithTimeout(context.Background(), outcomesTimeout)
	defer cancel()
	reply, err := w.node.Links.Call(ctx, int(w.node.ID), replica.TopicOutcomes, wire.AppendBool(q.Append(nil), mayRecall))
	switch {
	case err != nil:
		return nil, err
	case len(reply) == 0 && mayRecall:
		return nil, replica.ErrArchiveAway
	case len(reply) == 0:
		return nil, replica.ErrArchived
	}
	return wire.Parse(reply, outcome.ReadOutcomes)
}

// Elsewhere implements [shards.Process]. A worker passes on nothing, so a call cannot go round in circles.
func (*worker) Elsewhere(int) *connect.Client { return nil }

// OrderedElsewhere implements [shards.Process]. A worker hears of no batches but its own shards'.
func (*worker) OrderedElsewhere(protocol.Hash) bool { return false }

// Readiness implements [replica.Mirror].
func (w *worker) Readiness() error {
	if w.hung() {
		return errors.New("its disk hangs")
	}
	if w.Astray() {
		return errors.New("its history is not that of its council process")
	}
	if !w.councilReady.Load() {
		return errors.New("its council process is not ready")
	}
	return nil
}

// AskForBlobs implements [replica.Siblings]. It asks the council process, which asks the other workers.
func (w *worker) AskForBlobs(ctx context.Context, request []byte, accept func(reply []byte) bool) {
	shards.AskProcesses(ctx, w.node, []int{0}, request, accept)
}

// Floor implements [replica.Siblings]. A worker has no log to keep for others.
func (*worker) Floor() uint64 { return math.MaxUint64 }

// MissingDays implements [replica.Siblings]. A worker answers only for its own shards.
func (*worker) MissingDays() uint32 { return 0 }
