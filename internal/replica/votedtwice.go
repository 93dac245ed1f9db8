package replica

import (
	"fmt"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica/consensus"
)

// votedTwice reports a peer that has cast two votes at one step of the consensus. It is named as a proposer of junk is, and the log line has the proof.
func (r *ProposerRecords) votedTwice(peer int, height uint64, proof []byte) {
	r.judgeMaker(consensus.Block{Height: height, Epoch: r.Net().Epoch(), Maker: peer}, machine.Junk(fmt.Sprintf("it signed two votes at one step of the consensus: %x", proof)), 0)
}
