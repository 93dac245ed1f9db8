package authority

import (
	"cmp"
	"context"
	"slices"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/governance"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/protocol"
)

// A mandatesInForce value is the mandates at one place in the log. It is never changed.
type mandatesInForce struct {
	governance.Mandates
	net  *protocol.Network
	open uint64 // the cycle
}

func mandatesOf(g *governance.StateMachine) *mandatesInForce {
	return &mandatesInForce{Mandates: *g.Mandates(), net: g.Network(), open: g.Closed() + 1}
}

// Timely implements [replica.Role].
func (a *authority) Timely(mandates []protocol.Mandate) bool {
	now := a.mandates.Load()
	if now == nil {
		return false
	}
	takers := map[[2]string]bool{} // Only one mandate of a member for a venue can be the next.
	for i := range mandates {
		if reason, inForce := now.Judge(now.net, now.open, &mandates[i]); reason == protocol.OK && !inForce {
			takers[[2]string{mandates[i].Member, mandates[i].Venue}] = true
		}
	}
	return 2*len(takers) >= len(mandates)
}

// A mandateService takes and lists mandates. It reads them from the lookahead, so that a revocation need not wait for netting.
type mandateService struct {
	*service
	// writes is a room of its own, so that no flood of trades or requests can keep a member from revoking.
	writes *apiserver.Queue
	// overruns is another, because those calls do little but wait, and must not keep other reads or each other out meanwhile.
	overruns *apiserver.Queue
	inFlight *apiserver.InFlight[protocol.Mandate]
	outlooks *outlooks
	feeds    rpc.FeedServiceHandler
}

func newMandateService(s *service, feeds rpc.FeedServiceHandler) *mandateService {
	return &mandateService{
		service:  s,
		writes:   s.shards.Scheduler.Queue(apiserver.Mandates),
		overruns: s.shards.Scheduler.Queue(apiserver.Overruns),
		inFlight: &apiserver.InFlight[protocol.Mandate]{ID: func(m *protocol.Mandate) string { return m.Venue }},
		outlooks: newOutlooks(s.authority),
		feeds:    feeds,
	}
}

func (s *mandateService) latest(ctx context.Context) (now *mandatesInForce, at apiserver.Counts, _ error) {
	height, err := s.lookahead.view(ctx, func(c *council.Lookahead) { now = mandatesOf(c.Governance()) })
	return now, apiserver.Counts{api.LogMark: height}, err
}

// A mandateCall is the mandates of one call, on their way to the log.
type mandateCall struct {
	caller    string
	checkedIn *protocol.Network
	mandates  []protocol.Mandate
	results   []*pb.Result
}

// decide gives its result to each mandate that has one at a place in the log, and returns the others.
func (c *mandateCall) decide(now *mandatesInForce) (open []*protocol.Mandate) {
	for i := range c.mandates {
		if c.results[i] != nil {
			continue
		}
		m := &c.mandates[i]
		reason, inForce := now.Judge(now.net, now.open, m)
		if member, _ := now.net.Member(m.Member); !inForce && now.net.KeyReplaced(member, c.checkedIn.ConfigVersion) {
			reason = protocol.KeyReplaced
		}
		if reason == protocol.OK && !inForce {
			open = append(open, m)
		} else {
			c.results[i] = &pb.Result{Refusal: api.Refusal(reason, "")}
		}
	}
	return open
}

func (s *mandateService) SubmitMandates(ctx context.Context, request *pb.SubmitMandatesRequest) (*pb.SubmitMandatesResponse, error) {
	leave, err := s.writes.Enter(ctx, request.Pass, len(request.Mandates), api.MaxRequests)
	if err != nil {
		return nil, err
	}
	now, _, err := s.latest(ctx)
	if err != nil {
		leave()
		return nil, err
	}
	call := &mandateCall{caller: request.Pass.Member, checkedIn: now.net, results: make([]*pb.Result, len(request.Mandates))}
	for _, m := range request.Mandates {
		call.mandates = append(call.mandates, api.ToMandate(m))
	}
	for i, fault := range apiserver.Map(s.checkers, request.Pass.Member, call.mandates, now.net.CheckMandates) {
		if fault != protocol.OK {
			call.results[i] = &pb.Result{Refusal: api.Refusal(apiserver.Sure(now.net, request.Pass, fault), "")}
		}
	}

	// The call keeps its room until its mandates are through, or hanging up would lift the limit.
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer leave()
		defer s.inFlight.Release(call.mandates)
		s.order(context.WithoutCancel(ctx), call, now)
	}()
	select {
	case <-done:
		if err := s.awaitEarlierCommits(ctx, call); err != nil {
			return nil, err
		}
		apiserver.Name(ctx, apiserver.Counts{api.LogMark: s.logCounts()[api.LogMark], api.CycleMark: s.councilCounts()[api.CycleMark]})
		return &pb.SubmitMandatesResponse{Results: call.results}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// awaitEarlierCommits holds back the answer to a revocation, though not its effect, while a status could call a trade queued that has settled before it.
func (s *mandateService) awaitEarlierCommits(ctx context.Context, call *mandateCall) error {
	if !slices.ContainsFunc(call.mandates, func(m protocol.Mandate) bool { return !m.Skip && m.Limits == protocol.Limits{} }) {
		return nil
	}
	now, _, err := s.latest(ctx)
	if err != nil {
		return err
	}
	var mayHaveQueue bool
	s.council.View(func(c *council.Council) { mayHaveQueue = c.MayHaveQueue(now.open - 1) })
	if !mayHaveQueue {
		return nil
	}
	return s.council.AwaitCaughtUp(ctx)
}

// order submits a call's mandates again and again, until each has its result.
func (s *mandateService) order(ctx context.Context, call *mandateCall, now *mandatesInForce) {
	open := call.decide(now)
	if len(open) == 0 {
		return
	}
	submit := func() {
		var entry []protocol.Mandate
		for _, m := range open {
			if s.inFlight.Acquire(m) {
				entry = append(entry, *m)
			}
		}
		if len(entry) > 0 {
			_ = s.node.Orderer.SubmitFor(s.node.Net().FirmNamed(call.caller), machine.MandatesEntry(entry...)) // if the pool is full, the next turn tries again
		}
	}
	_ = apiserver.Insist(ctx, submit, func(ctx context.Context) error { // It fails only with its context, which never ends.
		return s.lookahead.await(ctx, func(c *council.Lookahead) bool {
			latest := mandatesOf(c.Governance())
			if latest.Changes() != now.Changes() || latest.open != now.open {
				now = latest
				open = call.decide(now)
			}
			return len(open) == 0
		})
	})
}

func (s *mandateService) GetMandates(ctx context.Context, request *pb.GetMandatesRequest) (*pb.GetMandatesResponse, error) {
	rows := api.MaxRows
	if request.TermsOnly && request.Counterparty != "" {
		rows = 1 // A revocation begins with this read, which must get in as a small call.
	}
	apiserver.AwaitPoint(ctx, s.logCounts)
	leave, err := s.Reads.Enter(ctx, request.Pass, rows, api.MaxRows)
	if err != nil {
		return nil, err
	}
	defer leave()
	now, at, err := s.latest(ctx)
	if err := cmp.Or(err, apiserver.AnswerFrom(ctx, at)); err != nil {
		return nil, err
	}
	pairs, reason := now.selected(request)
	if reason != protocol.OK {
		return nil, api.Error(apiserver.Sure(now.net, request.Pass, reason))
	}
	response := &pb.GetMandatesResponse{More: len(pairs) > api.MandatesPerPage, NowMs: uint64(s.node.Now().UnixMilli())}
	pairs = pairs[:min(len(pairs), api.MandatesPerPage)]
	open := outlook{exposures: new(council.Exposures), complete: true}
	if len(pairs) > 0 && !request.TermsOnly {
		open, err = s.outlooks.next(ctx)
		if err != nil {
			return nil, err
		}
	}
	response.Incomplete = !open.complete
	describe := func() {
		for _, p := range pairs {
			standing := now.Of(p.venue, p.member)
			m := &pb.MandateStatus{Live: standing.Live(now.net, p.member), Skipped: standing.Skipped, Mandate: &pb.Mandate{
				Member: now.net.MemberName(p.member), Venue: now.net.VenueName(p.venue),
				Number: standing.Number, Revoke: standing.Revoked, CashLimit: standing.Cash, FaceLimit: standing.Face,
				Allowance: standing.Allowance, DecidedAtMs: standing.DecidedAtMS,
			}}
			m.OpenCash, m.OpenFace = open.exposures.Open(p.venue, p.member)
			m.UndecidedCash, m.UndecidedFace = open.exposures.Undecided(p.venue, p.member)
			m.YoungerThanMs = now.age(standing, s.node.Now())
			response.Mandates = append(response.Mandates, m)
		}
	}
	if s.ReadCores.Do(ctx, request.Pass.Member, describe) != nil {
		return nil, api.Error(protocol.RetryLater)
	}
	return response, nil
}

// age returns for how many milliseconds a mandate can have existed at most, or zero if that is not known.
func (m *mandatesInForce) age(s *governance.Standing, clock time.Time) uint64 {
	var since time.Time
	switch {
	case s.DecidedAtMS > 0:
		since = time.UnixMilli(int64(s.DecidedAtMS) - 1) // The difference is rounded down.
	case s.GivenIn() > 1: // The first cycle may take mandates before it opens.
		since = m.net.Opened(s.GivenIn())
	default:
		return 0
	}
	return uint64(max(0, clock.Sub(since).Milliseconds()))
}

type mandatePair struct {
	venue  protocol.Venue
	member protocol.Member
}

// selected lists the caller's own mandates that a request asks for, up to one more than a page.
func (m *mandatesInForce) selected(request *pb.GetMandatesRequest) (pairs []mandatePair, _ protocol.Reason) {
	member, isMember := m.net.Member(request.Pass.Member)
	venue, isVenue := m.net.Venue(request.Pass.Member)
	switch {
	case isMember && request.Counterparty == "":
		for i := range m.net.Venues {
			pairs = append(pairs, mandatePair{venue: protocol.Venue(i + 1), member: member})
		}
	case isMember:
		venue, isVenue = m.net.Venue(request.Counterparty)
		if !isVenue {
			return nil, protocol.UnknownVenue
		}
		pairs = append(pairs, mandatePair{venue: venue, member: member})
	case !isVenue:
		return nil, protocol.NotAParty
	case request.Counterparty == "":
		return m.givenTo(venue, request.AfterMember)
	default:
		member, isMember = m.net.Member(request.Counterparty)
		if !isMember {
			return nil, protocol.UnknownMember
		}
		pairs = append(pairs, mandatePair{venue: venue, member: member})
	}
	return slices.DeleteFunc(pairs, func(p mandatePair) bool { return m.Of(p.venue, p.member).Number == 0 }), protocol.OK
}

func (m *mandatesInForce) givenTo(venue protocol.Venue, afterMember string) (pairs []mandatePair, _ protocol.Reason) {
	first, known := m.net.Member(afterMember)
	if known {
		first++
	} else if afterMember != "" {
		return nil, protocol.UnknownMember
	}
	for member := range m.To(venue, first) {
		pairs = append(pairs, mandatePair{venue: venue, member: member})
		if len(pairs) > api.MandatesPerPage {
			break
		}
	}
	return pairs, protocol.OK
}
