package main

import (
	"context"
	"encoding/json"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
)

// A command such as hold sends a long file a step at a time, and each step begins with a read.
func TestNoFailureAfterTheFirstStepSaysThatNothingWasSaved(t *testing.T) {
	for _, failure := range []func() error{
		func() error { return &client.UnansweredError{Cause: context.DeadlineExceeded} },
		func() error { return &client.RefusedError{Reason: protocol.BadPass} },
		func() error { return errors.New("the key's module has failed") },
	} {
		for steps := range 2 {
			c := caller{cmd: new(cobra.Command), timeout: time.Minute}
			for range steps {
				_ = c.send(t.Context(), protocol.Council, func(context.Context) error { return nil })
			}
			err := c.conclude(c.send(t.Context(), protocol.Council, func(context.Context) error { return failure() }))
			if chosen, _ := errors.AsType[exitError](err); (chosen.code == exitMaybeSaved) != (steps > 0) {
				t.Errorf("after %d steps, %q ends with the exit code %d", steps, failure(), chosen.code)
			}
		}
	}
}

func TestAnInterruptedCommandSaysSoByItsExitCode(t *testing.T) {
	up := upFlags{dir: filepath.Join(t.TempDir(), "network"), exclusion: protocol.ExcludeObligation, cycle: time.Second, members: 2, securities: 1}
	cluster, err := up.open(localnet.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	for _, args := range [][]string{{"positions", "--member", "M0001"}, {"amendments"}, {"evidence"}} {
		if code := run(ctx, append(args, "--genesis", cluster.GenesisPath())); code != exitInterrupted {
			t.Errorf("korvane %s exits with %d", args[0], code)
		}
	}
}

// A release that is over the member's limit can be saved after the cut-off, by whoever has seen it.
func TestARefusalThatCanEndIsPrintedAsProvisional(t *testing.T) {
	for reason, provisional := range map[protocol.Reason]bool{protocol.ModificationLimit: true, protocol.FutureVersion: true, protocol.NotHoldable: false} {
		line := lineOfModified("T1", client.Modified{Answer: client.Answer{Answer: protocol.Answer{Reason: reason}, Answered: true}})
		var text strings.Builder
		line.text(&text)
		encoded, _ := json.Marshal(line)
		if strings.Contains(text.String(), "can have it saved") != provisional || strings.Contains(string(encoded), `"provisional":true`) != provisional {
			t.Errorf("%s is printed as %q, and as %s", reason, &text, encoded)
		}
	}
	for reason, provisional := range map[protocol.Reason]bool{protocol.UnknownMember: true, protocol.Shortfall: false} {
		var out strings.Builder
		c := caller{cmd: &cobra.Command{}, timeout: time.Minute, json: true}
		c.cmd.SetOut(&out)
		_ = c.place(t.Context(), protocol.ReserveLedger, "id", "", func(context.Context) ([]client.Result, error) {
			return []client.Result{{Answered: true, Reason: reason}}, nil
		})
		if strings.Contains(out.String(), `"provisional":true`) != provisional {
			t.Errorf("%s is printed as %s", reason, &out)
		}
	}
}

func TestTheVersionsThatACommandNamesAreReadBackAsTheyWere(t *testing.T) {
	for want, versions := range map[string][]uint64{"7": {7}, "0:3": {0, 0, 0}, "1,0:2,1": {1, 0, 0, 1}} {
		text := formatVersions(versions)
		if read, err := parseVersions(text, len(versions)); text != want || err != nil || !slices.Equal(read, versions) {
			t.Errorf("%v is written as %q, which is read as %v: %v", versions, text, read, err)
		}
	}
	for _, text := range []string{"1", "1:3", "1,2,3", "1,", "1:", "0x1,1", "-1:2", "1:2000000000"} {
		if read, err := parseVersions(text, 2); err == nil {
			t.Errorf("%q is taken for two trades' versions, %v", text, read)
		}
	}
}
