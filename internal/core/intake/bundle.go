package intake

import (
	"iter"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// A Bundle is a stretch of a batch's rows that one venue has signed together, by the root of a tree with a leaf for each.
type Bundle struct {
	// First and Count say which rows of the batch are the bundle's. All name the same venue.
	First, Count int
	// Seed is the secret from which each place's salt is derived, so that nobody can guess a row from its hash.
	Seed      protocol.Hash
	Signature edsig.Signature
	// Omitted stands, in order of place, for the rows that the venue signed and the origin refused.
	// Their leaves keep the root as it was, so a bad row does not hurt its neighbours.
	Omitted []OmittedRow
}

// An OmittedRow is all that a batch keeps of a row that was left out of its bundle.
type OmittedRow struct {
	Place int // among the leaves of the venue's tree
	Leaf  protocol.Hash
}

// Size returns how many leaves the venue's tree has.
func (b *Bundle) Size() int { return b.Count + len(b.Omitted) }

// Places yields the number in the batch of each of the bundle's rows, with its place among the leaves of the venue's tree.
func (b *Bundle) Places() iter.Seq2[int, int] {
	return func(yield func(row, place int) bool) {
		row, omitted := b.First, b.Omitted
		for place := range b.Size() {
			if len(omitted) > 0 && omitted[0].Place == place {
				omitted = omitted[1:]
				continue
			}
			if !yield(row, place) {
				return
			}
			row++
		}
	}
}

// minBundleSize is the fewest bytes that a bundle's encoding can have.
const minBundleSize = 3 + len(protocol.Hash{}) + len(edsig.Signature{})

func (b Bundle) append(to []byte) []byte {
	to = wire.AppendUint(wire.AppendUint(to, b.First), b.Count)
	to = append(append(to, b.Seed[:]...), b.Signature[:]...)
	return wire.AppendList(to, b.Omitted, func(o OmittedRow, to []byte) []byte {
		return append(wire.AppendUint(to, o.Place), o.Leaf[:]...)
	})
}

func readBundle(r *wire.Reader) Bundle {
	b := Bundle{
		First:     int(r.UpTo(MaxBatch)),
		Count:     int(r.UpTo(MaxBatch)),
		Seed:      r.Hash(),
		Signature: r.Signature(),
		Omitted: wire.List(r, 1+len(protocol.Hash{}), func(r *wire.Reader) OmittedRow {
			return OmittedRow{
				Place: int(r.UpTo(MaxBatch)),
				Leaf:  r.Hash(),
			}
		}),
	}
	next := 0
	for _, omitted := range b.Omitted {
		r.Require(next <= omitted.Place)
		next = omitted.Place + 1
	}
	r.Require(b.Count > 0 && next <= b.Size())
	return b
}

// bundlesFit reports whether the bundles, in order, cover just the rows without signatures, each with one venue's
// rows, and whether the batch is within MaxBatch when the omitted rows are counted.
func (b *Batch) bundlesFit() bool {
	next, bundled := 0, 0
	size := len(b.Rows)
	for i := range b.Bundles {
		bundle := &b.Bundles[i]
		if bundle.First < next || bundle.First+bundle.Count > len(b.Rows) {
			return false
		}
		next = bundle.First + bundle.Count
		venue := b.Rows[bundle.First].Venue
		for row := bundle.First; row < next; row++ {
			if venue == 0 || b.Rows[row].bundledBy() != venue {
				return false
			}
		}
		bundled += bundle.Count
		size += len(bundle.Omitted)
	}
	return bundled+b.signedRows() == len(b.Rows) && size <= MaxBatch
}

// CheckBundles says what is wrong with the signature on each of some of the batch's bundles.
func (b *Batch) CheckBundles(_ *protocol.Network, bundles []Bundle) []protocol.Reason {
	reasons := make([]protocol.Reason, len(bundles))
	for i := range bundles {
		reasons[i] = protocol.BadSignature // The network has no venue whose key could have made it.
	}
	return reasons
}
