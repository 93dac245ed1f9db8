package apiserver

import (
	"context"
	"slices"
)

// maxPasses is how often ViewRows reads its rows a few at a time, before it holds up the state machine for them all.
const maxPasses = 4

// A Viewer reads a state machine between two blocks, as [replica.Follower.ViewAt] does.
type Viewer[M any] func(read func(m M, height uint64))

// ViewRows returns what a state machine says of some rows between the same two blocks. Mark sees it there, in the last of its calls.
//
// The next block must not wait for thousands of rows, so they are read a few at a time. If blocks came meanwhile, the rows are read
// again. One that is the same before and after the marked moment is taken to have been so at that moment. If it could have changed
// and changed back, holds must tell. That is asked of every answer at the marked moment, so it may look only at memory.
func ViewRows[M, Row any, Answer comparable](ctx context.Context, cores *Cores, caller string, view Viewer[M], rows []Row,
	read func(M, Row) Answer, holds func(M, *Answer) bool, mark func(m M, height uint64)) ([]Answer, error) {
	answers, heights := make([]Answer, len(rows)), make([]uint64, len(rows))
	update := func(m M, height uint64, some []int) (changed []bool) {
		for _, i := range some {
			before := answers[i]
			answers[i] = read(m, rows[i])
			heights[i] = height
			changed = append(changed, answers[i] != before)
		}
		return changed
	}
	var stale []int
	outdated := false
	for pass, done := 0, false; !done; pass++ {
		if pass > 0 {
			changed := Map(cores, caller, stale, func(part []int) (changed []bool) {
				for some := range slices.Chunk(part, RowsPerView) {
					view(func(m M, height uint64) { changed = append(changed, update(m, height, some)...) })
				}
				return changed
			})
			if pass > 1 && !outdated && !slices.Contains(changed, true) {
				break
			}
		}
		markAndFinish := func(m M, height uint64) {
			mark(m, height)
			stale = stale[:0]
			outdated = false
			for i := range rows {
				if pass == 0 || heights[i] != height {
					stale = append(stale, i)
					outdated = outdated || pass > 0 && !holds(m, &answers[i])
				}
			}
			done = len(stale) <= RowsPerView || pass == maxPasses
			if done {
				update(m, height, stale)
			}
		}
		if err := cores.Do(ctx, caller, func() { view(markAndFinish) }); err != nil {
			return nil, err
		}
	}
	return answers, nil
}
