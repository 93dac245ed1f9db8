package audit_test

import (
	"bytes"
	"testing"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// Five authorities certify both verdicts on one digest, and end their own audit log before either.
func TestLedgersThatWereGivenDifferentVerdictsAreFoundPastTheCouncilsEnd(t *testing.T) {
	for _, verdicts := range [][2]protocol.Verdict{{protocol.Commit, protocol.Abort}, {protocol.Abort, protocol.Commit}} {
		w := small(t)
		w.Trade("ada", "bob", "GILT", 1, 10)
		w.Cut()
		w.Instruct(protocol.Ledgers[:]...)
		for i, g := range protocol.Ledgers {
			instruct(w, g, protocol.Certificate{Digest: w.Undecided(), Verdict: verdicts[i]})
		}
		exportOf(t, w).fails(auditlog.Ledger(protocol.TitleNet), "the two ledgers are given different certificates")
	}
}

func TestACommitThatALedgerHadRefusedIsFoundPastTheCouncilsEnd(t *testing.T) {
	w, bonds := small(t), protocol.TitleNet
	w.Trade("ada", "bob", "GILT", 1, 900)
	w.Withdraw("ada", "CASH", 1)
	w.Cut()
	w.Instruct(protocol.Ledgers[:]...)
	instruct(w, bonds, protocol.Certificate{Digest: w.Undecided(), Verdict: protocol.Commit})
	w.Holds("ada", "GILT", 11, 0)
	exportOf(t, w).fails(auditlog.Ledger(bonds), "is committed, though reserve had refused to lock it")
}

// instruct has five authorities give a ledger an instruction that is not on their audit log.
func instruct(w *story.World, g protocol.Group, steps ...protocol.Step) {
	w.Block(g, w.Entry(cast.Instruction(g, w.Ledgers[g].Taken()+1, steps...)))
}

// A ledger takes an abort of any digest, even of one that it has yet to hear of, or has committed.
func TestASecondCertificateIsFoundPastTheCouncilsEnd(t *testing.T) {
	bonds, cash := protocol.TitleNet, protocol.ReserveLedger
	t.Run("an abort at a ledger that was never asked to lock", func(t *testing.T) {
		w := small(t)
		w.Trade("ada", "bob", "GILT", 1, 10)
		older := file(t, w, auditlog.Council)
		w.Cut()
		w.Instruct(bonds)
		instruct(w, bonds, protocol.Certificate{Digest: w.Undecided(), Verdict: protocol.Commit})
		instruct(w, cash, protocol.Certificate{Digest: w.Undecided(), Verdict: protocol.Abort})
		e := exportOf(t, w)
		e.put(auditlog.Council, older)
		e.fails(auditlog.Ledger(bonds), "the two ledgers are given different certificates")
	})
	t.Run("an abort after the commit", func(t *testing.T) {
		w := small(t)
		instruct(w, cash, protocol.Certificate{Digest: w.Council.Cycle(1).Attempts[0].Digest, Verdict: protocol.Abort})
		exportOf(t, w).fails(auditlog.Ledger(cash), "has a second certificate")
	})
	t.Run("a reservation that is drawn, and released at the other ledger", func(t *testing.T) {
		w := small(t)
		q := w.Reserve("ada", "eve", "CASH", 5)
		w.Run()
		w.End(protocol.Draw, q)
		w.Run()
		instruct(w, bonds, protocol.Certificate{Digest: w.Net.ReservationDigest(&q), Verdict: protocol.Abort})
		exportOf(t, w).fails(auditlog.Ledger(bonds), "the two ledgers are given different certificates")
	})
	t.Run("a reservation that is drawn twice", func(t *testing.T) {
		w := small(t)
		q := w.Reserve("ada", "eve", "CASH", 5)
		w.Run()
		w.End(protocol.Draw, q)
		w.Run()
		instruct(w, cash, protocol.Reserve{Request: q}, protocol.Certificate{Digest: w.Net.ReservationDigest(&q), Verdict: protocol.Commit})
		w.Holds("eve", "CASH", 10, 0)
		exportOf(t, w).fails(auditlog.Ledger(cash), "has a second certificate")
	})
}

// A ledger forgets a reservation that has ended, and would lock the same signed request again.
func TestAReservationAfterItsCertificateIsFoundPastTheCouncilsEnd(t *testing.T) {
	cash := protocol.ReserveLedger
	for _, verdict := range []protocol.Verdict{protocol.Commit, protocol.Abort} {
		w := small(t)
		q := w.Reserve("ada", "eve", "CASH", 5)
		w.Run()
		instruct(w, cash, protocol.Certificate{Digest: w.Net.ReservationDigest(&q), Verdict: verdict})
		instruct(w, cash, protocol.Reserve{Request: q})
		exportOf(t, w).fails(auditlog.Ledger(cash), "is locked after its certificate")
	}
}

func TestAReservationThatItsMemberDidNotSignIsFoundPastTheCouncilsEnd(t *testing.T) {
	for _, signature := range []edsig.Signature{{}, cast.New().SignAs("ada", protocol.Hash{1})} {
		w, cash := small(t), protocol.ReserveLedger
		q := protocol.Request{Action: protocol.Margin, ID: "forged", Member: "ada", Beneficiary: "eve", Asset: "CASH", Amount: 5, Signature: signature}
		instruct(w, cash, protocol.Reserve{Request: q})
		exportOf(t, w).fails(auditlog.Ledger(cash), `reservation "forged", which "ada" did not sign`)
	}
}

// The council took the request under a key that is no longer the member's when the ledger comes to it.
func TestAReservationMayBeMadeAfterItsKeyWasReplaced(t *testing.T) {
	w := small(t)
	w.Reserve("ada", "eve", "CASH", 5)
	for _, name := range []string{"ada again", "ada once more", "ada at last"} {
		w.Enact(protocol.ReplaceKey{Member: "ada", Key: cast.Key(name)})
	}
	var backlog [][]byte
	for _, b := range w.Instructions[protocol.ReserveLedger][w.Ledgers[protocol.ReserveLedger].Taken():] {
		backlog = append(backlog, w.Entry(b))
	}
	w.Block(protocol.ReserveLedger, backlog...)
	w.Run()
	w.Holds("ada", "CASH", 895, 5)
	if r := exportOf(t, w).audit(); !r.Passed {
		t.Fatal(r)
	}
}

func TestOneLedgerMayHaveAVerdictThatTheOtherHasYetToTake(t *testing.T) {
	for _, ahead := range protocol.Ledgers {
		w := small(t)
		w.Trade("ada", "bob", "GILT", 1, 10)
		w.Cut()
		older := file(t, w, auditlog.Council)
		w.Exchange()
		w.Instruct(ahead)
		e := exportOf(t, w)
		e.put(auditlog.Council, older)
		if r := e.audit(); !r.Passed || r.Figures.Beyond != 1 {
			t.Fatal(r)
		}
	}
}

// No cycle is netted during a halt, and intake goes on.
func TestAShardThatWasNotToldOfAnAmendmentIsFoundDuringAHalt(t *testing.T) {
	halted := func() *story.World {
		w := small(t)
		w.Enact(protocol.Halt{})
		w.Run()
		w.Settle()
		return w
	}
	untold, w := halted(), halted()
	w.Enact(protocol.ReplaceKey{Member: "bob", Key: cast.Key("bob again")})
	w.Settle()
	untold.Cut()
	stolen := untold.Trade("ada", "bob", "GILT", 1, 10)
	untold.Cut()

	e, shard := exportOf(t, w), auditlog.Shard(w.Net.Shard(&stolen.Identity))
	if r := e.audit(); !r.Passed {
		t.Fatal(r)
	}
	e.put(shard, file(t, untold, shard))
	e.fails(auditlog.Council, "by the cut of cycle 5, "+shard.File()+" has other amendments or mandates")
}

// Whoever kept an amendment from one shard can also end the council's audit log before it.
func TestShardsThatWereToldDifferentThingsAreFoundPastTheCouncilsEnd(t *testing.T) {
	untold, w := small(t), small(t)
	older := file(t, w, auditlog.Council)
	w.Enact(protocol.ReplaceKey{Member: "bob", Key: cast.Key("bob again")})
	w.Settle()
	untold.Cut()
	stolen := untold.Trade("ada", "bob", "GILT", 1, 10)
	untold.Cut()

	e, shard := exportOf(t, w), auditlog.Shard(w.Net.Shard(&stolen.Identity))
	e.put(auditlog.Council, older)
	if r := e.audit(); !r.Passed {
		t.Fatal(r)
	}
	e.put(shard, file(t, untold, shard))
	e.fails(auditlog.Shard(1), "has other amendments or mandates than shard-0.tape")
}

// Each audit log is sound in itself, and the council's ends before the amendment that only some of them have.
func TestAnAmendmentThatOnlySomeWereToldIsFoundPastTheCouncilsEnd(t *testing.T) {
	bonds, cash := protocol.TitleNet, protocol.ReserveLedger
	replace := protocol.ReplaceKey{Member: "bob", Key: cast.Key("bob again")}
	const lacks = "it lacks amendment 2"

	t.Run("every shard lacks it", func(t *testing.T) {
		untold, w := small(t), small(t)
		w.Enact(replace)
		w.Run()
		older := file(t, untold, auditlog.Council)
		untold.Cut()
		untold.Trade("ada", "bob", "GILT", 1, 10)
		e := exportOf(t, untold)
		e.put(auditlog.Council, older)
		e.put(auditlog.Ledger(cash), file(t, w, auditlog.Ledger(cash)))
		e.put(auditlog.Ledger(bonds), file(t, w, auditlog.Ledger(bonds)))
		e.fails(auditlog.Shard(0), lacks)
	})
	t.Run("a ledger is told when the council has gone on without it", func(t *testing.T) {
		untold, w := small(t), small(t)
		w.Enact(replace)
		untold.Settle()
		untold.Trade("ada", "bob", "GILT", 1, 10)
		untold.Settle()
		instruct(untold, cash, w.Council.Network().Amendments()[1])
		exportOf(t, untold).fails(auditlog.Ledger(cash), "it is given amendment 2 only after a proposal for cycle 4")
	})
	t.Run("the ledgers lack it", func(t *testing.T) {
		untold, w := small(t), small(t)
		older := file(t, w, auditlog.Council)
		w.Enact(replace)
		untold.Settle()
		story.Want(t, "a transfer by the old key", untold.Place(untold.NewTransaction(protocol.Transfer, "bob", "eve", "GILT", 5)), protocol.OK)
		e := exportOf(t, w)
		e.put(auditlog.Council, older)
		e.put(auditlog.Ledger(cash), file(t, untold, auditlog.Ledger(cash)))
		e.put(auditlog.Ledger(bonds), file(t, untold, auditlog.Ledger(bonds)))
		e.fails(auditlog.Ledger(bonds), lacks)
	})
	t.Run("the ledgers have different ones", func(t *testing.T) {
		w := small(t)
		for g, change := range map[protocol.Group]protocol.Change{bonds: replace, cash: protocol.Suspend{Member: "bob"}} {
			other := small(t)
			other.Enact(change)
			instruct(w, g, other.Council.Network().Amendments()[1])
		}
		exportOf(t, w).fails(auditlog.Ledger(cash), "its amendment 2 is not the one in titlenet.tape")
	})
}

// A repair is enacted between two cuts, so an audit log may have the earlier cut and end before the repair.
func TestAnAuditLogMayEndBetweenACutAndARepair(t *testing.T) {
	w := small(t)
	w.Settle()
	older := exportOf(t, w)
	open := w.Council.Closed() + 1
	w.Approve(w.Motion(protocol.RepairSchedule{Cycle: open, CutoffMS: w.Net.Cutoff(open).UnixMilli() - 1}), 0, 1, 2, 3, 4)
	w.Run()
	story.Want(t, "repairs", w.Ledgers[protocol.TitleNet].Network().Repairs, 1)
	for _, name := range []auditlog.Name{auditlog.Shard(1), auditlog.Ledger(protocol.TitleNet)} {
		older.put(name, file(t, w, name))
		if r := older.audit(); !r.Passed {
			t.Fatal(r)
		}
	}
}

// Until a cycle is netted, the council may be ahead of a shard or behind it.
func TestAShardMayEndAtAnyCutThatIsNotNetted(t *testing.T) {
	w := withVenue(t)
	w.Enact(protocol.Halt{})
	w.Run()
	var councils, shards [][]byte
	for limit := range uint64(3) {
		councils = append(councils, file(t, w, auditlog.Council))
		shards = append(shards, file(t, w, auditlog.Shard(0)))
		w.Give(w.NextMandate("ada", "XAMS", limit, 0))
		w.Block(protocol.Council, w.ClockVote(protocol.Cut, w.Council.Closed()+1+limit))
		w.Enact(protocol.SetCarry{Cycles: int(limit)})
		w.Run()
	}
	e := exportOf(t, w)
	for _, council := range append(councils, file(t, w, auditlog.Council)) {
		for _, shard := range append(shards, file(t, w, auditlog.Shard(0))) {
			e.put(auditlog.Council, council)
			e.put(auditlog.Shard(0), shard)
			if r := e.audit(); !r.Passed {
				t.Fatal(r)
			}
		}
	}
}

func TestAnAuditRecordCannotChooseItsRoster(t *testing.T) {
	t.Run("one that has retired", func(t *testing.T) {
		w, cash := small(t), protocol.ReserveLedger
		instruction := cast.Instruction(cash, w.Ledgers[cash].Taken()+1, protocol.BalanceCheck{})
		entry := machine.Entry{Attestation: w.AttestIn(0, instruction.Claim, 0, 1, 2, 3, 6), Items: instruction.Items}
		w.AuditLogs[auditlog.Ledger(cash)].Record(1000, 0, []machine.Entry{entry}, nil)
		exportOf(t, w).fails(auditlog.Ledger(cash), "goes back to a roster that had retired")
	})
	// Five authorities hand a seat over with no motion, and put that handover only in the files' headers.
	t.Run("one that no motion has brought in", func(t *testing.T) {
		w := story.New(t)
		must(t, w.Net.Learn(w.Succeed(protocol.Council.Node(0))))
		w.AuditLogs[auditlog.Council].Record(1000, 1, []machine.Entry{{Attestation: w.Attest(w.Council.Governance().ClockVote(protocol.BalanceCheckDue, 1))}}, nil)
		e := exportOf(t, w)
		for name, log := range w.AuditLogs {
			data := bytes.NewBuffer(auditlog.Header(w.Net, w.Attest(log.Head().SignedHead(w.Net, name.Group))))
			must(t, log.Copy(data, log.Head().AuditRecords, w.Blob))
			e.put(name, data.Bytes())
		}
		e.fails(auditlog.Council, "is of epoch 1, though the council had ordered 0 handovers")
	})
}
