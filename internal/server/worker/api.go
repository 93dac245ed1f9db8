package worker

import (
	"context"
	"slices"

	"connectrpc.com/connect/v2"

	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/internal/server/shards"
)

// atWorkers lists the calls that a worker takes. All others need the council.
var atWorkers = []string{
	rpc.RecoveryServiceCheckHistoryProcedure, rpc.RecoveryServiceCheckTapeProcedure,
	rpc.ClearingServiceSubmitProcedure, rpc.ClearingServiceGetStatusProcedure,
	rpc.MatchingServiceGetSidesProcedure, rpc.MatchingServiceListSidesProcedure, rpc.MatchingServiceGetVetoesProcedure, rpc.MatchingServiceFindModificationsProcedure,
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

// A service has the calls about shards. The rest of each service is there so that onlyShardCalls can say where to go.
type service struct {
	*shards.Service
	councilCalls
}

type councilCalls struct {
	rpc.UnimplementedClearingServiceHandler
	rpc.UnimplementedGovernanceServiceHandler
	rpc.UnimplementedOperatorServiceHandler
	rpc.UnimplementedProofServiceHandler
	rpc.UnimplementedRouteServiceHandler
}

func (w *worker) serveAPI() error {
	feeds, err := w.shards.OpenFeeds()
	if err != nil {
		return err
	}
	w.node.Links.Serve(replica.TopicUnsettled, w.node.ForOwn(feeds.ServeUnsettled))
	s := service{Service: shards.NewService(w.shards)}
	apiserver.API(w.shards.Scheduler, w.shards.Cycles, apiserver.NoWorkers, func(server *connect.Server) {
		rpc.RegisterRecoveryServiceHandler(server, w.shards.Keeper(nil))
		rpc.RegisterClearingServiceHandler(server, s)
		rpc.RegisterMatchingServiceHandler(server, s.Matching())
		rpc.RegisterRouteServiceHandler(server, s)
		rpc.RegisterGovernanceServiceHandler(server, s)
		rpc.RegisterOperatorServiceHandler(server, s)
		rpc.RegisterFeedServiceHandler(server, feeds)
		rpc.RegisterProofServiceHandler(server, s)
		rpc.RegisterHistoryServiceHandler(server, w.shards.History(nil))
	}, onlyShardCalls)
	return nil
}
