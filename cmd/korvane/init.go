package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"korvane.example/korvane/internal/base/textfile"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/replay"
	"korvane.example/korvane/internal/lab/workload"
)

func initCommand() *cobra.Command {
	var (
		f           upFlags
		hostsFile   string
		workloadDir string
		beginIn     time.Duration
	)
	cmd := &cobra.Command{
		Use:   "init --hosts FILE",
		Short: "Lay out a test network for separate hosts",
		Long: `Init makes the folder that korvane up would, for nodes on other hosts, and starts
nothing. The schedule of cut-offs begins at once, or after --begin-in.
Whoever runs it holds every key, so it is for tests and trials.

The hosts file has a line for each of authority/0-6, titlenet/0-3 and reserve/0-3, with
the address at which its peers reach it, and the one at which members do:

  authority/0  a0.example:7000  a0.example:7001

A line may go on to say where that process keeps its data, and where it serves metrics:

  titlenet/0  t0.example:7000  t0.example:7001  data=/var/lib/korvane  metrics=:9100

An authority's workers, numbered from 1, get lines of their own. Its shards are dealt
out to them. With --workers, an authority that has no such lines gets so many on its
own host, on ports that are 100 apart.

  authority/0/1  a0w1.example:7000  a0w1.example:7001

With --workload, the network gets that workload's members, securities and rules, and
four venues for korvane replay --venues.

Give each host genesis.json and, beside it, its process's whole folder, in which
data/founding lets the first start begin the network. Run korvane node there, and
run it again whenever it exits with code 75. A host that is to run
korvane replay --cluster needs genesis.json, members/, issuers/ and venues/.
For another trial run init again: a copy of the folder is the same network.`,
		Example: "  korvane init --hosts hosts.txt --dir cluster --cycle 2s\n  korvane init --hosts hosts.txt --dir cluster --workload hour",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			text, err := textfile.Read(hostsFile)
			if err != nil {
				return err
			}
			hosts, err := localnet.ParseHosts(string(text))
			if err != nil {
				return fmt.Errorf("%s: %w", hostsFile, err)
			}
			hosts.AddWorkers(f.workers)
			f.workers = hosts.MostWorkers()
			g, err := f.genesis()
			if err != nil {
				return err
			}
			if workloadDir != "" {
				spec, mostTrades, err := workload.Peek(workloadDir)
				if err != nil {
					return err
				}
				replay.SetRules(&g, spec, mostTrades)
				replay.AdmitVenues(&g)
			}
			g.Origin = time.Now().Add(beginIn).UnixMilli()
			if err := localnet.LayOut(f.dir, g, hosts); err != nil {
				return err
			}
			return tell(cmd.OutOrStdout(), f.json, map[string]any{"dir": f.dir, "nodes": len(hosts)},
				fmt.Sprintf("Wrote the genesis, the keys and %d nodes' folders to %s\n", len(hosts), f.dir))
		},
	}
	f.define(cmd)
	cmd.Flags().StringVar(&hostsFile, "hosts", "", "`file` of the nodes' addresses")
	cmd.Flags().DurationVar(&beginIn, "begin-in", 0, "time from now at which the first cycle opens")
	cmd.Flags().StringVar(&workloadDir, "workload", "", "`folder` of a workload whose members, securities and rules the network is to have")
	for _, rule := range []string{"cycle", "members", "securities", "exclusion", "carry", "obligation-limit"} {
		cmd.MarkFlagsMutuallyExclusive("workload", rule)
	}
	cobra.CheckErr(cmd.MarkFlagRequired("hosts"))
	return cmd
}
