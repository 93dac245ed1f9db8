// Package parallel spreads work that has no order over the processor's cores.
package parallel

import (
	"sync"
	"sync/atomic"
)

// Each calls work once for every number below n, several at a time, and returns when
// all are done. If each call writes only what is its own, the result is deterministic.
//
// It waits for the calls, and not for its helpers. On a busy host a helper may get a core only when all
// the calls have been made, and it then ends without touching anything of the caller's.
func Each(n int, work func(i int)) {
	var next atomic.Int64
	var calls sync.WaitGroup
	calls.Add(max(n, 0))
	take := func() {
		for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
			work(i)
			calls.Done()
		}
	}
	for range min(n, Cores()) - 1 {
		go take()
	}
	take()
	calls.Wait()
}

// Stretches divides the numbers below n into stretches of a length, and calls work for each as [Each] does.
func Stretches(n, length int, work func(start, end int)) {
	Each((n+length-1)/length, func(i int) { work(i*length, min(n, (i+1)*length)) })
}

// Concat joins some lists into a new one, and copies them side by side.
func Concat[T any](lists [][]T) []T {
	ends, length := make([]int, len(lists)), 0
	for i, list := range lists {
		length += len(list)
		ends[i] = length
	}
	joined := make([]T, length)
	Each(len(lists), func(i int) { copy(joined[ends[i]-len(lists[i]):], lists[i]) })
	return joined
}
