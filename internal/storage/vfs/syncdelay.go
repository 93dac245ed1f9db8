package vfs

import (
	"os"
	"time"
)

// SyncDelayVariable names an environment variable with a duration, which is added to each [SyncData].
// It is how korvane replay gives a node a slow disk. It gains nothing, so set it nowhere else (journal/72-slow-nodes.md).
const SyncDelayVariable = "KORVANE_SYNC_DELAY"

var syncDelay, _ = time.ParseDuration(os.Getenv(SyncDelayVariable)) // Without a duration there is no delay.

// SyncData makes f's contents and length durable, but perhaps not its timestamps.
func SyncData(f File) error {
	time.Sleep(syncDelay)
	return syncData(f)
}
