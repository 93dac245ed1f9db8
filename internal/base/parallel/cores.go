package parallel

import (
	"runtime"
	"sync/atomic"
)

// spareThreads is how many of the runtime's threads are beyond the process's cores.
var spareThreads atomic.Int64

// Cores returns how many cores the process has. Size work by it, and not by the runtime's number of threads.
func Cores() int { return max(1, runtime.GOMAXPROCS(0)-int(spareThreads.Load())) }

// KeepThreadsSpare lets more goroutines run at once than the process has cores. Call it once, at the start.
//
// Go gives no goroutine priority. While long jobs have all its threads, a vote waits 10 ms to be read, and then for each of those jobs to have
// had its turn. The kernel runs a thread that has just woken before those that have been busy, so with threads to spare it waits 1 or 2 ms. See journal 143.
func KeepThreadsSpare() {
	const perCore, most = 2, 32
	cores := Cores()
	spareThreads.Store(int64(min(perCore*cores, most)))
	runtime.GOMAXPROCS(cores + int(spareThreads.Load()))
}
