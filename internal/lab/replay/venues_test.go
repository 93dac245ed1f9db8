package replay

import (
	"math"
	"testing"

	"korvane.example/korvane/protocol"
)

func TestAnIdentitysRowsComeThroughOneVenueOrNone(t *testing.T) {
	w := messy(t)
	network := new(protocol.Network)
	AdmitVenues(&network.Genesis)
	for _, share := range []float64{0, 0.5, 0.9, 1} {
		s, rows := &Stage{w: w, Network: network, venueShare: share}, map[int]int{}
		for i, first := range w.Identities() {
			venue := s.venueOf(&w.Trades[i])
			rows[venue]++
			if venue != s.venueOf(&w.Trades[first]) {
				t.Errorf("rows %d and %d are sent in different ways", first+1, i+1)
			}
		}
		got := 1 - float64(rows[noVenue])/float64(len(w.Trades))
		delete(rows, noVenue)
		if math.Abs(got-share) > 0.03 || share == 1 && got != 1 || share > 0 && len(rows) != venuesAdmitted {
			t.Errorf("asked for %v from venues, got %v, from %d venues", share, got, len(rows))
		}
	}
}
