package sim

import (
	"hash/crc32"
	"maps"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// A replica is the production state machines of one node.
type replica struct {
	// followers has the shards, if any, and then the council or the ledger.
	followers []*follower
	shards    []*intake.Shard
	council   *council.Council
	ledger    *ledger.Ledger
}

// A follower is one state machine behind the log.
type follower struct {
	records
	height   uint64
	reader   machine.Reader
	apply    func(height uint64, entries []machine.Entry) output
	snapshot func() []byte
}

// output is what any state machine has to say after a block.
type output struct {
	bulletins []machine.Bulletin
	answered  []intake.Answered
	// idle says that no entry of the block had an effect, so that it is in no audit log.
	idle bool
}

// records also sums what is put, so that histories can be compared. As in an archive, the order makes no difference.
type records struct {
	machine.Memory
	sum uint32
}

func (r *records) Put(key, value []byte) {
	r.Memory.Put(key, value)
	r.sum += crc32.Update(crc32.ChecksumIEEE(key), crc32.IEEETable, value)
}

// A checkpoint is all of a follower that survives a crash. The zero value is genesis.
type checkpoint struct {
	height   uint64
	snapshot []byte
	records  records
}

// newReplica starts a group's state machines from a checkpoint each.
func newReplica(w *world, g protocol.Group, from []checkpoint) *replica {
	r, net := &replica{}, w.Net
	bulletins := func(b []machine.Bulletin) output { return output{bulletins: b} }
	if g.IsLedger() {
		r.ledger = follow(r, from, bulletins, func(records machine.Records) *ledger.Ledger { return ledger.New(net, g, records) })
		return r
	}
	for i := range net.Shards {
		answered := func(a []intake.Answered) output { return output{answered: a} }
		r.shards = append(r.shards, follow(r, from, answered, func(records machine.Records) *intake.Shard {
			return intake.NewShard(net, i, records)
		}))
	}
	r.council = follow(r, from, bulletins, func(records machine.Records) council.Inline {
		c := council.New(net, records)
		if w.PageSize > 0 {
			c.SetPageSize(w.PageSize)
		}
		if w.Drafting {
			c.DraftEveryBook()
		}
		if w.Peeling {
			c.SetNettingLimits(netting.Limits{Contested: 4})
		}
		return council.Inline{Council: c, Contributions: r.collect}
	}).Council
	return r
}

func follow[M machine.StateMachine[Out], Out any](r *replica, from []checkpoint, convert func(Out) output, build func(machine.Records) M) M {
	var c checkpoint
	if from != nil {
		c = from[len(r.followers)]
	}
	f := &follower{records: records{Memory: machine.Memory{}, sum: c.records.sum}, height: c.height}
	maps.Copy(f.Memory, c.records.Memory)
	m := build(&f.records)
	if c.height > 0 {
		if err := m.Restore(c.snapshot); err != nil {
			panic(err)
		}
	}
	f.reader = m
	f.snapshot = m.Snapshot
	f.apply = func(height uint64, entries []machine.Entry) output { return convert(m.Apply(height, entries)) }
	r.followers = append(r.followers, f)
	return m
}

func (r *replica) collect(cycle uint64) (contributions []intake.Chunk) {
	for _, shard := range r.shards {
		contributions = append(contributions, shard.SoFar(cycle))
	}
	return contributions
}

// main returns the follower of the council or the ledger.
func (r *replica) main() *follower { return r.followers[len(r.followers)-1] }

// taken returns how far the state machine has come in a stream from another group.
func (r *replica) taken(stream protocol.Slot) uint64 {
	if r.ledger != nil {
		return r.ledger.Taken()
	}
	return r.council.Received(stream.Speaker())
}

// step applies the next block, unless a blob is missing. It also returns all by
// which two replicas could differ: state, history and output.
func (f *follower) step(l *log, fetch func(protocol.Hash) ([]byte, error)) (out output, state []byte, ok bool) {
	loaded, err := machine.Load(l.Net, l.group, l.epochs[f.height], l.blocks[f.height], f.reader, fetch)
	if err != nil {
		return out, nil, false
	}
	f.height++
	out = f.apply(f.height, loaded.Entries)
	state = wire.AppendUint(f.snapshot(), f.sum)
	effective, _ := loaded.Effective()
	out.idle = len(effective) == 0
	for _, e := range effective {
		state = wire.AppendUint(e.Claim.Append(state), len(e.Items))
	}
	for _, b := range out.bulletins {
		state = b.Claim.Append(state)
	}
	for _, a := range out.answered {
		state = a.Claim.Append(state)
	}
	return out, state, true
}

func (f *follower) checkpoint() checkpoint {
	return checkpoint{height: f.height, snapshot: f.snapshot(), records: records{Memory: maps.Clone(f.Memory), sum: f.sum}}
}
