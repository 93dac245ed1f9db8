package main

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"korvane.example/korvane/client"
)

func cycleCommand() *cobra.Command {
	var c caller
	cmd := &cobra.Command{
		Use:   "cycle [NUMBER]",
		Short: "Describe a cycle, with its attempts and their certificates",
		Long: `Cycle describes a cycle, by default the last that was due to close. Each digest and
certificate is verified here, and --json prints them in full.`,
		Example: "  korvane cycle --member M0001 12",
		Args:    cobra.MaximumNArgs(1),
	}
	return c.bind(cmd, func(ctx context.Context, args []string) (err error) {
		var number uint64
		if len(args) == 0 {
			// An amendment may have changed the schedule.
			if err := c.refresh(ctx); err != nil {
				return err
			}
			number = max(c.network.Due(time.Now()), 1)
		} else if number, err = strconv.ParseUint(args[0], 10, 64); err != nil || number == 0 {
			return exitError{error: fmt.Errorf("%q is no cycle: they are numbered from 1", args[0]), code: exitUsage}
		}
		ctx, cancel := c.limit(ctx)
		defer cancel()
		cycle, err := c.Cycle(ctx, number)
		if err != nil {
			return err
		}
		return c.print(cycleJSON(cycle), func(w io.Writer) { cycleText(w, cycle) })
	})
}

func cycleJSON(c client.Cycle) any {
	type attempt struct {
		Number      uint32          `json:"number"`
		Digest      string          `json:"digest"`
		Proposal    []byte          `json:"proposal"`
		Legs        uint64          `json:"legs"`
		Verdict     string          `json:"verdict,omitzero"`
		Cause       string          `json:"cause,omitzero"`
		Certificate json.RawMessage `json:"certificate,omitzero"`
	}
	attempts := []attempt{}
	for _, a := range c.Attempts {
		attempts = append(attempts, attempt{
			Number: a.Attempt, Digest: hex.EncodeToString(a.Digest[:]), Proposal: a.Proposal.Append(nil), Legs: a.Legs, Verdict: a.Verdict.String(), Cause: a.Cause, Certificate: proofJSON(a.Certificate),
		})
	}
	return struct {
		Cycle     uint64         `json:"cycle"`
		State     client.State   `json:"state"`
		CutoffMS  int64          `json:"cutoff_ms"`
		Settled   uint64         `json:"settled"`
		Carried   uint64         `json:"carried"`
		Rejected  uint64         `json:"rejected"`
		Waiting   uint64         `json:"waiting,omitzero"`
		Late      bool           `json:"late,omitzero"`
		Disturbed bool           `json:"disturbed,omitzero"`
		Attempts  []attempt      `json:"attempts"`
		Netting   client.Netting `json:"netting,omitzero"`
	}{Cycle: c.Number, State: c.State, CutoffMS: c.Cutoff.UnixMilli(), Settled: c.Settled, Carried: c.Carried, Rejected: c.Rejected, Waiting: c.Waiting, Late: c.Late, Disturbed: c.Disturbed, Attempts: attempts, Netting: c.Netting}
}

func cycleText(w io.Writer, c client.Cycle) {
	fmt.Fprintf(w, "cycle %d, cut-off %s: %s", c.Number, c.Cutoff.UTC().Format(time.RFC3339Nano), c.State)
	if c.State == client.Committed {
		fmt.Fprintf(w, " (%d settled, %d carried, %d rejected)", c.Settled, c.Carried, c.Rejected)
	}
	if c.Waiting > 0 {
		fmt.Fprintf(w, "; %d more wait for their dates", c.Waiting)
	}
	fmt.Fprintln(w)
	if c.Netting.ValueSettled > 0 {
		fmt.Fprintf(w, "value: %.2f%% settled\n", float64(c.Netting.ValueSettled)/100)
	}
	if c.Late && c.Carried > 0 {
		fmt.Fprintln(w, "it ran late, so what it carried has not used up a try, unless too much had failed")
	} else if c.Disturbed && c.Carried > 0 {
		fmt.Fprintln(w, "an outage disturbed it, so from version 4 what it carried may have one more try")
	}
	if c.Netting.FellBack {
		fmt.Fprintln(w, "netting worked around a bug of its own, so less may have settled than could have")
	}
	if c.Netting.Bound {
		fmt.Fprintf(w, "netting's budget bound: some members spent their share of it, and %d of their obligations that would have fitted were excluded\n", c.Netting.Excluded)
	}
	for _, a := range c.Attempts {
		verdict := "undecided"
		if a.Certificate != nil {
			verdict = a.Verdict.String()
			if a.Cause != "" {
				verdict += " (" + a.Cause + ")"
			}
			verdict += "\t" + certifiedBy(a.Certificate)
		}
		fmt.Fprintf(w, "attempt %d\t%x\t%d legs\t%s\n", a.Attempt, a.Digest[:8], a.Legs, verdict)
	}
}
