package feed

import (
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// A Row is a saved obligation, as one of its readers sees it.
type Row struct {
	Ref intake.Ref
	// Position is the index at which the obligation's stretch starts, plus how many of the reader's obligations come
	// before it in that stretch. So it tells the reader very little about how much others have traded.
	Position  uint32
	TradeDate protocol.Date
	TradeID   string
	Venue     protocol.Venue
	// Terms are the obligation's own, also if it is a part of a shaped trade.
	Terms  netting.Obligation
	Timing protocol.Timing
	protocol.PartOf
	// These are the references of the two sides, if the trade was matched from sides.
	BuyerReference, SellerReference string
}

// Leg says whether the obligation is the open of a repo, its close, or neither.
func (r *Row) Leg() protocol.RepoLeg { return r.Timing.LegOf(r.Index()) }

// turnIfClose gives the close of a repo its own timing in place of the trade's, and the references of its own buyer and seller.
func (r *Row) turnIfClose() {
	if r.Part == 2 && r.Timing.HasClose() {
		r.Timing = r.Timing.OfPart(1)
		r.BuyerReference, r.SellerReference = r.SellerReference, r.BuyerReference
	}
}

// firstPart returns where the row's trade is saved.
func (r *Row) firstPart() intake.Ref {
	first := r.Ref
	first.Index -= uint32(r.Index())
	return first
}

// appendReaders appends everybody in whose feed the row is, given the kind of index.
func (r *Row) appendReaders(readers []Reader, exceptional bool) []Reader {
	readers = append(readers, Reader(r.Terms.Buyer), Reader(r.Terms.Seller))
	if exceptional {
		readers = append(readers, Operator)
	}
	if exceptional && r.Venue != 0 {
		readers = append(readers, VenueReader(r.Venue))
	}
	return readers
}

// These are added to the number of a row's part if its timing, or its references, follow.
const (
	hasTiming     = 0x80
	hasReferences = 0x40
)

// appendBody appends all but the row's place. The trade date is given as its distance from another.
func (r *Row) appendBody(b []byte, base protocol.Date) []byte {
	b = wire.AppendInt(b, int64(r.TradeDate)-int64(base))
	b = intake.AppendTerms(r.Terms, wire.AppendUint(wire.AppendBytes(b, r.TradeID), r.Venue))
	b = append(b, r.Part)
	part := len(b) - 1
	if r.Timing != (protocol.Timing{}) {
		b[part] |= hasTiming
		b = r.Timing.AppendTiming(b)
	}
	if r.BuyerReference != "" {
		b[part] |= hasReferences
		b = wire.AppendBytes(wire.AppendBytes(b, r.BuyerReference), r.SellerReference)
	}
	if r.Part == 0 {
		return b
	}
	return wire.AppendUint(wire.AppendUint(append(b, r.Parts), r.TradeQuantity), r.TradeCash)
}

// readBody undoes appendBody.
func (r *Row) readBody(from *wire.Reader, base protocol.Date) {
	r.TradeDate = protocol.Date(int64(base) + from.Int())
	r.TradeID = from.Text()
	r.Venue = protocol.Venue(from.Uint32())
	r.Terms = intake.ReadTerms(from)
	part := from.Byte()
	r.Timing = protocol.Timing{}
	if part&hasTiming != 0 {
		r.Timing = protocol.ReadTiming(from)
	}
	r.BuyerReference = ""
	r.SellerReference = ""
	if part&hasReferences != 0 {
		r.BuyerReference = from.Text()
		r.SellerReference = from.Text()
	}
	r.PartOf = protocol.PartOf{Part: part &^ (hasTiming | hasReferences)}
	if r.Part != 0 {
		r.Parts = from.Byte()
		r.TradeQuantity = from.Uint()
		r.TradeCash = from.Uint()
	}
}

// eachSaved visits the obligations that a batch saved, in order. The row is good only during its visit.
func eachSaved(net *protocol.Network, records machine.Records, filing intake.Filing, data []byte, visit func(*Row)) error {
	batch, err := intake.ParseOrdered(net, data)
	if err != nil {
		return err
	}
	row, passed := Row{Ref: filing.First}, filing.Passed
	var parts []netting.Obligation
	for i := range batch.Rows {
		if len(passed) > 0 && passed[0] == uint32(i) {
			passed = passed[1:]
			continue
		}
		o := &batch.Rows[i]
		row.BuyerReference = ""
		row.SellerReference = ""
		if o.OneSided() {
			row.noteReferences(o, o.Complete(records, row.Ref))
		}
		row.TradeDate = o.TradeDate
		row.TradeID = o.TradeID
		row.Venue = o.Venue
		row.Timing = o.Timing
		parts = o.AppendParts(parts[:0])
		for part, terms := range parts {
			row.Terms = terms
			row.PartOf = o.PartOf(part)
			row.turnIfClose()
			visit(&row)
			row.Ref.Index++
		}
	}
	return nil
}

func (r *Row) noteReferences(later *intake.Row, earlier string) {
	r.BuyerReference = later.Side.Reference
	r.SellerReference = earlier
	if later.Side.From == protocol.SellerParty {
		r.BuyerReference, r.SellerReference = r.SellerReference, r.BuyerReference
	}
}

// lastingRow returns all of an obligation's row but its place.
func lastingRow(o *intake.LastingObligation) Row {
	row := Row{TradeDate: o.TradeDate, TradeID: o.TradeID, Venue: o.Venue, Terms: o.AppendParts(nil)[o.Part], Timing: o.Timing, PartOf: o.PartOf(o.Part)}
	if o.OneSided() {
		row.noteReferences(&o.Row, o.EarlierReference)
	}
	row.turnIfClose()
	return row
}
