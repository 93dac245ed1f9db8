package shards

import (
	"context"

	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/transport"
)

// AskProcesses asks some of this authority's other processes for blobs, until accept likes a reply. Peers ask
// only a shard's holder, so a batch that was stored before the shard moved is found in no other way.
func AskProcesses(ctx context.Context, n *replica.Node, workers []int, request []byte, accept func(reply []byte) bool) {
	for _, worker := range workers {
		call, cancel := context.WithTimeout(ctx, replica.CallTimeout)
		reply, err := n.Links.Call(call, transport.At(int(n.ID), worker), replica.TopicOwnBlobs, request)
		cancel()
		if err == nil && accept(reply) {
			return
		}
	}
}
