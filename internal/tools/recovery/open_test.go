package recovery

import (
	"testing"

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
