// Command market makes the workloads of the Market tier's measurements, and lays out a record's acknowledgements
// by time. docs/operators/CAPACITY.md says how they are run.
//
//	market workload [flags] DIR
//	market waits WORKLOAD RECORD FROM-TO...
//	market tally WORKLOAD RECORD
//	market cycles TALLY...
//	market steps [flags] DIR RATE:SECONDS...
//	market saved WORKLOAD RECORD FROM-TO...
//	market reads [flags] GENESIS
//	market capacity [flags] KORVANE signed|sides|venues [FLAG OF REPLAY...]
//	market rehearse [flags] KORVANE SCENE
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"os"
	"runtime/debug"
	"slices"
	"sort"

	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/workload"
)

func main() {
	debug.SetGCPercent(20)
	err := errors.New("usage: market workload [flags] DIR | market waits WORKLOAD RECORD FROM-TO [FROM-TO ...] |\n" +
		"market reads [flags] GENESIS | market steps [flags] DIR RATE:SECONDS [RATE:SECONDS ...] | market saved WORKLOAD RECORD FROM-TO [FROM-TO ...] |\n" +
		"market tally WORKLOAD RECORD | market cycles TALLY [TALLY ...] |\n" +
		capacityUsage + " |\n" + rehearseUsage)
	if args := os.Args[1:]; len(args) > 1 && args[0] == "workload" {
		err = makeWorkload(args[1:])
	} else if len(args) > 2 && args[0] == "waits" {
		err = printWaits(args[1], args[2], args[3:])
	} else if len(args) == 3 && args[0] == "tally" {
		err = writeTally(os.Stdout, args[1], args[2])
	} else if len(args) > 1 && args[0] == "cycles" {
		err = printCycles(os.Stdout, args[1:])
	} else if len(args) > 1 && args[0] == "reads" {
		debug.SetGCPercent(400)
		err = timeReads(args[1:])
	} else if len(args) > 2 && args[0] == "steps" {
		err = makeSteps(args[1:])
	} else if len(args) > 2 && args[0] == "saved" {
		err = printSaved(args[1], args[2], args[3:])
	} else if len(args) > 1 && args[0] == "capacity" {
		err = findCapacity(args[1:])
	} else if len(args) > 1 && args[0] == "rehearse" {
		debug.SetGCPercent(100)
		err = rehearse(context.Background(), os.Stdout, args[1:])
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// makeWorkload generates the market. It may end it early: with retries of its oldest rows, and then with a rate
// that rises until the cluster cannot keep up.
func makeWorkload(args []string) error {
	o := generate.Defaults(generate.Brief)
	o.Members, o.Securities = 6000, 100_000
	flags := flag.NewFlagSet("workload", flag.ExitOnError)
	flags.IntVar(&o.Obligations, "obligations", 30e6, "obligations in each cycle")
	flags.Float64Var(&o.Skew, "skew", 1.28, "Zipf exponent; this one nets 30 million obligations to 3 million legs")
	flags.IntVar(&o.Cycles, "cycles", 3, "cycles to generate")
	flags.Int64Var(&o.CycleMs, "cycle-ms", 300_000, "time between cut-offs")
	flags.IntVar(&o.CarryCycles, "carry", 1, "further cycles in which an obligation is tried")
	flags.IntVar(&o.Share.Count, "shares", 0, "shares into which the workload is divided")
	flags.IntVar(&o.Share.Number, "share", 0, "the one of them to make")
	flags.Uint64Var(&o.Seed, "seed", o.Seed, "seed of all random choices")
	until := flags.Float64("until", math.Inf(1), "second at which the generated pace ends, if before the last cut-off")
	retries := flags.Int("retries", 0, "how many of the oldest rows are then sent again, at 10,000 a second")
	from := flags.Float64("from", 0, "rows a second at the start of the ramp that follows")
	to := flags.Float64("to", 0, "rows a second at its end")
	seconds := flags.Float64("seconds", 0, "its length")
	_ = flags.Parse(args) // It exits on an error.
	w, err := generate.Workload(o)
	if err != nil {
		return err
	}

	// Rows that missed the last cut-off would keep the cluster for another whole cycle, so that cycle is 1% quicker.
	if lastMs := float64(int64(o.Cycles-1) * o.CycleMs); math.IsInf(*until, 1) {
		for i := range w.Trades {
			w.Trades[i].AtMs -= math.Ceil(max(w.Trades[i].AtMs-lastMs, 0) / 100)
		}
		*until = (lastMs + float64(o.CycleMs)) / 1000
	}
	endMs := *until * 1000
	kept := sort.Search(len(w.Trades), func(i int) bool { return w.Trades[i].AtMs >= endMs })
	rows := kept + *retries + int((*from+*to)/2**seconds)
	if rows > len(w.Trades) || *retries > kept || *seconds > 0 && *to <= *from {
		return fmt.Errorf("that takes %d rows of %d, no more retries than rows, and a ramp that rises", rows, len(w.Trades))
	}
	w.Trades = w.Trades[:rows]
	for i := range *retries {
		w.Trades[kept+i], endMs = w.Trades[i], *until*1000+float64(i/10)
		w.Trades[kept+i].AtMs = endMs
	}
	rampMs, rise := endMs, (*to-*from) / *seconds
	for i := range rows - kept - *retries {
		// By time t the ramp has sent from*t + rise*t*t/2 rows.
		endMs = rampMs + math.Floor(1000*(math.Sqrt(*from**from+2*rise*float64(i))-*from)/rise)
		w.Trades[kept+*retries+i].AtMs = endMs
	}
	w.Events = slices.DeleteFunc(w.Events, func(e workload.Event) bool { return e.AtMs > *until*1000 })
	fmt.Printf("%d rows at the generated pace, %d in all; the ramp runs from %.0f s to %.0f s\n", kept, rows, rampMs/1000, endMs/1000)
	return w.Save(flags.Arg(0))
}

// printWaits sums up the waits of the rows that were due in each stretch of seconds.
func printWaits(workloadDir, recordDir string, bounds []string) error {
	w, err := workload.Load(workloadDir)
	if err != nil {
		return err
	}
	rec, err := workload.LoadRecord(recordDir)
	if err != nil {
		return err
	}
	for _, bound := range bounds {
		var from, to float64
		if _, err := fmt.Sscanf(bound, "%f-%f", &from, &to); err != nil {
			return fmt.Errorf("write a stretch of seconds such as 0-900, not %q", bound)
		}
		var waits []float64
		bySecond := map[int]int{}
		for i := range rec.Outcomes {
			o := &rec.Outcomes[i]
			if atMs := w.Trades[o.Row-1].AtMs; o.Answer == workload.Acknowledged && from*1000 <= atMs && atMs < to*1000 {
				waits = append(waits, o.AnsweredMs-atMs)
				bySecond[int(o.AnsweredMs/1000)]++
			}
		}
		s := workload.SpreadOf(waits)
		fmt.Printf("%10s s: %9d rows, p50 %6.0f ms, p99 %6.0f ms, worst %6.0f ms; at most %d a second over 5 s, and %d over 20 s\n",
			bound, s.Count, s.P50Ms, s.P99Ms, s.WorstMs, highestRate(bySecond, 5), highestRate(bySecond, 20))
	}
	return nil
}

// highestRate returns the most that came in a second, on average over so many seconds in a row.
func highestRate(bySecond map[int]int, seconds int) (highest int) {
	for first := range bySecond {
		sum := 0
		for s := range seconds {
			sum += bySecond[first+s]
		}
		highest = max(highest, sum/seconds)
	}
	return highest
}
