package discovery

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	pb "google.golang.org/grpc/health/grpc_health_v1"
	reflection "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	"korvane.example/korvane/internal/base/serving"
)

// serve returns a stock gRPC client of a server that is ready while the flag is set.
func serve(until context.Context, t *testing.T, ready *atomic.Bool) *grpc.ClientConn {
	mux := http.NewServeMux()
	Mount(mux, connect.NewServer(), func() error {
		if !ready.Load() {
			return errors.New("it is catching up")
		}
		return nil
	})
	server := httptest.NewUnstartedServer(nil)
	server.Config = serving.NewServer(mux, slog.Default())
	server.Listener = serving.NewPort(server.Listener, serving.Limits{Strangers: serving.Room{Connections: 8, Bytes: 32 << 20}})
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Config.BaseContext = func(net.Listener) context.Context { return Until(until) }
	server.Start()
	t.Cleanup(server.Close)
	conn, err := grpc.NewClient(server.Listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

func TestHealthFollowsReadiness(t *testing.T) {
	var ready atomic.Bool
	health := pb.NewHealthClient(serve(t.Context(), t, &ready))
	watch, err := health.Watch(t.Context(), &pb.HealthCheckRequest{})
	if err != nil {
		t.Fatal(err)
	}
	for _, want := range []pb.HealthCheckResponse_ServingStatus{pb.HealthCheckResponse_NOT_SERVING, pb.HealthCheckResponse_SERVING} {
		watched, _ := watch.Recv()
		checked, _ := health.Check(t.Context(), &pb.HealthCheckRequest{Service: "grpc.health.v1.Health"})
		listed, _ := health.List(t.Context(), &pb.HealthListRequest{})
		if watched.GetStatus() != want || checked.GetStatus() != want || listed.GetStatuses()[""].GetStatus() != want {
			t.Fatalf("got %v, %v and %v, want %v", watched, checked, listed, want)
		}
		ready.Store(true)
	}
	if _, err := health.Check(t.Context(), &pb.HealthCheckRequest{Service: "other"}); status.Code(err) != codes.NotFound {
		t.Errorf("a service that is not there: %v", err)
	}
}

func TestAWatcherIsToldOfAShutdown(t *testing.T) {
	var ready atomic.Bool
	ready.Store(true)
	until, stop := context.WithCancel(t.Context())
	defer stop()
	watch, err := pb.NewHealthClient(serve(until, t, &ready)).Watch(t.Context(), &pb.HealthCheckRequest{})
	if err != nil {
		t.Fatal(err)
	}
	before, _ := watch.Recv()
	stop()
	after, _ := watch.Recv()
	_, err = watch.Recv()
	if before.GetStatus() != pb.HealthCheckResponse_SERVING || after.GetStatus() != pb.HealthCheckResponse_NOT_SERVING || status.Code(err) != codes.Unavailable {
		t.Errorf("got %v, %v and %v", before, after, err)
	}
}

func TestAStreamOfReflectionIsBounded(t *testing.T) {
	client := reflection.NewServerReflectionClient(serve(t.Context(), t, new(atomic.Bool)))
	for name, test := range map[string]struct {
		symbol   string
		answered int
	}{
		"many questions": {symbol: "grpc.health.v1.Health", answered: maxQuestions},
		"a long one":     {symbol: strings.Repeat("x", maxMessageBytes)},
		"many long ones": {symbol: strings.Repeat("x", maxMessageBytes-8), answered: MaxBodyBytes / maxMessageBytes},
	} {
		stream, err := client.ServerReflectionInfo(t.Context())
		answered := -1
		for ; err == nil && answered <= maxQuestions; answered++ {
			// Recv tells why a stream has ended.
			_ = stream.Send(&reflection.ServerReflectionRequest{MessageRequest: &reflection.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: test.symbol}})
			_, err = stream.Recv()
		}
		if answered != test.answered || status.Code(err) != codes.ResourceExhausted {
			t.Errorf("%s: %d were answered, want %d: %v", name, answered, test.answered, err)
		}
	}
}
