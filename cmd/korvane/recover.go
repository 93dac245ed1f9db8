package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/storage/daily"
	"korvane.example/korvane/internal/storage/vfs"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/internal/tools/recovery"
	"korvane.example/korvane/protocol"
)

// decreeLife is how long a council that was thought lost has to go on settling until a decree against it has lapsed.
const decreeLife = time.Hour

func recoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Bring back a ledger or the council that is lost beyond its fault budget",
		Long: `A recovery gives all the seats of one group to new keys, which go on from one surviving disk
or from an export. It takes five operators, and a ledger's takes its issuer too. The network keeps
its genesis, and what members have signed stays good. Follow docs/operators/RECOVERY.md.

A ledger:     'korvane motion propose shut-out', plan, sign as the issuer, 'korvane motion propose recover', restore.
The council:  dismiss, sign, order; and then plan, sign, order, restore.`,
		Example: "  korvane recover plan --history history plan.json new/public.json",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(dismissCommand(), planCommand(), showPlanCommand(), signPlanCommand(), orderCommand(), restoreCommand())
	return cmd
}

// A rescuer runs a step of a recovery. Its first argument is the file of the plan.
type rescuer struct {
	caller
	path string
	plan *recovery.Plan
	// resultsDir and resultsKey are empty unless the audit is to go on from an earlier one.
	resultsDir, resultsKey string
}

func (r *rescuer) resultsFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&r.resultsDir, "results", "", "`folder` of your own audits' results, so that only the history since their last closing state is run again")
	cmd.Flags().StringVar(&r.resultsKey, "results-key", "", "the key `file` that has signed those results")
	cmd.MarkFlagsRequiredTogether("results", "results-key")
}

func (r *rescuer) results() (recovery.Results, error) {
	if r.resultsDir == "" {
		return recovery.Results{}, nil
	}
	key, err := config.ReadKey(r.resultsKey)
	return recovery.Results{Dir: r.resultsDir, Key: key}, err
}

// bind has the command run act. With begins, the plan's file must be new, and otherwise it is read first.
func (r *rescuer) bind(cmd *cobra.Command, begins bool, act func(ctx context.Context, args []string) error) *cobra.Command {
	genesisFlag(cmd, &r.genesis)
	cmd.Flags().DurationVar(&r.timeout, "timeout", time.Minute, "how long to keep trying the nodes")
	cmd.Flags().BoolVar(&r.json, "json", false, "print JSON")
	r.cmd = cmd
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		r.path = args[0]
		r.network, err = readGenesis(r.genesis)
		if err == nil {
			err = r.open(begins)
		}
		if err != nil {
			return err
		}
		r.connections = client.New(r.network, client.FailFast())
		defer r.connections.Close()
		return withExitCode(act(cmd.Context(), args[1:]))
	}
	return cmd
}

func (r *rescuer) open(begins bool) error {
	if begins && isThere(r.path) {
		return fmt.Errorf("%s is there already, and may have signatures: name another file", r.path)
	} else if begins {
		return nil
	}
	plan, genesis, err := recovery.Load(r.path)
	if err == nil && genesis != r.network.ID {
		err = fmt.Errorf("%s is for the genesis %x", r.path, genesis)
	}
	r.plan = plan
	return err
}

// survey learns the latest roster from the groups that are left, and returns the signed heads that they keep of the lost one.
func (r *rescuer) survey(ctx context.Context, lost protocol.Group) ([]protocol.Mark, error) {
	if lost.IsLedger() {
		if err := r.refresh(ctx); err != nil {
			return nil, err
		}
	}
	ctx, cancel := r.limit(ctx)
	defer cancel()
	return r.connections.KeptHeads(ctx, lost)
}

// check makes sure that a recovery owns up to every signed head that it goes behind, and that it follows from the history if one is given.
func (r *rescuer) check(ctx context.Context, history string) error {
	change := r.plan.Recovery()
	if change == nil {
		return nil
	}
	marks, err := r.survey(ctx, change.Group)
	if err = cmp.Or(err, change.OwnsUpTo(marks)); err != nil || history == "" {
		return err
	}
	results, err := r.results()
	if err != nil {
		return err
	}
	if err := r.plan.Check(ctx, r.network, history, marks, r.confirm, results); err != nil {
		return err
	}
	return r.plan.Rehearse(ctx, r.network, history, warnings(r.cmd))
}

// rehearse makes sure that the council could be recovered from a history, before it is dismissed. If the folder
// lacks a ledger's part, and that issuer's key lies beside a test network's genesis, it exports the part for the occasion.
func (r *rescuer) rehearse(ctx context.Context, history string) error {
	marks, err := r.survey(ctx, protocol.Council)
	if err != nil {
		return err
	}
	taken, err := r.instructionsTaken(ctx)
	if err != nil {
		return err
	}
	results, err := r.results()
	if err != nil {
		return err
	}
	folder, err := daily.List(history)
	if err != nil {
		return err
	}
	lacking := slices.DeleteFunc(audit.AllParts(r.genesis), func(part audit.Part) bool {
		return !part.Group.IsLedger() || len(folder.Log(auditlog.Ledger(part.Group)).Parts) > 0
	})
	if slices.ContainsFunc(lacking, func(part audit.Part) bool { return !isThere(part.KeyFile) }) {
		return fmt.Errorf("%s needs new exports of both ledgers, so that the recovery can be tried before the council is dismissed", history)
	}
	if len(lacking) > 0 {
		dir, err := os.MkdirTemp("", "korvane-trial-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(dir)
		trial := filepath.Join(dir, "history")
		if err := vfs.Shadow(history, trial); err != nil {
			return err
		}
		if _, err := audit.ExportNew(ctx, r.connections, client.Addition{To: trial}, lacking, r.timeout, r.cmd.ErrOrStderr()); err != nil {
			return err
		}
		history = trial
	}
	tried, err := recovery.RehearseDismissal(ctx, r.network, history, marks, r.confirm, taken, warnings(r.cmd), results)
	if err != nil {
		return fmt.Errorf("the council could not be recovered from this history, so its dismissal is not signed: %w", err)
	}
	if tried.HasGap() {
		fmt.Fprintln(r.cmd.ErrOrStderr(), "The plan will say:", tried.Summary())
	}
	return nil
}

func (r *rescuer) confirm(ctx context.Context, end protocol.Claim) error {
	ctx, cancel := r.limit(ctx)
	defer cancel()
	return r.connections.CheckAuditLog(ctx, end, nil)
}

func (r *rescuer) instructionsTaken(ctx context.Context) (taken map[protocol.Group]uint64, err error) {
	ctx, cancel := r.limit(ctx)
	defer cancel()
	taken = map[protocol.Group]uint64{}
	for _, g := range protocol.Ledgers {
		taken[g], err = r.connections.InstructionsTaken(ctx, g)
		if err != nil {
			return nil, err
		}
	}
	return taken, nil
}

func isThere(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// tell describes the plan, once it is saved if it has changed.
func (r *rescuer) tell(changed bool) error {
	sentences, err := r.plan.Describe(r.network)
	if err == nil && changed {
		err = r.plan.Save(r.path, r.network)
	}
	if err != nil {
		return err
	}
	return tell(r.cmd.OutOrStdout(), r.json, map[string][]string{"plan": sentences}, r.path+":\n  * "+strings.Join(sentences, "\n  * ")+"\n")
}

func dismissCommand() *cobra.Command {
	var r rescuer
	return r.bind(&cobra.Command{
		Use:   "dismiss FILE",
		Short: "Draft the decree by which both ledgers stop obeying a council that is lost",
		Long: `Dismiss writes a decree for five operators to sign. Once a ledger has ordered it, only
a recovered council can instruct that ledger. That cannot be undone.`,
		Example: "  korvane recover dismiss dismissal.json",
		Args:    cobra.ExactArgs(1),
	}, true, func(ctx context.Context, _ []string) error {
		if _, err := r.survey(ctx, protocol.Council); err != nil {
			return err
		}
		r.plan = &recovery.Plan{Decree: protocol.Decree{Epoch: r.network.Epoch(), Lapses: time.Now().Add(decreeLife).UnixMilli()}}
		return r.tell(true)
	})
}

func planCommand() *cobra.Command {
	var r rescuer
	var history string
	cmd := &cobra.Command{
		Use:   "plan --history DIR FILE DESCRIPTION...",
		Short: "Audit what has survived, and work out how the lost group goes on",
		Long: `Plan takes the descriptions of a new node for each seat of the lost group, and an export with
all three parts. The lost group's part is from export --disk, or from an earlier export. The others
must be new. Plan audits them together, holds them against the signed heads that the other groups
keep, and replays what those groups hold. It needs no key, and changes nothing but FILE.
For a ledger it also writes FILE.receipts. With that, the issuer needs only its own part to sign.
With --results, the audit and the new nodes begin at the last closing state that your audits have checked.`,
		Example: "  korvane recover plan --history history plan.json new/public.json",
		Args:    cobra.MinimumNArgs(2),
	}
	cmd.Flags().StringVar(&history, "history", "", "`folder` of the export")
	r.resultsFlags(cmd)
	cobra.CheckErr(cmd.MarkFlagRequired("history"))
	return r.bind(cmd, true, func(ctx context.Context, args []string) error {
		q := recovery.Request{History: history, Confirm: r.confirm, Lapses: time.Now().Add(decreeLife)}
		parties, err := readDescriptions(args)
		for _, d := range parties {
			q.Seats = append(q.Seats, d.Seats()...)
		}
		lost, notAGroup := recovery.GroupOf(q.Seats)
		if err := cmp.Or(err, notAGroup); err != nil {
			return err
		}
		q.Signed, err = r.survey(ctx, lost)
		if err != nil {
			return err
		}
		q.Network = r.network
		q.Results, err = r.results()
		if err != nil {
			return err
		}
		r.plan, err = recovery.Draft(ctx, q)
		if err != nil {
			return err
		}
		return r.tell(true)
	})
}

func showPlanCommand() *cobra.Command {
	var r rescuer
	return r.bind(&cobra.Command{
		Use:     "show FILE",
		Short:   "Say in plain words what a plan or a dismissal does",
		Long:    `Show describes the very bytes that you would sign. Only sign holds them against the history.`,
		Example: "  korvane recover show plan.json",
		Args:    cobra.ExactArgs(1),
	}, false, func(ctx context.Context, _ []string) error {
		if err := r.check(ctx, ""); err != nil {
			return err
		}
		return r.tell(false)
	})
}

func signPlanCommand() *cobra.Command {
	var r rescuer
	var authority, history string
	var forGood bool
	cmd := &cobra.Command{
		Use:   "sign --key FILE [--authority NUMBER] [--history DIR] FILE",
		Short: "Add your signature to a plan or a dismissal",
		Long: `A ledger's issuer signs its plan, with any gap and the deposits that it lists. The operators then
approve that as a motion. Five operators sign the council's dismissal, and later its plan, and pass
the file on. Read it first with korvane recover show: a signature cannot be taken back.
Sign works a plan out again from --history, and so does not trust whoever planned it. It then
tries the restore, in the temporary folder. For a dismissal it tries both the plan and the restore.
It takes no closing state that it has not checked. Without --results, it checks from the genesis.`,
		Example: `  korvane recover sign --key issuer.key --history history plan.json
  korvane recover sign --key operator.key --authority 3 --history history dismissal.json`,
		Args: cobra.ExactArgs(1),
	}
	cmd.Flags().StringVar(&r.key, "key", "", "the issuer's or the operator's private key `file`")
	cmd.Flags().StringVar(&authority, "authority", "", "the `number` of the authority whose operator you are")
	cmd.Flags().StringVar(&history, "history", "", "`folder` of the export from which the group is to be recovered")
	cmd.Flags().BoolVar(&forGood, "without-recovery", false, "sign a dismissal untried, to shut out a council that a new genesis will replace")
	r.resultsFlags(cmd)
	cmd.MarkFlagsMutuallyExclusive("history", "without-recovery")
	cobra.CheckErr(cmd.MarkFlagRequired("key"))
	return r.bind(cmd, false, func(ctx context.Context, _ []string) error {
		seat, noOperator := parseAuthority(authority)
		switch {
		case r.plan.OfLedger() && authority != "":
			return usageErrorf("operators approve a ledger's recovery with korvane motion, once its issuer has signed")
		case !r.plan.OfLedger() && noOperator != nil:
			return usageErrorf("--authority: %w", noOperator)
		case history == "" && (r.plan.Recovery() != nil || !forGood):
			return usageErrorf("give --history, so that the recovery can be tried before you sign")
		}
		key, err := config.ReadKey(r.key)
		switch {
		case err != nil:
		case r.plan.Recovery() != nil:
			err = r.check(ctx, history)
		case !forGood:
			err = r.rehearse(ctx, history)
		}
		switch {
		case err != nil:
		case r.plan.OfLedger():
			err = r.plan.Consent(r.network, key)
		default:
			err = r.plan.Approve(r.network, seat, key)
		}
		if err != nil {
			return err
		}
		return r.tell(true)
	})
}

func orderCommand() *cobra.Command {
	var r rescuer
	return r.bind(&cobra.Command{
		Use:     "order FILE",
		Short:   "Have both ledgers order the council's dismissal, or its recovery",
		Long:    `Order needs no key, since the file has five operators' signatures. It is safe to repeat.`,
		Example: "  korvane recover order dismissal.json",
		Args:    cobra.ExactArgs(1),
	}, false, func(ctx context.Context, _ []string) error {
		if r.plan.OfLedger() {
			return usageErrorf("a ledger is recovered by 'korvane motion propose recover %s'", r.path)
		}
		ctx, cancel := r.limit(ctx)
		defer cancel()
		if err := r.connections.Decree(ctx, r.plan.Decree); err != nil {
			return err
		}
		return tell(r.cmd.OutOrStdout(), r.json, map[string]bool{"ordered": true}, "Both ledgers have ordered "+r.path+".\n")
	})
}

func restoreCommand() *cobra.Command {
	var r rescuer
	var history string
	var configs []string
	var withArchive bool
	cmd := &cobra.Command{
		Use:   "restore --history DIR --config FILE... FILE",
		Short: "Fill a new node's empty data folder from the history that was approved",
		Long: `Restore waits until the recovery has given the node its seat. It then runs the lost group's part
of the export again, and checks it against the hash that was approved. Start the node afterwards.
Restore at least a quorum of the group. The others can start empty, and fetch what they lack.
If the plan begins at closing states, restore one more node with --archive. That takes longer, and
gives it the days before those, which the others then fetch from it.`,
		Example: "  korvane recover restore --history history --config new/reserve-0/node.toml plan.json",
		Args:    cobra.ExactArgs(1),
	}
	cmd.Flags().StringVar(&history, "history", "", "`folder` with the lost group's part of the export")
	cmd.Flags().StringArrayVar(&configs, "config", nil, "the new node's node.toml `file`; give it again for each of its workers")
	cmd.Flags().BoolVar(&withArchive, "archive", false, "also fill the archive folder with the days before the plan's closing states")
	cmd.Flags().DurationVar(&r.timeout, "timeout", time.Minute, "how long to wait for the seat")
	cmd.Flags().BoolVar(&r.json, "json", false, "print JSON")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("history"), cmd.MarkFlagRequired("config")))
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		node, err := recovery.LoadProcesses(configs, config.Load)
		if err != nil {
			return err
		}
		r.path = args[0]
		r.network = node[0].Network
		if err := r.open(false); err != nil {
			return err
		}
		waiting, cancel := r.limit(cmd.Context())
		defer cancel()
		if err := replica.AwaitSeat(waiting, node[0], warnings(cmd)); err != nil {
			return exitError{code: exitNoAnswer, error: fmt.Errorf("no handover has given %s to these keys: %w. "+
				"If a ledger's recovery was enacted, the lost nodes answered the council after its export, so plan again with new keys", node[0].ID, err)}
		}
		restore := recovery.Restore
		if withArchive {
			restore = recovery.RestoreWithArchive
		}
		if err := restore(cmd.Context(), node, history, r.plan, warnings(cmd)); err != nil {
			return err
		}
		return tell(cmd.OutOrStdout(), r.json, map[string]bool{"restored": true}, fmt.Sprintf("Restored %s. Start it, with any workers.\n", node[0].ID))
	}
	return cmd
}

// parseRecovery reads the change of a motion from a ledger's plan.
func parseRecovery(args []string) (protocol.Change, error) {
	plan, _, err := recovery.Load(args[0])
	if err != nil {
		return nil, err
	}
	if !plan.OfLedger() {
		return nil, fmt.Errorf("%s is not the plan of a ledger's recovery: see korvane recover order", args[0])
	}
	return *plan.Recovery(), nil
}
