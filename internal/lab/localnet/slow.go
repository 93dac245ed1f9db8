package localnet

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/storage/vfs"
	"korvane.example/korvane/protocol"
)

const (
	// stutterRun is how long a node that stutters runs between its stops.
	stutterRun = 20 * time.Millisecond
	// A node that is slowed by more than maxSlowness or maxLoss is as good as dead, and a cluster would not start with it.
	maxSlowness = time.Second
	maxLoss     = 0.3
)

// A Slowness makes some nodes slow, and not dead, for as long as the cluster runs.
type Slowness struct {
	Nodes []protocol.NodeID
	// Stutter is how long they are stopped, again and again.
	Stutter time.Duration
	// Sync is added to each sync of a file.
	Sync time.Duration
	// Far is added to the round trip to each of their peers.
	Far time.Duration
	// Loss is as in [Link].
	Loss float64
}

// ParseSlowness reads text such as "stutter=180ms:authority/1,reserve/0". The other kinds are sync, far and loss.
func ParseSlowness(text string) (s Slowness, err error) {
	fault, names, named := strings.Cut(text, ":")
	kind, amount, _ := strings.Cut(fault, "=")
	span := map[string]*time.Duration{"stutter": &s.Stutter, "sync": &s.Sync, "far": &s.Far}[kind]
	switch {
	case !named || span == nil && kind != "loss":
		return s, errors.New("write KIND=AMOUNT:NODE,NODE, where KIND is stutter, sync, far or loss")
	case span == nil:
		s.Loss, err = strconv.ParseFloat(amount, 64)
		if err != nil || !(s.Loss > 0 && s.Loss <= maxLoss) {
			return s, fmt.Errorf("loss takes a share above 0 and up to %v, not %q", maxLoss, amount)
		}
	default:
		*span, err = time.ParseDuration(amount)
		if err != nil || *span <= 0 || *span > maxSlowness {
			return s, fmt.Errorf("%s takes a duration such as 100ms, up to %v, not %q", kind, maxSlowness, amount)
		}
	}
	for name := range strings.SplitSeq(names, ",") {
		id, err := protocol.ParseNodeID(strings.TrimSpace(name))
		if err != nil {
			return s, err
		}
		s.Nodes = append(s.Nodes, id)
	}
	return s, nil
}

func (s Slowness) needsRelays() bool { return s.Far > 0 || s.Loss > 0 }

// slowDown applies Options.Slow, before any node has started.
func (c *Cluster) slowDown() {
	for _, s := range c.options.Slow {
		for _, id := range s.Nodes {
			if s.needsRelays() {
				link := c.link(id).Link
				link.RoundTrip += s.Far
				link.Loss = max(link.Loss, s.Loss)
				c.SetLink(id, link)
			}
			if s.Sync > 0 {
				for _, n := range c.processes(id) {
					n.options.Env = append(slices.Clip(n.options.Env), fmt.Sprint(vfs.SyncDelayVariable, "=", s.Sync))
				}
			}
			if s.Stutter > 0 {
				c.goroutines.Go(func() { c.stutter(id, s.Stutter) })
			}
		}
	}
}

func (c *Cluster) stutter(id protocol.NodeID, stopped time.Duration) {
	freeze := func(frozen bool) {
		for _, n := range c.processes(id) {
			n.mu.Lock()
			if p := n.process.Load(); p.alive() && !p.paused.Load() {
				_ = p.freeze(frozen) // It fails only for a process that is not ours.
			}
			n.mu.Unlock()
		}
	}
	for idle.For(c.ctx, stutterRun) == nil {
		freeze(true)
		idle.For(c.ctx, stopped)
		freeze(false)
	}
}
