package authority

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/monitor"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/internal/server/placement"
	"korvane.example/korvane/internal/server/shardrouter"
	"korvane.example/korvane/internal/server/shards"
	"korvane.example/korvane/protocol"
)

const (
	// routesInterval is how often routes that have not changed are told again.
	routesInterval = 500 * time.Millisecond
	// rememberedBatches is the size of each of two generations of batches that workers have taken.
	rememberedBatches = 1 << 18
)

// A scheduler is the council process's side of shard placement. It hears the workers' reports, decides which
// process holds each shard, and tells them and the other authorities.
type scheduler struct {
	node   *replica.Node
	shards *shards.Set
	router *shardrouter.Router
	own    atomic.Pointer[placement.Routes] // this authority's routes, for readers that must not wait for mu

	mu        sync.Mutex
	placement *placement.Table
	routes    placement.Map
	told      time.Time
	telling   idle.Routine
	version   uint64
	news      chan struct{} // closed when the version rises
	taken     [2]map[protocol.Hash]struct{}
}

func newScheduler(n *replica.Node, set *shards.Set, router *shardrouter.Router) *scheduler {
	f := &scheduler{node: n, shards: set, router: router, placement: placement.New(n.Net().Shards), news: make(chan struct{})}
	f.own.Store(new(placement.Routes))
	f.taken[0] = map[protocol.Hash]struct{}{}
	f.export()
	n.Links.Handle(replica.TopicRoutes, n.FromPeers(f.onRoutes))
	n.Registrar.OnPeerReplaced(f.forgetRoutes)
	n.Links.Handle(replica.TopicReport, n.FromOwn(func(msg []byte) { _, _ = f.hear(msg) })) // a bad one fails as a call too
	n.Links.Serve(replica.TopicReport, n.ForOwn(f.brief))
	n.Go(func(ctx context.Context) error {
		f.review()
		for idle.Beat(ctx, replica.RetryInterval) == nil {
			f.review()
		}
		return nil
	})
	return f
}

// review counts the council process as one more worker.
func (f *scheduler) review() {
	own := placement.Report{Shards: f.shards.Progress()}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.placement.Hear(own, time.Now())
	f.assign()
}

// assign needs f.mu.
func (f *scheduler) assign() {
	n, now := f.node, time.Now()
	before, routes := f.routes[n.ID], f.placement.Assign(now)
	changed := !slices.Equal(before.Places, routes.Places) || !slices.Equal(before.Posts, routes.Posts)
	for shard, post := range routes.Posts {
		if holder := before.Holder(shard); holder != post.Holder && post.Holder != placement.Nobody {
			n.Log.Info("a shard has a new holder", "shard", shard, "holder", post.Holder)
		}
	}
	f.routes[n.ID] = routes
	height, _, _ := n.Followers.Progress()
	f.router.Route(f.routes)
	f.shards.Obey(routes, height)
	f.own.Store(&routes)
	if f.telling.Due(true) || changed || !n.Resting() && now.Sub(f.told) >= routesInterval {
		f.told = now
		msg := routes.Append(nil)
		for _, peer := range n.Peers(protocol.Council) {
			n.Links.Send(int(peer), transport.Urgent, replica.TopicRoutes, msg)
		}
	}
	if changed {
		f.raise()
	}
}

// raise wakes the workers that wait for a briefing. It needs f.mu.
func (f *scheduler) raise() {
	close(f.news)
	f.version++
	f.news = make(chan struct{})
}

// announce has the workers briefed at once.
func (f *scheduler) announce() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.raise()
}

// onRoutes leaves them for the next review to act on, so that a Byzantine node cannot keep links churning.
func (f *scheduler) onRoutes(peer int, msg []byte) {
	routes, err := wire.Parse(msg, placement.ReadRoutes)
	if err != nil || peer == f.node.ID.Index() {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.routes[peer] = routes
}

// forgetRoutes keeps a retired authority from having a say in how much of the log is pruned.
func (f *scheduler) forgetRoutes(peer int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.routes[peer] = placement.Routes{}
}

func (f *scheduler) hear(msg []byte) (placement.Report, error) {
	report, err := wire.Parse(msg, placement.ReadReport)
	if err != nil {
		return report, err
	}
	f.node.Evidence.Report(report.Evidence...)
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.taken[0]) >= rememberedBatches {
		f.taken = [2]map[protocol.Hash]struct{}{{}, f.taken[0]}
	}
	for _, batch := range report.Ordered {
		f.taken[0][batch] = struct{}{}
	}
	f.placement.Hear(report, time.Now())
	f.assign()
	return report, nil
}

func (f *scheduler) brief(request []byte) ([]byte, error) {
	report, err := f.hear(request)
	if err != nil {
		return nil, err
	}
	f.mu.Lock()
	version, news := f.version, f.news
	f.mu.Unlock()
	if version == report.Seen {
		select {
		case <-news:
		case <-time.After(replica.RetryInterval):
		}
	}
	f.mu.Lock()
	briefing := placement.Briefing{Version: f.version, Map: f.routes}
	f.mu.Unlock()
	briefing.Height, _, _ = f.node.Followers.Progress()
	briefing.Closed, briefing.Settled = f.shards.Cycles()
	if f.node.Net().BriefsOfCommits() {
		briefing.Certified = f.shards.Certified()
	}
	briefing.Ready = f.node.Health.Readiness() == nil
	return briefing.Append(nil), nil
}

// takenByWorker reports whether a worker has lately said that the log ordered a batch.
func (f *scheduler) takenByWorker(batch protocol.Hash) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	_, young := f.taken[0][batch]
	_, old := f.taken[1][batch]
	return young || old
}

// holder returns the process that holds a shard, if it is live.
func (f *scheduler) holder(shard int) (placement.Worker, bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.placement.Holder(shard, time.Now())
}

// workers lists the authority's processes, this one first.
func (f *scheduler) workers() []placement.Worker {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.placement.Workers()
}

// live returns the numbers of the workers that have reported lately.
func (f *scheduler) live() (numbers []int) {
	for _, w := range f.workers() {
		if w.Worker != 0 && w.Live(time.Now()) {
			numbers = append(numbers, w.Worker)
		}
	}
	return numbers
}

func (f *scheduler) floor() uint64 {
	f.review()
	return f.knownFloor()
}

// knownFloor goes by the reports and routes that have been heard so far.
func (f *scheduler) knownFloor() uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	others := f.routes
	for peer := range others {
		if peer == f.node.ID.Index() || f.node.Registrar.Replacing(peer) {
			others[peer] = placement.Routes{}
		}
	}
	return f.placement.Floor(others[:], time.Now())
}

// address returns where members reach the worker that holds a shard, or nothing.
func (f *scheduler) address(shard int) string {
	routes := f.own.Load()
	place, _ := routes.Place(routes.Holder(shard))
	return place.API
}

// export shows the state of the authority's workers.
func (f *scheduler) export() {
	n := f.node
	n.Monitor.Gauge("workers", "This authority's workers.", func() float64 { return float64(f.staffing().Workers) })
	n.Monitor.Gauge("silent_workers", "This authority's workers that have stopped reporting.", func() float64 { return float64(len(f.staffing().Silent)) })
	n.Monitor.Gauge("unserved_shards", "Shards for which no process of this authority answers.", func() float64 { return float64(len(f.staffing().Unserved)) })
}

func (f *scheduler) staffing() (s apiserver.Staffing) {
	now, served := time.Now(), make([]bool, f.node.Net().Shards)
	for _, w := range f.workers() {
		if w.Worker != 0 {
			s.Workers++
		}
		if !w.Live(now) {
			s.Silent = append(s.Silent, uint32(w.Worker))
			continue
		}
		s.Backlog = s.Backlog.Join(monitor.Backlog(w.Backlog))
		for shard := range served {
			batcher, _ := w.ShardProgress(shard)
			if batcher.CaughtUp {
				served[shard] = true
				s.MissingDays = max(s.MissingDays, batcher.MissingDays) // It may be a standby.
			}
		}
	}
	s.StoredCycle = math.MaxUint64
	for shard := range served {
		if !served[shard] {
			s.Unserved = append(s.Unserved, uint32(shard))
		}
		var batcher placement.ShardProgress
		if holder, live := f.holder(shard); live {
			batcher, _ = holder.ShardProgress(shard)
		}
		s.StoredCycle = min(s.StoredCycle, batcher.Closed)
		s.MissingDays = max(s.MissingDays, batcher.MissingDays)
	}
	return s
}
