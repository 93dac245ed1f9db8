package authority

import (
	"context"
	"errors"
	"sync"

	"korvane.example/korvane/api"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/internal/server/feed"
	"korvane.example/korvane/internal/server/shards"
	"korvane.example/korvane/protocol"
)

const (
	// pagesPerCaller is how many pages are fetched at once for one member, or for one peer.
	pagesPerCaller = 4
	// pagesPerLink is how many are asked at once of one worker, or of the peers. Settlement needs the link's other calls.
	pagesPerLink = 16
	// thePeers stands for them among the workers' numbers.
	thePeers = -1
)

// turns lets so many go ahead at once for each key.
type turns[K comparable] struct {
	each   int
	places sync.Map
}

func (t *turns[K]) do(ctx context.Context, key K, work func() ([]byte, error)) ([]byte, error) {
	known, _ := t.places.LoadOrStore(key, make(chan struct{}, t.each))
	places := known.(chan struct{})
	select {
	case places <- struct{}{}:
		defer func() { <-places }()
		return work()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// unsettledPages fetches members' unsettled obligations from wherever each shard is.
type unsettledPages struct {
	*scheduler
	feeds   shards.Feeds
	callers turns[string]
	links   turns[int]
}

func newUnsettledPages(s *scheduler, feeds shards.Feeds) *unsettledPages {
	p := &unsettledPages{scheduler: s, feeds: feeds, callers: turns[string]{each: pagesPerCaller}, links: turns[int]{each: pagesPerLink}}
	s.node.Links.Serve(replica.TopicUnsettled, func(from int, request []byte) ([]byte, error) {
		return s.node.ForPeers(func(request []byte) ([]byte, error) { return p.servePeer(protocol.NodeID(from), request) })(from, request)
	})
	return p
}

// get returns a page. It turns to the peers for a shard that the authority
// lacks, since every shard can have five holders though no three authorities have them all.
func (p *unsettledPages) get(ctx context.Context, q shards.UnsettledRequest) (shards.UnsettledPage, error) {
	data, err := patiently(ctx, func() ([]byte, error) {
		return p.callers.do(ctx, p.node.Net().FirmNamed(q.Caller), func() ([]byte, error) {
			data, err := p.own(ctx, q)
			if !errors.Is(err, shards.ErrNotHeld) {
				return data, err
			}
			return p.links.do(ctx, thePeers, func() ([]byte, error) { return p.fromPeers(ctx, q), nil })
		})
	})
	if err != nil {
		return shards.UnsettledPage{}, err
	}
	return wire.Parse(data, shards.ReadUnsettledPage)
}

// sums is get for the sums of all the pages, or how far the shard has come with them. It fails with [shards.ErrNotHeld] if the authority lacks the shard.
func (p *unsettledPages) sums(ctx context.Context, q shards.UnsettledRequest) (feed.Sums, error) {
	data, err := patiently(ctx, func() ([]byte, error) {
		return p.callers.do(ctx, p.node.Net().FirmNamed(q.Caller), func() ([]byte, error) { return p.own(ctx, q) })
	})
	if err != nil {
		return feed.Sums{}, err
	}
	return wire.Parse(data, shards.ReadSums)
}

// patiently gives a shard that is behind a moment to catch up.
func patiently(ctx context.Context, ask func() ([]byte, error)) ([]byte, error) {
	for pause := shardPause; ; pause *= 2 {
		data, err := ask()
		if err != nil || len(data) > 0 {
			return data, err
		}
		if pause > shardPauses*shardPause || idle.For(ctx, pause) != nil {
			return nil, api.Error(protocol.NotReady)
		}
	}
}

// own asks whichever of this authority's processes holds the shard.
func (p *unsettledPages) own(ctx context.Context, q shards.UnsettledRequest) ([]byte, error) {
	holder, live := p.holder(q.Shard)
	at := transport.At(int(p.node.ID), holder.Worker)
	switch {
	case !live || !p.node.Links.Alive(at):
		return nil, shards.ErrNotHeld
	case holder.Worker == 0:
		return p.feeds.Unsettled(ctx, q)
	}
	return p.links.do(ctx, holder.Worker, func() ([]byte, error) {
		// The worker reads on if the call ends, so the call keeps its turn until then.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shards.UnsettledTimeout)
		defer cancel()
		data, err := p.node.Links.Call(ctx, at, replica.TopicUnsettled, q.Encode())
		if err != nil {
			return nil, shards.ErrNotHeld
		}
		return data, nil
	})
}

// fromPeers returns a page that more authorities give than could be Byzantine, or nothing. A handover meanwhile may have retired one of those.
func (p *unsettledPages) fromPeers(ctx context.Context, q shards.UnsettledRequest) []byte {
	epoch := p.node.Net().Epoch()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shards.UnsettledTimeout)
	defer cancel()
	data := p.agreed(transport.WithMaxReply(ctx, shards.MaxUnsettledBytes), replica.TopicUnsettled, q.Encode(), overrunPatience)
	if p.node.Net().Epoch() != epoch {
		return nil
	}
	return data
}

// servePeer answers another authority, whose own worker is away.
func (p *unsettledPages) servePeer(peer protocol.NodeID, request []byte) ([]byte, error) {
	q, err := p.shards.ParseUnsettledRequest(request)
	if err != nil || q.Sums || !p.node.Ready() {
		return nil, err
	}
	q.Caller = "\x00" + peer.String() // No member has such a name.
	ctx, cancel := context.WithTimeout(context.Background(), shards.UnsettledTimeout)
	defer cancel()
	return p.callers.do(ctx, p.node.Net().FirmNamed(q.Caller), func() ([]byte, error) { return p.own(ctx, q) })
}
