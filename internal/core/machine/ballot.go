package machine

import (
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// BallotEntry returns the entry that puts an operator's ballot in the council's log. Its claim only
// routes it, and has no shares.
func BallotEntry(b protocol.Ballot) Entry {
	item := b.Append(nil)
	return Entry{Attestation: protocol.Attestation{Claim: ballotClaim(item)}, Items: [][]byte{item}}
}

func ballotClaim(item []byte) protocol.Claim {
	return protocol.Claim{Slot: protocol.Slot{Kind: protocol.Moved}, Root: protocol.Leaf(item)}
}

// BallotIn undoes BallotEntry. Whose signature it has depends on the configuration version, and is not checked.
func BallotIn(e Entry) (protocol.Ballot, bool) {
	if len(e.Items) != 1 || len(e.Shares) > 0 || e.Claim != ballotClaim(e.Items[0]) {
		return protocol.Ballot{}, false
	}
	b, err := wire.Parse(e.Items[0], protocol.ReadBallot)
	return b, err == nil
}
