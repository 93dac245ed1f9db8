// Command independent checks Korvane's promises from outside. It plays members and issuers against real
// processes while they fail, records every exchange, and holds the record against each promise. It was written
// from the documents alone; README.md says what it checks.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"time"
)

func main() {
	s := settings{log: os.Stderr}
	flag.StringVar(&s.scene, "play", market, "who uses the network: market, clerks, days or scale")
	flag.StringVar(&s.deck, "faults", "all", "what is dealt to the market or the clerks: basic, all, liars, or disks, which needs root")
	flag.Uint64Var(&s.seed, "seed", 1, "seed of the load and of the faults")
	flag.DurationVar(&s.duration, "duration", 5*time.Minute, "how long to inflict faults, at least")
	flag.IntVar(&s.rate, "rate", 600, "obligations a second in the market, on average")
	flag.DurationVar(&cycle, "cycle", cycle, "time between cut-offs; the faults last longer with it")
	flag.IntVar(&s.days, "days", 2*fewestDays, "how many days pass with -play days")
	flag.StringVar(&s.dir, "dir", "", "new folder for the record and the nodes' logs (default: a temporary one)")
	flag.IntVar(&s.switchesFrom, "switch", 0, "start the market at this protocol `version`, 1 or 3, and switch to the next amid the faults")
	flag.BoolVar(&s.drafts, "drafts", false, "run nodes that draft every book, however small, and prune their logs within seconds")
	workers := flag.Int("workers", 0, "workers at each authority: 0, 1 or 2")
	midnight := flag.Duration("midnight", 0, "shift the nodes' clocks so that the market's day ends after so long; there is then no SDK, audit or handover")
	cycles := flag.Int("cycles", 288, "cycles with -play scale")
	obligations := flag.Int("obligations", 40_000, "obligations in each of those")
	only := flag.String("only", "", "deal only the faults whose names have this in them; with -simulate, play only the seeds that have one")
	record := flag.String("judge", "", "run nothing, and judge this record")
	seeds := flag.String("simulate", "", "simulate these `seeds` instead, such as 7 or 1-100, or so many new ones with +100; each seed chooses all the rest")
	flag.Parse()
	if *seeds != "" {
		os.Exit(simulateCommand(*seeds, *only, s.dir))
	}
	for node := range s.workers {
		s.workers[node] = *workers
	}
	s.marksSides = s.switchesFrom != 1
	err := s.deal(*only)
	if *midnight != 0 {
		endDayIn(*midnight)
		// The new holder of a seat would start with the host's own clock.
		s.faults = slices.DeleteFunc(s.faults, func(f fault) bool {
			return slices.ContainsFunc(seatFaults, func(seat fault) bool { return seat.name == f.name })
		})
		if s.scene != market {
			err = errors.New("-midnight is only for the market")
		}
	}
	if s.switchesFrom != 0 {
		s.agenda = append(slices.Clone(agenda), (*run).switchVersion)
		if s.scene != market || s.switchesFrom != 1 && s.switchesFrom != lastRelease {
			err = errors.New("-switch is only for the market, and takes 1 or 3")
		}
	}
	flag.Visit(func(f *flag.Flag) {
		if (f.Name == "faults" || f.Name == "only") && (s.scene == days || s.scene == "scale") {
			err = fmt.Errorf("-%s is only for the market and the clerks, since -play %s has faults of its own", f.Name, s.scene)
		}
	})
	if err == nil && s.dir == "" && *record == "" {
		s.dir, err = os.MkdirTemp("", "korvane-independent-")
	}

	kept := false
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	switch {
	case err != nil:
	case s.scene == "scale":
		kept, err = playScale(ctx, s, *cycles, *obligations)
	default:
		kept, err = judgeRun(ctx, s, *record)
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "independent:", err)
		os.Exit(2)
	}
	if !kept {
		os.Exit(1)
	}
}

// judgeRun makes a record unless it is given one, judges it, and reports whether every promise was kept.
func judgeRun(ctx context.Context, s settings, record string) (kept bool, err error) {
	if record == "" {
		record = filepath.Join(s.dir, recordName)
		if err := play(ctx, s); err != nil {
			return false, err
		}
	}
	n, entries, err := readRecord(record)
	if err != nil {
		return false, err
	}
	r := judgeRecord(n, entries)
	fmt.Printf("%s\nThe record is %s\n", r, record)
	if r.shared != nil {
		dir := filepath.Dir(record)
		err = errors.Join(r.shared.workload.Save(filepath.Join(dir, "workload")), r.shared.record.Save(filepath.Join(dir, "record")))
	}
	return len(r.broken()) == 0, err
}
