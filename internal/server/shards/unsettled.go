package shards

import (
	"context"
	"encoding/binary"
	"math"
	"time"

	"korvane.example/korvane/api"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/server/feed"
	"korvane.example/korvane/protocol"
)

const (
	// UnsettledTimeout ends the reading of one page for another process.
	UnsettledTimeout = 20 * time.Second
	// MaxUnsettledBytes allows each obligation of a page thirteen numbers of the longest encoding.
	MaxUnsettledBytes = 13 * binary.MaxVarintLen64 * api.MaxRows
)

// An UnsettledRequest asks for a page of [feed.Feed.Unsettled], as a council process needs it to work out a member's funding.
type UnsettledRequest struct {
	// Caller is whose turn the page takes: the member's, or that of the authority which asks.
	Caller string
	Member protocol.Member
	Shard  int
	From   feed.Cursor
	Batch  uint64
	// Sums asks for the sums of all the pages instead, by a configuration version or a later one. Only an authority's own processes are asked that.
	Sums          bool
	ConfigVersion uint32
}

// An UnsettledPage is the same at every honest holder of the shard.
type UnsettledPage struct {
	Obligations []council.Unsettled
	// Next has a later cycle than the request after the last page.
	Next feed.Cursor
}

func appendCursor(b []byte, c feed.Cursor) []byte {
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(b, c.Cycle), c.First), c.Row)
}

func readCursor(r *wire.Reader) feed.Cursor {
	return feed.Cursor{
		Cycle: r.Uint(),
		First: r.Uint(),
		Row:   r.Uint32(),
	}
}

// Encode returns the request as it is sent on [replica.TopicUnsettled].
func (q UnsettledRequest) Encode() []byte {
	b := wire.AppendUint(wire.AppendUint(wire.AppendBytes(nil, []byte(q.Caller)), q.Member), q.Shard)
	b = wire.AppendUint(appendCursor(b, q.From), q.Batch)
	if q.Sums {
		return wire.AppendUint(b, q.ConfigVersion)
	}
	return b
}

// ParseUnsettledRequest undoes Encode, and refuses a shard that does not exist.
func (set *Set) ParseUnsettledRequest(data []byte) (UnsettledRequest, error) {
	return wire.Parse(data, func(r *wire.Reader) UnsettledRequest {
		q := UnsettledRequest{
			Caller: r.Text(),
			Member: protocol.Member(r.UpTo(math.MaxInt32)), // Higher numbers are those of venues' feeds.
			Shard:  int(r.UpTo(uint64(len(set.batchers) - 1))),
			From:   readCursor(r),
			Batch:  r.Uint(),
			Sums:   r.Len() > 0,
		}
		if q.Sums {
			q.ConfigVersion = r.Uint32()
		}
		return q
	})
}

// ReadUnsettledPage reads what [Feeds.Unsettled] returns.
func ReadUnsettledPage(r *wire.Reader) UnsettledPage {
	return UnsettledPage{
		Obligations: wire.List(r, 11, council.ReadUnsettled),
		Next:        readCursor(r),
	}
}

// ReadSums reads what [Feeds.Unsettled] returns to a request for sums.
func ReadSums(r *wire.Reader) feed.Sums {
	sums := feed.Sums{Visited: r.Uint()}
	if r.Len() > 0 {
		sums.Encoded = r.Rest()
	}
	return sums
}

// Unsettled returns the encoded page or sums of a shard that this process holds, or nothing if it has not come so far.
func (r Feeds) Unsettled(ctx context.Context, q UnsettledRequest) (data []byte, _ error) {
	d, err := r.here.set.batcher(q.Shard)
	if err != nil {
		return nil, ErrNotHeld
	}
	if q.Sums {
		return r.here.sums(ctx, d, q)
	}
	read := func(f *feed.Feed) (feed.Page, error) { return f.Unsettled(ctx, feed.Reader(q.Member), q.From, q.Batch) }
	_, err = r.here.inTurn(ctx, q.Caller, q.From.Cycle, func() (feed.Page, error) { return r.here.read(ctx, q.Caller, d, read) }, func(page feed.Page) error {
		data = appendCursor(wire.AppendList(nil, page.Outcomes, appendUnsettled), page.Next)
		return nil
	})
	return data, err
}

func appendUnsettled(o feed.Outcome, b []byte) []byte { return o.ForFunding().Append(b) }

// ServeUnsettled answers a worker's own council process.
func (r Feeds) ServeUnsettled(request []byte) ([]byte, error) {
	q, err := r.here.set.ParseUnsettledRequest(request)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), UnsettledTimeout)
	defer cancel()
	return r.Unsettled(ctx, q)
}
