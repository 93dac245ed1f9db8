package authority

import (
	"context"
	"testing"
	"testing/synctest"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// climbingShards take one more block, with one more batch, each time that they are asked.
type climbingShards struct{ heights []uint64 }

func (s climbingShards) lastBatch(_ context.Context, request *pb.GetLastBatchRequest) (*pb.GetLastBatchResponse, error) {
	s.heights[request.Shard]++
	return &pb.GetLastBatchResponse{Batch: s.heights[request.Shard], Height: s.heights[request.Shard]}, nil
}

// The first shard has the batch that is asked for, but not yet the older trades by which those of the second are judged.
func TestOverrunsWaitUntilEveryShardHasAllThatIsOlder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shards := climbingShards{heights: []uint64{0, 10}}
		height, err := awaitShards(t.Context(), shards.lastBatch, &pb.GetOverrunsRequest{ToBatches: []uint64{1, 20}})
		if err != nil || height != 20 || shards.heights[0] != 20 {
			t.Errorf("the wait ended at height %d with the shards at %v: %v", height, shards.heights, err)
		}
		_, err = awaitShards(t.Context(), shards.lastBatch, &pb.GetOverrunsRequest{ToBatches: []uint64{1, 1 << 60}})
		if err == nil || err.Error() != api.Error(protocol.NotReady).Error() {
			t.Errorf("the wait for a batch that never comes ended with %v", err)
		}
	})
}
