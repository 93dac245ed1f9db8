//go:build long

package watch

import (
	"fmt"
	"regexp"
	"strconv"
	"testing"
	"time"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
)

func (c *cluster) watcher(authority int) *client.Watcher {
	key := config.WatchKeysBeside(c.GenesisPath())[authority]
	return c.sdk.AsWatcher(key.Node, key.Signer())
}

// finalAt waits until an authority calls a cycle final.
func (c *cluster) finalAt(authority int, cycle uint64) *pb.Timeline {
	var told []*pb.Timeline
	await(c.t, fmt.Sprint("cycle ", cycle, " to be final"), func() bool {
		told, _ = c.watcher(authority).Timelines(c.t.Context(), cycle, 1)
		return len(told) > 0 && told[0].Final
	})
	return told[0]
}

func TestAnAuthoritysOwnAbsenceIsInNoFigure(t *testing.T) {
	t.Parallel()
	c := create(t, localnet.Options{Relays: true, Nodes: droppingReserve(t)})
	c.start(0)
	isolate := func(id protocol.NodeID) error { return c.Partition(id) }
	heal := func(protocol.NodeID) error {
		c.Heal()
		return nil
	}
	for name, fault := range map[string][2]func(protocol.NodeID) error{"paused": {c.Pause, c.Resume}, "cut off": {isolate, heal}} {
		c.each(fault[0], ours)
		missed := c.Network().Due(time.Now()) + 1
		c.finalAt(1, missed)
		latest := time.Now()
		c.finalAt(1, c.Network().Due(latest.Add(4*time.Second)))
		c.each(fault[1], ours)
		for _, a := range c.finalAt(0, missed).Attempts {
			if ms := int64(max(a.ProposedMs, a.DecidedMs, a.Titlenet.AppliedMs, a.Reserve.AppliedMs)); ms > latest.UnixMilli() {
				t.Errorf("an authority that was %s dates a step of cycle %d at least %v after its finality", name, missed, time.UnixMilli(ms).Sub(latest))
			}
		}
	}

	c.beforeALock(func() error { return c.Cut(reserve, localnet.All()[:protocol.Authorities]) })
	for _, id := range []protocol.NodeID{ours, protocol.TitleNet.Node(0)} {
		c.lockAge(id)
		locked := time.Now()
		time.Sleep(time.Second)
		c.each(c.Kill, id)
		c.each(c.StartNode, id)
		check(t, c.WaitReady(t.Context(), id))
		if least, age := time.Since(locked), c.lockAge(id); age < least {
			t.Errorf("after a restart, %s gives an age of %v to a lock that is over %v old", id, age, least)
		}
	}
	c.says(3, "By authority/0, the oldest lock is at most ")
}

// lockAge waits until a node's metrics tell of a lock.
func (c *cluster) lockAge(id protocol.NodeID) time.Duration {
	var seconds float64
	await(c.t, fmt.Sprint(id, " to tell of a lock"), func() bool {
		_, metrics := get(c.DebugAddress(id) + "/metrics")
		if found := regexp.MustCompile(`(?m)^korvane_oldest_lock_seconds (.+)$`).FindStringSubmatch(string(metrics)); found != nil {
			seconds, _ = strconv.ParseFloat(found[1], 64)
		}
		return seconds > 0
	})
	return time.Duration(seconds * float64(time.Second))
}
