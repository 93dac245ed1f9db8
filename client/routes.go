package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

const (
	// An authority is asked for its routes this often while it is in use, and sooner after a failure.
	routesEvery, routesAfterFailure = 10 * time.Second, 250 * time.Millisecond
	// routesUnused is the same for the authorities that are not being called. Otherwise a member that
	// trades a few times a minute would make seven calls for routes with each row.
	routesUnused  = 10 * time.Minute
	routesTimeout = 5 * time.Second
	// originTurn is how long all clients prefer one authority for a shard. It then fills a few
	// large batches where seven would each fill small ones, and the turns spread its work.
	originTurn = 200 * time.Millisecond
)

// routes is what one authority has said of where its shards are. It speaks only for
// itself, and whatever listens there must show its key, so nothing here needs checking.
type routes struct {
	mu      sync.Mutex
	holders []*node // by shard; nil for the authority's listed address
	asked   time.Time
	asking  bool
}

// holder returns the connection to an authority that takes a shard's calls. It never waits:
// until the routes are known, the authority's listed address passes calls on.
func (c *Client) holder(id protocol.NodeID, shard int) *node {
	n := c.seat(id)
	c.refresh(n, routesUnused)
	r := &n.routes
	r.mu.Lock()
	defer r.mu.Unlock()
	if shard < len(r.holders) && r.holders[shard] != nil {
		return r.holders[shard]
	}
	return n
}

// refresh asks an authority for its routes in the background, unless it was asked lately.
func (c *Client) refresh(n *node, lately time.Duration) {
	r := &n.routes
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.asking || time.Since(r.asked) < lately {
		return
	}
	r.asking = true
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), routesTimeout)
		defer cancel()
		c.askRoutes(ctx, n)
	}()
}

// askRoutes returns the holders that an authority names now, or nil if it names none.
func (c *Client) askRoutes(ctx context.Context, n *node) []*node {
	response, err := n.router.GetRoutes(ctx, &pb.GetRoutesRequest{})
	r := &n.routes
	r.mu.Lock()
	defer r.mu.Unlock()
	r.asking = false
	r.asked = time.Now()
	if err != nil || len(response.Addresses) != c.Network().Shards {
		return nil
	}
	c.reroute(n, response.Addresses)
	return r.holders
}

// UnconfirmedUnreachableShards lists the shards for which an authority names a worker that does not answer this client before ctx ends.
func (c *Client) UnconfirmedUnreachableShards(ctx context.Context, authority int) (shards []uint32) {
	holders := c.askRoutes(ctx, c.seat(protocol.Council.Node(authority)))
	failures := make([]error, len(holders))
	var calls sync.WaitGroup
	for shard, worker := range holders {
		if worker != nil && slices.Index(holders, worker) == shard {
			calls.Go(func() { _, failures[shard] = worker.about.GetInfo(ctx, &pb.GetInfoRequest{}) })
		}
	}
	calls.Wait()
	for shard, worker := range holders {
		if failures[slices.Index(holders, worker)] != nil {
			shards = append(shards, uint32(shard))
		}
	}
	return shards
}

// reroute keeps the connections that are still of use. It needs n.routes.mu.
func (c *Client) reroute(n *node, addresses []string) {
	old, byAddress := n.routes.holders, map[string]*node{}
	for _, worker := range old {
		if worker != nil {
			byAddress[worker.address] = worker
		}
	}
	n.routes.holders = make([]*node, len(addresses))
	for shard, address := range addresses {
		if address != "" && byAddress[address] == nil {
			byAddress[address] = n.worker(address)
		}
		n.routes.holders[shard] = byAddress[address]
	}
	for _, worker := range old {
		if worker != nil && !slices.Contains(n.routes.holders, worker) {
			worker.transport.CloseIdleConnections()
		}
	}
}

func (r *routes) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, worker := range r.holders {
		if worker != nil {
			worker.transport.CloseIdleConnections()
		}
	}
}

// rankedFor is ranked for the holders of a shard. Gather asks for the origin that other clients are using just now, even if there is one shard.
func (c *Client) rankedFor(shard int, write, gather bool) []*node {
	holders := make([]*node, protocol.Authorities)
	for i := range holders {
		holders[i] = c.holder(protocol.Council.Node(i), shard)
	}
	if write && (c.Network().Shards > 1 || !c.spread.Load() || gather) {
		return rank(holders, uint64(shard)+uint64(time.Now().UnixMilli()/originTurn.Milliseconds()), &c.laggards)
	}
	return rank(holders, uint64(c.turns[protocol.Council].Add(1)), &c.laggards)
}

// byShard runs call over parts of the rows that each fit one call and one shard, a few
// for each shard at a time. The first error stops the rest.
func (c *Client) byShard(ctx context.Context, rows []int, identity func(row int) *protocol.Identity, call func(ctx context.Context, shard int, part []int) error) error {
	network := c.Network()
	shards := make([][]int, network.Shards)
	for _, row := range rows {
		shard := network.Shard(identity(row))
		shards[shard] = append(shards[shard], row)
	}
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(protocol.Authorities + 2*(len(shards)-1))
	for left := len(rows); left > 0; {
		for shard, rows := range shards {
			if part := rows[:min(len(rows), api.MaxRows)]; len(part) > 0 {
				shards[shard] = rows[len(part):]
				left -= len(part)
				calls.Go(func() error { return call(ctx, shard, part) })
			}
		}
	}
	return calls.Wait()
}
