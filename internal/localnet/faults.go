package localnet

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"korvane.example/korvane/internal/workload"
	"korvane.example/korvane/protocol"
)

// A LeaderFunc says which node of a group proposes next.
type LeaderFunc func(protocol.Group) (protocol.NodeID, error)

// Apply carries out one line of faults.csv at once, and returns the nodes that
// it hit. It calls leader only for a target that names one.
func (c *Cluster) Apply(f workload.Fault, leader LeaderFunc) ([]protocol.NodeID, error) {
	ids, err := c.resolve(f, leader)
	if err != nil {
		return nil, err
	}
	var act func(protocol.NodeID) error
	switch f.Action {
	case workload.Partition:
		return ids, c.Partition(ids...)
	case workload.Heal:
		c.Heal()
		return nil, nil
	case workload.Kill:
		act = c.Kill
	case workload.Start:
		act = c.StartNode
	case workload.Pause:
		act = c.Pause
	case workload.Resume:
		act = c.Resume
	case workload.Wipe:
		act = c.Wipe
	case workload.Backup:
		act = c.Backup
	case workload.Rollback:
		act = c.Rollback
	default:
		return nil, fmt.Errorf("there is no fault named %q", f.Action)
	}
	for _, id := range ids {
		if err := act(id); err != nil {
			return nil, fmt.Errorf("%s %s: %w", f.Action, id, err)
		}
	}
	return ids, nil
}

func (c *Cluster) resolve(f workload.Fault, leader LeaderFunc) (ids []protocol.NodeID, err error) {
	for _, t := range f.Targets {
		id, err := protocol.ParseNodeID(fmt.Sprintf("%s/%d", t.Group, max(t.Node, 0)))
		if err != nil {
			return nil, err
		}
		found := true
		switch {
		case t.Node != workload.Leader:
		case f.Action == workload.Start || f.Action == workload.Resume:
			c.mu.Lock()
			id, found = c.lastHit[t]
			c.mu.Unlock()
		default:
			if id, err = leader(id.Group()); err != nil {
				return nil, fmt.Errorf("finding %s/leader: %w", t.Group, err)
			}
			c.mu.Lock()
			c.lastHit[t] = id
			c.mu.Unlock()
		}
		if found {
			ids = append(ids, id)
		}
	}
	return ids, nil
}

// with runs an action on a node while no other runs on it.
func (c *Cluster) with(id protocol.NodeID, act func(*node) error) error {
	n := c.nodes[id]
	n.mu.Lock()
	defer n.mu.Unlock()
	return act(n)
}

// StartNode starts a node on whatever its disk holds, unless it has a process
// already. It does not wait until the node is ready.
func (c *Cluster) StartNode(id protocol.NodeID) error { return c.with(id, (*node).start) }

// Configure changes how a node is run, from its next start.
func (c *Cluster) Configure(id protocol.NodeID, options NodeOptions) {
	c.with(id, func(n *node) error { n.options = options; return nil })
}

// Kill ends a node with SIGKILL. It stays down until StartNode.
func (c *Cluster) Kill(id protocol.NodeID) error {
	return c.with(id, func(n *node) error { n.kill(); return nil })
}

// Pause stops a node with SIGSTOP, if it has a process.
func (c *Cluster) Pause(id protocol.NodeID) error {
	return c.with(id, func(n *node) error { return n.process.Load().setPaused(true) })
}

// Resume wakes a paused node.
func (c *Cluster) Resume(id protocol.NodeID) error {
	return c.with(id, func(n *node) error { return n.process.Load().setPaused(false) })
}

func (p *process) setPaused(paused bool) error {
	if !p.alive() {
		return nil
	}
	p.paused.Store(paused)
	return p.freeze(paused)
}

func (p *process) freeze(frozen bool) error {
	signal := syscall.SIGCONT
	if frozen {
		signal = syscall.SIGSTOP
	}
	if err := p.Signal(signal); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

// Wipe kills a node and empties its disk. It keeps its keys and configuration.
func (c *Cluster) Wipe(id protocol.NodeID) error {
	return c.with(id, func(n *node) error {
		n.kill()
		return os.RemoveAll(c.DataDir(id))
	})
}

// Backup copies a node's disk aside, in place of any earlier copy. The node is
// stopped meanwhile, so that the copy is of one instant.
func (c *Cluster) Backup(id protocol.NodeID) error {
	return c.with(id, func(n *node) error {
		if p := n.process.Load(); p.alive() {
			if err := p.freeze(true); err != nil {
				return err
			}
			defer p.freeze(p.paused.Load())
			for p.alive() && !stopped(p.Pid) { // A thread first finishes the write that it is in.
				time.Sleep(time.Millisecond)
			}
		}
		if err := os.MkdirAll(c.DataDir(id), 0o700); err != nil {
			return err
		}
		return replaceDir(c.nodePath(id, backupDir), c.DataDir(id))
	})
}

// Rollback kills a node and puts back the disk that Backup copied.
func (c *Cluster) Rollback(id protocol.NodeID) error {
	return c.with(id, func(n *node) error {
		backup := c.nodePath(id, backupDir)
		if _, err := os.Stat(backup); err != nil {
			return fmt.Errorf("there is no backup to put back: %w", err)
		}
		n.kill()
		return replaceDir(c.DataDir(id), backup)
	})
}

func replaceDir(to, from string) error {
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	if err := os.Mkdir(to, 0o700); err != nil {
		return err
	}
	return os.CopyFS(to, os.DirFS(from))
}

// Partition cuts the nodes off from all others, but not from each other. Earlier cuts stay.
func (c *Cluster) Partition(ids ...protocol.NodeID) error {
	others := slices.DeleteFunc(All(), func(id protocol.NodeID) bool { return slices.Contains(ids, id) })
	if err := c.Cut(ids, others); err != nil {
		return err
	}
	return c.Cut(others, ids)
}

// Cut stops what some nodes send to some others. What goes the other way still arrives.
func (c *Cluster) Cut(from, to []protocol.NodeID) error {
	if c.relays[0][1] == nil {
		return errors.New("links cannot be cut in a cluster that was opened without relays")
	}
	for _, a := range from {
		for _, b := range to {
			if r := c.relays[a][b]; r != nil {
				r.cut()
			}
		}
	}
	return nil
}

// Mend undoes Cut.
func (c *Cluster) Mend(from, to []protocol.NodeID) {
	for _, a := range from {
		for _, b := range to {
			if r := c.relays[a][b]; r != nil {
				r.heal()
			}
		}
	}
}

// Heal ends every cut and partition.
func (c *Cluster) Heal() { c.Mend(All(), All()) }
