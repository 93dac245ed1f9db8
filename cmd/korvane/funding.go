package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

func fundingCommand() *cobra.Command {
	var c caller
	var all bool
	cmd := &cobra.Command{
		Use:   "funding",
		Short: "Say what you need to fund before the next cut-off, and what is at risk",
		Long: `Funding nets your unsettled obligations, carried and new, against what you hold. It shows
cash and each security in which you are short. "short" is what to deposit if every
counterparty performs, and "worst" is what to deposit if none does. Trades that wait for
a later settlement date are shown under that date, summed with all that is due before.
If a new trade of yours is over your mandate, your dated limit or a total of dated trades,
nothing counts as coming in from the new trades that this limit applies to. Nor does it
while the authorities cannot yet tell. Wherever that raises "short", a line says so, and
gives what you are short of if none of those trades is rejected (short_if_admitted in JSON).
Only "short" is sure to be enough. While cycles wait, as in a halt, it is enough for each in turn.

It names each mandate under which a venue can add to that, with the cap on its allowance.

Then it lists the obligations at risk: those that take from an account that is short,
and those that were carried. With --json the needs come first, and then each of those.`,
		Example: `  korvane funding --member M0001
  korvane funding --member M0001 --all --json`,
		Args: cobra.NoArgs,
	}
	cmd.Flags().BoolVar(&all, "all", false, "show every asset that your obligations move")
	return c.bind(cmd, func(ctx context.Context, _ []string) error {
		if err := c.requireAccounts(); err != nil {
			return err
		}
		return c.patiently(ctx, func(ctx context.Context, moved func()) error {
			var read atomic.Int64
			end := c.showProgress("Reading obligations", func() (int64, int64) { return read.Load(), read.Load() })
			f, err := c.Funding(ctx, func(obligations int) {
				read.Add(int64(obligations))
				moved()
			})
			end()
			if err != nil {
				return err
			}
			unmatched, err := c.countUnmatched(ctx, moved)
			if err != nil {
				return err
			}
			mandates, err := c.liveMandates(ctx)
			if err != nil {
				return err
			}
			if err := c.printNeeds(f, all, unmatched, mandates); err != nil {
				return err
			}
			out, heading := c.table(nil), "\nAt risk:\n"
			for risk, err := range f.AtRisk(ctx) {
				if err != nil {
					return cmp.Or(out.flush(), err)
				}
				row := outcomeJSON(&risk.Outcome)
				row.ShortOf = risk.ShortOf
				out.add(row, nil, func(w io.Writer) {
					fmt.Fprintf(w, "%s%s: %s", heading, c.describeTrade(&risk.Outcome), describeStatus(risk.Status)+describeConditions(risk.Holds))
					heading = ""
					if risk.ShortOf != "" {
						fmt.Fprintf(w, "; you are short of %s", risk.ShortOf)
					}
					fmt.Fprintln(w)
				})
			}
			return out.flush()
		})
	})
}

// liveMandates returns the member's, on a network that has venues and allowances.
func (c *caller) liveMandates(ctx context.Context) (live []mandateTerms, _ error) {
	net := c.connections.Network()
	if len(net.Venues) == 0 || !net.GrantsAllowances() {
		return nil, nil
	}
	all, err := c.MandateTerms(ctx, "")
	for _, m := range all {
		if m.Live {
			live = append(live, termsOfMandate(net, m.Mandate, true))
		}
	}
	return live, err
}

func printNeedRows(w io.Writer, needs []client.Need) {
	if len(needs) > 0 {
		fmt.Fprintln(w, "asset\tholds\tout\tin\tshort\tworst")
	}
	for _, n := range needs {
		fmt.Fprintf(w, "%s\t%d\t%d\t%d\t%d\t%d\n", n.Asset, n.Holds, n.Out, n.In, n.Short, n.Worst)
	}
	for _, n := range needs {
		if n.ShortIfAdmitted != nil {
			fmt.Fprintf(w, "%s: %d is enough, but counts on nothing from new trades that a mandate or a limit may reject. If none is rejected, you are short of %d.\n",
				n.Asset, n.Short, n.ShortIfAdmitted)
		}
	}
}

func describeCutoff(cutoff time.Time) string {
	at, wait := cutoff.UTC().Format(time.TimeOnly), time.Until(cutoff)
	if wait < 0 {
		return fmt.Sprintf("The cut-off at %s UTC passed during the read.", at)
	}
	return fmt.Sprintf("The next cut-off is at %s UTC, in %v.", at, wait.Round(time.Second))
}

func (c *caller) printNeeds(f *client.Funding, all bool, unmatched int, mandates []mandateTerms) error {
	shown := func(needs []client.Need) []client.Need {
		return slices.DeleteFunc(append([]client.Need{}, needs...), func(n client.Need) bool {
			return !all && n.Short.Sign() == 0 && n.Asset != protocol.CashName
		})
	}
	needs, later := shown(f.Needs), slices.Clone(f.Later)
	for i := range later {
		later[i].Needs = shown(later[i].Needs)
	}
	funded := !slices.ContainsFunc(needs, func(n client.Need) bool { return n.Short.Sign() > 0 })
	return c.print(struct {
		Member      string            `json:"member"`
		After       uint64            `json:"after_cycle"`
		CutoffMS    int64             `json:"next_cutoff_ms"`
		Obligations int               `json:"obligations"`
		OnHold      int               `json:"on_hold,omitzero"`
		Funded      bool              `json:"funded"`
		Needs       []client.Need     `json:"needs"`
		Later       []client.LaterDay `json:"later,omitzero"`
		Unmatched   int               `json:"unmatched_sides,omitzero"`
		Mandates    []mandateTerms    `json:"mandates,omitzero"`
	}{Member: c.member, After: f.After, CutoffMS: f.Cutoff.UnixMilli(), Obligations: f.Obligations, OnHold: f.OnHold, Funded: funded, Needs: needs, Later: later, Unmatched: unmatched, Mandates: mandates}, func(w io.Writer) {
		fmt.Fprintf(w, "%s, after cycle %d: %d unsettled. %s\n", c.member, f.After, f.Obligations, describeCutoff(f.Cutoff))
		printNeedRows(w, needs)
		if f.OnHold > 0 {
			fmt.Fprintf(w, "On hold: %d. Nothing is counted as coming in from those, nor as going out if you held them before their next cycle was cut.\n", f.OnHold)
		}
		if funded {
			fmt.Fprintln(w, "There is nothing to fund, if every counterparty performs.")
		}
		for _, day := range later {
			if day.Day == f.Day {
				fmt.Fprintf(w, "\nLater on %d, when %d repos close:\n", day.Day, day.Obligations)
			} else {
				fmt.Fprintf(w, "\nBy %d, when %d more fall due:\n", day.Day, day.Obligations)
			}
			printNeedRows(w, day.Needs)
		}
		if unmatched > 0 {
			fmt.Fprintf(w, "\nThis leaves out your unmatched sides, of which there are %d: see 'korvane unmatched'.\n", unmatched)
		}
		gap := "\n"
		for _, m := range mandates {
			fmt.Fprintf(w, "%s%s can send trades for you, until %s in cash or %s in face amount is open.\n", gap, m.Venue, m.CashLimit, m.FaceLimit)
			m.explain(w)
			gap = ""
		}
	})
}
