package replay

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/protocol"
)

// lookAheadMs is how long before a fault its leaders are looked up. They change
// with every block, so it is as short as lets the answers arrive in time.
const lookAheadMs = 10

// checkFaults finds what can be known to be wrong with faults.csv before it is played.
func checkFaults(faults []workload.Fault) error {
	for i, f := range faults {
		for _, t := range f.Targets {
			if _, err := nodeOf(t); err != nil {
				return fmt.Errorf("row %d of faults.csv: %w", i+1, err)
			}
		}
	}
	return nil
}

// nodeOf returns the node that a target names, or for a leader the first of its group.
func nodeOf(t workload.Target) (protocol.NodeID, error) {
	return protocol.ParseNodeID(fmt.Sprintf("%s/%d", t.Group, max(t.Node, 0)))
}

// playFaults carries out faults.csv on time.
func (r *replay) playFaults(ctx context.Context) error {
	var backedUp []protocol.NodeID
	for faults := r.w.Faults; len(faults) > 0; {
		at, together := faults[0].AtMs, 1
		for together < len(faults) && faults[together].AtMs == at {
			together++
		}
		if err := r.clock.waitFor(ctx, at-lookAheadMs); err != nil {
			return err
		}
		leaders := r.findLeaders(ctx, faults[:together])
		if err := r.clock.waitFor(ctx, at); err != nil {
			return err
		}
		for _, f := range faults[:together] {
			hit, err := r.Local.Apply(f, func(g protocol.Group) (protocol.NodeID, error) {
				// Only a node with a backup can be rolled back, and the lead has moved on since that was made.
				if f.Action == workload.Rollback && !slices.Contains(backedUp, leaders[g]) {
					for _, id := range slices.Backward(backedUp) {
						if id.Group() == g {
							return id, nil
						}
					}
				}
				return leaders[g], nil
			})
			if err != nil {
				return fmt.Errorf("the fault at %v ms: %w", at, err)
			}
			if f.Action == workload.Backup {
				backedUp = append(backedUp, hit...)
			}
		}
		faults = faults[together:]
	}
	return nil
}

// findLeaders looks up the leaders that some simultaneous faults need.
func (r *replay) findLeaders(ctx context.Context, faults []workload.Fault) (leaders [len(protocol.Groups)]protocol.NodeID) {
	var lookups sync.WaitGroup
	for _, g := range protocol.Groups {
		if slices.ContainsFunc(faults, func(f workload.Fault) bool {
			return f.Action != workload.Start && f.Action != workload.Resume &&
				slices.Contains(f.Targets, workload.Target{Group: g.String(), Node: workload.Leader})
		}) {
			lookups.Go(func() { leaders[g] = r.findLeader(ctx, g, r.clock.at(faults[0].AtMs)) })
		}
	}
	lookups.Wait()
	return leaders
}

// findLeader takes the word of the node that has come furthest, among those that answer by the
// time due. A node that is down will not propose, so its turn passes to the next that is running.
func (r *replay) findLeader(ctx context.Context, g protocol.Group, due time.Time) protocol.NodeID {
	running := slices.DeleteFunc(r.Local.Running(), func(id protocol.NodeID) bool { return id.Group() != g })
	answers := make(chan client.Info, len(running))
	for _, id := range running {
		go func() {
			info, _ := r.info(ctx, id)
			answers <- info
		}()
	}
	leader, height := g.Node(0), uint64(0)
	var late <-chan time.Time
gather:
	for range running {
		select {
		case info := <-answers:
			if id, err := protocol.ParseNodeID(info.Proposer); err == nil && id.Group() == g && info.Height >= height {
				leader = id
				height = info.Height
				late = time.After(time.Until(due))
			}
		case <-late:
			break gather
		}
	}
	for i := range g.Size() {
		if id := g.Node((leader.Index() + i) % g.Size()); slices.Contains(running, id) {
			return id
		}
	}
	return leader
}
