package shards

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/protocol"
)

// GetStatus says what has become of obligations.
func (s *Service) GetStatus(ctx context.Context, request *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	if len(request.Identities) > 0 { // The SDK asks about one shard at a time.
		s.AwaitPoint(ctx, request.Identities[0])
	}
	leave, err := s.Reads.Enter(ctx, request.Pass, len(request.Identities), api.MaxRows)
	if err != nil {
		return nil, err
	}
	defer leave()
	identities := make([]protocol.Identity, len(request.Identities))
	for i, id := range request.Identities {
		identities[i] = api.ToIdentity(id)
	}
	rows, err := s.set.split(s.set.node.Net().ShardsOf(len(identities), func(row int) *protocol.Identity { return &identities[row] }))
	if err != nil {
		return nil, err
	}
	var response *pb.GetStatusResponse
	err = apiserver.InOneCycle(ctx, func(parts *apiserver.Parts) (err error) {
		response, err = s.gatherStatuses(ctx, parts, request, identities, rows)
		return err
	})
	if err != nil {
		return nil, err
	}
	if rows := countParts(response.Statuses) / partsPerRow; rows > 0 {
		// The parts can make the response many times as long as the request, and it may never be read.
		if err := s.Reads.Lengthen(ctx, request.Pass, rows); err != nil {
			return nil, err
		}
	}
	return response, nil
}

// gatherStatuses asks each shard once, wherever it is.
func (s *Service) gatherStatuses(ctx context.Context, parts *apiserver.Parts, request *pb.GetStatusRequest, identities []protocol.Identity, rows split) (_ *pb.GetStatusResponse, err error) {
	if err := s.set.verdicts.awaitCertified(ctx); err != nil {
		return nil, err
	}
	statuses, settled := make([]*pb.Status, len(identities)), s.set.verdicts.settled()
	response := &pb.GetStatusResponse{Statuses: statuses, SettledCycle: settled}
	forwarded := rows.forward(ctx, func(ctx context.Context, worker rpc.ClearingServiceClient, rows []int) (func(), error) {
		theirs, err := worker.GetStatus(parts.Part(ctx), &pb.GetStatusRequest{Pass: request.Pass, Identities: pick(request.Identities, rows), WithTerms: request.WithTerms})
		return func() {
			response.SettledCycle = min(response.SettledCycle, theirs.SettledCycle)
			for i, status := range theirs.Statuses {
				statuses[rows[i]] = status
			}
		}, err
	})
	byShard := make([][]int, len(s.set.batchers))
	for _, row := range rows.here {
		byShard[rows.shard[row]] = append(byShard[rows.shard[row]], row)
	}
	for shard, some := range byShard {
		if len(some) > 0 && err == nil {
			err = s.lookUp(parts.Part(ctx), s.set.batchers[shard], settled, request, identities, some, statuses)
		}
	}
	return response, cmp.Or(forwarded(), fromWorker(err))
}

// partsPerRow is how many parts of shaped trades in a response count for one row against its caller's share of reads.
const partsPerRow = 4

func countParts(statuses []*pb.Status) (parts int) {
	for _, status := range statuses {
		parts += len(status.GetParts())
	}
	return parts
}

// A savedTrade is what a shard has saved under one identity.
type savedTrade struct {
	first   intake.Ref
	terms   protocol.Terms
	matched bool // from sides
	// reference is that of the reader's side of a pair.
	reference string
}

// A finding is what a shard has under one identity at one moment.
type finding struct {
	refusal          protocol.Reason
	saved, forgotten bool
	savedTrade
	// sides says whose wait under the identity while nothing is saved, and differ why they do not match.
	sides  protocol.Party
	differ protocol.TermSet
	// cancelledBy says who has asked to cancel the trade.
	cancelledBy protocol.Party
	witness     intake.Witness
}

// lookUp fills in the statuses of some rows, all of one shard. They are as of one block of the shard and one settled cycle.
func (s *Service) lookUp(ctx context.Context, d *batcher, settled uint64, request *pb.GetStatusRequest, identities []protocol.Identity, rows []int, statuses []*pb.Status) error {
	authToken := request.Pass
	// A trade that has ended never changes, so it does not matter at which block that is found.
	found := apiserver.Map(s.ReadCores, authToken.Member, rows, func(rows []int) (found []finding) {
		for some := range slices.Chunk(rows, apiserver.RowsPerView) {
			d.shard.View(func(shard *intake.Shard) {
				for _, row := range some {
					found = append(found, find(shard, authToken, &identities[row]))
				}
			})
		}
		return found
	})
	outcomes := make([][]outcome.Status, len(rows))
	if err := s.addOutcomes(ctx, authToken.Member, settled, found, outcomes); err != nil {
		return err
	}
	var open []int
	for i := range rows {
		if !ended(outcomes[i]) {
			open = append(open, i)
		}
	}
	if slices.ContainsFunc(found, func(f finding) bool { return !f.saved && !f.forgotten && f.refusal != protocol.NotAParty }) {
		if err := d.catchUp(ctx); err != nil {
			return err
		}
	}

	v := &view{shard: d.index}
	latest, err := apiserver.ViewRows(ctx, s.ReadCores, authToken.Member, d.shard.ViewAt, open, func(shard *intake.Shard, i int) finding {
		f, id := found[i], &identities[rows[i]]
		if !f.saved {
			f = find(shard, authToken, id)
		}
		if f.saved {
			f.cancelledBy = shard.CancellationRequests(id, f.first)
		}
		f.witness = shard.Witness(id)
		return f
	}, func(shard *intake.Shard, f *finding) bool { return shard.Holds(f.witness) }, v.mark)
	if err := cmp.Or(err, apiserver.AnswerFrom(ctx, v.counts()), apiserver.AnswerFrom(ctx, apiserver.Counts{api.CycleMark: settled})); err != nil {
		return err
	}
	for j, i := range open {
		found[i] = latest[j]
	}
	if err := s.addOutcomes(ctx, authToken.Member, settled, found, outcomes); err != nil {
		return err
	}

	for i, row := range rows {
		for _, o := range outcomes[i] {
			if shortfall := o.ShortfallAmount; shortfall.Amount > 0 && !v.net.Holds(shortfall.Account.Asset().Ledger(), shortfall.Account) {
				return api.Error(protocol.NotReady) // The council is a configuration version ahead of the shard.
			}
		}
		statuses[row] = found[i].message(v.net, request, outcomes[i])
	}
	// The search for conditions is as long as the parties like, so it takes the reader's turn at the cores, and not the shard's lock.
	apiserver.Map(s.ReadCores, authToken.Member, open, func(some []int) []struct{} {
		for _, i := range some {
			if found[i].saved && !ended(outcomes[i][:max(1, found[i].terms.Shape)]) { // Nothing reaches the close of a repo.
				statuses[rows[i]].CancellationRequestedBy = pb.Party(found[i].cancelledBy)
				id := &identities[rows[i]]
				buyer, _ := v.net.Member(id.Buyer)
				seller, _ := v.net.Member(id.Seller)
				noteConditions(statuses[rows[i]], id.PartyOf(authToken.Member), intake.ConditionsOf(d.shard.History(), found[i].first, v.batch).Heeding(v.net, buyer, seller))
			}
		}
		return nil
	})
	return nil
}

// ended reports whether a trade is saved, and none of its obligations is open.
func ended(parts []outcome.Status) bool {
	return len(parts) > 0 && !slices.ContainsFunc(parts, func(s outcome.Status) bool { return !s.Final() })
}

// addOutcomes finds what had become of each part of the saved trades that have no outcomes yet.
func (s *Service) addOutcomes(ctx context.Context, caller string, settled uint64, found []finding, outcomes [][]outcome.Status) error {
	var trades []int
	for i := range found {
		if found[i].saved && outcomes[i] == nil {
			trades = append(trades, i)
			outcomes[i] = make([]outcome.Status, found[i].terms.PartCount())
		}
	}
	for _, dated := range []bool{false, true} {
		var refs []intake.Ref
		var into []*outcome.Status
		for _, i := range trades {
			for part := range outcomes[i] {
				if f := &found[i]; f.terms.OfPart(part).Dated() == dated {
					refs = append(refs, intake.PartRef(f.first, part))
					into = append(into, &outcomes[i][part])
				}
			}
		}
		if len(refs) == 0 {
			continue
		}
		list, err := s.set.verdicts.statuses(ctx, caller, settled, refs, dated)
		if errors.Is(err, replica.ErrArchiveAway) {
			return api.ArchiveAway()
		}
		if err != nil {
			return err
		}
		for i, status := range into {
			*status = list[i]
		}
	}
	return nil
}

// message returns the finding's status, given the outcomes of its parts. It leaves out what only an open trade has.
func (f *finding) message(net *protocol.Network, request *pb.GetStatusRequest, parts []outcome.Status) *pb.Status {
	switch {
	case f.refusal != protocol.OK:
		return &pb.Status{Refusal: api.Refusal(f.refusal, "")}
	case f.forgotten:
		return &pb.Status{State: pb.Status_STATE_FORGOTTEN}
	case !f.saved:
		return &pb.Status{State: pb.Status_STATE_UNKNOWN, UnmatchedSides: pb.Party(f.sides), SidesDiffer: uint32(f.differ)}
	}
	m := tradeStatusMessage(net, request.Pass.Member, f.savedTrade, parts)
	m.Matched = f.matched
	if request.WithTerms {
		m.Terms = termsMessage(f.terms)
		m.OwnReference = f.reference
	}
	return m
}

// tradeStatusMessage is statusMessage for a trade, given the status of each of its obligations.
// A shaped trade has no outcome of its own, even when all its parts have the same.
func tradeStatusMessage(net *protocol.Network, reader string, trade savedTrade, statuses []outcome.Status) *pb.Status {
	if trade.terms.PartCount() == 1 {
		return statusMessage(net, reader, trade.first.Cycle, statuses[0])
	}
	m := &pb.Status{State: pb.Status_STATE_SHAPED, FirstCycle: trade.first.Cycle}
	for i, part := range trade.terms.Parts() {
		status := statusMessage(net, reader, trade.first.Cycle, statuses[i])
		if status.Refusal != nil {
			status.Refusal.Message = "" // Sixteen sentences for each of 4,096 trades would be 20 MB.
		}
		m.Parts = append(m.Parts, &pb.PartStatus{Quantity: part.Quantity, Cash: part.Cash, CloseMs: part.CloseMS, Status: status})
	}
	return m
}

// find leaves out who has asked to cancel.
func find(shard *intake.Shard, authToken *pb.Pass, id *protocol.Identity) finding {
	net := shard.Network()
	if authToken.Member != id.Buyer && authToken.Member != id.Seller && authToken.Member != id.Venue {
		return finding{refusal: protocol.NotAParty}
	}
	if reason := net.CheckIdentity(id); reason != protocol.OK {
		return finding{refusal: apiserver.Sure(net, authToken, reason)}
	}
	first, row, saved := shard.FindRow(id)
	if !saved {
		sides, differ := shard.WaitingUnder(id)
		if sides == 0 && shard.Forgotten(id.TradeDate) { // A forward side may outlast its date.
			return finding{forgotten: true}
		}
		if differ&protocol.TermCloseMS != 0 && !authToken.ReadsRepos {
			differ = differ.ToldTo(protocol.Timing{})
		}
		return finding{sides: sides, differ: differ}
	}
	if row.Timing.HasClose() && !authToken.ReadsRepos {
		return finding{refusal: protocol.IsARepo}
	}
	trade := savedTrade{first: first, terms: row.Terms(net), matched: row.OneSided()}
	if reader := id.PartyOf(authToken.Member); reader != 0 && trade.matched && net.TellsOwnReferences() {
		trade.reference = shard.ReferenceIn(id, reader)
	}
	return finding{saved: true, savedTrade: trade}
}

// statusMessage returns what one party to an obligation may know of its status. Every
// answer to a member passes through here, so that nobody learns another's balance.
func statusMessage(net *protocol.Network, reader string, first uint64, status outcome.Status) *pb.Status {
	m := &pb.Status{State: pb.Status_STATE_UNKNOWN + pb.Status_State(status.State), FirstCycle: first, Cycle: status.Cycle, LastDay: uint32(status.LastDay)}
	m.HeldBy = pb.Party(status.HeldBy)
	if status.State == outcome.Waiting {
		m.State = pb.Status_STATE_WAITING
	}
	_, toVenue := net.Venue(reader) // A venue is no party, and is not told who was short.
	if shortfall := status.ShortfallAmount; shortfall.Amount > 0 && !toVenue {
		m.Shortfall = &pb.Shortfall{Member: net.MemberName(shortfall.Account.Member()), KnockOn: status.KnockOn}
		own := m.Shortfall.Member == reader
		if own {
			m.Shortfall.Lacked = uint64(shortfall.Amount)
		}
		if own || !status.Unrelated {
			m.Shortfall.Asset = net.AssetName(shortfall.Account.Asset())
		}
	}
	if status.Reason == protocol.Shortfall && !toVenue {
		m.Refusal = api.Refusal(protocol.Shortfall, fmt.Sprintf("In cycle %d, %s.", status.Cycle, api.DescribeShortfall(m.Shortfall)))
	} else {
		m.Refusal = api.Refusal(status.Reason, "")
	}
	if status.Paused() {
		m.Refusal.Message = "This is not a rejection: the close of a repo is not tried while a party is suspended or its security is delisted. It stays due until its last day."
	}
	if status.Queued() {
		m.Refusal.Message = "This is not a rejection: after an outage, the trade waits until both parties' mandates have room. Do not book it again."
	}
	return m
}

// FindObligation tells the operator the status of any obligation.
func (s *Service) FindObligation(ctx context.Context, request *pb.FindObligationRequest) (*pb.FindObligationResponse, error) {
	leave, err := s.OperatorReads.Enter(ctx, request.Pass, 0, 0)
	if err != nil {
		return nil, err
	}
	defer leave()
	id := api.ToIdentity(request.Identity)
	shard := s.set.node.Net().Shard(&id)
	d, err := s.set.batcher(shard)
	if worker := s.set.process.Elsewhere(shard); err != nil && worker != nil {
		ctx, cancel := context.WithTimeout(ctx, forwardTimeout)
		defer cancel()
		response, err := rpc.NewOperatorServiceClient(worker).FindObligation(ctx, request)
		return response, fromWorker(err)
	} else if err != nil {
		return nil, err
	}
	if request.Reference != "" {
		named := protocol.SideID{Identity: id, From: api.ToParty(request.Sender), Reference: request.Reference}
		side, err := sideForOperator(ctx, d, named)
		if side.GetState() != pb.SideStatus_STATE_MATCHED {
			return &pb.FindObligationResponse{Side: side}, fromWorker(err)
		}
		id.TradeID = protocol.Side{From: named.From, Reference: named.Reference}.SettledID(id.TradeID, side.Match.GetReference())
	}
	// The operator is told what the buyer would be, or the seller if it was the one who was short.
	var told [2]*pb.Status
	settled := s.set.verdicts.settled()
	for i, party := range []string{id.Buyer, id.Seller} {
		if err := s.lookUp(ctx, d, settled, &pb.GetStatusRequest{Pass: &pb.Pass{Member: party, ReadsRepos: true}}, []protocol.Identity{id}, []int{0}, told[i:]); err != nil {
			return nil, fromWorker(err)
		}
	}
	status, sellers := told[0], told[1]
	if status.GetShortfall().GetMember() == id.Seller {
		status = sellers
	}
	for i, part := range sellers.Parts {
		if i < len(status.Parts) && part.Status.GetShortfall().GetMember() == id.Seller {
			status.Parts[i] = part
		}
	}
	return &pb.FindObligationResponse{Status: status}, nil
}
