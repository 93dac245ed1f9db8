package replica

import (
	"testing"
	"time"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

func TestAPeerKnowsWhetherItHasTheLastBlockOfADisk(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := cast.New()
		replicas := runTitleNet(t, c, newMemoryLinks())
		time.Sleep(time.Minute)
		mint := c.Transaction(protocol.Transaction{Ledger: protocol.TitleNet, Kind: protocol.Mint, ID: "1", Postings: []protocol.Posting{{Member: "ada", Asset: "GILT", Amount: 1}}})
		must(0, replicas[0].Orderer.Submit(machine.Entry{Items: [][]byte{mint.Append(nil)}}))
		time.Sleep(time.Second)

		last, peer := LastBlock(replicas[0].Config), replicas[1]
		other, later := last, last
		other.Hash[0]++
		later.Height++
		if last.Height == 0 || peer.LacksBlock(last) || !peer.LacksBlock(other) || !peer.LacksBlock(later) {
			t.Errorf("the peer lacks block %d: %v; another there: %v; and the next: %v", last.Height, peer.LacksBlock(last), peer.LacksBlock(other), peer.LacksBlock(later))
		}
	})
}
