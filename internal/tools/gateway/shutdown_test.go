package gateway

import (
	"context"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	health "google.golang.org/grpc/health/grpc_health_v1"
	reflection "google.golang.org/grpc/reflection/grpc_reflection_v1"
)

func TestOpenStreamsDoNotHoldUpAShutdown(t *testing.T) {
	f := start(t)
	serving, stop := context.WithCancel(t.Context())
	defer stop()
	urls, ended := make(chan string), make(chan error, 1)
	go func() { ended <- f.Serve(serving, "127.0.0.1:0", nil, func(url string) { urls <- url }) }()
	conn, err := grpc.NewClient(strings.TrimPrefix(<-urls, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials()))
	f.must(err)
	defer conn.Close()
	watch, err := health.NewHealthClient(conn).Watch(t.Context(), &health.HealthCheckRequest{})
	f.must(err)
	_, err = watch.Recv()
	f.must(err)
	questions, err := reflection.NewServerReflectionClient(conn).ServerReflectionInfo(t.Context())
	f.must(err)
	f.must(questions.Send(&reflection.ServerReflectionRequest{MessageRequest: &reflection.ServerReflectionRequest_ListServices{}}))
	_, err = questions.Recv()
	f.must(err)

	stop()
	select {
	case err := <-ended:
		f.must(err)
	case <-time.After(f.timeout / 2):
		t.Error("the gateway waits for streams that have no end")
	}
}
