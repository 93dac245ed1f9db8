package group

import (
	"context"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"korvane.example/korvane/internal/group/blob"
	"korvane.example/korvane/internal/group/mesh"
	"korvane.example/korvane/internal/idle"
	"korvane.example/korvane/internal/wire"
	"korvane.example/korvane/protocol"
)

const (
	maxBlob = blob.MaxSize
	// A call asks for at most blobsPerCall, and its reply stops after replyBytes.
	blobsPerCall = 256
	replyBytes   = 8 << 20
	// callTimeout is long enough for the largest reply over a slow link.
	callTimeout = 20 * time.Second
	// bulkPatience is how long one peer gets before another is asked for a great deal.
	bulkPatience = time.Second
)

// AskAround calls the nodes of a group in random order until accept likes a
// reply. One that is slow is not given up, but the next is asked as well.
// If nobody could help, it pauses before it returns, so callers may simply loop.
func (n *Node) AskAround(ctx context.Context, g protocol.Group, topic mesh.Topic, request []byte, patience time.Duration, accept func(reply []byte) bool) {
	calls, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	peers := slices.DeleteFunc(n.Peers(g), func(id protocol.NodeID) bool { return !n.Links.Alive(int(id)) })
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })

	replies := make(chan []byte, len(peers))
	// Once all have been asked, a peer that never answers may cost only so much more.
	const lastChance = 20
	for asked, answered, quiet := 0, 0, 0; answered < len(peers) && quiet < lastChance; {
		if asked < len(peers) {
			peer := peers[asked]
			asked++
			go func() {
				reply, _ := n.Links.Call(calls, int(peer), topic, request)
				replies <- reply
			}()
		}
		select {
		case reply := <-replies:
			if answered++; len(reply) > 0 && accept(reply) {
				return
			}
		case <-time.After(patience):
			quiet++
		case <-ctx.Done():
			return
		}
	}
	idle.For(ctx, RetryInterval/4)
}

// Blob returns a blob that a quorum of the group holds. If this node lacks it,
// or its copy is damaged, it gets one from a peer. Either way it is then on this disk.
func (n *Node) Blob(ctx context.Context, hash protocol.Hash) ([]byte, error) {
	for {
		if data, ok := n.stored(hash); ok {
			return data, nil
		}
		if _, err := n.fetchBlobs(ctx, n.put, []protocol.Hash{hash}, RetryInterval); err != nil {
			return nil, err
		}
	}
}

func (n *Node) put(blobs ...[]byte) error {
	_, err := n.Blobs.Put(blobs...)
	return err
}

// fetchBlobs stores what one peer can give, or else another process of this authority,
// and returns the hashes still missing.
func (n *Node) fetchBlobs(ctx context.Context, put func(...[]byte) error, hashes []protocol.Hash, patience time.Duration) ([]protocol.Hash, error) {
	var got [][]byte
	missing, request := hashes, appendHashes(nil, hashes)
	accept := func(reply []byte) bool {
		blobs, _ := wire.Parse(reply, func(r *wire.Reader) [][]byte {
			blobs := make([][]byte, r.UpTo(uint64(len(hashes))))
			for i := range blobs {
				blobs[i] = r.Bytes()
			}
			return blobs
		})
		missing = nil
		for i, hash := range hashes {
			if i < len(blobs) && sha256.Sum256(blobs[i]) == hash {
				got = append(got, blobs[i])
			} else {
				missing = append(missing, hash)
			}
		}
		return len(got) > 0
	}
	if n.AskAround(ctx, n.Group, TopicBlobs, request, patience, accept); len(got) == 0 {
		n.askOwn(ctx, request, accept)
	}
	if len(got) == 0 {
		return missing, ctx.Err()
	}
	return missing, put(got...)
}

// gather makes sure that all these blobs are on this disk, asking perCall at a time.
func (n *Node) gather(ctx context.Context, hashes []protocol.Hash, perCall int) error {
	return n.gatherInto(ctx, n.put, slices.DeleteFunc(slices.Clone(hashes), n.Blobs.Has), perCall)
}

// gatherInto gets blobs from the peers, and puts them.
func (n *Node) gatherInto(ctx context.Context, put func(...[]byte) error, hashes []protocol.Hash, perCall int) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(n.Group.Size())
	for some := range slices.Chunk(hashes, perCall) {
		calls.Go(func() (err error) {
			for len(some) > 0 && err == nil {
				some, err = n.fetchBlobs(ctx, put, some, bulkPatience)
			}
			return err
		})
	}
	return calls.Wait()
}

func (n *Node) serveBlobs(request []byte) ([]byte, error) {
	hashes, err := wire.Parse(request, readHashes)
	if err != nil {
		return nil, err
	}
	var blobs [][]byte
	total := 0
	for _, hash := range hashes[:min(len(hashes), blobsPerCall)] {
		data, _ := n.stored(hash)
		if blobs, total = append(blobs, data), total+len(data); total >= replyBytes {
			break
		}
	}
	return wire.AppendChunks(make([]byte, 0, total+4*len(blobs)+4), blobs), nil
}

func appendHashes(b []byte, hashes []protocol.Hash) []byte {
	return wire.AppendList(b, hashes, func(h protocol.Hash, b []byte) []byte { return append(b, h[:]...) })
}

func readHashes(r *wire.Reader) []protocol.Hash {
	return wire.List(r, sha256.Size, (*wire.Reader).Hash)
}
