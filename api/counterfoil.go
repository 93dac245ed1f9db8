package api

import (
	"encoding/base64"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// CounterfoilHeader has a [protocol.Counterfoil]. A response that confirms a write gives one, and any request may show one.
const CounterfoilHeader = "Korvane-Counterfoil"

// FormatCounterfoil returns the header's text.
func FormatCounterfoil(c protocol.Counterfoil) string {
	return base64.RawURLEncoding.EncodeToString(c.Append(nil))
}

// ParseCounterfoil undoes FormatCounterfoil. It verifies nothing.
func ParseCounterfoil(text string) (protocol.Counterfoil, error) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil {
		return protocol.Counterfoil{}, err
	}
	return wire.Parse(data, protocol.ReadCounterfoil)
}
