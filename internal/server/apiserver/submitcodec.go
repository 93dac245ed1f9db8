package apiserver

import (
	"bytes"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/serving"
)

const (
	obligationsField = 2
	// usualRowBytes bounds the average row of a request that decodeSubmit takes, since it makes two copies of the bytes.
	usualRowBytes = 320
)

// decodeSubmit decodes a request with a few allocations in all, where the generated code makes seven for each row.
// The rows share their memory, so whoever keeps one of their strings for long must copy it.
//
// It takes only the usual encoding. If it reports false it has left the request empty, and the generated code has the last word.
func decodeSubmit(data []byte, request *pb.SubmitRequest) bool {
	count := 0
	serving.EachField(data, func(number protowire.Number, _ []byte) bool {
		if number == obligationsField {
			count++
		}
		return true
	})
	if len(data) > count*usualRowBytes {
		return false
	}
	d := rowDecoder{data: bytes.Clone(data), text: string(data)}
	rows, pointers := make([]pb.Obligation, count), make([]*pb.Obligation, 0, count)
	var otherFields []byte
	for at := 0; at < len(data); {
		number, kind, size := protowire.ConsumeField(data[at:])
		if size < 0 {
			return false
		}
		if number == obligationsField && kind == protowire.BytesType {
			_, _, tag := protowire.ConsumeTag(data[at:])
			_, length := protowire.ConsumeVarint(data[at+tag:])
			row := &rows[len(pointers)]
			if !d.decode(at+tag+length, at+size, row) {
				return false
			}
			pointers = append(pointers, row)
		} else {
			otherFields = append(otherFields, data[at:at+size]...)
		}
		at += size
	}
	if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(otherFields, request) != nil {
		request.Reset()
		return false
	}
	request.Obligations = pointers
	return true
}

// A rowDecoder holds the bytes of a request twice, so that both its byte strings and its texts can be slices.
type rowDecoder struct {
	data []byte
	text string
}

// decode decodes the row that lies between two offsets. It reports false at any field that it does not know.
func (d rowDecoder) decode(at, end int, row *pb.Obligation) bool {
	for at < end {
		field, kind, size := protowire.ConsumeTag(d.data[at:end])
		if size < 0 {
			return false
		}
		at += size
		number, size := protowire.ConsumeVarint(d.data[at:end]) // a field's value, or else its length
		if size < 0 {
			return false
		}
		at += size
		switch kind {
		case protowire.VarintType:
			if !setNumber(row, field, number) {
				return false
			}
		case protowire.BytesType:
			if number > uint64(end-at) || !d.setBytes(row, field, at, at+int(number)) {
				return false
			}
			at += int(number)
		default:
			return false
		}
	}
	return true
}

func setNumber(row *pb.Obligation, field protowire.Number, value uint64) bool {
	switch field {
	case 1:
		row.TradeDate = uint32(value)
	case 6:
		row.Quantity = value
	case 7:
		row.Cash = value
	case 10:
		row.Cancel = value != 0
	case 11:
		row.Shape = uint32(value)
	case 13:
		row.SettlementDate = uint32(value)
	case 14:
		row.LastDay = uint32(value)
	case 15:
		row.AcceptByMs = value
	case 16:
		row.MayHold = value != 0
	case 17:
		row.Sender = pb.Party(value)
	case 19:
		row.Tolerance = value
	case 20:
		row.Withdraw = value != 0
	case 21:
		row.Modify = value != 0
	case 22:
		row.Replaces = value
	case 23:
		row.Hold = value != 0
	case 24:
		row.Urgent = value != 0
	case 25:
		row.FirstCycle = value
	case 26:
		row.Proviso = pb.Proviso(value)
	case 28:
		row.CloseMs = value
	case 29:
		row.CloseLastDay = uint32(value)
	case 30:
		row.CloseCash = value
	default:
		return false
	}
	return true
}

func (d rowDecoder) setBytes(row *pb.Obligation, field protowire.Number, from, to int) bool {
	text := d.text[from:to]
	switch field {
	case 2:
		row.Buyer = text
	case 3:
		row.Seller = text
	case 4:
		row.TradeId = text
	case 5:
		row.Isin = text
	case 12:
		row.Venue = text
	case 18:
		row.Reference = text
	case 27:
		row.Kind = text
	case 8:
		row.BuyerSignature = d.data[from:to:to]
		return true
	case 9:
		row.SellerSignature = d.data[from:to:to]
		return true
	default:
		return false
	}
	return utf8.ValidString(text)
}
