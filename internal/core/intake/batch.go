package intake

import (
	"encoding/binary"
	"time"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// MaxBatch is the most obligations in one batch.
const MaxBatch = 4096

// A Batch is obligations of one shard that one authority took in together.
type Batch struct {
	Shard  int
	Origin int // the authority whose members await the answers
	// Nonce makes a retry a new batch, for each batch is answered only once.
	Nonce uint64
	// Cycle was open when it was made. It can be ordered for that cycle or a later one, until it lapses.
	Cycle uint64
	// ConfigVersion is the one by whose keys every row is signed. A later one may be in force when the batch is ordered.
	ConfigVersion uint32
	Obligations   []protocol.Obligation
}

// Encode returns the batch as a blob.
func (b *Batch) Encode() []byte {
	data := make([]byte, 0, 16+len(b.Obligations)*(protocol.MinObligationSize+64))
	data = binary.AppendUvarint(wire.AppendUint(wire.AppendUint(data, b.Shard), b.Origin), b.Nonce)
	data = wire.AppendUint(wire.AppendUint(wire.AppendUint(data, b.Cycle), b.ConfigVersion), len(b.Obligations))
	for i := range b.Obligations {
		data = b.Obligations[i].Append(data)
	}
	return data
}

// ParseBatch undoes Encode. It refuses a batch with a row of another shard:
// two shards would each take that row as new, and it would settle twice.
func ParseBatch(net *protocol.Network, data []byte) (Batch, error) {
	return wire.Parse(data, func(r *wire.Reader) Batch {
		b := Batch{
			Shard:         int(r.UpTo(uint64(net.Shards - 1))),
			Origin:        int(r.UpTo(protocol.Authorities - 1)),
			Nonce:         r.Uint(),
			Cycle:         r.Uint(),
			ConfigVersion: r.Uint32(),
			Obligations:   wire.List(r, protocol.MinObligationSize, protocol.ReadObligation),
		}
		r.Require(0 < len(b.Obligations) && len(b.Obligations) <= MaxBatch)
		for i := range b.Obligations {
			r.Require(net.Shard(&b.Obligations[i].Identity) == b.Shard)
		}
		return b
	})
}

// StoredClaim says that an authority has checked every row of a batch, and synced it.
func StoredClaim(shard int, cycle uint64, batch protocol.Hash) protocol.Claim {
	return protocol.Claim{Slot: protocol.Slot{Kind: protocol.BatchStored, Stream: uint16(shard), Number: cycle}, Root: batch}
}

// LapsedBy returns the first cycle after whose cut no shard takes any batch that an authority
// vouched for while it had closed no cycle later than this one. It goes by every length that
// cycles have had, since a batch may name more cycles ahead the shorter they are.
func LapsedBy(net *protocol.Network, closed uint64) uint64 {
	last := lastTimely(net.CycleMS, closed)
	cycleMS := net.Original().CycleMS
	for _, a := range net.Amendments() {
		for _, change := range a.Motion.Changes {
			if set, ok := change.(protocol.SetCycle); ok {
				last = max(last, lastTimely(cycleMS, min(closed, a.Cycle-1)))
				cycleMS = set.MS
			}
		}
	}
	by := last + 1
	for !Lapsed(net, last, by) {
		by++
	}
	return by
}

// shelfLife is the least time, by the schedule, for which a batch can be ordered.
const shelfLife = time.Minute

// Lapsed reports whether a batch that names a cycle is no longer taken, once another is closed.
// Disks are replaced in the end, so the attestation that five have a batch cannot be good for ever.
func Lapsed(net *protocol.Network, cycle, closed uint64) bool {
	return cycle < closed && net.Elapsed(closed)-net.Elapsed(cycle) >= shelfLife.Milliseconds()
}

// Timely reports whether a batch that names a cycle may be vouched for: it has not lapsed, and
// it soon will. Its origin may have seen a cut or a few before this authority did.
func Timely(net *protocol.Network, cycle, closed uint64) bool {
	return !Lapsed(net, cycle, closed) && cycle <= lastTimely(net.CycleMS, closed)
}

// lastTimely returns the latest cycle that a batch may name, while cycles have this length.
func lastTimely(cycleMS int64, closed uint64) uint64 {
	return closed + 1 + max(1, uint64(shelfLife.Milliseconds()/cycleMS))
}
