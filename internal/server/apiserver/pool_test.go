package apiserver

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
)

func TestSmallCallsAreCheckedTogetherButNotWithOneThatSpoiltACheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cores := &newProcessor(1).classes[Checking]
		var batches []int
		pool := NewPool(cores, func(rows []int) []int {
			batches = append(batches, len(rows))
			return slices.Clone(rows)
		}, func(row int) bool { return row < 0 })
		pool.Do("mallory", []int{-1})

		batches = nil
		var calls sync.WaitGroup
		_ = cores.Do(context.Background(), "peer", func() {
			call := func(caller string, rows ...int) {
				calls.Go(func() {
					if got := pool.Do(caller, rows); !slices.Equal(got, rows) {
						t.Errorf("%s sent %v and got %v", caller, rows, got)
					}
				})
			}
			for member := range 600 {
				call(fmt.Sprint(member), 2*member, 2*member+1)
			}
			call("mallory", 1, 2, 3)
			synctest.Wait()
		})
		calls.Wait()
		slices.Sort(batches)
		if want := []int{3, 1200 - chunkRows, chunkRows}; !slices.Equal(batches, want) {
			t.Errorf("the batches had %v rows, want %v", batches, want)
		}
	})
}
