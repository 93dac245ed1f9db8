package protocol

import "time"

// Midnight returns the time at which the date begins in UTC.
func (d Date) Midnight() time.Time {
	return time.Date(int(d/10000), time.Month(d/100%100), int(d%100), 0, 0, 0, 0, time.UTC)
}

// AddDays returns the date so many days later.
func (d Date) AddDays(days int) Date {
	if month, day := d/100%100, int(d%100)+days; 1 <= month && month <= 12 && 1 <= day && day <= 28 {
		return d - d%100 + Date(day)
	}
	return DateOf(time.Date(int(d/10000), time.Month(d/100%100), int(d%100)+days, 0, 0, 0, 0, time.UTC))
}

// Day returns the date on which a cycle is due to close.
func (n *Network) Day(cycle uint64) Date { return DateOf(n.Cutoff(cycle)) }

// EarlyCancellationDays is how far beyond the window a trade's date may be, for both parties to cancel it. That covers a mistyped year.
const EarlyCancellationDays = 400

// Window returns the earliest and the latest trade date of a new obligation while a cycle
// is open. It follows the schedule, and not a clock, so that all agree on it.
func (n *Network) Window(cycle uint64) (earliest, latest Date) {
	day := n.Day(cycle)
	return n.EarliestTradeDate(day), day.AddDays(1)
}

// RetentionCutoff returns the oldest trade date that must be remembered while the obligations of this
// cycle, and of later ones, may lack their outcomes. It is the start of the window of the day before, so that
// members have time to learn those outcomes. It is zero while there is nothing to forget.
func (n *Network) RetentionCutoff(cycle uint64) Date {
	day := n.Day(cycle)
	for _, p := range n.schedule {
		if p.after >= cycle { // After a repair, a later cycle has an earlier day.
			day = min(day, n.Day(p.after+1))
		}
	}
	return n.RetentionCutoffOn(day)
}

// RetentionCutoffOn is RetentionCutoff for a cycle that closes on this day.
func (n *Network) RetentionCutoffOn(day Date) Date {
	first, _ := n.Window(1)
	if retentionCutoff := n.EarliestTradeDate(day.AddDays(-1)); retentionCutoff > first {
		return retentionCutoff
	}
	return 0
}
