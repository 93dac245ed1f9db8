//go:build long

package watch

import (
	"context"
	"errors"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/storage/vfs"
	"korvane.example/korvane/internal/tools/status"
	"korvane.example/korvane/protocol"
)

// addHolder starts a worker, and waits until it has taken the shard from its council process.
func (c *cluster) addHolder(id protocol.NodeID, o localnet.NodeOptions) localnet.Process {
	name, err := c.AddWorker(id, 0)
	check(c.t, err)
	c.Configure(id, o)
	worker, err := c.Process(name)
	check(c.t, err)
	check(c.t, worker.Start())
	await(c.t, "the worker to hold the shard", func() bool {
		log, _ := os.ReadFile(c.LogPath(id))
		return strings.Contains(string(log), "holder=1")
	})
	return worker
}

func TestAWorkerThatCannotServeIsNotTakenForSound(t *testing.T) {
	t.Parallel()
	c := create(t, localnet.Options{})
	c.start(0)

	behindFirewall := c.addHolder(6, localnet.NodeOptions{}).APIAddress()
	outside := client.New(c.Network(), client.DialWith(func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == behindFirewall {
			return nil, errors.New("refused")
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}))
	defer outside.Close()
	await(t, "a warning of the worker that members cannot reach", func() bool {
		return strings.Contains(status.Take(t.Context(), outside, 3*time.Second).String(), "authority/6's workers for the shards [0] cannot be reached from here")
	})

	for id := range protocol.NodeID(3) {
		c.addHolder(id, localnet.NodeOptions{Env: []string{vfs.SyncDelayVariable + "=1h"}})
	}
	c.buy(ada, "beside three hung disks", 1)
	c.says(7, "does not hear its workers [1]")
}
