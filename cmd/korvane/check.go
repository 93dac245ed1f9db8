package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"korvane.example/korvane/internal/lab/check"
	"korvane.example/korvane/internal/lab/workload"
)

func checkCommand() *cobra.Command {
	var (
		workloadDir, recordDir string
		summaryFile            string
		join                   bool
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

A divided workload is checked one share at a time, if the two folders hold all its
shares as share-0, share-1 and so on. Or the work can be divided between hosts: each
judges the rows of its own share and writes a --summary, and one of them is given all
the summaries to --join. Only the join gives a verdict.

It exits with 3 if a promise was broken.`,
		Example: `  korvane check --workload hour --record hour-record
  korvane check --workload hour --record hour-record --json | jq .figures.finality
  korvane check --workload peak/share-5 --record record/share-5 --summary 5.summary
  korvane check --join *.summary`,
		Args: func(cmd *cobra.Command, args []string) error {
			if join {
				return cobra.MinimumNArgs(1)(cmd, args)
			}
			return cobra.NoArgs(cmd, args)
		},
		RunE: func(cmd *cobra.Command, summaries []string) error {
			cmd.SilenceUsage = true
			spareMemory()
			options.Progress = cmd.ErrOrStderr()
			if summaryFile != "" {
				summary, err := summarize(workloadDir, recordDir, options)
				if err != nil {
					return err
				}
				return summary.Save(summaryFile)
			}
			var report check.Report
			var err error
			if join {
				report, err = check.Join(len(summaries), func(i int) (*check.Summary, error) { return check.LoadSummary(summaries[i]) }, options)
			} else {
				report, err = checkFolders(workloadDir, recordDir, options)
			}
			if err != nil {
				return err
			}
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
	flags.StringVar(&summaryFile, "summary", "", "judge the rows of one share, and write its summary to this `file`")
	flags.BoolVar(&join, "join", false, "check a whole record from the summaries of its shares, which are named as arguments")
	cmd.MarkFlagsRequiredTogether("workload", "record")
	cmd.MarkFlagsOneRequired("workload", "join")
	cmd.MarkFlagsMutuallyExclusive("join", "workload")
	cmd.MarkFlagsMutuallyExclusive("join", "summary")
	cmd.MarkFlagsMutuallyExclusive("json", "summary")
	cmd.MarkFlagsMutuallyExclusive("outside-faults", "summary")
	return cmd
}

// checkFolders checks a workload and its record, or all the shares of a divided pair.
func checkFolders(workloadDir, recordDir string, o check.Options) (check.Report, error) {
	shares, err := workload.CountShares(workloadDir)
	if err != nil {
		return check.Report{}, err
	}
	if shares == 0 {
		whole := sync.OnceValues(func() (*check.Summary, error) { return summarize(workloadDir, recordDir, o) })
		return check.Join(1, func(int) (*check.Summary, error) { return whole() }, o)
	}
	return check.Join(shares, func(share int) (*check.Summary, error) {
		return summarize(workload.ShareFolder(workloadDir, share), workload.ShareFolder(recordDir, share), check.Options{OutsideFaults: o.OutsideFaults})
	}, o)
}

// summarize loads one share of a workload and of its record, and judges its rows.
func summarize(workloadDir, recordDir string, options check.Options) (*check.Summary, error) {
	var (
		loads errgroup.Group
		read  atomic.Int64
		w     *workload.Workload
		rec   *workload.Record
	)
	end := showLongWork(options.Progress, "Reading folders", func() (int64, int64) { return read.Load(), 2 })
	loads.Go(func() (err error) { defer read.Add(1); w, err = workload.Load(workloadDir); return })
	loads.Go(func() (err error) { defer read.Add(1); rec, err = workload.LoadRecord(recordDir); return })
	err := loads.Wait()
	end()
	if err != nil {
		return nil, err
	}
	return check.Summarize(w, rec, options), nil
}
