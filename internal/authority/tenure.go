package authority

import (
	"context"

	"korvane.example/korvane/internal/crew"
	"korvane.example/korvane/protocol"
)

const (
	// levelBlocks is how close to the end of the log a shard must come to take over. Until
	// then no batches are sent to it, and fetching each keeps it a little behind.
	levelBlocks = 32
	// maxTaken bounds the batches that one report lists for a shard.
	maxTaken = 4096
)

// A tenure is one spell in which a seat holds its shard, and so speaks for the authority.
type tenure struct {
	// ctx ends with it. Shares then go to the next holder, so batches under way are given up.
	ctx context.Context
	end context.CancelFunc
	// from is how far the last holder may have come. Before that this one answers no
	// member, or the authority could call unknown what it has acknowledged.
	from uint64
}

func (st *seat) obey(post crew.Post, height uint64) {
	self := st.node.Config.Worker
	st.shard.Rest(!post.Runs(self))
	st.runs.Store(post.Runs(self))
	switch t := st.tenure.Load(); {
	case t == nil && post.Holder == self:
		ctx, end := context.WithCancel(context.Background())
		st.tenure.Store(&tenure{ctx, end, height})
	case t != nil && post.Holder != self:
		st.tenure.Store(nil)
		t.end()
	}
}

// serving reports whether members may be answered from this seat.
func (st *seat) serving() bool {
	t := st.tenure.Load()
	return t != nil && st.shard.Applied() >= t.from
}

func (st *seat) progress() crew.Seat {
	height, _, _ := st.node.Progress()
	applied := st.shard.Applied()
	switch {
	case !st.runs.Load():
		st.caughtUp.Store(false)
	case st.node.Ready() && applied+levelBlocks >= height:
		st.caughtUp.Store(true)
	}
	return crew.Seat{Shard: st.index, CaughtUp: st.caughtUp.Load(), Applied: applied, Floor: st.shard.Floor()}
}

// drainTaken returns the batches that the shard has taken since the last call.
func (st *seat) drainTaken() (batches []protocol.Hash) {
	st.mu.Lock()
	defer st.mu.Unlock()
	batches, st.taken = st.taken, nil
	return batches
}
