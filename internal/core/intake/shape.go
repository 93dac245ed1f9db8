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

// AppendParts appends the obligations that a checked row makes, given its TermsOf.
func AppendParts(parts []netting.Obligation, o *protocol.Obligation, whole netting.Obligation) []netting.Obligation {
	if o.Shape == 0 {
		return append(parts, whole)
	}
	for _, terms := range o.Parts() {
		part := whole
		part.Quantity = int64(terms.Quantity)
		part.Cash = int64(terms.Cash)
		parts = append(parts, part)
	}
	return parts
}
