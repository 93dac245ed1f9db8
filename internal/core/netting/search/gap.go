package search

import "slices"

const (
	// The deep search runs if the quick search loses more than the floor by a part in worthwhile of
	// the turnover. That is about 0.7 points. A book in which 3% of sales fail is within 0.4.
	worthwhile = 115
	// It stops once it has its prices, if they leave only a part in stillWorthwhile to win,
	// and at most one obligation in fewExcluded is left out.
	stillWorthwhile = 400
	fewExcluded     = 20
	// Exchanges are skipped if it is less than a part in negligible.
	negligible = 100_000
	// outliers is how many of the largest buyers count for no more than the next in the turnover.
	// Otherwise two members could make every gap seem small, with a pair of wash trades.
	outliers = 8
)

// turnover is the yardstick for value to win: the members' purchases, with the outliers cut down to size.
func (s *solver) turnover(purchases []int64) int64 {
	if purchases == nil {
		purchases = s.outflow[:s.members]
	}
	s.step(len(purchases))
	largest, buyers := make([]int64, outliers+1), 0 // in rising order
	for _, amount := range purchases {
		if amount > 0 {
			buyers++
		}
		if amount > largest[0] {
			largest[0] = amount
			slices.Sort(largest)
		}
	}
	most := largest[outliers-min(outliers, buyers/outliers)]
	var total int64
	for _, amount := range purchases {
		total = cappedAdd(total, min(amount, most))
	}
	return total
}

// lost returns the value that is left out.
func (s *solver) lost() (value Sum) {
	for _, i := range s.excluded() {
		value = value.Plus(s.entries[i].value())
	}
	s.look(len(s.excluded()))
	return value
}

// gap returns the most value that a better choice could gain.
func (s *solver) gap(least floor) int64 { return s.lost().Sub(least.lost).Capped() }
