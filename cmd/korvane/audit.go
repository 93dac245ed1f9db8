package main

import (
	"errors"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/progress"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/internal/tools/deploy"
)

func exportCommand() *cobra.Command {
	var genesis, dir, as, key string
	var timeout time.Duration
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "export --history DIR [--as OPERATOR --key FILE]",
		Short: "Save a running network's history, for an audit",
		Long: `Export saves all that the council or a ledger has done since the genesis, up to a
point for which a quorum of its nodes has signed. It holds everybody's business, so
only an authority's operator gets the council's part, and only a ledger's issuer that
ledger's. An audit needs all three parts in one folder. Export the council's first.

Without --as it exports all three, with the keys that lie beside a test network's genesis.`,
		Example: `  korvane export --history history
  korvane export --history history --genesis genesis.json --as authority/3 --key operator.key
  korvane export --history history --genesis genesis.json --as reserve --key issuer.key`,
		Args: cobra.NoArgs,
	}
	genesisFlag(cmd, &genesis)
	cmd.Flags().StringVar(&dir, "history", "", "`folder` to write")
	cmd.Flags().StringVar(&as, "as", "", "authority/0-6, titlenet or reserve")
	cmd.Flags().StringVar(&key, "key", "", "`file` with the operator's key, or the issuer's")
	cmd.Flags().DurationVar(&timeout, "timeout", time.Minute, "how long to wait without progress")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the list of files as JSON")
	cmd.MarkFlagsRequiredTogether("as", "key")
	cobra.CheckErr(cmd.MarkFlagRequired("history"))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		parts := audit.AllParts(genesis)
		if as != "" {
			operator, err := deploy.ParseOperator(as)
			if err != nil {
				return exitError{error: err, code: exitUsage}
			}
			parts = []audit.Part{{Operator: operator, KeyFile: key}}
		}
		network, err := readGenesis(genesis)
		if err != nil {
			return err
		}
		c := client.New(network, client.FailFast())
		defer c.Close()
		if err := audit.Export(cmd.Context(), c, dir, parts, timeout, cmd.ErrOrStderr()); err != nil {
			return withExitCode(err)
		}
		var files []string
		text := ""
		for _, part := range parts {
			for _, name := range auditlog.Names(network, part.Group) {
				path := filepath.Join(dir, name.File())
				files = append(files, path)
				text = text + "Wrote " + path + "\n"
			}
		}
		return tell(cmd.OutOrStdout(), asJSON, map[string][]string{"files": files}, text)
	}
	return cmd
}

func auditCommand() *cobra.Command {
	var genesis, dir string
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "audit --history DIR",
		Short: "Check an exported history offline, from the genesis",
		Long: `Audit needs no key and no network. It verifies every signature in what korvane export
wrote, nets every cycle again, and follows each certificate to both ledgers' receipts,
balances and supply, through every amendment and change of roster. It names the first
thing that is wrong. A changed byte or a missing part is wrong too.

An older export is sound as far as it goes, so look at the cycle in which it ends.

It exits with 3 if something is wrong with the history.`,
		Example: `  korvane audit --history history
  korvane audit --history history --genesis genesis.json --json | jq .finding`,
		Args: cobra.NoArgs,
	}
	genesisFlag(cmd, &genesis)
	cmd.Flags().StringVar(&dir, "history", "", "`folder` that korvane export wrote")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the report as JSON")
	cobra.CheckErr(cmd.MarkFlagRequired("history"))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		network, err := readGenesis(genesis)
		if err != nil {
			return err
		}
		a, err := audit.New(network, dir)
		if err != nil {
			return err
		}
		end := progress.Show(cmd.ErrOrStderr(), "Auditing kilobytes", func() (int64, int64) { return a.Done.Load() / 1000, a.Size / 1000 })
		report, err := a.Run(cmd.Context())
		if err == nil && report.Passed {
			a.Done.Store(a.Size) // The files' headers are not counted on the way.
		}
		end()
		if err != nil {
			return err
		}
		if err := tell(cmd.OutOrStdout(), asJSON, report, report.String()); err != nil || report.Passed {
			return err
		}
		return exitError{error: errors.New("the history is not sound"), code: exitNo}
	}
	return cmd
}
