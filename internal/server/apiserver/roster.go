package apiserver

import (
	"context"
	"net/http"
	"strconv"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

type rosterService struct{ net *protocol.Network }

func (s rosterService) GetHandovers(_ context.Context, request *pb.GetHandoversRequest) (*pb.GetHandoversResponse, error) {
	response, handovers := new(pb.GetHandoversResponse), s.net.HandoversAfter(request.After)
	for _, h := range handovers[:min(len(handovers), api.MaxHandovers)] {
		response.Handovers = append(response.Handovers, h.Append(nil))
	}
	response.Moves = s.net.EncodeMoves()
	return response, nil
}

// withVersions lets any honest answer tell a client that its roster or its configuration version is out of date.
func withVersions(latest func() *protocol.Network, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		net := latest()
		if net.ConfigVersion > 0 {
			w.Header().Set(api.ConfigVersionHeader, strconv.FormatUint(uint64(net.ConfigVersion), 10))
		}
		if epoch := net.Epoch(); epoch > 0 {
			w.Header().Set(api.EpochHeader, strconv.FormatUint(uint64(epoch), 10))
		}
		if epoch := net.Roster().Recovered(protocol.Council); epoch > 0 {
			w.Header().Set(api.RecoveredHeader, strconv.FormatUint(uint64(epoch), 10))
		}
		next.ServeHTTP(w, r)
	})
}
