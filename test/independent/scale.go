package main

// This file plays the brief's own scale, which is too much to record call by call. It has the program generate, replay and
// check the workload, and judges for itself only whether settlement keeps up.

import (
	"context"
	"encoding/csv"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"
)

const scaleCycle = 2 * time.Second

// playScale plays so many cycles with 3% of the obligations short and two authorities down throughout, and reports whether all held.
func playScale(ctx context.Context, s settings, cycles, obligations int) (bool, error) {
	binary, err := build(ctx, s.dir, shipped)
	if err != nil {
		return false, err
	}
	workload, record := filepath.Join(s.dir, "workload"), filepath.Join(s.dir, "record")
	korvane := func(args ...string) error {
		cmd := exec.CommandContext(ctx, binary, append(args, "--workload", workload)...)
		cmd.Stdout, cmd.Stderr = os.Stdout, s.log
		return cmd.Run()
	}
	if err := korvane("generate", "--seed", fmt.Sprint(s.seed), "--cycles", fmt.Sprint(cycles), "--obligations", fmt.Sprint(obligations), "--cycle-ms", fmt.Sprint(scaleCycle.Milliseconds())); err != nil {
		return false, err
	}
	if err := os.WriteFile(filepath.Join(workload, "faults.csv"), []byte("at_ms,action,target\n0,kill,authority/1\n0,kill,authority/4\n"), 0o600); err != nil {
		return false, err
	}
	replayed, checked := korvane("replay", "--record", record), korvane("check", "--record", record)
	late, err := lateness(filepath.Join(record, "attempts.csv"))
	if err != nil {
		return false, err
	}
	r := &report{heading: fmt.Sprintf("%d cycles of %d obligations, %s each, with two authorities down.", cycles, obligations, scaleCycle)}
	r.hold(fullScale, "every row is answered and ended, and the record passes korvane check", replayed == nil && checked == nil && len(late) >= cycles, replayed, checked, len(late), "commits")
	r.keepsUp(late[:min(cycles, len(late))])
	fmt.Println(r)
	return len(r.broken()) == 0, nil
}

// lateness returns, for each cycle of a record, the time from its cut-off until the later ledger had applied its commit.
func lateness(path string) (late []time.Duration, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	rows, err := csv.NewReader(file).ReadAll()
	if err != nil || len(rows) == 0 {
		return nil, err
	}
	for _, row := range rows[1:] {
		if row[slices.Index(rows[0], "verdict")] != "commit" {
			continue
		}
		var ms [3]float64
		for i, column := range []string{"cutoff_ms", "titlenet_ms", "reserve_ms"} {
			if ms[i], err = strconv.ParseFloat(row[slices.Index(rows[0], column)], 64); err != nil {
				return nil, err
			}
		}
		late = append(late, time.Duration((max(ms[1], ms[2])-ms[0])*float64(time.Millisecond)))
	}
	return late, nil
}

// keepsUp compares the first quarter of the cycles with the last. Medians are used, so that one slow cycle is no trend.
func (r *report) keepsUp(late []time.Duration) {
	if !r.hold(noStall, "there are enough cycles to show a trend", len(late) >= 4, len(late)) {
		return
	}
	median := func(some []time.Duration) time.Duration { return slices.Sorted(slices.Values(some))[len(some)/2] }
	first, last, worst := median(late[:len(late)/4]), median(late[len(late)-len(late)/4:]), slices.Max(late)
	r.heading += fmt.Sprintf("\nFrom the cut-off to finality: a median of %s in the first quarter and %s in the last, and %s at worst.", first, last, worst)
	r.hold(noStall, "lateness does not grow: the last quarter's is within a tenth of a cycle of the first's, and under a cycle", last <= first+scaleCycle/10 && last < scaleCycle, first, last)
	r.hold(insideWindow, "every cycle is final inside five minutes", worst < 5*time.Minute, worst)
}
