package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/tradefile"
	"korvane.example/korvane/protocol"
)

func holdCommand() *cobra.Command {
	return modifyCommand(&cobra.Command{
		Use:   "hold [FILE]",
		Short: "Keep saved trades from settling until you release them",
		Long: `Hold holds the trades in FILE or standard input, or the one that the flags name. Each must have been
matched from sides, or have may_hold in its terms. The hold applies from the cycle that is printed, so
an earlier cycle that is being settled may still settle the trade. The counterparty sees the hold.
A held trade uses up its carries or its days, and is then rejected.

A signed trade with may_hold can be held from its file before it is saved. It is then saved on hold,
whoever submits it, and can be released from then on.`,
		Example: `  korvane hold --member M0001 --buyer M0001 --seller M0002 --trade-id T1`,
	}, func(c *protocol.Conditions) { c.Hold = true })
}

func releaseHoldCommand() *cobra.Command {
	return modifyCommand(&cobra.Command{
		Use:   "release-hold [FILE]",
		Short: "Let trades that you hold settle",
		Long: `Release-hold ends your hold on the trades in FILE or standard input, or the one that the flags name.
A hold of the counterparty's stands until the counterparty releases it.`,
		Example: `  korvane release-hold --member M0001 --buyer M0001 --seller M0002 --trade-id T1`,
	}, func(c *protocol.Conditions) { c.Hold = false })
}

func urgentCommand() *cobra.Command {
	var remove bool
	cmd := &cobra.Command{
		Use:   "urgent [FILE]",
		Short: "Put saved trades ahead of your other debits",
		Long: `Urgent marks the trades in FILE or standard input, or the one that the flags name. If you are short, an
urgent trade takes the place of another of your debits of the same account, even a carried one,
whenever that exchange alone leaves nobody short. A seller's mark goes ahead of a buyer's.`,
		Example: `  korvane urgent --member M0001 --buyer M0001 --seller M0002 --trade-id T1
  korvane urgent --member M0001 --clear agreed.csv`,
	}
	cmd.Flags().BoolVar(&remove, "clear", false, "take the mark away")
	return modifyCommand(cmd, func(c *protocol.Conditions) { c.Urgent = !remove })
}

// A modifiedLine is a client.Modified as it is printed.
type modifiedLine struct {
	TradeID string `json:"trade_id"`
	Saved   bool   `json:"saved"`
	// Cycle is the first that heeds the change.
	Cycle uint64 `json:"cycle,omitzero"`
	protocol.Conditions
	Reason protocol.Reason `json:"reason,omitzero"`
	// Provisional says that the refusal can end, and that the change as it was signed may then be saved.
	Provisional bool `json:"provisional,omitzero"`
	// Overtaken says that the change was not made, since the conditions were of a later version than --replaces names.
	Overtaken bool          `json:"overtaken,omitzero"`
	Before    client.Status `json:"before"`
	// Repeat says that the trade has ended since an earlier try, which may have made the change.
	Repeat bool `json:"earlier_try_unknown,omitzero"`
}

func lineOfModified(tradeID string, m client.Modified) modifiedLine {
	return modifiedLine{
		TradeID: tradeID, Saved: m.Saved(), Cycle: m.Cycle, Conditions: m.Conditions, Reason: m.Reason, Provisional: m.Provisional(),
		Overtaken: m.Overtaken, Before: m.Before,
	}
}

func (m modifiedLine) text(w io.Writer) {
	switch {
	case m.Saved && m.Cycle == 0:
		fmt.Fprintf(w, "trade %q: not saved yet; this signed trade will be on hold from its first cycle\n", m.TradeID)
	case m.Saved:
		fmt.Fprintf(w, "trade %q: from cycle %d you have it %s (version %d)\n", m.TradeID, m.Cycle, describeOwn(m.Conditions), m.Version)
	case m.Overtaken:
		fmt.Fprintf(w, "trade %q: not changed, since you have changed it after that version: you have it %s (version %d)\n", m.TradeID, describeOwn(m.Conditions), m.Version)
	case m.Provisional:
		fmt.Fprintf(w, "trade %q: not changed yet: %s: %s If this refusal ends, whoever has seen the signed change can have it saved, unless another of yours is saved first.\n",
			m.TradeID, m.Reason, m.Reason.Advice())
	case m.Reason != protocol.OK:
		fmt.Fprintf(w, "trade %q: not changed: %s: %s\n", m.TradeID, m.Reason, m.Reason.Advice())
	case m.Repeat:
		fmt.Fprintf(w, "trade %q: not changed by this try, though an earlier one may have changed it: it is %s\n", m.TradeID, describeStatus(m.Before))
	default:
		fmt.Fprintf(w, "trade %q: not changed, since it is %s\n", m.TradeID, describeStatus(m.Before))
	}
}

func modifyCommand(cmd *cobra.Command, edit func(*protocol.Conditions)) *cobra.Command {
	var c caller
	var named rowFlags
	var replaces string
	cmd.Long += `

Before it sends anything, the command names the versions of your conditions that it has read. Until it has
had its answer, the same command uses them again, and so undoes no change from another desk. On
another computer, give them as --replaces.`
	cmd.Args = cobra.MaximumNArgs(1)
	named.nameTrade(cmd)
	cmd.Flags().StringVar(&replaces, "replaces", "", "alter no conditions later than these `versions`, one for each row; 0:40,2 is forty of 0 and then a 2")
	return c.bind(cmd, func(ctx context.Context, args []string) error {
		f, err := faultless(named.read(&c, args, toModify))
		if err != nil {
			return err
		}
		identities := identitiesOf(obligationsOf(f.Rows))
		trades := c.fingerprints(identities)
		var wanted protocol.Conditions
		edit(&wanted)
		if wanted.Hold {
			c.order.Held = trades
		}
		versions, err := c.versionsToReplace(ctx, replaces, f.Rows)
		if err != nil {
			return err
		}
		if replaces == "" {
			if err := c.order.tellHolds(trades); err != nil {
				c.warn("an unanswered hold of these trades will take this for another desk's change: %v", err)
			}
		}
		var refusal, forgotten error
		out := c.table(nil)
		for first := 0; first < len(identities); first += rowsPerStep {
			end := min(first+rowsPerStep, len(identities))
			some := identities[first:end]
			var results []client.Modified
			err := c.send(ctx, protocol.Council, func(ctx context.Context) (err error) {
				results, err = c.ModifyUpTo(ctx, edit, versions[first:end], some...)
				if err == nil && wanted.Hold {
					err = c.holdAhead(ctx, f.Rows[first:end], versions[first:end], results)
				}
				return err
			})
			for i, result := range results {
				if err != nil && !result.Answered {
					continue
				}
				line := lineOfModified(some[i].TradeID, result)
				line.Repeat = replaces != "" && !result.Answered && !result.Overtaken && result.Before.PastChange()
				c.provisional = c.provisional || line.Provisional
				if result.Forgotten() || result.Before.State == client.Forgotten {
					forgotten = errForgotten
				} else if !line.Saved {
					refusal = exitError{error: errors.New("a trade was not changed"), code: exitNo}
				}
				out.add(line, nil, line.text)
			}
			if err != nil {
				return cmp.Or(out.flush(), err)
			}
		}
		return cmp.Or(out.flush(), forgotten, refusal)
	})
}

// holdAhead holds those signed trades that were found not to be saved, and corrects their results.
func (c *caller) holdAhead(ctx context.Context, rows []tradefile.Row, versions []uint64, results []client.Modified) error {
	var places []int
	var trades []protocol.Obligation
	signatureHolds := c.signatureChecker(ctx)
	for i := range rows {
		if o := &rows[i].Obligation; results[i].Before.State == client.Unknown && o.MayHold && rows[i].Signed() && signatureHolds(o) {
			places = append(places, i)
			trades = append(trades, *o)
		}
	}
	if trades == nil {
		return nil
	}
	if err := c.refresh(ctx); err != nil || !c.network.TakesProvisos() {
		return client.AfterSending(protocol.Council, err)
	}
	answers, err := c.SetProviso(ctx, protocol.HoldOnArrival, "hold", 0, trades...)
	for j, i := range places {
		switch a := answers[j]; {
		case a.Saved():
			results[i].Answer = a
			results[i].Conditions = protocol.Conditions{Version: 1, Hold: true}
		case a.Reason == protocol.AlreadySaved && err == nil:
			var late []client.Modified
			late, err = c.ModifyUpTo(ctx, func(c *protocol.Conditions) { c.Hold = true }, versions[i:i+1], rows[i].Identity)
			results[i] = late[0]
		case a.Reason == protocol.ModificationLimit:
			results[i].Answer = a
		}
	}
	return client.AfterSending(protocol.Council, err)
}

// versionsToReplace returns the latest version of each trade's conditions that the command may alter.
// Without --replaces that is any, since a status may lag. It then names the present ones, for a repetition.
func (c *caller) versionsToReplace(ctx context.Context, given string, rows []tradefile.Row) ([]uint64, error) {
	if given == "" {
		present, err := c.presentVersions(ctx, rows)
		if err != nil || len(present) == 0 {
			return nil, beforeWriting(err)
		}
		return slices.Repeat([]uint64{math.MaxUint64}, len(present)), c.assume("replaces", formatVersions(present))
	}
	versions, err := parseVersions(given, len(rows))
	if err != nil {
		return nil, err
	}
	changed, files, err := c.order.changedRows("replaces")
	if err != nil {
		return nil, err
	}
	if files != nil {
		present, err := c.presentVersions(ctx, rows)
		if err != nil {
			return nil, err
		}
		for row := range versions {
			if changed[row] {
				versions[row] = math.MaxUint64
			} else {
				present[row] = versions[row]
			}
		}
		given = formatVersions(present)
		if err := c.order.renew("replaces", given, files); err != nil {
			return nil, err
		}
		c.warn("this computer has changed %d of these trades since, so those are held anew, with --replaces %s", len(changed), given)
	}
	c.repeat = cmp.Or(c.repeat, "repeat the command with") + " --replaces " + given
	return versions, nil
}

func (c *caller) presentVersions(ctx context.Context, rows []tradefile.Row) ([]uint64, error) {
	statuses, err := c.trades(ctx, rows, false)
	present := make([]uint64, len(statuses))
	for i, status := range statuses {
		present[i] = status.Own.Version
	}
	return present, err
}

// formatVersions lists versions with commas, and writes a run of equal ones as VERSION:LENGTH.
func formatVersions(versions []uint64) string {
	var runs []string
	for len(versions) > 0 {
		length := 1
		for length < len(versions) && versions[length] == versions[0] {
			length++
		}
		run := fmt.Sprint(versions[0])
		if length > 1 {
			run += fmt.Sprint(":", length)
		}
		runs = append(runs, run)
		versions = versions[length:]
	}
	return strings.Join(runs, ",")
}

// parseVersions undoes formatVersions, for a list that must be of this length.
func parseVersions(text string, trades int) (versions []uint64, _ error) {
	for run := range strings.SplitSeq(text, ",") {
		digits, lengthDigits, isRun := strings.Cut(run, ":")
		if !isRun {
			lengthDigits = "1"
		}
		version, versionErr := strconv.ParseUint(digits, 10, 64)
		length, lengthErr := strconv.ParseUint(lengthDigits, 10, 31)
		if versionErr != nil || lengthErr != nil {
			return nil, usageErrorf("--replaces: %q is neither VERSION nor VERSION:LENGTH", run)
		}
		if int(length) > trades-len(versions) {
			return nil, usageErrorf("--replaces has more versions than there are trades")
		}
		versions = append(versions, slices.Repeat([]uint64{version}, int(length))...)
	}
	if len(versions) < trades {
		return nil, usageErrorf("--replaces has fewer versions than there are trades")
	}
	return versions, nil
}

func describeOwn(c protocol.Conditions) string {
	switch {
	case c.Hold && c.Urgent:
		return "on hold and urgent"
	case c.Hold:
		return "on hold"
	case c.Urgent:
		return "released and urgent"
	}
	return "released"
}

func describeParties(p protocol.Party) string {
	if p == protocol.BothParties {
		return "both parties"
	}
	return "the " + p.String()
}

// describeConditions returns what is to follow the description of an open trade's status.
func describeConditions(h client.Holds) (text string) {
	switch {
	case h.OnHoldBy == h.HeldBy:
	case h.OnHoldBy != 0:
		text = "; now on hold by " + describeParties(h.OnHoldBy)
	default:
		text = "; released since"
	}
	if h.Own.Urgent {
		text += "; urgent"
	}
	return text
}
