package authority

import (
	"context"
	"errors"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/storage/journals"
	"korvane.example/korvane/protocol"
)

// bytesPerRow turns the size of gateways' records into room.
const bytesPerRow = 4 << 10

func (s *sealService) KeepRecords(ctx context.Context, request *pb.KeepRecordsRequest) (*pb.KeepRecordsResponse, error) {
	var size int
	for _, record := range request.Records {
		size += len(record)
	}
	room := s.room // The record of a revocation waits for nobody's bulk.
	if size > journals.SmallPage {
		room = s.bulk
	}
	rows := size/bytesPerRow + 1
	leave, err := room.Enter(ctx, request.Pass, rows, rows)
	if err != nil {
		return nil, err
	}
	defer leave()
	contested, err := s.shelf.Keep(ctx, s.firmOf(request.Pass), request.Records)
	return &pb.KeepRecordsResponse{Contested: contested}, s.ofShelf(ctx, err)
}

func (s *sealService) GetRecords(ctx context.Context, request *pb.GetRecordsRequest) (*pb.GetRecordsResponse, error) {
	latest, ok := api.ToFolderChange(request.Latest)
	const rows = protocol.MaxRecordPage / bytesPerRow
	leave, err := s.bulk.Enter(ctx, request.Pass, rows, rows)
	if err != nil {
		return nil, err
	}
	defer leave()
	if !ok {
		return nil, api.Error(protocol.Malformed)
	}
	records, err := s.shelf.Chain(ctx, s.firmOf(request.Pass), latest, request.Floor)
	return &pb.GetRecordsResponse{Records: records}, s.ofShelf(ctx, err)
}

// firmOf gives an account no room beside its owner's.
func (s *sealService) firmOf(authToken *pb.Pass) string {
	return s.node.Net().FirmNamed(authToken.GetMember())
}

func (s *sealService) ofShelf(ctx context.Context, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, journals.ErrMalformed):
		return api.Error(protocol.Malformed)
	case ctx.Err() == nil:
		s.complaints.Do(func() { s.node.Log.Warn("cannot keep or read gateways' records", "error", err) })
	}
	return api.Error(protocol.NotReady)
}

func (s *sealService) lapseRecords(ctx context.Context) error {
	for ; ctx.Err() == nil; _ = idle.For(ctx, time.Hour) { // It fails only at the end.
		if err := s.shelf.Lapse(); err != nil {
			s.node.Log.Warn("cannot delete gateways' records that have lapsed", "error", err)
		}
	}
	return nil
}
