package apiserver

import (
	"bufio"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/storage/daily"
	"korvane.example/korvane/protocol"
)

const (
	// auditLogTimeout is how long a node that lags may take to reach an audit record that it is to sign for.
	auditLogTimeout = 5 * time.Second
	// auditLogMessage is the most bytes in one message of an audit log.
	auditLogMessage = 1 << 20
	// auditLogPatience is how long a call waits for any one thing that is archived. It is long, since an export that fails begins again.
	auditLogPatience = time.Minute
)

// An Audited is the follower of a state machine.
type Audited interface {
	AuditLog() *auditlog.Log
	History() machine.Records
	AwaitRecorded(context.Context) error
	ClosingStates() daily.Keeper
}

// AuditLogs returns the follower of a shard, or for nil the node's main one. It returns nil if there is none.
type AuditLogs func(shard *uint32) Audited

// History serves a node's audit logs to those who run its group.
func History(s *Scheduler, auditLogs AuditLogs) korvanev1connect.HistoryServiceHandler {
	return &history{node: s.node, auditLogs: auditLogs, queue: s.Queue(AuditLogCalls)}
}

type history struct {
	node      *replica.Node
	auditLogs AuditLogs
	queue     *Queue
}

func (h *history) enter(ctx context.Context, authToken *pb.Pass, shard *uint32) (t Audited, leave func(), err error) {
	if leave, err = h.queue.Enter(ctx, authToken, 0, 0); err != nil {
		return nil, nil, err
	}
	t = h.auditLogs(shard)
	if t == nil {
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
	lagging, cancel := context.WithTimeout(ctx, auditLogTimeout)
	defer cancel()
	// The length of a shard's audit log, or a ledger's, must explain all that this node has signed. An authority may have netted
	// a cycle with its peers' terms, before its own shard had the cut. The council's own audit log is sound at any length.
	if explains := request.Shard != nil || h.node.Group.IsLedger(); explains && request.Frames == nil && t.AwaitRecorded(lagging) != nil {
		return nil, api.Error(protocol.NotReady)
	}
	log := t.AuditLog()
	head, reached := log.Head(), true
	if request.Frames != nil {
		for log.Head().AuditRecords < *request.Frames && idle.For(lagging, replica.RetryInterval/10) == nil {
		}
		if replica.Recall(ctx, replica.ArchivePatience, t.History(), func(records machine.Records) { head, reached = log.In(records).HeadAt(*request.Frames) }) != nil {
			return nil, api.ArchiveAway()
		}
	}
	if reached {
		if share, ok := h.node.Attester.Sign(head.SignedHead(h.node.Net(), h.node.Group)); ok {
			return &pb.SignTapeResponse{Attestation: share.Append(nil), ClosingStates: h.signClosingStates(t, request.ClosingStates)}, nil
		}
	}
	return nil, api.Error(protocol.NotReady)
}

func (h *history) signClosingStates(t Audited, wanted bool) (signed [][]byte) {
	if !wanted {
		return nil
	}
	for _, c := range t.ClosingStates().List() {
		if share, ok := h.node.Attester.Sign(c.Claim(h.node.Net())); ok {
			signed = append(signed, share.Append(c.Append(nil)))
		}
	}
	return signed
}

func (h *history) ReadTape(ctx context.Context, request *pb.ReadTapeRequest, stream korvanev1connect.HistoryServiceReadTapeServerStream) error {
	t, leave, err := h.enter(ctx, request.Pass, request.Shard)
	if err != nil {
		return err
	}
	defer leave()
	if t.AuditLog().Head().AuditRecords < request.Frames {
		return api.Error(protocol.NotReady)
	}
	w := bufio.NewWriterSize(auditLogSender{stream: stream}, auditLogMessage)
	blob := func(hash protocol.Hash) ([]byte, error) {
		return h.node.Fetcher.RecallBlob(ctx, auditLogPatience, hash)
	}
	var away error
	switch {
	case len(request.Blobs) > 0:
		err = copyBlobs(w, request.Blobs, blob)
	case request.ClosingState:
		if t.ClosingStates().Copy(w, request.Frames) != nil {
			return api.Error(protocol.NotReady)
		}
	default:
		away = replica.Recall(ctx, auditLogPatience, t.History(), func(records machine.Records) {
			err = t.AuditLog().In(records).CopyAfter(w, request.After, request.Frames, blob)
		})
	}
	if away != nil || errors.Is(err, replica.ErrArchiveAway) {
		return api.ArchiveAway()
	}
	if err != nil {
		return err
	}
	return w.Flush()
}

func copyBlobs(w io.Writer, hashes [][]byte, blob func(protocol.Hash) ([]byte, error)) error {
	if len(hashes) > daily.BlobsPerCall || slices.ContainsFunc(hashes, func(hash []byte) bool { return len(hash) != len(protocol.Hash{}) }) {
		return api.Error(protocol.Malformed)
	}
	for _, hash := range hashes {
		data, err := blob(protocol.Hash(hash))
		if err == nil {
			err = auditlog.WriteChunk(w, data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

type auditLogSender struct {
	stream korvanev1connect.HistoryServiceReadTapeServerStream
}

func (s auditLogSender) Write(data []byte) (int, error) {
	for part := range slices.Chunk(data, auditLogMessage) {
		if err := s.stream.Send(&pb.ReadTapeResponse{Data: part}); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}
