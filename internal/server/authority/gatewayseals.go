package authority

import (
	"context"
	"path/filepath"
	"time"

	"golang.org/x/time/rate"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/council/sealbook"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/internal/storage/journals"
	"korvane.example/korvane/protocol"
)

// A sealsInForce value is the gateways' seals at one place in the log. It is never changed.
type sealsInForce struct {
	sealbook.Book
	net *protocol.Network
}

func sealsOf(c *council.Lookahead) *sealsInForce {
	return &sealsInForce{Book: c.GatewaySeals(), net: c.Governance().Network()}
}

func (b *sealsInForce) describe(firm string, id protocol.FolderID) *pb.SealedFolder {
	found := b.Find(b.net, firm, id)
	return &pb.SealedFolder{Folder: found.ID[:], Latest: api.FromFolderChange(found.Latest)}
}

// TimelySeals implements [replica.Role]. The council may be behind the log, so a seal need only be later than the one that it has.
func (a *authority) TimelySeals(seals []protocol.GatewaySeal) bool {
	now := a.gatewaySeals.Load()
	if now == nil || len(seals) != 1 { // An honest node forwards each by itself.
		return false
	}
	latest := now.Find(now.net, seals[0].Firm, seals[0].Folder).Latest
	return latest == seals[0].Replaces || latest.Number < seals[0].Replaces.Number
}

// A sealService takes and reads gateways' seals. It goes by the lookahead, so that no gateway waits for netting or for a shard.
type sealService struct {
	*service
	// room is its own, since a gateway seals a revocation before it signs that.
	room     *apiserver.Queue
	inFlight apiserver.InFlight[protocol.GatewaySeal]

	shelf      *journals.Shelf
	bulk       *apiserver.Queue
	losers     losers
	complaints rate.Sometimes
}

func newSealService(s *service) (*sealService, error) {
	shelf, err := journals.Open(filepath.Join(s.node.Config.DataDir, "journals"), s.node.Now)
	if err != nil {
		return nil, err
	}
	seals := &sealService{
		service: s, room: s.shards.Scheduler.Queue(apiserver.Seals),
		shelf: shelf, bulk: s.shards.Scheduler.Queue(apiserver.Journals), complaints: rate.Sometimes{Interval: time.Minute},
		losers: losers{last: map[string]loser{}},
	}
	s.node.Go(seals.lapseRecords)
	seals.inFlight.ID = func(s *protocol.GatewaySeal) string { return string(s.Folder[:]) }
	return seals, nil
}

// enter takes room for a call, and returns the seals as of the end of the log.
func (s *sealService) enter(ctx context.Context, authToken *pb.Pass, wellFormed bool) (now *sealsInForce, leave func(), _ error) {
	leave, err := s.room.Enter(ctx, authToken, 1, 1)
	if err != nil {
		return nil, nil, err
	}
	_, err = s.lookahead.view(ctx, func(c *council.Lookahead) { now = sealsOf(c) })
	switch {
	case err != nil:
	case !now.net.SealsGateways() && authToken.GetEdition() > now.net.ConfigVersion:
		err = api.Error(protocol.NotReady)
	case !now.net.SealsGateways() || !wellFormed:
		err = api.Error(protocol.Malformed)
	default:
		return now, leave, nil
	}
	leave()
	return nil, nil, err
}

func (s *sealService) GetSeal(ctx context.Context, request *pb.GetSealRequest) (*pb.GetSealResponse, error) {
	id, ok := api.ToFolderID(request.Folder)
	now, leave, err := s.enter(ctx, request.Pass, ok)
	if err != nil {
		return nil, err
	}
	defer leave()
	return &pb.GetSealResponse{Sealed: now.describe(request.Pass.Member, id)}, nil
}

func (s *sealService) SubmitSeal(ctx context.Context, request *pb.SubmitSealRequest) (*pb.SubmitSealResponse, error) {
	id, goodID := api.ToFolderID(request.Folder)
	replaces, goodReplaces := api.ToFolderChange(request.Replaces)
	latest, goodLatest := api.ToFolderChange(request.Latest)
	seals := []protocol.GatewaySeal{{Firm: request.Pass.GetMember(), Folder: id, Replaces: replaces, Latest: latest}}
	seal := &seals[0]
	copy(seal.Signature[:], request.Signature)
	now, leave, err := s.enter(ctx, request.Pass, goodID && goodReplaces && goodLatest && len(request.Signature) == len(seal.Signature))
	if err != nil {
		return nil, err
	}
	if fault := apiserver.Map(s.checkers, seal.Firm, seals, now.net.CheckGatewaySeals)[0]; fault != protocol.OK {
		leave()
		return nil, api.Error(apiserver.Sure(now.net, request.Pass, fault))
	}
	// The call keeps its room until its seal is through, or hanging up would lift the limit.
	done := make(chan *sealsInForce, 1)
	go func() {
		defer leave()
		defer s.inFlight.Release(seals)
		done <- s.order(context.WithoutCancel(ctx), seal, now)
	}()
	select {
	case now := <-done:
		return &pb.SubmitSealResponse{Sealed: now.describe(seal.Firm, id)}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// order submits a seal again and again, until the log has taken it or cannot. It returns the seals as of then.
func (s *sealService) order(ctx context.Context, seal *protocol.GatewaySeal, now *sealsInForce) *sealsInForce {
	keys := len(now.net.FormerKeysOf(seal.Firm))
	over := func() bool { return !now.Awaits(now.net, seal) || len(now.net.FormerKeysOf(seal.Firm)) != keys }
	if over() {
		return now
	}
	submit := func() {
		if s.inFlight.Acquire(seal) {
			_ = s.node.Orderer.SubmitFor(now.net.FirmNamed(seal.Firm), machine.GatewaySealsEntry(*seal)) // If the pool is full, the next turn tries again.
		}
	}
	_ = apiserver.Insist(ctx, submit, func(ctx context.Context) error { // It fails only with its context, which never ends.
		return s.lookahead.await(ctx, func(c *council.Lookahead) bool {
			now = sealsOf(c)
			return over()
		})
	})
	return now
}
