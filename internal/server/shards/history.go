package shards

import (
	"context"
	"errors"
	"fmt"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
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
	return routedHistory{set: set, here: apiserver.History(set.Scheduler, set.auditLogs(councilLog))}
}

func (set *Set) auditLogs(councilLog apiserver.Audited) apiserver.AuditLogs {
	return func(shard *uint32) apiserver.Audited {
		switch {
		case shard == nil:
			return councilLog
		case int(*shard) < len(set.batchers) && set.batchers[*shard] != nil:
			return set.batchers[*shard].shard
		}
		return nil
	}
}

// A Keeper also checks the heads of the audit logs that [Set.History] serves.
type Keeper struct {
	apiserver.Keeper
	set   *Set
	heads *apiserver.HeadChecker
}

// Keeper returns this process's part of the recovery service.
func (set *Set) Keeper(councilLog apiserver.Audited) Keeper {
	return Keeper{Keeper: apiserver.Keeper{Node: set.node}, set: set, heads: apiserver.NewHeadChecker(set.node, set.auditLogs(councilLog))}
}

// CheckTape implements the recovery service.
func (k Keeper) CheckTape(ctx context.Context, request *pb.CheckTapeRequest) (response *pb.CheckTapeResponse, _ error) {
	shard := int(request.GetShard())
	_, why := k.set.batcher(shard)
	if request.Shard == nil || why == nil {
		return k.heads.Check(ctx, request)
	}
	if api.ReasonOf(why) == protocol.Malformed {
		return nil, why
	}
	worker := k.set.process.Elsewhere(shard)
	if worker == nil {
		return nil, why
	}
	err := k.heads.Slowly(ctx, func() (err error) {
		ctx, cancel := context.WithTimeout(ctx, forwardTimeout)
		defer cancel()
		response, err = rpc.NewRecoveryServiceClient(worker).CheckTape(ctx, request)
		return fromWorker(err)
	})
	return response, err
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
