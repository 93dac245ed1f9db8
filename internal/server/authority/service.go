package authority

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/protocol"
)

const (
	// maxOpenRequests bounds what piles up while a ledger is out of reach.
	maxOpenRequests = 1 << 16
	// catchUpTimeout is how long a read waits for a shard to reach its log, before it is told to ask another.
	catchUpTimeout = 2 * time.Second
	// proofTimeout is how long a read waits for five signatures on a certificate.
	proofTimeout = time.Second
	// One caller's reads can have so many old instructions signed again. Each costs every authority a signature.
	attestationsPerSecond, attestationsAtOnce = 200, 1024
)

type service struct {
	*authority
	submissions, requests, reads *apiserver.Limiter
	// Reads may wait for the council, which intake never does, so they have cores of their own.
	requestCores, readCores *apiserver.Cores
	requestsInFlight        *apiserver.InFlight[protocol.Request]
	allowances              allowances
	attestationRates        sync.Map // a *rate.Limiter for each caller
}

func newService(a *authority) *service {
	return &service{
		authority:   a,
		submissions: apiserver.NewLimiter(a.node, 32<<10).Paced(),
		// Requests go through the log, where a cut-off queues behind them, so one member gets few.
		requests:     apiserver.NewLimiter(a.node, 32<<10).Share(2 * api.MaxRequests),
		reads:        apiserver.NewLimiter(a.node, 128<<10).Share(32 << 10),
		requestCores: apiserver.NewCores(0.5), readCores: apiserver.NewCores(0.5),
		requestsInFlight: &apiserver.InFlight[protocol.Request]{ID: func(q *protocol.Request) string { return q.ID }},
	}
}

// A parcel is the rows of one call that belong to one shard, and are signed by the keys of one configuration version.
type parcel struct {
	configVersion uint32
	rows          []int
	obligations   []protocol.Obligation
	exemptions    []protocol.Identity
	batcher       *batcher
	batch         *batch
	first         int // where they start in the batch
}

func parcelFor(parcels *[]parcel, configVersion uint32) *parcel {
	i := slices.IndexFunc(*parcels, func(p parcel) bool { return p.configVersion == configVersion })
	if i < 0 {
		i, *parcels = len(*parcels), append(*parcels, parcel{configVersion: configVersion})
	}
	return &(*parcels)[i]
}

func (s *service) Submit(ctx context.Context, request *pb.SubmitRequest) (*pb.SubmitResponse, error) {
	leave, err := s.submissions.Enter(ctx, request.Pass, len(request.Obligations), api.MaxRows)
	if api.ReasonOf(err) == protocol.RetryLater {
		s.node.Monitor.Intake.Refuse(request.Pass.GetMember())
	}
	if err != nil {
		return nil, err
	}
	obligations := make([]protocol.Obligation, len(request.Obligations))
	for i, o := range request.Obligations {
		obligations[i] = api.ToObligation(o)
	}

	response := &pb.SubmitResponse{Answers: make([]*pb.Answer, len(obligations))}
	rows, err := s.split(len(obligations), func(row int) *protocol.Identity { return &obligations[row].Identity })
	if err != nil {
		leave()
		return nil, err
	}
	forwarded := rows.forward(ctx, func(ctx context.Context, worker rpc.ClearingServiceClient, rows []int) (func(), error) {
		theirs, err := worker.Submit(ctx, &pb.SubmitRequest{Pass: request.Pass, Obligations: pick(request.Obligations, rows)})
		return func() { mergeAnswers(response, theirs, rows) }, err
	})
	answered := s.node.Monitor.Intake.Admit(len(rows.here)) // A worker counts the rows that are passed on to it.
	net, parcels := s.node.Net(), make([][]parcel, len(s.batchers))
	for j, found := range apiserver.Map(s.checkers, request.Pass.Member, pick(obligations, rows.here), net.ExamineObligations) {
		i := rows.here[j]
		if found.Reason != protocol.OK {
			response.Answers[i] = &pb.Answer{Refusal: api.Refusal(apiserver.Sure(net, request.Pass, found.Reason), "")}
			continue
		}
		p := parcelFor(&parcels[rows.shard[i]], found.ConfigVersion)
		p.rows, p.obligations = append(p.rows, i), append(p.obligations, obligations[i])
	}
	var sent []parcel
	allowance := s.allowances.left(request.Pass.Member, time.Now())
	for shard := range parcels {
		for _, p := range parcels[shard] {
			allowance = s.batchers[shard].screen(&p, allowance, func(row int, reason protocol.Reason) {
				response.Answers[row] = &pb.Answer{Refusal: api.Refusal(reason, "")}
			})
			if len(p.rows) == 0 {
				continue
			}
			p.batch, p.first = s.batchers[shard].add(p.configVersion, p.obligations)
			sent = append(sent, parcel{rows: p.rows, exemptions: p.exemptions, batcher: s.batchers[shard], batch: p.batch, first: p.first})
		}
	}

	// The room stays taken until the batches are through, or hanging up would lift the limit.
	finish := func() error {
		defer leave()
		saved, ordered := 0, 0
		for _, p := range sent {
			<-p.batch.done
			p.batcher.release(p.exemptions)
			ordered += len(p.rows)
			saved += p.saved()
		}
		s.allowances.charge(request.Pass.Member, saved, ordered-saved, time.Now())
		answered()
		return forwarded()
	}
	for _, p := range sent {
		select {
		case <-p.batch.done:
		case <-ctx.Done():
			go finish()
			return nil, ctx.Err()
		}
	}
	if err := finish(); err != nil {
		return nil, err
	}

	for _, p := range sent {
		if len(p.batch.attestation.Shares) == 0 {
			return nil, api.Error(protocol.NotReady)
		}
		p.answer(response)
	}
	return response, nil
}

// mergeAnswers adds a worker's answers to some of the rows.
func mergeAnswers(response, theirs *pb.SubmitResponse, rows []int) {
	for i, answer := range theirs.Answers {
		if response.Answers[rows[i]] = answer; answer.Attestation != nil {
			*answer.Attestation += uint32(len(response.Attestations))
		}
	}
	response.Attestations = append(response.Attestations, theirs.Attestations...)
}

// saved counts the rows that saved something for the first time. The batch must be done.
func (p parcel) saved() (count int) {
	select {
	case <-p.batch.ordered:
	default:
		return 0 // It was given up, but its rows may have been stored.
	}
	for _, saved := range p.batch.answered.Saved[p.first:][:len(p.rows)] {
		if saved {
			count++
		}
	}
	return count
}

func (p parcel) answer(response *pb.SubmitResponse) {
	attestation := uint32(len(response.Attestations))
	response.Attestations = append(response.Attestations, p.batch.attestation.Append(nil))
	for i, row := range p.rows {
		index := p.first + i
		a, particulars := p.batch.answered.Answers[index], ""
		if a.Differs != 0 {
			particulars = fmt.Sprintf("It differs in: %s.", a.Differs)
		}
		response.Answers[row] = &pb.Answer{
			Refusal: api.Refusal(a.Reason, particulars), Cycle: a.Cycle, Differs: uint32(a.Differs),
			Attestation: &attestation, Index: uint32(index), Path: api.FromPath(p.batch.answered.Tree.Path(index)),
		}
		if m := response.Answers[row]; a.Reason == protocol.Forgotten {
			m.Refusal, m.Forgotten = nil, a.Reason.Advice()
		}
	}
}

func (s *service) GetStatus(ctx context.Context, request *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	leave, err := s.reads.Enter(ctx, request.Pass, len(request.Identities), api.MaxRows)
	if err != nil {
		return nil, err
	}
	defer leave()
	identities := make([]protocol.Identity, len(request.Identities))
	for i, id := range request.Identities {
		identities[i] = api.ToIdentity(id)
	}
	rows, err := s.split(len(identities), func(row int) *protocol.Identity { return &identities[row] })
	if err != nil {
		return nil, err
	}
	statuses := make([]*pb.Status, len(identities))
	forwarded := rows.forward(ctx, func(ctx context.Context, worker rpc.ClearingServiceClient, rows []int) (func(), error) {
		theirs, err := worker.GetStatus(ctx, &pb.GetStatusRequest{Pass: request.Pass, Identities: pick(request.Identities, rows)})
		return func() {
			for i, status := range theirs.Statuses {
				statuses[rows[i]] = status
			}
		}, err
	})
	byShard := make([][]int, len(s.batchers))
	for _, row := range rows.here {
		byShard[rows.shard[row]] = append(byShard[rows.shard[row]], row)
	}
	for shard, some := range byShard {
		if len(some) > 0 && err == nil {
			err = s.lookUp(ctx, s.batchers[shard], request.Pass, identities, some, statuses)
		}
	}
	if err := cmp.Or(forwarded(), fromWorker(err)); err != nil {
		return nil, err
	}
	return &pb.GetStatusResponse{Statuses: statuses}, nil
}

// lookUp fills in the statuses of some rows, all of one shard.
func (s *service) lookUp(ctx context.Context, d *batcher, authToken *pb.Pass, identities []protocol.Identity, rows []int, statuses []*pb.Status) error {
	net := s.node.Net()
	look := func(rows []int) (refs []intake.Ref) {
		for some := range slices.Chunk(rows, apiserver.RowsPerView) {
			d.shard.View(func(shard *intake.Shard) {
				for _, row := range some {
					var ref intake.Ref
					ref, statuses[row] = find(net, shard, authToken, &identities[row])
					refs = append(refs, ref)
				}
			})
		}
		return refs
	}
	found := apiserver.Map(s.readCores, authToken.Member, rows, look)
	// The shard may just have come from a process that was further on, and has acknowledged more.
	if slices.ContainsFunc(rows, func(row int) bool { return statuses[row].GetState() == pb.Status_STATE_UNKNOWN }) {
		levelling, cancel := context.WithTimeout(ctx, catchUpTimeout)
		defer cancel()
		if d.shard.AwaitCaughtUp(levelling) != nil {
			return api.Error(protocol.NotReady)
		}
		found = apiserver.Map(s.readCores, authToken.Member, rows, look)
	}
	var saved []int
	for i, row := range rows {
		if statuses[row] == nil {
			saved = append(saved, i)
		}
	}
	outcomes, err := s.verdicts.statuses(ctx, authToken.Member, d.index, pick(found, saved))
	net = d.network()
	for j, outcome := range outcomes {
		if shortfall := outcome.ShortfallAmount; shortfall.Amount > 0 && !net.Holds(shortfall.Account.Asset().Ledger(), shortfall.Account) {
			return api.Error(protocol.NotReady) // The council is a configuration version ahead of the shard.
		}
		statuses[rows[saved[j]]] = statusMessage(net, authToken.Member, found[saved[j]].Cycle, outcome)
	}
	return err
}

// find returns where an obligation is saved, or else its status.
func find(net *protocol.Network, shard *intake.Shard, authToken *pb.Pass, id *protocol.Identity) (ref intake.Ref, _ *pb.Status) {
	if authToken.Member != id.Buyer && authToken.Member != id.Seller {
		return ref, &pb.Status{Refusal: api.Refusal(protocol.NotAParty, "")}
	}
	if reason := net.CheckIdentity(id); reason != protocol.OK {
		return ref, &pb.Status{Refusal: api.Refusal(apiserver.Sure(net, authToken, reason), "")}
	}
	if shard.Forgotten(id.TradeDate) {
		return ref, &pb.Status{State: pb.Status_STATE_FORGOTTEN}
	}
	ref, saved := shard.Find(id)
	if !saved {
		return ref, &pb.Status{State: pb.Status_STATE_UNKNOWN}
	}
	return ref, nil
}

// statusMessage returns what one party to an obligation may know of its status. Every
// answer to a member passes through here, so that nobody learns another's balance.
func statusMessage(net *protocol.Network, reader string, first uint64, status council.Status) *pb.Status {
	m := &pb.Status{State: pb.Status_STATE_UNKNOWN + pb.Status_State(status.State), FirstCycle: first, Cycle: status.Cycle}
	if shortfall := status.ShortfallAmount; shortfall.Amount > 0 {
		m.Shortfall = &pb.Shortfall{Member: net.MemberName(shortfall.Account.Member()), KnockOn: status.KnockOn}
		own := m.Shortfall.Member == reader
		if own {
			m.Shortfall.Lacked = uint64(shortfall.Amount)
		}
		if own || !status.Unrelated {
			m.Shortfall.Asset = net.AssetName(shortfall.Account.Asset())
		}
	}
	if status.Reason == protocol.Shortfall {
		m.Refusal = api.Refusal(protocol.Shortfall, fmt.Sprintf("In cycle %d, %s.", status.Cycle, api.DescribeShortfall(m.Shortfall)))
	} else {
		m.Refusal = api.Refusal(status.Reason, "")
	}
	return m
}

func (s *service) GetCycle(ctx context.Context, request *pb.GetCycleRequest) (*pb.GetCycleResponse, error) {
	leave, err := s.reads.Enter(ctx, request.Pass, api.MaxRows/16, api.MaxRows)
	if err != nil {
		return nil, err
	}
	defer leave()
	net := s.node.Net()
	if request.Cycle == 0 || request.Cycle > net.LastCycle() {
		return nil, api.Error(protocol.Malformed)
	}

	response := &pb.GetCycleResponse{State: pb.GetCycleResponse_STATE_OPEN, CutoffMs: net.Cutoff(request.Cycle).UnixMilli()}
	var cycle council.Cycle
	s.council.View(func(c *council.Council) {
		cycle = c.Cycle(request.Cycle)
		committed := request.Cycle <= c.Settled()
		// A verdict may travel with a lock that is still being netted. The reader gets the cycle as it was before that verdict.
		if last := len(cycle.Attempts) - 1; last >= 0 && c.Withholds(cycle.Attempts[last].Instruction) {
			cycle = council.Cycle{Attempts: cycle.Attempts}
			cycle.Attempts[last].Verdict = 0
			cycle.Attempts[last].Cause = council.NoCause
			committed = false
		}
		if committed {
			response.State = pb.GetCycleResponse_STATE_COMMITTED
		} else if request.Cycle <= c.Closed() {
			response.State = pb.GetCycleResponse_STATE_SETTLING
		}
	})
	response.Settled, response.Carried, response.Rejected = cycle.Settled, cycle.Carried, cycle.Rejected
	if n := cycle.Netting; response.State == pb.GetCycleResponse_STATE_COMMITTED {
		// It does not name the spenders, for a member reads only its own business.
		response.Netting = &pb.Netting{Steps: n.Steps, Budget: n.Budget, Bound: n.Bound(), LeftOut: n.Excluded}
	}
	var proofs sync.WaitGroup
	for _, a := range cycle.Attempts {
		attempt := &pb.Attempt{
			Number: a.Proposal.Attempt, Digest: a.Digest[:], Proposal: a.Proposal.Append(nil), Legs: a.Proposal.Legs,
			Verdict: pb.Verdict(a.Verdict), Cause: string(a.Cause),
		}
		proofs.Go(func() {
			attempt.Certificate = s.prove(ctx, request.Pass.Member, a.Instruction, protocol.Certificate{Digest: a.Digest, Verdict: a.Verdict})
		})
		response.Attempts = append(response.Attempts, attempt)
	}
	proofs.Wait()
	return response, nil
}

// prove returns nil while there is no verdict, or five signatures cannot be had.
func (s *service) prove(ctx context.Context, caller string, instruction protocol.Slot, c protocol.Certificate) *pb.Proof {
	if c.Verdict == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, proofTimeout)
	defer cancel()
	if !s.node.Attested(instruction) && s.attestationRate(caller).Wait(ctx) != nil {
		return nil
	}
	proof, err := s.node.Prove(ctx, instruction, c.Append(nil))
	if err != nil {
		return nil
	}
	return api.FromProof(proof)
}

// attestationRate limits how often one caller can have all the authorities sign an old instruction again.
func (s *service) attestationRate(caller string) *rate.Limiter {
	limiter, _ := s.attestationRates.LoadOrStore(caller, rate.NewLimiter(attestationsPerSecond, attestationsAtOnce))
	return limiter.(*rate.Limiter)
}

func (s *service) Reserve(ctx context.Context, request *pb.ReserveRequest) (*pb.ReserveResponse, error) {
	leave, err := s.requests.Enter(ctx, request.Pass, len(request.Requests), api.MaxRequests)
	if err != nil {
		return nil, err
	}
	var open int
	if s.council.View(func(c *council.Council) { open = c.OpenRequests() }); open > maxOpenRequests {
		leave()
		return nil, api.Error(protocol.RetryLater)
	}

	requests := make([]protocol.Request, len(request.Requests))
	for i, q := range request.Requests {
		requests[i] = api.ToRequest(q)
	}
	check := func(net *protocol.Network) []protocol.Reason {
		return apiserver.Map(s.requestCores, request.Pass.Member, requests, net.CheckRequests)
	}
	results, err := apiserver.Decide(ctx, s.node, s.council, s.requestsInFlight, request.Pass, requests, check, func(c *council.Council, q *protocol.Request) (*pb.Result, bool) {
		reason, ordered, final := c.Answer(q)
		if !ordered && c.Postponed(q) {
			return &pb.Result{Refusal: api.Refusal(protocol.QuotaSpent, "")}, true
		}
		if !final {
			return nil, ordered
		}
		return &pb.Result{Refusal: api.Refusal(reason, "")}, true
	}, leave)
	return &pb.ReserveResponse{Results: results}, err
}

func (s *service) GetReservation(ctx context.Context, request *pb.GetReservationRequest) (*pb.GetReservationResponse, error) {
	leave, err := s.reads.Enter(ctx, request.Pass, api.MaxRows/16, api.MaxRows)
	if err != nil {
		return nil, err
	}
	defer leave()
	var r council.Reservation
	s.council.View(func(c *council.Council) {
		r = c.Reservation(request.Member, request.Id)
		if c.Withholds(r.Instruction) { // Its certificate travels with a lock that is still being netted.
			r = council.Reservation{Stage: council.Held, Request: r.Request}
		}
	})
	if caller := request.Pass.Member; caller != r.Request.Member && caller != r.Request.Beneficiary {
		return &pb.GetReservationResponse{State: pb.GetReservationResponse_STATE_UNKNOWN}, nil
	}
	certificate := protocol.Certificate{Digest: s.node.Net().RequestDigest(&r.Request), Verdict: r.Verdict}
	return &pb.GetReservationResponse{
		State: pb.GetReservationResponse_State(r.Stage), Request: api.FromRequest(r.Request),
		Verdict: pb.Verdict(r.Verdict), Certificate: s.prove(ctx, request.Pass.Member, r.Instruction, certificate),
	}, nil
}
