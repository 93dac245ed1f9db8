package gateway

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/internal/base/serving"
)

// connected returns the context of a request on a connection of its own.
func connected(t *testing.T) context.Context {
	socket, _ := net.Pipe()
	return serving.WithConn(t.Context(), serving.NewPort(nil, portLimits).Admit(socket))
}

func TestInstructionsAreCountedBeforeTheyAreDecoded(t *testing.T) {
	for i, emptySides := range []func(count int) string{
		func(count int) string { return strings.Repeat("\x0a\x02\x12\x00", count) },
		func(count int) string {
			return `{"instructions": [` + strings.Repeat(`{"side": {}},`, count-1) + `{"side": {}}]}`
		},
	} {
		codec, all := codecs()[i], newRoom()
		try := func(count int, refusal string) {
			t.Helper()
			ctx := context.WithValue(t.Context(), rowsKey{}, &callRows{request: lease{room: all.requests}, decoded: lease{room: all.decoded}})
			request := new(gw.InstructRequest)
			err := codec.UnmarshalRead(ctx, bytes.NewBufferString(emptySides(count)), request)
			if decoded := len(request.Instructions); refusal == "" && (err != nil || decoded != count) ||
				refusal != "" && (err == nil || !strings.Contains(err.Error(), refusal) || decoded > 0) {
				t.Fatalf("of %d sides in %s, %d are decoded, with the error %v", count, codec.Name(), decoded, err)
			}
		}
		try(MaxInstructions+1, "from 1 to 10000")
		for range decodedRoom / MaxInstructions {
			try(MaxInstructions, "")
		}
		try(MaxInstructions, "RETRY_LATER")
		try(1, "")
	}
}

func TestACallOfTooManyInstructionsIsToldTheLimit(t *testing.T) {
	f := start(t)
	_, answer := f.post(procedures+"Instruct", strings.Repeat("\x0a\x02\x12\x00", 1_048_000), 400, "Content-Type", "application/proto", "Authorization", "Bearer "+f.tokens[Instruct])
	if !strings.Contains(answer, `"BAD_FIELD: A call has from 1 to 10000 instructions."`) {
		t.Error(answer)
	}
}

// The codec counts only the list of instructions.
func TestNoRequestHasAnotherList(t *testing.T) {
	var search func(protoreflect.MessageDescriptor)
	search = func(message protoreflect.MessageDescriptor) {
		for i := range message.Fields().Len() {
			field := message.Fields().Get(i)
			if field.Cardinality() == protoreflect.Repeated && field.FullName() != "korvane.gateway.v1.InstructRequest.instructions" {
				t.Errorf("%s is not counted before it is decoded", field.FullName())
			} else if field.Message() != nil {
				search(field.Message())
			}
		}
	}
	methods := new(gw.InstructRequest).ProtoReflect().Descriptor().ParentFile().Services().Get(0).Methods()
	for i := range methods.Len() {
		search(methods.Get(i).Input())
	}
}

func TestStrangersWatchingHealthLoseTheirOldestStreams(t *testing.T) {
	f := start(t)
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	ctx, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	watch := func() *http.Response {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, f.url+"/grpc.health.v1.Health/Watch", bytes.NewReader(make([]byte, 5)))
		f.must(err)
		request.Header.Set("Content-Type", "application/grpc")
		response, err := transport.RoundTrip(request)
		f.must(err)
		return response
	}
	oldest := watch()
	for range portLimits.Strangers.Bytes / serving.CallBytes {
		defer watch().Body.Close()
	}
	defer time.AfterFunc(time.Minute, hangUp).Stop()
	defer oldest.Body.Close()
	if _, err := io.Copy(io.Discard, oldest.Body); errors.Is(err, context.Canceled) {
		t.Error("the oldest stream is still open")
	}
	f.ask(Read, "GetInfo", "{}", 200)
}
