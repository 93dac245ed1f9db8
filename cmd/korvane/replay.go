package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/replay"
	"korvane.example/korvane/internal/lab/workload"
)

func replayCommand() *cobra.Command {
	var (
		o                      replay.Options
		workloadDir, recordDir string
		asJSON, withConsole    bool
	)
	cmd := &cobra.Command{
		Use:   "replay --workload DIR --record DIR",
		Short: "Play a workload against a cluster, and record what members saw",
		Long: `Replay plays a workload through the public API, as members would, and writes a
record for korvane check. Each row is sent when it is due, whether or not earlier
ones were answered.

It starts a fresh local cluster of 15 processes, and removes it afterwards. With
--cluster it uses one that is running. That must have the workload's rules, members
and securities, and empty accounts, and its keys must lie beside its genesis file
as korvane up leaves them.

Several hosts can drive one such cluster. Give each the same workload and keys,
and the same --drivers and --first, and number them with --driver. Each plays its
share of the trades and hands what it saw to driver 0, which writes the record.

A workload that is too large for one host is divided (see korvane generate --shares).
Give each driver one share, a --record of its own and the same --first. Each then
funds and plays its share, and writes that share of the record and of the figures.
A driver needs about 200 bytes of memory for each row of its share.

With --venues, every member first gives each of the network's venues a mandate, which has
no limits unless --mandate-limit sets them. A fresh cluster gets four venues, as does one
from korvane init --workload.

With --one-sided, a row is answered when its later side is. Rows that come through venues,
are flawed, or conflict with the first row of their identity are never sent as sides.

With --shape, a row with more cash than that is halved until its last part has no
more, in at most 16 parts. The record's parts.csv then says what became of each.

If a node crashes, or the cluster stops making progress, replay writes what it has
and fails.`,
		Example: `  korvane replay --workload hour --record hour-record
  korvane replay --workload hour --record hour-record --rtt 30ms
  korvane replay --workload hour --record hour-record --clients 600
  korvane replay --workload hour --record hour-record --venues 0.9
  korvane replay --workload hour --record hour-record --cluster cluster/genesis.json
  korvane replay --workload hour --cluster cluster/genesis.json --drivers 3 --driver 1 --first d0.example:7100
  korvane replay --workload peak/share-5 --record record/share-5 --cluster cluster/genesis.json --first d0.example:7100`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if shares, _ := workload.CountShares(workloadDir); shares > 0 {
				return exitError{error: fmt.Errorf("%s has %d shares; give each driver one, such as %s", workloadDir, shares, workload.ShareFolder(workloadDir, 0)), code: exitUsage}
			}
			spareMemory()
			w, err := workload.Load(workloadDir)
			if err != nil {
				return err
			}
			if err := checkDriverFlags(cmd, o.Drivers, w.Share); err != nil {
				return err
			}
			if o.Drivers.Number == 0 || w.Share.Divided() {
				if err := checkRecordDir(recordDir, workloadDir); err != nil {
					return err
				}
			}
			o.Progress = cmd.ErrOrStderr()
			if withConsole {
				defer keepConsoleOpen(cmd, &o)()
			}
			result, failure := replay.Run(cmd.Context(), w, o)
			if result == nil {
				return failure
			}
			if err := result.Record.Save(recordDir); err != nil {
				return errors.Join(failure, err)
			}
			if failure != nil {
				return fmt.Errorf("%w\nWhat there is of the record is in %s", failure, recordDir)
			}
			if asJSON {
				encoder := json.NewEncoder(cmd.OutOrStdout())
				encoder.SetIndent("", "  ")
				return encoder.Encode(result)
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "\n%s", result)
			return err
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&workloadDir, "workload", "", "folder to play")
	flags.StringVar(&recordDir, "record", "", "folder to write")
	flags.DurationVar(&o.RTT, "rtt", 0, "round trip between any two sites, such as 30ms")
	flags.BoolVar(&o.Sites.Uneven, "uneven", false, "put the sites at uneven distances, with --rtt as the mean between authorities")
	flags.BoolVar(&o.Sites.LedgersApart, "ledgers-apart", false, "give each replica of a ledger a site of its own")
	flags.Func("slow", "make nodes slow: `kind=amount:nodes`, as in stutter=180ms:authority/1,reserve/0, or sync=100ms, far=800ms, loss=0.1", func(text string) error {
		slowness, err := localnet.ParseSlowness(text)
		o.Slow = append(o.Slow, slowness)
		return err
	})
	flags.StringVar(&o.Cluster, "cluster", "", "genesis file of a running cluster to use")
	flags.IntVar(&o.Clients, "clients", 0, "send the obligations from so many separate SDK clients, each with its own connections; by default one gathers them all")
	flags.IntVar(&o.Drivers.Count, "drivers", 1, "number of hosts that drive the running cluster")
	flags.IntVar(&o.Drivers.Number, "driver", 0, "which of them this is, from 0")
	flags.StringVar(&o.Drivers.First, "first", "", "`host:port` of driver 0, which listens on that port")
	flags.StringVar(&o.History, "history", "", "folder to which to export the history afterwards, with the genesis, for korvane audit")
	flags.StringVar(&o.Data, "data", "", "folder in which to make the cluster and keep it, with its logs")
	flags.IntVar(&o.Shards, "shards", 0, "intake shards at each authority (default 1, or one for each worker)")
	flags.IntVar(&o.Workers, "workers", 0, "worker processes at each authority; with 0 it is one process")
	flags.StringVar(&o.Effort, "effort", "", effortHelp+` (default "deep")`)
	flags.Float64Var(&o.OneSided, "one-sided", 0, "`share` of the rows, from 0 to 1, of which each party sends its own side, to be matched")
	flags.Float64Var(&o.Venues, "venues", 0, "`share` of the rows, from 0 to 1, that comes through venues; both parties sign the rest")
	flags.Uint64Var(&o.MandateLimit, "mandate-limit", 0, "limit each venue's mandate to so many `cents` of cash, and as much face amount")
	flags.Uint64Var(&o.ShapeAbove, "shape", 0, "shape the rows with more cash than so many `cents` into parts")
	flags.BoolVar(&o.DefaultLimits, "default-limits", false, "keep the limits and totals of a real genesis, and do not raise them out of the workload's reach")
	flags.DurationVar(&o.Lead, "lead", 0, "give the cluster so much longer to start")
	flags.BoolVar(&o.Feeds, "feeds", false, "have every member follow its outcomes meanwhile, and check them")
	flags.BoolVar(&withConsole, "console", false, "keep an operator's console open on the cluster, as a browser would")
	flags.BoolVar(&asJSON, "json", false, "print the figures as JSON")
	cobra.CheckErr(cmd.MarkFlagRequired("workload"))
	return cmd
}

// checkDriverFlags refuses the flags that this driver has no use for.
func checkDriverFlags(cmd *cobra.Command, drivers replay.Drivers, share workload.Share) error {
	switch {
	case share.Divided() && share.Number > 0:
		return refuseFlags(cmd, "but at driver 0", "history")
	case share.Divided():
		return nil
	case drivers.Number > 0:
		return refuseFlags(cmd, "but at driver 0", "history", "record")
	case drivers.Count <= 1:
		return refuseFlags(cmd, "with only one driver", "first")
	}
	return nil
}

// checkRecordDir makes the record's folder, so that a bad path shows before the replay and not after.
func checkRecordDir(recordDir, workloadDir string) error {
	if recordDir == "" {
		return errors.New(`required flag(s) "record" not set`)
	}
	if err := os.MkdirAll(recordDir, 0o755); err != nil {
		return err
	}
	a, errRecord := os.Stat(recordDir)
	b, errWorkload := os.Stat(workloadDir)
	if err := errors.Join(errRecord, errWorkload); err != nil || !os.SameFile(a, b) {
		return err
	}
	return errors.New("the record would overwrite the workload's balances.csv and events.csv; give it a folder of its own")
}
