//go:build long

// Package faults makes real processes fail while they are under load.
//
// Each test plays a workload, and a story beside it that hurts the nodes. The
// record must then keep every promise. A story waits for what it needs and not
// for the clock, and checks that the fault which it meant really happened.
package faults

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/replay"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/clockshift"
	"korvane.example/korvane/test/harness"
)

func TestMain(m *testing.M) { harness.MainLong(m) }

// hung is when a wait is given up. It tells a hang from a slow host, and is no promise of speed.
const hung = 2 * time.Minute

type nodes = []protocol.NodeID

var (
	everyone    = localnet.All()
	authorities = members(protocol.Council)
	titleNet    = members(protocol.TitleNet)
	reserve     = members(protocol.ReserveLedger)
	replicas    = slices.Concat(titleNet, reserve)
)

func members(g protocol.Group) (all nodes) {
	for i := range g.Size() {
		all = append(all, g.Node(i))
	}
	return all
}

func without(all nodes, some ...protocol.NodeID) nodes {
	return slices.DeleteFunc(slices.Clone(all), func(id protocol.NodeID) bool { return slices.Contains(some, id) })
}

// cycles returns a workload that lasts so many seconds.
func cycles(t testing.TB, shape generate.Shape, n int) *workload.Workload {
	return harness.Workload(t, shape, func(o *generate.Options) { o.Cycles = n })
}

// A story is what happens to the nodes during a replay. Its methods end it if they fail.
type story struct {
	*replay.Stage
	t      testing.TB
	ctx    context.Context
	w      *workload.Workload
	client *client.Client
	clocks clockshift.Clocks // if the nodes were built to go by them
	// padders take turns to pad the council's log, where cycles are so long that one member's quota would not last.
	padders []string
	pads    atomic.Int64

	failure sync.Once
	err     error
}

// tell plays a workload on a cluster whose links can be cut. Adjust may be nil.
func tell(t testing.TB, w *workload.Workload, adjust func(*protocol.Genesis, *localnet.Options), plot func(*story)) harness.Run {
	t.Helper()
	return tellPatiently(t, w, 2*hung, adjust, plot)
}

// tellPatiently is tell for a plot that keeps the workload from making progress for some time.
func tellPatiently(t testing.TB, w *workload.Workload, timeout time.Duration, adjust func(*protocol.Genesis, *localnet.Options), plot func(*story)) harness.Run {
	t.Helper()
	return tellThroughVenues(t, w, 0, timeout, adjust, plot)
}

// tellThroughVenues is tellPatiently with a share of the rows sent by venues, which costs far fewer signatures.
func tellThroughVenues(t testing.TB, w *workload.Workload, share float64, timeout time.Duration, adjust func(*protocol.Genesis, *localnet.Options), plot func(*story)) harness.Run {
	t.Helper()
	return harness.Play(t, w, harness.Options{OutsideFaults: true, Options: replay.Options{
		Timeout: timeout,
		Venues:  share,
		Adjust: func(g *protocol.Genesis, o *localnet.Options) {
			if o.Relays = true; adjust != nil {
				adjust(g, o)
			}
		},
		During: func(ctx context.Context, stage *replay.Stage) error {
			s := &story{Stage: stage, t: t, ctx: ctx, w: w, client: client.New(stage.Network)}
			defer s.client.Close()
			ended := make(chan struct{})
			go func() {
				defer close(ended)
				// The replay holds its rows back until time 0 has been cut.
				s.await("the cut-off at time 0", func() bool { return s.closed() >= s.CyclesBefore })
				plot(s)
			}()
			<-ended
			return s.err
		},
	}})
}

func (s *story) failf(format string, args ...any) {
	s.failure.Do(func() { s.err = fmt.Errorf(format, args...) })
	runtime.Goexit()
}

func (s *story) must(err error) {
	if err != nil {
		s.failf("%w", err)
	}
}

func (s *story) sleep(d time.Duration) {
	select {
	case <-time.After(d):
	case <-s.ctx.Done():
		s.must(context.Cause(s.ctx))
	}
}

// within reports whether a condition came true in time.
func (s *story) within(limit time.Duration, done func() bool) bool {
	for end := time.Now().Add(limit); !done(); s.sleep(20 * time.Millisecond) {
		if time.Now().After(end) {
			return false
		}
	}
	return true
}

func (s *story) await(what string, done func() bool) {
	if !s.within(hung, done) {
		var state strings.Builder
		for i, info := range s.infos(everyone) {
			fmt.Fprintf(&state, "\n%s: ready %v, height %d, applied %d, closed %d, settled %d",
				everyone[i], info.Ready, info.Height, info.Applied, info.ClosedCycle, info.SettledCycle)
		}
		s.failf("gave up waiting for %s%s", what, &state)
	}
}

// each does something to the nodes, all at once.
func (s *story) each(do func(protocol.NodeID) error, ids ...protocol.NodeID) {
	var all errgroup.Group
	for _, id := range ids {
		all.Go(func() error { return do(id) })
	}
	s.must(all.Wait())
}

// kill stops all the nodes before it ends any, so that they die at one instant.
func (s *story) kill(ids ...protocol.NodeID) {
	s.each(s.Local.Pause, ids...)
	s.each(s.Local.Kill, ids...)
}

// start starts the nodes, and waits until they have caught up.
func (s *story) start(ids ...protocol.NodeID) {
	s.each(s.Local.StartNode, ids...)
	s.awaitReady(ids...)
}

func (s *story) awaitReady(ids ...protocol.NodeID) {
	s.await(fmt.Sprint(ids, " to be ready"), func() bool {
		return !slices.ContainsFunc(s.infos(ids), func(info client.Info) bool { return !info.Signing })
	})
	ctx, cancel := context.WithTimeout(s.ctx, hung)
	defer cancel()
	for _, id := range ids {
		for _, worker := range s.processes(id)[1:] {
			s.must(worker.WaitReady(ctx))
		}
	}
}

// setClocks restarts the nodes with their clocks so far out.
func (s *story) setClocks(offset time.Duration, ids ...protocol.NodeID) {
	for _, id := range ids {
		s.Local.Configure(id, localnet.NodeOptions{ClockOffset: offset})
	}
	s.kill(ids...)
	s.start(ids...)
}

func (s *story) cut(from, to nodes) { s.must(s.Local.Cut(from, to)) }

// infos says how far the nodes are. One that does not answer has got nowhere.
func (s *story) infos(ids nodes) []client.Info {
	infos, running := make([]client.Info, len(ids)), s.Local.Running()
	ctx, cancel := context.WithTimeout(s.ctx, 5*time.Second)
	defer cancel()
	s.each(func(id protocol.NodeID) error {
		if slices.Contains(running, id) {
			infos[slices.Index(ids, id)], _ = s.client.UnconfirmedInfo(ctx, id)
		}
		return nil
	}, ids...)
	return infos
}

func (s *story) furthest(ids nodes, measure func(client.Info) uint64) (most uint64) {
	for _, info := range s.infos(ids) {
		most = max(most, measure(info))
	}
	return most
}

func (s *story) height(ids ...protocol.NodeID) uint64 {
	return s.furthest(ids, func(info client.Info) uint64 { return info.Height })
}

// closed returns the last cycle that any authority has seen cut.
func (s *story) closed() uint64 {
	return s.furthest(authorities, func(info client.Info) uint64 { return info.ClosedCycle })
}

// settled returns the last commit that any of the nodes has seen.
func (s *story) settled(ids ...protocol.NodeID) uint64 {
	return s.furthest(ids, func(info client.Info) uint64 { return info.SettledCycle })
}

// next returns the cycle whose cut-off comes next.
func (s *story) next() uint64 { return s.Network.Due(time.Now()) + 1 }

func (s *story) awaitCycle(number uint64) {
	s.await(fmt.Sprint("both ledgers to apply cycle ", number), func() bool {
		return min(s.settled(titleNet...), s.settled(reserve...)) >= number
	})
}

// settles waits until the backlog, and a cycle that is still open now, have settled.
func (s *story) settles() { s.awaitCycle(s.next()) }

func (s *story) cycle(number uint64) client.Cycle {
	cycle, err := s.Member(0).Cycle(s.ctx, number)
	s.must(err)
	return cycle
}

// logged counts a phrase in a node's output, over all its runs.
func (s *story) logged(id protocol.NodeID, phrase string) int {
	text, err := os.ReadFile(s.Local.LogPath(id))
	s.must(err)
	return strings.Count(string(text), phrase)
}

// leanOn shows that a node really works, by killing so many others of its group that nothing can go on without it.
func (s *story) leanOn(ids nodes, meanwhile func()) {
	var others nodes
	for _, g := range protocol.Groups {
		if rest := without(members(g), ids...); len(rest) < g.Size() {
			others = append(others, rest[:g.Faults()]...)
		}
	}
	s.kill(others...)
	s.settles()
	if meanwhile != nil {
		meanwhile()
	}
	s.start(others...)
}
