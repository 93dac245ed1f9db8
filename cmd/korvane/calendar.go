package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"korvane.example/korvane/internal/tools/tradefile"
	"korvane.example/korvane/protocol"
)

func parseWeekend(args []string) (protocol.Change, error) {
	days := map[string]protocol.Weekend{"none": 0}
	for day := time.Sunday; day <= time.Saturday; day++ {
		name := strings.ToLower(day.String())
		days[name] = 1 << day
		days[name[:3]] = 1 << day
	}
	var change protocol.SetWeekend
	for name := range strings.SplitSeq(strings.ToLower(args[0]), ",") {
		day, known := days[strings.TrimSpace(name)]
		if !known {
			return nil, fmt.Errorf("%q is no day of the week: write them as in sat,sun", name)
		}
		change.Days |= day
	}
	return change, nil
}

func parseHoliday(closed bool) func(args []string) (protocol.Change, error) {
	return func(args []string) (protocol.Change, error) {
		day, err := parseDay(args[0])
		if err == nil && day < protocol.DateOf(time.Now()) {
			err = fmt.Errorf("%s has passed, by this computer's clock", args[0])
		}
		return protocol.SetHoliday{Day: day, Closed: closed}, err
	}
}

func parseDay(text string) (protocol.Date, error) {
	day, err := tradefile.ParseDate(text)
	if err == nil && !day.Valid() {
		err = errors.New("is no real day")
	}
	if err != nil {
		return 0, fmt.Errorf("%q %w", text, err)
	}
	return day, nil
}

// A calendarLine is the calendar as it is printed.
type calendarLine struct {
	Weekend  []string        `json:"weekend"`
	Holidays []protocol.Date `json:"holidays"`
	// The rest is about trades of one date.
	TradeDate     protocol.Date `json:"trade_date"`
	LastDayToSend protocol.Date `json:"last_day_to_send"`
	Terms         []termLine    `json:"terms"`
}

// A termLine has the dates of a trade that settles so many open days after its trade date.
type termLine struct {
	OpenDays       int           `json:"open_days"`
	SettlementDate protocol.Date `json:"settlement_date"`
	LastDay        protocol.Date `json:"last_day"`
}

func calendarFrom(net *protocol.Network, day protocol.Date) calendarLine {
	c := calendarLine{Weekend: net.Weekend().Names(), Holidays: append([]protocol.Date{}, net.Holidays(day)...), TradeDate: day, LastDayToSend: net.LastDayToSave(day)}
	for days := range 4 {
		if due := net.AddOpenDays(day, days); net.IsOpenDay(due) {
			c.Terms = append(c.Terms, termLine{OpenDays: days, SettlementDate: due, LastDay: net.LastDayOf(protocol.Timing{SettlementDate: due}, day)})
		}
	}
	return c
}

func (c calendarLine) text(w io.Writer) {
	name := func(d protocol.Date) string { return d.Midnight().Format("Mon 2006-01-02") }
	if len(c.Weekend) > 0 {
		fmt.Fprintf(w, "Closed each week: %s.\n", strings.Join(c.Weekend, ", "))
	}
	for _, day := range c.Holidays {
		fmt.Fprintf(w, "Holiday: %s.\n", name(day))
	}
	if len(c.Weekend)+len(c.Holidays) == 0 {
		fmt.Fprintln(w, "Every day is open.")
	}
	fmt.Fprintf(w, "A trade of %s can be sent until the end of %s.\n", name(c.TradeDate), name(c.LastDayToSend))
	for _, t := range c.Terms {
		fmt.Fprintf(w, "  T+%d is %s, and a fail is tried until the end of %s.\n", t.OpenDays, name(t.SettlementDate), name(t.LastDay))
	}
}

func calendarCommand() *cobra.Command {
	var v voter
	day := protocol.DateOf(time.Now())
	cmd := &cobra.Command{
		Use:   "calendar [TRADE-DATE]",
		Short: "Show the weekend, the holidays, and when a trade can settle",
		Long: `Calendar lists the closed days from TRADE-DATE on, or from today in UTC, and that date's settlement
dates up to T+3. A new trade cannot name a closed day, but cycles run on it and try all that is due.
It needs no key. Operators set the calendar with 'korvane motion propose'.`,
		Example: "  korvane calendar 2027-03-25",
		Args: func(cmd *cobra.Command, args []string) (err error) {
			if len(args) == 1 {
				day, err = parseDay(args[0])
			}
			return errors.Join(err, cobra.MaximumNArgs(1)(cmd, args))
		},
	}
	return v.bindReader(cmd, func(context.Context, []string) error {
		calendar := calendarFrom(v.connections.Network(), day)
		return v.print(calendar, calendar.text)
	})
}
