//go:build long

package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/lab/sim/plant"
	"korvane.example/korvane/test/harness"
	"korvane.example/korvane/test/simulation"
)

var (
	seedFlag = flag.Uint64("seed", 0, "the seed that TestSeed simulates")
	dirFlag  = flag.String("dir", "", "an empty folder for its record and logs")
	swapFlag = flag.Bool("swap", false, "give the timers of TestTimersThatAreDueTogether each other's addresses")
)

// TestSeed is the program behind -simulate, and ends the process. KORVANE_PACKETS names a file for a list of all that is sent.
func TestSeed(t *testing.T) {
	if *dirFlag == "" {
		t.Skip("it is run by -simulate, and by the other tests")
	}
	if !simulation.Exact {
		fmt.Println(mayNotRepeat)
	}
	if text, _ := protojson.Marshal(&pb.Cursor{Cycle: 1, Row: 1}); simulation.Exact && bytes.Contains(text, []byte(" ")) {
		t.Fatal("FAILED: this build spaces its JSON, so another would take another course")
	}
	t.Setenv("TMPDIR", *dirFlag) // Another run of this seed draws the same names for its temporary folders.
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
		if doctors := doctorsOfSeeds[s.seed]; kept && err == nil && doctors != nil {
			err = tryOnRecord(s.dir, doctors)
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

var doctorsOfSeeds = map[uint64][]doctor{firstDuskSeed: doctorsOfDusk, lostCouncilSeed: doctorsOfRecovery, lostLedgerSeed: doctorsOfRecovery}

// tryOnRecord runs in the simulation's own program, since no other can verify its signatures.
func tryOnRecord(dir string, doctors []doctor) error {
	n, entries, err := readRecord(filepath.Join(dir, recordName))
	if err != nil {
		return err
	}
	for _, d := range doctors {
		err = errors.Join(err, d.try(n, entries))
	}
	return err
}

// TestTimersThatAreDueTogether is a program too. It prints which of two timers wins, again and again.
func TestTimersThatAreDueTogether(t *testing.T) {
	if *dirFlag == "" {
		t.Skip("it is run by TestSimulatedSeeds")
	}
	synctest.Test(t, func(*testing.T) {
		a, b := time.NewTimer(time.Hour), time.NewTimer(time.Hour)
		if reflect.ValueOf(a.C).Pointer() < reflect.ValueOf(b.C).Pointer() == *swapFlag {
			a, b = b, a
		}
		for range 64 {
			a.Reset(time.Second)
			b.Reset(time.Second)
			select {
			case <-a.C:
				fmt.Print("a")
			case <-b.C:
				fmt.Print("b")
			}
		}
	})
}

// raceTimers returns what that prints.
func (s simulator) raceTimers(t *testing.T, swap bool) string {
	cmd := exec.CommandContext(t.Context(), s.program, "-test.run=^TestTimersThatAreDueTogether$", "-dir="+s.dir, fmt.Sprint("-swap=", swap))
	cmd.Env = append(os.Environ(), simulation.Environment...)
	out, err := cmd.CombinedOutput()
	if err != nil || !regexp.MustCompile(`[ab]{64}`).Match(out) { // Or it was skipped.
		t.Fatalf("%v\n%s", err, out)
	}
	return string(out)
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

// TestSimulatedSeeds plays the fixed seeds, and then the first again.
func TestSimulatedSeeds(t *testing.T) {
	harness.AwaitRoom(t)
	s := buildSimulator(t)
	if one, other := s.raceTimers(t, false), s.raceTimers(t, true); one != other && s.inexact == nil {
		t.Errorf("the order of timers depends on their addresses:\n%s%s", one, other)
	}
	seeds, _ := parseSeeds(fmt.Sprint("1-", fixedSeeds), "")
	seeds = append(seeds, lostCouncilSeed, lostLedgerSeed, lostAccountSeed, firstDuskSeed, firstDuskSeed+8*duskOfQueues, firstDuskSeed+8*duskOfNight, seeds[0])
	traces := map[uint64]string{}
	s.playAll(t.Context(), seeds, func(e ending) bool {
		_, trace, _ := strings.Cut(e.output, tracePrefix)
		if !e.passed {
			t.Errorf("%s\n\tgo run ./test/independent -simulate %d", e.why(), e.seed)
		}
		if first, again := traces[e.seed]; again && first != trace && s.inexact == nil {
			t.Errorf("seed %d did not repeat: compare the files that KORVANE_PACKETS has it write\n%s%s", e.seed, first, trace)
		}
		traces[e.seed] = trace
		return true
	})
}
