package intake

import (
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// A Bundle is a stretch of a batch's rows that one venue has signed together. With
// the name of those rows' venue, it makes a [protocol.Bundle], which describes the other fields.
type Bundle struct {
	// First and Count say which rows of the batch are the bundle's. All name the same venue.
	First, Count int
	Seed         [32]byte
	Signature    edsig.Signature
	Omitted      []protocol.Omission
}

// Add appends checked obligations to the batch: a venue's trades with their bundle, or else rows
// that both parties have signed, with none. The network must have all their names.
func (b *Batch) Add(net *protocol.Network, bundle *protocol.Bundle, obligations ...protocol.Obligation) {
	if bundle == nil {
		b.Rows = append(b.Rows, SignedRows(net, obligations...)...)
		return
	}
	b.Bundles = append(b.Bundles, Bundle{First: len(b.Rows), Count: len(obligations), Seed: bundle.Seed, Signature: bundle.Signature, Omitted: bundle.Omitted})
	for i := range obligations {
		row, known := RowOf(net, &obligations[i])
		if !known {
			panic("a trade with an unknown name cannot be a row of a batch")
		}
		b.Rows = append(b.Rows, row)
	}
}

// minBundleSize is the fewest bytes that a bundle's encoding can have.
const minBundleSize = 3 + len(protocol.Hash{}) + len(edsig.Signature{})

func (b Bundle) append(to []byte) []byte {
	to = wire.AppendUint(wire.AppendUint(to, b.First), b.Count)
	to = append(append(to, b.Seed[:]...), b.Signature[:]...)
	return wire.AppendList(to, b.Omitted, protocol.Omission.Append)
}

func readBundle(r *wire.Reader) Bundle {
	return Bundle{
		First:     int(r.UpTo(MaxBatch)),
		Count:     int(r.UpTo(MaxBatch)),
		Seed:      r.Hash(),
		Signature: r.Signature(),
		Omitted:   protocol.ReadOmissions(r),
	}
}

// bundlesFit reports whether the bundles, in order, cover just the rows without signatures, each with some of one
// venue's trades, and whether the batch is within MaxBatch when each omission is counted as a row. Only a
// cancellation can both name a venue and have the parties' signatures.
func (b *parsed) bundlesFit() bool {
	next, bundled := 0, 0
	size := b.Len()
	for i := range b.Bundles {
		bundle := &b.Bundles[i]
		if bundle.Count == 0 || bundle.First < next || bundle.First+bundle.Count > b.Len() {
			return false
		}
		next = bundle.First + bundle.Count
		venue := b.bundledBy(bundle.First)
		for row := bundle.First; row < next; row++ {
			if venue == 0 || b.bundledBy(row) != venue {
				return false
			}
		}
		bundled += bundle.Count
		size += len(bundle.Omitted)
	}
	signed := 0
	for i := range b.others {
		if row := &b.others[i]; row.Signatures != nil {
			if row.Venue != 0 && !maySignAVenuesIdentity(row.Kind) {
				return false
			}
			signed++
		}
	}
	return bundled+signed == b.Len() && size <= MaxBatch
}

// maySignAVenuesIdentity reports whether a row of some kind may name a venue, and yet have signatures of its own.
func maySignAVenuesIdentity(kind protocol.RowKind) bool {
	switch kind {
	case protocol.CancellationRow, protocol.CancellationRequestRow, protocol.ModificationRow, protocol.ProvisoRow:
		return true
	case protocol.TradeRow, protocol.SideRow, protocol.WithdrawalRow:
	}
	return false
}

// CheckBundles says what is wrong with the signature on each of some of the batch's bundles. It verifies them together.
func (b *Batch) CheckBundles(net *protocol.Network, bundles []Bundle) []protocol.Reason {
	var o protocol.Obligation
	return checkBundles(net, b.ConfigVersion, bundles, func(bundle Bundle) (protocol.Venue, []protocol.Hash) {
		rows, seeded := b.Rows[bundle.First:], protocol.Bundle{Seed: bundle.Seed}
		return rows[0].Venue, seeded.Leaves(bundle.Count, func(j int) *protocol.Obligation { return rows[j].spell(net, &o) })
	})
}

func checkBundles(net *protocol.Network, signedIn uint32, bundles []Bundle, contents func(Bundle) (_ protocol.Venue, leaves []protocol.Hash)) []protocol.Reason {
	signed, leaves := make([]protocol.Bundle, len(bundles)), make([][]protocol.Hash, len(bundles))
	for i, bundle := range bundles {
		var venue protocol.Venue
		venue, leaves[i] = contents(bundle)
		signed[i] = protocol.Bundle{Venue: net.VenueName(venue), Seed: bundle.Seed, Omitted: bundle.Omitted, Signature: bundle.Signature}
	}
	return net.CheckBundlesAt(signedIn, signed, leaves)
}
