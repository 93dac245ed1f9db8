package protocol

import "korvane.example/korvane/internal/base/wire"

// TradeDateIn returns the trade date in what [Identity.Append] has written.
func TradeDateIn(identity []byte) Date {
	r := wire.NewReader(identity)
	if len(identity) > 0 && identity[0] == venueMark {
		r.Byte()
		r.Bytes()
	}
	return Date(r.Uint32())
}
