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

func TestADiskThatGoesBeyondARecoveryHasAGap(t *testing.T) {
	for short := range uint64(2) {
		onFakeClock(t, func(t *testing.T) {
			disk := *runTitleNet(t, cast.New(), newMemoryLinks())[0].Config
			time.Sleep(time.Minute)
			disk.Network = afterRecoveryFrom(LastBlock(&disk).Height - short)
			if gap := must(GapSince(&disk)); (gap != nil) != (short > 0) {
				t.Errorf("a recovery is %d blocks short of the disk, and its gap is %v", short, gap)
			}
		})
	}
}

// afterRecoveryFrom returns a network whose TitleNet is recovered from a block, with no gap stated.
func afterRecoveryFrom(height uint64) *protocol.Network {
	c, kept := cast.New(), protocol.Extent{Height: height}
	r := protocol.Recovery{Group: protocol.TitleNet, Kept: kept, Signed: kept, Height: kept.Height + protocol.RecoveryLeap}
	for i := range protocol.Replicas {
		r.Nodes[i] = c.Successor(protocol.TitleNet.Node(i)).Info
	}
	r.Consent = c.SignAs("titlenet issuer", c.Net.RecoveryDigest(r))
	transition := c.Net.TransitionOf(r)
	must(0, c.Net.Follow(protocol.Handover{Attestation: c.Attest(transition.Claim(1)), Transition: transition}))
	return c.Net
}
