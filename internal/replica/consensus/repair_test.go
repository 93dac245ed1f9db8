package consensus

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// countingNet adds up what is sent.
type countingNet struct {
	Network
	messages int
}

func (n *countingNet) Send(int, bool, []byte) { n.messages++ }

// While a peer's line has a queue, each of its statuses says that it lacks the block. A copy for each would make the queue longer.
func TestAPeerWhoseLineIsFullIsNotSentABlockOverAndOver(t *testing.T) {
	c := newCluster(t, 4)
	p := c.propose(0, strings.Repeat("x", 40_000))
	synctest.Test(t, func(t *testing.T) {
		net := new(countingNet)
		d := &driver{Log: &Log{cfg: Config{Net: net}}, known: make([]peer, 4)}
		copiesIn := func(round int32, statuses int) int {
			net.messages = 0
			for range statuses {
				time.Sleep(statusEvery * tickEvery)
				d.repairBlock(1, &view{height: 1, round: round, proposal: p.proposal, parts: p.parts})
			}
			return net.messages
		}
		if copies := copiesIn(0, 50); copies < 2 || copies > 3 {
			t.Errorf("in 5 s it was sent %d copies", copies)
		}
		if copies := copiesIn(0, 600); copies < 4 {
			t.Errorf("in the next minute it was sent only %d, though a copy may be lost", copies)
		}
		if copies := copiesIn(1, 1); copies != 1 {
			t.Errorf("its first status of the next round brought %d copies", copies)
		}
	})
}
