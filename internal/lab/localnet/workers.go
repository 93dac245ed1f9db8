package localnet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/protocol"
)

// MaxWorkers is the highest number that a local worker may have.
const MaxWorkers = 16

// Divide deals shards out to so many workers, and returns the shards of each.
func Divide(shards, workers int) ([][]int, error) {
	if workers < 0 || workers > shards {
		return nil, fmt.Errorf("%d shards cannot keep %d workers busy: give at least as many shards", shards, workers)
	}
	hands := make([][]int, workers)
	for shard := 0; shard < shards && workers > 0; shard++ {
		hands[shard%workers] = append(hands[shard%workers], shard)
	}
	return hands, nil
}

// A team is how one authority is divided. The folder remembers it, since that is where the shards' data is.
type team struct {
	Delegates bool    `json:"delegates"`
	Workers   [][]int `json:"workers"`
}

// hire gives each authority its workers: those that it had before, or else those of the options.
func (c *Cluster) hire() error {
	var teams [protocol.Authorities]team
	text, err := os.ReadFile(filepath.Join(c.dir, workersFile))
	fresh := errors.Is(err, fs.ErrNotExist) && c.network.Origin == 0
	if err == nil {
		err = json.Unmarshal(text, &teams)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s: %w", workersFile, err)
	}
	for i, t := range teams {
		id, count := protocol.Council.Node(i), c.options.Workers
		if own, differs := c.options.WorkersAt[id]; differs {
			count = own
		}
		if fresh {
			t.Workers, err = Divide(c.network.Shards, count)
			if err != nil {
				return err
			}
			t.Delegates = count > 0
		} else if count != 0 && count != len(t.Workers) {
			return fmt.Errorf("in %s, %s has %d workers and not %d: ask for no number, or use another folder", c.dir, id, len(t.Workers), count)
		}
		c.nodes[id].delegates = t.Delegates
		for _, shards := range t.Workers {
			if _, err := c.addWorker(id, shards); err != nil {
				return err
			}
		}
	}
	if fresh {
		return c.saveTeams()
	}
	return nil
}

// saveTeams writes nothing for a cluster without workers.
func (c *Cluster) saveTeams() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	var teams [protocol.Authorities]team
	workers := 0
	for i := range teams {
		teams[i].Delegates = c.nodes[i].delegates
		for _, n := range c.workers[i] {
			teams[i].Workers = append(teams[i].Workers, n.shards)
			workers++
		}
	}
	text, err := json.Marshal(teams)
	if err != nil || workers == 0 {
		return err
	}
	return disk.WriteFile(filepath.Join(c.dir, workersFile), append(text, '\n'))
}

// AddWorker sets up one more worker of an authority, which will take these shards over once
// it is started. If the cluster has started, links to it pass no relay, and so cannot be cut.
func (c *Cluster) AddWorker(id protocol.NodeID, shards ...int) (config.WorkerID, error) {
	process, err := c.addWorker(id, shards)
	if err != nil {
		return process, err
	}
	return process, c.saveTeams()
}

func (c *Cluster) addWorker(id protocol.NodeID, shards []int) (config.WorkerID, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	process := config.WorkerID{Node: id, Worker: len(c.workers[id]) + 1}
	if id.Group() != protocol.Council || process.Worker > MaxWorkers {
		return process, fmt.Errorf("only an authority has workers, and on one host at most %d", MaxWorkers)
	}
	if c.workerPorts[id] == nil {
		var err error
		c.workerPorts[id], err = c.reservePorts("")
		if err != nil {
			return process, err
		}
	}
	n := &node{cluster: c, id: id, worker: process.Worker, shards: shards, ports: c.workerPorts[id], options: c.options.Nodes[id]}
	n.holder = c.nodes[id].holder
	n.linkKey = c.nodes[id].linkKey
	c.workers[id] = append(c.workers[id], n)
	return process, os.MkdirAll(n.path(""), 0o700)
}

// processes returns a node's own process, and then its workers.
func (c *Cluster) processes(id protocol.NodeID) []*node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Concat(c.nodes[id:id+1], c.workers[id])
}

// Processes lists a node's own process, and then its workers.
func (c *Cluster) Processes(id protocol.NodeID) (ids []config.WorkerID) {
	for _, n := range c.processes(id) {
		ids = append(ids, n.name())
	}
	return ids
}

// A Process is a way to act on one process alone. The Cluster's own methods act on all of a node's.
type Process struct{ n *node }

// Process finds a worker, or with number 0 a node's own process.
func (c *Cluster) Process(id config.WorkerID) (Process, error) {
	all := c.processes(id.Node)
	if id.Worker < 0 || id.Worker >= len(all) {
		return Process{}, fmt.Errorf("there is no %s: %s has %d workers", id, id.Node, len(all)-1)
	}
	return Process{n: all[id.Worker]}, nil
}

// Start is [Cluster.StartNode] for one process.
func (p Process) Start() error { return together([]*node{p.n}, startAll) }

// Kill is [Cluster.Kill] for one process.
func (p Process) Kill() error { return together([]*node{p.n}, killAll) }

// Pause is [Cluster.Pause] for one process.
func (p Process) Pause() error { return together([]*node{p.n}, pauseAll) }

// Wipe is [Cluster.Wipe] for one process.
func (p Process) Wipe() error { return together([]*node{p.n}, wipeAll) }

// WaitReady waits until the process has said that it is ready.
func (p Process) WaitReady(ctx context.Context) error { return p.n.waitReady(ctx) }

// APIAddress returns where members reach it.
func (p Process) APIAddress() string { return p.n.address(apiPort) }

// DebugAddress returns where it serves its profiles.
func (p Process) DebugAddress() string { return p.n.address(debugPort) }

// LogPath returns the file that has its output. A node's processes share one.
func (p Process) LogPath() string { return p.n.cluster.LogPath(p.n.id) }

// DataDir returns the folder that stands for its disk.
func (p Process) DataDir() string { return p.n.path(dataDir) }

// Usage returns what it has used.
func (p Process) Usage() Usage { return p.n.usage() }

func (n *node) name() config.WorkerID { return config.WorkerID{Node: n.id, Worker: n.worker} }

func (n *node) path(name string) string {
	return filepath.Join(n.cluster.dir, n.folder(n.worker), name)
}

// folder names the folder of one of the same holder's processes.
func (n *node) folder(worker int) string {
	folder := folderOf(config.WorkerID{Node: n.id, Worker: worker})
	if n.holder > 0 {
		return fmt.Sprint(folder, ".", n.holder)
	}
	return folder
}

func (n *node) address(kind int) string {
	if n.ports == nil {
		return n.cluster.ports.address(kind, n.id)
	}
	return loopback(n.ports.base + kind + n.worker)
}
