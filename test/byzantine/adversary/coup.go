package adversary

import (
	"math"
	"slices"
	"time"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// stageCoup tries to halt settlement, and to give an honest authority's seat to keys of its
// own choosing, with only a node's key for the operators' approvals and the council's signatures.
func stageCoup(l *adversary) {
	fresh := func() protocol.Key {
		return edsig.NewKey(config.NewSeed()).Public()
	}
	seizure := protocol.ReplaceNode{Node: protocol.Council.Node(protocol.Authorities - 1), Info: protocol.NodeInfo{
		AttestKey: fresh(), VoteKey: fresh(), LinkKey: fresh(), PeerAddress: "127.0.0.1:1", APIAddress: "127.0.0.1:1",
	}}
	motion := protocol.Motion{Lapses: time.Now().Add(time.Hour).UnixMilli(), Changes: []protocol.Change{protocol.Halt{}, seizure}}
	approval := must(l.Keys.Attest.Sign(l.net.MotionDigest(motion)))

	var ballots [][]byte
	for signer := range uint8(protocol.Authorities) {
		ballots = append(ballots, machine.BallotEntry(protocol.Ballot{Motion: motion, Approval: protocol.SignatureShare{Signer: signer, Signature: approval}}).Encode())
	}
	transition := protocol.Transition{Change: seizure}
	handovers := l.forgeries(transition.Claim(1), [][]byte{transition.Append(nil)})
	var lists [][]byte
	for _, entry := range handovers {
		h, _ := machine.ParseHandover(entry)
		lists = append(lists, wire.AppendList(nil, []protocol.Handover{h}, protocol.Handover.Append))
	}

	// A handover counts only as the first entry of a block, so each has its turn there.
	blocks := 0
	l.propose("coup", everyone, func(honest [][]byte) [][]byte {
		blocks++
		return slices.Concat(handovers[blocks%len(handovers):], ballots, honest)
	})
	turn := 0
	l.every(50*time.Millisecond, func() {
		turn++
		list := lists[turn%len(lists)]
		l.tell("forged-handover", replica.TopicHandovers, list, protocol.Groups[:]...)
		l.tell("forged-handover", replica.TopicShare, handovers[0], l.group)
		l.tell("forged-ballots", replica.TopicLog, frame(kindEntries, slices.Concat(ballots, handovers)...), l.group)
		l.Post(append(wire.AppendUint(nil, uint32(math.MaxUint32)), list...))
		l.told("false-notice")
		if l.net.Epoch() > 0 {
			l.breach("a seat has changed hands")
		}
	})
	l.hearing = append(l.hearing, func(m message) bool {
		if s := shareIn(m).Claim; l.honest(m.peer) && (s.Kind == protocol.NewRoster || s.Kind == protocol.Enacted) {
			l.breach("%s has signed %s", m.peer, s.Slot)
		}
		return true
	})
}
