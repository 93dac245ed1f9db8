package council

import (
	"testing"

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
	for _, version := range []int{2, 3} {
		for _, steps := range []uint64{0, 1e9, 1.4e9} {
			c := New(cast.New(func(g *protocol.Genesis) { g.Version = version }).Net, machine.Memory{})
			c.settling = &settlement{round: preLocked, netting: Netting{Steps: steps}, due: dueOf(nil)}
			c.settling.due.book = netting.NewTally(netting.Limits{Contested: c.limits.Contested}, []netting.Obligation{{Seller: 1, Security: 1, Quantity: 1, Cash: 1}}).Open(nil)
			var asked lastRequest
			if c.fit(&asked); asked.Thrifty != (version == 3 && steps > 1e9) {
				t.Errorf("in version %d, after %d steps, thrifty is %v", version, steps, asked.Thrifty)
			}
		}
	}
}
