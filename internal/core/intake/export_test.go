package intake

import (
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// Records lets a test read the shard's history as another process would.
func (s *Shard) Records() machine.Records { return s.records }

// FingerprintSize is how many of the last bytes of an identity's hash are in its short key.
const FingerprintSize = fingerprintSize

// PlaceSize is how many bytes of a hash tell where a side waits.
const PlaceSize = len(place{})

// ShortSideKey returns the short key of a buyer's side.
func ShortSideKey(net *protocol.Network, id *protocol.Identity, reference string) [shortKeySize]byte {
	row, _ := rowOfIdentity(net, id)
	row.Kind = protocol.SideRow
	row.Side = protocol.Side{From: protocol.BuyerParty, Reference: reference}
	return trailOf(&row).short
}

// SidePagesWritten returns how many pages of sides have been given a record.
func (s *Shard) SidePagesWritten() uint64 { return s.matching.unmatched.pages.lastRecord }

// SidePagesOverdue returns how many pages of sides a snapshot has in full, beyond those that it may.
func (s *Shard) SidePagesOverdue() int {
	return max(0, len(s.matching.unmatched.pages.unwritten)-unwrittenPages)
}

// AsBatch returns the batch that was prepared.
func (p *Prepared) AsBatch() Batch { return p.batch() }

// OneByOne makes no row of the batch count as plain.
func (p *Prepared) OneByOne() *Prepared {
	p.others = p.allRows()
	for i := range p.places {
		p.places[i] = rowPlace{at: uint32(i)}
	}
	return p
}
