package main

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"

	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/workload"
)

// A tally is what one share of a record says of each cycle. Those of all the shares can be added up.
type tally struct {
	Cycles   []cycleTally
	Attempts []workload.Attempt // the same in every share
}

// A cycleTally counts the rows that were due in one cycle.
type cycleTally struct {
	Rows, SettledInIt int
	// Calm and Rush count the acknowledged rows that were due before the rush and in it, by their waits in whole milliseconds.
	Calm, Rush map[int]int
}

func (t *tally) cycle(index int) *cycleTally {
	for len(t.Cycles) <= index {
		t.Cycles = append(t.Cycles, cycleTally{Calm: map[int]int{}, Rush: map[int]int{}})
	}
	return &t.Cycles[index]
}

// writeTally writes the tally of one share as JSON.
func writeTally(out io.Writer, workloadDir, recordDir string) error {
	w, err := workload.Load(workloadDir)
	if err != nil {
		return err
	}
	rec, err := workload.LoadRecord(recordDir)
	if err != nil {
		return err
	}
	t, first := tally{Attempts: rec.Attempts}, rec.FirstCycle(w.CycleMs)
	for i := range rec.Outcomes {
		o := &rec.Outcomes[i]
		atMs := w.Trades[o.Row-1].AtMs
		index := int64(atMs) / w.CycleMs
		c := t.cycle(int(index))
		c.Rows++
		if o.Fate == workload.Settled && o.Cycle == first+index {
			c.SettledInIt++
		}
		waits := c.Calm
		if int64(atMs)%w.CycleMs >= w.CycleMs-generate.RushMs(w.CycleMs) {
			waits = c.Rush
		}
		if o.Answer == workload.Acknowledged {
			waits[int(math.Ceil(o.AnsweredMs-atMs))]++
		}
	}
	return json.NewEncoder(out).Encode(t)
}

// printCycles adds up the tallies in some files, and prints a line for each cycle that committed.
func printCycles(out io.Writer, files []string) error {
	var sum tally
	for _, file := range files {
		var share tally
		text, err := os.ReadFile(file)
		if err != nil {
			return err
		}
		if err := json.Unmarshal(text, &share); err != nil {
			return fmt.Errorf("%s is not from market tally: %w", file, err)
		}
		sum.Attempts = share.Attempts
		for index, part := range share.Cycles {
			c := sum.cycle(index)
			c.Rows += part.Rows
			c.SettledInIt += part.SettledInIt
			for ms, rows := range part.Calm {
				c.Calm[ms] += rows
			}
			for ms, rows := range part.Rush {
				c.Rush[ms] += rows
			}
		}
	}
	fmt.Fprintln(out, "cycle | attempts | legs | finality, ms | rows sent | settled in it | acknowledgement p50, p99 and worst, ms: before the rush | in it")
	index := 0
	for _, a := range sum.Attempts {
		if a.Verdict != workload.Commit {
			continue
		}
		c := sum.cycle(index)
		index++
		fmt.Fprintf(out, "%d | %d | %d | %.0f | %d | %.2f%% | %s | %s\n", index, a.Attempt, a.Legs, max(a.TitleNet.Ms, a.Reserve.Ms)-a.CutoffMs,
			c.Rows, 100*float64(c.SettledInIt)/float64(max(c.Rows, 1)), spreadText(c.Calm), spreadText(c.Rush))
	}
	return nil
}

func spreadText(waits map[int]int) string {
	counts := map[float64]int{}
	for ms, rows := range waits {
		counts[float64(ms)] = rows
	}
	s := workload.SpreadOfCounts(counts)
	return fmt.Sprintf("%.0f, %.0f, %.0f", s.P50Ms, s.P99Ms, s.WorstMs)
}
