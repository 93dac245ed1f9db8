package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/tradefile"
	"korvane.example/korvane/protocol"
)

// closeFlags say when a repo closes.
type closeFlags struct {
	date protocol.Date
	at   string
}

// add adds the flags that make a trade a repo.
func (c *closeFlags) add(cmd *cobra.Command, t *protocol.Timing) {
	flags := cmd.Flags()
	flags.Uint32Var((*uint32)(&c.date), "close-date", 0, "make it a repo or a loan, which closes at the start of this day in UTC, as `YYYYMMDD`")
	flags.StringVar(&c.at, "close-at", "", "the same, for a close at a `time` such as 2027-01-04T15:00:00Z")
	flags.Uint64Var(&t.CloseCash, "close-cash", 0, "what the seller pays at the close, as it gets the quantity back")
	flags.Uint32Var((*uint32)(&t.CloseLastDay), "close-last-day", 0, "the last day on which to try the close, as `YYYYMMDD` (default 30 days after it)")
	annotate(cmd, aboveZero, "close-date", "close-last-day")
}

// apply gives the terms their close. It fails unless the flags give all that a close needs, or none of it.
func (c *closeFlags) apply(cmd *cobra.Command, t *protocol.Timing) error {
	at, err := tradefile.ParseTime(c.at)
	if err != nil {
		return usageErrorf("--close-at: %w", err)
	}
	t.CloseMS, err = tradefile.CloseTime(c.date, at)
	switch flags := cmd.Flags(); {
	case err != nil:
		return usageErrorf("--close-date %d %w", c.date, err)
	case t.CloseMS == 0 && (flags.Changed("close-cash") || flags.Changed("close-last-day")):
		return usageErrorf("say when the repo closes, with --close-date or --close-at")
	case t.CloseMS != 0 && t.Kind.HasCash() && !flags.Changed("close-cash"):
		return usageErrorf("give --close-cash, which is what the seller pays at the close")
	}
	return nil
}

// describeClose returns a clause to follow a deal, which is empty unless the terms have a close.
func describeClose(t protocol.Timing, cash any) string {
	switch {
	case !t.HasClose():
		return ""
	case t.Kind == protocol.FreeDelivery:
		return fmt.Sprintf(", as a loan to be returned %s", describeCloseTime(t.CloseMS))
	case t.Kind == protocol.PaymentAlone:
		return fmt.Sprintf(", as a loan to be repaid with %v %s", cash, describeCloseTime(t.CloseMS))
	}
	return fmt.Sprintf(", as a repo that closes for %v %s", cash, describeCloseTime(t.CloseMS))
}

func describeCloseTime(ms uint64) string {
	t := protocol.Timing{CloseMS: ms}
	if t.CloseTime().Equal(t.CloseDay().Midnight()) {
		return fmt.Sprint("on ", t.CloseDay())
	}
	return "at " + t.CloseTime().Format(time.RFC3339Nano)
}

// describeLeg is describePart for an obligation that may be a leg of a repo.
func describeLeg(p protocol.PartOf, t protocol.Timing) string {
	switch t.LegOf(p.Index()) {
	case protocol.OpenLeg:
		return fmt.Sprintf(" (the open of a repo that closes %s)", describeCloseTime(t.CloseMS))
	case protocol.CloseLeg:
		return fmt.Sprintf(" (the close of a repo, due %s)", describeCloseTime(t.CloseMS))
	case protocol.NoLeg:
	}
	return describePart(p)
}

// describeRepo says how a repo stands, and then gives each leg a line.
func describeRepo(opening, closing client.PartStatus) string {
	stands := "yet to open"
	switch {
	case closing.State == client.Settled:
		stands = "closed"
	case opening.State == client.Rejected:
		stands = "that never opened"
	case closing.Reason == protocol.Cancelled:
		stands = "whose close was given up"
	case closing.Reason == protocol.Defaulted:
		stands = "that a default has ended"
	case closing.State == client.Rejected:
		stands = "whose close has failed"
	case opening.State == client.Settled:
		stands = "open"
	}
	return fmt.Sprintf("a repo, %s\n  open, %d %s: %s\n  close %s, %d %s: %s", stands,
		opening.Quantity, describePrice(opening.Cash), describeStatus(opening.Status),
		describeCloseTime(closing.CloseMS), closing.Quantity, describePrice(closing.Cash), describeStatus(closing.Status))
}
