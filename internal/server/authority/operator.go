package authority

import (
	"cmp"
	"context"
	"slices"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/council/reservation"
	"korvane.example/korvane/internal/core/governance"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/internal/server/timeline"
	"korvane.example/korvane/protocol"
)

const (
	// maxListed is how many reservations or short accounts an operator is shown.
	maxListed = 50
	// maxLookedAt is how many reservations those are picked from, since the council waits while they are gathered.
	maxLookedAt = 4096
)

// An operatorService tells the authority's own operator what the council is doing. What is
// long it reads from the records, or works on after the council has been let go.
type operatorService struct {
	*service
	// prompt is apart from the room of calls that may wait for the council, so that an overview always gets in.
	prompt  *apiserver.Queue
	arrears *arrearsCounter
}

func newOperatorService(s *service) operatorService {
	return operatorService{service: s, prompt: s.shards.Scheduler.Queue(apiserver.Overviews), arrears: newArrearsCounter(s)}
}

// bookUsed returns how much of the book's total is taken by what the last cycle carried, or had no turn for.
func bookUsed(net *protocol.Network, o council.Overview) float64 {
	return float64(o.Carried+o.Deferred) / float64(net.BookLimit())
}

func (s operatorService) GetOverview(ctx context.Context, request *pb.GetOverviewRequest) (*pb.GetOverviewResponse, error) {
	leave, err := s.prompt.Enter(ctx, request.Pass, 0, 0)
	if err != nil {
		return nil, err
	}
	defer leave()
	o, _, lock := s.watch.Now()
	apiserver.Name(ctx, apiserver.Counts{api.CycleMark: o.Settled})
	response := &pb.GetOverviewResponse{
		ClosedCycle: o.Closed, SettledCycle: o.Settled, Attempt: o.Attempt, AwaitsFunding: o.AwaitsFunding,
		Carried: uint64(o.Carried), Waiting: uint64(o.Waiting), Reservations: uint64(o.Reservations), OpenRequests: uint64(o.OpenRequests),
	}
	if net := s.node.Net(); net.HoldsTheMarket() {
		fill := s.node.Monitor.Intake.Backlog().Join(s.scheduler.staffing().Backlog).Fill
		response.Used = &pb.TotalsUsed{Obligations: fill.Obligations, Dated: fill.Dated, Sides: fill.Sides, Book: uint32(100 * bookUsed(net, o))}
	}
	age, bound := lock.Age(s.node.Net(), s.node.Now())
	response.LockAgeMs = age.Seconds() * 1000
	response.LockAgeIsBound = bound
	for _, ledger := range protocol.Ledgers {
		if o.Ledgers[ledger].Received < o.Ledgers[ledger].Awaited {
			response.Awaited = append(response.Awaited, ledger.String())
		}
	}
	return response, nil
}

func (s operatorService) ListTimelines(ctx context.Context, request *pb.ListTimelinesRequest) (*pb.ListTimelinesResponse, error) {
	leave, err := s.OperatorReads.Enter(ctx, request.Pass, 0, 0)
	if err != nil {
		return nil, err
	}
	defer leave()
	if request.Count > api.MaxTimelines {
		return nil, api.Error(protocol.TooLarge)
	}
	response := new(pb.ListTimelinesResponse)
	o, final, _ := s.watch.Now()
	apiserver.Name(ctx, apiserver.Counts{api.CycleMark: o.Settled})
	for cycle := max(request.FirstCycle, 1); cycle <= min(o.Settled+1, o.Closed) && len(response.Timelines) < int(request.Count); cycle++ {
		var story council.Cycle
		if cycle <= o.Settled {
			story = council.CycleIn(s.council.History(), cycle)
		} else {
			s.council.View(func(c *council.Council) { story = c.Cycle(cycle) })
		}
		t := describeTimeline(story, s.watch.times(cycle), o)
		t.CutoffMs = timeline.Millis(s.node.Net().Cutoff(cycle))
		t.Final = cycle <= final
		response.Timelines = append(response.Timelines, t)
	}
	return response, nil
}

func describeTimeline(story council.Cycle, times timeline.Times, o council.Overview) *pb.Timeline {
	value := story.Netting.Value
	t := &pb.Timeline{
		Cycle: times.Cycle, CutMs: times.Cut, Settled: story.Settled, Carried: story.Carried, Rejected: story.Rejected,
		ValueDue: value.Due, ValueSettled: value.Settled, ValueBound: value.Bound,
	}
	for _, a := range story.Attempts {
		var seen timeline.Attempt
		if i := slices.IndexFunc(times.Attempts, func(t timeline.Attempt) bool { return t.Number == a.Proposal.Attempt }); i >= 0 {
			seen = times.Attempts[i]
		}
		part := func(ledger protocol.Group) *pb.LedgerTimeline {
			l, received := seen.Ledgers[ledger], o.Ledgers[ledger].Received
			return &pb.LedgerTimeline{
				AnsweredMs: l.Answered, Signers: l.Signers, AppliedMs: l.Applied,
				AwaitsAnswer: l.Answered == 0 && received < l.Lock, AwaitsApplied: l.Applied == 0 && received < l.Certificate,
			}
		}
		t.Attempts = append(t.Attempts, &pb.AttemptTimeline{
			Digest: a.Digest[:], Legs: a.Proposal.Legs, Verdict: pb.Verdict(a.Verdict), Cause: string(a.Cause),
			ProposedMs: seen.Proposed, DecidedMs: seen.Decided, Signers: seen.Signers,
			Titlenet: part(protocol.TitleNet), Reserve: part(protocol.ReserveLedger),
		})
	}
	return t
}

func (s operatorService) GetExposure(ctx context.Context, request *pb.GetExposureRequest) (*pb.GetExposureResponse, error) {
	leave, err := s.OperatorReads.Enter(ctx, request.Pass, 0, 0)
	if err != nil {
		return nil, err
	}
	defer leave()
	response := &pb.GetExposureResponse{Unfunded: s.arrears.answer()}
	var held []*reservation.Holding
	var motionStatuses []governance.MotionStatus
	var net *protocol.Network
	var locks []timeline.Lock
	at := s.viewCycles(func(c *council.Council) {
		held, response.ReservedCash = c.Reservations().Holdings(maxLookedAt)
		net = c.Network()
		locks = s.watch.Locks()
		motionStatuses = slices.Concat(c.Governance().MotionStatuses(), s.canvasser.statuses(c.Governance()))
		response.Sampled = len(held) < c.Overview().Reservations
	})
	apiserver.Name(ctx, at)

	for _, lock := range locks {
		response.Locks = append(response.Locks, describeLock(net, lock))
	}
	for _, d := range motionStatuses {
		if d.State == governance.Open {
			response.Motions = append(response.Motions, describeMotion(d))
		}
	}
	slices.SortFunc(held, func(a, b *reservation.Holding) int {
		return cmp.Or(cmp.Compare(b.Account.Asset().Ledger(), a.Account.Asset().Ledger()), cmp.Compare(b.Amount, a.Amount),
			cmp.Compare(a.Account, b.Account), cmp.Compare(a.ID, b.ID))
	})
	for _, h := range held[:min(len(held), maxListed)] {
		response.Reservations = append(response.Reservations, &pb.HeldReservation{
			Member: net.MemberName(h.Account.Member()), Beneficiary: net.MemberName(h.Beneficiary),
			Asset: net.AssetName(h.Account.Asset()), Amount: h.Amount, Id: h.ID, SinceCycle: h.Since,
		})
	}
	return response, nil
}

func describeMotion(d governance.MotionStatus) *pb.OpenMotion {
	m := &pb.OpenMotion{Digest: d.Digest[:], Mover: uint32(d.Motion.Mover), Note: d.Motion.Note}
	if _, isRepair := d.Motion.Repair(); !isRepair {
		m.LapsesMs = float64(d.Motion.Lapses)
	}
	for _, change := range d.Motion.Changes {
		m.Changes = append(m.Changes, change.String())
	}
	for _, approval := range d.Approvals {
		m.Approvals = append(m.Approvals, uint32(approval.Signer))
	}
	return m
}

func describeLock(net *protocol.Network, l timeline.Lock) *pb.OpenLock {
	legs := l.Legs
	lock := &pb.OpenLock{Ledger: l.Ledger.String(), Cycle: l.Cycle, Attempt: l.Attempt, Legs: uint64(len(legs)), State: "asked", Verdict: pb.Verdict(l.Verdict)}
	switch l.Reply {
	case protocol.Locked:
		lock.State = "locked"
	case protocol.Refused:
		lock.State = "refused"
	}
	if l.Ledger == protocol.ReserveLedger { // It has one leg for each member at most.
		for _, leg := range legs {
			lock.Cash += uint64(max(-leg.Amount, 0))
		}
	}
	lock.Debits = largestDebits(net, legs[:min(len(legs), maxLookedAt)])
	return lock
}

// listedDebits is how many of a lock's debits are named.
const listedDebits = 5

func largestDebits(net *protocol.Network, legs []protocol.Leg) (debits []*pb.Debit) {
	var largest []protocol.Leg
	for _, leg := range legs {
		at, _ := slices.BinarySearchFunc(largest, leg, func(a, b protocol.Leg) int { return cmp.Compare(a.Amount, b.Amount) })
		if leg.Amount < 0 && at < listedDebits {
			largest = slices.Insert(largest[:min(len(largest), listedDebits-1)], at, leg)
		}
	}
	for _, leg := range largest {
		debits = append(debits, &pb.Debit{Member: net.MemberName(leg.Account.Member()), Asset: net.AssetName(leg.Account.Asset()), Amount: uint64(-leg.Amount)})
	}
	return debits
}

func (s operatorService) ListShortfalls(ctx context.Context, request *pb.ListShortfallsRequest) (*pb.ListShortfallsResponse, error) {
	leave, err := s.OperatorReads.Enter(ctx, request.Pass, 0, 0)
	if err != nil {
		return nil, err
	}
	defer leave()
	if o, _, _ := s.watch.Now(); request.Cycle > o.Settled {
		return nil, api.Error(protocol.NotReady)
	}
	net := s.node.Net()
	var accounts []*outcome.ShortAccount
	if replica.Recall(ctx, replica.ArchivePatience, s.council.History(), func(records machine.Records) {
		accounts = outcome.ShortfallsIn(records, request.Cycle, net.ForCycle(request.Cycle, nil))
	}) != nil {
		return nil, api.ArchiveAway()
	}
	apiserver.Name(ctx, apiserver.Counts{api.CycleMark: request.Cycle})
	response := &pb.ListShortfallsResponse{Total: uint64(len(accounts))}
	for _, a := range accounts[:min(len(accounts), maxListed)] {
		response.Accounts = append(response.Accounts, &pb.ShortAccount{
			Member: net.MemberName(a.Account.Member()), Asset: net.AssetName(a.Account.Asset()),
			Lacked: uint64(a.ShortfallAmount), LackedCycle: a.AmountCycle, Carried: a.Carried, Rejected: a.Rejected, KnockOn: a.KnockOn,
		})
	}
	return response, nil
}
