package recovery

import (
	"testing"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

func TestAHistoryThatLacksANoticedMotionHasAGap(t *testing.T) {
	for _, g := range protocol.Ledgers {
		for _, lost := range []bool{false, true} {
			s := newScene(t)
			s.export(protocol.Council)
			s.Enact(protocol.Suspend{Member: "cyd"})
			a := s.Council.Network().Amendments()[0]
			s.Block(g, machine.NoticeEntry(protocol.Notice{Amendment: a, Seal: s.Attest(a.Claim())}).Encode())
			if !lost {
				s.export(protocol.Council)
			}
			s.dismiss()
			plan, err := s.draft(protocol.Council)
			must(t, err)
			story.Want(t, "a gap", plan.Recovery().HasGap(), lost)
			must(t, plan.Check(t.Context(), s.Net, s.dir, nil, nil))
		}
	}
}
