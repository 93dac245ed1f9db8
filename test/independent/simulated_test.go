//go:build long

package main

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/sim/plant"
	"korvane.example/korvane/test/harness"
	"korvane.example/korvane/test/knownbug"
	"korvane.example/korvane/test/simulation"
)

var (
	seedFlag = flag.Uint64("seed", 0, "the seed that TestSeed simulates")
	dirFlag  = flag.String("dir", "", "an empty folder for its record and logs")
)

// TestSeed is the program behind -simulate, and ends the process. KORVANE_PACKETS names a file for a list of all that is sent.
func TestSeed(t *testing.T) {
	if *dirFlag == "" {
		t.Skip("it is run by -simulate, and by the other tests")
	}
	if !simulation.Exact {
		fmt.Println(mayNotRepeat)
	}
	s, start := draw(*seedFlag)
	simulation.Run(t, s.seed, start, func(w *simulation.World) {
		s.world, s.dir, s.log = w, *dirFlag, os.Stdout
		packets := bufio.NewWriter(nil)
		if path := os.Getenv("KORVANE_PACKETS"); path != "" {
			file, err := os.Create(path)
			if err != nil {
				t.Fatal(err)
			}
			packets.Reset(file)
			w.Packets = packets
		}
		kept, err := judgeRun(context.Background(), s, "")
		if kept && err == nil && s.seed == firstDuskSeed {
			err = tryDoctorsOfDusk(s.dir)
		}
		if err != nil {
			fmt.Println("FAILED:", err)
		}
		fmt.Printf("%s%s, over %s.\n", tracePrefix, w.Trace(), time.Since(start))
		_ = packets.Flush() // It is only for debugging.
		if err != nil || !kept {
			os.Exit(1)
		}
		os.Exit(0)
	})
}

const mayNotRepeat = "The runtime is not the simulation's own, so this run may not repeat."

func buildSimulator(t *testing.T, planted ...plant.Edit) simulator {
	if testing.Short() {
		t.Skip("it builds the runtime again")
	}
	s, err := newSimulator(t.Context(), t.TempDir(), planted...)
	if err != nil {
		t.Fatal(err)
	}
	s.cores = 4 // as a cluster has
	if s.inexact != nil {
		if strings.HasPrefix(runtime.Version(), "go1.26.") { // The edits were written for this one.
			t.Fatal(s.inexact)
		}
		t.Log(mayNotRepeat, s.inexact)
	}
	return s
}

// fixedSeeds is how many CI plays, from 1.
const fixedSeeds = 16

// TestSimulatedSeeds plays the fixed seeds.
func TestSimulatedSeeds(t *testing.T) {
	harness.AwaitRoom(t)
	s := buildSimulator(t)
	seeds, _ := parseSeeds(fmt.Sprint("1-", fixedSeeds), "")
	seeds = append(seeds, 1000048, 1000112, firstDuskSeed) // The first two lose the council and a ledger.
	s.playAll(t.Context(), seeds, func(e ending) bool {
		if !e.passed {
			t.Errorf("%s\n\tgo run ./test/independent -simulate %d", e.why(), e.seed)
		}
		return true
	})
}

func TestASeedRepeats(t *testing.T) {
	knownbug.Sometimes(t, "seed-does-not-repeat", `did not repeat`, func(t *testing.T) {
		harness.AwaitRoom(t)
		s := buildSimulator(t)
		var traces [2]string
		for i := range traces {
			_, traces[i], _ = strings.Cut(s.play(t.Context(), 1).output, tracePrefix)
		}
		if traces[0] != traces[1] && s.inexact == nil {
			t.Errorf("seed 1 did not repeat: compare the files that KORVANE_PACKETS has it write\n%s%s", traces[0], traces[1])
		}
	})
}
