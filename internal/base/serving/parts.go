package serving

import (
	"bytes"
	"io"

	"google.golang.org/protobuf/encoding/protowire"
)

// Two bytes of a request can stand for an empty row of hundreds, so a limit on bytes alone
// is none on memory. These let a codec count a request's parts before it decodes them.

// EachField gives the number of each field, and its value if that has a length.
func EachField(data []byte, more func(protowire.Number, []byte) bool) {
	for len(data) > 0 {
		number, kind, size := protowire.ConsumeField(data)
		if size < 0 {
			return
		}
		var value []byte
		if kind == protowire.BytesType {
			_, _, tag := protowire.ConsumeTag(data)
			value, _ = protowire.ConsumeBytes(data[tag:])
		}
		data = data[size:]
		if !more(number, value) {
			return
		}
	}
}

// JSONParts counts the objects and arrays of a text, and its commas.
func JSONParts(data []byte) (opened, commas int) {
	quoted := false
	for i := 0; i < len(data); i++ {
		switch c := data[i]; {
		case c == '"':
			quoted = !quoted
		case quoted:
			if c == '\\' {
				i++
			}
		case c == '{' || c == '[':
			opened++
		case c == ',':
			commas++
		}
	}
	return opened, commas
}

// Whole returns all of a request. It copies none that Connect has already read.
func Whole(src io.Reader) (*bytes.Buffer, error) {
	if data, buffered := src.(*bytes.Buffer); buffered {
		return data, nil
	}
	data := new(bytes.Buffer)
	_, err := data.ReadFrom(src)
	return data, err
}
