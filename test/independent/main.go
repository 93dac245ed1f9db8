// Command independent checks Korvane's promises from outside. It plays members and issuers against real
// processes while they fail, records every exchange, and holds the record against each promise. It was written
// from the documents alone; README.md says what it checks.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"time"
)

func main() {
	s := settings{faults: allFaults, log: os.Stderr}
	flag.Uint64Var(&s.seed, "seed", 1, "seed of the load and of the faults")
	flag.DurationVar(&s.duration, "duration", 5*time.Minute, "how long to inflict faults, at least")
	flag.IntVar(&s.rate, "rate", 600, "obligations a second, on average")
	flag.StringVar(&s.dir, "dir", "", "new folder for the record and the nodes' logs (default: a temporary one)")
	workers := flag.Int("workers", 0, "workers at each authority: 0, 1 or 2")
	midnight := flag.Duration("midnight", 0, "shift the nodes' clocks so that a day ends after so long; there is then no SDK, audit or handover")
	basic := flag.Bool("basic", false, "deal only the kinds of fault that the short run has")
	record := flag.String("judge", "", "run nothing, and judge this record")
	flag.Parse()
	if *midnight != 0 {
		endDayIn(*midnight)
	}
	for node := range s.workers {
		s.workers[node] = *workers
	}
	ofWorkers := workerFaults
	if *basic {
		s.faults, ofWorkers = slices.Concat(basicFaults, seatFaults), basicWorkerFaults
	}
	if *workers > 0 {
		s.faults = slices.Concat(s.faults, ofWorkers)
	}
	if *midnight != 0 {
		// The new holder of a seat would start with the host's own clock.
		s.faults = slices.DeleteFunc(s.faults, func(f fault) bool {
			return slices.ContainsFunc(seatFaults, func(seat fault) bool { return seat.name == f.name })
		})
	}

	kept, err := check(s, *record)
	if err != nil {
		fmt.Fprintln(os.Stderr, "independent:", err)
		os.Exit(2)
	}
	if !kept {
		os.Exit(1)
	}
}

// check makes a record unless it is given one, judges it, and reports whether every promise was kept.
func check(s settings, record string) (kept bool, err error) {
	if record == "" {
		if s.dir == "" {
			if s.dir, err = os.MkdirTemp("", "korvane-independent-"); err != nil {
				return false, err
			}
		}
		record = filepath.Join(s.dir, recordName)
		ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
		err = play(ctx, s)
		stop()
		if err != nil {
			return false, err
		}
	}
	n, entries, err := readRecord(record)
	if err != nil {
		return false, err
	}
	r := judgeRecord(n, entries)
	fmt.Printf("%s\nThe record is %s\n", r, record)
	return len(r.broken()) == 0, nil
}
