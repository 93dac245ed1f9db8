package machine

import (
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// MaxReadings is the most clock readings in one entry.
const MaxReadings = 1024

// Readings say when, by one replica's clock, it applied some of its ledger's blocks. Only
// blocks that move something or commit a cycle are read, and those are numbered from 0.
type Readings struct {
	Replica protocol.NodeID
	// First is the number of the block of the first reading. The others follow without a gap.
	First  uint64
	UnixMS []int64
}

// waitedMS is no time that a clock reads.
const waitedMS = -1

// Waited returns a replica's word that it has waited long enough for a fourth reading of the blocks up to one.
// It has the form of a reading, so that every release takes it for well formed.
func Waited(replica protocol.NodeID, last uint64) Readings {
	return Readings{Replica: replica, First: last, UnixMS: []int64{waitedMS}}
}

// IsWaited reports whether [Waited] made these.
func (r Readings) IsWaited() bool { return len(r.UnixMS) == 1 && r.UnixMS[0] == waitedMS }

func (r Readings) item() []byte {
	return wire.AppendList(nil, r.UnixMS, func(ms int64, b []byte) []byte { return wire.AppendInt(b, ms) })
}

// Claim returns what the replica signs. No other node signs it.
func (r Readings) Claim() protocol.Claim {
	slot := protocol.Slot{Kind: protocol.ClockReadings, Stream: uint16(r.Replica), Number: r.First}
	return protocol.Claim{Slot: slot, Root: protocol.Leaf(r.item())}
}

// Entry returns the entry that puts the readings in the ledger's log, given the replica's share.
func (r Readings) Entry(share protocol.Attestation) Entry {
	return Entry{Attestation: share, Items: [][]byte{r.item()}}
}

// ReadingsIn undoes [Readings.Entry]. It checks who is named as the signer, but not the signature.
func ReadingsIn(e Entry) (Readings, bool) {
	const maxItemBytes = 10 * (MaxReadings + 1)
	r := Readings{Replica: protocol.NodeID(e.Claim.Stream), First: e.Claim.Number}
	if len(e.Items) != 1 || len(e.Items[0]) > maxItemBytes || len(e.Shares) != 1 || int(e.Shares[0].Signer) != r.Replica.Index() {
		return r, false
	}
	var err error
	r.UnixMS, err = wire.Parse(e.Items[0], func(r *wire.Reader) []int64 { return wire.List(r, 1, (*wire.Reader).Int) })
	return r, err == nil && 0 < len(r.UnixMS) && len(r.UnixMS) <= MaxReadings && e.Claim == r.Claim()
}
