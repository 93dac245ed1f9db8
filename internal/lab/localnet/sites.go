package localnet

import (
	"math/cmplx"
	"time"

	"korvane.example/korvane/protocol"
)

// Sites says how the nodes lie, for a given round trip. In the zero value each authority is a site,
// so is each ledger, and all sites are equally far apart.
type Sites struct {
	// Uneven lays the sites out on a map. The round trip is then the mean between two authorities.
	Uneven bool
	// LedgersApart gives each replica of a ledger a site of its own.
	LedgersApart bool
}

// places is that map: a near cluster, a second one further off, and an outlier. A ledger that is at one site is at its first replica's.
var places = [len(protocol.Groups)][]complex128{
	protocol.Council:       {0, 1 + 1i, 2, 1 - 2i, 7 + 1i, 8 - 1i, -5 + 4i},
	protocol.TitleNet:      {1, 2i, 7, -4 + 3i},
	protocol.ReserveLedger: {3 - 1i, -1 - 1i, 8 + 1i, 4 + 3i},
}

// roundTrip returns the round trip between two nodes.
func (s Sites) roundTrip(mean time.Duration, a, b protocol.NodeID) time.Duration {
	from, to := s.place(a), s.place(b)
	switch {
	case from == to:
		return 0
	case !s.Uneven:
		return mean
	}
	var sum float64
	for _, p := range places[protocol.Council] {
		for _, q := range places[protocol.Council] {
			sum += cmplx.Abs(p - q)
		}
	}
	const pairs = protocol.Authorities * (protocol.Authorities - 1)
	return time.Duration(float64(mean) * cmplx.Abs(from-to) * pairs / sum)
}

func (s Sites) place(id protocol.NodeID) complex128 {
	if id.Group().IsLedger() && !s.LedgersApart {
		return places[id.Group()][0]
	}
	return places[id.Group()][id.Index()]
}
