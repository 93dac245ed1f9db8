package consensus

import (
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// One vote begins a block, though nobody has anything to order. Every node must download the empty blocks that
// follow, so they must not come faster than a thin link can carry them.
func TestOneNodeCannotHaveEmptyBlocksDecidedAtFullSpeed(t *testing.T) {
	t.Parallel()
	const blocks = 4 * promptBlocks
	c := newCluster(t, 4)
	honest := c.nodes[1:]
	c.start(honest...)
	honest[0].order(1, 100)
	c.converge()
	first, began := honest[0].log.Load().Height(), time.Now()
	c.eventually("empty blocks", func() bool {
		for _, n := range honest {
			l := n.log.Load()
			l.Receive(0, encodeVotes(c.vote(0, int64(l.Height())+1, 0, cmtproto.PrevoteType, types.BlockID{})))
		}
		return honest[0].log.Load().Height() > first+blocks
	})
	if took := time.Since(began); took < blocks/2*blockPeriod {
		t.Errorf("%d empty blocks took %v", blocks, took.Round(time.Millisecond))
	}
}
