package replay

import (
	"context"
	"errors"
	"fmt"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/protocol"
)

// ErrLateStart reports that time 0 had passed before the accounts were open. It cannot slip if the workload has a midnight.
var ErrLateStart = errors.New("the cluster took too long to start for the workload's midnight to fall in its place; give it more with --lead")

func (o *Options) checkDays(w *workload.Workload) error {
	switch days := w.Days; {
	case o.Cluster != "" && (o.DefaultLimits || days.Midnight > 0):
		return errors.New("default limits and a midnight can be had only on a fresh local cluster")
	case days.Midnight > (23*time.Hour).Milliseconds()/w.CycleMs:
		return errors.New("the workload's midnight must fall within 23 hours of its start")
	case days.Midnight > 0 && (o.Feeds || o.History != ""), days.Dated() && o.ShapeAbove > 0:
		return errors.New("a workload with a midnight cannot have feeds or a history, and dated trades cannot be shaped")
	case !days.Dated():
		return nil
	}
	for row, first := range w.Identities() {
		if w.SettlementDay(&w.Trades[row]) != w.SettlementDay(&w.Trades[first]) {
			return fmt.Errorf("rows %d and %d of trades.csv have one identity, and fall due on different days", first+1, row+1)
		}
	}
	return nil
}

// newClient returns a new client, which goes by the cluster's clocks.
func (s *Stage) newClient(network *protocol.Network) *client.Client {
	return client.New(network, client.ProofsOnDemand(), client.ClockOffset(s.shift))
}

// TradeDate returns that of all the rows.
func (s *Stage) TradeDate() protocol.Date { return s.tradeDate }

// cutoff returns when a cycle is due to close by this host's clock.
func (s *Stage) cutoff(cycle uint64) time.Time { return s.Network.Cutoff(cycle).Add(-s.shift) }

// placeMidnight sets the nodes' clocks back so that the workload's midnight falls in its place, and returns the origin by those clocks.
func (r *replay) placeMidnight(origin time.Time) time.Time {
	origin = origin.Add(r.Lead)
	if r.w.Days.Midnight == 0 {
		return origin
	}
	origin = origin.Add(time.Until(origin) / 2)
	shifted := time.Now().Truncate(24 * time.Hour).Add(-time.Duration(r.w.Days.Midnight*r.w.CycleMs+1) * time.Millisecond)
	r.shift = shifted.Sub(origin)
	r.tradeDate = protocol.DateOf(shifted)
	for _, id := range localnet.All() {
		r.Local.Configure(id, localnet.NodeOptions{ClockOffset: r.shift})
	}
	return shifted
}

func (r *replay) timing(t *workload.Trade) protocol.Timing {
	if !r.w.Days.Dated() {
		return protocol.Timing{}
	}
	return protocol.Timing{SettlementDate: r.tradeDate.AddDays(r.w.SettlementDay(t))}
}

// awaitStandstill is awaitSettlement for dated trades. It waits for a cycle after the midnight and the
// last row that settles nothing. What is open then stays open for longer than the replay.
func (r *replay) awaitStandstill(ctx context.Context) error {
	number := max(r.lastIntake, uint64(r.w.Days.Midnight)+1, uint64(r.clock.now())/uint64(r.w.CycleMs)+1) + 1
	s := r.step("Settling", int(number))
	return s.run(ctx, r.Progress, func(ctx context.Context) error {
		for ; ; number++ {
			err := until(ctx, func() (bool, error) {
				s.done.Store(int64(min(r.finalCycle(), number)))
				return r.finalCycle() >= number, nil
			})
			if err != nil {
				return err
			}
			if cycle, err := r.committedCycle(ctx, number); err != nil || cycle.Settled == 0 {
				r.lastNamed = r.recordCycle(number)
				return err
			}
		}
	})
}
