package main

import (
	"context"
	"os/exec"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

func TestUpWillNotChangeAnExistingCluster(t *testing.T) {
	dir := t.TempDir()
	made := upFlags{dir: dir, exclusion: "member", cycle: time.Second, members: 3, securities: 2, shards: 1}
	cluster, err := made.open(localnet.Options{})
	if err != nil {
		t.Fatal(err)
	}
	cluster.Close()

	cmd := upCommand()
	cmd.SilenceErrors, cmd.SilenceUsage = true, true
	cmd.SetArgs([]string{"--dir", dir, "--cycle", "1000ms", "--members", "4"})
	if err := cmd.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), "made with --members 3") {
		t.Errorf("got %v", err)
	}
}

func TestUpTellsOfTheRulesInForce(t *testing.T) {
	harness.AwaitRoom(t)
	binary, err := exec.LookPath("korvane")
	if err != nil {
		t.Fatal(err)
	}
	made := upFlags{dir: t.TempDir(), exclusion: "member", cycle: 500 * time.Millisecond, members: 3, securities: 2, shards: 1}
	cluster, err := made.open(localnet.Options{Binary: binary})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	ctx, cancel := context.WithTimeout(t.Context(), upReadyWait)
	defer cancel()
	if err := cluster.Start(ctx, time.Now()); err != nil {
		t.Fatal(err)
	}
	genesis, err := readGenesis(cluster.GenesisPath())
	if err != nil {
		t.Fatal(err)
	}
	operators := client.New(genesis)
	defer operators.Close()
	if err := cluster.Enact(ctx, operators, protocol.SetCycle{MS: 1000}); err != nil {
		t.Fatal(err)
	}

	var out strings.Builder
	if err := describeCluster(ctx, &out, cluster, false); err != nil || !strings.Contains(out.String(), "a cut-off every 1s") {
		t.Errorf("got %v, and:\n%s", err, &out)
	}
}
