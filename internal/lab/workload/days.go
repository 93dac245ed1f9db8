package workload

import (
	"errors"
	"math"
)

// maxSettleAfter is the most days from a trade to its settlement.
const maxSettleAfter = 29

// Days gives a workload a midnight, and may date its trades. The zero value does neither.
//
// A replay crosses only that one midnight. The shortened days before it are played on one date, so what they leave waiting builds up
// as it would in a real market. What is due on the day after the midnight is tried from then on, and nothing that is due later ever is.
type Days struct {
	// Midnight falls just after so many cycles have closed.
	Midnight int64 `json:"midnight_cycle"`
	// Cycles is the length of a shortened day. Unless it is zero, every trade has a settlement date, SettleAfter days after its own day.
	Cycles      int64 `json:"cycles,omitempty"`
	SettleAfter int   `json:"settle_after,omitempty"`
}

// Check says what is wrong with the days.
func (d Days) Check() error {
	switch {
	case d == Days{}:
	case d.Midnight < 1 || d.Cycles < 0:
		return errors.New("days need a midnight after at least one cycle, and a length that is not negative")
	case d.SettleAfter < 0 || d.SettleAfter > maxSettleAfter || d.SettleAfter > 0 && !d.Dated():
		return errors.New("trades settle from 0 to 29 days after their own, and only if a day has a length")
	}
	return nil
}

// Dated reports whether the trades have settlement dates.
func (d Days) Dated() bool { return d.Cycles > 0 }

// SettlementDay returns that of a dated trade: 0 for the date before the midnight, 1 for the one after it, and so on.
func (s *Spec) SettlementDay(t *Trade) int {
	cyclesLeft := float64(s.Days.Midnight) - t.AtMs/float64(s.CycleMs)
	own := 1 - max(0, math.Ceil(cyclesLeft/float64(s.Days.Cycles)))
	return int(max(0, own+float64(s.Days.SettleAfter)))
}
