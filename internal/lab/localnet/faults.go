package localnet

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
)

// A LeaderFunc says which node of a group proposes next.
type LeaderFunc func(protocol.Group) (protocol.NodeID, error)

// Apply carries out one line of faults.csv at once, and returns the nodes that
// it hit. It calls leader only for a target that names one.
func (c *Cluster) Apply(f workload.Fault, leader LeaderFunc) ([]protocol.NodeID, error) {
	ids, processes, err := c.resolve(f, leader)
	if err != nil {
		return nil, err
	}
	switch f.Action {
	case workload.Partition:
		if slices.ContainsFunc(f.Targets, func(t workload.Target) bool { return t.Worker != 0 }) {
			return nil, errors.New("a partition cuts off whole nodes, and not single workers")
		}
		return ids, c.Partition(ids...)
	case workload.Heal:
		c.Heal()
		return nil, nil
	}
	act := actions[f.Action]
	if act == nil {
		return nil, fmt.Errorf("there is no fault named %q", f.Action)
	}
	for i, id := range ids {
		if err := together(processes[i], act); err != nil {
			return nil, fmt.Errorf("%s %s: %w", f.Action, id, err)
		}
	}
	return ids, nil
}

var actions = map[workload.Action]func([]*node) error{
	workload.Kill: killAll, workload.Start: startAll, workload.Pause: pauseAll, workload.Resume: resumeAll,
	workload.Wipe: wipeAll, workload.Backup: backUpAll, workload.Rollback: rollBackAll,
}

// resolve returns the nodes that a fault names, and which processes of each.
func (c *Cluster) resolve(f workload.Fault, leader LeaderFunc) (ids []protocol.NodeID, processes [][]*node, err error) {
	for _, t := range f.Targets {
		id, err := protocol.ParseNodeID(fmt.Sprintf("%s/%d", t.Group, max(t.Node, 0)))
		if err != nil {
			return nil, nil, err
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
				return nil, nil, fmt.Errorf("finding %s/leader: %w", t.Group, err)
			}
			c.mu.Lock()
			c.lastHit[t] = id
			c.mu.Unlock()
		}
		if !found {
			continue
		}
		hit := c.processes(id)
		if t.Worker != 0 {
			p, err := c.Process(config.WorkerID{Node: id, Worker: t.Worker})
			if err != nil {
				return nil, nil, err
			}
			hit = []*node{p.n}
		}
		ids = append(ids, id)
		processes = append(processes, hit)
	}
	return ids, processes, nil
}

// together runs an action on some processes while no other runs on any of them.
func together(processes []*node, act func([]*node) error) error {
	for _, n := range processes {
		n.mu.Lock()
		defer n.mu.Unlock()
	}
	return act(processes)
}

func each(processes []*node, act func(*node) error) (err error) {
	for _, n := range processes {
		err = errors.Join(err, act(n))
	}
	return err
}

// StartNode starts each of a node's processes on whatever its disk holds, unless it
// is running already. It does not wait until the node is ready.
func (c *Cluster) StartNode(id protocol.NodeID) error { return together(c.processes(id), startAll) }

func startAll(processes []*node) error { return each(processes, (*node).start) }

// Configure changes how a node is run, from its next start.
func (c *Cluster) Configure(id protocol.NodeID, options NodeOptions) {
	for _, n := range c.processes(id) {
		n.mu.Lock()
		n.options = options
		n.mu.Unlock()
	}
}

// Kill ends a node with SIGKILL. It stays down until StartNode.
func (c *Cluster) Kill(id protocol.NodeID) error { return together(c.processes(id), killAll) }

func killAll(processes []*node) error {
	var kills sync.WaitGroup
	for _, n := range processes {
		kills.Go(n.kill)
	}
	kills.Wait()
	return nil
}

// Pause stops a node with SIGSTOP, if it has a process.
func (c *Cluster) Pause(id protocol.NodeID) error { return together(c.processes(id), pauseAll) }

func pauseAll(processes []*node) error {
	return each(processes, func(n *node) error { return n.process.Load().setPaused(true) })
}

// Resume wakes a paused node.
func (c *Cluster) Resume(id protocol.NodeID) error { return together(c.processes(id), resumeAll) }

func resumeAll(processes []*node) error {
	return each(processes, func(n *node) error { return n.process.Load().setPaused(false) })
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

// Wipe kills a node and empties its disks. It keeps its keys and configuration.
func (c *Cluster) Wipe(id protocol.NodeID) error { return together(c.processes(id), wipeAll) }

func wipeAll(processes []*node) error {
	return errors.Join(killAll(processes), each(processes, func(n *node) error { return n.cluster.disks().Wipe(n.path(dataDir)) }))
}

// Backup copies a node's disks aside, in place of any earlier copy. The node is
// stopped meanwhile, so that the copy is of one instant.
func (c *Cluster) Backup(id protocol.NodeID) error { return together(c.processes(id), backUpAll) }

func backUpAll(processes []*node) error {
	for _, n := range processes {
		if p := n.process.Load(); p.alive() {
			if err := p.freeze(true); err != nil {
				return err
			}
			defer p.freeze(p.paused.Load())                  //nolint:errcheck // It fails only if the process has ended.
			for p.alive() && p.pid != 0 && !stopped(p.pid) { // A thread first finishes the write that it is in.
				time.Sleep(time.Millisecond)
			}
		}
	}
	return each(processes, func(n *node) error { return n.cluster.disks().Backup(n.path(dataDir)) })
}

// Rollback kills a node and puts back the disks that Backup copied.
func (c *Cluster) Rollback(id protocol.NodeID) error { return together(c.processes(id), rollBackAll) }

func rollBackAll(processes []*node) error {
	for _, n := range processes {
		if err := n.cluster.disks().HasBackup(n.path(dataDir)); err != nil {
			return fmt.Errorf("there is no backup to put back: %w", err)
		}
	}
	return errors.Join(killAll(processes), each(processes, func(n *node) error { return n.cluster.disks().Rollback(n.path(dataDir)) }))
}

// hostDisks are real folders. A backup lies beside its folder.
type hostDisks struct{}

func backupOf(dir string) string { return filepath.Join(filepath.Dir(dir), backupDir) }

func (hostDisks) Wipe(dir string) error     { return os.RemoveAll(dir) }
func (hostDisks) Rollback(dir string) error { return replaceDir(dir, backupOf(dir)) }

func (hostDisks) Backup(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return replaceDir(backupOf(dir), dir)
}

func (hostDisks) HasBackup(dir string) error {
	_, err := os.Stat(backupOf(dir))
	return err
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
	if c.relays[0][1] == nil && c.options.Simulator == nil {
		return errors.New("links cannot be cut in a cluster that was opened without relays")
	}
	for _, a := range from {
		for _, b := range to {
			c.setCut(a, b, true)
		}
	}
	return nil
}

// Mend undoes Cut.
func (c *Cluster) Mend(from, to []protocol.NodeID) {
	for _, a := range from {
		for _, b := range to {
			c.setCut(a, b, false)
		}
	}
}

func (c *Cluster) setCut(from, to protocol.NodeID, cut bool) {
	if c.options.Simulator != nil {
		c.options.Simulator.Cut(from, to, cut)
	}
	for _, r := range c.relays[from][to] {
		if cut {
			r.cut()
		} else {
			r.heal()
		}
	}
}

// Heal ends every cut and partition.
func (c *Cluster) Heal() { c.Mend(All(), All()) }
