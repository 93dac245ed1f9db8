package main

import (
	"encoding/csv"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/textfile"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/protocol"
)

// tellDay prints how export --daily has ended.
func tellDay(cmd *cobra.Command, asJSON bool, day string, added bool, err error) error {
	text := "Wrote " + day + "\n"
	switch {
	case errors.Is(err, client.ErrHistoryLost):
		return exitError{error: err, code: exitNo}
	case err != nil:
		return withExitCode(err)
	case !added:
		text = "No day has ended since " + day + "\n"
	}
	return tell(cmd.OutOrStdout(), asJSON, map[string]any{"day": day, "added": added}, text)
}

// dayFlags gives the command audit its flags for a day at a time.
func dayFlags(cmd *cobra.Command) {
	cmd.Flags().String("results", "", "`folder` in which to leave the result, for the next audit to go on from")
	cmd.Flags().String("after", "", "go on from the result with this `hash`, which an earlier audit printed")
	cmd.Flags().Bool("issuance", false, "print every mint and burn, if the history is sound")
	cmd.MarkFlagsMutuallyExclusive("issuance", "balances")
	for _, flag := range []string{"results", "after", "issuance"} {
		cmd.MarkFlagsMutuallyExclusive(flag, "shards")
	}
}

func useDayFlags(cmd *cobra.Command, a *audit.Audit) error {
	flags := cmd.Flags()
	if issuance, _ := flags.GetBool("issuance"); issuance {
		a.ListIssuance()
	}
	results, _ := flags.GetString("results")
	after, _ := flags.GetString("after")
	var hash protocol.Key
	switch {
	case !flags.Changed("results") && !flags.Changed("after"):
		return nil
	case results == "":
		return exitError{error: errors.New("name the folder of the --results"), code: exitUsage}
	case flags.Changed("after") && hash.UnmarshalText([]byte(after)) != nil:
		return exitError{error: errors.New("--after takes the 64 hexadecimal digits that an earlier audit printed as its result"), code: exitUsage}
	}
	if err := a.KeepResult(results); err != nil || after == "" {
		return err
	}
	return a.GoOnFrom(hash)
}

// tellIssuance prints the mints and burns of a sound history as CSV, and the report on standard error.
func tellIssuance(cmd *cobra.Command, report *audit.Report) error {
	if err := tellVerdict(cmd.ErrOrStderr(), false, report, report.Passed); err != nil {
		return err
	}
	rows := [][]string{{"ledger", "cycle", "kind", "id", "member", "asset", "amount"}}
	for _, i := range report.Figures.Issuance {
		rows = append(rows, []string{i.Ledger, fmt.Sprint(i.Cycle), i.Kind, textfile.Inert(i.ID), textfile.Inert(i.Member), textfile.Inert(i.Asset), fmt.Sprint(i.Amount)})
	}
	return csv.NewWriter(cmd.OutOrStdout()).WriteAll(rows)
}
