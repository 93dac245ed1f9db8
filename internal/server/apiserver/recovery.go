package apiserver

import (
	"context"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/protocol"
)

// A Keeper is the part of the recovery service that every node has.
type Keeper struct {
	korvanev1connect.UnimplementedRecoveryServiceHandler
	Node *replica.Node
}

// GetKeptHeads implements the recovery service.
func (k Keeper) GetKeptHeads(_ context.Context, request *pb.GetKeptHeadsRequest) (*pb.GetKeptHeadsResponse, error) {
	if request.Group >= uint32(len(protocol.Groups)) {
		return nil, api.Error(protocol.Malformed)
	}
	response := new(pb.GetKeptHeadsResponse)
	for _, head := range k.Node.HeldHeads(protocol.Group(request.Group)) {
		response.Heads = append(response.Heads, head.Append(nil))
	}
	return response, nil
}

// CheckHistory implements the recovery service.
func (k Keeper) CheckHistory(_ context.Context, request *pb.CheckHistoryRequest) (*pb.CheckHistoryResponse, error) {
	since := time.Now().Add(-time.Duration(request.AskedMsAgo) * time.Millisecond)
	last := protocol.Mark{Height: request.Height}
	copy(last.Hash[:], request.Hash)
	return &pb.CheckHistoryResponse{Whole: k.Node.Followers.ReadWholeSince(since), LacksBlock: k.Node.LacksBlock(last)}, nil
}

// turnPause follows the start of each turn.
const turnPause = 2 * time.Millisecond

// Turns lets callers through in the order in which they came. It is for work that anybody may ask for, which so has only a small part of one core.
type Turns chan struct{}

// NewTurns returns some of which the first is free.
func NewTurns() Turns { return make(Turns, 1) }

// Await waits for the caller's.
func (t Turns) Await(ctx context.Context) error {
	select {
	case t <- struct{}{}:
		time.AfterFunc(turnPause, func() { <-t })
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
