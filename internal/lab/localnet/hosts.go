package localnet

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/protocol"
)

// A Host says where one process is reached by its peers and by members.
type Host struct {
	Peer, API string
	// Data is its data folder, and Metrics is where it listens for scrapers. Either may be empty.
	Data, Metrics string
}

// Hosts lists, by NodeID, the host of each node's own process and then those of its workers.
type Hosts [protocol.Nodes][]Host

// ParseHosts reads a line for each node and each worker: its name, its address for
// peers and its address for members. Then data=FOLDER and metrics=ADDRESS may follow. A # begins a comment.
func ParseHosts(text string) (hosts Hosts, err error) {
	taken := map[string]bool{}
	for i, line := range strings.Split(text, "\n") {
		line, _, _ = strings.Cut(line, "#")
		if fields := strings.Fields(line); len(fields) > 0 {
			if err := hosts.add(fields, taken); err != nil {
				return hosts, fmt.Errorf("line %d: %w", i+1, err)
			}
		}
	}
	for _, id := range All() {
		for worker := range max(len(hosts[id]), 1) {
			if worker == len(hosts[id]) || hosts[id][worker] == (Host{}) {
				return hosts, fmt.Errorf("there is no line for %s", config.WorkerID{Node: id, Worker: worker})
			}
		}
	}
	return hosts, nil
}

func (h *Hosts) add(fields []string, taken map[string]bool) error {
	if len(fields) < 3 {
		return fmt.Errorf("write a node's name and two addresses, not %q", strings.Join(fields, " "))
	}
	id, err := config.ParseWorkerID(fields[0])
	if err != nil {
		return err
	}
	for _, address := range fields[1:3] {
		host, port, _ := net.SplitHostPort(address)
		if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 || host == "" {
			return fmt.Errorf("write host:port, not %q", address)
		}
	}
	for _, field := range fields[:3] {
		if taken[field] {
			return fmt.Errorf("%s is given twice", field)
		}
		taken[field] = true
	}
	for len(h[id.Node]) <= id.Worker {
		h[id.Node] = append(h[id.Node], Host{})
	}
	h[id.Node][id.Worker] = Host{Peer: fields[1], API: fields[2]}
	return h[id.Node][id.Worker].set(fields[3:])
}

// set takes the settings at the end of a line.
func (h *Host) set(settings []string) error {
	for _, setting := range settings {
		name, value, _ := strings.Cut(setting, "=")
		_, port, _ := net.SplitHostPort(value)
		_, badPort := strconv.ParseUint(port, 10, 16)
		switch {
		case name == "data" && value != "":
			h.Data = value
		case name == "metrics" && badPort == nil:
			h.Metrics = value
		default:
			return fmt.Errorf("after a node's name and two addresses, write data=FOLDER or metrics=HOST:PORT, not %q", setting)
		}
	}
	return nil
}

// AddWorkers gives so many workers to each authority that has none. They share its host, on ports that
// are a hundred apart.
func (h *Hosts) AddWorkers(count int) {
	shift := func(address string, worker int) string {
		host, port, _ := net.SplitHostPort(address)
		number, _ := strconv.Atoi(port)
		return net.JoinHostPort(host, strconv.Itoa(number+100*worker))
	}
	for id, hosts := range h[:protocol.Authorities] {
		for worker := 1; worker <= count && len(hosts) == 1; worker++ {
			added := Host{Peer: shift(hosts[0].Peer, worker), API: shift(hosts[0].API, worker)}
			if hosts[0].Data != "" {
				added.Data = fmt.Sprintf("%s-worker-%d", filepath.Clean(hosts[0].Data), worker)
			}
			if hosts[0].Metrics != "" {
				added.Metrics = shift(hosts[0].Metrics, worker)
			}
			h[id] = append(h[id], added)
		}
	}
}

// MostWorkers returns the number of workers at the authority that has most.
func (h *Hosts) MostWorkers() (most int) {
	for _, hosts := range h {
		most = max(most, len(hosts)-1)
	}
	return most
}

// LayOut makes the folder that [Create] would, but for processes that others will start on
// the given hosts. Each worker's folder has its own copy of the keys. It keeps the origin that g has.
func LayOut(dir string, g protocol.Genesis, hosts Hosts) error {
	if Exists(dir) {
		return fmt.Errorf("%s already holds a cluster", dir)
	}
	c, origin := &Cluster{dir: dir}, g.Origin
	g, err := c.generate(g)
	if err != nil {
		return err
	}
	g.Origin = origin
	for _, id := range All() {
		info := entry(&g, id)
		info.PeerAddress = hosts[id][0].Peer
		info.APIAddress = hosts[id][0].API
		if err := c.layOutNode(id, hosts[id], g.Shards); err != nil {
			return err
		}
	}
	return c.saveGenesis(g)
}

func (c *Cluster) layOutNode(id protocol.NodeID, hosts []Host, shards int) error {
	hands, errHands := Divide(shards, len(hosts)-1)
	keys, errKeys := os.ReadFile(c.nodePath(id, keyFile))
	if err := errors.Join(errHands, errKeys); err != nil {
		return fmt.Errorf("%s: %w", id, err)
	}
	for worker, host := range hosts {
		name := config.WorkerID{Node: id, Worker: worker}
		folder := filepath.Join(c.dir, folderOf(name))
		f := config.FileBeside(id, config.ListenAt(host.Peer), config.ListenAt(host.API))
		f.DataDir = cmp.Or(host.Data, f.DataDir)
		f.MetricsListen = host.Metrics
		if worker > 0 {
			f = f.ForWorker(name, hands[worker-1], host.Peer, host.API)
			if err := errors.Join(disk.MkdirAll(folder), disk.WriteFile(filepath.Join(folder, keyFile), keys)); err != nil {
				return err
			}
		} else if len(hands) > 0 {
			f.Shards = config.FormatShards(nil)
		}
		if err := f.Write(filepath.Join(folder, configFile)); err != nil {
			return err
		}
	}
	return nil
}
