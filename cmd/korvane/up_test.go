package main

import (
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/internal/localnet"
)

func TestExampleISINsHaveTheirCheckDigits(t *testing.T) {
	for n, want := range map[int]string{0: "XS0000000009", 1: "XS0000000017", 11: "XS0000000116"} {
		if got := exampleISIN(n); got != want {
			t.Errorf("security %d is %s, want %s", n, got, want)
		}
	}
}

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
