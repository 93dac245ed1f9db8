package replica

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

const (
	// startsFile lists the latest keptStarts starts of the data folder.
	startsFile = "starts"
	keptStarts = 1024
	// A node that is behind a counterfoil pauses for twice as long each time, and so for a second in all.
	firstFoilPause, lastFoilPause = time.Millisecond, 512 * time.Millisecond
)

// loadStarts returns the folder's starts, and last the present one.
func (n *Node) loadStarts(height uint64) ([]protocol.Start, error) {
	starts, err := loadSealed(filepath.Join(n.Config.DataDir, startsFile), n.Log, func(r *wire.Reader) []protocol.Start {
		return wire.List(r, 2, protocol.ReadStart)
	})
	return append(starts[max(0, len(starts)+1-keptStarts):], protocol.Start{At: n.Now().UnixMilli(), Height: height}), err
}

// saveStarts must come before the node stamps anything. A folder that is only read gains no start.
func (n *Node) saveStarts() error {
	if n.heads == nil {
		return nil
	}
	return n.Folder.Save(startsFile, wire.AppendList(nil, n.heads.Starts, protocol.Start.Append))
}

// Counterfoil returns the one that goes with a confirmation, after [Self.AwaitCovered]. Its height is 0 if there is none.
func (s *Self) Counterfoil() protocol.Counterfoil {
	if s.heads != nil {
		return s.heads.Counterfoil()
	}
	return s.mirror.Counterfoil()
}

// Examine holds a caller's counterfoil against this node's history, and returns why the caller can have no answer, or OK.
// If the counterfoil shows that the node's disk has gone back, that also stops the node.
func (s *Self) Examine(ctx context.Context, c protocol.Counterfoil) protocol.Reason {
	switch err := s.Net().VerifyCounterfoil(s.Group, c); {
	case errors.Is(err, protocol.ErrUnknownEpoch):
		return protocol.NotReady
	case err != nil && !errors.Is(err, protocol.ErrRetiredSigners):
		return protocol.Malformed
	case s.Net().RecoveryAfter(s.Group, c) != nil:
		return protocol.OK // The recovery itself says what it has kept.
	case s.heads == nil:
		return s.mirror.Examine(ctx, c)
	}
	for pause := firstFoilPause; ; pause *= 2 {
		short, differs := s.compare(c.Mark())
		switch {
		case !short && !differs:
			return protocol.OK
		case pause == firstFoilPause && s.heads.Confront(ctx, c) || !s.Ready():
			return protocol.NotReady
		case differs || pause > lastFoilPause:
			return protocol.LostHistory
		case idle.For(ctx, pause) != nil:
			return protocol.NotReady
		}
	}
}

func (stillMirror) Counterfoil() protocol.Counterfoil { return protocol.Counterfoil{} }

func (stillMirror) Examine(context.Context, protocol.Counterfoil) protocol.Reason {
	return protocol.NotReady
}
