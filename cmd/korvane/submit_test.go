package main

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/tradefile"
	"korvane.example/korvane/protocol"
)

func TestAFailurePartWayThroughAFileMeansMaybeSaved(t *testing.T) {
	for _, failure := range []error{
		&client.RefusedError{Reason: protocol.BadPass},
		&client.UnansweredError{Cause: client.ErrUnreachable},
		errors.New("signing: the key's device is unplugged"),
	} {
		c := caller{cmd: &cobra.Command{}, timeout: time.Minute}
		c.cmd.SetOut(io.Discard)
		c.cmd.SetErr(io.Discard)
		file := &tradefile.File{Rows: make([]tradefile.Row, rowsPerStep+1)}
		err := withExitCode(c.submitRows(t.Context(), file, "refused", func(_ context.Context, rows []protocol.Obligation, _ []*answered) error {
			if len(rows) == rowsPerStep {
				return nil
			}
			return failure
		}))
		if e, ok := errors.AsType[exitError](err); !ok || e.code != exitMaybeSaved || !strings.Contains(err.Error(), "may have been saved") {
			t.Errorf("after %v, the exit code is %d: %v", failure, e.code, err)
		}
	}
}

// The date is forgotten between the cancellation's acknowledgement and the read that is to decide it.
func TestACancellationThatCannotBeDecidedAnyMoreIsNoSuccess(t *testing.T) {
	c := caller{cmd: &cobra.Command{}, timeout: time.Minute}
	c.cmd.SetOut(io.Discard)
	file := &tradefile.File{Rows: make([]tradefile.Row, 1)}
	err := c.submitRows(t.Context(), file, "refused", func(_ context.Context, _ []protocol.Obligation, into []*answered) error {
		saved := client.Answer{Answer: protocol.Answer{Cycle: 5}, Answered: true}
		into[0].takeCancellation(client.Cancellation{Answer: saved, Status: client.Status{State: client.Forgotten}}, false)
		return nil
	})
	if e, _ := errors.AsType[exitError](err); e.code != exitForgotten {
		t.Errorf("the exit code is %d: %v", e.code, err)
	}
}
