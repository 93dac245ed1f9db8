package main

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/tools/deploy"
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

// The node is down when its seat is handed over, so the cluster never sees it retire.
func TestUpStartsWithoutTheKeyOfANodeThatWasReplacedUnseen(t *testing.T) {
	harness.AwaitRoom(t)
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	binary, err := exec.LookPath("korvane")
	check(err)
	made := upFlags{dir: t.TempDir(), exclusion: "member", cycle: 500 * time.Millisecond, members: 3, securities: 2, shards: 1}
	cluster, err := made.open(localnet.Options{Binary: binary})
	check(err)
	defer cluster.Close()
	ctx, cancel := context.WithTimeout(t.Context(), upReadyWait)
	defer cancel()
	check(cluster.Start(ctx, time.Now()))

	id := protocol.Council.Node(6)
	check(cluster.Kill(id))
	successor, err := cluster.Nominate(id)
	check(err)
	genesis, err := readGenesis(cluster.GenesisPath())
	check(err)
	operators := client.New(genesis)
	defer operators.Close()
	check(cluster.Enact(ctx, operators, successor.Change))
	for operators.Network().Epoch() == 0 {
		time.Sleep(10 * time.Millisecond)
		check(operators.Refresh(ctx))
	}
	check(cluster.Close())
	folder := filepath.Dir(cluster.ConfigPath(id))
	check(os.Remove(filepath.Join(folder, "node.key")))

	again, err := made.open(localnet.Options{Binary: binary})
	check(err)
	defer again.Close()
	check(again.Start(ctx, time.Now()))
	if !again.Retired(id) {
		t.Fatalf("%s has not retired", id)
	}
	check(again.Close())

	// Its whole folder may go too, once the genesis has the handover.
	check(deploy.SaveGenesis(operators.Network(), again.GenesisPath()))
	check(os.RemoveAll(folder))
	check(os.Remove(folder + ".retired"))
	last, err := made.open(localnet.Options{Binary: binary})
	check(err)
	defer last.Close()
	check(last.Start(ctx, time.Now()))
}
