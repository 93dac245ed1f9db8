package replica

import (
	"context"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/steadyclock"
)

// watchClock logs each jump of the host's clock. It also keeps reading that clock, so that an idle node notices a short jump too.
func (n *Node) watchClock(ctx context.Context) error {
	var logged time.Duration
	for idle.For(ctx, 2*RetryInterval) == nil {
		jump := n.Clock.Jump()
		if jump != 0 && (jump-logged).Abs() > steadyclock.Tolerance {
			n.Log.Warn("the host's clock has jumped; this node goes on by its running time, and would take the host's time at a restart", "by", jump)
			logged = jump
		}
		if jump == 0 {
			logged = 0
		}
	}
	return nil
}
