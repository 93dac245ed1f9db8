package apiserver

import (
	"context"
	"crypto/subtle"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/protocol"
)

// A HeadChecker tells anybody who has the head of an audit log whether this node's has it too.
type HeadChecker struct {
	node      *replica.Node
	auditLogs AuditLogs
	turns     Turns
	slow      chan struct{}
}

// NewHeadChecker returns one for all of a process's audit logs.
func NewHeadChecker(n *replica.Node, auditLogs AuditLogs) *HeadChecker {
	return &HeadChecker{node: n, auditLogs: auditLogs, turns: NewTurns(), slow: make(chan struct{}, 1)}
}

// Slowly runs what may wait for the archive or another process, one call at a time.
func (c *HeadChecker) Slowly(ctx context.Context, work func() error) error {
	select {
	case c.slow <- struct{}{}:
		defer func() { <-c.slow }()
		return work()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Check implements CheckTape.
func (c *HeadChecker) Check(ctx context.Context, request *pb.CheckTapeRequest) (*pb.CheckTapeResponse, error) {
	if err := c.turns.Await(ctx); err != nil {
		return nil, err
	}
	t := c.auditLogs(request.Shard)
	if t == nil {
		return nil, api.Error(protocol.Malformed)
	}
	if !c.node.Ready() {
		return nil, api.Error(protocol.NotReady)
	}
	log := t.AuditLog()
	var head auditlog.Head
	var found bool
	look := func(records machine.Records) { head, found = log.In(records).HeadAt(request.Frames) }
	if end := log.Head(); request.Frames >= end.AuditRecords {
		head = end
		found = request.Frames == end.AuditRecords
	} else if replica.AtHand(t.History(), look) != nil &&
		c.Slowly(ctx, func() error { return replica.Recall(ctx, replica.ArchivePatience, t.History(), look) }) != nil {
		return nil, api.ArchiveAway()
	}
	own := head.SignedHead(c.node.Net(), c.node.Group)
	return &pb.CheckTapeResponse{Holds: found && subtle.ConstantTimeCompare(own.Root[:], request.Root) == 1}, nil
}
