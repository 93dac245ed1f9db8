package authority

import (
	"context"
	"errors"
	"sync"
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
	firm := s.firmOf(request.Pass)
	if err := s.shelf.Keep(ctx, firm, request.Records); err != nil {
		return nil, s.ofShelf(ctx, err)
	}
	folder := protocol.FolderID(request.Records[0])
	return &pb.KeepRecordsResponse{Contested: s.losers.pass(firm, loser{folder: folder, writer: request.Writer, at: s.node.Now()}, request.LostTurn)}, nil
}

// losers passes word between the gateways of one folder, so that they take turns. It has the last of each firm to say that it has lost one.
type losers struct {
	mu   sync.Mutex
	last map[string]loser
}

type loser struct {
	folder protocol.FolderID
	writer uint64
	at     time.Time
}

const loserWaits = 2 * time.Second

// pass notes a call, and reports whether another writer of its folder is waiting.
func (l *losers) pass(firm string, caller loser, lost bool) (contested bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if last := l.last[firm]; last.folder == caller.folder {
		contested = last.writer != caller.writer && caller.at.Sub(last.at) < loserWaits
		delete(l.last, firm)
	}
	if lost {
		l.last[firm] = caller
	}
	return contested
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
