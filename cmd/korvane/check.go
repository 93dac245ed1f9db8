package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"korvane.example/korvane/internal/lab/check"
	"korvane.example/korvane/internal/lab/workload"
)

func checkCommand() *cobra.Command {
	var (
		workloadDir, recordDir string
		asJSON                 bool
		options                check.Options
	)
	cmd := &cobra.Command{
		Use:   "check --workload DIR --record DIR",
		Short: "Hold a replay's record against the promises",
		Long: `Check works out from a workload and its record alone, with none of the service's logic,
whether each promise was kept. It prints a verdict on each, with the first violations,
and then the record's figures.

Where requests raced, it accepts any order that the recorded times allow.

It exits with 3 if a promise was broken.`,
		Example: `  korvane check --workload hour --record hour-record
  korvane check --workload hour --record hour-record --json | jq .figures.finality`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			cmd.SilenceUsage = true
			spareMemory()
			var (
				loads errgroup.Group
				read  atomic.Int64
				w     *workload.Workload
				rec   *workload.Record
			)
			end := showLongWork(cmd.ErrOrStderr(), "Reading folders", func() (int64, int64) { return read.Load(), 2 })
			loads.Go(func() (err error) { defer read.Add(1); w, err = workload.Load(workloadDir); return })
			loads.Go(func() (err error) { defer read.Add(1); rec, err = workload.LoadRecord(recordDir); return })
			err := loads.Wait()
			end()
			if err != nil {
				return err
			}
			options.Progress = cmd.ErrOrStderr()
			report := check.Record(w, rec, options)
			if asJSON {
				out := json.NewEncoder(cmd.OutOrStdout())
				out.SetIndent("", "  ")
				err = out.Encode(report)
			} else {
				_, err = fmt.Fprint(cmd.OutOrStdout(), report)
			}
			if err == nil && !report.Passed {
				err = exitError{error: errors.New("the record breaks a promise"), code: exitNo}
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&workloadDir, "workload", "", "folder of the workload that was played")
	flags.StringVar(&recordDir, "record", "", "folder of its record")
	flags.BoolVar(&asJSON, "json", false, "print the verdicts and figures as JSON")
	flags.BoolVar(&options.OutsideFaults, "outside-faults", false,
		"nodes failed in ways that faults.csv does not list, so allow more than three attempts and missing replicas")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("workload"), cmd.MarkFlagRequired("record")))
	return cmd
}
