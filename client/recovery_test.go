package client

import (
	"context"
	"errors"
	"testing"

	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/protocol"
)

// A fakeKeeper has taken as many receipts as its node's version.
type fakeKeeper struct {
	rpc.UnimplementedRecoveryServiceHandler
	node *fake
}

func (k fakeKeeper) GetKeptHeads(context.Context, *pb.GetKeptHeadsRequest) (*pb.GetKeptHeadsResponse, error) {
	return &pb.GetKeptHeadsResponse{Taken: k.node.version.Load()}, nil
}

func TestAPlanThatAReceiptHasOvertakenIsRefused(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	r := protocol.Recovery{Group: cash}
	r.Taken[cash] = 25
	m := protocol.Motion{Lapses: 1, Changes: []protocol.Change{r}}
	// Two authorities are not believed, and five include three of any five.
	for ahead, want := range map[int]error{0: nil, 2: nil, 5: ErrOvertakenPlan} {
		for i := range protocol.Authorities {
			w.fakes[i].version.Store(25)
			if i < ahead {
				w.fakes[i].version.Store(26)
			}
		}
		if err := w.CheckReceipts(w.ctx, m); !errors.Is(err, want) {
			t.Errorf("with one more receipt at %d authorities, it gives %v", ahead, err)
		}
	}
}
