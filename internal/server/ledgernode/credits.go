package ledgernode

import (
	"context"
	"math"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/protocol"
)

func (s *statements) version() (version uint64) {
	s.books.ViewAt(func(_ *ledger.Ledger, height uint64) { version = height })
	return version
}

func (s *statements) GetCredits(ctx context.Context, request *pb.GetCreditsRequest) (*pb.GetCreditsResponse, error) {
	reached := func() uint64 { // It counts from 1, since the version is awaited even before the first cycle.
		if s.version() < request.ToVersion {
			return 0
		}
		return s.filed() + 1
	}
	response := new(pb.GetCreditsResponse)
	return response, s.read(apiserver.Unnamed(ctx), request.Pass, min(request.ToCycle, math.MaxUint64-1)+1, reached, func(records machine.Records, net *protocol.Network, member protocol.Member) {
		response.Reset()
		credits, next, more := ledger.Credits(records, member, ledger.Place{Cycle: request.Cycle, Step: request.Step}, request.ToCycle, request.ToVersion)
		response.NextCycle = next.Cycle
		response.NextStep = next.Step
		response.More = more
		for _, e := range credits {
			for _, change := range e.Changes {
				response.Movements = append(response.Movements, &pb.Movement{
					Cycle: e.Cycle, Kind: pb.Movement_Kind(e.Cause), Id: e.ID, Counterparty: e.Counterparty, Asset: net.AssetName(change.Asset), Amount: change.Amount,
				})
			}
		}
	})
}

func (s *statements) AwaitCredits(ctx context.Context, request *pb.AwaitCreditsRequest) (*pb.AwaitCreditsResponse, error) {
	leave, err := s.waits.Enter(ctx, request.Pass, 0, 0)
	if err != nil {
		return nil, err
	}
	defer leave()
	from, looked := ledger.Place{Cycle: request.Cycle, Step: request.Step}, [2]uint64{math.MaxUint64}
	more, err := apiserver.AwaitNews(ctx, request.WaitMs, func() (found bool, _ error) {
		filed, version := s.filed(), s.version()
		if looked == [2]uint64{filed, version} {
			return false, nil
		}
		looked = [2]uint64{filed, version}
		next := from
		err := s.readAdmitted(ctx, request.Pass, 0, s.filed, func(records machine.Records, _ *protocol.Network, member protocol.Member) {
			var credits []ledger.Entry
			credits, next, found = ledger.Credits(records, member, from, filed, version)
			found = found || len(credits) > 0
		})
		from = next
		return found, err
	})
	return &pb.AwaitCreditsResponse{More: more}, err
}
