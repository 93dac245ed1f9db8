package ledgernode

import (
	"context"
	"fmt"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/protocol"
)

// maxDecree is more bytes than any true decree or handover has.
const maxDecree = 16 << 10

// decrees serves the recovery of the council, and takes notices.
type decrees struct {
	apiserver.Keeper
	books    *follower
	checking apiserver.Turns
	heads    *apiserver.HeadChecker
}

func newDecrees(n *replica.Node, books *follower) *decrees {
	heads := apiserver.NewHeadChecker(n, func(*uint32) apiserver.Audited { return books })
	return &decrees{Keeper: apiserver.Keeper{Node: n}, books: books, checking: apiserver.NewTurns(), heads: heads}
}

func (s *decrees) GetKeptHeads(ctx context.Context, request *pb.GetKeptHeadsRequest) (*pb.GetKeptHeadsResponse, error) {
	response, err := s.Keeper.GetKeptHeads(ctx, request)
	if err == nil {
		s.books.View(func(l *ledger.Ledger) {
			response.Taken = l.Taken()
			response.Witnessed = l.Witnessed()
		})
	}
	return response, err
}

func (s *decrees) CheckTape(ctx context.Context, request *pb.CheckTapeRequest) (*pb.CheckTapeResponse, error) {
	return s.heads.Check(ctx, request)
}

// awaitTurn lets callers through one at a time, in the order in which they came.
func (s *decrees) awaitTurn(ctx context.Context, request []byte, limit int) error {
	if len(request) > limit {
		return api.Error(protocol.TooLarge)
	}
	return s.checking.Await(ctx)
}

// order submits an entry until it is decided.
func (s *decrees) order(ctx context.Context, e machine.Entry, decided func(*ledger.Ledger) bool) error {
	submit := func() {
		var done bool
		s.books.View(func(l *ledger.Ledger) { done = decided(l) })
		if !done {
			_ = s.Node.Orderer.Submit(e) // If the pool is full, the next turn tries again.
		}
	}
	return apiserver.Insist(ctx, submit, func(ctx context.Context) error { return s.books.Await(ctx, decided) })
}

func (s *decrees) PutDecree(ctx context.Context, request *pb.PutDecreeRequest) (*pb.PutDecreeResponse, error) {
	n := s.Node
	if err := s.awaitTurn(ctx, request.Decree, maxDecree); err != nil {
		return nil, err
	}
	d, err := wire.Parse(request.Decree, protocol.ReadDecree)
	if err != nil {
		return nil, api.Error(protocol.Malformed)
	}
	if !n.Ready() {
		return nil, api.Error(protocol.NotReady)
	}
	d, void := n.Net().WithoutVoidApprovals(d)
	objection := n.Net().CheckDecree(n.Group, d)
	if objection != nil && len(void) > 0 {
		objection = fmt.Errorf("%w: the signatures for authorities %v are not by their operators' present keys", objection, void)
	}
	decided := func(l *ledger.Ledger) (taken bool) {
		if objection == nil {
			taken, objection = l.JudgeDecree(n.Net().Epoch(), d)
		}
		return taken || objection != nil
	}
	if err := s.order(ctx, machine.DecreeEntry(d), decided); err != nil {
		return nil, err
	}
	switch {
	case objection != nil:
		return &pb.PutDecreeResponse{Objection: objection.Error()}, nil
	case d.Transition == nil:
		return new(pb.PutDecreeResponse), nil
	}
	share, ok := n.Attester.Sign(d.Claim())
	if !ok {
		return nil, api.Error(protocol.NotReady)
	}
	return &pb.PutDecreeResponse{Signature: share.Shares[0].Signature[:]}, nil
}

func (s *decrees) PutHandover(ctx context.Context, request *pb.PutHandoverRequest) (*pb.PutHandoverResponse, error) {
	if err := s.awaitTurn(ctx, request.Handover, maxDecree); err != nil {
		return nil, err
	}
	h, err := wire.Parse(request.Handover, protocol.ReadHandover)
	if err != nil || !h.RecoversCouncil() || s.Node.Registrar.Learn(h) != nil {
		return nil, api.Error(protocol.Malformed)
	}
	return new(pb.PutHandoverResponse), nil
}
