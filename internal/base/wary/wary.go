// Package wary stands between Connect's client and net/http's, for calls to a server that may be Byzantine.
//
// Both libraries trust a server too far. While net/http reads or closes a response it writes to the connection, and no
// context ends that write if the server has stopped reading. Connect takes time in the square of an error's length.
package wary

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"
)

// MaxError is the most bytes that an error may have on the wire.
const MaxError = 2 << 10

// ErrLongError is what reading a response gives in place of an error that is longer than [MaxError].
var ErrLongError = errors.New("the error in the response is too long")

// A Sender makes one HTTP request, and holds up nobody once the request's context has ended.
type Sender struct {
	// RoundTrip sends the request.
	RoundTrip func(*http.Request) (*http.Response, error)
	// Sever closes the request's connection. It is called if net/http is still
	// at work so long after the caller has gone, since nothing else would free it.
	Sever    func()
	Patience time.Duration
}

type outcome struct {
	response *http.Response
	err      error
}

// Do is RoundTrip, but that it and the response's body never block beyond the end of the request's context.
func (s Sender) Do(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancel(request.Context())
	reader, writer := io.Pipe()
	begun, finished := make(chan outcome, 1), make(chan struct{})
	stopWatching := context.AfterFunc(ctx, func() {
		writer.CloseWithError(ctx.Err())
		select {
		case <-finished:
		case <-time.After(s.Patience):
			s.Sever()
		}
	})
	go func() {
		defer close(finished)
		defer stopWatching()
		response, err := s.RoundTrip(request.WithContext(ctx))
		if err != nil {
			begun <- outcome{err: err}
			return
		}
		source := response.Body
		defer source.Close()
		limited := limitErrors(request, response)
		response.Body = body{PipeReader: reader, cancel: cancel}
		begun <- outcome{response: response}
		writer.CloseWithError(pump(writer, limited))
	}()
	select {
	case o := <-begun:
		if o.err != nil {
			cancel()
		}
		return o.response, o.err
	case <-ctx.Done():
		cancel()
		return nil, ctx.Err()
	}
}

// A body is the caller's end of a response. Closing it ends the request.
type body struct {
	*io.PipeReader
	cancel context.CancelFunc
}

func (b body) Close() error {
	b.cancel()
	return b.PipeReader.Close()
}

const bufferSize = 64 << 10

var buffers = sync.Pool{New: func() any { return new([bufferSize]byte) }}

func pump(to io.Writer, from io.Reader) error {
	buffer := buffers.Get().(*[bufferSize]byte)
	defer buffers.Put(buffer)
	_, err := io.CopyBuffer(to, from, buffer[:])
	return err
}

// IsStream reports whether a call is a stream. It goes by the request, since the server may lie about that.
func IsStream(request *http.Request) bool {
	return strings.HasPrefix(request.Header.Get("Content-Type"), "application/connect+")
}

// limitErrors returns the response's body, which fails before Connect has the whole of a long error.
func limitErrors(request *http.Request, response *http.Response) io.Reader {
	switch {
	case response.StatusCode != http.StatusOK:
		return &errorBody{source: response.Body}
	case IsStream(request):
		return &streamBody{source: response.Body}
	}
	return response.Body
}

// An errorBody is a response that is nothing but an error.
type errorBody struct {
	source io.Reader
	length int
}

func (e *errorBody) Read(b []byte) (int, error) {
	n, err := e.source.Read(b)
	e.length += n
	if e.length > MaxError {
		return 0, ErrLongError
	}
	return n, err
}

// A streamBody is a series of messages, each after a byte of flags and a length. Only the last has flags, and it holds the error.
type streamBody struct {
	source  io.Reader
	prefix  [5]byte
	filled  int   // of prefix
	payload int64 // bytes left of the present message
}

func (s *streamBody) Read(b []byte) (int, error) {
	n, err := s.source.Read(b)
	for at := 0; at < n; {
		skipped := min(s.payload, int64(n-at))
		s.payload -= skipped
		at += int(skipped)
		copied := copy(s.prefix[s.filled:], b[at:n])
		s.filled += copied
		at += copied
		if s.filled < len(s.prefix) {
			break
		}
		s.filled = 0
		s.payload = int64(binary.BigEndian.Uint32(s.prefix[1:]))
		if s.prefix[0] != 0 && s.payload > MaxError {
			return at, ErrLongError
		}
	}
	return n, err
}
