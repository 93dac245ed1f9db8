package shards

import (
	"context"
	"errors"
	"io"

	"connectrpc.com/connect/v2"

	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/server/shardrouter"
)

// relay makes a call about a shard at the worker that holds it. Why is the reason
// that this process cannot answer, which stands if no worker can either.
func (set *Set) relay(ctx context.Context, authToken *pb.Pass, shard int, why error, call func(context.Context, *connect.Client) error) error {
	leave, err := set.relays.Enter(ctx, authToken, 0, 0)
	if err != nil {
		return err
	}
	defer leave()
	worker := set.process.Elsewhere(shard)
	if worker == nil {
		return why
	}
	return fromWorker(call(ctx, worker))
}

// atHolder answers a call about one shard: with here if this process holds that, and
// otherwise by making the same call with a client of the worker that does.
func atHolder[Service any, Request interface{ GetPass() *pb.Pass }, Response any](ctx context.Context, set *Set, shard int, request Request,
	here Service, client func(*connect.Client) Service, method func(Service, context.Context, Request) (Response, error)) (response Response, err error) {
	if _, err = set.batcher(shard); err == nil {
		return method(here, ctx, request)
	}
	err = set.relay(ctx, request.GetPass(), shard, err, func(ctx context.Context, worker *connect.Client) (err error) {
		ctx, cancel := context.WithTimeout(ctx, forwardTimeout)
		defer cancel()
		response, err = method(client(worker), ctx, request)
		return err
	})
	return response, err
}

// Feeds has the feed's calls answered wherever their shard is.
type Feeds struct{ here *feedService }

func feedsAt(worker *connect.Client) rpc.FeedServiceHandler { return rpc.NewFeedServiceClient(worker) }

func (r Feeds) GetOutcomes(ctx context.Context, q *pb.GetOutcomesRequest) (*pb.GetOutcomesResponse, error) {
	return atHolder(ctx, r.here.set, int(q.Shard), q, rpc.FeedServiceHandler(r.here), feedsAt, rpc.FeedServiceHandler.GetOutcomes)
}

func (r Feeds) GetUnsettled(ctx context.Context, q *pb.GetUnsettledRequest) (*pb.GetUnsettledResponse, error) {
	return atHolder(ctx, r.here.set, int(q.Shard), q, rpc.FeedServiceHandler(r.here), feedsAt, rpc.FeedServiceHandler.GetUnsettled)
}

func (r Feeds) GetLastBatch(ctx context.Context, q *pb.GetLastBatchRequest) (*pb.GetLastBatchResponse, error) {
	return atHolder(ctx, r.here.set, int(q.Shard), q, rpc.FeedServiceHandler(r.here), feedsAt, rpc.FeedServiceHandler.GetLastBatch)
}

func (r Feeds) GetEvents(ctx context.Context, q *pb.GetEventsRequest) (*pb.GetEventsResponse, error) {
	return atHolder(ctx, r.here.set, int(q.Shard), q, rpc.FeedServiceHandler(r.here), feedsAt, rpc.FeedServiceHandler.GetEvents)
}

func (r Feeds) AwaitEvents(ctx context.Context, q *pb.AwaitEventsRequest) (*pb.AwaitEventsResponse, error) {
	return atHolder(ctx, r.here.set, int(q.Shard), q, rpc.FeedServiceHandler(r.here), feedsAt, rpc.FeedServiceHandler.AwaitEvents)
}

// routedHistory does the same for shards' audit logs.
type routedHistory struct {
	set  *Set
	here rpc.HistoryServiceHandler
}

type auditLogSigner interface {
	SignTape(context.Context, *pb.SignTapeRequest) (*pb.SignTapeResponse, error)
}

func (r routedHistory) SignTape(ctx context.Context, q *pb.SignTapeRequest) (*pb.SignTapeResponse, error) {
	if q.Shard == nil {
		return r.here.SignTape(ctx, q)
	}
	at := func(worker *connect.Client) auditLogSigner { return rpc.NewHistoryServiceClient(worker) }
	return atHolder(ctx, r.set, int(*q.Shard), q, auditLogSigner(r.here), at, auditLogSigner.SignTape)
}

func (r routedHistory) ReadTape(ctx context.Context, q *pb.ReadTapeRequest, out rpc.HistoryServiceReadTapeServerStream) error {
	if q.Shard == nil {
		return r.here.ReadTape(ctx, q, out)
	}
	shard := int(*q.Shard)
	_, why := r.set.batcher(shard)
	if why == nil {
		return r.here.ReadTape(shardrouter.About(ctx, shard), q, out)
	}
	return r.set.relay(ctx, q.Pass, shard, why, func(ctx context.Context, worker *connect.Client) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		in, err := rpc.NewHistoryServiceClient(worker).ReadTape(ctx, q)
		if err != nil {
			return err
		}
		defer in.Close()
		defer cancel() // This runs first, so that Close does not wait for the worker.
		for err == nil {
			var part *pb.ReadTapeResponse
			if part, err = in.Receive(); errors.Is(err, io.EOF) {
				return nil
			} else if err == nil {
				err = out.Send(part)
			}
		}
		return err
	})
}
