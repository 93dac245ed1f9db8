package main

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/progress"
	"korvane.example/korvane/internal/base/textfile"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/internal/tools/deploy"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

func exportCommand() *cobra.Command {
	var genesis, dir, as, key, shards string
	var disks []string
	var timeout time.Duration
	var asJSON, daily, fromClosing bool
	cmd := &cobra.Command{
		Use:   "export --history DIR [--daily] [--as OPERATOR --key FILE | --disk FILE...]",
		Short: "Save a network's history, for an audit",
		Long: `Export saves all that the council or a ledger has done since the genesis, up to a
point for which a quorum of its nodes has signed. It holds everybody's business, so
only an authority's operator gets the council's part, and only a ledger's issuer that
ledger's. An audit needs all three parts in one folder. Export the council's first.

With --daily it adds to the folder only what is new, with each day's closing state, for which a
quorum signs. Audits and recoveries can begin at those. Run it at least daily: the nodes keep
four. It exits with 3 unless the network's history extends all that the folder has.

Without --as it exports all three, with the keys that lie beside a test network's genesis.
Without --daily, only such a whole export replaces an earlier one, and only if it extends that one. If not, the
network has lost history: it exits with 3, and leaves the folder alone. A part is never written
over another, so give each day's parts a new folder, and compare them with audit --extends.

A large history can be divided among hosts. One exports with --shards none, which gives all
but the shards' audit logs. After that, each of the others exports only some shards.

With --disk it reads a group's part from stopped nodes, and needs no key and no network.
Name every disk that is left: what one lacks is taken from another. It says how far they go,
and how much of that a quorum has signed. It changes nothing on them.`,
		Example: `  korvane export --history history
  korvane export --history history --daily
  korvane export --history history --genesis genesis.json --as authority/3 --key operator.key
  korvane export --history history --genesis genesis.json --as reserve --key issuer.key
  korvane export --history history --shards 0-3
  korvane export --history history --disk /etc/korvane/reserve-0/node.toml`,
		Args: cobra.NoArgs,
	}
	genesisFlag(cmd, &genesis)
	cmd.Flags().StringVar(&dir, "history", "", "`folder` to write")
	cmd.Flags().StringVar(&as, "as", "", "authority/0-6, titlenet or reserve")
	cmd.Flags().StringVar(&key, "key", "", "`file` with the operator's key, or the issuer's")
	cmd.Flags().StringVar(&shards, "shards", "all", "export only these `shards`, such as 0-3,8; or with none, everything else")
	cmd.Flags().DurationVar(&timeout, "timeout", time.Minute, "how long to wait without progress")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the list of files as JSON")
	cmd.Flags().StringArrayVar(&disks, "disk", nil, "the node.toml `file` of a stopped node; give it again for each worker, and each other node of the group")
	cmd.Flags().BoolVar(&daily, "daily", false, "add only what the folder lacks, with the signed closing states")
	cmd.Flags().BoolVar(&fromClosing, "from-closing-state", false, "with --daily, begin a new folder at the latest closing state, and not at the genesis")
	metricsFlag(cmd, audit.NoteExport)
	cmd.MarkFlagsRequiredTogether("as", "key")
	cobra.CheckErr(cmd.MarkFlagRequired("history"))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if fromClosing && !daily {
			return usageErrorf("--from-closing-state needs --daily")
		}
		if len(disks) > 0 {
			return exportDisk(cmd, disks, dir, asJSON)
		}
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
		if shards != "all" {
			parts, err = onlyShards(parts, shards, network)
			if err != nil {
				return exitError{error: fmt.Errorf("--shards: %w", err), code: exitUsage}
			}
		}
		c := client.New(network, client.FailFast())
		defer c.Close()
		names := audit.Files(network, parts)
		if daily {
			names, err = audit.ExportNew(cmd.Context(), c, client.Addition{To: dir, FromClosingState: fromClosing}, parts, timeout, cmd.ErrOrStderr())
		} else {
			err = audit.Export(cmd.Context(), c, dir, parts, timeout, cmd.ErrOrStderr())
		}
		if _, lost := errors.AsType[*audit.NotExtendedError](err); lost || errors.Is(err, client.ErrHistoryLost) {
			return exitError{error: err, code: exitNo}
		} else if err != nil {
			return withExitCode(err)
		}
		files, text := []string{}, ""
		if len(names) == 0 {
			text = dir + " is up to date.\n"
		}
		for _, name := range names {
			path := filepath.Join(dir, name)
			files = append(files, path)
			text = text + "Wrote " + path + "\n"
		}
		return tell(cmd.OutOrStdout(), asJSON, map[string][]string{"files": files}, text)
	}
	return cmd
}

// metricsFlag lets a daily command say when it last succeeded, for an alert.
func metricsFlag(cmd *cobra.Command, note func(path string) error) {
	path := cmd.Flags().String("metrics", "", "`file` in which to write the time of a success, for node_exporter's textfile collector")
	cmd.PostRunE = func(*cobra.Command, []string) error {
		if *path == "" {
			return nil
		}
		return note(*path)
	}
}

// onlyShards limits the parts of an export to what the flag --shards names.
func onlyShards(parts []audit.Part, text string, network *protocol.Network) ([]audit.Part, error) {
	shards, err := config.ParseShards(text, network.Shards)
	if err != nil {
		return nil, err
	}
	if len(shards) > 0 {
		parts = slices.DeleteFunc(parts, func(part audit.Part) bool { return part.Group.IsLedger() })
	}
	if len(parts) == 0 {
		return nil, errors.New("a ledger has none")
	}
	for i := range parts {
		parts[i].Shards = append([]int{}, shards...)
	}
	return parts, nil
}

func auditCommand() *cobra.Command {
	var genesis, dir, shards, reports, earlier, balances string
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "audit --history DIR",
		Short: "Check an exported history offline",
		Long: `Audit needs no key and no network. It verifies every signature in what korvane export
wrote, nets every cycle again, and follows each certificate to both ledgers' receipts,
balances and supply, through every amendment and change of roster. It names the first
thing that is wrong. A changed byte or a missing part is wrong too. Only if an export's
signers have been replaced does it ask the running nodes whether they have that history.

With --results it goes on from where the last audit with that folder came to a closing state,
and leaves its own result there, signed with --key. That checks as much as an audit from the
genesis, which holds every closing state against the history. With --from-closing-state it
takes the latest on its groups' word, and keeps no books of its own. It says where it began.

An older export is sound as far as it goes, so look at the cycle in which it ends. So is
that of a network which was restored from backups and went on. To find that, name an earlier
export, or any parts of one, with --extends: this history must begin with the whole of it.

Nearly all the work is in the shards, and can be divided among hosts. Each host audits
some with --shards, and writes their reports in the folder --reports. Gather those on
one host, and audit the rest there with --reports alone. Reports are believed, so every
step needs the same --key, which signs them: any key file that only you hold.

With --balances it prints, as CSV, what each member held just after that cycle settled, as
its statement closes, and puts its report on standard error. With --balances end it prints what
each holds where the ledgers' histories end. Only that list is fit for a new genesis. With
--salvaged it first asks any running authorities whether a ledger had come further. The report
names any cycle's lock that has no certificate in these histories, and so is in doubt.

It exits with 3 if something is wrong with the history, or if that ends before the cycle.`,
		Example: `  korvane audit --history history
  korvane audit --history history --genesis genesis.json --json | jq .finding
  korvane audit --history history --results results --key auditor/member.key
  korvane audit --history tuesday --extends monday
  korvane audit --history history --balances 4711 > balances.csv
  korvane audit --history history --shards 0-3 --reports reports --key auditor/member.key
  korvane audit --history history --reports reports --key auditor/member.key`,
		Args: cobra.NoArgs,
	}
	genesisFlag(cmd, &genesis)
	cmd.Flags().StringVar(&dir, "history", "", "`folder` that korvane export wrote")
	cmd.Flags().StringVar(&shards, "shards", "", "audit only these `shards`, such as 0-3,8, and write their reports")
	cmd.Flags().StringVar(&reports, "reports", "", "`folder` of shards' reports, which is written with --shards and otherwise read")
	cmd.Flags().String("key", "", "your own key `file`, which signs results and shards' reports")
	cmd.Flags().String("results", "", "your own `folder` of earlier audits' results, to go on from and to add to")
	cmd.Flags().String("ledger", "", "audit only this `ledger`, titlenet or reserve, as its issuer can")
	cmd.Flags().Bool("from-closing-state", false, "begin at the latest closing state, unless there is a result to go on from")
	cmd.Flags().StringVar(&earlier, "extends", "", "`folder` of an earlier export, which this one must extend")
	cmd.Flags().StringVar(&balances, "balances", "", "print the balances at the end of this `cycle`, or with \"end\" the last ones, if the history is sound")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the report as JSON")
	cmd.Flags().Bool("salvaged", false, "take parts that export --disk wrote, though no quorum has signed their ends")
	metricsFlag(cmd, audit.NoteAudit)
	cmd.MarkFlagsMutuallyExclusive("balances", "shards")
	cmd.MarkFlagsMutuallyExclusive("salvaged", "shards")
	cmd.MarkFlagsMutuallyExclusive("results", "reports")
	cmd.MarkFlagsMutuallyExclusive("ledger", "reports")
	cmd.MarkFlagsMutuallyExclusive("ledger", "shards")
	cmd.MarkFlagsMutuallyExclusive("ledger", "balances")
	cmd.MarkFlagsMutuallyExclusive("ledger", "extends")
	cmd.MarkFlagsMutuallyExclusive("ledger", "salvaged")
	cmd.MarkFlagsMutuallyExclusive("from-closing-state", "reports")
	cobra.CheckErr(cmd.MarkFlagRequired("history"))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		network, err := readGenesis(genesis)
		if err != nil {
			return err
		}
		if cmd.Flags().Changed("extends") && earlier == "" {
			return exitError{error: errors.New("--extends names no folder"), code: exitUsage}
		}
		if signs := reports != "" || cmd.Flag("results").Value.String() != ""; signs != cmd.Flags().Changed("key") {
			return usageErrorf("--results and --reports each need --key, and nothing else does")
		}
		if cmd.Flags().Changed("ledger") {
			return auditLedger(cmd, network, dir, asJSON)
		}
		if shards != "" {
			report, passed, err := auditShards(cmd, network, dir, reports, earlier, shards)
			if err != nil {
				return err
			}
			return tellVerdict(cmd.OutOrStdout(), asJSON, report, passed)
		}
		report, passed, err := auditAll(cmd, network, dir, reports, earlier, balances)
		if err != nil {
			return err
		}
		if balances == "" {
			return tellVerdict(cmd.OutOrStdout(), asJSON, report, passed)
		}
		return tellBalances(cmd, asJSON, report)
	}
	return cmd
}

func tellVerdict(out io.Writer, asJSON bool, report fmt.Stringer, passed bool) error {
	if err := tell(out, asJSON, report, report.String()); err != nil || passed {
		return err
	}
	return exitError{error: errors.New("the history is not sound"), code: exitNo}
}

// tellBalances prints the balances of a sound history. In JSON they are part of the report.
func tellBalances(cmd *cobra.Command, asJSON bool, report *audit.Report) error {
	out := cmd.ErrOrStderr()
	if asJSON {
		out = cmd.OutOrStdout()
	}
	switch err := tellVerdict(out, asJSON, report, report.Passed); {
	case err != nil:
		return err
	case report.Figures.NoBalances != "":
		return exitError{error: errors.New(report.Figures.NoBalances), code: exitNo}
	case asJSON:
		return nil
	case report.Figures.MovedSince:
		fmt.Fprintln(out, "Balances have moved since that cycle. For what members hold now, give --balances end.")
	}
	tellLocksInDoubt(out, report.Figures.LocksInDoubt)
	rows := [][]string{{"member", "asset", "balance", "pledged"}}
	for _, b := range report.Figures.Balances {
		rows = append(rows, []string{textfile.Inert(b.Member), textfile.Inert(b.Asset), fmt.Sprint(b.Amount), fmt.Sprint(b.Pledged)})
	}
	return csv.NewWriter(cmd.OutOrStdout()).WriteAll(rows)
}

func tellLocksInDoubt(out io.Writer, locks []audit.LockInDoubt) {
	for _, l := range locks {
		fmt.Fprintf(out, "IN DOUBT: %s holds a lock for cycle %d, of the proposal %s, whose commit would change %d balances.\n", l.Ledger, l.Cycle, l.Digest, len(l.IfCommitted))
	}
	if len(locks) > 0 {
		fmt.Fprintln(out, "These histories have no certificate for that, so the list is as if it were aborted. A lost council may have committed it: "+
			"ask the members for a proof before you mint these balances. With --json, locks_in_doubt has what a commit would move.")
	}
}

func auditAll(cmd *cobra.Command, network *protocol.Network, dir, reports, earlier, balances string) (_ *audit.Report, passed bool, _ error) {
	a, err := audit.New(network, dir)
	if err == nil {
		err = chooseStart(cmd, a, reports)
	}
	if err == nil && earlier != "" {
		err = a.Extends(earlier)
	}
	if err != nil {
		return nil, false, err
	}
	if salvaged, _ := cmd.Flags().GetBool("salvaged"); salvaged {
		a.AllowSalvaged()
		a.KeptHeads = headsOnline(cmd, network)
	}
	switch cycle, notANumber := strconv.ParseUint(balances, 10, 64); {
	case balances == "end":
		a.ListLastBalances()
	case notANumber == nil:
		a.ListBalances(cycle)
	case cmd.Flags().Changed("balances"):
		return nil, false, usageErrorf(`--balances takes a cycle's number or "end", and not %q`, balances)
	}
	a.Confirm = confirmOnline(network)
	end := showAudit(cmd, a)
	report, err := a.Run(cmd.Context())
	passed = err == nil && report.Passed
	end(passed)
	return report, passed, err
}

func auditLedger(cmd *cobra.Command, network *protocol.Network, dir string, asJSON bool) error {
	issuer, err := deploy.ParseOperator(cmd.Flag("ledger").Value.String())
	if err != nil || !issuer.Group.IsLedger() {
		return usageErrorf("--ledger takes titlenet or reserve")
	}
	a, err := audit.NewOfLedger(network, dir, issuer.Group)
	if err == nil {
		err = chooseStart(cmd, a, "")
	}
	if err != nil {
		return err
	}
	a.Confirm = confirmOnline(network)
	end := showAudit(cmd, a)
	report, err := a.RunLedger(cmd.Context())
	end(err == nil && report.Passed)
	if err != nil {
		return err
	}
	return tellVerdict(cmd.OutOrStdout(), asJSON, report, report.Passed)
}

func chooseStart(cmd *cobra.Command, a *audit.Audit, reports string) error {
	err := useOwnWork(cmd, a, reports)
	if fromClosing, _ := cmd.Flags().GetBool("from-closing-state"); err == nil && fromClosing {
		return a.FromClosingState()
	}
	return err
}

// useOwnWork gives an audit the auditor's earlier results, or its shards' reports.
func useOwnWork(cmd *cobra.Command, a *audit.Audit, reports string) error {
	if !cmd.Flags().Changed("key") {
		return nil
	}
	key, err := auditorsKey(cmd)
	switch {
	case err != nil:
		return err
	case reports != "":
		return a.UseReports(reports, key)
	}
	return a.UseResults(cmd.Flag("results").Value.String(), key)
}

func auditShards(cmd *cobra.Command, network *protocol.Network, dir, reports, earlier, list string) (_ *audit.ShardsReport, passed bool, _ error) {
	shards, err := config.ParseShards(list, network.Shards)
	if err == nil && (len(shards) == 0 || reports == "") {
		err = errors.New("name at least one, and a folder for their --reports")
	}
	if err != nil {
		return nil, false, exitError{error: fmt.Errorf("--shards: %w", err), code: exitUsage}
	}
	key, err := auditorsKey(cmd)
	if err != nil {
		return nil, false, err
	}
	a, err := audit.NewOfShards(network, dir, shards)
	if err == nil && earlier != "" {
		err = a.Extends(earlier)
	}
	if err != nil {
		return nil, false, err
	}
	a.Confirm = confirmOnline(network)
	end := showAudit(cmd, a)
	report, err := a.RunShards(cmd.Context(), reports, key)
	passed = err == nil && report.Passed
	end(passed)
	return report, passed, err
}

// confirmOnline lets an audit ask the running network about heads whose signers have been replaced.
func confirmOnline(network *protocol.Network) func(context.Context, protocol.Claim, *uint32) error {
	return func(ctx context.Context, end protocol.Claim, shard *uint32) error {
		ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
		defer cancel()
		connections := client.New(network, client.FailFast())
		defer connections.Close()
		return connections.CheckAuditLog(ctx, end, shard)
	}
}

func auditorsKey(cmd *cobra.Command) (edsig.Signer, error) {
	return config.ReadKey(cmd.Flag("key").Value.String())
}

// showAudit shows an audit's progress until end is called.
func showAudit(cmd *cobra.Command, a *audit.Audit) (end func(passed bool)) {
	stop := progress.Show(cmd.ErrOrStderr(), "Auditing kilobytes", func() (int64, int64) { return a.Done.Load() / 1000, a.Size / 1000 })
	return func(passed bool) {
		if passed {
			a.Done.Store(a.Size) // The files' headers are not counted on the way.
		}
		stop()
	}
}

func headsOnline(cmd *cobra.Command, network *protocol.Network) func(context.Context, protocol.Group) []protocol.Mark {
	return func(ctx context.Context, ledger protocol.Group) []protocol.Mark {
		connections := client.New(network)
		defer connections.Close()
		marks, answered := connections.HeadsInReach(ctx, ledger)
		if answered < protocol.Council.Quorum() {
			cmd.PrintErrf("%s: only %d authorities say how far %s had come. Any other's disk may show that it had come further.\n", cmd.CommandPath(), answered, ledger)
		}
		return marks
	}
}
