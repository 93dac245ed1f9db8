package client

import (
	"math/rand/v2"
	"slices"
	"time"

	"korvane.example/korvane/protocol"
)

// maxAwaitRoom bounds the wait for a cut-off, since a cancellation can make room sooner, and this host's clock may be wrong.
const maxAwaitRoom = 5 * time.Second

// awaitRoom returns for how long to leave alone an authority that has put off rows for a limit, and for no other reason. That is until the
// next cut-off, but no longer than has passed since the last, whose cut may be just about to come.
func awaitRoom[V any](c *Client, ballots []ballot[V]) time.Duration {
	if slices.ContainsFunc(ballots, func(b ballot[V]) bool { return b.putOff != protocol.OK && !b.putOff.AwaitsRoom() }) {
		return 0
	}
	network, now := c.Network(), c.now()
	open := network.Due(now) + 1
	return min(network.Cutoff(open).Sub(now), now.Sub(network.Opened(open)), maxAwaitRoom-rand.N(maxAwaitRoom/4))
}
