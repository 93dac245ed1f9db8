package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/spf13/cobra"

	"korvane.example/korvane/api"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/progress"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/tools/statement"
	"korvane.example/korvane/protocol"
)

// An outcome is a client.Outcome as JSON has it.
type outcome struct {
	TradeDate protocol.Date `json:"trade_date"`
	TradeID   string        `json:"trade_id"`
	Venue     string        `json:"venue,omitzero"`
	Buyer     string        `json:"buyer"`
	Seller    string        `json:"seller"`
	// These two are set if the trade was matched from sides.
	BuyerReference  string `json:"buyer_reference,omitzero"`
	SellerReference string `json:"seller_reference,omitzero"`
	outcomeTerms
	PartOf protocol.PartOf `json:"part_of,omitzero"`
	client.Status
	Next    client.Cursor `json:"next,omitzero"`
	ShortOf string        `json:"short_of,omitzero"`
}

// outcomeTerms gives JSON names to protocol.Terms. The conversion compiles only while both have the same fields.
type outcomeTerms struct {
	ISIN     string `json:"isin"`
	Quantity uint64 `json:"quantity,string"`
	Cash     uint64 `json:"cash,string"`
	Shape    uint8  `json:"shape,omitzero"`
	protocol.Timing
}

func outcomeJSON(o *client.Outcome) outcome {
	return outcome{
		TradeDate:       o.TradeDate,
		TradeID:         o.TradeID,
		Venue:           o.Venue,
		Buyer:           o.Buyer,
		Seller:          o.Seller,
		BuyerReference:  o.BuyerReference,
		SellerReference: o.SellerReference,
		outcomeTerms:    outcomeTerms(o.Terms),
		PartOf:          o.PartOf,
		Status:          o.Status,
		Next:            o.Next,
	}
}

func (c *caller) describeTrade(o *client.Outcome) string {
	clauses := describeVenue(o.Venue) + describeLeg(o.PartOf, o.Timing)
	if o.SettlementDate != 0 && o.Leg() != protocol.CloseLeg {
		clauses += fmt.Sprintf(", due on %d", o.SettlementDate)
	}
	if c.isVenue() {
		return fmt.Sprintf("trade %q%s, %s", o.TradeID, clauses, describeDeal(o.Buyer, o.Seller, o.Terms, o.Cash))
	}
	if o.Buyer == c.member {
		return fmt.Sprintf("trade %q%s, %s", o.TradeID, clauses, describeOwnDeal(true, o.Seller, o.Terms))
	}
	return fmt.Sprintf("trade %q%s, %s", o.TradeID, clauses, describeOwnDeal(false, o.Buyer, o.Terms))
}

// describeVenue returns a clause to follow a trade's id, which is empty unless a venue sent the trade.
func describeVenue(venue string) string {
	if venue == "" {
		return ""
	}
	return " at " + venue
}

// describePart returns a clause to follow a trade's id, which is empty unless the trade is shaped.
func describePart(p protocol.PartOf) string {
	if p.Part == 0 {
		return ""
	}
	return fmt.Sprintf(" (part %d of %d)", p.Part, p.Parts)
}

// lastListed returns the last cycle whose outcomes can be had at once. For a list that does not end by that,
// the word of the ledgers or of the council will do, whichever comes first.
func (c *caller) lastListed(ctx context.Context, hasOwnEnd bool) (uint64, error) {
	ctx, cancel := c.limit(ctx)
	defer cancel()
	if c.isVenue() {
		return c.connections.LastCommitted(ctx)
	} else if !hasOwnEnd {
		return c.lastSettled(ctx)
	}
	type answer struct {
		cycle uint64
		err   error
	}
	answers := make(chan answer, 2)
	for _, ask := range []func(context.Context) (uint64, error){c.lastSettled, c.connections.LastCommitted} {
		go func() {
			cycle, err := ask(ctx)
			answers <- answer{cycle: cycle, err: err}
		}()
	}
	got := <-answers
	if got.err != nil {
		got = <-answers
	}
	return got.cycle, got.err
}

// lastSettled returns the last cycle that both ledgers have applied. A venue cannot ask them.
func (c *caller) lastSettled(ctx context.Context) (uint64, error) {
	ctx, cancel := c.limit(ctx)
	defer cancel()
	if err := c.CatchUp(ctx); err != nil {
		return 0, err
	}
	held, err := c.Positions(ctx, client.Query{Assets: []string{protocol.CashName}})
	return held.Cycle, err
}

// selectShards reads the flag --shards of a command that needs at least one.
func selectShards(text string, net *protocol.Network) (selected []uint32, _ error) {
	shards, err := config.ParseShards(text, net.Shards)
	if err == nil && len(shards) == 0 {
		err = errors.New("name at least one")
	}
	if err != nil {
		return nil, exitError{error: fmt.Errorf("--shards: %w", err), code: exitUsage}
	}
	for _, shard := range shards {
		selected = append(selected, uint32(shard))
	}
	return selected, nil
}

func outcomesCommand() *cobra.Command {
	var c caller
	var from client.Cursor
	var last uint64
	var follow, exceptions bool
	var shards string
	cmd := &cobra.Command{
		Use:   "outcomes",
		Short: "List what each cycle did with your obligations, and go on from where you stopped",
		Long: `Outcomes lists your obligations as they wait, or are settled, carried or rejected, in cycle order,
up to the last cycle that has settled. Three authorities agree on each.

Every row has a cursor ("next", in JSON and CSV). Give the last that you have dealt with
as --from, and you get exactly the rest, whichever nodes have come or gone meanwhile.

With millions of obligations in a cycle, use --exceptions. It leaves out what waits for its
date, and only counts what settles in the first cycle that tries it. Or divide the list among
several commands with --shards, each with a cursor of its own. A venue can list only exceptions.`,
		Example: `  korvane outcomes --member M0001 --from 12 --to 15
  korvane outcomes --member M0001 --from 15.0.14.40 --follow --json
  korvane outcomes --member M0001 --from 12 --to 12 --exceptions --shards 0-3`,
		Args: cobra.NoArgs,
	}
	cmd.Flags().TextVar(&from, "from", client.Cursor{Cycle: 1}, "the cycle or `cursor` at which to start")
	cmd.Flags().Uint64Var(&last, "to", 0, "end with this `cycle`, and wait for it if need be")
	cmd.Flags().BoolVar(&follow, "follow", false, "wait for every cycle to come, until interrupted")
	cmd.Flags().BoolVar(&exceptions, "exceptions", false, "list only what was carried, rejected or settled late")
	cmd.Flags().StringVar(&shards, "shards", "all", "list only the obligations of these `shards`, such as 0-3,8")
	annotate(cmd, aboveZero, "to")
	cmd.MarkFlagsMutuallyExclusive("to", "follow")
	return c.bindTable(cmd, func(ctx context.Context, _ []string) error {
		if c.isVenue() && !exceptions {
			return usageErrorf("a venue can list only the --exceptions among its trades")
		}
		selected, err := selectShards(shards, c.network)
		if err != nil {
			return err
		}
		settled, err := c.lastListed(ctx, last != 0 || follow)
		if err != nil {
			return err
		}
		ctx = client.AtLeast(ctx, api.PointOf(map[api.Mark]uint64{api.CycleMark: settled}))
		last = cmp.Or(last, settled)
		if follow {
			last = client.Forever
		}
		var reached atomic.Uint64
		start, end := max(from.Cycle, 1), func() {}
		whole := from == client.Cursor{Cycle: from.Cycle}
		reached.Store(start)
		if !follow && !progress.IsTerminal(cmd.OutOrStdout()) {
			end = c.showProgress("Reading cycles", func() (int64, int64) { return int64(reached.Load() - start), int64(last + 1 - start) })
		}
		out := c.table(statement.OutcomeColumns)
		read := func(ctx context.Context, last uint64, moved func()) error {
			for page, err := range c.Feed(ctx, client.Selection{From: from, Last: last, ExceptionsOnly: exceptions, OmitOnTime: true, Shards: selected}) {
				for i := range page.Outcomes {
					o := &page.Outcomes[i]
					out.add(outcomeJSON(o), func() []string { return statement.OutcomeRow(o) }, func(w io.Writer) {
						fmt.Fprintf(w, "%s  %s: %s\n", o.Next, c.describeTrade(o), describeStatus(o.Status))
					})
				}
				if err := cmp.Or(err, out.flush()); err != nil {
					return err
				}
				// A count would be partial for a cycle in the middle of which the list began.
				if cycle := page.Next.Cycle - 1; exceptions && len(page.Outcomes) == 0 && (cycle > start || whole) {
					fmt.Fprintf(cmd.ErrOrStderr(), "Cycle %d settled %d more on time.\n", cycle, page.Unlisted)
				}
				from = page.Next
				reached.Store(from.Cycle)
				moved()
			}
			return out.flush()
		}
		// Cycles that are to come take as long as they take.
		if err = c.patiently(ctx, func(ctx context.Context, moved func()) error { return read(ctx, min(last, settled), moved) }); err == nil {
			err = read(ctx, last, func() {})
		}
		end()
		switch {
		case err != nil && ctx.Err() != nil:
			return fmt.Errorf("interrupted: go on with --from %s", from)
		case err != nil:
			return fmt.Errorf("%w\nGo on with --from %s", err, from)
		}
		return nil
	})
}
