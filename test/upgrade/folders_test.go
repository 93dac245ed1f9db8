//go:build long

package upgrade

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

func TestMain(m *testing.M) { harness.MainLong(m) }

// hung is when a wait is given up. It tells a hang from a slow host, and is no promise of speed.
const hung = 3 * time.Minute

// afterwards is what a release answered once it had gone on from its own folders.
type afterwards struct {
	// Stopped is the nodes' time when they were killed, with Cycle locked on TitleNet.
	Stopped   time.Time
	Cycle     uint64
	Trades    []protocol.Identity
	Statuses  []client.Status
	Positions map[string][]client.Position
	Unmatched []protocol.SideID
}

// The nodes' clocks are set to when the folders were frozen, so the test is the same on any day.
func TestOldFoldersGoOnAsTheyWouldHave(t *testing.T) {
	eachRelease(t, "folders", func(t *testing.T, dir string) {
		want := read[afterwards](t, dir, "afterwards.json")
		// These must replay their logs, and write the same checkpoints again.
		lost := loseNewestCheckpoints(t, dir, "authority-0-1", "authority-0", "authority-3", "titlenet-0", "reserve-0")
		local, sdk := reopen(t, dir, want.Stopped)
		ctx, cancel := context.WithTimeout(t.Context(), hung)
		defer cancel()
		must(t, local.Start(ctx, time.Time{}))
		must(t, sdk.Refresh(ctx))

		for member, positions := range want.Positions {
			var held client.Portfolio
			await(ctx, t, "the locked cycle to be final", func() (done bool, err error) {
				held, err = as(t, local, sdk, member).Positions(ctx, client.Query{})
				return held.Cycle >= want.Cycle, err
			})
			same(t, member+"'s positions", slices.Concat(held.Cash.Positions, held.Bonds.Positions), positions)
		}
		party := as(t, local, sdk, want.Trades[0].Buyer)
		statuses, err := party.Status(ctx, want.Trades...)
		must(t, err)
		for i, status := range statuses {
			same(t, "the status of "+want.Trades[i].TradeID, status, want.Statuses[i])
		}
		var unmatched []protocol.SideID
		for side, err := range party.UnmatchedSides(ctx, client.SideQuery{}) {
			must(t, err)
			unmatched = append(unmatched, side.SideID)
		}
		same(t, "the unmatched sides", unmatched, want.Unmatched)
		for path, before := range lost {
			await(ctx, t, path, func() (bool, error) {
				_, err := os.Stat(path)
				return err == nil, nil
			})
			again, err := os.ReadFile(path)
			must(t, err)
			same(t, path, again, before)
		}

		history := t.TempDir()
		must(t, audit.Export(ctx, sdk, history, audit.AllParts(local.GenesisPath()), hung, nil))
		same(t, "the cycles that are audited", audited(t, genesisIn(t, dir), history).Figures.Cycles, want.Cycle)
	})
}

// loseNewestCheckpoints removes one for each state machine in some processes' folders, and returns what they held.
func loseNewestCheckpoints(t *testing.T, dir string, processes ...string) map[string][]byte {
	lost := map[string][]byte{}
	for _, process := range processes {
		folders, _ := filepath.Glob(filepath.Join(dir, process, "data", "*", "checkpoints"))
		if len(folders) == 0 {
			t.Fatalf("%s has no checkpoints", process)
		}
		for _, folder := range folders {
			if paths, _ := filepath.Glob(filepath.Join(folder, "*[0-9]")); len(paths) > 0 {
				newest := slices.Max(paths)
				data, err := os.ReadFile(newest)
				must(t, errors.Join(err, os.Remove(newest)))
				lost[newest] = data
			}
		}
	}
	return lost
}

// reopen takes up a network at some time of its own. Its handovers name ports, so it may have to wait for another test to end.
func reopen(t *testing.T, dir string, at time.Time) (local *localnet.Cluster, _ *client.Client) {
	options := localnet.Options{Binary: harness.Korvane(t)}
	harness.AwaitRoom(t)
	await(t.Context(), t, "the ports of the successors", func() (_ bool, err error) {
		local, err = localnet.Open(dir, options)
		if err != nil && strings.Contains(err.Error(), "those ports are in use") {
			return false, nil
		}
		return true, err
	})
	t.Cleanup(func() { must(t, errors.Join(local.Close(), local.Err())) })
	offset := time.Until(at)
	for _, id := range localnet.All() {
		local.Configure(id, localnet.NodeOptions{ClockOffset: offset})
	}
	sdk := client.New(local.Network(), client.ClockOffset(offset))
	t.Cleanup(sdk.Close)
	return local, sdk
}

func as(t *testing.T, local *localnet.Cluster, sdk *client.Client, member string) *client.Handle {
	key, err := config.ReadKey(local.MemberKeyPath(member))
	must(t, err)
	return sdk.As(member, key)
}

func await(ctx context.Context, t *testing.T, what string, done func() (bool, error)) {
	t.Helper()
	for {
		ok, err := done()
		if must(t, err); ok {
			return
		}
		if idle.For(ctx, 50*time.Millisecond) != nil {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

func same[T any](t *testing.T, what string, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Errorf("%s: got %+v, want %+v", what, got, want)
	}
}
