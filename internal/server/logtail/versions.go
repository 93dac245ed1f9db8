package logtail

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/consensus"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
)

// A worker signs with its authority's key, so it must not be given a block that it would take by the wrong rules. Each request
// therefore ends with the worker's versions, and each reply with that of the council process's folder, to which the worker
// raises its own before it takes the blocks.

// refusalLogInterval is the least time between two log lines about an outdated worker.
const refusalLogInterval = time.Minute

// A folder is what this package needs of a [replica.DataFolder].
type folder interface {
	Version() int
	Raise(version int) error
	Follow(version int) error
}

// Readers is what a council process knows of the releases that its workers run.
type Readers struct {
	run uint64 // see origin

	mu       sync.Mutex
	byWorker [transport.MaxWorker + 1]replica.Versions
	loggedAt time.Time
}

// Versions returns the least of these workers' versions.
func (all *Readers) Versions(workers []int) replica.Versions {
	all.mu.Lock()
	defer all.mu.Unlock()
	least := replica.Versions{Latest: protocol.Version, Ready: protocol.Version}
	for _, worker := range workers {
		least.Latest = min(least.Latest, max(all.byWorker[worker].Latest, protocol.FirstVersion))
		least.Ready = min(least.Ready, max(all.byWorker[worker].Ready, protocol.FirstVersion))
	}
	return least
}

// hear takes the ending of a request, and fails if the worker is outdated. Release 49ec826 sends none.
func (all *Readers) hear(r *wire.Reader, log *slog.Logger) error {
	all.mu.Lock()
	defer all.mu.Unlock()
	if r.Len() > 0 {
		worker := r.UpTo(transport.MaxWorker)
		all.byWorker[worker] = replica.Versions{
			Latest: int(r.Uint32()),
			Ready:  int(r.Uint32()),
		}
		if all.byWorker[worker].Latest >= protocol.OldestPeerVersion {
			return r.Done()
		}
	}
	if time.Since(all.loggedAt) >= refusalLogInterval {
		all.loggedAt = time.Now()
		log.Error("refusing a worker", "err", transport.ErrOutdated)
	}
	return transport.ErrOutdated
}

// heed raises the council process's folder for any switch in a block that does not leave it behind. That has the readiness
// of its seat, but the folder may have been emptied since, and a worker gets the block before the council has applied it.
func heed(own folder, net *protocol.Network, self protocol.NodeID, block consensus.Block) error {
	if own.Version() == protocol.Version {
		return nil
	}
	roster, known := net.RosterOf(block.Epoch)
	if !known {
		return protocol.ErrUnknownEpoch
	}
	for _, change := range machine.SwitchesIn(net, block.Epoch, block.Entries) {
		if change.Leaves(roster, self) && net.Roster().Keeps(roster, self) {
			continue
		}
		if err := own.Raise(min(change.Version, protocol.Version)); err != nil {
			return err
		}
	}
	return nil
}

// end finishes a reply. It must come after the blocks have been read, so that the folder's version is no older than they are.
func end(reply tailReply, own folder) []byte {
	return reply.origin.append(wire.AppendUint(reply.encode(), own.Version()))
}

// call sends a request with the worker's versions.
func (t *Tail) call(ctx context.Context, request []byte) (tailReply, error) {
	request = wire.AppendUint(wire.AppendUint(wire.AppendUint(request, t.worker), protocol.Version), t.folder.Version())
	data, err := t.links.Call(ctx, int(t.self), replica.TopicTail, request)
	if err != nil {
		return tailReply{}, err
	}
	r := wire.NewReader(data)
	reply := readTailReply(r)
	version := int(r.Uint32())
	reply.origin = readOrigin(r)
	if err := r.Done(); err != nil {
		return tailReply{}, err
	}
	if err := t.folder.Follow(version); err != nil {
		t.fatal(err)
		return tailReply{}, err
	}
	return reply, nil
}
