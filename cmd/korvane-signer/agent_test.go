//go:build cgo

package main

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/crypto/ssh"

	"korvane.example/korvane/internal/base/keyagent"
)

func TestIdleCallersAndLongRequestsAreBounded(t *testing.T) {
	t.Chdir(t.TempDir()) // The path of a socket must be short.
	const socket = "socket"
	public, private, _ := ed25519.GenerateKey(nil)
	key, errKey := ssh.NewSignerFromKey(private)
	listener, err := listen(socket)
	if err := errors.Join(errKey, err); err != nil {
		t.Fatal(err)
	}
	defer listener.Close() // That removes the socket, by a path that holds only during this test.
	go serve(t.Context(), listener, key)
	announce := func(length uint32) net.Conn {
		c, err := net.Dial("unix", socket)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { c.Close() })
		if err := errors.Join(binary.Write(c, binary.BigEndian, length), c.SetDeadline(time.Now().Add(time.Minute))); err != nil {
			t.Fatal(err)
		}
		if _, err := keyagent.New(socket, [32]byte(public)).Sign([32]byte{}); err != nil {
			t.Fatal(err)
		}
		return c
	}
	isClosed := func(c net.Conn) bool {
		_, err := c.Read(make([]byte, 1))
		return !errors.Is(err, os.ErrDeadlineExceeded)
	}
	if !isClosed(announce(16 << 20)) {
		t.Error("the signer waits for a request of 16 MiB")
	}
	oldest := announce(1)
	for range maxConnections {
		announce(1)
	}
	if !isClosed(oldest) {
		t.Error("the oldest connection is still open")
	}
}
