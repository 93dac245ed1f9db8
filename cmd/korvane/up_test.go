package main

import (
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/localnet"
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
