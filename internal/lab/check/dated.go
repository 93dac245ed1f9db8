package check

import "korvane.example/korvane/internal/lab/workload"

// placeDated is place for an obligation with a settlement date. No replay lasts until its last day, so nothing may reject it.
func (c *rowChecker) placeDated(ob *obligation) {
	o := ob.outcome
	earliest, due := c.number(c.firstOpenAt(ob.saved.fromMs)), c.due(ob.saved.toMs)
	day := c.w.SettlementDay(ob.Trade)
	if day > 0 {
		earliest = max(earliest, c.first+c.w.Days.Midnight)
		due = max(due, c.first+c.w.Days.Midnight)
	}
	ended := o.Cycle
	switch {
	case o.Fate == workload.Open && day > 1:
		return
	case o.Fate == workload.Open && due > c.lastCycle():
		c.broke(Obligations, "%s is open, and attempts.csv ends before cycle %d, which had to try it", ob, due)
		return
	case o.Fate == workload.Open:
		ended = c.lastCycle() + 1
	case o.Fate != workload.Settled:
		c.broke(Obligations, "%s was acknowledged with a settlement date, and is neither settled nor open (%s)", ob, o.Reason)
		return
	case day > 1 || o.Cycle < earliest || o.Cycle > c.lastCycle():
		c.broke(Obligations, "%s settled in cycle %d, which cannot have tried it", ob, o.Cycle)
		return
	default:
		last := &c.cycles[o.Cycle-c.base]
		last.afterMs = max(last.afterMs, ob.saved.fromMs)
		ob.placed = true
	}
	if earliest < ended {
		c.summary.LeftOut = append(c.summary.LeftOut, ob.leftOut(earliest, due, ended))
	}
}
