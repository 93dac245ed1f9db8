package machine

import (
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// BallotEntry returns the entry that puts an operator's ballot in the council's log.
// Its statement only routes it, and has no shares.
func BallotEntry(b protocol.Ballot) Entry {
	item := b.Append(nil)
	return Entry{Attestation: protocol.Attestation{Statement: ballotStatement(item)}, Items: [][]byte{item}}
}

func ballotStatement(item []byte) protocol.Statement {
	return protocol.Statement{Slot: protocol.Slot{Kind: protocol.Moved}, Root: protocol.Leaf(item)}
}

// BallotIn undoes BallotEntry. Whose signature it has depends on the edition, and is not checked.
func BallotIn(e Entry) (protocol.Ballot, bool) {
	if len(e.Items) != 1 || len(e.Shares) > 0 || e.Statement != ballotStatement(e.Items[0]) {
		return protocol.Ballot{}, false
	}
	b, err := wire.Parse(e.Items[0], protocol.ReadBallot)
	return b, err == nil
}
