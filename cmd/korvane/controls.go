package main

import (
	"fmt"
	"math/big"
	"sync"

	"github.com/spf13/cobra"

	"korvane.example/korvane/internal/tools/tradefile"
)

// fileFlags say what the caller knows of a file, apart from what the file says.
type fileFlags struct {
	ignore     []string
	expectRows int
	expectCash string
	lowPrices  bool
}

var fileFlagNames = []string{"ignore-columns", "expect-rows", "expect-cash", "low-prices"}

func (o *fileFlags) takeFile(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringSliceVar(&o.ignore, "ignore-columns", nil, "the `names`, or numbers, of a file's columns that are not to be read")
	flags.IntVar(&o.expectRows, "expect-rows", 0, "do nothing unless the file has so many `rows`")
	flags.StringVar(&o.expectCash, "expect-cash", "", "do nothing unless the file's cash adds up to this `amount` of minor units")
	annotate(cmd, aboveZero, "expect-rows")
}

// takeLowPrices is for a command that calls checkPrices.
func (o *fileFlags) takeLowPrices(cmd *cobra.Command) {
	cmd.Flags().BoolVar(&o.lowPrices, "low-prices", false, "send a file whose prices are near 1% of face, which is otherwise taken to be in major units")
}

// checkWhole holds a file against the control totals, and looks for a cut that those would not show.
func (o *fileFlags) checkWhole(c *caller, f *tradefile.File) error {
	if err := o.checkTotals(f); err != nil {
		return err
	}
	doubt, err := f.CheckEnd(tradefile.EndCheck{RowsCounted: o.expectRows != 0, CashAdded: o.expectCash != "", FaceValue: c.faceValue})
	if doubt != "" {
		c.warn("%s", doubt)
	}
	return err
}

// checkPrices is for a file whose rows are signed and sent at once. A total does not vouch for their units, since it is added up from the same column.
func (o *fileFlags) checkPrices(c *caller, f *tradefile.File, p purpose) error {
	if !p.books || p.offline || o.lowPrices {
		return nil
	}
	refresh := sync.OnceFunc(func() { _ = c.refresh(c.cmd.Context()) }) // If the authorities are away, nothing can be sent either.
	return f.CheckPrices(p.signs, c.network.Currency.MajorUnit(), func(isin string) uint64 {
		if _, listed := c.network.Asset(isin); !listed {
			refresh()
		}
		if _, listed := c.network.Asset(isin); !listed {
			return 0
		}
		return c.network.FaceValue(isin)
	})
}

// faceValue returns that of a unit of a security, which a motion may have listed. It is 0 if none has.
func (c *caller) faceValue(isin string) (uint64, error) {
	if _, listed := c.network.Asset(isin); !listed {
		if err := c.refresh(c.cmd.Context()); err != nil {
			return 0, fmt.Errorf("%s does not list %q, and the amendments could not be fetched: %w", c.genesis, isin, err)
		}
	}
	if _, listed := c.network.Asset(isin); !listed {
		return 0, nil
	}
	return c.network.FaceValue(isin), nil
}

func (o *fileFlags) checkTotals(f *tradefile.File) error {
	if o.expectRows != 0 && o.expectRows != len(f.Rows) {
		return fmt.Errorf("%s has %d rows, and --expect-rows says %d", f.Name, len(f.Rows), o.expectRows)
	}
	if o.expectCash == "" {
		return nil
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
		case first == i, !signs(row) && !signs(earlier), row.Outcome && row.Fault != nil && earlier.Fault == nil:
			kept = append(kept, *row)
		case !row.Outcome || row.ISIN != earlier.ISIN || row.Quantity != earlier.Quantity || row.Cash != earlier.Cash:
			repeats = append(repeats, f.Errorf(row, tradefile.TradeID,
				"line %d has the same date, parties and id, so nothing was signed: delete a copy, or give each trade an id of its own", earlier.Line))
		}
	}
	f.Rows = kept
	return firstOf(repeats)
}
