package authority

import (
	"context"
	"runtime"
	"slices"
	"sync"

	"korvane.example/korvane/internal/group"
	"korvane.example/korvane/internal/intake"
	"korvane.example/korvane/protocol"
)

const (
	// checkRows is a piece of work: enough to verify signatures at the best
	// price, and little enough that nobody waits long behind it.
	checkRows = 256
	// Each peer has so many of its batches being checked, and so many more waiting.
	checkingPerPeer = 8
	waitingPerPeer  = 64
	maxBatchBytes   = intake.MaxBatch * 512
)

// A checker verifies obligations on all but a few of the cores, so that however
// many arrive, the log and the council still run.
type checker struct {
	net   *protocol.Network
	cores chan struct{}
}

func newChecker(net *protocol.Network) *checker {
	return &checker{net, make(chan struct{}, max(1, runtime.GOMAXPROCS(0)*3/4))}
}

func (c *checker) check(obligations []protocol.Obligation) []protocol.Reason {
	reasons := make([]protocol.Reason, len(obligations))
	var pieces sync.WaitGroup
	for from := 0; from < len(obligations); from += checkRows {
		to := min(from+checkRows, len(obligations))
		piece := func() {
			copy(reasons[from:], c.net.CheckObligations(obligations[from:to]))
			<-c.cores
		}
		if c.cores <- struct{}{}; to == len(obligations) {
			piece()
		} else {
			pieces.Go(piece)
		}
	}
	pieces.Wait()
	return reasons
}

// witness has the node check and store the batches of the other authorities.
// Each has its own queue, so one that floods crowds out only itself.
func witness(n *group.Node, c *checker) {
	var queues [protocol.Authorities]chan []byte
	for _, peer := range n.Peers(protocol.Council) {
		queue := make(chan []byte, waitingPerPeer)
		queues[peer.Index()] = queue
		for range checkingPerPeer {
			n.Go(func(ctx context.Context) error {
				for {
					select {
					case data := <-queue:
						if err := vouch(n, c, peer, data); err != nil {
							return err
						}
					case <-ctx.Done():
						return nil
					}
				}
			})
		}
	}
	n.Links.Handle(group.TopicBatch, n.FromPeers(func(peer int, data []byte) {
		if len(data) <= maxBatchBytes {
			select {
			case queues[peer] <- data:
			default: // it is sent again if our word is needed, and fetched if it is ordered
			}
		}
	}))
}

// vouch tells a batch's origin that every row is good, and on this disk.
func vouch(n *group.Node, c *checker, origin protocol.NodeID, data []byte) error {
	batch, err := intake.ParseBatch(n.Net, data)
	if err != nil || batch.Origin != origin.Index() {
		n.Log.Warn("a peer sent a malformed batch", "peer", origin.String())
		return nil
	}
	// The disk works meanwhile. Others may get the batch ordered before we have checked it.
	var hashes []protocol.Hash
	var storing sync.WaitGroup
	storing.Go(func() { hashes, err = n.Blobs.Put(data) })
	bad := slices.ContainsFunc(c.check(batch.Obligations), func(r protocol.Reason) bool { return r != protocol.OK })
	switch storing.Wait(); {
	case err != nil:
		return err
	case bad:
		n.Log.Warn("a peer sent a batch with a bad row", "peer", origin.String())
	default:
		n.Say(intake.StoredStatement(batch.Shard, hashes[0]), origin)
	}
	return nil
}
