package localnet

import (
	"context"
	"io"
	"net"
	"os"

	"korvane.example/korvane/protocol"
)

// A Simulator stands in for this host. It runs a cluster's processes inside this program, with disks and a network
// of its own. The keys, the settings and the logs stay in the cluster's folder.
type Simulator interface {
	Disks
	// Start runs what korvane node would. Of the options it heeds Binary and Env, in its own way.
	Start(configFile string, options NodeOptions, log io.Writer) (Run, error)
	// Dial connects a client to a process.
	Dial(ctx context.Context, network, address string) (net.Conn, error)
	// Cut stops what one node's processes send to another's, or lets it through again.
	Cut(from, to protocol.NodeID, cut bool)
}

// A Run is one life of a process.
type Run interface {
	Signal(os.Signal) error
	// Wait returns the exit code, which is -1 if a signal ended it.
	Wait() int
}

// Disks keeps the data folders of processes, which are named by their paths.
type Disks interface {
	Wipe(dir string) error
	// Backup copies a folder aside, in place of any earlier copy. Rollback puts that back.
	Backup(dir string) error
	HasBackup(dir string) error
	Rollback(dir string) error
}

func (c *Cluster) disks() Disks {
	if c.options.Simulator != nil {
		return c.options.Simulator
	}
	return hostDisks{}
}

// Dial connects a client to one of the cluster's processes.
func (c *Cluster) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	if c.options.Simulator != nil {
		return c.options.Simulator.Dial(ctx, network, address)
	}
	return new(net.Dialer).DialContext(ctx, network, address)
}

func (c *Cluster) reservePorts(previous string) (*portBlock, error) {
	if c.options.Simulator == nil {
		return reservePorts(previous)
	}
	return &portBlock{Closer: io.NopCloser(nil), base: firstPort + blockSize*int(c.simulatedBlocks.Add(1))}, nil
}
