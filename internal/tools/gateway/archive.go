package gateway

import (
	"context"
	"time"

	"korvane.example/korvane/internal/base/idle"
)

// DefaultArchiveDays is how long finished instructions stay in the folder, unless the firm says otherwise.
const DefaultArchiveDays = 30

// archiveInterval is how often the gateway looks for what is old enough.
const archiveInterval = 10 * time.Minute

// SetArchiveDays says after how many days finished instructions move to the archive. Call it before [Gateway.Serve].
func (g *Gateway) SetArchiveDays(days uint16) { g.archiveAfter = time.Duration(days) * 24 * time.Hour }

// archive goes on until ctx ends. A folder that is locked, or has yet to catch up, is left as it is.
func (g *Gateway) archive(ctx context.Context) {
	if err := g.store.CheckArchive(ctx); err != nil && ctx.Err() == nil {
		g.log.Error("old references are answered with 503 until the archive is back", "error", err)
	}
	for pause := probeInterval; idle.For(ctx, pause) == nil; {
		if !g.reachable.Load() {
			continue
		}
		pause = archiveInterval
		if err := g.store.MoveToArchive(ctx, g.now().Add(-g.archiveAfter)); err != nil && ctx.Err() == nil {
			g.log.Warn("cannot move old instructions to the archive, so the folder grows", "error", err)
		}
	}
}
