package main

import (
	"fmt"
	"math/big"
	"slices"

	"github.com/spf13/cobra"

	"korvane.example/korvane/internal/tools/tradefile"
	"korvane.example/korvane/protocol"
)

// fileFlags say what the caller knows of a file, apart from what the file says.
type fileFlags struct {
	ignore     []string
	expectRows int
	expectCash string
}

var fileFlagNames = []string{"ignore-columns", "expect-rows", "expect-cash"}

func (o *fileFlags) takeFile(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringSliceVar(&o.ignore, "ignore-columns", nil, "the `names`, or numbers, of a file's columns that are not to be read")
	flags.IntVar(&o.expectRows, "expect-rows", 0, "do nothing unless the file has so many `rows`")
	flags.StringVar(&o.expectCash, "expect-cash", "", "do nothing unless the file's cash adds up to this `amount` of minor units")
	annotate(cmd, aboveZero, "expect-rows")
}

// checkTotals holds a file against the control totals. Without one for cash, it looks for signs that the file was cut short.
func (o *fileFlags) checkTotals(f *tradefile.File, net *protocol.Network) error {
	if o.expectRows != 0 && o.expectRows != len(f.Rows) {
		return fmt.Errorf("%s has %d rows, and --expect-rows says %d", f.Name, len(f.Rows), o.expectRows)
	}
	if o.expectCash == "" {
		return f.CheckEnd(net)
	}
	if !wholeNumber.MatchString(o.expectCash) {
		return usageErrorf("--expect-cash: write a whole number of minor units, in decimal digits and nothing else")
	}
	if err := faultsOf(f); err != nil {
		return fmt.Errorf("the cash of %s cannot be added up:\n%w", f.Name, err)
	}
	want, _ := new(big.Int).SetString(o.expectCash, 10)
	if total := f.TotalCash(); total.Cmp(want) != 0 {
		return fmt.Errorf("the cash of %s adds up to %d, and --expect-cash says %d", f.Name, total, want)
	}
	return nil
}

// refuseRepeats fails if a row that the caller is to sign has the identity of another. They may be two trades, of which only
// one would settle. A list of outcomes names a trade many times, and keeps the first.
func refuseRepeats(f *tradefile.File, signs func(*tradefile.Row) bool) error {
	var repeats []error
	var kept []tradefile.Row
	for i, first := range f.Repeats() {
		row, earlier := &f.Rows[i], &f.Rows[first]
		switch {
		case first == i || !signs(row):
			kept = append(kept, *row)
		case !row.Outcome || row.ISIN != earlier.ISIN || row.Quantity != earlier.Quantity || row.Cash != earlier.Cash:
			repeats = append(repeats, f.Errorf(row, tradefile.TradeID,
				"line %d has the same date, parties and id, so nothing was signed: delete a copy, or give each trade an id of its own", earlier.Line))
		}
	}
	f.Rows = kept
	return firstOf(repeats)
}

func everyRow(*tradefile.Row) bool { return true }

// refuseUncancelled finds fault with the rows that a file sets apart from those to cancel. In a signed file
// that marks none, the column only says that the signatures are on the trades.
func refuseUncancelled(f *tradefile.File) {
	marksSome := slices.ContainsFunc(f.Rows, func(row tradefile.Row) bool { return row.Cancel })
	for i := range f.Rows {
		if row := &f.Rows[i]; row.Fault == nil && !row.Cancel && (marksSome || row.Denies(tradefile.Cancel) && !row.Signed()) {
			row.Fault = f.Errorf(row, tradefile.Cancel, "the file does not mark this row to be cancelled: delete the row, or mark it true")
		}
	}
}

// refuseParts finds fault with the rows that would book a whole shaped trade again, though they tell of one part.
func refuseParts(f *tradefile.File) {
	for i := range f.Rows {
		if row := &f.Rows[i]; row.Fault == nil && row.OfPart {
			row.Fault = f.Errorf(row, tradefile.Quantity, "this is the outcome of one part of a trade, and no trade: write what is to be booked in a file of trades")
		}
	}
}
