package authority

import (
	"context"
	"slices"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/protocol"
)

// maxOpenRequests bounds what piles up for one ledger while it is out of reach. Past it, only members with few requests open are let in.
const maxOpenRequests = 1 << 16

// A ledgerSet says which ledgers must answer a call's requests.
type ledgerSet struct{ titleNet, reserve bool }

func ledgersOf(requests []*pb.ReservationRequest) ledgerSet {
	return ledgerSet{
		titleNet: slices.ContainsFunc(requests, func(q *pb.ReservationRequest) bool { return q.GetAsset() != protocol.CashName }),
		reserve:  slices.ContainsFunc(requests, func(q *pb.ReservationRequest) bool { return q.GetAsset() == protocol.CashName }),
	}
}

// backlogged reports whether more than limit requests await one of these ledgers, and a signer of the new ones has more than an
// equal part of that limit there. Other members are let in, or a Byzantine authority could starve them all by keeping up a backlog.
func (l ledgerSet) backlogged(c *council.Council, requests []protocol.Request, limit int) bool {
	equalPart := limit / max(1, c.Network().Firms())
	at := func(ledger protocol.Group) bool {
		hasEnough := func(q protocol.Request) bool { return c.Reservations().OpenRequestsBy(q.Signer(), ledger) > equalPart }
		return c.Reservations().OpenRequestsAt(ledger) > limit && slices.ContainsFunc(requests, hasEnough)
	}
	return l.titleNet && at(protocol.TitleNet) || l.reserve && at(protocol.ReserveLedger)
}

// requestQueues bound the calls to Reserve. A call keeps its room until its ledgers have answered. Each set
// of ledgers therefore has room of its own, so that calls to a ledger that is down cannot take the other's.
type requestQueues map[ledgerSet]*apiserver.Queue

func newRequestQueues(s *apiserver.Scheduler) requestQueues {
	mixed := s.Queue(apiserver.MixedRequests)
	return requestQueues{
		{titleNet: true}:                s.Queue(apiserver.BondRequests),
		{reserve: true}:                 s.Queue(apiserver.CashRequests),
		{titleNet: true, reserve: true}: mixed,
		{}:                              mixed,
	}
}

// enter takes room for a call, as [apiserver.Queue.Enter] does.
func (r requestQueues) enter(ctx context.Context, request *pb.ReserveRequest, ledgers ledgerSet) (leave func(), err error) {
	return r[ledgers].Enter(ctx, request.Pass, len(request.Requests), api.MaxRequests)
}
