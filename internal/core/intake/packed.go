package intake

import (
	"cmp"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// Packed rows are encoded as a batch holds them, so a batch is made by joining them. The zero value has none.
type Packed struct {
	count            int
	usualDate        protocol.Date // that of the first
	rows, signatures []byte
	bundles          []Bundle
}

// Len returns the number of rows.
func (p *Packed) Len() int { return p.count }

// Size is Len, with each omission of a bundle counted as a row. That of a batch may not exceed [MaxBatch].
func (p *Packed) Size() int {
	size := p.count
	for i := range p.bundles {
		size += len(p.bundles[i].Omitted)
	}
	return size
}

// Grow makes room for about so many more rows.
func (p *Packed) Grow(rows int) {
	const usualRowSize = 32
	p.rows = slices.Grow(p.rows, rows*usualRowSize)
}

func (p *Packed) add(row *Row) {
	if p.count == 0 {
		p.usualDate = row.TradeDate
	}
	p.count++
	p.rows = row.append(p.rows, p.usualDate)
	p.signatures = append(p.signatures, row.signatureBytes()...)
}

// Add appends a checked row. The network must have all its names.
func (p *Packed) Add(net *protocol.Network, o *protocol.Obligation) {
	row, known := RowOf(net, o)
	if !known {
		panic("an obligation with an unknown name cannot be a row of a batch")
	}
	var signatures Signatures
	if !o.FromVenue() {
		signatures.set(o)
		row.Signatures = &signatures
	}
	p.add(&row)
}

// AddBundled appends a trade of a bundle, unless [protocol.Network.CheckBundled] finds a fault in it. It looks each name up only once.
func (p *Packed) AddBundled(net *protocol.Network, bundle *protocol.Bundle, o *protocol.Obligation) protocol.Reason {
	row, known := RowOf(net, o)
	if !known || !o.FromVenue() || o.Venue != bundle.Venue || row.check(net, nil) != protocol.OK {
		return cmp.Or(net.CheckBundled(bundle, o), protocol.Malformed)
	}
	p.add(&row)
	return protocol.OK
}

// Cover says that a bundle signs all the rows so far.
func (p *Packed) Cover(bundle *protocol.Bundle) {
	p.bundles = []Bundle{{Count: p.count, Seed: bundle.Seed, Signature: bundle.Signature, Omitted: bundle.Omitted}}
}

// Join appends other rows, with their bundles.
func (p *Packed) Join(other *Packed) {
	for _, bundle := range other.bundles {
		bundle.First += p.count
		p.bundles = append(p.bundles, bundle)
	}
	if p.count == 0 {
		p.usualDate = other.usualDate
	}
	p.count += other.count
	p.signatures = append(p.signatures, other.signatures...)
	if other.usualDate == p.usualDate {
		p.rows = append(p.rows, other.rows...)
		return
	}
	var row Row
	for rows := newRowReader(other.rows, other.usualDate); rows.Len() > 0; {
		rows.read(&row)
		p.rows = row.append(p.rows, p.usualDate)
	}
}

// Encode returns the batch that has these rows, of which there must be one.
func (p *Packed) Encode(h *Header) []byte {
	data := h.append(make([]byte, 0, 64+len(p.rows)+len(p.bundles)*2*minBundleSize+len(p.signatures)))
	data = wire.AppendBytes(wire.AppendUint(wire.AppendUint(data, p.usualDate), p.count), p.rows)
	return append(wire.AppendList(data, p.bundles, Bundle.append), p.signatures...)
}
