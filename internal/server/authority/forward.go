package authority

import (
	"context"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"golang.org/x/sync/errgroup"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/base/tlspin"
	"korvane.example/korvane/protocol"
)

// forwardTimeout ends a call that a worker sits on, whatever the member's own timeout.
const forwardTimeout = 30 * time.Second

// atWorkers lists the calls that a worker takes. All others need the council.
var atWorkers = []string{
	rpc.ClearingServiceSubmitProcedure, rpc.ClearingServiceGetStatusProcedure,
	rpc.FeedServiceGetOutcomesProcedure, rpc.FeedServiceGetUnsettledProcedure, rpc.FeedServiceGetLastBatchProcedure,
	rpc.ProofServiceGetRowProofProcedure, rpc.HistoryServiceSignTapeProcedure, rpc.HistoryServiceReadTapeProcedure,
	rpc.NodeServiceGetInfoProcedure, rpc.NodeServiceGetEvidenceProcedure, rpc.OperatorServiceFindObligationProcedure,
}

func onlyShardCalls(next connect.ServerFunc) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		if !slices.Contains(atWorkers, spec.Procedure) {
			return connect.Errorf(connect.CodeUnimplemented, "this is a worker: call the authority's address in genesis")
		}
		return next(ctx, spec, stream)
	}
}

// batcher returns the batcher from which this process answers for a shard, or an error for the caller.
func (a *authority) batcher(shard int) (*batcher, error) {
	if shard < 0 || shard >= len(a.batchers) {
		return nil, api.Error(protocol.Malformed)
	}
	if d := a.batchers[shard]; d != nil && a.trusted() && d.serving() {
		return d, nil
	}
	return nil, api.Error(protocol.NotReady)
}

// address returns where members reach the worker that holds a shard, or nothing.
func (a *authority) address(shard int) string {
	routes := a.routes.Load()
	place, _ := routes.Place(routes.Holder(shard))
	return place.API
}

// elsewhere returns the worker to which the council process passes on a shard's calls,
// or nil. A worker passes on nothing, so a call cannot go round in circles.
func (a *authority) elsewhere(shard int) *connect.Client {
	if a.council == nil || shard < 0 {
		return nil
	}
	address := a.address(shard)
	if address == "" {
		return nil
	}
	known, ok := a.forwarders.Load(address)
	if !ok {
		transport := &http.Transport{
			DialContext:     (&net.Dialer{Timeout: 5 * time.Second}).DialContext,
			TLSClientConfig: tlspin.Client(a.node.Config.Keys.Info("", "").LinkKey), TLSHandshakeTimeout: 10 * time.Second,
			ForceAttemptHTTP2: true, MaxConnsPerHost: 2, IdleConnTimeout: time.Minute, DisableCompression: true,
			HTTP2: &http.HTTP2Config{SendPingTimeout: 3 * time.Second, PingTimeout: 7 * time.Second},
		}
		known, _ = a.forwarders.LoadOrStore(address, connect.NewClient(
			connecthttp.NewTransport(&http.Client{Transport: transport}, "https://"+address, connecthttp.WithCompressors())))
	}
	return known.(*connect.Client)
}

// fromWorker turns a worker's error into one for the member.
func fromWorker(err error) error {
	if err == nil {
		return nil
	}
	if reason := api.ReasonOf(err); reason != protocol.OK {
		return api.Error(reason)
	}
	return api.Error(protocol.NotReady)
}

// A split is the rows of one call, by the process that is to take them.
type split struct {
	here  []int
	away  map[*connect.Client][]int
	shard []int // of each row
}

func (a *authority) split(rows int, identity func(row int) *protocol.Identity) (split, error) {
	net := a.node.Net()
	s := split{shard: make([]int, rows), here: make([]int, 0, rows)}
	looked, workers := make([]bool, len(a.batchers)), make([]*connect.Client, len(a.batchers))
	for row := range rows {
		shard := net.Shard(identity(row))
		if s.shard[row] = shard; !looked[shard] {
			_, err := a.batcher(shard)
			if looked[shard] = true; err != nil {
				if workers[shard] = a.elsewhere(shard); workers[shard] == nil {
					return s, err
				}
			}
		}
		if worker := workers[shard]; worker == nil {
			s.here = append(s.here, row)
		} else if s.away == nil {
			s.away = map[*connect.Client][]int{worker: {row}}
		} else {
			s.away[worker] = append(s.away[worker], row)
		}
	}
	return s, nil
}

// forward starts a call to each worker. Call returns what is to be done with the response,
// and wait does that once all have come.
func (s split) forward(ctx context.Context, call func(context.Context, rpc.ClearingServiceClient, []int) (merge func(), err error)) (wait func() error) {
	if len(s.away) == 0 {
		return func() error { return nil }
	}
	ctx, cancel := context.WithTimeout(ctx, forwardTimeout)
	calls, ctx := errgroup.WithContext(ctx)
	var mu sync.Mutex
	var merges []func()
	for worker, rows := range s.away {
		calls.Go(func() error {
			merge, err := call(ctx, rpc.NewClearingServiceClient(worker), rows)
			mu.Lock()
			defer mu.Unlock()
			merges = append(merges, merge)
			return err
		})
	}
	return func() error {
		defer cancel()
		if err := calls.Wait(); err != nil {
			return fromWorker(err)
		}
		for _, merge := range merges {
			merge()
		}
		return nil
	}
}

// pick returns the items at the given rows, which rise.
func pick[T any](items []T, rows []int) []T {
	if len(rows) == len(items) {
		return items
	}
	picked := make([]T, len(rows))
	for i, row := range rows {
		picked[i] = items[row]
	}
	return picked
}

func (s *service) GetRoutes(context.Context, *pb.GetRoutesRequest) (*pb.GetRoutesResponse, error) {
	response := &pb.GetRoutesResponse{Addresses: make([]string, len(s.batchers))}
	for shard := range s.batchers {
		response.Addresses[shard] = s.address(shard)
	}
	return response, nil
}
