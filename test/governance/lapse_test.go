//go:build long

package governance

import (
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
)

func TestFoldersOpenToTheOldReleaseAgainOnceASwitchHasLapsed(t *testing.T) {
	c := start(t, func(g *protocol.Genesis) { g.Version = protocol.FirstVersion })
	const processes = protocol.Nodes + 3
	all, absent := localnet.All(), protocol.TitleNet.Node(3)
	c.must(c.Kill(absent))

	// On a busy host a motion may lapse before it has closed every folder, and the next then gets longer.
	closed := false
	for open := 8 * time.Second; !closed; open *= 2 {
		lapses := time.Now().Add(open)
		m := protocol.Motion{Lapses: lapses.UnixMilli(), Changes: []protocol.Change{c.Network().SwitchTo(2)}}
		if err := c.Approve(c.ctx, c.client, m, 0, 1, 2, 3, 4); time.Now().Before(lapses) {
			c.must(err)
		}
		c.until(func() bool {
			closed = c.formats("20", all...) == processes-1
			return closed || time.Now().After(lapses)
		})
		c.until(func() bool { return c.formats("19", all...) == processes })
		c.want(time.Now().After(lapses), true)
	}

	c.must(c.StartNode(absent))
	c.must(c.Enact(c.ctx, c.client, c.Network().SwitchTo(2)))
	c.settles()
	c.want(c.formats("20", all...), processes)
}
