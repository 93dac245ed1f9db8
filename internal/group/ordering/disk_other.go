//go:build !linux

package ordering

import "os"

func syncData(f *os.File) error { return f.Sync() }
