package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/tools/statement"
	"korvane.example/korvane/protocol"
)

func statementCommand() *cobra.Command {
	var c caller
	var cycle uint64
	var day uint32
	var formats []string
	var dir string
	var exceptions bool
	cmd := &cobra.Command{
		Use:   "statement",
		Short: "Write your statements for a cycle or a day, as CSV or ISO 20022",
		Long: `Statement writes a new folder, whole or not at all. It checks that your opening balances
and all that moved them come to your closing balances. The formats are:

  csv       accounts.csv has balances and movements, and outcomes.csv your obligations
  sese.024  a status advice for each obligation that waits, or was carried or rejected
  sese.025  a confirmation for each that settled
  secl.010  your net obligation in each security, for each cycle
  semt.002  your holdings of securities
  camt.053  your cash account

A day is the cycles that close on it in UTC, as far as they have settled.`,
		Example: `  korvane statement --member M0001 --cycle 12
  korvane statement --member M0001 --day 20270104 --format camt.053,semt.002`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.Uint64Var(&cycle, "cycle", 0, "the cycle")
	flags.Uint32Var(&day, "day", 0, "the day, as `YYYYMMDD`")
	flags.StringSliceVar(&formats, "format", []string{"csv"}, "which to write, or all")
	flags.StringVar(&dir, "out", "", "the `folder` to make (default MEMBER-cycle-N, or MEMBER-day-YYYYMMDD)")
	flags.BoolVar(&exceptions, "exceptions", false, "leave what settled on time, or waits for its date, out of outcomes.csv and sese.025")
	cmd.MarkFlagsOneRequired("cycle", "day")
	cmd.MarkFlagsMutuallyExclusive("cycle", "day")
	return c.bind(cmd, func(ctx context.Context, _ []string) error {
		if slices.Contains(formats, "all") {
			formats = append(slices.DeleteFunc(formats, func(f string) bool { return f == "all" }), statement.Formats...)
		}
		formats = slices.Compact(slices.Sorted(slices.Values(formats)))
		switch {
		case slices.ContainsFunc(formats, func(f string) bool { return !slices.Contains(statement.Formats, f) }):
			return exitError{error: fmt.Errorf("the formats are %s, and all", strings.Join(statement.Formats, ", ")), code: exitUsage}
		case exceptions && !slices.Contains(formats, "csv") && !slices.Contains(formats, "sese.025"):
			return refuseFlags(cmd, "but on the formats csv and sese.025", "exceptions")
		case cycle == 0 && !protocol.Date(day).Valid():
			return exitError{error: errors.New("give a cycle from 1, or a real day such as 20270104"), code: exitUsage}
		}
		if err := c.requireAccounts(); err != nil {
			return err
		}
		settled, err := c.lastSettled(ctx)
		if err != nil {
			return err
		}
		// Cycles' days and face values depend on amendments. These are read second, so that none of a settled cycle is missed.
		if err := c.refresh(ctx); err != nil {
			return err
		}
		// A member may hear that a cycle has settled a moment before the ledgers show it, so one that has closed is waited for.
		period := statement.Period{First: cycle, Last: cycle}
		ok := cycle <= max(settled, c.network.Due(time.Now()))
		name := fmt.Sprint("cycle-", cycle)
		if cycle == 0 {
			name = fmt.Sprint("day-", day)
			period, ok = statement.Day(c.network, protocol.Date(day), settled)
			if err := c.checkSchedule(ctx, period, settled); err != nil {
				return err
			}
		}
		if !ok {
			return exitError{error: fmt.Errorf("nothing of that has settled; the last cycle that has is %d", settled), code: exitNo}
		}
		dir = filepath.Clean(cmp.Or(dir, url.PathEscape(c.member)+"-"+name))
		s := &statement.Statement{Source: c.Handle, Period: period, ExceptionsOnly: exceptions}
		err = disk.WriteFolder(dir, func(staging string) error {
			if period.Last > settled {
				if err := c.awaitCycle(ctx, period.Last); err != nil {
					return err
				}
			}
			s.Network = c.network
			s.Dir = staging
			return c.writeStatement(ctx, s, formats)
		})
		if err != nil {
			return err
		}
		return c.print(struct {
			Folder  string `json:"folder"`
			Files   int    `json:"files"`
			First   uint64 `json:"first_cycle"`
			Last    uint64 `json:"last_cycle"`
			Interim bool   `json:"interim"`
		}{Folder: dir, Files: s.Files, First: s.First, Last: s.Last, Interim: s.Interim}, func(w io.Writer) {
			fmt.Fprintf(w, "wrote %d files to %s, for cycles %d to %d\n", s.Files, dir, s.First, s.Last)
			if s.Interim {
				fmt.Fprintln(w, "The day has more cycles to come.")
			}
		})
	})
}

// awaitCycle waits until both ledgers have applied a cycle, and then learns what has been amended meanwhile.
func (c *caller) awaitCycle(ctx context.Context, cycle uint64) error {
	waiting, cancel := c.limit(ctx)
	defer cancel()
	for _, ledger := range protocol.Ledgers {
		if _, err := c.Finality(waiting, ledger, cycle, cycle); err != nil {
			return err
		}
	}
	return c.refresh(ctx)
}

// checkSchedule fails unless it is certain which cycles fall on a day.
func (c *caller) checkSchedule(ctx context.Context, day statement.Period, settled uint64) error {
	ctx, cancel := c.limit(ctx)
	defer cancel()
	early, err := day.MayMove(ctx, c.Handle, c.network, settled, time.Now())
	if early {
		return exitError{code: exitNo, error: fmt.Errorf("cycle %d was cut before its time, or this host's clock is behind. "+
			"A repair of the schedule would move cycles between days, so ask again once a cycle has settled on time, or use --cycle", settled)}
	}
	return err
}

func (c *caller) writeStatement(ctx context.Context, s *statement.Statement, formats []string) error {
	for _, format := range formats {
		var done atomic.Int64
		end := c.showProgress("Writing "+format, func() (int64, int64) { return done.Load(), int64(s.Last + 1 - s.First) })
		err := c.patiently(ctx, func(ctx context.Context, moved func()) error {
			s.Reached = func(cycle uint64) {
				done.Store(int64(cycle - s.First))
				moved()
			}
			return s.Write(ctx, format)
		})
		if err == nil {
			done.Store(int64(s.Last + 1 - s.First))
		}
		end()
		if err != nil {
			return err
		}
	}
	return nil
}
