package client

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
)

// answerTag begins each of a SubmitResponse's answers.
const answerTag = 1<<3 | byte(protowire.BytesType)

// takeAnswers decodes the answers with which a SubmitResponse begins, with a few allocations in all. It stops
// at the first that is not in the usual encoding, and leaves the rest to the generated code.
func takeAnswers(data []byte) (answers []*pb.Answer, rest []byte) {
	count := 0
	for answer, more := cutAnswer(data); answer != nil && count < api.MaxRows; answer, more = cutAnswer(more) {
		count++
	}
	var d answerDecoder
	messages := make([]pb.Answer, count)
	answers = make([]*pb.Answer, 0, count)
	for i := range messages {
		answer, more := cutAnswer(data)
		if !d.decode(answer, &messages[i]) {
			break
		}
		answers = append(answers, &messages[i])
		data = more
	}
	return answers, data
}

// cutAnswer returns no answer unless the data begins with a whole one.
func cutAnswer(data []byte) (answer, rest []byte) {
	if len(data) == 0 || data[0] != answerTag {
		return nil, data
	}
	answer, size := protowire.ConsumeBytes(data[1:])
	if size < 0 {
		return nil, data
	}
	return answer, data[1+size:]
}

// An answerDecoder lets an answer share its attestation's number and its reason with the last that had the same.
type answerDecoder struct {
	attestation    *uint32
	refusal        *pb.Refusal
	encodedRefusal []byte
}

// decode reports false unless it knows all the fields, and they come in order.
func (d *answerDecoder) decode(data []byte, m *pb.Answer) bool {
	for last := protowire.Number(0); len(data) > 0; {
		field, kind := protowire.DecodeTag(uint64(data[0])) // A longer tag reads as a field that is not known.
		number, size := protowire.ConsumeVarint(data[1:])   // the field's value, or else its length
		if field <= last || size < 0 {
			return false
		}
		last = field
		data = data[1+size:]
		switch {
		case kind == protowire.VarintType && d.setNumber(m, field, number):
		case kind == protowire.BytesType && number <= uint64(len(data)) && d.setMessage(m, field, data[:number]):
			data = data[number:]
		default:
			return false
		}
	}
	return true
}

func (d *answerDecoder) setNumber(m *pb.Answer, field protowire.Number, value uint64) bool {
	switch field {
	case 2:
		m.Cycle = value
	case 3:
		m.Differs = uint32(value)
	case 4:
		if d.attestation == nil || *d.attestation != uint32(value) {
			d.attestation = new(uint32(value))
		}
		m.Attestation = d.attestation
	case 5:
		m.Index = uint32(value)
	case 10:
		m.Repeats = uint32(value)
	default:
		return false
	}
	return true
}

func (d *answerDecoder) setMessage(m *pb.Answer, field protowire.Number, value []byte) bool {
	switch field {
	case 1:
		m.Refusal = d.decodeRefusal(value)
		return m.Refusal != nil
	case 8:
		m.Match = new(pb.Match)
		return proto.Unmarshal(value, m.Match) == nil
	case 9:
		m.Kept = d.decodeRefusal(value)
		return m.Kept != nil
	}
	return false
}

// decodeRefusal returns nil for one that is malformed.
func (d *answerDecoder) decodeRefusal(value []byte) *pb.Refusal {
	if d.refusal == nil || !bytes.Equal(value, d.encodedRefusal) {
		refusal := new(pb.Refusal)
		if proto.Unmarshal(value, refusal) != nil {
			return nil
		}
		d.refusal = refusal
		d.encodedRefusal = value
	}
	return d.refusal
}
