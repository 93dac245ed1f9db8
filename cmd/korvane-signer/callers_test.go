//go:build cgo

package main

import (
	"os"
	"syscall"
	"testing"
)

func TestOnlyTheSignersOwnUserCanReachItsSocket(t *testing.T) {
	t.Chdir(t.TempDir()) // A socket's path must be short.
	defer syscall.Umask(syscall.Umask(0))
	listener, err := listen("socket")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if info, err := os.Stat("socket"); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("the socket is %v: %v", info, err)
	}
}
