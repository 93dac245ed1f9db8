package search

import (
	"math"
	"slices"
)

const (
	// The deep search runs if the quick search loses more than the floor by a part in worthwhile of
	// the turnover. That is about 0.7 points. A book in which 3% of sales fail is within 0.4.
	worthwhile = 115
	// More than a part in likelyWorthwhile must also be unexplained. Such a book has at most 0.4 percent.
	likelyWorthwhile = 200
	// It must also be a percentage of all the loss that is not proved impossible, for some of any loss comes only from
	// obligations being whole, and no search wins that. The part is larger where securities are lacking than where cash is.
	percentForSecurities = 27
	percentForCash       = 15
	// One member counts towards that for at most a part in memberPart, or more in a market of under 500 buyers.
	memberPart = 2000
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

// turnover is the yardstick for value to win: the members' purchases, with the outliers cut down to size. It also counts the buyers.
func (s *solver) turnover(purchases []int64) (total int64, buyers int) {
	if purchases == nil {
		purchases = s.outflow[:s.members]
	}
	s.step(len(purchases))
	largest := make([]int64, outliers+1) // in rising order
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
	for _, amount := range purchases {
		total = cappedAdd(total, min(amount, most))
	}
	return total, buyers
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

// promising is the cheap test. It reports whether a deep search is likely to win enough to be worth its time.
func (s *solver) promising(least floor, turnover int64, buyers int) bool {
	if s.gap(least) <= turnover/worthwhile {
		return false
	}
	loss := s.weighLoss(least, turnover/min(memberPart, 4*int64(max(1, buyers))))
	leastPercent := int64(percentForSecurities)
	if loss.forCash > loss.unexplained/2 {
		leastPercent = percentForCash
	}
	return loss.unexplained > max(turnover/likelyWorthwhile, cappedMulDiv(loss.possible, leastPercent, 100, math.MaxInt64))
}

// A loss is the value that is left out, weighed so that a few members cannot inflate it.
type loss struct {
	// possible is the part that is not proved impossible.
	possible int64
	// unexplained is the part of that which no account's need explains. forCash is the part of this for which only cash is lacking.
	unexplained, forCash int64
}

// weighLoss weighs what is left out.
//
// An entry is unexplained for the part of its value that the need of neither of its sources accounts for. It is
// charged to whichever of its two parties has less such value in all, and no member is charged more than a
// limit. So a group of members counts for no more than that limit times their number, less one.
// For the possible loss the limit is four times as high.
func (s *solver) weighLoss(least floor, limit int64) (total loss) {
	left := s.excluded()
	s.step(3*len(left) + len(least.needs))
	s.look(2 * len(s.accounts))
	given, needs := make([]int64, len(s.accounts)), make([]int64, len(s.accounts))
	for _, need := range least.needs {
		needs[need.from] = need.amount
	}
	for _, i := range left {
		if e := &s.entries[i]; !least.impossible[i] {
			given[e[payment].from] = cappedAdd(given[e[payment].from], e.value())
			given[e[delivery].from] = cappedAdd(given[e[delivery].from], e.value())
		}
	}
	parts, involved := make([]int64, len(left)), make([]int64, s.members)
	for n, i := range left {
		if least.impossible[i] {
			continue
		}
		e := &s.entries[i]
		explained := int64(0)
		for _, t := range e {
			explained = max(explained, cappedMulDiv(e.value(), needs[t.from], given[t.from], e.value()))
		}
		parts[n] = e.value() - explained
		involved[e[payment].from] = cappedAdd(involved[e[payment].from], parts[n])
		involved[e[payment].to] = cappedAdd(involved[e[payment].to], parts[n])
	}
	charged := make([]loss, s.members)
	for n, i := range left {
		if least.impossible[i] {
			continue
		}
		e := &s.entries[i]
		lesser, greater := e[payment].from, e[payment].to
		if involved[greater] < involved[lesser] || involved[greater] == involved[lesser] && greater < lesser {
			lesser = greater
		}
		own := &charged[lesser]
		own.possible = cappedAdd(own.possible, e.value())
		own.unexplained = cappedAdd(own.unexplained, parts[n])
		if s.covered(e[delivery]) {
			own.forCash = cappedAdd(own.forCash, parts[n])
		}
	}
	s.step(len(charged))
	for _, own := range charged {
		if own.unexplained > limit {
			own.forCash = cappedMulDiv(own.forCash, limit, own.unexplained, limit)
			own.unexplained = limit
		}
		total.possible = cappedAdd(total.possible, min(own.possible, cappedMulDiv(limit, 4, 1, math.MaxInt64)))
		total.unexplained = cappedAdd(total.unexplained, own.unexplained)
		total.forCash = cappedAdd(total.forCash, own.forCash)
	}
	return total
}
