package replica

import (
	"context"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/replica/transport"
)

// askOwn asks this authority's other processes for blobs, until accept likes a reply. Peers ask
// only a shard's holder, so a batch that was stored before the shard moved is found in no other way.
func (n *Node) askOwn(ctx context.Context, request []byte, accept func(reply []byte) bool) {
	var workers []int
	if n.tail != nil {
		workers = []int{0} // The council process asks the rest.
	} else if n.Workers != nil {
		workers = n.Workers()
	}
	for _, worker := range workers {
		call, cancel := context.WithTimeout(ctx, callTimeout)
		reply, err := n.Links.Call(call, transport.At(int(n.ID), worker), TopicOwnBlobs, request)
		if cancel(); err == nil && accept(reply) {
			return
		}
	}
}

func (n *Node) serveOwnBlobs(request []byte) ([]byte, error) {
	reply, err := n.serveBlobs(request)
	if err == nil && n.tail == nil && !hasBlob(reply) {
		n.askOwn(context.Background(), request, func(theirs []byte) bool {
			reply = theirs
			return hasBlob(reply)
		})
	}
	return reply, err
}

func hasBlob(reply []byte) bool {
	blobs, _ := wire.Parse(reply, (*wire.Reader).Chunks)
	return slices.ContainsFunc(blobs, func(blob []byte) bool { return len(blob) > 0 })
}
