package client

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

type fakeKeeper struct {
	rpc.UnimplementedRecoveryServiceHandler
	node *fake
}

func (k fakeKeeper) GetKeptHeads(context.Context, *pb.GetKeptHeadsRequest) (*pb.GetKeptHeadsResponse, error) {
	response := &pb.GetKeptHeadsResponse{Taken: k.node.receipts.Load()}
	if heads := k.node.keptHeads.Load(); heads != nil {
		response.Heads = *heads
	}
	return response, nil
}

// The council was lost while it was leaving that head. A plan without it would be refused by whoever asked that keeper later.
func TestAHeadIsFoundThoughOnlyOneKeeperHasIt(t *testing.T) {
	w := newWorld(t)
	keeper, head := w.fakes[cash.Node(2)], protocol.KeptHead{Mark: protocol.Mark{Height: 9}}
	head.Shares = keeper.attest(head.Claim(council)).Shares
	keeper.keptHeads.Store(&[][]byte{head.Append(nil)})
	w.eachTurn(cash, func() {
		if marks, err := w.KeptHeads(w.ctx, council); err != nil || !slices.Contains(marks, head.Mark) {
			t.Errorf("the heads are %v (error: %v)", marks, err)
		}
	})
}

// A withheldKey notes that it was asked, and signs nothing.
type withheldKey struct {
	edsig.Signer
	asked *atomic.Bool
}

func (k withheldKey) Sign([32]byte) (edsig.Signature, error) {
	k.asked.Store(true)
	return edsig.Signature{}, errors.New("withheld")
}

func TestNoOperatorSignsARecoveryThatAReceiptHasOvertaken(t *testing.T) {
	plan := protocol.Recovery{Group: protocol.ReserveLedger, Height: protocol.RecoveryLeap}
	plan.Taken[plan.Group] = 7
	for i := range plan.Group.Size() {
		plan.Nodes[i] = protocol.NodeInfo{APIAddress: "127.0.0.1:1", PeerAddress: "127.0.0.1:2"}
	}
	// Two that say so may be liars. Any five include three of five that do.
	for ahead, overtaken := range map[int]bool{0: false, 2: false, 5: true} {
		w := newWorld(t)
		for i, f := range w.fakes[:protocol.Authorities] {
			f.receipts.Store(7)
			if i < ahead {
				f.receipts.Store(8)
			}
		}
		signer := withheldKey{Signer: key("operator"), asked: new(atomic.Bool)}
		err := w.AsOperator(0, signer).Approve(w.ctx, protocol.Motion{Lapses: 1, Changes: []protocol.Change{plan}})
		if errors.Is(err, ErrOvertakenPlan) != overtaken || signer.asked.Load() == overtaken {
			t.Errorf("with %d authorities ahead, signing is %t: %v", ahead, signer.asked.Load(), err)
		}
	}
}

func TestAnEarlierReleaseDoesNotCountAsWhole(t *testing.T) {
	t.Parallel()
	w := newWorld(t) // Its nodes do not serve CheckHistory.
	if whole, err := w.UnconfirmedWholeSince(w.ctx, cash.Node(0), time.Now(), protocol.Mark{}); whole || !errors.Is(err, ErrCannotReread) {
		t.Errorf("it is whole: %v (error: %v)", whole, err)
	}
}
