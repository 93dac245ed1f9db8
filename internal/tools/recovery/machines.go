// Package recovery brings a group back from a disaster that is beyond its fault budget.
//
// [Salvage] makes an export of stopped nodes' disks. [Draft] audits an export, and works out a [Plan]. Once that
// is approved and its handover is signed, [Restore] makes each new node's folder.
package recovery

import (
	"context"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/replica/consensus"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/storage/daily"
)

// A follower is a [replica.Follower] of any kind.
type follower interface {
	Reopen(context.Context) error
	Adopt(context.Context, daily.State) error
	Drain(context.Context, *replica.Workshop, uint64) error
	Feed(context.Context, consensus.Block) error
	Checkpoint(context.Context)
	Applied() uint64
	Records() machine.Records
	AuditLog() *auditlog.Log
}

// A stateMachine is one of a stopped node's, in the folder of the process that runs it.
type stateMachine struct {
	follower
	name auditlog.Name
	node *replica.Node
	// books is its state, if it is a ledger.
	books *ledger.Ledger
	// takenBefore is how many instructions that had taken at the closing state at which it was restored.
	takenBefore uint64
	// shards are those that it reads, if it is the council.
	shards []stateMachine
	// choice is what the history says that it chose in the block that it is being fed.
	choice *[]byte
	// log, unless it is nil, has blocks that are to be fed in the place of their audit records.
	log *logReader
}

// follow returns a state machine in that one of some folders in which it has come furthest, and its state.
func follow[M machine.StateMachine[Out], Out any](nodes []*replica.Node, name auditlog.Name, build func(machine.Records) M) (best stateMachine, state M, _ error) {
	var furthest uint64
	for i, n := range nodes {
		f, err := replica.Follow(n, replica.Setup[M, Out]{Name: name.StateMachine, Build: build, Emit: func(M, Out, bool) {}})
		if err != nil {
			return best, state, err
		}
		height, err := f.Saved()
		if err != nil {
			return best, state, err
		}
		if i == 0 || height >= furthest {
			furthest = height
			best = stateMachine{follower: f, name: name, node: n, choice: new([]byte)}
			f.View(func(m M) { state = m })
		}
	}
	return best, state, nil
}

// eachStateMachine reopens a group's state machines, and gives them to work. The shards come first, side by side, since the council reads them.
// Of folders that have come equally far the last is taken, since a council process only stands by for a shard that a worker offers.
func eachStateMachine(ctx context.Context, nodes []*replica.Node, work func(stateMachine) error) error {
	run := func(m stateMachine) (failure error) {
		defer func() {
			if cause := recover(); cause != nil {
				failure = fmt.Errorf("no state machine can take %s: %v", m.name.File(), cause)
			}
		}()
		defer machine.CatchUnknown(&failure)
		err := m.Reopen(ctx)
		if err == nil {
			err = work(m)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", m.name.File(), err)
		}
		return nil
	}
	having := func(has func(*config.Node) bool) []*replica.Node {
		return slices.DeleteFunc(slices.Clone(nodes), func(n *replica.Node) bool { return !has(n.Config) })
	}
	voters := having(func(c *config.Node) bool { return c.Worker == 0 })
	genesis, g := nodes[0].Config.Network, nodes[0].Group
	if g.IsLedger() {
		m, books, err := follow(voters, auditlog.Ledger(g), func(records machine.Records) *ledger.Ledger { return ledger.New(genesis, g, records) })
		if err != nil {
			return err
		}
		m.books = books
		return run(m)
	}
	shards, followers := make([]*intake.Shard, genesis.Shards), make([]stateMachine, genesis.Shards)
	for i := range shards {
		var err error
		holders := having(func(c *config.Node) bool { return slices.Contains(c.Shards, i) })
		followers[i], shards[i], err = follow(holders, auditlog.Shard(i), func(records machine.Records) *intake.Shard { return intake.NewShard(genesis, i, records) })
		if err != nil {
			return err
		}
	}
	var all errgroup.Group
	all.SetLimit(runtime.GOMAXPROCS(0))
	for _, m := range followers {
		all.Go(func() error { return run(m) })
	}
	if err := all.Wait(); err != nil {
		return err
	}
	choice := new([]byte)
	m, _, err := follow(voters, auditlog.Council, func(records machine.Records) council.Inline {
		c := council.New(genesis, records)
		if ctx.Value(everyBookKey{}) != nil {
			c.DraftEveryBook()
		}
		return council.Inline{
			Council:       c,
			Contributions: func(cycle uint64) []intake.Chunk { return contributions(shards, cycle) },
			Unsearched:    func() bool { return council.ReadChoice(wire.NewReader(*choice)).Unsearched },
		}
	})
	if err != nil {
		return err
	}
	m.shards = followers
	m.choice = choice
	return run(m)
}

type everyBookKey struct{}

// DraftingEveryBook returns the context for a history whose nodes ran with that option of [replica.Options].
func DraftingEveryBook(ctx context.Context) context.Context {
	return context.WithValue(ctx, everyBookKey{}, true)
}

// contributions needs shards that have come as far as the council. The cycle is still open if it is being drafted.
func contributions(shards []*intake.Shard, cycle uint64) (chunks []intake.Chunk) {
	for _, s := range shards {
		chunks = append(chunks, s.SoFar(cycle))
	}
	return chunks
}
