package authority

import (
	"context"
	"log/slog"
	"path/filepath"

	"github.com/prometheus/client_golang/prometheus"

	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/server/timeline"
	"korvane.example/korvane/protocol"
)

// A watch follows the council for its operator: the timelines, the metrics and the log's line
// for each cycle. The council only leaves it notes, and never waits for it.
type watch struct {
	*timeline.Recorder
	node     *replica.Node
	records  machine.Records
	file     *timeline.File
	finished chan uint64
	repaired [len(protocol.Groups)]uint64 // as of the last block
}

func newWatch(n *replica.Node, records machine.Records) *watch {
	file, earlier := timeline.OpenFile(filepath.Join(n.Config.DataDir, "timelines"), n.Log)
	w := &watch{Recorder: timeline.New(earlier), node: n, records: records, file: file, finished: make(chan uint64, timeline.Kept)}
	gauge := func(name, help string, read func(council.Overview) int) {
		n.Monitor.Gauge(name, help, func() float64 {
			o, _, _ := w.Now()
			return float64(read(o))
		})
	}
	gauge("unsettled_cycles", "Cycles that are cut and not committed.", func(o council.Overview) int { return int(o.Closed - o.Settled) })
	gauge("waiting_obligations", "Obligations that wait for their settlement dates or their turns.", func(o council.Overview) int { return o.Waiting })
	gauge("deferred_obligations", "Obligations that were due in the last cycle, and had no turn.", func(o council.Overview) int { return o.Deferred })
	n.Monitor.Gauge("book_used_ratio", "How much of book_total is taken by what the last cycle carried, or had no turn for.", func() float64 {
		o, _, _ := w.Now()
		return bookUsed(n.Net(), o)
	})
	gauge("carried_obligations", "Obligations that every cycle so far has left out.", func(o council.Overview) int { return o.Carried })
	gauge("reservations", "Reservations that are held.", func(o council.Overview) int { return o.Reservations })
	gauge("open_requests", "Reservations, draws and releases that await a ledger.", func(o council.Overview) int { return o.OpenRequests })
	for _, ledger := range protocol.Ledgers {
		n.Monitor.Gauge("repaired_balances", "Balances that the council had wrong and a ledger has corrected, since the genesis. If it rises, that ledger has signed something false, so export and audit it.", func() float64 {
			o, _, _ := w.Now()
			return float64(o.Ledgers[ledger].Repaired)
		}, "ledger", ledger.String())
	}
	n.Go(w.run)
	return w
}

func (w *watch) observe(c *council.Council, restored bool) {
	for _, ledger := range protocol.Ledgers {
		repaired := c.Overview().Ledgers[ledger].Repaired
		if !restored && repaired > w.repaired[ledger] {
			w.node.Log.Warn("a ledger gave balances that contradict its earlier receipts, and the council has taken the new ones",
				"ledger", ledger, "accounts", repaired-w.repaired[ledger], "receipt", c.Received(ledger))
		}
		w.repaired[ledger] = repaired
	}
	defer w.NoteLocks(c.Locks)
	if restored {
		w.Restart(c.Overview())
		return
	}
	for _, cycle := range w.Observe(c.Overview(), w.node.Health.Witnessed(), w.node.Ready()) {
		select {
		case w.finished <- cycle:
		default: // The disk is stuck, and a gap in a plot is the least of that.
		}
	}
}

// times adds the signers, while the tally still has them.
func (w *watch) times(cycle uint64) timeline.Times {
	fill := func(signers *[]uint32, kind protocol.Kind, ledger protocol.Group, number uint64) {
		if *signers == nil && number != 0 {
			*signers = w.node.Attester.Signers(protocol.Slot{Kind: kind, Stream: uint16(ledger), Number: number})
		}
	}
	return w.Times(cycle, func(a *timeline.Attempt) {
		for _, ledger := range protocol.Ledgers {
			fill(&a.Ledgers[ledger].Signers, protocol.Receipt, ledger, a.Ledgers[ledger].Lock)
		}
		fill(&a.Signers, protocol.Instruction, protocol.ReserveLedger, a.Ledgers[protocol.ReserveLedger].Certificate)
	})
}

func (w *watch) run(ctx context.Context) error {
	n := w.node
	finality := n.Monitor.NewHistogram(prometheus.HistogramOpts{
		Name: "finality_seconds", Help: "The time from a cut-off until both ledgers had reported the commit to this authority.",
		Buckets: []float64{.025, .05, .075, .1, .15, .25, .5, 1, 2.5, 5, 10, 30, 60, 300},
	})
	attempts := n.Monitor.NewCounterVec(prometheus.CounterOpts{
		Name: "attempts_total", Help: "Attempts at cycles that are final, by their verdict and the cause of an abort.",
	}, []string{"verdict", "cause"})
	outcomes := n.Monitor.NewCounterVec(prometheus.CounterOpts{
		Name: "obligations_total", Help: "What cycles did with obligations. One that is carried counts again in the next.",
	}, []string{"outcome"})
	value := n.Monitor.NewCounterVec(prometheus.CounterOpts{
		Name: "value_total", Help: "The cash, in minor units, that final cycles had due, and that they settled.",
	}, []string{"part"})
	steps := n.Monitor.NewCounter(prometheus.CounterOpts{Name: "netting_steps_total", Help: "The steps that netting took, in cycles that are final."})
	bound := n.Monitor.NewCounter(prometheus.CounterOpts{
		Name: "netting_budget_bound_total", Help: "Final cycles in which some members' obligations spent their whole share of netting's budget. The log's warning names those members.",
	})
	for {
		var cycle uint64
		select {
		case cycle = <-w.finished:
		case <-ctx.Done():
			return nil
		}
		times, story := w.times(cycle), council.CycleIn(w.records, cycle)
		if err := w.file.Append(times); err != nil {
			n.Log.Warn("a cycle's timeline will not outlast a restart", "cycle", cycle, "err", err)
		}
		for _, a := range story.Attempts {
			attempts.WithLabelValues(a.Verdict.String(), string(a.Cause)).Inc()
		}
		outcomes.WithLabelValues("settled").Add(float64(story.Settled))
		outcomes.WithLabelValues("carried").Add(float64(story.Carried))
		outcomes.WithLabelValues("rejected").Add(float64(story.Rejected))
		value.WithLabelValues("due").Add(float64(story.Netting.Value.Due))
		value.WithLabelValues("settled").Add(float64(story.Netting.Value.Settled))
		steps.Add(float64(story.Netting.Steps))
		if story.Netting.FellBack {
			n.Log.Warn("netting worked around a bug of its own", "cycle", cycle)
		}
		if story.Netting.Bound() {
			bound.Inc()
			var names []string
			for _, member := range story.Netting.Spenders {
				names = append(names, n.Net().MemberName(member))
			}
			n.Log.Warn("netting's budget bound", "cycle", cycle, "spenders", names, "excluded", story.Netting.Excluded, "steps", story.Netting.Steps)
		}
		var ms slog.Attr // An empty one is left out of the line.
		if took, ok := times.Finality(n.Net().Cutoff(cycle)); ok {
			finality.Observe(took.Seconds())
			ms = slog.Int64("ms", took.Milliseconds())
		}
		n.Log.Info("final", "cycle", cycle, ms, "attempts", len(story.Attempts), "settled", story.Settled, "carried", story.Carried, "rejected", story.Rejected)
	}
}
