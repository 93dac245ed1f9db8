package main

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// mostGarbage is about how much garbage the tools that hold a whole workload let gather.
const mostGarbage = 2 << 30

// spareMemory keeps a very large heap from doubling between collections, for as long as the program runs.
// A small one is collected no more often than usual.
func spareMemory() {
	if os.Getenv("GOGC") != "" {
		return
	}
	go func() {
		live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		for range time.Tick(time.Second) {
			if metrics.Read(live); live[0].Value.Uint64() > mostGarbage {
				debug.SetGCPercent(max(5, int(100*mostGarbage/live[0].Value.Uint64())))
			}
		}
	}()
}
