package discovery

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect/v2"
	pb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/reflect/protoreflect"

	"korvane.example/korvane/internal/base/idle"
)

// watchInterval is how often a watched server is looked at.
const watchInterval = time.Second

// health is grpc.health.v1.Health. All of a server's services are ready together.
type health struct {
	ready    func() error
	services []string
}

func (h *health) register(server *connect.Server) {
	service := pb.File_grpc_health_v1_health_proto.Services().Get(0)
	add := func(name protoreflect.Name, kind connect.StreamType, handler connect.ServerFunc) {
		spec := connect.Spec{StreamType: kind, Procedure: "/" + string(service.FullName()) + "/" + string(name), Schema: service.Methods().ByName(name)}
		server.Register(connect.Method{Spec: spec, Handler: handler})
	}
	add("Check", connect.StreamTypeUnary, h.check)
	add("List", connect.StreamTypeUnary, h.list)
	add("Watch", connect.StreamTypeServer, h.watch)
}

// status takes the empty name for the whole server.
func (h *health) status(service string) *pb.HealthCheckResponse {
	switch {
	case service != "" && !slices.Contains(h.services, service):
		return &pb.HealthCheckResponse{Status: pb.HealthCheckResponse_SERVICE_UNKNOWN}
	case h.ready() != nil:
		return &pb.HealthCheckResponse{Status: pb.HealthCheckResponse_NOT_SERVING}
	}
	return &pb.HealthCheckResponse{Status: pb.HealthCheckResponse_SERVING}
}

func (h *health) check(_ context.Context, _ connect.Spec, stream connect.ServerStream) error {
	var request pb.HealthCheckRequest
	if err := stream.Receive(&request); err != nil {
		return err
	}
	response := h.status(request.Service)
	if response.Status == pb.HealthCheckResponse_SERVICE_UNKNOWN {
		return connect.NewError(connect.CodeNotFound, "there is no such service here")
	}
	return stream.Send(response)
}

func (h *health) list(_ context.Context, _ connect.Spec, stream connect.ServerStream) error {
	if err := stream.Receive(new(pb.HealthListRequest)); err != nil {
		return err
	}
	statuses := map[string]*pb.HealthCheckResponse{"": h.status("")}
	for _, service := range h.services {
		statuses[service] = statuses[""]
	}
	return stream.Send(&pb.HealthListResponse{Statuses: statuses})
}

func (h *health) watch(ctx context.Context, _ connect.Spec, stream connect.ServerStream) error {
	var request pb.HealthCheckRequest
	err := stream.Receive(&request)
	watching, stop := context.WithCancel(ctx)
	defer stop()
	defer context.AfterFunc(servingOf(ctx), stop)()
	told := pb.HealthCheckResponse_UNKNOWN
	for err == nil {
		if response := h.status(request.Service); response.Status != told {
			told = response.Status
			err = stream.Send(response)
		} else {
			err = idle.For(watching, watchInterval)
		}
	}
	if servingOf(ctx).Err() == nil {
		return err
	}
	if told == pb.HealthCheckResponse_SERVING {
		_ = stream.Send(&pb.HealthCheckResponse{Status: pb.HealthCheckResponse_NOT_SERVING}) // It fails only if the watcher has gone.
	}
	return connect.NewError(connect.CodeUnavailable, "the server is shutting down")
}
