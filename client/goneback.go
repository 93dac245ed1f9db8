package client

import (
	"context"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/protocol"
)

// If all nodes are put back on backups, none knows that, and a read would wait for a point that is gone. Nodes that only lag
// can be told from those. A quorum has voted for each block, each with the block before it, and any two quorums share an honest node.

// goneBackEvery is how long a read waits before it asks whether that has happened, and how often a client asks at most.
const goneBackEvery = time.Second

func heightMark(g protocol.Group) api.Mark {
	if g.IsLedger() {
		return api.VersionMark(g)
	}
	return api.LogMark
}

// unlessGoneBack runs a read that must include a point of some readers. It gives [ErrLostPoint] if a group turns out to lack that.
func (c *Client) unlessGoneBack(ctx context.Context, all *readers, point Point, read func(context.Context) error) error {
	if point == (Point{}) {
		return read(ctx)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	lost := make(chan api.Mark, 1)
	watch := time.AfterFunc(goneBackEvery, func() {
		asking := context.WithValue(ctx, readersKey{}, (*readers)(nil))
		for _, g := range protocol.Groups {
			if c.lacks(asking, g, point.At(heightMark(g))) {
				lost <- heightMark(g)
				cancel()
				return
			}
		}
	})
	defer watch.Stop()
	err := read(ctx)
	if err == nil || len(lost) == 0 {
		return err
	}
	mark := <-lost
	all.forget(mark, point.At(mark))
	return ErrLostPoint
}

// lacks reports whether a group can never have ordered a block.
func (c *Client) lacks(ctx context.Context, g protocol.Group, height uint64) bool {
	for height > 1 && ctx.Err() == nil {
		if last, now := c.askedIfGoneBack[g].Load(), time.Now(); last != nil && now.Sub(*last) < goneBackEvery || !c.askedIfGoneBack[g].CompareAndSwap(last, &now) {
			_ = idle.For(ctx, goneBackEvery)
			continue
		}
		epoch := c.Network().Epoch()
		turn, cancel := context.WithTimeout(ctx, maxTimeout)
		has, err := c.askQuorum(turn, g, func(ctx context.Context, n *node) (string, error) {
			switch m, err := n.about.GetInfo(ctx, &pb.GetInfoRequest{}); {
			case err != nil:
				return "", err
			case !m.Signing:
				return "", api.Error(protocol.NotReady)
			case m.Height >= height-1:
				return "it may have that block", nil
			}
			return "", nil
		})
		cancel()
		if has != "" {
			return false
		}
		if err == nil && c.hasNoSuccessors(ctx, g, epoch) {
			return true
		}
	}
	return false
}

// hasNoSuccessors reports whether those who would know of a group's recovery are in no later epoch. A point may be from its new nodes.
func (c *Client) hasNoSuccessors(ctx context.Context, g protocol.Group, epoch uint32) bool {
	witness := protocol.Council
	if g == protocol.Council {
		witness = protocol.ReserveLedger
	}
	later, err := c.askQuorum(ctx, witness, func(ctx context.Context, n *node) (string, error) {
		m, err := n.about.GetInfo(ctx, &pb.GetInfoRequest{})
		if m.GetLogEpoch() > epoch {
			return "it is in a later epoch", err
		}
		return "", err
	})
	return later == "" && err == nil && c.Network().Epoch() == epoch
}

// forget has each reader that had come to a lost block begin again, unless its point was given.
func (all *readers) forget(mark api.Mark, height uint64) {
	for r := all; r != nil; r = r.outer {
		r.mu.Lock()
		if r.given == (Point{}) && r.counts[mark] >= height {
			clear(r.counts)
		}
		r.mu.Unlock()
	}
}
