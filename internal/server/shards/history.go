package shards

import (
	"context"
	"errors"
	"fmt"
	"time"

	"korvane.example/korvane/api"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/internal/server/feed"
	"korvane.example/korvane/internal/server/shardrouter"
	"korvane.example/korvane/protocol"
)

// History serves the shards' audit logs, wherever they are. A call that names no shard gets councilLog,
// or is refused if that is nil.
func (set *Set) History(councilLog apiserver.Audited) rpc.HistoryServiceHandler {
	here := apiserver.History(set.Scheduler, func(shard *uint32) apiserver.Audited {
		switch {
		case shard == nil:
			return councilLog
		case int(*shard) < len(set.batchers) && set.batchers[*shard] != nil:
			return set.batchers[*shard].shard
		}
		return nil
	})
	return routedHistory{set: set, here: here}
}

// blobTimeout is how long a reader's core waits for a batch that this process has lost.
const blobTimeout = 5 * time.Second

// readBatches runs work on some cores, with a shard's records and batches. If it turns out to need archived days, it is cut
// short as by [replica.AtHand], and run again on a core that today's business does not need.
func (set *Set) readBatches(ctx context.Context, d *batcher, cores *apiserver.Cores, caller string, work func(machine.Records, feed.Batches)) error {
	fetcher, history := set.node.Fetcher, d.shard.History()
	ctx = shardrouter.About(ctx, d.index)
	current := func(hash protocol.Hash) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, blobTimeout)
		defer cancel()
		return fetcher.Blob(ctx, hash)
	}
	var missed error
	if err := cores.Do(ctx, caller, func() {
		missed = replica.AtHand(history, func(records machine.Records) { work(records, current) })
	}); err != nil || missed == nil {
		return err
	}

	archived := func(hash protocol.Hash) ([]byte, error) {
		return fetcher.RecallBlob(ctx, replica.ArchivePatience, hash)
	}
	inLine, cancel := context.WithTimeout(ctx, replica.ArchivePatience)
	defer cancel()
	if err := set.recallCore.Do(inLine, caller, func() {
		missed = replica.Recall(ctx, replica.ArchivePatience, history, func(records machine.Records) { work(records, archived) })
	}); err != nil {
		return fmt.Errorf("%w: %w", replica.ErrArchiveAway, err)
	}
	return missed
}

// unread returns what a member is told of a read that failed.
func unread(err error) error {
	if errors.Is(err, replica.ErrArchiveAway) {
		return api.ArchiveAway()
	}
	return api.Error(protocol.NotReady)
}
