package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/tools/gateway"
	"korvane.example/korvane/internal/tools/gateway/credit"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

// creditFlags are those of gateway lend and gateway borrow.
type creditFlags struct {
	folder                                   gatewayFolder
	genesis, limit, limits, collateral, rate string
	lead                                     time.Duration
	stop                                     bool
}

func gatewayLendCommand() *cobra.Command {
	var f creditFlags
	cmd := &cobra.Command{
		Use:   "lend [BORROWER]",
		Short: "Set what a gateway lends by itself to members that are short",
		Long: `Lend lets the gateway match a borrower's repos of one cycle, within a limit and against
the bonds on your list. A loan counts until it is repaid, so to roll one needs room for it
twice. Each flag changes only its own part, at once, also at gateways that are running.
It then prints what is lent and what is left. docs/members/CREDIT.md has the rest.`,
		Example: `  korvane gateway lend M0001 --limit 2000000.00 --collateral bonds.csv --rate 3.25
  korvane gateway lend --limits limits.csv
  korvane gateway lend --stop`,
	}
	f.bind(cmd, store.Lender)
	cmd.Flags().StringVar(&f.limits, "limits", "", "CSV `file` with the columns member and limit, in place of all earlier limits")
	cmd.MarkFlagsMutuallyExclusive("limit", "limits", "stop")
	return cmd
}

func gatewayBorrowCommand() *cobra.Command {
	var f creditFlags
	cmd := &cobra.Command{
		Use:   "borrow [LENDER]",
		Short: "Have a gateway borrow by itself when the firm is short",
		Long: `Borrow has the gateway ask one lender for the cash that the firm would lack, shortly before
each cut-off, as repos of one cycle. Give the limit, the list and the rate that the lender
has given you. Each flag changes only its own part, at once, also at gateways that are
running. It then prints what is borrowed and what is left. docs/members/CREDIT.md has the rest.`,
		Example: `  korvane gateway borrow M0002 --limit 2000000.00 --collateral bonds.csv --rate 3.25
  korvane gateway borrow --stop`,
	}
	f.bind(cmd, store.Borrower)
	cmd.Flags().DurationVar(&f.lead, "lead", 0, "how long before the cut-off to ask; 0 means 10s, or less if cycles are short")
	cmd.MarkFlagsMutuallyExclusive("limit", "stop")
	return cmd
}

func (f *creditFlags) bind(cmd *cobra.Command, role store.Role) {
	cmd.Args = cobra.MaximumNArgs(1)
	genesisFlag(cmd, &f.genesis)
	cmd.Flags().StringVar(&f.limit, "limit", "", "the most cash that may be lent at once, as an `amount` with its decimal places")
	cmd.Flags().StringVar(&f.collateral, "collateral", "", "CSV `file` of the lender's eligible bonds, with the columns isin, price and haircut in percent")
	cmd.Flags().StringVar(&f.rate, "rate", "", "the interest for a year of 360 days, in `percent`; 0 at first")
	cmd.Flags().BoolVar(&f.stop, "stop", false, "make no new loans, with the member that is named or else with any")
	f.folder.bind(cmd, store.Open, func(ctx context.Context, s *store.Store, args []string) error {
		network, err := readBy(config.ReadCharter, f.genesis)
		if err != nil {
			return err
		}
		change, err := f.change(cmd, args, network.Currency)
		if err != nil {
			return exitError{error: err, code: exitUsage}
		}
		if change.Lines != nil || change.Alone || change.Bonds != nil || change.Rate != nil || change.Lead != nil {
			if err := credit.Set(ctx, s, hostUser(), role, change, network.Currency); err != nil {
				return err
			}
		}
		both, err := store.View(ctx, s, func(tx *store.Tx) *gw.GetCreditResponse { return gateway.DescribeCredit(tx, network) })
		if err != nil {
			return err
		}
		return f.print(cmd.OutOrStdout(), map[store.Role]*gw.Credit{store.Lender: both.Lending, store.Borrower: both.Borrowing}[role])
	})
}

func (f *creditFlags) change(cmd *cobra.Command, args []string, currency protocol.Currency) (c credit.Change, err error) {
	given := cmd.Flags().Changed
	named := len(args) == 1
	if named != given("limit") && !f.stop || f.lead < 0 {
		return c, errors.New("BAD_FIELD: give a member's name together with --limit or --stop, and no lead below 0")
	}
	c.Alone = given("limits") || f.stop && !named
	if named {
		if f.stop {
			f.limit = "0"
		}
		line, err := credit.ParseLine(args[0], f.limit, currency)
		if err != nil {
			return c, fmt.Errorf("BAD_FIELD: %w", err)
		}
		c.Lines = []store.Line{line}
	}
	if given("rate") {
		rate, err := credit.ParsePercent(f.rate)
		if err != nil || rate > 100*credit.Percent {
			return c, fmt.Errorf("BAD_FIELD: --rate %.40q is no percentage from 0 to 100", f.rate)
		}
		c.Rate = &rate
	}
	if given("lead") {
		c.Lead = &f.lead
	}
	if given("limits") {
		c.Lines, err = readList(f.limits, func(name string, file io.Reader) ([]store.Line, error) {
			return credit.ReadLimits(name, file, currency)
		})
	}
	if given("collateral") && err == nil {
		c.Bonds, err = readList(f.collateral, credit.ReadBonds)
	}
	return c, err
}

func readList[T any](path string, read func(string, io.Reader) ([]T, error)) ([]T, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return read(path, file)
}

func (f *creditFlags) print(out io.Writer, c *gw.Credit) error {
	text := "There is no limit, and no loan.\n"
	if f.folder.json {
		line, err := protojson.Marshal(cmp.Or(c, new(gw.Credit)))
		if err != nil {
			return err
		}
		text = string(line) + "\n"
	} else if c != nil {
		text = fmt.Sprintf("The rate is %s, and the prices are of %s.\n", c.Rate, cmp.Or(c.PricedAt, "no list"))
		for _, l := range c.Lines {
			text += fmt.Sprintf("%s: limit %s, lent %s (overdue %s), agreed %s, left %s\n", l.Counterparty, l.Limit, l.Lent, l.Overdue, l.Agreed, l.Left)
			if l.Note != "" {
				text += "  " + l.Note + "\n"
			}
		}
	}
	_, err := io.WriteString(out, text)
	return err
}
