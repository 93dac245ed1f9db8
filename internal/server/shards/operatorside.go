package shards

import (
	"context"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/protocol"
)

// sideForOperator tells the authority's own operator what a side's sender would be told.
func sideForOperator(ctx context.Context, d *batcher, id protocol.SideID) (*pb.SideStatus, error) {
	if err := d.catchUp(ctx); err != nil {
		return nil, err
	}
	var found foundSide
	d.shard.View(func(shard *intake.Shard) {
		found = findSide(shard, &pb.GetSidesRequest{Pass: &pb.Pass{Member: id.Name(id.From), ReadsRepos: true}, Shard: uint32(d.index)}, id)
	})
	return found.message(), nil
}
