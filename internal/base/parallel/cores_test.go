package parallel

import (
	"runtime"
	"testing"
)

func TestSpareThreadsAreNoCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3))
	defer spareThreads.Store(0)
	KeepThreadsSpare()
	if cores, threads := Cores(), runtime.GOMAXPROCS(0); cores != 3 || threads != 9 {
		t.Errorf("there are %d cores and %d threads", cores, threads)
	}
}
