package replica

import (
	"testing"
	"testing/synctest"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

func TestOneMembersFruitlessRowsDelayNoOthersAtTheSameNode(t *testing.T) {
	knownbug.Expect(t, "others-spend-allowances", `must wait for its node's turn`, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			c := cast.New()
			n := lonely(t, c).node
			for _, rows := range []int{machine.MaxRows, 32, 1} {
				for adas, _ := genuineRows(c, rows); forward(n, 1, adas); {
				}
			}
			bobs := c.Request(protocol.Request{Action: protocol.Margin, ID: "first", Member: "bob", Beneficiary: "cyd", Asset: protocol.CashName, Amount: 1})
			if e := (machine.Entry{Items: [][]byte{bobs.Append(nil)}}); !forward(n, 1, e.Encode()) {
				t.Error("Bob's request must wait for its node's turn to propose")
			}
		})
	})
}
