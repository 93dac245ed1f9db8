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
		c.decide(Status{State: Shaped, FirstCycle: 3, Parts: test.parts}, false)
		if c.Decided != test.decided || c.Won != test.won || !slices.Equal(c.Taken, test.taken) {
			t.Errorf("%s: %+v", name, c)
		}
	}
}

// The status of a dated obligation names the cycle of its last change, which may be long past.
func TestTheCancellationOfAWaitingTradeIsDecidedOnlyByACurrentStatus(t *testing.T) {
	for _, state := range []State{Waiting, Carried} {
		for _, current := range []bool{false, true} {
			c := Cancellation{Answer: Answer{Answer: protocol.Answer{Cycle: 9}}}
			c.decide(Status{State: state, FirstCycle: 3, Cycle: 3}, current)
			if c.Decided != current || c.Won != current {
				t.Errorf("%s, and current is %v: %+v", state, current, c)
			}
		}
	}
}
