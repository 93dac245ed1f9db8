//go:build !linux

package vfs

// syncData makes f's contents and length durable.
func syncData(f File) error { return f.Sync() }

// WriteBack leaves pacing to the kernel, which offers nothing short of a sync.
func WriteBack(File) error { return nil }
