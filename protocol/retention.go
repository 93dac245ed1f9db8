package protocol

import "time"

// AddDays returns the date so many days later.
func (d Date) AddDays(days int) Date {
	return DateOf(time.Date(int(d/10000), time.Month(d/100%100), int(d%100)+days, 0, 0, 0, 0, time.UTC))
}

// Day returns the date on which a cycle is due to close.
func (n *Network) Day(cycle uint64) Date { return DateOf(n.Cutoff(cycle)) }

// Window returns the earliest and the latest trade date of a new obligation while a cycle
// is open. It follows the schedule, and not a clock, so that all agree on it.
func (n *Network) Window(cycle uint64) (earliest, latest Date) {
	day := n.Day(cycle)
	return day.AddDays(-n.TradeDays), day.AddDays(1)
}

// Horizon returns the oldest trade date that must be remembered while the obligations of this
// cycle, and of later ones, may lack their outcomes. It is a day before the cycle's window, so
// that members have time to learn those outcomes. It is zero while there is nothing to forget.
func (n *Network) Horizon(cycle uint64) Date {
	first, _ := n.Window(1)
	if earliest, _ := n.Window(cycle); earliest.AddDays(-1) > first {
		return earliest.AddDays(-1)
	}
	return 0
}

// HorizonStatement says that the identities of all earlier trade dates may be forgotten.
func HorizonStatement(horizon Date) Statement {
	return Statement{Slot: Slot{Kind: Horizon, Number: uint64(horizon)}}
}
