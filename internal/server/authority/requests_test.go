package authority

import (
	"testing"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

func TestOneLedgersBacklogDoesNotCountAgainstTheOther(t *testing.T) {
	const limit = 2
	for _, assets := range [][2]string{{protocol.CashName, "GILT"}, {"GILT", protocol.CashName}} {
		w := story.New(t)
		for range limit + 1 {
			w.Reserve("ada", "bob", assets[0], 1)
		}
		w.Reserve("ada", "bob", assets[1], 1)
		busy, quiet := &pb.ReservationRequest{Asset: assets[0]}, &pb.ReservationRequest{Asset: assets[1]}
		refused := func(requests ...*pb.ReservationRequest) bool { return ledgersOf(requests).backlogged(w.Council, limit) }
		story.Want(t, "a call to the busy ledger is refused", refused(busy), true)
		story.Want(t, "a call to both is refused", refused(quiet, busy), true)
		story.Want(t, "a call to the other is refused", refused(quiet), false)
		w.Run()
		story.Want(t, "a call is refused once the ledger has answered", refused(busy), false)
	}
}
