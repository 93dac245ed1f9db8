package main

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

// TestMain puts this test binary on the path as korvane.
func TestMain(m *testing.M) { testscript.Main(m, map[string]func(){"korvane": main}) }

type clusterKey struct{}

// TestScripts runs the scripts that start no network. The others take too long for the quick tests.
func TestScripts(t *testing.T) { runScripts(t, false) }

// runScripts runs each file in testdata that starts a network, or each that does not, beside a folder as korvane up makes it.
func runScripts(t *testing.T, onANetwork bool) {
	all, err := filepath.Glob("testdata/*.txtar")
	if err != nil {
		t.Fatal(err)
	}
	var files []string
	for _, file := range all {
		script, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		if strings.Contains(string(script), "\ncluster start\n") == onANetwork {
			files = append(files, file)
		}
	}
	testscript.Run(t, testscript.Params{
		Files: files,
		Setup: makeCluster,
		Cmds:  map[string]func(*testscript.TestScript, bool, []string){"cluster": controlCluster, "exits": exits, "remember": remember, "tries": tries, "unprinted": unprinted},
	})
}

func makeCluster(env *testscript.Env) error {
	harness.AwaitRoom(env.T().(testing.TB))
	binary, err := exec.LookPath("korvane")
	if err != nil {
		return err
	}
	up := upFlags{
		dir: filepath.Join(env.WorkDir, "korvane-data"), exclusion: protocol.ExcludeObligation,
		cycle: 500 * time.Millisecond, members: 3, securities: 2, shards: 2, carry: 3,
	}
	cluster, err := up.open(localnet.Options{Binary: binary})
	if err != nil {
		return err
	}
	env.Values[clusterKey{}] = cluster
	env.Defer(func() {
		if err := errors.Join(cluster.Close(), cluster.Err()); err != nil {
			env.T().Fatal(err)
		}
	})
	return nil
}

// controlCluster does "cluster start", "cluster kill|pause|resume NODE..." and "cluster outlive NODE...", which waits for those to retire.
func controlCluster(ts *testscript.TestScript, _ bool, args []string) {
	cluster := ts.Value(clusterKey{}).(*localnet.Cluster)
	if args[0] == "start" {
		ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
		defer cancel()
		ts.Check(cluster.Start(ctx, time.Now()))
	}
	for _, name := range args[1:] {
		id, err := protocol.ParseNodeID(name)
		ts.Check(err)
		if signal := map[string]func(protocol.NodeID) error{"pause": cluster.Pause, "resume": cluster.Resume}[args[0]]; signal != nil {
			ts.Check(signal(id))
			continue
		}
		for giveUp := time.Now().Add(2 * time.Minute); args[0] == "outlive" && !cluster.Retired(id); time.Sleep(50 * time.Millisecond) {
			if time.Now().After(giveUp) {
				ts.Fatalf("%s has not retired", id)
			}
		}
		ts.Check(cluster.Kill(id))
	}
}

// remember does "remember NAME PATTERN", which sets a variable to that part of the last output, or to the pattern's last group.
func remember(ts *testscript.TestScript, _ bool, args []string) {
	found := regexp.MustCompile(args[1]).FindStringSubmatch(ts.ReadFile("stdout"))
	if found == nil {
		ts.Fatalf("the output does not match %q", args[1])
	}
	ts.Setenv(args[0], found[len(found)-1])
}

// tries does "tries COUNT PATTERN". Each match in the last output names, in its last group, a cycle that carried an obligation.
// Just so many of those must have used up a try, which a late cycle does not. It sets OUTCOMES to the matches and one more, for the end.
func tries(ts *testscript.TestScript, _ bool, args []string) {
	carried := regexp.MustCompile(args[1]).FindAllStringSubmatch(ts.ReadFile("stdout"), -1)
	used, seen := 0, map[string]bool{}
	for _, match := range carried {
		cycle := match[len(match)-1]
		if seen[cycle] {
			ts.Fatalf("cycle %s is listed twice", cycle)
		}
		seen[cycle] = true
		ts.Check(ts.Exec("korvane", "cycle", "--timeout=2m", "--member=M0001", "--json", cycle))
		if !strings.Contains(ts.ReadFile("stdout"), `"late":true`) {
			used++
		}
	}
	if strconv.Itoa(used) != args[0] {
		ts.Fatalf("%d of the %d cycles that carried it were on time, want %s", used, len(carried), args[0])
	}
	ts.Setenv("OUTCOMES", strconv.Itoa(len(carried)+1))
}

// exits does "exits CODE korvane ARG...".
func exits(ts *testscript.TestScript, _ bool, args []string) {
	err := ts.Exec(args[1], args[2:]...)
	if e, ok := errors.AsType[*exec.ExitError](err); !ok || strconv.Itoa(e.ExitCode()) != args[0] {
		ts.Fatalf("want exit code %s, got %v", args[0], err)
	}
}

// unprinted does "unprinted korvane ARG...", with a standard output that nobody reads any more. The command must exit
// with 5. What it writes on standard error becomes the last output.
func unprinted(ts *testscript.TestScript, _ bool, args []string) {
	reader, writer, err := os.Pipe()
	ts.Check(err)
	defer writer.Close()
	ts.Check(reader.Close())
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Dir = ts.MkAbs(".")
	cmd.Stdout = writer
	cmd.Stderr = ts.Stdout()
	if err := cmd.Run(); cmd.ProcessState.ExitCode() != exitMaybeSaved {
		ts.Fatalf("want exit code %d, got %v", exitMaybeSaved, err)
	}
}
