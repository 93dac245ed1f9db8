package intake

import (
	"testing"

	"korvane.example/korvane/protocol"
)

func TestBundlesMustCoverJustTheRowsWithoutSignatures(t *testing.T) {
	signed, first, second := Row{Signatures: new(Signatures)}, Row{Venue: 1}, Row{Venue: 2}
	for name, c := range map[string]struct {
		rows    []Row
		bundles []Bundle
		fit     bool
	}{
		"none":                         {rows: []Row{signed}, fit: true},
		"two, with a row between":      {rows: []Row{first, first, signed, second}, bundles: []Bundle{{Count: 2}, {First: 3, Count: 1}}, fit: true},
		"a row that nobody signed":     {rows: []Row{first, first}, bundles: []Bundle{{Count: 1}}},
		"a row of another venue":       {rows: []Row{first, second}, bundles: []Bundle{{Count: 2}}},
		"a row of no venue":            {rows: []Row{{}}, bundles: []Bundle{{Count: 1}}},
		"one row twice, and one never": {rows: []Row{first, first}, bundles: []Bundle{{Count: 1}, {Count: 1}}},
		"a signed row":                 {rows: []Row{{Venue: 1, Signatures: new(Signatures)}, first}, bundles: []Bundle{{Count: 1}}},
		"a cancellation in a bundle":   {rows: []Row{{Venue: 1, Kind: protocol.CancellationRow}}, bundles: []Bundle{{Count: 1}}},
		"a venue's trade, signed":      {rows: []Row{{Venue: 1, Signatures: new(Signatures)}}},
		"a cancellation of one":        {rows: []Row{{Venue: 1, Kind: protocol.CancellationRow, Signatures: new(Signatures)}}, fit: true},
		"empty, after the last row":    {rows: []Row{signed}, bundles: []Bundle{{First: 1}}},
		"empty, before another":        {rows: []Row{first}, bundles: []Bundle{{}, {Count: 1}}},
		"past the end":                 {rows: []Row{first}, bundles: []Bundle{{Count: 2}}},
	} {
		if b := (Batch{Rows: c.rows, Bundles: c.bundles}); fits(&b) != c.fit {
			t.Errorf("%s: the bundles fit: %v", name, !c.fit)
		}
	}
}

func fits(b *Batch) bool {
	p := parsed{Bundles: b.Bundles, columns: columns{others: b.Rows}}
	for i := range b.Rows {
		p.places = append(p.places, rowPlace{at: uint32(i)})
	}
	return p.bundlesFit()
}
