//go:build long

package upgrade

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/replay"
	"korvane.example/korvane/internal/tools/status"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

// A roll is what the operators do while a workload plays.
type roll struct {
	*localnet.Cluster
	t        *testing.T
	ctx      context.Context
	sdk      *client.Client
	old, new string // the programs
}

// straggler is the authority that goes back to the old program, and so holds the switch up.
var straggler = protocol.Council.Node(5)

// The record must keep every promise, and one audit must pass from the genesis to beyond the switch.
// Beside a genesis of version 1, today's nodes must also tell the last release from the outdated ones.
func TestANetworkOfTheLastReleaseRollsToTheLatestVersion(t *testing.T) {
	t.Parallel()
	for _, version := range []int{protocol.FirstVersion, lastVersion} {
		t.Run(fmt.Sprint("founded at version ", version), func(t *testing.T) { rollFrom(t, version) })
	}
}

func rollFrom(t *testing.T, version int) {
	t.Parallel()
	r := &roll{t: t, old: buildRelease(t, releases[lastVersion]), new: harness.Korvane(t)}
	// The load must outlast the roll, for the switch to find a lock. On a busy host the roll has taken 26 cycles, and what comes before it takes ten.
	w := harness.Workload(t, generate.Messy, func(o *generate.Options) { o.Cycles, o.CycleMs, o.Obligations = 42, 4000, 1000 })
	harness.Play(t, w, harness.Options{OutsideFaults: true, Options: replay.Options{
		Timeout: hung, Venues: 0.3, OneSided: 0.1,
		Adjust: func(g *protocol.Genesis, o *localnet.Options) {
			g.Version = version
			g.Shards = 2
			g.DeadlineMS = hung.Milliseconds() // A lock is to stand throughout the switch.
			g.Members = append(g.Members, protocol.MemberInfo{Name: buyer}, protocol.MemberInfo{Name: seller}, protocol.MemberInfo{Name: dealer}, protocol.MemberInfo{Name: fund})
			g.Venues = append(g.Venues, protocol.VenueInfo{Name: venue, Limit: 1000})
			o.Binary = r.old
			o.Relays = true
			o.WorkersAt = map[protocol.NodeID]int{0: 2, 3: 1, straggler: 2}
		},
		During: func(ctx context.Context, stage *replay.Stage) error {
			var cancel func()
			r.ctx, cancel = context.WithTimeout(ctx, 2*hung)
			defer cancel()
			r.Cluster = stage.Local
			r.sdk = client.New(stage.Network)
			defer r.sdk.Close()
			ended := make(chan struct{})
			go func() { // A failure ends only this goroutine, so that the replay can still clean up.
				defer close(ended)
				r.upgrade()
			}()
			if <-ended; t.Failed() {
				return errors.New("the upgrade failed")
			}
			return nil
		},
	}})
}

func (r *roll) upgrade() {
	for version := r.Network().ProtocolVersion() + 1; version <= lastVersion; version++ {
		must(r.t, r.Enact(r.ctx, r.sdk, protocol.SetVersion{Version: version}))
	}
	queue := r.openQueue()
	first := r.settle() + 1
	open := r.openBusiness()
	r.installEverywhere()
	r.goBack()
	r.compareFunding()
	r.wantNoCycleMissed(first)
	before := open.answers()
	r.switchUnderFaults()
	same(r.t, "the answers about what is open", open.answers(), before)
	queue.wantQueued("after the switch")
	open.finish()
	queue.drain()
	r.t.Logf("all had ended by cycle %d", r.settle())
}

func (r *roll) installEverywhere() {
	// One authority's workers go first, and run beside the old council process for a cycle.
	r.Configure(0, localnet.NodeOptions{Binary: r.new})
	for _, name := range r.Processes(0)[1:] {
		worker, err := r.Process(name)
		must(r.t, err)
		must(r.t, errors.Join(worker.Kill(), worker.Start(), worker.WaitReady(r.ctx)))
	}
	r.settle()
	for i := range protocol.Authorities {
		for _, g := range protocol.Groups {
			if i < g.Size() {
				r.install(r.new, r.Kill, g.Node(i))
			}
		}
		if i == 1 { // Each group is mixed, and no ledger has a quorum of one program.
			r.install(r.new, r.Wipe, protocol.Council.Node(1))
			r.install(r.new, r.Wipe, protocol.TitleNet.Node(1))
			r.settle()
		}
	}
	r.settle()
}

// goBack shows that the release opens what today's program has written, and takes what it sends.
func (r *roll) goBack() {
	replica := protocol.ReserveLedger.Node(2)
	r.install(r.old, r.Kill, straggler)
	r.install(r.old, r.Kill, replica)
	// No quorum is now without them.
	others := []protocol.NodeID{protocol.Council.Node(2), protocol.Council.Node(4), protocol.ReserveLedger.Node(0)}
	r.each(r.Kill, others...)
	r.settle()
	r.start(others...)
	r.install(r.new, r.Kill, replica)
	r.exportAndAudit(r.old)
}

func (r *roll) exportAndAudit(program string) {
	history := r.t.TempDir()
	for _, command := range []string{"export", "audit"} {
		run(r.ctx, r.t, program, command, "--genesis", r.GenesisPath(), "--history", history)
	}
}

// wantNoCycleMissed goes by the times of finality that the ledgers' replicas have agreed.
func (r *roll) wantNoCycleMissed(first uint64) {
	last := r.settle()
	for _, ledger := range protocol.Ledgers {
		times, err := r.as(buyer).Finality(r.ctx, ledger, first, last)
		must(r.t, err)
		same(r.t, "the cycles with a time of finality", uint64(len(times)), last-first+1)
		var slowest time.Duration
		for i, final := range times {
			slowest = max(slowest, final.Sub(r.Network().Cutoff(first+uint64(i))))
		}
		r.t.Logf("in %d cycles, finality on %s took %v at most", len(times), ledger, slowest)
		if slowest.Milliseconds() >= r.Network().CycleMS {
			r.t.Errorf("a cycle was not final on %s by the next cut-off", ledger)
		}
	}
}

// switchUnderFaults has the switch enacted while TitleNet holds a lock of the old version, ReserveLedger is cut off, and nodes die.
func (r *roll) switchUnderFaults() {
	motion := protocol.Motion{Lapses: time.Now().Add(time.Hour).UnixMilli(), Changes: []protocol.Change{protocol.SetVersion{Version: protocol.Version}}}
	must(r.t, r.Approve(r.ctx, r.sdk, motion, 0, 1, 2, 3, 4))
	await(r.ctx, r.t, "all but the straggler to be ready", func() (bool, error) { return len(r.versions().Ready) == protocol.Nodes-1, nil })
	r.settle()
	same(r.t, "the version while one authority has the old program", r.versions().InForce, lastVersion)

	var reserve []protocol.NodeID
	for i := range protocol.Replicas {
		reserve = append(reserve, protocol.ReserveLedger.Node(i))
	}
	held, locks := r.strandALock(reserve)
	if locks == 0 {
		r.t.Fatal("the load ended before any bonds could be locked for the switch")
	}

	down := []protocol.NodeID{protocol.Council.Node(0), protocol.TitleNet.Node(0)}
	r.each(r.Kill, down...)
	r.install(r.new, r.Kill, straggler)
	await(r.ctx, r.t, "the switch", func() (bool, error) {
		err := r.sdk.Refresh(r.ctx)
		return r.sdk.Network().ProtocolVersion() == protocol.Version, err
	})
	r.t.Logf("cycle %d has %d bonds locked, and the next version begins with cycle %d", held.Cycle, locks, r.sdk.Network().Since)
	// Every authority now starts again on a history that has the switch, and a lock from before it.
	council := localnet.All()[:protocol.Authorities]
	r.each(r.Kill, council...)
	r.start(append(council, down[1])...)
	same(r.t, "the bonds that are locked", r.lockedBonds(), locks)
	must(r.t, r.Kill(reserve[1]))
	r.Heal()
	r.settle()
	r.start(reserve[1])

	cycle, err := r.as(buyer).Cycle(r.ctx, held.Cycle)
	must(r.t, err)
	if cycle.State != client.Committed || cycle.Attempts[0].Digest != held.Digest {
		r.t.Errorf("cycle %d was %+v before the switch, and is %+v", held.Cycle, held, cycle)
	}
}

// strandALock cuts ReserveLedger off before a cut-off, and returns the attempt that then cannot be decided, with the bonds that
// it has locked. It tries another cycle if the last was not quite over, or if a withdrawal made TitleNet refuse the lock.
func (r *roll) strandALock(reserve []protocol.NodeID) (held client.Attempt, bonds uint64) {
	for {
		must(r.t, r.Partition(reserve...))
		open := r.Network().Due(time.Now()) + 1
		for time.Now().Before(r.Network().Cutoff(open + 1)) {
			must(r.t, idle.For(r.ctx, 100*time.Millisecond))
			cycle, err := r.as(buyer).Cycle(r.ctx, open)
			if must(r.t, err); len(cycle.Attempts) > 0 && (cycle.Attempts[0].Legs == 0 || r.lockedBonds() > 0) {
				return cycle.Attempts[0], r.lockedBonds()
			}
		}
		r.Heal()
		r.settle()
	}
}

func (r *roll) lockedBonds() (bonds uint64) {
	for _, member := range r.Network().Members {
		held, err := r.as(member.Name).LedgerPositions(r.ctx, protocol.TitleNet, client.Query{})
		must(r.t, err)
		for _, p := range held.Positions {
			bonds += p.Locked - p.Reserved
		}
	}
	return bonds
}

// install stops a node in some way, and starts it with a program.
func (r *roll) install(program string, stop func(protocol.NodeID) error, id protocol.NodeID) {
	must(r.t, stop(id))
	r.Configure(id, localnet.NodeOptions{Binary: program})
	r.start(id)
}

func (r *roll) each(do func(protocol.NodeID) error, ids ...protocol.NodeID) {
	for _, id := range ids {
		must(r.t, do(id))
	}
}

func (r *roll) start(ids ...protocol.NodeID) {
	r.each(r.StartNode, ids...)
	must(r.t, r.WaitReady(r.ctx, ids...))
}

func (r *roll) as(member string) *client.Handle { return as(r.t, r.Cluster, r.sdk, member) }

func (r *roll) versions() status.Versions {
	return status.Take(r.ctx, r.sdk, 5*time.Second).Versions
}

// settle waits until the cycle that is open now is final, and returns it.
func (r *roll) settle() uint64 {
	open := r.Network().Due(time.Now()) + 1
	await(r.ctx, r.t, fmt.Sprint("cycle ", open, " to be final"), func() (bool, error) {
		held, err := r.as(buyer).Positions(r.ctx, client.Query{})
		return held.Cycle >= open, err
	})
	return open
}
