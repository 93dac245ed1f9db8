package sim

// judgeLateness holds the council's word on a cycle that it has just committed against the order of cuts and commits.
// Within one block, that order is not followed. No run has enough failures to use up the places of spared obligations.
func (c *checker) judgeLateness(number uint64) {
	model := c.cycles[number-1]
	model.late = c.council.Cycle(number).Late
	model.closedBefore = c.closedBefore
	model.closedAfter = c.closed
	must, may := model.closedAtAttempt > number, c.closed > number
	if number > 1 {
		must = must || c.cycles[number-2].closedBefore >= number
		may = may || c.cycles[number-2].closedAfter >= number
	}
	must = must && c.overdueRun < 8 // After so many in a row, the network may be too slow for its schedule.
	c.overdueRun++
	if !may {
		c.overdueRun = 0
	}
	if model.late && !may || must && !model.late {
		c.fail(exactlyOnce, "cycle %d is committed when %d are cut, and whether it was late is given as %v", number, c.closed, model.late)
	}
	if model.late {
		c.note("late cycle", number)
	}
}

// lateCycles counts those from one committed cycle up to another.
func (c *checker) lateCycles(first, last uint64) (count uint64) {
	for number := first; number <= last; number++ {
		if c.cycles[number-1].late {
			count++
		}
	}
	return count
}
