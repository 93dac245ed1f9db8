package main

import (
	"testing"
	"time"

	"korvane.example/korvane/internal/base/steadyclock"
)

// A replica's clock is read at the very moment of a movement's cause, after the host's wall clock has gained on its running time for a minute.
func TestOnlyACorrectionOfTheHostsClockExcusesAReplicasTime(t *testing.T) {
	for _, gain := range []time.Duration{0, 5 * time.Millisecond, -5 * time.Millisecond} {
		host := steadyclock.Reading{Wall: time.Unix(1e9, 0)}
		replica := steadyclock.New(func() steadyclock.Reading { return host })
		var meter slewMeter
		for range 60 {
			meter.note(host)
			host.Running += time.Second
			host.Wall = host.Wall.Add(time.Second + gain)
		}
		j := &judge{net: new(network), entries: []*entry{{Kind: noteGenesis}, {Kind: noteSlew, Text: meter.spread().String()}}}
		j.notes()
		read, cause := replica.Now().UnixMilli(), host.Wall.UnixMicro()
		if !j.readBetween(read, cause, cause) {
			t.Errorf("with a gain of %v a second, the judge blames a true reading", gain)
		}
		if gain == 0 && (j.readBetween(read-51, cause, cause) || j.readBetween(read+51, cause, cause)) {
			t.Error("on a steady host, the judge takes a reading that is 51 ms out")
		}
	}
}
