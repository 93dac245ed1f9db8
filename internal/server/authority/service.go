package authority

import (
	"cmp"
	"context"
	"sync"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/council/reservation"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/internal/server/shards"
	"korvane.example/korvane/protocol"
)

// A service answers the members' calls that need the council, and leaves those about one shard to [shards.Service].
type service struct {
	*authority
	*shards.Service
	requests         requestQueues
	checkers         *apiserver.Cores
	requestsInFlight *apiserver.InFlight[protocol.Request]
	certifier        *certifier
}

func newService(a *authority) *service {
	return &service{
		certifier:        &certifier{attester: a.node.Attester},
		authority:        a,
		Service:          shards.NewService(a.shards),
		requests:         newRequestQueues(a.shards.Scheduler),
		checkers:         a.shards.Scheduler.Cores(apiserver.Checking),
		requestsInFlight: &apiserver.InFlight[protocol.Request]{ID: func(q *protocol.Request) string { return q.ID }},
	}
}

func (s *service) GetRoutes(context.Context, *pb.GetRoutesRequest) (*pb.GetRoutesResponse, error) {
	response := &pb.GetRoutesResponse{Addresses: make([]string, s.node.Net().Shards)}
	for shard := range response.Addresses {
		response.Addresses[shard] = s.scheduler.address(shard)
	}
	return response, nil
}

func (s *service) GetCycle(ctx context.Context, request *pb.GetCycleRequest) (*pb.GetCycleResponse, error) {
	apiserver.AwaitPoint(ctx, s.councilCounts)
	leave, err := s.Reads.Enter(ctx, request.Pass, api.MaxRows/16, api.MaxRows)
	if err != nil {
		return nil, err
	}
	defer leave()
	var at apiserver.Counts
	cycle, response, err := readCycle(func(read func(*council.Council)) { at = s.viewCycles(read) }, s.node.Net, request.Cycle)
	if err := cmp.Or(apiserver.AnswerFrom(ctx, at), err); err != nil {
		return nil, err
	}
	response.Settled = cycle.Settled
	response.Carried = cycle.Carried
	response.Rejected = cycle.Rejected
	response.Waiting = cycle.Waiting
	response.Late = cycle.Late
	response.Disturbed = cycle.Disturbed
	if n := cycle.Netting; response.State == pb.GetCycleResponse_STATE_COMMITTED {
		// It does not name the spenders or give amounts, for a member reads only its own business.
		settled, bound := cycle.PublicShares(s.node.Net())
		response.Netting = &pb.Netting{Steps: n.Steps, Budget: n.Budget, Bound: n.Bound(), LeftOut: n.Excluded, FellBack: n.FellBack, ValueSettledBp: settled, ValueBoundBp: bound}
	}
	var proofs sync.WaitGroup
	for _, a := range cycle.Attempts {
		attempt := &pb.Attempt{
			Number: a.Proposal.Attempt, Digest: a.Digest[:], Proposal: a.Proposal.Append(nil), Legs: a.Proposal.Legs,
			Verdict: pb.Verdict(a.Verdict), Cause: string(a.Cause),
		}
		proofs.Go(func() {
			attempt.Certificate = s.certifier.prove(ctx, s.node.Net().FirmNamed(request.Pass.Member), a.Instruction, protocol.Certificate{Digest: a.Digest, Verdict: a.Verdict})
		})
		response.Attempts = append(response.Attempts, attempt)
	}
	proofs.Wait()
	return response, nil
}

// readCycle returns a cycle's record, and a response that has its state and its cut-off.
func readCycle(view func(func(*council.Council)), latest func() *protocol.Network, number uint64) (cycle council.Cycle, _ *pb.GetCycleResponse, _ error) {
	response := &pb.GetCycleResponse{State: pb.GetCycleResponse_STATE_OPEN}
	view(func(c *council.Council) {
		cycle = c.Cycle(number)
		// An abort may travel with a lock that is still being netted. The reader gets the cycle as it was before that abort.
		if last := len(cycle.Attempts) - 1; last >= 0 && c.Withholds(cycle.Attempts[last].Instruction) {
			cycle = council.Cycle{Attempts: cycle.Attempts}
			cycle.Attempts[last].Verdict = 0
			cycle.Attempts[last].Cause = council.NoCause
		}
		if number <= c.Settled() {
			response.State = pb.GetCycleResponse_STATE_COMMITTED
		} else if number <= c.Closed() {
			response.State = pb.GetCycleResponse_STATE_SETTLING
		}
	})
	// The schedule is read last, since the view may have waited for a checkpoint that has another.
	net := latest()
	if number == 0 || number > net.LastCycle() {
		return council.Cycle{}, nil, api.Error(protocol.Malformed)
	}
	response.CutoffMs = net.Cutoff(number).UnixMilli()
	return cycle, response, nil
}

func (s *service) Reserve(ctx context.Context, request *pb.ReserveRequest) (*pb.ReserveResponse, error) {
	ledgers := ledgersOf(request.Requests)
	leave, err := s.requests.enter(ctx, request, ledgers)
	if err != nil {
		return nil, err
	}
	requests := make([]protocol.Request, len(request.Requests))
	for i, q := range request.Requests {
		requests[i] = api.ToRequest(q)
	}
	var backlogged bool
	s.council.View(func(c *council.Council) { backlogged = ledgers.backlogged(c, requests, maxOpenRequests) })
	if backlogged {
		leave()
		return nil, api.Error(protocol.RetryLater)
	}

	check := func(net *protocol.Network) []protocol.Reason {
		return apiserver.Map(s.checkers, request.Pass.Member, requests, net.CheckRequests)
	}
	lockWait := apiserver.NewLockWait()
	results, err := apiserver.Decide(ctx, s.node, s.council, s.requestsInFlight, request.Pass, requests, check, func(c *council.Council, q *protocol.Request) (*pb.Result, bool) {
		reason, ordered, final := c.Reservations().Answer(q)
		if !ordered && c.Reservations().Postponed(q) {
			return &pb.Result{Refusal: api.Refusal(protocol.QuotaSpent, "")}, true
		}
		if ordered && !final && c.Reservations().Blocked(q) {
			return lockWait.Result(), true
		}
		if !final {
			return nil, ordered
		}
		return &pb.Result{Refusal: api.Refusal(reason, "")}, true
	}, leave)
	if err == nil {
		apiserver.Name(ctx, s.viewReservations(func(*council.Council) {}))
	}
	return &pb.ReserveResponse{Results: results}, err
}

func (s *service) GetReservation(ctx context.Context, request *pb.GetReservationRequest) (*pb.GetReservationResponse, error) {
	apiserver.AwaitPoint(ctx, s.councilCounts)
	leave, err := s.Reads.Enter(ctx, request.Pass, api.MaxRows/16, api.MaxRows)
	if err != nil {
		return nil, err
	}
	defer leave()
	var r reservation.Reservation
	at := s.viewReservations(func(c *council.Council) {
		r = c.Reservations().Reservation(request.Member, request.Id)
		if request.Part != "" {
			r = c.Reservations().Part(r, request.Part)
		}
		if c.Withholds(r.Instruction) { // Its certificate travels with a lock that is still being netted, or waits behind other releases.
			r = reservation.Reservation{Stage: reservation.Held, Request: r.Request, Since: r.Since, Parts: r.Parts}
		}
	})
	if err := apiserver.AnswerFrom(ctx, at); err != nil {
		return nil, err
	}
	if caller := request.Pass.Member; caller != r.Request.Member && caller != r.Request.Beneficiary {
		return &pb.GetReservationResponse{State: pb.GetReservationResponse_STATE_UNKNOWN, IdUsed: r.IDUsed && caller == request.Member}, nil
	}
	certificate := protocol.Certificate{Digest: s.node.Net().ReservationDigest(&r.Request), Verdict: r.Verdict}
	return &pb.GetReservationResponse{
		State: pb.GetReservationResponse_State(r.Stage), Request: api.FromRequest(r.Request), SinceCycle: r.Since,
		PartsDrawn: r.Parts.Drawn, PartsReleased: r.Parts.Released,
		Verdict: pb.Verdict(r.Verdict), Certificate: s.certifier.prove(ctx, s.node.Net().FirmNamed(request.Pass.Member), r.Instruction, certificate),
	}, nil
}
