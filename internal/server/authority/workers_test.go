package authority

import (
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/protocol"
)

func TestTheLongestStatusesOfAWorkerArePassedOn(t *testing.T) {
	part := &pb.PartStatus{Quantity: math.MaxInt64, Cash: math.MaxInt64, Status: &pb.Status{
		State: pb.Status_STATE_REJECTED, FirstCycle: math.MaxUint32, Cycle: math.MaxUint32,
		Shortfall: &pb.Shortfall{Member: strings.Repeat("M", protocol.MaxName), Asset: "XS0000000009", Lacked: math.MaxInt64, KnockOn: true},
		Refusal:   &pb.Refusal{Reason: string(protocol.Shortfall)},
	}}
	trade := &pb.Status{State: pb.Status_STATE_SHAPED, FirstCycle: math.MaxUint32, Parts: slices.Repeat([]*pb.PartStatus{part}, protocol.MaxParts)}
	longest, err := proto.Marshal(&pb.GetStatusResponse{Statuses: slices.Repeat([]*pb.Status{trade}, api.MaxRows)})
	if err != nil {
		t.Fatal(err)
	}
	worker := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/proto")
		_, _ = w.Write(longest) // The caller sees a failure.
	}))
	defer worker.Close()

	client := rpc.NewClearingServiceClient(workerClient(worker.Client(), worker.Listener.Addr().String()))
	response, err := client.GetStatus(t.Context(), &pb.GetStatusRequest{})
	if err != nil || len(response.GetStatuses()) != api.MaxRows {
		t.Errorf("a response of %d bytes gave %d statuses, and the error %v", len(longest), len(response.GetStatuses()), err)
	}
}
