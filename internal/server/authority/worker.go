package authority

import (
	"context"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/placement"
	"korvane.example/korvane/internal/replica/transport"
)

// reportTimeout ends a report that the council process sits on.
const reportTimeout = 5 * time.Second

// work is a worker's side of shard placement. It reports, and does as it is told.
func (a *authority) work(ctx context.Context) error {
	n, c := a.node, a.node.Config
	report := placement.Report{Place: placement.Place{Worker: c.Worker, Peer: c.PeerAddress, API: c.APIAddress}}
	for ctx.Err() == nil {
		if !a.trusted() {
			a.doubt(0)
		}
		asked := time.Now()
		report.Shards, report.Evidence, report.Ordered = a.progress(), n.Evidence(), nil
		report.Backlog = placement.Backlog(n.Monitor.Intake.Backlog())
		for _, d := range a.ownBatchers() {
			report.Ordered = append(report.Ordered, d.drainTaken()...)
		}
		msg := report.Append(nil)
		call, cancel := context.WithTimeout(ctx, reportTimeout)
		reply, err := n.Links.Call(call, int(n.ID), TopicReport, msg)
		if cancel(); err != nil {
			a.trustedUntil.Store(nil) // It may be starting afresh, and know of no worker.
			// The council process cannot answer until it knows where this one is.
			n.Links.Send(int(n.ID), transport.Urgent, TopicReport, msg)
			idle.For(ctx, replica.RetryInterval/2)
			continue
		}
		briefing, err := wire.Parse(reply, placement.ReadBriefing)
		if err != nil {
			return err
		}
		report.Seen = briefing.Version
		n.FollowReadiness(briefing.Ready)
		a.verdicts.learn(briefing.Closed, briefing.Settled)
		if !a.trusted() {
			a.doubt(briefing.Height)
		}
		a.obey(briefing.Map, briefing.Height)
		a.trustedUntil.Store(new(asked.Add(placement.SilentAfter)))
	}
	return nil
}

// trusted reports whether it is too soon for the council process to have taken this one for dead.
func (a *authority) trusted() bool {
	until := a.trustedUntil.Load()
	return a.council != nil || until != nil && time.Now().Before(*until)
}

func (a *authority) doubt(height uint64) {
	for _, d := range a.ownBatchers() {
		d.doubt(height)
	}
}

// progress says how far this process is with each of its shards.
func (a *authority) progress() (batchers []placement.ShardProgress) {
	for _, d := range a.ownBatchers() {
		batchers = append(batchers, d.progress())
	}
	return batchers
}

// obey has this process run what the routes give it. Height is how far the log had come by then.
func (a *authority) obey(routes placement.Map, height uint64) {
	n := a.node
	own := routes[n.ID]
	n.Links.Route(routes)
	for _, d := range a.ownBatchers() {
		if d.index < len(own.Posts) {
			d.obey(own.Posts[d.index], height)
		}
	}
	a.routes.Store(&own)
}
