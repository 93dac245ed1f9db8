package council

import (
	"slices"
	"testing"

	"korvane.example/korvane/internal/core/council/link"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

type lastRequest struct{ netting.Request }

func (l *lastRequest) Choose(_ netting.Book, request netting.Request) netting.Fit {
	l.Request = request
	return netting.Fit{}
}

func TestOnlyACycleThatHasBeenCostlyIsThrifty(t *testing.T) {
	for name, test := range map[string]struct {
		steps   []uint64 // of each attempt
		thrifty []bool
	}{
		"the fullest honest book, and then a deadline": {steps: []uint64{1043e6, 1043e6, 1043e6, 0}, thrifty: []bool{false, false, false, true}},
		"the same with all marked urgent":              {steps: []uint64{1420e6, 400e6, 0}, thrifty: []bool{false, true, true}},
		"a costly second attempt":                      {steps: []uint64{1e9, 2e9, 0}, thrifty: []bool{false, false, true}},
	} {
		for _, version := range []int{2, 3} {
			c := New(cast.New(func(g *protocol.Genesis) { g.Version = version }).Net, machine.Memory{})
			c.settling = &settlement{round: preLocked}
			var thrifty []bool
			for _, steps := range test.steps {
				s := c.settling
				s.due = dueOf(nil)
				s.due.book = netting.NewTally(netting.Limits{Contested: c.limits.Contested}, []netting.Obligation{{Seller: 1, Security: 1, Quantity: 1, Cash: 1}}).Open(nil)
				var asked lastRequest
				c.fit(&asked)
				thrifty = append(thrifty, asked.Thrifty)
				s.attempts = append(s.attempts, Attempt{Verdict: protocol.Abort, Instruction: link.InstructionSlot(protocol.ReserveLedger, 1)})
				s.netting.Steps += steps
				if err := c.Restore(c.Snapshot()); err != nil {
					t.Fatal(err)
				}
			}
			if version == 3 && !slices.Equal(thrifty, test.thrifty) || version == 2 && slices.Contains(thrifty, true) {
				t.Errorf("%s: in version %d, thrifty is %v", name, version, thrifty)
			}
		}
	}
}
