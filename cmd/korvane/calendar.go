package main

import (
	"fmt"
	"strconv"
	"strings"
	"time"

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
			return nil, fmt.Errorf("%q is no day of the week", name)
		}
		change.Days |= day
	}
	return change, nil
}

func parseHoliday(closed bool) func(args []string) (protocol.Change, error) {
	return func(args []string) (protocol.Change, error) {
		day, err := strconv.ParseUint(strings.ReplaceAll(args[0], "-", ""), 10, 32)
		return protocol.SetHoliday{Day: protocol.Date(day), Closed: closed}, err
	}
}

// describeCalendar returns a line, unless every day is a settlement day.
func describeCalendar(net *protocol.Network) string {
	if !net.HasCalendar() {
		return ""
	}
	weekend, holidays := net.Calendar()
	days := weekend.String()
	for _, day := range holidays {
		days += fmt.Sprint(", ", day)
	}
	return "These are no settlement days: " + strings.TrimPrefix(days, ", ") + ".\n"
}
