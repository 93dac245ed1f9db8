package client

import (
	"slices"
	"testing"

	"korvane.example/korvane/protocol"
)

func TestTheCancellationOfAShapedTradeIsDecidedPartByPart(t *testing.T) {
	settled := PartStatus{Status: Status{State: Settled, FirstCycle: 3, Cycle: 3}}
	carried := PartStatus{Status: Status{State: Carried, FirstCycle: 3, Cycle: 4}}
	racing := PartStatus{Status: Status{State: Carried, FirstCycle: 3, Cycle: 3}} // Cycle 4 may yet settle it.
	for name, test := range map[string]struct {
		parts        []PartStatus
		decided, won bool
		taken        []uint8
	}{
		"all are left":   {parts: []PartStatus{carried, carried}, decided: true, won: true, taken: []uint8{1, 2}},
		"one is left":    {parts: []PartStatus{settled, carried}, decided: true, taken: []uint8{2}},
		"none is left":   {parts: []PartStatus{settled, settled}, decided: true},
		"one may yet go": {parts: []PartStatus{settled, racing}},
	} {
		c := Cancellation{Answer: Answer{Answer: protocol.Answer{Cycle: 5}}}
		c.decide(Status{State: Shaped, FirstCycle: 3, Parts: test.parts})
		if c.Decided != test.decided || c.Won != test.won || !slices.Equal(c.Taken, test.taken) {
			t.Errorf("%s: %+v", name, c)
		}
	}
}
