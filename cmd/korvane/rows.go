package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/progress"
	"korvane.example/korvane/internal/tools/tradefile"
	"korvane.example/korvane/protocol"
)

// rowFlags describe one row in place of a file. Commands get their rows from read, which lets no flag go unused.
type rowFlags struct {
	protocol.Obligation
	acceptBy  string
	closing   closeFlags
	reference ownReference
	fileFlags

	// key is the flag without which a file is read.
	key string
	// fillsTerms says that the command gives the rows of a file those of fillingFlags that they lack.
	fillsTerms bool
}

// fillingFlags are the terms that sign applies to a whole file.
var fillingFlags = []string{"shape", "settlement-date", "last-day", "accept-by", "may-hold"}

// commonFlags say nothing of a row. Every other flag is refused beside a file, unless read applies it.
var commonFlags = []string{"member", "genesis", "key", "timeout", "json", "csv", "wait", "cancel", "clear", "replaces"}

func identityFlags(cmd *cobra.Command, id *protocol.Identity) {
	flags := cmd.Flags()
	flags.StringVar(&id.Buyer, "buyer", "", "the member who pays")
	flags.StringVar(&id.Seller, "seller", "", "the member who delivers")
	flags.StringVar(&id.TradeID, "trade-id", "", "the parties' id for the trade")
	flags.StringVar(&id.Venue, "venue", "", "the venue that sent the trade, if one did")
	tradeDateFlag(cmd, &id.TradeDate)
}

func tradeDateFlag(cmd *cobra.Command, date *protocol.Date) {
	cmd.Flags().Uint32Var((*uint32)(date), "trade-date", uint32(protocol.DateOf(time.Now())), "the trade date in UTC, as `YYYYMMDD`")
	annotate(cmd, aboveZero, "trade-date")
}

// nameTrade adds the flags that name a trade.
func (r *rowFlags) nameTrade(cmd *cobra.Command) {
	r.key = "trade-id"
	r.takeFile(cmd)
	identityFlags(cmd, &r.Identity)
	if r.fillsTerms {
		cmd.MarkFlagsRequiredTogether("buyer", "seller", "trade-id")
	} else {
		r.reference.flag(cmd)
	}
}

// nameSide adds the flags that name one of the member's sides.
func (r *rowFlags) nameSide(cmd *cobra.Command) {
	r.key = "reference"
	r.takeFile(cmd)
	flags := cmd.Flags()
	flags.StringVar(&r.Side.Reference, "reference", "", "your own name for the side")
	flags.StringVar(&r.Buyer, "buyer", "", "the member who pays")
	flags.StringVar(&r.Seller, "seller", "", "the member who delivers")
	flags.StringVar(&r.TradeID, "trade-id", "", "the id that both parties give the trade, if they have one")
	tradeDateFlag(cmd, &r.TradeDate)
	annotate(cmd, mayBeEmpty, "trade-id")
	cmd.MarkFlagsRequiredTogether("reference", "buyer", "seller")
}

// giveTerms adds the flags for all of a trade's terms but its shape.
func (r *rowFlags) giveTerms(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&r.ISIN, "isin", "", "the security")
	flags.Uint64Var(&r.Quantity, "quantity", 0, "units that the seller delivers")
	flags.Uint64Var(&r.Cash, "cash", 0, "what the buyer pays, in minor units such as cents")
	flags.Uint32Var((*uint32)(&r.SettlementDate), "settlement-date", 0, "the first day on which to settle, as `YYYYMMDD`")
	flags.Uint32Var((*uint32)(&r.LastDay), "last-day", 0, "the last day on which to try, as `YYYYMMDD`")
	flags.StringVar(&r.acceptBy, "accept-by", "", "the `time` after which it is not accepted, such as 2027-01-04T17:00:00Z")
	flags.BoolVar(&r.MayHold, "may-hold", false, "let either party hold the trade back from settlement")
	flags.Var(kindFlag{kind: &r.Kind}, "kind", "sale, or free for a delivery with no --cash, or payment for cash with no --quantity")
	r.closing.add(cmd, &r.Timing)
	cmd.MarkFlagsRequiredTogether(r.key, "isin")
}

// requireAmounts fails if the flags give terms, but not each amount that their kind has.
func (r *rowFlags) requireAmounts(cmd *cobra.Command) error {
	switch flags := cmd.Flags(); {
	case flags.Lookup("kind") == nil:
	case r.Kind.HasQuantity() && !flags.Changed("quantity"):
		return usageErrorf("give --quantity, or --kind payment for a payment alone")
	case r.Kind.HasCash() && !flags.Changed("cash"):
		return usageErrorf("give --cash, or --kind free for a delivery free of payment")
	}
	return nil
}

// given reports whether the flags describe a row.
func (r *rowFlags) given(cmd *cobra.Command) bool { return r.key != "" && cmd.Flags().Changed(r.key) }

// read returns the one row that the flags describe, or else those of a file, as they are vetted for a purpose.
func (r *rowFlags) read(c *caller, args []string, p purpose) (*tradefile.File, error) {
	f, err := r.parse(c, args, p)
	if err != nil {
		return nil, err
	}
	if err := c.vet(c.cmd.Context(), f, p); err != nil || r.given(c.cmd) {
		return f, err
	}
	return f, r.checkPrices(c, f, p)
}

func (r *rowFlags) parse(c *caller, args []string, p purpose) (f *tradefile.File, err error) {
	r.AcceptByMS, err = tradefile.ParseTime(r.acceptBy)
	if err != nil {
		return nil, usageErrorf("--accept-by: %w", err)
	}
	if p.kind == tradefile.SavedTrades && r.key != "" {
		r.key, err = r.reference.key(c.cmd)
		if err != nil {
			return nil, err
		}
	}
	if !r.given(c.cmd) {
		f, err = r.readFile(c, args, p.kind)
		if err == nil && p.readsVersions {
			err = c.recall(identitiesOf(obligationsOf(f.Rows)))
		}
		return f, err
	}
	if len(args) > 0 {
		return nil, usageErrorf("give either a file or --%s", r.key)
	}
	if err := cmp.Or(refuseFlags(c.cmd, "without a file", fileFlagNames...), r.requireAmounts(c.cmd), r.closing.apply(c.cmd, &r.Timing)); err != nil {
		return nil, err
	}
	if p.signs != nil && !p.offline {
		if err := c.recall(nil); err != nil {
			return nil, err
		}
	}
	if p.signs != nil && !c.cmd.Flags().Changed("trade-date") {
		if err := c.assume("trade-date", r.TradeDate); err != nil {
			return nil, err
		}
	}
	if err := r.reference.resolve(c, &r.Identity); err != nil {
		return nil, err
	}
	return &tradefile.File{Name: "the flags", Rows: []tradefile.Row{{Obligation: r.Obligation}}}, nil
}

// readFile reads a file or standard input. Its rows take --trade-date and --venue where they have none.
func (r *rowFlags) readFile(c *caller, args []string, kind tradefile.Kind) (_ *tradefile.File, err error) {
	cmd := c.cmd
	var date protocol.Date
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		switch name := flag.Name; {
		case name == "trade-date":
			date = r.TradeDate
		case name == "venue", slices.Contains(commonFlags, name), slices.Contains(fileFlagNames, name), r.fillsTerms && slices.Contains(fillingFlags, name):
		default:
			err = usageErrorf("--%s describes one row: in a file, give it as a column", name)
		}
	})
	if err != nil {
		return nil, err
	}
	name, data, err := readInput(cmd, args)
	if err != nil {
		return nil, err
	}
	f, err := tradefile.Parse(name, data, tradefile.Options{
		Kind: kind, Date: date, Currency: c.network.Currency.Code, Ignore: r.ignore, SignatureHolds: c.signatureChecker(cmd.Context()),
	})
	if err != nil {
		return nil, err
	}
	for i := range f.Rows {
		if err := completeIdentity(f, &f.Rows[i], date, r.Venue); err != nil {
			return nil, exitError{error: err, code: exitUsage}
		}
	}
	return f, r.checkWhole(c, f)
}

// completeIdentity gives a row the trade date and the venue that the flags name, if they do. It fails if the row is of another trade.
func completeIdentity(f *tradefile.File, row *tradefile.Row, date protocol.Date, venue string) error {
	switch {
	case row.Fault != nil:
		return nil
	case date != 0 && row.TradeDate != 0 && row.TradeDate != date:
		return f.Errorf(row, tradefile.TradeDate, "--trade-date says %d, and the row says %d", date, row.TradeDate)
	case venue != "" && row.Venue != "" && row.Venue != venue:
		return f.Errorf(row, tradefile.Venue, "--venue says %s, and the row says %s", venue, row.Venue)
	case venue != "" && row.Venue == "" && row.Signed():
		return f.Errorf(row, tradefile.Venue, "--venue says %s, and the row is signed as a trade with no venue", venue)
	}
	row.TradeDate = cmp.Or(row.TradeDate, date)
	row.Venue = cmp.Or(row.Venue, venue)
	return nil
}

func readInput(cmd *cobra.Command, args []string) (name string, data []byte, err error) {
	if len(args) > 0 && args[0] != "-" {
		data, err = os.ReadFile(args[0])
		return args[0], data, err
	}
	if len(args) == 0 && progress.IsTerminal(os.Stdin) {
		return "", nil, usageErrorf("give a file: see '%s --help'", cmd.CommandPath())
	}
	data, err = io.ReadAll(cmd.InOrStdin())
	return "standard input", data, err
}

// claimForVenue spares a venue naming itself in each row. A row that a party has signed stays the trade that was signed.
func (c *caller) claimForVenue(f *tradefile.File) {
	if !c.isVenue() {
		return
	}
	for i := range f.Rows {
		if row := &f.Rows[i]; !row.Signed() {
			row.Venue = cmp.Or(row.Venue, c.member)
		}
	}
}

// warnOfAbsent warns of the cancellations whose trade has not arrived. That is allowed, so that they can
// overtake it. More often the name is wrong, and what was meant stays live.
func (c *caller) warnOfAbsent(ctx context.Context, rows []protocol.Obligation, into []*answered) {
	ctx, cancel := c.asideLimit(ctx)
	defer cancel()
	statuses, _ := c.Status(ctx, identitiesOf(rows)...) // One that goes unanswered has no state.
	for i, status := range statuses {
		if trade := describeIdentity(rows[i].Identity); status.State == client.Unknown {
			c.warn("row %d: no %s had been saved. One with another name is not affected.", into[i].Row, trade)
		} else if status.State == "" && status.Reason == protocol.OK {
			c.warn("row %d: it could not be checked in time whether a %s had been saved. One with another name is not affected.", into[i].Row, trade)
		}
	}
}

func describeIdentity(id protocol.Identity) string {
	return fmt.Sprintf("trade %q of %d%s", id.TradeID, id.TradeDate, cmp.Or(describeVenue(id.Venue), " with no venue"))
}

func describeSideID(id protocol.SideID) string {
	if id.TradeID == "" {
		return fmt.Sprintf("side %q of %d with no trade id", id.Reference, id.TradeDate)
	}
	return fmt.Sprintf("side %q of %d with the trade id %q", id.Reference, id.TradeDate, id.TradeID)
}
