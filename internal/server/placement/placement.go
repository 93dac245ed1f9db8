package placement

import (
	"maps"
	"math"
	"slices"
	"time"

	"korvane.example/korvane/protocol"
)

const (
	// SilentAfter is how long a worker may fail to report before others are given its shards.
	SilentAfter = 1500 * time.Millisecond
	// awaitedFor is how long a switch of the protocol version waits for a silent worker, which may only be restarting.
	awaitedFor = time.Minute
	// forgottenAfter is when a silent worker leaves the list, unless it still holds a shard.
	forgottenAfter = time.Hour
	// maxKeptBlocks is how much more of the log is kept for a live holder than its peers keep for theirs.
	maxKeptBlocks = 1 << 18
)

// A Worker is what the council process knows of one process.
type Worker struct {
	Place
	Shards  []ShardProgress
	Heard   time.Time
	Backlog Backlog
}

// Live reports whether it has reported lately. The council process always has.
func (w Worker) Live(now time.Time) bool { return w.Worker == 0 || now.Sub(w.Heard) < SilentAfter }

// Awaited reports whether it has fallen silent so lately that it may be on its way back. One that returns
// with too old a release after a switch is given no block that it would misread, so to wait for it is only a courtesy.
func (w Worker) Awaited(now time.Time) bool { return !w.Live(now) && now.Sub(w.Heard) < awaitedFor }

// ShardProgress returns how far it is with a shard, if it is set up to run that.
func (w Worker) ShardProgress(shard int) (ShardProgress, bool) {
	i := slices.IndexFunc(w.Shards, func(s ShardProgress) bool { return s.Shard == shard })
	if i < 0 {
		return ShardProgress{}, false
	}
	return w.Shards[i], true
}

// A Table is the council process's list of its authority's processes. Nothing in it is saved: who
// holds a shard follows from the reports alone, so a restart changes nothing.
type Table struct {
	workers map[int]Worker
	posts   []Post
}

// New returns the table of an authority whose workers have not reported yet.
func New(shards int) *Table {
	return &Table{workers: map[int]Worker{}, posts: slices.Repeat([]Post{{Holder: Nobody, Successor: Nobody, Standby: Nobody}}, shards)}
}

// Hear takes a report.
func (c *Table) Hear(r Report, now time.Time) {
	c.workers[r.Worker] = Worker{Place: r.Place, Shards: r.Shards, Heard: now, Backlog: r.Backlog}
}

// Workers lists the processes by number.
func (c *Table) Workers() []Worker {
	return slices.SortedFunc(maps.Values(c.workers), func(a, b Worker) int { return a.Worker - b.Worker })
}

// Assign decides who runs each shard now.
//
// Of the live processes that are set up for a shard, the one with the highest number is
// to have it. Until that one has caught up, the highest that has keeps it. The lowest is the standby,
// since an authority is up only while its council process is. It follows the log all along, because
// the shard could not be rebuilt if the other authorities had lost their holders too. Any others rest.
func (c *Table) Assign(now time.Time) (routes Routes) {
	workers := c.Workers()
	for shard, before := range c.posts {
		post := Post{Holder: Nobody, Successor: Nobody, Standby: Nobody}
		for _, w := range workers {
			if shard, has := w.ShardProgress(shard); has && w.Live(now) {
				post.Successor = w.Worker
				post.Standby = min(post.Standby, w.Worker)
				if shard.CaughtUp {
					post.Holder = w.Worker
				}
			}
		}
		// Peers keep their links to a holder that is silent, since it may only be slow.
		if _, still := c.workers[before.Holder].ShardProgress(shard); post.Successor == Nobody && still {
			post.Successor = before.Holder
		}
		if post.Holder == Nobody {
			post.Holder = post.Successor
		}
		progress, _ := c.workers[post.Holder].ShardProgress(shard)
		post.Floor = progress.Floor
		c.posts[shard] = post
	}
	for _, w := range workers {
		needed := slices.ContainsFunc(c.posts, func(p Post) bool { return p.Runs(w.Worker) })
		switch {
		case w.Worker == 0:
		case needed || now.Sub(w.Heard) < forgottenAfter:
			routes.Places = append(routes.Places, w.Place)
		default:
			delete(c.workers, w.Worker)
		}
	}
	routes.Posts = slices.Clone(c.posts)
	return routes
}

// Holder returns a shard's holder, if it is live.
func (c *Table) Holder(shard int, now time.Time) (Worker, bool) {
	w, known := c.workers[c.posts[shard].Holder]
	return w, known && w.Live(now)
}

// Floor returns the first block that some shard may still need. For a shard whose holder
// is away, that is where five other authorities' checkpoints all begin or have passed:
// three of them are honest, and so the shard can be rebuilt from those. A live holder that is stuck has to do that too, in the end.
func (c *Table) Floor(peers []Routes, now time.Time) uint64 {
	least := uint64(math.MaxUint64)
	for shard, post := range c.posts {
		floors := make([]uint64, protocol.Authorities)
		for i, routes := range peers {
			if shard < len(routes.Posts) {
				floors[i] = routes.Posts[shard].Floor
			}
		}
		slices.Sort(floors)
		floor := floors[len(floors)-protocol.Council.Quorum()]
		if _, live := c.Holder(shard, now); live {
			floor = max(post.Floor, floor-min(floor, maxKeptBlocks))
		}
		least = min(least, floor)
	}
	return least
}
