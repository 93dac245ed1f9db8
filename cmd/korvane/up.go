package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
)

// upReadyWait allows for nodes that have a long history to take up again.
const upReadyWait = 5 * time.Minute

// upRefreshWait bounds the wait for the amendments, without which the network runs all the same.
const upRefreshWait = 30 * time.Second

const effortHelp = `how hard netting searches for value in a shortfall: "quick" or "deep"`

// upFlags describe the cluster that korvane up is to run, or korvane init to lay out.
type upFlags struct {
	effort                      string
	dir, exclusion, currency    string
	json                        bool
	cycle                       time.Duration
	members, securities, shards int
	workers, carry              int
	obligationLimit             int64
}

func upCommand() *cobra.Command {
	var f upFlags
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Run a whole network on this host",
		Long: `Run seven authorities and both ledgers' replicas as 15 local processes, until
interrupted.

The first run makes the keys and the genesis in --dir. Later runs go on with the
data that is there, under the rules with which it was made, and with the same workers.
A node that has been replaced stays down, and its successor is yours to run.`,
		Example: `  korvane up
  korvane up --dir trial --cycle 2s --members 10 --workers 2`,
		Args: cobra.NoArgs,
		RunE: f.run,
	}
	f.define(cmd)
	return cmd
}

// defaultMembers is the size of the market for which the default rules are made.
const defaultMembers = 600

func (f *upFlags) define(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.dir, "dir", "korvane-data", "folder for keys, data and logs")
	flags.DurationVar(&f.cycle, "cycle", 5*time.Second, "time between cut-offs")
	flags.IntVar(&f.members, "members", defaultMembers, "number of members")
	flags.IntVar(&f.securities, "securities", 3000, "number of securities")
	flags.StringVar(&f.currency, "currency", protocol.DefaultGenesis("").Currency.Code, "the ISO 4217 `code` of the cash")
	flags.StringVar(&f.exclusion, "exclusion", protocol.ExcludeObligation, `what a shortfall leaves out: "obligation" or "member"`)
	flags.StringVar(&f.effort, "effort", protocol.EffortDeep, effortHelp)
	flags.IntVar(&f.shards, "shards", 0, "number of intake shards (default 1, or one for each worker)")
	flags.IntVar(&f.workers, "workers", 0, "worker processes at each authority; with 0 it is one process")
	flags.IntVar(&f.carry, "carry", protocol.DefaultGenesis("").CarryCycles, "further cycles in which an obligation is tried before it is rejected")
	flags.Int64Var(&f.obligationLimit, "obligation-limit", 0, "new obligations in one cycle to which a member can be a party (default 30,000, or 2,500 times the members if they are over 600); the other limits and the totals rise with it")
	flags.BoolVar(&f.json, "json", false, "describe the network as JSON")
	annotate(cmd, aboveZero, "shards", "obligation-limit")
}

func (f *upFlags) run(cmd *cobra.Command, _ []string) error {
	ctx := cmd.Context()
	cluster, err := f.open(localnet.Options{Workers: f.workers, OnExit: func(e localnet.Exit) { cmd.PrintErrln(e) }})
	if err != nil {
		return err
	}
	defer cluster.Close()
	if err := f.checkAgainst(cluster.Network(), cmd.Flags().Changed); err != nil {
		return err
	}
	if has := len(cluster.Processes(protocol.Council.Node(0))) - 1; cmd.Flags().Changed("workers") && has != f.workers {
		return fmt.Errorf("the cluster in %s was made with --workers %d: leave that flag out, or use another --dir", f.dir, has)
	}
	cmd.PrintErrf("Starting %d nodes in %s ...\n", protocol.Nodes, f.dir)
	ready, cancel := context.WithTimeout(ctx, upReadyWait)
	defer cancel()
	if err := cluster.Start(ready, time.Now()); ctx.Err() == nil {
		if err != nil {
			return err
		}
		if err := describeCluster(ready, cmd.OutOrStdout(), cluster, f.json); err != nil {
			return err
		}
	}
	<-ctx.Done()
	cmd.PrintErrln("Stopping. The data stays in", f.dir)
	return cluster.Close()
}

func (f *upFlags) open(options localnet.Options) (*localnet.Cluster, error) {
	if localnet.Exists(f.dir) {
		return localnet.Open(f.dir, options)
	}
	g, err := f.genesis()
	if err != nil {
		return nil, err
	}
	return localnet.Create(f.dir, g, options)
}

// genesis returns the rules and the lists, without keys or addresses.
func (f *upFlags) genesis() (protocol.Genesis, error) {
	if f.members < 2 || f.securities < 1 {
		return protocol.Genesis{}, errors.New("a network needs at least 2 members and 1 security")
	}
	currency, err := protocol.CurrencyOf(cmp.Or(f.currency, protocol.DefaultGenesis("").Currency.Code))
	if err != nil {
		return protocol.Genesis{}, exitError{error: fmt.Errorf("--currency: %w", err), code: exitUsage}
	}
	g := protocol.DefaultGenesis("local")
	g.Currency = currency
	g.DefaultFaceValue = currency.MajorUnit()
	g.CycleMS = f.cycle.Milliseconds()
	g.Exclusion = f.exclusion
	g.Effort = cmp.Or(f.effort, g.Effort)
	g.Shards = cmp.Or(f.shards, f.workers, 1)
	g.CarryCycles = f.carry
	// In a larger market the busiest member is busier.
	limit := f.obligationLimit
	if limit == 0 && f.members > defaultMembers {
		limit = 2500 * int64(f.members)
	}
	g.RaiseLimits(limit)
	g.ObligationLimit = cmp.Or(limit, g.ObligationLimit)
	for i := range f.members {
		g.Members = append(g.Members, protocol.MemberInfo{Name: fmt.Sprintf("M%04d", i+1)})
	}
	for i := range f.securities {
		g.Securities = append(g.Securities, generate.ISIN(i))
	}
	return g, nil
}

// checkAgainst refuses a flag that asks for something other than the cluster has.
func (f *upFlags) checkAgainst(n *protocol.Network, given func(flag string) bool) error {
	for _, c := range []struct {
		flag      string
		want, has any
	}{
		{"cycle", f.cycle.Truncate(time.Millisecond), time.Duration(n.CycleMS) * time.Millisecond},
		{"members", f.members, len(n.Members)},
		{"securities", f.securities, len(n.Securities)},
		{"currency", f.currency, n.Currency.Code},
		{"exclusion", f.exclusion, n.Exclusion},
		{"effort", f.effort, n.Effort},
		{"carry", f.carry, n.CarryCycles},
		{"obligation-limit", f.obligationLimit, n.ObligationLimit},
		{"shards", f.shards, n.Shards},
	} {
		if given(c.flag) && c.want != c.has {
			return fmt.Errorf("the cluster in %s was made with --%s %v: leave that flag out, or use another --dir", f.dir, c.flag, c.has)
		}
	}
	return nil
}

// A runningProcess is a node or a worker, as korvane up lists it.
type runningProcess struct {
	Name    string `json:"name"`
	API     string `json:"api"`
	Metrics string `json:"metrics"`
	PID     int    `json:"pid"`
	Log     string `json:"log"`
}

func describeCluster(ctx context.Context, out io.Writer, c *localnet.Cluster, asJSON bool) error {
	var processes []runningProcess
	for _, id := range localnet.All() {
		for _, name := range c.Processes(id) {
			if c.Retired(id) {
				continue
			}
			p, _ := c.Process(name)
			processes = append(processes, runningProcess{
				Name:    name.String(),
				API:     "https://" + p.APIAddress(),
				Metrics: "http://" + p.DebugAddress() + "/metrics",
				PID:     p.Usage().PID,
				Log:     p.LogPath(),
			})
		}
	}
	if asJSON {
		return json.NewEncoder(out).Encode(map[string]any{"genesis": c.GenesisPath(), "processes": processes})
	}
	// A motion may have changed what the genesis says.
	connections := client.New(c.Network(), client.FailFast())
	defer connections.Close()
	ctx, cancel := context.WithTimeout(ctx, upRefreshWait)
	defer cancel()
	_ = connections.Refresh(ctx) // Even if it fails, the client keeps whatever any authority has proved.
	n := connections.Network()
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "Ready: %d members, %d securities, and a cut-off every %v.\n\n",
		len(n.Members), len(n.Securities), time.Duration(n.CycleMS)*time.Millisecond)
	fmt.Fprintf(w, "genesis\t%s\n", c.GenesisPath())
	fmt.Fprintf(w, "its hash\t%x\n", n.ID)
	fmt.Fprintf(w, "members' keys\t%s\n", filepath.Dir(c.MemberKeyPath("")))
	fmt.Fprintf(w, "issuers' keys\t%s\n\n", filepath.Dir(c.IssuerKeyPath(protocol.TitleNet)))
	fmt.Fprintln(w, "node\tAPI\tpid\tlog")
	for _, p := range processes {
		fmt.Fprintf(w, "%s\t%s\t%d\t%s\n", p.Name, p.API, p.PID, p.Log)
	}
	fmt.Fprintln(w, "\nWatch it with korvane status or korvane console. Press Ctrl-C to stop.")
	return w.Flush()
}
