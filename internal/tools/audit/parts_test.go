package audit_test

import (
	"testing"

	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/protocol"
)

func TestPartsOfAReservationPass(t *testing.T) {
	w := small(t)
	q := w.Reserve("ada", "eve", "CASH", 60)
	w.Run()
	q.Amount = 20
	for _, action := range []protocol.Action{protocol.DrawPart, protocol.ReleasePart, protocol.DrawPart} {
		w.End(action, q)
		w.Settle()
		if r := exportOf(t, w).audit(); !r.Passed {
			t.Fatal(r)
		}
	}
	w.Holds("eve", "CASH", 40, 0)
}

func TestAPartThatItsBeneficiaryDidNotAskForIsFoundPastTheCouncilsEnd(t *testing.T) {
	for finding, c := range map[string]struct {
		change  func(*protocol.Request)
		verdict protocol.Verdict
		forged  bool
	}{
		`which "eve" did not sign`:              {change: func(*protocol.Request) {}, verdict: protocol.Abort, forged: true},
		"is not followed by the certificate":    {change: func(*protocol.Request) {}, verdict: protocol.Commit},
		"takes 61, and its reservation has 60":  {change: func(q *protocol.Request) { q.Amount = 61 }, verdict: protocol.Abort},
		`what "ada" has not reserved for "bob"`: {change: func(q *protocol.Request) { q.Beneficiary = "bob" }, verdict: protocol.Abort},
	} {
		w, cash := small(t), protocol.ReserveLedger
		made := w.Reserve("ada", "eve", "CASH", 60)
		w.Run()
		part := protocol.Request{Action: protocol.ReleasePart, ID: "part", Member: "ada", Beneficiary: "eve", Asset: "CASH", Amount: 25, Reservation: made.ID}
		c.change(&part)
		if !c.forged {
			part = w.Request(part)
		}
		instruct(w, cash, protocol.Split{Reservation: w.Net.ReservationDigest(&made), Request: part}, protocol.Certificate{Digest: w.Net.ReservationDigest(&part), Verdict: c.verdict})
		exportOf(t, w).fails(auditlog.Ledger(cash), finding)
	}
}
