package api

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"korvane.example/korvane/protocol"
)

// AppendObligation appends a row as one of a SubmitRequest's obligations. Those are the very bytes that
// the generated code makes of [FromObligation], at a tenth of the cost.
func AppendObligation(b []byte, o *protocol.Obligation) []byte {
	const obligationsField = 2
	var room [512]byte
	row := appendFields(room[:0], o)
	return appendText(b, obligationsField, row)
}

func appendFields(b []byte, o *protocol.Obligation) []byte {
	b = appendNumber(b, 1, o.TradeDate)
	b = appendText(b, 2, o.Buyer)
	b = appendText(b, 3, o.Seller)
	b = appendText(b, 4, o.TradeID)
	b = appendText(b, 5, o.ISIN)
	b = appendNumber(b, 6, o.Quantity)
	b = appendNumber(b, 7, o.Cash)
	if !o.FromVenue() && o.Side.From != protocol.SellerParty {
		b = appendText(b, 8, o.BuyerSignature[:])
	}
	if !o.FromVenue() && o.Side.From != protocol.BuyerParty {
		b = appendText(b, 9, o.SellerSignature[:])
	}
	b = appendFlag(b, 10, o.Cancel)
	b = appendNumber(b, 11, o.Shape)
	b = appendText(b, 12, o.Venue)
	b = appendNumber(b, 13, o.SettlementDate)
	b = appendNumber(b, 14, o.LastDay)
	b = appendNumber(b, 15, o.AcceptByMS)
	b = appendFlag(b, 16, o.MayHold)
	if o.OneSided() {
		b = appendSideFields(b, o)
	}
	b = appendText(b, 27, o.Kind.Name())
	b = appendNumber(b, 28, o.CloseMS)
	b = appendNumber(b, 29, o.CloseLastDay)
	return appendNumber(b, 30, o.CloseCash)
}

func appendSideFields(b []byte, o *protocol.Obligation) []byte {
	b = appendNumber(b, 17, o.Side.From)
	b = appendText(b, 18, o.Side.Reference)
	b = appendNumber(b, 19, o.Side.Tolerance)
	b = appendFlag(b, 20, o.Side.Withdraw)
	b = appendFlag(b, 21, o.Side.Modify)
	b = appendNumber(b, 22, o.Side.Replaces)
	b = appendFlag(b, 23, o.Side.Hold)
	b = appendFlag(b, 24, o.Side.Urgent)
	b = appendNumber(b, 25, o.Side.FirstCycle)
	return appendNumber(b, 26, o.Side.Proviso)
}

func appendNumber[T ~uint8 | ~uint32 | ~uint64](b []byte, field protowire.Number, value T) []byte {
	if value == 0 {
		return b
	}
	return binary.AppendUvarint(binary.AppendUvarint(b, protowire.EncodeTag(field, protowire.VarintType)), uint64(value))
}

func appendFlag(b []byte, field protowire.Number, set bool) []byte {
	return appendNumber(b, field, protowire.EncodeBool(set))
}

func appendText[T string | []byte](b []byte, field protowire.Number, value T) []byte {
	if len(value) == 0 {
		return b
	}
	b = binary.AppendUvarint(b, protowire.EncodeTag(field, protowire.BytesType))
	return append(binary.AppendUvarint(b, uint64(len(value))), value...)
}
