package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/textfile"
	"korvane.example/korvane/internal/tools/servicing"
	"korvane.example/korvane/internal/tools/statement"
	"korvane.example/korvane/protocol"
)

func holdersCommand() *cobra.Command {
	var list servicing.List
	var day protocol.Date
	c := caller{issues: new("a security")}
	cmd := &cobra.Command{
		Use:   "holders",
		Short: "As TitleNet's issuer, list who held a security at the end of a cycle",
		Long: `Holders lists each member's units of one security, and how many of those are pledged as margin or
guarantee. Two replicas agree on it. Bonds in a repo count for the member that holds them.
What has moved since the last cycle settled is in the next cycle's list.
If the cycle lies in the gap of a recovery, it prints the list, says LOST_HISTORY, and exits with 3.

Give the output of --csv to the paying agent, for 'korvane coupon' and 'korvane redeem'.`,
		Example: `  korvane holders --isin XS0000000009 --day 20270114 --csv > holders.csv`,
		Args:    cobra.NoArgs,
	}
	cmd.Flags().StringVar(&list.ISIN, "isin", "", "the security")
	cmd.Flags().Uint64Var(&list.Cycle, "cycle", 0, "the record cycle (default the last that has settled)")
	cmd.Flags().Uint32Var((*uint32)(&day), "day", 0, "the record date, as `YYYYMMDD`, which stands for that day's last cycle")
	annotate(cmd, aboveZero, "cycle", "day")
	cmd.MarkFlagsMutuallyExclusive("cycle", "day")
	cobra.CheckErr(cmd.MarkFlagRequired("isin"))
	return c.bindTable(cmd, func(ctx context.Context, _ []string) (err error) {
		list.Cycle, err = c.recordCycle(ctx, list.Cycle, day)
		if err != nil {
			return err
		}
		if err := c.patiently(ctx, func(ctx context.Context, _ func()) (err error) {
			list.Holders, err = c.Holders(ctx, list.ISIN, list.Cycle)
			return err
		}); err != nil {
			return err
		}
		out, outstanding := c.table(servicing.Columns), list.Outstanding()
		for _, h := range list.Holders {
			line := map[string]any{"member": h.Member, "quantity": fmt.Sprint(h.Quantity), "pledged": fmt.Sprint(h.Pledged), "cycle": list.Cycle, "isin": list.ISIN}
			out.add(line, func() []string { return list.Cells(h, outstanding) }, func(w io.Writer) {
				fmt.Fprintf(w, "%s holds %d, of which %d are pledged\n", h.Member, h.Quantity, h.Pledged)
			})
		}
		if !c.json && !c.csv {
			fmt.Fprintf(out.out, "%d holders have %d of %s, after cycle %d\n", len(list.Holders), outstanding, list.ISIN, list.Cycle)
		}
		if err := out.flush(); err != nil {
			return err
		}
		return c.checkGaps(ctx, list.Cycle)
	})
}

// checkGaps comes after the list is printed, since the issuer needs even a doubtful one, to correct it.
func (c *caller) checkGaps(ctx context.Context, cycle uint64) error {
	if err := c.refresh(ctx); err != nil {
		return err
	}
	ctx, cancel := c.limit(ctx)
	defer cancel()
	return servicingError(servicing.CheckGaps(ctx, c.network.Amendments(), c.network.Recoveries(), c.Handle, cycle))
}

// recordCycle returns the cycle that was given, or a day's last, or else the last that has settled. It fails for one that has not closed.
func (c *caller) recordCycle(ctx context.Context, cycle uint64, day protocol.Date) (uint64, error) {
	if day != 0 && !day.Valid() {
		return 0, usageErrorf("--day: give a real day, such as 20270104")
	}
	if day == 0 && cycle == 0 {
		ctx, cancel := c.limit(ctx)
		defer cancel()
		return c.connections.LastCommitted(ctx)
	}
	if err := c.refresh(ctx); err != nil { // A motion may have changed the schedule.
		return 0, err
	}
	if day != 0 {
		period, _ := statement.Day(c.network, day, c.network.LastCycle())
		cycle = period.Last
	}
	if cycle > c.network.Due(time.Now()) {
		return 0, exitError{error: fmt.Errorf("%s: cycle %d closes only at %s", protocol.NotReady, cycle, c.network.Cutoff(min(cycle, c.network.LastCycle())).UTC().Format(time.RFC3339)), code: exitNo}
	}
	return cycle, nil
}

func couponCommand() *cobra.Command {
	var c caller
	var coupon servicing.Coupon
	var percent, period string
	cmd := &cobra.Command{
		Use:   "coupon [FILE]",
		Short: "As a paying agent, pay a coupon to each holder in a list",
		Long: `Coupon pays each holder in FILE or standard input, which is what 'korvane holders --csv' prints.
Each gets its face amount, pledged or not, times --percent and --period, rounded down to a minor unit.
If you lack the total, it says so and pays nobody.

The security and --date name the coupon. Repeat the command from any computer, at any time: it pays
only those who are still unpaid. Another rate, or the list of another cycle, is COUPON_DIFFERS.
It can pay about 8,000 holders in one cycle. With more, it waits up to --timeout for the next.`,
		Example: `  korvane coupon --member M0003 --date 20270115 --percent 4.25 --period 1/2 holders.csv`,
	}
	cmd.Flags().Uint32Var((*uint32)(&coupon.Date), "date", 0, "the day on which the coupon is due, as `YYYYMMDD`")
	cmd.Flags().StringVar(&percent, "percent", "", "the interest for a year, in percent of the face amount, such as 4.25")
	cmd.Flags().StringVar(&period, "period", "", "the part of a year that the coupon is for, such as 1, 1/2 or 182/365")
	for _, name := range []string{"date", "percent", "period"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	return c.bindAgent(cmd, protocol.ReserveLedger, func(ctx context.Context, list *servicing.List) (_ servicing.Run, err error) {
		coupon.List = list
		coupon.Rate, err = servicing.ParseRate(percent, period)
		if err != nil {
			return nil, err
		}
		return coupon.Begin(ctx, c.network, c.Handle)
	})
}

func redeemCommand() *cobra.Command {
	var c caller
	var percent string
	cmd := &cobra.Command{
		Use:   "redeem [FILE]",
		Short: "As a paying agent, offer to buy back each holder's bonds",
		Long: `Redeem offers each holder in FILE or standard input, which is what 'korvane holders --csv' prints, cash
for the bonds that it has not pledged. If you lack the total, it says so and offers nothing.
A holder answers with 'korvane accept-redemption', and the next cycle swaps its bonds for your cash.
One that does not answer keeps its bonds. TitleNet's issuer burns those that you have bought.

Repeat the command with the same list to see who has answered. Repeat it with a new list to offer for bonds
that have been released or have changed hands, or after offers have expired. It withdraws what is out of date.`,
		Example: `  korvane redeem --member M0003 holders.csv`,
	}
	cmd.Flags().StringVar(&percent, "percent", "100", "the price, in percent of the face amount")
	return c.bindAgent(cmd, protocol.Council, func(ctx context.Context, list *servicing.List) (servicing.Run, error) {
		price, err := servicing.ParseRate(percent, "1")
		if err != nil {
			return nil, err
		}
		return servicing.Redemption{List: list, Price: price}.Begin(ctx, c.connections, c.Handle)
	})
}

// bindAgent has a command read a list of holders, begin a run, and send all of that to a group.
func (c *caller) bindAgent(cmd *cobra.Command, group protocol.Group, begin func(context.Context, *servicing.List) (servicing.Run, error)) *cobra.Command {
	var dry bool
	cmd.Args = cobra.MaximumNArgs(1)
	cmd.Flags().BoolVar(&dry, "dry-run", false, "check everything and say what is due, but send nothing")
	return c.bindTable(cmd, func(ctx context.Context, args []string) error {
		list, err := c.readHolders(ctx, args)
		if err != nil {
			return err
		}
		var run servicing.Run
		if err := c.patiently(ctx, func(ctx context.Context, _ func()) (err error) {
			run, err = begin(ctx, list)
			return err
		}); err != nil {
			return servicingError(beforeWriting(err))
		}
		c.repeat = "repeat the command"
		for more := !dry; more && err == nil; {
			err = c.send(ctx, group, func(ctx context.Context) (err error) {
				more, err = run.Step(ctx)
				return err
			})
		}
		if _, refused := errors.AsType[*servicing.Refusal](err); refused {
			return servicingError(err)
		}
		return cmp.Or(err, c.printEntitlements(run.Entitlements()))
	})
}

func (c *caller) readHolders(ctx context.Context, args []string) (*servicing.List, error) {
	if err := c.requireAccounts(); err != nil {
		return nil, err
	}
	name, file, err := readInput(c.cmd, args)
	if err != nil {
		return nil, err
	}
	if err := c.refresh(ctx); err != nil {
		return nil, beforeWriting(err)
	}
	return servicing.ReadList(c.network, name, file)
}

// servicingError gives a refusal its exit code.
func servicingError(err error) error {
	switch r, ok := errors.AsType[*servicing.Refusal](err); {
	case !ok:
		return err
	case r.Reason == servicing.BadRate:
		return exitError{error: r, code: exitUsage}
	default:
		return exitError{error: r, code: exitNo}
	}
}

// printEntitlements prints a line for each holder, and the sums. It fails if any is refused.
func (c *caller) printEntitlements(all []servicing.Entitlement) error {
	out := c.table([]string{"member", "quantity", "pledged", "cash", "state", "reason", "id"})
	var states []servicing.State
	var refusal protocol.Reason
	for _, e := range all {
		if !slices.Contains(states, e.State) {
			states = append(states, e.State)
		}
		if e.State == servicing.Refused {
			refusal = e.Reason
		}
		quantity := fmt.Sprint(e.Quantity)
		pledged := fmt.Sprint(e.Pledged)
		cash := fmt.Sprint(e.Cash)
		line := map[string]any{"member": e.Member, "quantity": quantity, "pledged": pledged, "cash": cash, "state": e.State, "reason": e.Reason, "id": e.ID}
		cells := []string{textfile.Inert(e.Member), quantity, pledged, cash, string(e.State), string(e.Reason), e.ID}
		out.add(line, func() []string { return cells }, func(w io.Writer) {
			fmt.Fprintf(w, "%s, with %d of which %d are pledged, gets %d: %s\n", e.Member, e.Quantity, e.Pledged, e.Cash, strings.TrimSpace(string(e.State)+" "+string(e.Reason)))
		})
	}
	for _, state := range states {
		if cash, holders := servicing.Total(all, state); !c.json && !c.csv {
			fmt.Fprintf(out.out, "%s: %s %s, for %d of %d holders\n", state, c.network.Currency.Decimal(cash), c.network.Currency.Code, holders, len(all))
		}
	}
	if err := out.flush(); err != nil || refusal == protocol.OK {
		return err
	}
	_, refused := servicing.Total(all, servicing.Refused)
	return exitError{error: fmt.Errorf("%d of %d holders were refused, and the others stand. Repeat the command once this is put right: %s", refused, len(all), refusal), code: exitNo}
}

func acceptRedemptionCommand() *cobra.Command {
	var c caller
	var wanted servicing.Acceptance
	var percent string
	cmd := &cobra.Command{
		Use:   "accept-redemption",
		Short: "As a holder, sell your bonds to the paying agent that redeems them",
		Long: `Accept-redemption finds the agent's open offer for your bonds, and sends the side that matches it.
The next cycle then swaps the bonds for the cash, or moves neither.

Any member can send an offer, so take --agent and --percent from the bond's own terms. Nothing is signed
for a lower price (LOW_PRICE), or for bonds that you have pledged or sold since (SHORTFALL).
Once the offer is accepted, a repeat finds NO_OFFER. 'korvane allegements' lists the offers that wait for you.`,
		Example: `  korvane accept-redemption --member M0001 --agent M0003 --isin XS0000000009`,
		Args:    cobra.NoArgs,
	}
	cmd.Flags().StringVar(&wanted.Agent, "agent", "", "the member that the bond's issuer has named to redeem it")
	cmd.Flags().StringVar(&wanted.ISIN, "isin", "", "the security")
	cmd.Flags().StringVar(&percent, "percent", "100", "the lowest price to accept, in percent of the face amount")
	return c.bind(cmd, func(ctx context.Context, _ []string) (err error) {
		wanted.Price, err = servicing.ParseRate(percent, "1")
		if err := cmp.Or(servicingError(err), c.requireAccounts()); err != nil {
			return err
		}
		if err := c.refresh(ctx); err != nil {
			return beforeWriting(err)
		}
		reading, cancel := c.limit(ctx)
		defer cancel()
		side, err := wanted.Find(reading, c.network, c.Handle)
		if err != nil {
			return servicingError(beforeWriting(err))
		}
		return c.acceptRedemption(ctx, side)
	}, "agent", "isin")
}

// acceptRedemption sends a holder's side. If the offer has just ended it withdraws that again, which the agent could otherwise match on any later day.
func (c *caller) acceptRedemption(ctx context.Context, side protocol.Obligation) error {
	var answers []client.Answer
	withdrawn := false
	c.repeat = "repeat the command, and see 'korvane unmatched'"
	err := c.send(ctx, protocol.Council, func(ctx context.Context) (err error) {
		answers, err = c.SendSides(ctx, side)
		if err == nil && answers[0].Kept() {
			answers, err = c.WithdrawSides(ctx, side.SideID())
			withdrawn = answers[0].Saved()
			err = client.AfterSending(protocol.Council, err)
		}
		return err
	})
	switch {
	case err != nil:
		return err
	case withdrawn:
		return exitError{error: fmt.Errorf("%s: The offer has just ended, and you keep your bonds. Repeat the command for any new one", servicing.NoOffer), code: exitNo}
	case !answers[0].Saved() && answers[0].Reason != protocol.AlreadyMatched:
		return &client.RefusedError{Reason: answers[0].Reason}
	}
	cycle := answers[0].Cycle
	line := map[string]any{
		"trade_date": side.TradeDate, "trade_id": side.TradeID, "buyer": side.Buyer, "seller": side.Seller,
		"isin": side.ISIN, "quantity": fmt.Sprint(side.Quantity), "cash": fmt.Sprint(side.Cash), "cycle": cycle,
	}
	return c.print(line, func(w io.Writer) {
		fmt.Fprintf(w, "accepted for cycle %d: %s redeems %d of %s for %d (trade %q of %d)\n", cycle, side.Buyer, side.Quantity, side.ISIN, side.Cash, side.TradeID, side.TradeDate)
	})
}
