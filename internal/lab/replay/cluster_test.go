package replay

import (
	"context"
	"errors"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/check"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/protocol"
)

func TestOnRealProcesses(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds the program and runs clusters")
	}
	binary := filepath.Join(t.TempDir(), "korvane")
	if out, err := exec.Command("go", "build", "-o", binary, "korvane.example/korvane/cmd/korvane").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	local := Options{Adjust: func(_ *protocol.Genesis, o *localnet.Options) { o.Binary = binary }}

	t.Run("an older cluster's cycles are numbered from time 0", func(t *testing.T) {
		w := messy(t)
		owner := &replay{Options: local, Stage: Stage{w: w}}
		must(t, owner.createCluster(t.TempDir(), func(localnet.Exit) {}))
		defer owner.Local.Close()
		must(t, owner.Local.Start(t.Context(), time.Now().Add(-2*time.Second)))

		running := Options{Cluster: owner.Local.GenesisPath()}
		result, err := Run(t.Context(), w, running)
		must(t, err)
		if first := result.Record.Attempts[0]; first.Cycle != 1 || first.CutoffMs != float64(w.CycleMs) {
			t.Errorf("the first attempt is %+v", first)
		}
		if report := check.Record(w, result.Record, check.Options{}); !report.Passed {
			t.Error(report)
		}
		if _, err := Run(t.Context(), w, running); err == nil || !strings.Contains(err.Error(), "already holds") {
			t.Errorf("a second replay on the same accounts got %v", err)
		}
	})

	t.Run("three drivers make one record", func(t *testing.T) {
		w := messy(t)
		owner := &replay{Options: local, Stage: Stage{w: w}}
		must(t, owner.createCluster(t.TempDir(), func(localnet.Exit) {}))
		defer owner.Local.Close()
		must(t, owner.Local.Start(t.Context(), time.Now()))

		results, errs := drive(t, owner.Local.GenesisPath(), w, w, w)
		must(t, errors.Join(errs...))
		if results[1] != nil || results[2] != nil {
			t.Error("a driver other than the first has a result")
		}
		if report := check.Record(w, results[0].Record, check.Options{}); !report.Passed {
			t.Error(report)
		}
	})

	t.Run("three drivers of a divided workload make its three records", func(t *testing.T) {
		var shares []*workload.Workload
		for number := range 3 {
			shares = append(shares, messyShare(t, workload.Share{Number: number, Count: 3}))
		}
		owner := &replay{Options: local, Stage: Stage{w: shares[0]}}
		must(t, owner.createCluster(t.TempDir(), func(localnet.Exit) {}))
		defer owner.Local.Close()
		must(t, owner.Local.Start(t.Context(), time.Now()))

		results, errs := drive(t, owner.Local.GenesisPath(), shares...)
		must(t, errors.Join(errs...))
		report, err := check.Join(3, func(i int) (*check.Summary, error) {
			return check.Summarize(shares[i], results[i].Record, check.Options{}), nil
		}, check.Options{})
		must(t, err)
		if !report.Passed {
			t.Error(report)
		}
	})

	t.Run("venues send most rows, and the members' feeds agree", func(t *testing.T) {
		w, o := messy(t), local
		o.Venues, o.Shards, o.Feeds, o.ShapeAbove = 0.7, 2, true, 20_000_000
		result, err := Run(t.Context(), w, o)
		must(t, err)
		if report := check.Record(w, result.Record, check.Options{}); !report.Passed {
			t.Error(report)
		}
	})

	t.Run("separate clients make one record", func(t *testing.T) {
		w, o := messy(t), local
		o.Clients = 12
		result, err := Run(t.Context(), w, o)
		must(t, err)
		if report := check.Record(w, result.Record, check.Options{}); !report.Passed {
			t.Error(report)
		}
	})

	t.Run("a crash fails the replay and leaves what there is", func(t *testing.T) {
		o, victim := local, protocol.TitleNet.Node(1)
		o.During = func(_ context.Context, s *Stage) error {
			return syscall.Kill(s.Local.Usage(victim).PID, syscall.SIGABRT)
		}
		w := messy(t)
		result, err := Run(t.Context(), w, o)
		if err == nil || !strings.Contains(err.Error(), "titlenet/1 ended unexpectedly") {
			t.Errorf("got %v", err)
		}
		if result == nil || len(result.Record.Outcomes) != len(w.Trades) {
			t.Error("there is no record with a line for each row")
		}
	})
}
