// Package localnet runs a whole network as 15 processes on this host, and inflicts faults on them.
//
// A cluster lives in one folder:
//
//	genesis.json
//	members/NAME.key
//	issuers/titlenet.key, issuers/reserve.key
//	authority-0/ and so on, each with node.toml, node.key, node.log and data/
//	authority-0-1/ and so on for workers, each with node.toml and data/
//	workers.json, which says what shards they have
//	authority-0.1/ and so on for those who have taken over a seat, and authority-0-1.1/ for their workers
//	authority-0.retired and so on, which are empty, for those who have lost one
//
// Each node.toml is written afresh whenever its node starts.
package localnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"korvane.example/korvane/internal/base/tlspin"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/protocol"
)

// Options say how a cluster is run. They may differ from one run to the next.
type Options struct {
	// Binary is the korvane program. Empty means the one that is running.
	Binary string
	// Env is added to every node's environment, as in "GOMAXPROCS=2".
	Env []string
	// Nodes holds what is special about single nodes.
	Nodes map[protocol.NodeID]NodeOptions
	// Workers is how many workers each authority runs its shards in, and WorkersAt lists
	// those that have another number. With none, an authority is one process. These count
	// only when a cluster is made: one that is opened has the workers that it had.
	Workers   int
	WorkersAt map[protocol.NodeID]int
	// Relays sends the traffic between nodes through this process, so that it can be cut.
	Relays bool
	// RTT is the round trip between Sites. It implies Relays.
	RTT   time.Duration
	Sites Sites
	// Slow makes some nodes slow. It needs real processes.
	Slow []Slowness
	// OnExit, if set, is told whenever a node ends by itself. It may be called
	// from several goroutines at once, and must not start or stop nodes.
	OnExit func(Exit)
	// Simulator, if set, runs the nodes in place of this host. It needs no Relays to cut links.
	Simulator Simulator
	// Moved, if set, is given each address of the genesis at which a node listens for peers, and returns
	// where the others really reach it. They have that under [peers].
	Moved func(listed string) string
}

// NodeOptions say how one node differs from the rest.
type NodeOptions struct {
	Binary      string   // Takes the place of Options.Binary.
	Env         []string // Comes after Options.Env.
	ClockOffset time.Duration
	// ArchiveDir is the setting archive_dir. Give a relative path, so that each of the node's processes has its own.
	ArchiveDir string
	// ArchiveDays is the setting archive_days.
	ArchiveDays int
	// MayFail says that the node is meant to end with an error. Exits lists that, but not as a crash.
	MayFail bool
	// StandsBy has an authority that was made with workers offer the shards in its council process too.
	StandsBy bool
}

// A Cluster is a local network. It holds its folder and its ports until it is
// closed. Once Start has returned, its methods are safe for concurrent use.
type Cluster struct {
	dir     string
	options Options
	network *protocol.Network
	lock    io.Closer
	ports   *portBlock
	nodes   [protocol.Nodes]*node
	relays  [protocol.Nodes][protocol.Nodes][]*relay // By dialler, then by peer, then by its worker.
	links   [protocol.Nodes]atomic.Pointer[shapedLink]

	simulatedBlocks atomic.Int32 // Of ports.

	ctx        context.Context
	stop       context.CancelFunc
	goroutines sync.WaitGroup

	mu             sync.Mutex
	workers        [protocol.Nodes][]*node
	workerPorts    [protocol.Nodes]*portBlock
	successors     []*Successor
	successorPorts []*portBlock
	exits          []Exit
	lastHit        map[workload.Target]protocol.NodeID
}

// Exists reports whether dir holds a cluster.
func Exists(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, genesisFile))
	return err == nil
}

// Create makes a cluster in dir, but starts nothing. It takes the rules, the
// securities and the members' names from g, and supplies all keys and
// addresses. The origin is left for SetOrigin or Start to fix.
func Create(dir string, g protocol.Genesis, options Options) (*Cluster, error) {
	if err := disk.MkdirAll(dir); err != nil {
		return nil, err
	}
	return open(dir, options, func(c *Cluster) (protocol.Genesis, error) {
		if Exists(dir) {
			return g, fmt.Errorf("%s already holds a cluster", dir)
		}
		return c.generate(g)
	})
}

// Open takes up the cluster in dir, with its data, but starts nothing. It keeps
// its addresses if they are free. It refuses a folder that Create did not make.
func Open(dir string, options Options) (*Cluster, error) {
	return open(dir, options, func(c *Cluster) (protocol.Genesis, error) {
		network, err := config.ReadCharter(c.GenesisPath())
		if err != nil {
			return protocol.Genesis{}, err
		}
		return network.Genesis, c.checkLocal(&network.Genesis)
	})
}

// checkLocal refuses the folder of a network that runs elsewhere. Opening it would overwrite its addresses and its nodes'
// settings, and would run its keys a second time, on empty disks.
func (c *Cluster) checkLocal(g *protocol.Genesis) error {
	for _, id := range All() {
		n := c.own(id)
		lacking := missing(n.path("")) && !n.destroyed() && !n.replacedIn(g.Handovers)
		if lacking || !inBlockOf(g.Authorities[0].PeerAddress, id, entry(g, id)) {
			return fmt.Errorf("%s has the genesis of a network that was not made to run in that folder: use another folder", c.dir)
		}
	}
	return nil
}

func open(dir string, options Options, genesis func(*Cluster) (protocol.Genesis, error)) (_ *Cluster, err error) {
	c := &Cluster{options: options, lastHit: map[workload.Target]protocol.NodeID{}}
	c.dir, err = filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	if options.Binary == "" {
		c.options.Binary, err = os.Executable()
		if err != nil {
			return nil, err
		}
	}
	c.lock, err = disk.Lock(c.dir)
	if err != nil {
		return nil, err
	}
	c.ctx, c.stop = context.WithCancel(context.Background())
	for _, id := range All() {
		c.nodes[id] = &node{cluster: c, id: id, options: options.Nodes[id]}
	}
	defer func() {
		if err != nil {
			c.Close()
		}
	}()
	g, err := genesis(c)
	if err != nil {
		return nil, err
	}
	c.ports, err = c.reservePorts(g.Authorities[0].PeerAddress)
	if err != nil {
		return nil, err
	}
	for _, id := range All() {
		info := entry(&g, id)
		info.PeerAddress = c.ports.address(peerPort, id)
		info.APIAddress = c.ports.address(apiPort, id)
	}
	if err := c.saveGenesis(g); err != nil {
		return nil, err
	}
	if err := c.hire(); err != nil {
		return nil, err
	}
	if err := c.reseat(); err != nil {
		return nil, err
	}
	c.slowDown()
	if options.Relays || options.RTT > 0 || slices.ContainsFunc(options.Slow, Slowness.needsRelays) {
		if err := c.startRelays(); err != nil {
			return nil, err
		}
	}
	return c, nil
}

// All lists the 15 nodes.
func All() []protocol.NodeID {
	ids := make([]protocol.NodeID, protocol.Nodes)
	for i := range ids {
		ids[i] = protocol.NodeID(i)
	}
	return ids
}

// Network returns the cluster's genesis. Its ID covers the origin, so sign nothing
// before SetOrigin or the first Start has fixed that, and call Network again afterwards.
func (c *Cluster) Network() *protocol.Network { return c.network }

// DebugAddress returns where a node serves its profiles.
func (c *Cluster) DebugAddress(id protocol.NodeID) string { return c.own(id).address(debugPort) }

// SetOrigin completes the genesis with the time at which the schedule of cut-offs
// begins. It does nothing if the cluster has an origin already.
func (c *Cluster) SetOrigin(origin time.Time) error {
	g := c.network.Genesis
	if g.Origin != 0 {
		return nil
	}
	g.Origin = origin.UnixMilli()
	return c.saveGenesis(g)
}

// Start calls SetOrigin, runs all nodes, and waits until they are ready or have retired.
func (c *Cluster) Start(ctx context.Context, origin time.Time) error {
	if err := c.SetOrigin(origin); err != nil {
		return err
	}
	var starts errgroup.Group
	var started, keyless []protocol.NodeID
	for _, id := range All() {
		switch own := c.own(id); {
		case own.destroyed():
			own.retired.Store(true)
		case missing(own.path(keyFile)):
			keyless = append(keyless, id)
		default:
			started = append(started, id)
			starts.Go(func() error { return c.StartNode(id) })
		}
	}
	if err := starts.Wait(); err != nil {
		return err
	}
	waits, waitCtx := errgroup.WithContext(ctx)
	for _, id := range started {
		for _, n := range c.processes(id) {
			waits.Go(func() error { return n.waitReadyUnless(waitCtx, func() bool { return c.Retired(id) }) })
		}
	}
	err := waits.Wait()
	for _, id := range keyless {
		if unexplained := c.awaitReplaced(ctx, c.own(id)); unexplained != nil {
			return errors.Join(unexplained, err)
		}
	}
	return err
}

// Retired reports whether the seat has gone to a node that this cluster does not run.
func (c *Cluster) Retired(id protocol.NodeID) bool { return c.processes(id)[0].retired.Load() }

// WaitReady waits until every process of the nodes has said that it is ready. It gives up
// as soon as any node has crashed.
func (c *Cluster) WaitReady(ctx context.Context, ids ...protocol.NodeID) error {
	waits, ctx := errgroup.WithContext(ctx)
	for _, id := range ids {
		for _, n := range c.processes(id) {
			waits.Go(func() error { return n.waitReady(ctx) })
		}
	}
	return waits.Wait()
}

func (n *node) waitReady(ctx context.Context) error {
	return n.waitReadyUnless(ctx, func() bool { return false })
}

func (n *node) waitReadyUnless(ctx context.Context, excused func() bool) error {
	c := n.cluster
	transport := &http.Transport{DialContext: c.Dial, TLSClientConfig: tlspin.Client(cmp.Or(n.linkKey, entry(&c.network.Genesis, n.id).LinkKey))}
	defer transport.CloseIdleConnections()
	for {
		notReady := probe(ctx, transport, n.address(apiPort))
		if err := c.Err(); err != nil || notReady == nil || excused() {
			return err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready (see %s): %v: %w", n.name(), c.LogPath(n.id), notReady, ctx.Err())
		case <-time.After(50 * time.Millisecond):
		}
	}
}

func probe(ctx context.Context, transport *http.Transport, address string) error {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+"/readyz", nil)
	if err != nil {
		return err
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if why, _ := io.ReadAll(io.LimitReader(response.Body, 512)); response.StatusCode != http.StatusOK {
		return fmt.Errorf("it answers %s, %q", response.Status, why)
	}
	return nil
}

// Exits lists the times that nodes have ended by themselves.
func (c *Cluster) Exits() []Exit {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.exits)
}

// Err describes the first crash of each node, with the end of its log. It is
// nil if none has crashed. Tests should check it after Close.
func (c *Cluster) Err() error {
	var crashes [protocol.Nodes]error
	for _, e := range c.Exits() {
		if e.Crashed() && crashes[e.Node] == nil {
			crashes[e.Node] = fmt.Errorf("%v; %s says:\n%s", e, c.LogPath(e.Node), e.Log)
		}
	}
	return errors.Join(crashes[:]...)
}

// Close stops all nodes and waits until they are gone. The folder stays.
func (c *Cluster) Close() error {
	if c.ctx.Err() != nil {
		return nil
	}
	c.stop()
	var stops sync.WaitGroup
	for _, id := range All() {
		for _, n := range c.processes(id) {
			stops.Go(n.shutDown)
		}
	}
	for _, s := range c.successors {
		for _, n := range s.aside() {
			stops.Go(n.shutDown)
		}
	}
	stops.Wait()
	c.goroutines.Wait()
	for _, ports := range slices.Concat(c.workerPorts[:], c.successorPorts, []*portBlock{c.ports}) {
		if ports != nil {
			ports.Close()
		}
	}
	return c.lock.Close()
}
