package recovery

import (
	"fmt"
	"testing"

	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/protocol"
)

func TestPartsOfAReservationAreReplayedFromWhereverTheLedgerIsRecovered(t *testing.T) {
	for kept, whole := uint64(0), uint64(1); kept <= whole; kept++ {
		s := newScene(t)
		pledge := s.Reserve("ada", "cyd", "CASH", 100)
		s.Run()
		pledge.Amount = 15
		for _, action := range []protocol.Action{protocol.DrawPart, protocol.ReleasePart, protocol.DrawPart} {
			s.End(action, pledge)
			s.Settle()
		}
		history := s.AuditLogs[auditlog.Ledger(cash)]
		whole = history.Head().AuditRecords
		last, height, _ := history.At(whole)

		s.missCash()
		s.exportUpTo(auditlog.Ledger(cash), kept)
		plan, err := s.draft(cash, last.Mark(height))
		must(t, err)
		s.Enact(s.consented(plan))
		s.HandOver()
		l := s.recoveredLedger(plan)
		ada := position(s.World, l, "ada")
		story.Want(t, fmt.Sprint("from ", kept, " audit records"), []int64{ada.Available, ada.Reserved, position(s.World, l, "cyd").Available}, []int64{15, 55, 30})
	}
}
