package shards

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"time"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica"
)

// MaxChunk is the most rows in one chunk of a contribution.
const MaxChunk = 1 << 16

// A ChunkRequest asks for [intake.Contribution.Chunk]. The reply is empty if there is none yet.
type ChunkRequest struct {
	Shard       int
	Cycle       uint64
	From, Count int
	HashOnly    bool // between authorities
	Wait        bool // inside one: give the chunk a moment to come
	SoFar       bool // inside one: give what there is, even if that is less than Count
	// UpTo, unless it is zero, asks only for the obligations that the blocks up to this height saved, even if those are fewer than Count.
	// Every holder that has come so far gives the same reply.
	UpTo uint64
}

// Encode returns the request as it is sent on [replica.TopicTerms].
func (q ChunkRequest) Encode() []byte {
	b := wire.AppendUint(wire.AppendUint(wire.AppendUint(wire.AppendUint(nil, q.Shard), q.Cycle), q.From), q.Count)
	return wire.AppendUint(wire.AppendBool(wire.AppendBool(wire.AppendBool(b, q.HashOnly), q.Wait), q.SoFar), q.UpTo)
}

// MaxReply allows each row nine numbers of the longest encoding, and the chunk its counts and its hash.
func (q ChunkRequest) MaxReply() int { return 9*binary.MaxVarintLen64*q.Count + 128 }

// ParseChunkRequest undoes Encode, and refuses a shard that does not exist.
func (set *Set) ParseChunkRequest(data []byte) (ChunkRequest, error) {
	return wire.Parse(data, func(r *wire.Reader) ChunkRequest {
		return ChunkRequest{
			Shard:    int(r.UpTo(uint64(len(set.batchers) - 1))),
			Cycle:    r.Uint(),
			From:     int(r.UpTo(math.MaxInt32 - MaxChunk)),
			Count:    int(r.UpTo(MaxChunk)),
			HashOnly: r.Bool(),
			Wait:     r.Bool(),
			SoFar:    r.Bool(),
			UpTo:     r.Uint(),
		}
	})
}

// ErrNotHeld is the answer to a request for a chunk of a shard that is not there.
var ErrNotHeld = errors.New("no live process of this authority holds that shard")

// ServeChunk answers a worker's own council process.
func (set *Set) ServeChunk(request []byte) ([]byte, error) {
	q, err := set.ParseChunkRequest(request)
	if err != nil {
		return nil, err
	}
	if set.batchers[q.Shard] == nil {
		return nil, ErrNotHeld
	}
	return set.Chunk(q), nil
}

// Contribution returns a view of a shard that this process runs, and whether that has the chunk yet.
func (set *Set) Contribution(ctx context.Context, q ChunkRequest) (contribution intake.Contribution, ready bool) {
	var timeout time.Duration
	if q.Wait {
		timeout = replica.RetryInterval
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_ = set.batchers[q.Shard].shard.Await(ctx, func(s *intake.Shard) bool { // ready says how it went
		contribution = s.Contribution(q.Cycle)
		ready = q.SoFar || q.UpTo > 0 || contribution.Has(q.From, q.Count)
		return ready
	})
	return contribution, ready
}

// Chunk returns the encoded chunk of a shard that this process runs, or nothing.
func (set *Set) Chunk(q ChunkRequest) (data []byte) {
	// A whole chunk is the same wherever it is read. But what a new holder has so far may be less than the authority has acknowledged.
	if q.SoFar {
		if _, err := set.batcher(q.Shard); err != nil {
			return nil
		}
	}
	if q.UpTo > 0 && !set.hasReached(q.Shard, q.UpTo) {
		return nil
	}
	contribution, ready := set.Contribution(context.Background(), q)
	if !ready {
		return nil
	}
	if q.SoFar || q.UpTo > 0 {
		q.Count = contribution.SoFar(q.From, q.Count)
	}
	encode := func(records machine.Records) {
		p, ok := contribution.Chunk(records, q.From, q.Count)
		if q.UpTo > 0 {
			p = p.SavedUpTo(q.UpTo)
		}
		if ok {
			data = p.Encode()
		}
	}
	if q.Wait {
		set.ReadForCouncil(q, encode)
		return data
	}
	history := set.batchers[q.Shard].shard.History()
	recall := func() {
		_ = replica.Recall(context.Background(), replica.ArchivePatience, history, encode) // With no reply, the peer asks again.
	}
	var missed error
	set.encodeForPeer(q.Cycle, contribution.Old(), func(archived bool) {
		if archived {
			recall()
		} else {
			missed = replica.AtHand(history, encode) // A council that is behind its shard takes archived cycles for recent ones.
		}
	})
	if missed != nil {
		_ = set.archiveCore.Do(context.Background(), "", recall) // it fails only with its context
	}
	return data
}

// hasReached reports whether a shard that this process runs has taken the block of a height.
func (set *Set) hasReached(shard int, height uint64) (reached bool) {
	set.batchers[shard].shard.ViewAt(func(_ *intake.Shard, at uint64) { reached = at >= height })
	return reached
}

// ReadForCouncil gives this authority's own council the records of a request's shard. It cuts the work short rather than wait long
// for an archived day. The council then asks again, unless it has meanwhile skipped that cycle.
func (set *Set) ReadForCouncil(q ChunkRequest, work func(machine.Records)) {
	_ = set.batchers[q.Shard].shard.Consult(set.node.Net().Day(q.Cycle), work)
}

// encodeForPeer runs encode on the cores that peers may keep busy. An archived cycle is slow to read, so
// those have one core of their own, and a Byzantine peer that asks for them delays no recent one.
func (set *Set) encodeForPeer(cycle uint64, fromRecords bool, encode func(archived bool)) {
	cores, net := set.chunkCores, set.node.Net()
	if fromRecords && net.Day(cycle) < net.RetentionCutoff(set.verdicts.settled()+1) {
		cores = set.archiveCore
	}
	_ = cores.Do(context.Background(), "", func() { encode(cores == set.archiveCore) }) // it fails only with its context
}
