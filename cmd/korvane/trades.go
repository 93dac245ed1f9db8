package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/spf13/cobra"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/tools/tradefile"
	"korvane.example/korvane/protocol"
)

const tradeFileHelp = `

A file is CSV, or JSON with one obligation to a line. CSV needs a header with trade_date,
trade_id, buyer, seller, isin, quantity and cash (in minor units, such as cents). It may have
shape, settlement_date, last_day, accept_by, may_hold, cancel, currency, and the venue that
sends the trade. In the column kind, free marks a delivery that has no cash, and payment marks
cash that has no quantity. A repo has close_cash, and close_date or close_at, and may have
close_last_day. Any other column is refused, unless --ignore-columns names it.`

const (
	// faultsShown is how many of a file's faults are listed.
	faultsShown = 20
	// rowsPerChunk is how many rows one core signs or checks at a time.
	rowsPerChunk = 256
)

func signCommand() *cobra.Command {
	var c caller
	o := rowFlags{fillsTerms: true}
	var cancel bool
	var parts uint8
	cmd := &cobra.Command{
		Use:   "sign [FILE]",
		Short: "Sign trades as their buyer or seller",
		Long: `Sign prints the trades in FILE or standard input, or the one that the flags describe, with
your signature, for the other party to countersign. If any is wrong it prints none, and
says where. It sends nothing.` + tradeFileHelp + `
With --trade-date or --venue, the file need not have that column. Where it has, they must agree.
A cancellation by flags needs --trade-date, since one with a wrong date cancels another trade.

A shaped trade is divided into a half, a quarter and so on, and each part settles or fails
by itself. With --shape, each trade that has no shape gets that many parts, or as many as
leave each part a unit and a cent. A cancellation must have the same shape as its trade.
A payment alone or a repo can have none.

A repo is a trade with a close, at which the seller gets the quantity back and pays --close-cash.
One signature covers both legs. With --kind it is a loan of bonds or of cash.

Nothing settles before its settlement date, and a trade with a date is tried until its
last day. A trade with --accept-by is saved only for a cycle that closes by then. These
flags and --may-hold apply to each trade that does not have that term already.`,
		Example: `  korvane sign --member M0001 trades.csv > signed.csv
  korvane sign --member M0001 --cancel mistakes.csv > cancel.csv
  korvane sign --member M0001 --buyer M0001 --seller M0002 --trade-id T1 \
      --isin XS0000000009 --quantity 100 --cash 995000 > half.json
  korvane sign --member M0001 --buyer M0002 --seller M0001 --trade-id F1 \
      --isin XS0000000009 --quantity 100 --kind free > half.json
  korvane sign --member M0001 --buyer M0001 --seller M0002 --trade-id R1 --isin XS0000000009 \
      --quantity 100 --cash 995000 --close-date 20270105 --close-cash 995083 > half.json`,
		Args: cobra.MaximumNArgs(1),
	}
	o.nameTrade(cmd)
	o.giveTerms(cmd)
	cmd.Flags().Uint8Var(&parts, "shape", 0, "divide each trade into up to so many `parts`, from 2 to 16")
	cmd.Flags().BoolVar(&cancel, "cancel", false, "sign the trades' cancellations instead")
	return c.bind(cmd, func(ctx context.Context, args []string) error {
		switch {
		case parts == 1 || parts > protocol.MaxParts:
			return usageErrorf("give --shape from 2 to %d parts", protocol.MaxParts)
		case cancel && o.given(cmd) && !cmd.Flags().Changed("trade-date"):
			return usageErrorf("give the --trade-date of the trade that is to be cancelled")
		}
		p := toSign
		if cancel {
			p = toSignCancellations
		}
		f, err := o.read(&c, args, p)
		if err == nil && cancel {
			err = c.completeOutcomes(ctx, f)
		}
		if err != nil {
			return err
		}
		for i := range f.Rows {
			row := &f.Rows[i]
			if o.MayHold && row.Denies(tradefile.MayHold) && row.Fault == nil {
				row.Fault = f.Errorf(row, tradefile.MayHold, "--may-hold says true, and the row says false")
			}
			if row.Shape == 0 && row.Divisible() {
				row.Terms = row.Shaped(int(parts))
			} else if row.Shape == 0 {
				row.Shape = parts // It is refused.
			}
			row.SettlementDate = cmp.Or(row.SettlementDate, o.SettlementDate)
			row.LastDay = cmp.Or(row.LastDay, o.LastDay)
			row.AcceptByMS = cmp.Or(row.AcceptByMS, o.AcceptByMS)
			row.MayHold = row.MayHold || o.MayHold
			if cancel && (!row.Cancel || c.signedAsTrade(row.Obligation)) {
				row.Obligation = row.Cancellation()
			}
		}
		return c.signAll(ctx, f, protocol.MissingSignature)
	})
}

func countersignCommand() *cobra.Command {
	var c caller
	var file rowFlags
	var cancel bool
	cmd := &cobra.Command{
		Use:   "countersign [FILE]",
		Short: "Add your signature to trades that the other party has signed",
		Long: `Countersign prints the trades in FILE or standard input with both signatures. Read them
first: anyone may then submit them, and they bind you. If any is wrong, or lacks the other
party's signature, it prints none, and says where. It sends nothing.` + tradeFileHelp,
		Example: `  korvane countersign --member M0002 signed.csv > agreed.csv
  korvane countersign --member M0002 --cancel cancel.csv > cancelled.csv`,
		Args: cobra.MaximumNArgs(1),
	}
	cmd.Flags().BoolVar(&cancel, "cancel", false, "the rows are cancellations")
	file.takeFile(cmd)
	return c.bind(cmd, func(ctx context.Context, args []string) error {
		p := toSign
		if cancel {
			p = toCountersignCancellations
		}
		f, err := file.read(&c, args, p)
		if err != nil {
			return err
		}
		return c.signAll(ctx, f, protocol.OK)
	})
}

// signAll signs every row and prints them, unless one has a fault other than the one allowed.
func (c *caller) signAll(ctx context.Context, f *tradefile.File, allowed protocol.Reason) error {
	var done atomic.Int64
	end := c.showProgress("Signing", func() (int64, int64) { return done.Load(), int64(len(f.Rows)) })
	chunks, reasons := slices.Collect(slices.Chunk(f.Rows, rowsPerChunk)), make([]protocol.Reason, len(f.Rows))
	check := func(net *protocol.Network, chunk int) {
		copy(reasons[chunk*rowsPerChunk:], net.CheckObligations(obligationsOf(chunks[chunk])))
	}
	parallel.Each(len(chunks), func(chunk int) {
		for i := 0; i < len(chunks[chunk]) && ctx.Err() == nil; i++ {
			if row := &chunks[chunk][i]; row.Fault == nil && row.FromVenue() {
				row.Fault = f.Errorf(row, tradefile.Venue, "only its venue signs it: leave the venue out to sign it yourselves, or use --cancel")
			} else if row.Fault == nil {
				if err := c.SignObligation(&row.Obligation); err != nil {
					row.Fault = f.Errorf(row, tradefile.Buyer, "%w", err)
				}
			}
		}
		if ctx.Err() == nil {
			check(c.network, chunk)
			done.Add(int64(len(chunks[chunk])))
		}
	})
	end()
	// A member, a security or a key may be newer than the genesis. Only the authorities can say that it is not.
	var unanswered, doubt error
	if slices.ContainsFunc(reasons, protocol.Reason.Dated) {
		unanswered = c.refresh(ctx)
		parallel.Each(len(chunks), func(chunk int) { check(c.network, chunk) })
	}
	for i, reason := range reasons {
		row := &f.Rows[i]
		if row.Fault != nil || reason == protocol.OK || reason == allowed {
			continue
		}
		column := tradefile.Blame(c.network, &row.Obligation, reason, c.member)
		if reason.Dated() && unanswered != nil {
			row.Fault = f.Errorf(row, column, "%s, unless an amendment has changed that", reason)
			doubt = fmt.Errorf("the amendments could not be fetched: %w", unanswered)
		} else {
			row.Fault = f.Errorf(row, column, "%w", &client.RefusedError{Reason: reason})
		}
	}
	if err := errors.Join(ctx.Err(), faultsOf(f), doubt); err != nil {
		return err
	}
	f.CSV = f.CSV && !c.json
	w := bufio.NewWriter(c.cmd.OutOrStdout())
	return errors.Join(f.Write(w), w.Flush())
}

// faultless fails if any of the rows that have just been read has a fault.
func faultless(f *tradefile.File, err error) (*tradefile.File, error) {
	if err != nil {
		return nil, err
	}
	return f, faultsOf(f)
}

// faultsOf lists the first of a file's faults, for commands that cannot skip a row.
func faultsOf(f *tradefile.File) error {
	var faults []error
	for i := range f.Rows {
		if fault := f.Rows[i].Fault; fault != nil {
			faults = append(faults, fault)
		}
	}
	return firstOf(faults)
}

func firstOf(faults []error) error {
	if more := len(faults) - faultsShown; more > 0 {
		faults = append(faults[:faultsShown], fmt.Errorf("and %d more", more))
	}
	return errors.Join(faults...)
}

func obligationsOf(rows []tradefile.Row) []protocol.Obligation {
	obligations := make([]protocol.Obligation, len(rows))
	for i := range rows {
		obligations[i] = rows[i].Obligation
	}
	return obligations
}

func identitiesOf(rows []protocol.Obligation) []protocol.Identity {
	identities := make([]protocol.Identity, len(rows))
	for i := range rows {
		identities[i] = rows[i].Identity
	}
	return identities
}
