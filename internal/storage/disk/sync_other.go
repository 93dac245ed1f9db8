//go:build !linux

package disk

import "os"

// SyncData makes f's contents and length durable.
func SyncData(f *os.File) error { return f.Sync() }

// writeBack leaves pacing to the kernel, which offers nothing short of a sync.
func writeBack(*os.File) error { return nil }
