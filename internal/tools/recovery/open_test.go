package recovery

import (
	"testing"

	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

func TestACouncilIsRecoveredFromAnOldExport(t *testing.T) {
	knownbug.Expect(t, "recovery-dead-end", `Export a disk that had come further`, func(t *testing.T) {
		s := newScene(t)
		s.Trade("ada", "bob", "GILT", 1, 10)
		s.export(protocol.Council)
		s.Trade("ada", "bob", "GILT", 1, 10)
		s.Settle()
		s.export(bonds, cash)
		must(t, s.rehearse())
	})
}

func TestASurvivorWithOtherBatchesIsNotBelieved(t *testing.T) {
	knownbug.Expect(t, "recovery-drops-acknowledged-rows", `passes for the whole`, func(t *testing.T) {
		s, liar := newScene(t), newScene(t)
		s.Trade("ada", "bob", "GILT", 1, 10)
		liar.Trade("ada", "bob", "GILT", 1, 20)
		s.CheckBalances()
		liar.CheckBalances()
		liar.dir = s.dir
		liar.export(protocol.Council)
		s.dismiss()
		plan, err := s.draft(protocol.Council, protocol.Mark{Kind: protocol.BlockMark, Height: s.Height(protocol.Council), Hash: protocol.Hash{1}})
		if err == nil && !plan.Recovery().HasGap() {
			t.Fatal("a history without an acknowledged trade passes for the whole")
		}
	})
}

func TestALedgersRecoveryHasEffectThoughItsLostReplicasAnswer(t *testing.T) {
	knownbug.Expect(t, "recovery-motion-does-nothing", `the recovery takes effect: got false`, func(t *testing.T) {
		s := newScene(t)
		recovery := s.planCash()
		s.Run()
		s.Enact(recovery)
		story.Want(t, "the recovery takes effect", s.Council.Recovering(cash), true)
	})
}

func TestAClientThatIsShownARivalHandoverStillLearnsTheRecovery(t *testing.T) {
	knownbug.Expect(t, "clients-take-rival-handover", `another is known already`, func(t *testing.T) {
		s := newScene(t)
		rival := s.replacing(protocol.Council.Node(0))
		recovery := s.witnessed(s.planCouncil())
		_ = s.Net.Learn(rival) // It may refuse this.
		must(t, s.Net.Learn(recovery))
	})
}
