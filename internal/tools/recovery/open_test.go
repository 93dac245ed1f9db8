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

func TestALedgersRecoveryHasEffectThoughItsLostReplicasAnswer(t *testing.T) {
	knownbug.Expect(t, "recovery-motion-does-nothing", `the recovery takes effect: got false`, func(t *testing.T) {
		s := newScene(t)
		recovery := s.planCash()
		s.Run()
		s.Enact(recovery)
		story.Want(t, "the recovery takes effect", s.Council.Recovering(cash), true)
	})
}
