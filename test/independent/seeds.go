package main

// This file runs simulated seeds, each in a process of its own, since a node that panics ends that.

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"korvane.example/korvane/internal/lab/sim/plant"
	"korvane.example/korvane/test/simulation"
)

// seedPatience is the real time after which a seed counts as hung. It then prints its goroutines.
const seedPatience = 10 * time.Minute

// A simulator is the program that plays one seed, in a folder where each seed that fails leaves its own.
type simulator struct {
	program, dir string
	cores        int
	// inexact says why a seed may not repeat, if that is so.
	inexact error
}

func newSimulator(ctx context.Context, dir string, planted ...plant.Edit) (s simulator, err error) {
	s.dir, s.cores = dir, runtime.GOMAXPROCS(0)
	tools := filepath.Join(dir, "program")
	if err := os.MkdirAll(tools, 0o755); err != nil {
		return s, err
	}
	s.program, s.inexact, err = simulation.Build(ctx, tools, "korvane.example/korvane/test/independent", planted...)
	return s, err
}

// An ending is how a seed went.
type ending struct {
	seed   uint64
	folder string // with its record and logs
	passed bool
	output string // It ends with the trace, unless the run crashed.
	took   time.Duration
}

func (s simulator) play(ctx context.Context, seed uint64) ending {
	ctx, cancel := context.WithTimeout(ctx, seedPatience)
	defer cancel()
	folder, err := os.MkdirTemp(s.dir, fmt.Sprint("seed-", seed, "-"))
	if err != nil {
		return ending{seed: seed, output: err.Error()}
	}
	cmd := exec.CommandContext(ctx, s.program, "-test.run=^TestSeed$", fmt.Sprint("-seed=", seed), "-dir="+folder)
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGQUIT) }
	if s.inexact == nil {
		cmd.Env = append(os.Environ(), simulation.Environment...)
	}
	out, err := cmd.CombinedOutput()
	_ = os.WriteFile(filepath.Join(folder, "output.txt"), out, 0o600) // It is returned too.
	e := ending{seed: seed, folder: folder, passed: err == nil && bytes.Contains(out, []byte(tracePrefix)), output: string(out)}
	if cmd.ProcessState != nil {
		e.took = cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	}
	return e
}

const tracePrefix = "\nThe trace is "

// why returns the lines that best say why a seed failed.
func (e ending) why() string {
	lines := strings.Split(e.output, "\n")
	for _, mark := range []string{"panic: ", "fatal error: ", "SIGQUIT", "gave up waiting", "FAILED"} {
		if i := slices.IndexFunc(lines, func(line string) bool { return strings.Contains(line, mark) }); i >= 0 {
			lines = lines[max(0, i-1):min(len(lines), i+2)]
			break
		}
	}
	text := strings.Join(strings.Fields(strings.Join(lines[max(0, len(lines)-4):], " | ")), " ")
	return text[:min(len(text), 400)]
}

// playAll plays seeds on all its cores, until tell returns false. Only those that fail keep their folders, unless there is just one.
func (s simulator) playAll(ctx context.Context, seeds []uint64, tell func(ending) bool) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var all errgroup.Group
	var telling sync.Mutex
	all.SetLimit(s.cores)
	for _, seed := range seeds {
		all.Go(func() error {
			if ctx.Err() != nil {
				return nil
			}
			e := s.play(ctx, seed)
			telling.Lock()
			defer telling.Unlock()
			if e.passed && len(seeds) > 1 || ctx.Err() != nil {
				os.RemoveAll(e.folder)
			}
			if ctx.Err() == nil && !tell(e) {
				stop()
			}
			return nil
		})
	}
	_ = all.Wait() // None returns an error.
}

// parseSeeds reads a seed, a range of them, or a plus sign and a count of new ones. It keeps those that deal some fault.
func parseSeeds(text, only string) (seeds []uint64, _ error) {
	from, to, _ := strings.Cut(strings.TrimPrefix(text, "+"), "-")
	first, errFirst := strconv.ParseUint(from, 10, 63)
	last, errLast := strconv.ParseUint(cmp.Or(to, from), 10, 63)
	most := last - first + 1
	if strings.HasPrefix(text, "+") && to == "" {
		most = first
		first = 1e6 + rand.Uint64N(1e9)
		last = first + 1e6 - 1
	}
	if errFirst != nil || errLast != nil || last < first || last-first >= 1e6 {
		return nil, fmt.Errorf("-simulate takes a seed, a range such as 1-100, or +100 for new ones, and at most a million, but not %q", text)
	}
	for seed := first; seed <= last && uint64(len(seeds)) < most; seed++ {
		if deals(seed, only) {
			seeds = append(seeds, seed)
		}
	}
	if len(seeds) == 0 {
		return nil, fmt.Errorf("none of the seeds %s has a fault with %q in its name", text, only)
	}
	return seeds, nil
}

// simulateCommand returns the command's exit code.
func simulateCommand(text, only, dir string) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	failures, err := simulateSeeds(ctx, text, only, dir, os.Stdout)
	if err != nil {
		fmt.Fprintln(os.Stderr, "independent:", err)
		return 2
	}
	return min(failures, 1)
}

func simulateSeeds(ctx context.Context, text, only, dir string, out io.Writer) (failures int, err error) {
	seeds, err := parseSeeds(text, only)
	if err == nil && dir == "" {
		dir, err = os.MkdirTemp("", "korvane-simulation-")
	}
	if err != nil {
		return 0, err
	}
	s, err := newSimulator(ctx, dir)
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(filepath.Dir(s.program))
	if s.inexact != nil {
		fmt.Fprintln(out, "This toolchain's runtime could not be changed, so a seed may not repeat:", s.inexact)
	}
	played, took := 0, time.Duration(0)
	s.playAll(ctx, seeds, func(e ending) bool {
		played++
		took += e.took
		if len(seeds) == 1 {
			fmt.Fprint(out, e.output)
		}
		if !e.passed {
			failures++
			fmt.Fprintf(out, "FAILED: %s\n\tgo run ./test/independent -simulate %d\n\t%s\n", e.why(), e.seed, e.folder)
		}
		if played%100 == 0 || played == len(seeds) {
			fmt.Fprintf(out, "%d seeds from %d, of which %d failed, at %.1f processor-seconds each. Records and logs are in %s\n",
				played, seeds[0], failures, took.Seconds()/float64(played), dir)
		}
		return true
	})
	return failures, ctx.Err()
}
