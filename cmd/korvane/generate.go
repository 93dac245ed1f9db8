package main

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/workload"
)

func generateCommand() *cobra.Command {
	o := generate.Defaults(generate.Brief)
	var dir, whole string
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "generate --workload DIR",
		Short: "Make a seeded workload for korvane replay",
		Long: `Generate writes a workload folder. The same flags always give the same files.

Every shape has a few large dealers and busy securities, a few very large trades,
and a burst before each cut-off. At the default size a cycle nets to about 12,000 legs.

  brief      3% of each cycle's obligations are short, over all firms; deposits cure some
  cascade    in each cycle, one shortfall spreads through 70 members in turn
  dealer     the largest dealer buys more than it sells, and has no cash
  tight      every account has 90% of its need (deposits keep it so after the first cycle)
  gridlock   a tenth of the obligations are in rings that settle whole or not at all
  margin     as brief, and a reservation or withdrawal for every 8 obligations races each
             cut-off, followed by draws and releases
  messy      as brief, with retries, conflicts, bad rows, bad signatures, huge amounts,
             rings and every kind of event
  auction    a third of the obligations come in a closing auction, whose rings close last
  issue      half resell a new bond along chains, whose first seller is a fifth short
  squeeze    round lots; a shortage of cash builds for half of the cycles, and then eases
  fails      round lots; a quarter of the securities accounts have 90% of their need
  ninety     round lots, funded like tight
  cash10     round lots; members have 10% of the cash that they need
  close      as brief, with one cycle like issue; then, in the second half of the
             cycles, a third of the obligations come in the last 10 s
  crossing   a third come in a closing auction of rings, in bonds that nobody holds;
             some rings and the last rows miss the cut
  syndicate  in every other cycle, 60% resell a new bond, whose first seller is 2% short
             or is funded at the last moment
  contested  each seed draws its own auctions, rings, new issues, busy securities,
             accounts with nothing to spare and last-moment deposits

With --late, that share of any shape's obligations can settle only because of a deposit,
of bonds or of cash, that is sent in the last --late-ms before the cut-off.

With --day, every trade has a settlement date. A replay crosses one midnight: what is
due on the day after it is tried from then on, and what is due later stays open.

Faults, for a local cluster:

  none
  cutoff     a third of the way in, the leaders of the authorities and of both ledgers
             die at a cut-off and stay dead
  random     kills, pauses, wipes, rollbacks and partitions, many just after a cut-off,
             within the fault budget and all undone by the last cut-off; it takes
             about 35 gaps to meet every kind

With --shares, the workload is divided into folders share-0, share-1 and so on, one for
each driver of korvane replay. They are made one after another, at about 120 bytes of
memory for each row of one share. With --share too, only that one is made, so each
driver can make its own. With --divide, the shares are copied row by row from a workload
that exists, however large it is.`,
		Example: `  korvane generate --workload hour
  korvane generate --workload day --cycles 288 --cycle-ms 2000 --seed 7
  korvane generate --workload dated --cycles 30 --day 12 --midnight 24 --settle-after 2
  korvane generate --workload late --late 0.005
  korvane generate --workload storm --shape messy --obligations 5000 --cycles 60 --cycle-ms 2000 --faults random
  korvane generate --workload market --members 6000 --securities 100000 --obligations 30000000 --cycles 3 --cycle-ms 300000 --carry 1 --skew 1.28
  korvane generate --workload peak --members 6000 --securities 100000 --obligations 300000000 --cycles 2 --cycle-ms 300000 --shares 16 --share 5`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := checkGenerateFlags(cmd, o, whole != ""); err != nil {
				return err
			}
			if !cmd.Flags().Changed("short") {
				o.Short = generate.Defaults(o.Shape).Short
			}
			spareMemory()
			o.Progress = cmd.ErrOrStderr()
			numbers := []int{o.Share.Number}
			for !cmd.Flags().Changed("share") && len(numbers) < min(o.Share.Count, workload.MaxShares) {
				numbers = append(numbers, len(numbers))
			}
			if whole != "" {
				trades, err := workload.Divide(whole, dir, o.Share.Count, numbers)
				if err != nil {
					return err
				}
				return tell(cmd.OutOrStdout(), asJSON, map[string]any{"workload": dir, "trades": trades}, fmt.Sprintf("Wrote %d trades to %s\n", trades, dir))
			}
			var trades, events, faults int
			for _, number := range numbers {
				o.Share.Number = number
				w, err := generate.Workload(o)
				if err != nil {
					return err
				}
				folder := dir
				if o.Share.Divided() {
					folder = workload.ShareFolder(dir, number)
				}
				if err := w.SaveWithProgress(folder, o.Progress); err != nil {
					return err
				}
				trades += len(w.Trades)
				events += len(w.Events)
				faults += len(w.Faults)
			}
			return tell(cmd.OutOrStdout(), asJSON,
				map[string]any{"workload": dir, "trades": trades, "events": events, "faults": faults, "cycles": o.Cycles},
				fmt.Sprintf("Wrote %d trades, %d events and %d faults over %d cycles to %s\n", trades, events, faults, o.Cycles, dir))
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&dir, "workload", "", "folder to write")
	flags.StringVar((*string)(&o.Shape), "shape", string(o.Shape), "kind of trading, from the list above")
	flags.IntVar(&o.Members, "members", o.Members, "member firms")
	flags.IntVar(&o.Securities, "securities", o.Securities, "securities")
	flags.IntVar(&o.Obligations, "obligations", o.Obligations, "obligations in each cycle")
	flags.IntVar(&o.Cycles, "cycles", o.Cycles, "cycles (a day has 288)")
	flags.Int64Var(&o.CycleMs, "cycle-ms", o.CycleMs, "time between cut-offs")
	flags.IntVar(&o.CarryCycles, "carry", o.CarryCycles, "further cycles in which an obligation is tried before it is rejected")
	flags.StringVar(&o.Exclusion, "exclusion", o.Exclusion, "what a shortfall leaves out: obligation or member")
	flags.Float64Var(&o.Short, "short", o.Short, "share of obligations short; unless given, 0 except for brief, margin, messy and auction")
	flags.Float64Var(&o.Late, "late", o.Late, "share of obligations that a deposit funds just before the cut-off")
	flags.Int64Var(&o.LateMs, "late-ms", o.LateMs, "how long before the cut-off those deposits begin")
	flags.Float64Var(&o.Skew, "skew", o.Skew, "Zipf exponent of members and securities; lower gives more legs")
	flags.Uint64Var(&o.Seed, "seed", o.Seed, "seed of all random choices")
	flags.StringVar((*string)(&o.Faults), "faults", string(o.Faults), "fault schedule: none, cutoff or random")
	flags.Int64Var(&o.FaultGapMs, "fault-gap-ms", 0, "usual time from one random fault to the next (default one cycle)")
	flags.Int64Var(&o.Days.Midnight, "midnight", 0, "let midnight fall after so many `cycles`")
	flags.Int64Var(&o.Days.Cycles, "day", 0, "date every trade, in days of so many `cycles`; needs --midnight")
	flags.IntVar(&o.Days.SettleAfter, "settle-after", 0, "`days` from each dated trade to its settlement")
	flags.IntVar(&o.Share.Count, "shares", 0, "divide the workload into so many shares")
	flags.IntVar(&o.Share.Number, "share", 0, "make only this share, numbered from 0")
	flags.StringVar(&whole, "divide", "", "`folder` of a workload to divide into --shares, in place of making a new one")
	flags.BoolVar(&asJSON, "json", false, "print what was written as JSON")
	cobra.CheckErr(cmd.MarkFlagRequired("workload"))
	return cmd
}

// checkGenerateFlags refuses the flags that the others leave without effect.
func checkGenerateFlags(cmd *cobra.Command, o generate.Options, dividing bool) (err error) {
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		if dividing && !slices.Contains([]string{"workload", "divide", "shares", "share", "json"}, flag.Name) {
			err = refuseFlags(cmd, "with --divide", flag.Name)
		}
	})
	if o.Late == 0 {
		err = cmp.Or(err, refuseFlags(cmd, "without --late", "late-ms"))
	}
	if o.Faults != generate.RandomFaults {
		err = cmp.Or(err, refuseFlags(cmd, "without --faults random", "fault-gap-ms"))
	}
	if !o.Share.Divided() {
		err = cmp.Or(err, refuseFlags(cmd, "without --shares", "share"))
	}
	return err
}
