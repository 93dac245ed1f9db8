package main

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
)

// governanceCommands lists the commands by which the network is changed.
func governanceCommands() []*cobra.Command {
	motion := &cobra.Command{
		Use:   "motion",
		Short: "Propose, read and approve changes to the network",
		Long: `A motion changes the members, the securities, the rules or the nodes. One authority's
operator proposes it, the others read it and approve it with their own keys, and it takes
effect at the first cut after five have. With fewer it does nothing, and lapses.
Only a repair of the schedule takes effect with the fifth approval, and waits for no cut.`,
		Example: `  korvane motion propose --authority 0 suspend M0003
  korvane motion list --authority 1
  korvane motion approve --authority 1 MOTION`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	motion.AddCommand(proposeCommand(), listMotionsCommand(), showMotionCommand(), approveCommand())
	return []*cobra.Command{motion, amendmentsCommand(), rosterCommand()}
}

// A voter is the operator for whom a command acts.
type voter struct {
	caller
	authority string
	wait      bool
	// votes is set for a command that casts a ballot.
	votes bool

	seat     int
	operator *client.Operator
}

// bind gives the command an operator's flags, and has it run act under the latest configuration version.
func (v *voter) bind(cmd *cobra.Command, act func(ctx context.Context, args []string) error) *cobra.Command {
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&v.authority, "authority", "", "the `number` of the authority whose operator you are, from 0 to 6")
	flags.StringVar(&v.key, "key", "", "the operator's private key `file` (default operators/authority-N.key beside the genesis)")
	cobra.CheckErr(cmd.MarkFlagRequired("authority"))
	return v.bindReader(cmd, func(ctx context.Context, args []string) (err error) {
		v.seat, err = parseAuthority(v.authority)
		if err != nil {
			return exitError{error: err, code: exitUsage}
		}
		if v.key == "" {
			v.key = filepath.Join(filepath.Dir(v.genesis), "operators", fmt.Sprintf("authority-%d.key", v.seat))
		}
		key, err := config.ReadKey(v.key)
		if err != nil {
			return fmt.Errorf("the operator's key: %w", err)
		}
		if key.Public() != v.connections.Network().Operators[v.seat] {
			return fmt.Errorf("%s is not the key of the operator of %s: check --key and --authority", v.key, protocol.Council.Node(v.seat))
		}
		v.operator = v.connections.AsOperator(v.seat, key)
		return act(ctx, args)
	})
}

// bindReader is bind for a command that needs no key.
func (v *voter) bindReader(cmd *cobra.Command, act func(ctx context.Context, args []string) error) *cobra.Command {
	flags := cmd.Flags()
	genesisFlag(cmd, &v.genesis)
	flags.DurationVar(&v.timeout, "timeout", 15*time.Second, "how long to keep trying")
	flags.BoolVar(&v.json, "json", false, "print JSON, one object to a line")
	v.cmd = cmd
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		network, err := readGenesis(v.genesis)
		if err != nil {
			return err
		}
		v.connections = client.New(network, withCounterfoils(cmd, v.genesis, client.FailFast())...)
		defer v.connections.Close()
		ctx, cancel := v.limit(cmd.Context())
		defer cancel()
		if err = v.connections.Refresh(ctx); err == nil {
			err = act(ctx, args)
		} else if v.votes {
			err = beforeWriting(err)
		}
		return v.conclude(err)
	}
	return cmd
}

func (v *voter) waitFlag(cmd *cobra.Command) {
	cmd.Flags().BoolVar(&v.wait, "wait", false, "wait, however long, for the motion to end; exit with 0 if it is enacted, and with 3 if it has lapsed or is void")
}

func proposeCommand() *cobra.Command {
	v := voter{votes: true}
	var m protocol.Motion
	var life time.Duration
	var behind leftBehind
	cmd := &cobra.Command{
		Use:   "propose CHANGE...",
		Short: "Propose a motion, and be the first to approve it",
		Long: `Propose signs a motion and puts it before the other operators. It makes all its changes,
in order, or none. Each CHANGE is one of:
` + changesHelp() + `

A KEY is the public.json that its owner has made with korvane keygen, or the key in hexadecimal.`,
		Example: `  korvane motion propose --authority 0 --note "board minute 41" suspend M0003
  korvane motion propose --authority 0 --lapse 2h cycle 1m deadline 5s`,
		Args: func(_ *cobra.Command, args []string) (err error) {
			if life <= 0 || life > protocol.MaxMotionLife {
				return fmt.Errorf("--lapse must be above 0 and at most %v", protocol.MaxMotionLife)
			}
			m.Lapses = time.Now().Add(life).UnixMilli()
			m.Changes, err = parseChanges(args)
			if err != nil {
				return err
			}
			if err := m.Check(); err != nil {
				return err
			}
			return behind.parse(m)
		},
	}
	cmd.Flags().StringVar(&m.Note, "note", "", "your reasons, in a line; once the motion is enacted, anybody can read it")
	annotate(cmd, mayBeEmpty, "note")
	cmd.Flags().DurationVar(&life, "lapse", 24*time.Hour, "how long the motion stays open; a repair of the schedule stays open until its cycle is cut")
	cmd.Flags().StringSliceVar(&behind.names, "leave-behind", nil, "with version: the `nodes` to cut off and not wait for, such as authority/6,titlenet/3")
	v.waitFlag(cmd)
	return v.bind(cmd, func(ctx context.Context, _ []string) error {
		if _, ok := m.Repair(); ok {
			repair, ahead, err := v.operator.ScheduleRepair(ctx)
			if err != nil {
				return beforeWriting(err)
			}
			if !ahead {
				return exitError{error: errors.New("by this computer's clock the schedule is not ahead, so there is nothing to repair"), code: exitNo}
			}
			m.Changes[0] = repair
		}
		if change, ok := m.SetsVersion(); ok {
			m.Changes[0] = v.connections.Network().SwitchTo(change.Version, behind.seats...)
		}
		m.Mover = uint8(v.seat)
		m.Repairs = v.connections.Network().Repairs
		if err := v.connections.Network().Allows(m); err != nil {
			return exitError{error: fmt.Errorf("it could not be enacted: %w", err), code: exitNo}
		}
		if err := v.checkInstalled(ctx, m); err != nil {
			return err
		}
		// Proposing again would make a second motion.
		how := fmt.Sprintf("use 'korvane motion approve' with the digest %x", v.connections.Network().MotionDigest(m))
		if err := v.repeatBy(how, how+", since proposing again makes a second motion"); err != nil {
			return err
		}
		return v.approve(ctx, m)
	})
}

func approveCommand() *cobra.Command {
	v := voter{votes: true}
	var digest protocol.Hash
	cmd := &cobra.Command{
		Use:   "approve MOTION",
		Short: "Approve a motion with your key",
		Long: `Approve signs the motion whose digest is MOTION, and no other can have that digest. Read it
first with korvane motion show: an approval cannot be taken back. Approving again is safe.`,
		Example: "  korvane motion approve --authority 3 --wait MOTION",
		Args:    motionArg(&digest),
	}
	v.waitFlag(cmd)
	return v.bind(cmd, func(ctx context.Context, _ []string) error {
		d, err := v.operator.Motion(ctx, digest)
		if err != nil {
			return beforeWriting(v.notKnown(err))
		}
		return v.approve(ctx, d.Motion)
	})
}

func showMotionCommand() *cobra.Command {
	var v voter
	var digest protocol.Hash
	cmd := &cobra.Command{
		Use:   "show MOTION",
		Short: "Say in plain words what a motion does, and who has approved it",
		Long: `Show describes the motion whose digest is MOTION. The words are made here, from the very
bytes that you would sign. Only the note is the mover's own.

With --wait it exits with 0 once the motion is enacted, and with 3 if it never will be. It exits
with 4 if the authorities do not list the motion, since a proposal that got no answer can still open it.`,
		Example: "  korvane motion show --authority 3 MOTION",
		Args:    motionArg(&digest),
	}
	v.waitFlag(cmd)
	return v.bind(cmd, func(ctx context.Context, _ []string) error { return v.show(ctx, digest) })
}

func listMotionsCommand() *cobra.Command {
	var v voter
	var all bool
	cmd := &cobra.Command{
		Use:     "list",
		Short:   "List the open motions",
		Long:    `List describes each open motion as korvane motion show does, oldest first.`,
		Example: "  korvane motion list --authority 3 --all",
		Args:    cobra.NoArgs,
	}
	cmd.Flags().BoolVar(&all, "all", false, "also list those that have lately ended")
	return v.bind(cmd, func(ctx context.Context, _ []string) error {
		motionStatuses, err := v.operator.Motions(ctx)
		motionStatuses = slices.DeleteFunc(motionStatuses, func(d client.MotionStatus) bool { return !all && d.State != client.Open })
		if err == nil && len(motionStatuses) == 0 && !v.json {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), "No motion is open.")
		}
		for _, d := range motionStatuses {
			err = errors.Join(err, v.printMotionStatus(d))
		}
		return err
	})
}

// motionArg takes only a whole digest, for a mover could grind two motions that begin alike.
func motionArg(digest *protocol.Hash) cobra.PositionalArgs {
	return func(_ *cobra.Command, args []string) error {
		if len(args) != 1 || (*protocol.Key)(digest).UnmarshalText([]byte(args[0])) != nil {
			return errors.New("give the motion's digest, all 64 hexadecimal digits of it")
		}
		return nil
	}
}

func (v *voter) approve(ctx context.Context, m protocol.Motion) error {
	digest := v.connections.Network().MotionDigest(m)
	err := v.send(ctx, protocol.Council, func(ctx context.Context) error { return v.operator.Approve(ctx, m) })
	if v.wait && refusedAs(err, protocol.MotionClosed) {
		// Five others may have been quicker, and the wait is for the outcome.
		if err := v.connections.Refresh(ctx); err != nil {
			return fmt.Errorf("motion %x has ended, and may have been enacted: %w", digest, err)
		}
		if v.connections.Network().Enacted(digest) {
			v.cmd.PrintErrf("%s: this approval came too late to be counted.\n", v.cmd.CommandPath())
			return v.show(ctx, digest)
		}
	}
	if err != nil {
		return fmt.Errorf("motion %x: %w", digest, err)
	}
	if err := v.show(ctx, digest); err != nil {
		_, unanswered := errors.AsType[*client.UnansweredError](err)
		_, refused := errors.AsType[*client.RefusedError](err)
		if unanswered || refused {
			// The cause is only text, or it would choose the exit code of a command that changed nothing.
			return exitError{error: fmt.Errorf("your approval of motion %x is counted, but: %v", digest, err), code: exitMaybeSaved}
		}
		return err
	}
	return nil
}

func (v *voter) show(ctx context.Context, digest protocol.Hash) error {
	look := v.operator.Motion
	if v.wait {
		ctx = v.cmd.Context()
		look = v.operator.Await
	}
	d, err := look(ctx, digest)
	if err == nil && v.votes && !v.wait && completesRevocation(d) {
		v.cmd.PrintErrf("%s: waiting for the next cut, to make sure that the ledger hears of it.\n", v.cmd.CommandPath())
		v.wait = true
		return v.show(ctx, digest)
	}
	if err == nil {
		err = v.printMotionStatus(d)
	}
	if err == nil && d.State == client.Enacted {
		err = cmp.Or(v.checkHeeded(ctx, d.Motion), v.notify(d.Motion))
	}
	if err == nil && v.wait && d.State != client.Enacted {
		err = exitError{error: fmt.Errorf("the motion is %s", d.State), code: exitNo}
	}
	return cutShort(v.notKnown(err))
}

// checkHeeded fails if an enacted motion has a recovery that has no effect.
func (v *voter) checkHeeded(ctx context.Context, m protocol.Motion) error {
	err := v.connections.CheckReceipts(ctx, m)
	if errors.Is(err, client.ErrOvertakenPlan) {
		return exitError{error: fmt.Errorf("the recovery has no effect, and its keys are used up: %w", err), code: exitNo}
	}
	return err
}

func refusedAs(err error, reason protocol.Reason) bool {
	refused, ok := errors.AsType[*client.RefusedError](err)
	return ok && refused.Reason == reason
}

// notKnown keeps a motion that the authorities do not list from passing for one that has ended. A proposal that got no answer can still open it.
func (v *voter) notKnown(err error) error {
	switch {
	case !refusedAs(err, protocol.UnknownMotion):
		return err
	case v.wait:
		return exitError{code: exitNoAnswer, error: errors.New("the authorities list no such motion, and have not enacted it: " +
			"its proposal may still be on its way, or it ended long ago, or the digest is wrong")}
	}
	return fmt.Errorf("%w A proposal that got no answer may still be on its way", err)
}

// cutShort keeps the refusal of an operator's auth token from passing for the end of a motion.
func cutShort(err error) error {
	if refusedAs(err, protocol.BadPass) {
		return fmt.Errorf("the motion may still be open, but the authorities answer %s: your key has been replaced, or this computer's clock is wrong", protocol.BadPass)
	}
	return err
}

// A motionView is what is printed of a motion.
type motionView struct {
	Motion        string       `json:"motion"`
	State         client.State `json:"state"`
	ConfigVersion uint32       `json:"edition,omitzero"`
	FromCycle     uint64       `json:"from_cycle,omitzero"`
	Mover         uint8        `json:"mover"`
	Approvers     []int        `json:"approvers"`
	Lapses        time.Time    `json:"lapses,omitzero"`
	Note          string       `json:"note,omitzero"`
	Changes       []string     `json:"changes"`
	// Obstacle says why an open motion would be void if it were enacted now.
	Obstacle string `json:"obstacle,omitzero"`

	repair *protocol.RepairSchedule // if that is its change
	// switches says that it sets the protocol version.
	switches bool
}

func (v *voter) printMotionStatus(d client.MotionStatus) error {
	view := motionView{
		Motion: hex.EncodeToString(d.Digest[:]), State: d.State, Mover: d.Motion.Mover, Approvers: d.Approvers, Note: d.Motion.Note,
	}
	for _, change := range d.Motion.Changes {
		view.Changes = append(view.Changes, change.String())
	}
	_, view.switches = d.Motion.SetsVersion()
	if repair, ok := d.Motion.Repair(); ok {
		view.repair = &repair
	} else {
		view.Lapses = time.UnixMilli(d.Motion.Lapses).UTC()
	}
	net := v.connections.Network()
	switch d.State {
	case client.Enacted:
		view.FromCycle = d.Cycle + 1
		view.ConfigVersion = uint32(1 + slices.IndexFunc(net.Amendments(), func(a protocol.Amendment) bool {
			return a.Cycle == view.FromCycle && net.MotionDigest(a.Motion) == d.Digest
		}))
	case client.Open:
		if err := net.Allows(d.Motion); err != nil && !net.Enacted(d.Digest) {
			view.Obstacle = err.Error()
		}
	}
	return v.print(view, view.text)
}

func (m motionView) text(w io.Writer) {
	fmt.Fprintf(w, "Motion %s\n", m.Motion)
	for _, change := range m.Changes {
		fmt.Fprintf(w, "  * %s\n", change)
	}
	if m.Note != "" {
		fmt.Fprintf(w, "  The mover's note, which changes nothing: %q\n", m.Note)
	}
	approvers := strings.ReplaceAll(strings.Trim(fmt.Sprint(m.Approvers), "[]"), " ", ", ")
	fmt.Fprintf(w, "  Moved by authority %d. Approved by %d of the 5 needed: %s.\n", m.Mover, len(m.Approvers), approvers)
	switch {
	case m.State == client.Enacted:
		fmt.Fprintf(w, "  It is enacted, and in force from cycle %d.\n", m.FromCycle)
	case m.State == client.Lapsed:
		fmt.Fprintln(w, "  It has lapsed.")
	case m.State == client.Void:
		fmt.Fprintln(w, "  It is void: it could not be carried out, another motion decided its matter, or its mover's key was replaced.")
	case m.repair != nil:
		fmt.Fprintf(w, "  It is open. The fifth approval enacts it at once, and it lapses if cycle %d is cut first.\n", m.repair.Cycle)
		fmt.Fprintf(w, "  Check that cut-off against a clock that you trust. By this computer's, the time is %s.\n", time.Now().UTC().Format(time.RFC3339))
	case m.switches && len(m.Approvers) >= protocol.Council.Quorum():
		fmt.Fprintf(w, "  It is open. The first cut after every node is ready enacts it: see korvane status. It lapses if they are not by %s.\n", m.Lapses.Format(time.RFC3339))
	case len(m.Approvers) >= protocol.Council.Quorum():
		fmt.Fprintln(w, "  It is open. The next cut enacts it, unless an older motion goes first and makes it void or replaces one of its approvers.")
	default:
		fmt.Fprintf(w, "  It is open, and lapses at the first cut from %s.\n", m.Lapses.Format(time.RFC3339))
	}
	if m.State == client.Open && time.Until(m.Lapses) > protocol.MaxMotionLife {
		fmt.Fprintln(w, "  By this computer's clock it has over 30 days to run, so a repair of the schedule can make it lapse at once.")
	}
	if m.Obstacle != "" {
		fmt.Fprintf(w, "  As things stand it would be void: %s.\n", m.Obstacle)
	}
}

func amendmentsCommand() *cobra.Command {
	var v voter
	cmd := &cobra.Command{
		Use:   "amendments",
		Short: "List the motions that have been enacted",
		Long: `Amendments lists all that has changed since the genesis, oldest first. It needs no key.
Each is verified here: five operators approved it, and five authorities signed that it was enacted.`,
		Example: "  korvane amendments --json",
		Args:    cobra.NoArgs,
	}
	return v.bindReader(cmd, func(context.Context, []string) (err error) {
		net := v.connections.Network()
		for _, a := range net.Amendments() {
			d := client.MotionStatus{Digest: net.MotionDigest(a.Motion), Motion: a.Motion, State: client.Enacted, Cycle: a.Cycle - 1}
			for _, approval := range a.Approvals {
				d.Approvers = append(d.Approvers, int(approval.Signer))
			}
			err = errors.Join(err, v.printMotionStatus(d))
		}
		if err == nil && !v.json {
			fmt.Fprintf(cmd.OutOrStdout(), "Protocol version %d.\n", net.ProtocolVersion())
			settlement := map[bool]string{false: "running", true: "halted"}[net.Halted]
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "Configuration version %d: cycles of %v, exclusion by %s, %s effort, carry limit %d, deadline %v. Settlement is %s.\n",
				net.ConfigVersion, time.Duration(net.CycleMS)*time.Millisecond, net.Exclusion, net.Effort, net.CarryCycles, time.Duration(net.DeadlineMS)*time.Millisecond, settlement)
		}
		return err
	})
}
