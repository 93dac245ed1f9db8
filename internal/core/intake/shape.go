package intake

import (
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// A shard divides a shaped trade as it saves it. The parts are ordinary obligations at consecutive
// positions, so neither the council nor netting knows of shapes. They have no identities of their own.

// PartRef returns where a trade's part with this index is saved, given where its first is.
func PartRef(first Ref, index int) Ref {
	first.Index += uint32(index)
	return first
}

// PartCount returns how many obligations the row's trade makes.
func (r *Row) PartCount() int {
	if r.Timing.CloseMS != 0 {
		return 2
	}
	return r.changeableParts()
}

// PartOf returns the place in the row's trade of its obligation with this index.
func (r *Row) PartOf(index int) protocol.PartOf { return r.amounts().PartOf(index) }

// AppendParts appends the obligations that a checked row makes.
func (r *Row) AppendParts(parts []netting.Obligation) []netting.Obligation {
	whole := r.Whole()
	if r.Timing.CloseMS != 0 {
		return append(parts, whole, netting.Obligation{Buyer: r.Seller, Seller: r.Buyer, Security: r.Security, Quantity: whole.Quantity, Cash: int64(r.Timing.CloseCash)})
	}
	if r.Shape == 0 {
		return append(parts, whole)
	}
	for _, terms := range r.amounts().Parts() {
		part := whole
		part.Quantity = int64(terms.Quantity)
		part.Cash = int64(terms.Cash)
		parts = append(parts, part)
	}
	return parts
}
