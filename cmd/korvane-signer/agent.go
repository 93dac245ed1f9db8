//go:build cgo

package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"syscall"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"

	"korvane.example/korvane/internal/base/serving"
)

// listen makes a socket that only this user can reach. It replaces one that a killed signer has left.
func listen(socket string) (net.Listener, error) {
	if info, err := os.Lstat(socket); err == nil && info.Mode().Type() == fs.ModeSocket {
		connection, err := net.Dial("unix", socket)
		if err == nil {
			return nil, errors.Join(fmt.Errorf("a signer already listens on %s", socket), connection.Close())
		}
		if errors.Is(err, syscall.ECONNREFUSED) {
			err = os.Remove(socket)
		}
		if err != nil {
			return nil, err
		}
	}
	defer syscall.Umask(syscall.Umask(0o177))
	return net.Listen("unix", socket)
}

const (
	// maxConnections is far more than the signatures that callers ask for at once. Past it, the oldest connection is closed.
	maxConnections = 512
	// maxRequest has room for a key and a digest.
	maxRequest = 4 << 10
)

// serve answers until the context ends.
func serve(ctx context.Context, listener net.Listener, key ssh.Signer) error {
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })() // Accept then fails.
	port := serving.NewPort(listener, serving.Limits{Strangers: serving.Room{Connections: maxConnections}})
	for {
		connection, err := port.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil
		} else if err != nil {
			return err
		}
		go func() {
			defer connection.Close()
			_ = agent.ServeAgent(oneKey{key: key}, &shortRequests{Conn: connection}) // It logs each failure, and ends when the caller leaves.
		}()
	}
}

// shortRequests fails a request that is too long, before the agent has made room for it.
type shortRequests struct {
	net.Conn
	request bytes.Buffer
}

func (s *shortRequests) Read(b []byte) (int, error) {
	if s.request.Len() == 0 {
		var length uint32
		if err := binary.Read(io.TeeReader(s.Conn, &s.request), binary.BigEndian, &length); err != nil {
			return 0, err
		}
		if length > maxRequest {
			return 0, fmt.Errorf("a request of %d bytes is too long", length)
		}
		if _, err := io.CopyN(&s.request, s.Conn, int64(length)); err != nil {
			return 0, err
		}
	}
	return s.request.Read(b)
}

// A oneKey is an [agent.Agent] whose key nobody can change.
type oneKey struct{ key ssh.Signer }

var errFixed = errors.New("this signer only signs, and only with its own key")

func (a oneKey) List() ([]*agent.Key, error) {
	return []*agent.Key{{Format: ssh.KeyAlgoED25519, Blob: a.key.PublicKey().Marshal()}}, nil
}

func (a oneKey) Sign(public ssh.PublicKey, digest []byte) (*ssh.Signature, error) {
	if !bytes.Equal(public.Marshal(), a.key.PublicKey().Marshal()) {
		return nil, errFixed
	}
	return a.key.Sign(nil, digest)
}

func (oneKey) Add(agent.AddedKey) error       { return errFixed }
func (oneKey) Remove(ssh.PublicKey) error     { return errFixed }
func (oneKey) RemoveAll() error               { return errFixed }
func (oneKey) Lock([]byte) error              { return errFixed }
func (oneKey) Unlock([]byte) error            { return errFixed }
func (oneKey) Signers() ([]ssh.Signer, error) { return nil, errFixed }
