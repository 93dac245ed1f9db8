package wary

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"
)

// A stuckBody blocks, as net/http's does while it cannot write, until its connection is severed.
type stuckBody struct {
	inRead  bool
	severed chan struct{}
}

func (b stuckBody) Read([]byte) (int, error) {
	if b.inRead {
		<-b.severed
	}
	return 0, io.EOF
}

func (b stuckBody) Close() error {
	<-b.severed
	return nil
}

func TestACallEndsWithItsContextAndItsConnectionSoonAfter(t *testing.T) {
	for _, stuckIn := range []string{"RoundTrip", "Read", "Close"} {
		synctest.Test(t, func(t *testing.T) {
			severed := make(chan struct{})
			sender := Sender{Patience: time.Minute, Sever: func() { close(severed) }, RoundTrip: func(*http.Request) (*http.Response, error) {
				if stuckIn == "RoundTrip" {
					<-severed
				}
				return &http.Response{StatusCode: http.StatusOK, Body: stuckBody{inRead: stuckIn == "Read", severed: severed}}, nil
			}}
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			began := time.Now()
			response, err := sender.Do(httptest.NewRequestWithContext(ctx, http.MethodPost, "/", nil))
			if err == nil {
				_, err = io.ReadAll(response.Body)
				response.Body.Close()
			}
			if took := time.Since(began); took > time.Second || errors.Is(err, context.DeadlineExceeded) == (stuckIn == "Close") {
				t.Errorf("stuck in %s, the call took %v and gave %v", stuckIn, took, err)
			}
			ended := time.Now()
			<-severed
			if took := time.Since(ended); took != sender.Patience {
				t.Errorf("stuck in %s, the connection was closed %v after the call", stuckIn, took)
			}
		})
	}
}

func TestOnlyLongErrorsAreCutOff(t *testing.T) {
	const unary, stream, last = "application/proto", "application/connect+proto", 2
	message := func(flags byte, length int) []byte {
		return append(binary.BigEndian.AppendUint32([]byte{flags}, uint32(length)), bytes.Repeat([]byte{0xff}, length)...)
	}
	messages := slices.Concat(message(0, 0), message(0, 100_000), message(0, 1))
	for name, c := range map[string]struct {
		kind   string
		status int
		sent   []byte
		most   int // If it is not zero, reading must fail after no more bytes.
	}{
		"a long response":   {kind: unary, status: http.StatusOK, sent: message(last, 100_000)},
		"a short error":     {kind: unary, status: http.StatusBadRequest, sent: make([]byte, MaxError)},
		"a long error":      {kind: unary, status: http.StatusAccepted, sent: make([]byte, MaxError+1), most: MaxError},
		"a stream":          {kind: stream, status: http.StatusOK, sent: slices.Concat(messages, message(last, MaxError))},
		"a stream's excess": {kind: stream, status: http.StatusOK, sent: slices.Concat(messages, message(last, MaxError+1)), most: len(messages) + 5},
	} {
		for _, source := range []io.Reader{bytes.NewReader(c.sent), iotest.OneByteReader(bytes.NewReader(c.sent))} {
			sender := Sender{Patience: time.Hour, Sever: func() { t.Errorf("%s: the connection was closed", name) }}
			sender.RoundTrip = func(*http.Request) (*http.Response, error) {
				return &http.Response{StatusCode: c.status, Body: io.NopCloser(source)}, nil
			}
			request := httptest.NewRequest(http.MethodPost, "/", nil)
			request.Header.Set("Content-Type", c.kind)
			response, err := sender.Do(request)
			if err != nil {
				t.Fatal(err)
			}
			got, err := io.ReadAll(response.Body)
			response.Body.Close()
			if c.most == 0 && (err != nil || !bytes.Equal(got, c.sent)) || c.most > 0 && (!errors.Is(err, ErrLongError) || len(got) > c.most) {
				t.Errorf("%s: %d bytes of %d were read, and then came %v", name, len(got), len(c.sent), err)
			}
		}
	}
}
