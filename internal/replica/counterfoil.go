package replica

import (
	"context"
	"errors"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/protocol"
)

// A node that is behind a counterfoil pauses for twice as long each time, and so for a second in all.
const firstFoilPause, lastFoilPause = time.Millisecond, 512 * time.Millisecond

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
		case !s.Ready() || pause == firstFoilPause && s.heads.Confront(ctx, c, s.runs.Load().ranUntil...):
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
