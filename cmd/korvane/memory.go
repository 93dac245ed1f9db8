package main

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"korvane.example/korvane/internal/base/idle"
)

// mostGarbage is about how much garbage gathers beside a whole workload, or a very large cycle.
const mostGarbage = 2 << 30

// spareMemory keeps a very large heap from doubling between collections, for as long as the program runs.
// A small one is collected no more often than usual.
func spareMemory() {
	if os.Getenv("GOGC") != "" {
		return
	}
	go func() {
		live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		percent := uint64(100)
		for idle.Beat(context.Background(), time.Second) == nil {
			metrics.Read(live)
			// Setting it stops the world for a moment, so that is done only for a change.
			if want := max(5, 100*mostGarbage/max(live[0].Value.Uint64(), mostGarbage)); want != percent {
				percent = want
				debug.SetGCPercent(int(percent))
			}
		}
	}()
}
