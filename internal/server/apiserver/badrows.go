package apiserver

import (
	"bytes"
	"encoding/json"
	"fmt"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// A row in JSON that its message cannot hold, such as one with a negative amount, must not hurt its neighbours.
// Its service gets an empty row in its place, which it can only refuse. That refusal is then replaced by the true one.

// badRows is the error of a request that has been decoded, but for some rows. It says why for each, by its index.
type badRows map[int]string

func (b badRows) Error() string { return fmt.Sprint(len(b), " rows cannot be read") }

// listOfRows returns the field that has a message's rows, or the answers to them. It is nil unless the call answers row by row.
func listOfRows(message any) protoreflect.FieldDescriptor {
	switch message.(type) {
	case *pb.SubmitRequest, *pb.GetStatusRequest, *pb.GetSidesRequest, *pb.ReserveRequest, *pb.PlaceOrdersRequest, *pb.SubmitMandatesRequest:
	case *pb.SubmitResponse, *pb.GetStatusResponse, *pb.GetSidesResponse, *pb.ReserveResponse, *pb.PlaceOrdersResponse, *pb.SubmitMandatesResponse:
	default:
		return nil
	}
	fields := message.(proto.Message).ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		if field := fields.Get(i); field.IsList() && field.Message() != nil {
			return field
		}
	}
	return nil
}

// decodeGoodRows decodes a request in JSON that could not be decoded whole. It returns nil unless only rows are at fault.
func decodeGoodRows(data []byte, message any) badRows {
	list := listOfRows(message)
	if list == nil {
		return nil
	}
	request, bad := message.(proto.Message), badRows{}
	scratch := request.ProtoReflect().NewField(list).List().NewElement().Message().Interface()
	var mended []byte
	copied := 0
	eachRow(data, list.JSONName(), func(index, start, end int) {
		if err := protojson.Unmarshal(data[start:end], scratch); err != nil {
			bad[index] = fmt.Sprintf("The row cannot be read: %+.100q.", err.Error())
			mended = append(append(mended, data[copied:start]...), "{}"...)
			copied = end
		}
	})
	if len(bad) == 0 || len(bad) > maxParts || protojson.Unmarshal(append(mended, data[copied:]...), request) != nil {
		return nil
	}
	return bad
}

// eachRow says where each element of an object's list is. It stops at anything malformed, and at more rows than any call may have.
func eachRow(object []byte, list string, visit func(index, start, end int)) {
	d := json.NewDecoder(bytes.NewReader(object))
	var value json.RawMessage
	for _, err := d.Token(); err == nil && d.More(); err = d.Decode(&value) {
		if name, _ := d.Token(); name != list {
			continue
		}
		opening, _ := d.Token()
		for i := 0; opening == json.Delim('[') && i <= maxParts && d.More() && d.Decode(&value) == nil; i++ {
			visit(i, int(d.InputOffset())-len(value), int(d.InputOffset()))
		}
		return
	}
}

// refuse puts the rows' true refusals in a response.
func (b badRows) refuse(response any) {
	list := listOfRows(response)
	if len(b) == 0 || list == nil {
		return
	}
	answers := response.(proto.Message).ProtoReflect().Mutable(list).List()
	for index, why := range b {
		if index < answers.Len() {
			answer := answers.NewElement()
			answer.Message().Set(list.Message().Fields().ByName("refusal"), protoreflect.ValueOfMessage(api.Refusal(protocol.Malformed, why).ProtoReflect()))
			answers.Set(index, answer)
		}
	}
}
