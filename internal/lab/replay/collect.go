package replay

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"korvane.example/korvane/api"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/protocol"
)

const (
	// askAgain is the pause before asking again for something that has not happened yet.
	askAgain = 20 * time.Millisecond
	// nodeLimit ends a call to one named node.
	nodeLimit = 2 * time.Second
	// askers is how many small questions are under way at once.
	askers = 32
	// stretchRows is how many rows are asked about before any later ones, since a node keeps only so many outcomes at hand.
	// It keeps those of dated rows only until the next commit, which in a replay comes soon.
	stretchRows, datedStretchRows = 1 << 23, 1 << 18
	// quietBeforeCutoff is how long before a cut-off the replay stops asking for statuses.
	quietBeforeCutoff = 15 * time.Second
)

// until calls done until it reports true or an error, or the context ends.
func until(ctx context.Context, done func() (bool, error)) error {
	for {
		if ok, err := done(); ok || err != nil {
			return err
		}
		if err := idle.For(ctx, askAgain); err != nil {
			return err
		}
	}
}

// awaitSettlement waits until both ledgers have applied the last cycle that can hold one of our
// obligations. Millions of statuses would slow those cycles, so it asks for them only far from a cut-off.
func (r *replay) awaitSettlement(ctx context.Context) error {
	if r.lastIntake <= r.CyclesBefore {
		return nil
	}
	if r.w.Days.Dated() {
		return r.awaitStandstill(ctx)
	}
	last := r.lastIntake + uint64(r.w.CarryCycles)
	s := r.step("Settling", int(r.recordCycle(last)))
	return s.run(ctx, r.Progress, func(ctx context.Context) error {
		await := func(number uint64) error {
			return until(ctx, func() (bool, error) {
				final := r.finalCycle()
				s.done.Store(r.recordCycle(min(final, last)))
				return final >= number, nil
			})
		}
		for number := r.lastIntake; number <= last; number++ {
			if err := await(number - 1); err != nil {
				return err
			}
			if lull := r.cutoff(number).Add(-quietBeforeCutoff); time.Until(lull) > 0 {
				// What fails here is asked again at the end.
				brief, cancel := context.WithDeadline(ctx, lull)
				_ = r.askUnknown(brief, new(step))
				cancel()
			}
			if err := await(number); err != nil {
				return err
			}
			if cycle, err := r.committedCycle(ctx, number); err != nil {
				return err
			} else if cycle.Carried == 0 {
				break
			} else if cycle.Late || cycle.Disturbed {
				last++
			}
		}
		s.done.Store(int64(s.total))
		return nil
	})
}

func (s *Stage) committedCycle(ctx context.Context, number uint64) (cycle client.Cycle, err error) {
	err = until(ctx, func() (_ bool, err error) {
		cycle, err = s.members[0].Cycle(ctx, number)
		return cycle.State == client.Committed, err
	})
	return cycle, err
}

func (r *replay) info(ctx context.Context, id protocol.NodeID) (client.Info, error) {
	ctx, cancel := context.WithTimeout(ctx, nodeLimit)
	defer cancel()
	return r.client.UnconfirmedInfo(ctx, id)
}

// runningReplicas lists those of both ledgers that are not excused. On somebody else's cluster, they are those that answer.
func (r *replay) runningReplicas(ctx context.Context) (running []protocol.NodeID) {
	for id := protocol.NodeID(protocol.Authorities); id < protocol.Nodes; id++ {
		if slices.Contains(r.Excused, id) {
			continue
		}
		if r.Local != nil {
			if slices.Contains(r.Local.Running(), id) {
				running = append(running, id)
			}
		} else if _, err := r.info(ctx, id); err == nil {
			running = append(running, id)
		}
	}
	return running
}

// awaitReplicas waits until each replica has all that any replica of its ledger has now.
func (r *replay) awaitReplicas(ctx context.Context, replicas []protocol.NodeID) error {
	s := r.step("Catching up", len(replicas))
	return s.run(ctx, r.Progress, func(ctx context.Context) error {
		var heights [len(protocol.Groups)]uint64
		for _, id := range replicas {
			if info, err := r.info(ctx, id); err == nil {
				heights[id.Group()] = max(heights[id.Group()], info.Height)
			}
		}
		final := r.finalCycle()
		for _, id := range replicas {
			err := until(ctx, func() (bool, error) {
				info, err := r.info(ctx, id)
				return err == nil && info.Signing && info.Applied >= heights[id.Group()] && info.SettledCycle >= final, nil
			})
			if err != nil {
				return fmt.Errorf("waiting for %s: %w", id, err)
			}
			s.done.Add(1)
		}
		return nil
	})
}

// fillRecord puts into a record all that was heard of rows, events and positions.
func (r *replay) fillRecord(rec *workload.Record) {
	rec.Outcomes = make([]workload.Outcome, len(r.rows))
	rec.Events = make([]workload.EventResult, len(r.events))
	rec.Parts = r.listParts()
	rec.Reads = r.reads
	for i, row := range r.rows {
		rec.Outcomes[i] = workload.Outcome{
			Row: int32(i + 1), TradeID: r.w.TradeID(r.w.Trades[i].ID), Answer: row.Answer, AnsweredMs: row.AnsweredMs,
			Fate: row.Fate, Cycle: int64(row.Cycle),
		}
	}
	for i, reason := range r.reasons {
		rec.Outcomes[i].Reason = reason
	}
	for i, e := range r.events {
		rec.Events[i] = workload.EventResult{ID: r.w.Events[i].ID, SentMs: e.sentMs, AnsweredMs: e.answeredMs, Result: e.result}
	}
	slices.SortStableFunc(rec.Reads, func(a, b workload.Read) int { return cmp.Compare(a.SentMs, b.SentMs) })
	r.rows = nil
	r.reasons = nil
	r.parts = nil
}

// listUnknown shares out the acknowledged rows between calls, in each of which one buyer asks.
func (r *replay) listUnknown() {
	length := stretchRows
	if r.w.Days.Dated() {
		length = datedStretchRows
	}
	for stretch := range slices.Chunk(r.share, length) {
		byBuyer, first := make([][]int32, len(r.members)), len(r.unknown)
		for _, i := range stretch {
			if buyer := r.w.Trades[i].Buyer; r.rows[i].Answer == workload.Acknowledged && buyer >= 0 {
				byBuyer[buyer] = append(byBuyer[buyer], i)
			}
		}
		for _, rows := range byBuyer {
			r.unknown = slices.AppendSeq(r.unknown, slices.Chunk(rows, api.MaxRows))
		}
		// A node lets one member have only so many questions open.
		calls := r.unknown[first:]
		rand.Shuffle(len(calls), func(i, j int) { calls[i], calls[j] = calls[j], calls[i] })
	}
}

// collectOutcomes has each buyer ask what became of its obligations.
func (r *replay) collectOutcomes(ctx context.Context) error {
	s := r.step("Reading outcomes", 0)
	for _, rows := range r.unknown {
		s.total += len(rows)
	}
	return s.run(ctx, r.Progress, func(ctx context.Context) error {
		// Each round asks about all that is open, so that one stuck obligation hides no other's outcome.
		return until(ctx, func() (bool, error) {
			err := r.askUnknown(ctx, s)
			return len(r.unknown) == 0, err
		})
	})
}

// askUnknown asks once about each row whose outcome is not yet known.
func (r *replay) askUnknown(ctx context.Context, s *step) error {
	err := inParallel(ctx, len(r.unknown), 1, max(16, runtime.GOMAXPROCS(0)), func(ctx context.Context, c, _ int) (err error) {
		asked := len(r.unknown[c])
		r.unknown[c], err = r.askStatus(ctx, r.unknown[c])
		s.done.Add(int64(asked - len(r.unknown[c])))
		return err
	})
	r.unknown = slices.DeleteFunc(r.unknown, func(rows []int32) bool { return len(rows) == 0 })
	return err
}

// askStatus notes the outcomes of some of one buyer's rows, and returns the rows that have none yet.
func (r *replay) askStatus(ctx context.Context, rows []int32) (open []int32, err error) {
	identities := make([]protocol.Identity, len(rows))
	for j, i := range rows {
		identities[j] = r.Identity(&r.w.Trades[i])
	}
	statuses, err := r.members[r.w.Trades[rows[0]].Buyer].Status(ctx, identities...)
	for j, status := range statuses {
		switch o := &r.rows[rows[j]]; {
		case status.State == client.Shaped && status.Final():
			o.Fate = workload.Shaped
			r.noteParts(rows[j], status.Parts)
		case status.State == client.Settled:
			o.Fate = workload.Settled
			o.Cycle = int32(r.recordCycle(status.Cycle))
		case status.State == client.Rejected:
			o.Fate = workload.Rejected
			o.Cycle = int32(r.recordCycle(status.Cycle))
			r.noteReason(rows[j], rejectionReason(status))
		case r.w.Days.Dated() && (status.State == client.Waiting || status.State == client.Carried):
			o.Fate = workload.Open
		default:
			open = append(open, rows[j])
		}
	}
	return open, err
}

// rejectionReason returns the service's reason for a rejection, and after a shortfall who was short of what.
func rejectionReason(status client.Status) string {
	if status.Reason == protocol.Shortfall {
		return fmt.Sprintf("%s: %s", status.Reason, status.Shortfall)
	}
	return string(status.Reason)
}

// collectAttempts joins the council's account of each cycle, up to the last that the record names, with the ledgers'.
func (r *replay) collectAttempts(ctx context.Context, rec *workload.Record) error {
	last := r.lastNamed
	for i := range rec.Outcomes {
		last = max(last, rec.Outcomes[i].Cycle)
	}
	for i := range rec.Parts {
		last = max(last, rec.Parts[i].Cycle)
	}
	for _, read := range rec.Reads {
		last = max(last, read.Cycle)
	}
	cycles := make([]client.Cycle, last)
	s := r.step("Reading cycles", len(cycles))
	err := s.run(ctx, r.Progress, func(ctx context.Context) error {
		err := inParallel(ctx, len(cycles), 1, askers, func(ctx context.Context, i, _ int) (err error) {
			cycles[i], err = r.committedCycle(ctx, r.CyclesBefore+uint64(i)+1)
			if err == nil {
				s.done.Add(1)
			}
			return err
		})
		if err != nil {
			return err
		}
		return until(ctx, func() (bool, error) { return r.recordCycle(r.finalCycle()) >= last, nil })
	})

	r.mu.Lock()
	defer r.mu.Unlock()
	var heard [len(protocol.Groups)]map[protocol.Hash]workload.Applied
	for _, ledger := range protocol.Ledgers {
		heard[ledger] = map[protocol.Hash]workload.Applied{}
		for _, h := range r.heard[ledger] {
			heard[ledger][h.Digest] = workload.Applied{Verdict: verdictOf(h.Verdict), Ms: h.ms}
			// The record has no line on which a check could see this.
			if n := r.recordCycle(h.Cycle); err == nil && n <= last &&
				!slices.ContainsFunc(cycles[n-1].Attempts, func(a client.Attempt) bool { return a.Digest == h.Digest }) {
				err = fmt.Errorf("%s applied a verdict on %x in cycle %d, and the council knows no such proposal", ledger, h.Digest, n)
			}
		}
	}
	for i, cycle := range cycles {
		if cycle.Netting.Bound {
			rec.BoundCycles = append(rec.BoundCycles, workload.BoundCycle{Cycle: int64(i + 1), Excluded: int64(cycle.Netting.Excluded)})
		}
		for _, a := range cycle.Attempts {
			rec.Attempts = append(rec.Attempts, workload.Attempt{
				Cycle: int64(i + 1), Attempt: int(a.Attempt), Digest: hex.EncodeToString(a.Digest[:]),
				Verdict: verdictOf(a.Verdict), Legs: int(a.Legs), CutoffMs: float64(int64(i+1) * r.w.CycleMs),
				TitleNet: heard[protocol.TitleNet][a.Digest], Reserve: heard[protocol.ReserveLedger][a.Digest], Disturbed: cycle.Disturbed,
			})
		}
	}
	return err
}

func verdictOf(v protocol.Verdict) workload.Verdict {
	return map[protocol.Verdict]workload.Verdict{protocol.Commit: workload.Commit, protocol.Abort: workload.Abort}[v]
}

// collectBalances reads every member's accounts at each replica. Cycles are still being cut,
// but they are empty, so it does not matter that the reads take a while. The drivers of a divided workload take the members in turn.
func (r *replay) collectBalances(ctx context.Context, rec *workload.Record, replicas []protocol.NodeID) error {
	var members []*client.Handle
	for m := r.w.Share.Number; m < len(r.members); m += max(r.w.Share.Count, 1) {
		members = append(members, r.members[m])
	}
	lines := make([][]workload.FinalBalance, len(replicas)*len(members))
	s := r.step("Reading balances", len(lines))
	err := s.run(ctx, r.Progress, func(ctx context.Context) error {
		return inParallel(ctx, len(lines), 1, askers, func(ctx context.Context, i, _ int) error {
			// The replicas are asked side by side, and listed one after another.
			replica, m := i%len(replicas), i/len(replicas)
			id := replicas[replica]
			member := members[m]
			own := &lines[replica*len(members)+m]
			return until(ctx, func() (bool, error) {
				// A large dealer holds most securities, and is asked for along with the others.
				limited, cancel := context.WithTimeout(ctx, nodeLimit+time.Duration(len(r.w.Securities))*100*time.Microsecond)
				defer cancel()
				got, err := member.UnconfirmedPositions(limited, id, client.Query{})
				if err != nil {
					return false, nil
				}
				*own = make([]workload.FinalBalance, 0, len(got.Positions))
				for _, p := range got.Positions {
					*own = append(*own, workload.FinalBalance{
						Ledger: id.Group().String(), Replica: id.Index(), Member: member.Name(), Asset: p.Asset,
						Available: int64(p.Available), Locked: int64(p.Locked),
					})
				}
				s.done.Add(1)
				return true, nil
			})
		})
	})
	rec.Balances = slices.Concat(lines...)
	return err
}
