package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

func TestAPeerWithholdsIfItIsLinkedAndSendsNoGoodShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const honest, silent, forger, repeater, down, back = 1, 2, 3, 4, 5, 6
		var w shareWatch
		slot := func(number uint64) protocol.Slot {
			return protocol.Slot{Kind: protocol.Instruction, Stream: 1, Number: number}
		}
		hear := func(from protocol.NodeID, number uint64) {
			w.heard(from, protocol.Attestation{Claim: protocol.Claim{Slot: slot(number)}, Shares: []protocol.SignatureShare{{Signer: uint8(from)}}})
		}
		good := func(a protocol.Attestation) bool { return a.Shares[0].Signer != forger }
		for number := uint64(1); number <= 30; number++ {
			w.announced(slot(number), func(id protocol.NodeID) bool { return id >= honest && id < down || id == back && number > 20 })
			hear(honest, number)
			hear(forger, number)
			hear(repeater, 1)
			time.Sleep(time.Second)
			if number == 15 {
				story.Want(t, "after a short silence", w.withholders(good), nil)
			}
		}
		story.Want(t, "after a long one", w.withholders(good), []protocol.NodeID{silent, forger, repeater})
		hear(silent, 30)
		hear(back, 30)
		time.Sleep(time.Hour)
		story.Want(t, "in a halt", w.withholders(good), []protocol.NodeID{forger, repeater})
	})
}
