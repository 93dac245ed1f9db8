package apiserver

import (
	"bufio"
	"context"
	"slices"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/protocol"
)

const (
	// tapePatience is how long a node that lags may take to reach a frame that it is to sign for.
	tapePatience = 5 * time.Second
	// tapeMessage is the most bytes in one message of a tape.
	tapeMessage = 1 << 20
	// Each caller may have so many calls about tapes under way.
	tapeCalls = 16
)

// Tapes returns the tape of a shard, or for nil the node's main one. It returns nil if there is none.
type Tapes func(shard *uint32) *auditlog.Tape

// History serves a node's tapes to those who run its group.
func History(n *replica.Node, tapes Tapes) korvanev1connect.HistoryServiceHandler {
	runsGroup := func(caller string) bool { return IsOperator(caller) || caller == "" } // An issuer has no name.
	return &history{n, tapes, NewGate(n, 2*protocol.Authorities*tapeCalls*minCost).Share(tapeCalls * minCost).Only(runsGroup)}
}

type history struct {
	node  *replica.Node
	tapes Tapes
	gate  *Gate
}

func (h *history) enter(ctx context.Context, pass *pb.Pass, shard *uint32) (t *auditlog.Tape, leave func(), err error) {
	if leave, err = h.gate.Enter(ctx, pass, 0, 0); err != nil {
		return nil, nil, err
	}
	if t = h.tapes(shard); t == nil {
		leave()
		return nil, nil, api.Error(protocol.Malformed)
	}
	return t, leave, nil
}

func (h *history) SignTape(ctx context.Context, request *pb.SignTapeRequest) (*pb.SignTapeResponse, error) {
	t, leave, err := h.enter(ctx, request.Pass, request.Shard)
	if err != nil {
		return nil, err
	}
	defer leave()
	head, reached := t.Head(), true
	if request.Frames != nil {
		ctx, cancel := context.WithTimeout(ctx, tapePatience)
		defer cancel()
		for t.Head().Frames < *request.Frames && idle.For(ctx, replica.RetryInterval/10) == nil {
		}
		head, reached = t.HeadAt(*request.Frames)
	}
	if reached {
		if share, ok := h.node.Sign(head.Anchor(h.node.Net(), h.node.Group)); ok {
			return &pb.SignTapeResponse{Attestation: share.Append(nil)}, nil
		}
	}
	return nil, api.Error(protocol.NotReady)
}

func (h *history) ReadTape(ctx context.Context, request *pb.ReadTapeRequest, stream korvanev1connect.HistoryServiceReadTapeServerStream) error {
	t, leave, err := h.enter(ctx, request.Pass, request.Shard)
	if err != nil {
		return err
	}
	defer leave()
	if t.Head().Frames < request.Frames {
		return api.Error(protocol.NotReady)
	}
	w := bufio.NewWriterSize(tapeSender{stream}, tapeMessage)
	if err := t.Copy(w, request.Frames, func(hash protocol.Hash) ([]byte, error) { return h.node.Blob(ctx, hash) }); err != nil {
		return err
	}
	return w.Flush()
}

type tapeSender struct {
	stream korvanev1connect.HistoryServiceReadTapeServerStream
}

func (s tapeSender) Write(data []byte) (int, error) {
	for part := range slices.Chunk(data, tapeMessage) {
		if err := s.stream.Send(&pb.ReadTapeResponse{Data: part}); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}
