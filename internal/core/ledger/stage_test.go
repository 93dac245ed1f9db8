package ledger_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/mutate"
)

// pays returns a part in which Ada pays Bob, on top of a stage.
func pays(w *story.World, staged protocol.Hash, amount int64) protocol.Part {
	return protocol.Part{Staged: staged, Legs: []protocol.Leg{leg(w, "ada", cash, -amount), leg(w, "bob", cash, amount)}}
}

// stage sends the cash ledger a part ahead, and returns its root.
func stage(w *story.World, part protocol.Part) protocol.Hash {
	w.Block(reserve, w.Entry(cast.Instruction(reserve, w.Ledgers[reserve].Taken()+1, protocol.Stage{Part: part})))
	return part.Root()
}

var noStage protocol.Hash

func TestStagedLegsLockNothingAndMustStillBeFundedAtTheLock(t *testing.T) {
	w := funded(t)
	staged := stage(w, pays(w, noStage, 90))
	w.Holds("ada", cash, 100, 0)
	story.Want(t, "a withdrawal", w.Withdraw("ada", cash, 11), protocol.OK)
	report := tell(t, w, reserve, protocol.Refused, lockOf(1, protocol.Part{Staged: staged}))
	story.Want(t, "the balances in the refusal", report.Changed, []protocol.Leg{leg(w, "ada", cash, 89)})
	w.Holds("ada", cash, 89, 0)
}

func TestADepositAfterTheStageCounts(t *testing.T) {
	w := funded(t)
	lock := lockOf(1, pays(w, stage(w, pays(w, stage(w, pays(w, noStage, 500)), -350)), -20))
	w.Deposit("ada", cash, 30)
	tell(t, w, reserve, protocol.Locked, lock)
	w.Holds("ada", cash, 0, 130)
	tell(t, w, reserve, protocol.Committed, certify(w, lock, protocol.Commit))
	w.Holds("bob", cash, 130, 0)
}

func TestALockOnABadStageIsRefusedAndTheNextSettles(t *testing.T) {
	on := func(w *story.World, legs ...protocol.Leg) protocol.Part {
		return protocol.Part{Staged: stage(w, protocol.Part{Legs: legs})}
	}
	for name, prepare := range map[string]func(w *story.World) protocol.Part{
		"never sent": func(w *story.World) protocol.Part { return pays(w, pays(w, noStage, 5).Root(), 1) },
		"replaced": func(w *story.World) protocol.Part {
			defer stage(w, pays(w, noStage, 6))
			return pays(w, stage(w, pays(w, noStage, 5)), 1)
		},
		"with a gap":          func(w *story.World) protocol.Part { return pays(w, stage(w, pays(w, protocol.Hash{1}, 5)), 1) },
		"that makes money":    func(w *story.World) protocol.Part { return on(w, leg(w, "bob", cash, 5)) },
		"of the other ledger": func(w *story.World) protocol.Part { return on(w, leg(w, "ada", "GILT", -1), leg(w, "bob", "GILT", 1)) },
		"with a difference that makes money": func(w *story.World) protocol.Part {
			return protocol.Part{Staged: stage(w, pays(w, noStage, 5)), Legs: []protocol.Leg{leg(w, "bob", cash, 1)}}
		},
		"whose sums wrap around": func(w *story.World) protocol.Part {
			return pays(w, stage(w, pays(w, noStage, -math.MaxInt64)), -math.MaxInt64)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := funded(t)
			first, second := lockOf(1, prepare(w)), payment(w, 2, 7)
			tell(t, w, reserve, protocol.Refused, first)
			w.Holds("ada", cash, 100, 0)
			tell(t, w, reserve, protocol.Locked, certify(w, first, protocol.Abort), second)
			tell(t, w, reserve, protocol.Committed, certify(w, second, protocol.Commit))
			w.Holds("bob", cash, 7, 0)
		})
	}
}

func TestAStageServesOneLock(t *testing.T) {
	w := funded(t)
	part := protocol.Part{Staged: stage(w, pays(w, noStage, 5))}
	tell(t, w, reserve, protocol.Locked, lockOf(1, part))
	stage(w, pays(w, noStage, 5)) // It comes while a proposal is pending.
	w.Holds("ada", cash, 95, 5)
	tell(t, w, reserve, protocol.Refused, certify(w, lockOf(1, part), protocol.Abort), lockOf(2, part))
}

func TestTheFirstVersionKnowsNoStages(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.Version = protocol.FirstVersion })
	wantDropped(t, w, w.Entry(cast.Instruction(reserve, 1, protocol.Stage{Part: pays(w, noStage, 5)})))
	wantDropped(t, w, w.Entry(cast.Instruction(reserve, 1, lockOf(1, pays(w, protocol.Hash{1}, 5)))))
}

func TestADamagedStageIsRefusedOrReadExactly(t *testing.T) {
	w := funded(t)
	stage(w, pays(w, noStage, 500))
	for damaged := range mutate.Each(w.Ledgers[reserve].Snapshot()) {
		if l := ledger.New(w.Net, reserve, machine.Memory{}); l.Restore(damaged) == nil {
			story.Want(t, "the snapshot of what was restored", l.Snapshot(), damaged)
		}
	}
}

// One ledger gets each proposal's legs whole, and the other after some drafts. Members move money all the while.
func TestStagesMakeNoDifferenceToWhatIsLockedOrSettled(t *testing.T) {
	names, dice := []string{"ada", "bob", "cyd", "dee"}, rand.New(rand.NewPCG(7, 7))
	whole, staged := story.New(t), story.New(t)
	draw := func() (legs []protocol.Leg) {
		for range dice.IntN(4) {
			payer, amount := dice.IntN(3), []int64{-2, -1, 1, 2}[dice.IntN(4)]
			legs, _ = protocol.AddLegs(legs, []protocol.Leg{leg(whole, names[payer], cash, -amount), leg(whole, names[payer+1], cash, amount)})
		}
		return legs
	}
	moveMoney := func() {
		for range dice.IntN(3) {
			kind, name, amount := []protocol.TransactionKind{protocol.Mint, protocol.Burn, protocol.Burn}[dice.IntN(3)], names[dice.IntN(4)], 1+dice.Uint64N(3)
			story.Want(t, "an answer", staged.Place(staged.NewTransaction(kind, "", name, cash, amount)), whole.Place(whole.NewTransaction(kind, "", name, cash, amount)))
		}
		for _, name := range names {
			story.Want(t, "a holding", staged.Holding(name, cash), whole.Holding(name, cash))
		}
	}
	instruct := func(w *story.World, step protocol.Step) protocol.Report {
		w.Block(reserve, w.Entry(cast.Instruction(reserve, w.Ledgers[reserve].Taken()+1, step)))
		report, _ := protocol.ParseReport(w.Receipts[reserve][len(w.Receipts[reserve])-1].Items)
		report.Results[0].Digest = protocol.Hash{}
		report.Trace = protocol.Trace{} // The receipts of stages have some of it.
		return report
	}
	previous, seen := map[*story.World]protocol.Hash{}, map[protocol.Outcome]int{}
	for attempt := range uint32(300) {
		var root protocol.Hash
		var sent []protocol.Leg
		next := func() protocol.Part {
			before := sent
			if root == noStage || dice.IntN(3) == 0 { // Otherwise only the stage itself can tell what it overdraws.
				sent = draw()
			}
			difference, _ := protocol.SubtractLegs(sent, before)
			return protocol.Part{Staged: root, Legs: difference}
		}
		for range dice.IntN(3) {
			root = stage(staged, next())
			moveMoney()
		}
		last := next()
		var reports []protocol.Report
		locks := []protocol.Lock{lockOf(attempt, protocol.Part{Legs: sent}), lockOf(attempt, last)}
		for i, w := range []*story.World{whole, staged} {
			locks[i].Proposal.Cycle, locks[i].Proposal.Previous = w.Ledgers[reserve].Settled()+1, previous[w]
			reports = append(reports, instruct(w, locks[i]))
		}
		moveMoney()
		outcome := reports[0].Results[0].Outcome
		seen[outcome]++
		story.Want(t, "the lock's receipt", reports[1], reports[0])
		for i, w := range []*story.World{whole, staged} {
			certificate := certify(w, locks[i], protocol.Abort)
			if outcome == protocol.Locked {
				certificate.Verdict, previous[w] = protocol.Commit, certificate.Digest
			}
			instruct(w, certificate)
		}
		moveMoney()
	}
	effort, _ := whole.Ledgers[reserve].Effort()
	stagedEffort, _ := staged.Ledgers[reserve].Effort()
	if min(seen[protocol.Locked], seen[protocol.Refused]) < 20 || effort != stagedEffort {
		t.Errorf("the outcomes were %v, and the efforts %d and %d", seen, effort, stagedEffort)
	}
}

func TestReadsSeeAllOfACommitWhileItIsPosted(t *testing.T) {
	m := newMarket(20, 50, 10, 6)
	lock := m.propose()
	m.instruct(lock)
	m.instruct(protocol.Certificate{Digest: m.Net.ProposalDigest(&lock.Proposal), Verdict: protocol.Commit})
	var readers sync.WaitGroup
	readers.Go(m.File)
	readers.Go(func() {
		closing, _ := protocol.ParseClosing(m.Closing().Items)
		for _, leg := range m.legs {
			if at, found := protocol.FindLeg(closing.Balances, leg.Account); !found || closing.Balances[at].Amount != 1<<40+leg.Amount {
				t.Errorf("the closing balances lack %+v", leg)
			}
		}
	})
	for _, leg := range m.legs {
		readers.Go(func() {
			positions, _, _ := m.Positions(leg.Account.Member(), m.Version())
			if !slices.Contains(positions, ledger.Position{Asset: leg.Account.Asset(), Available: 1<<40 + leg.Amount}) {
				t.Errorf("a portfolio lacks %+v", leg)
			}
		})
	}
	readers.Wait()
}

func TestStagesCannotGrowPastTheLimitOfAccounts(t *testing.T) {
	m := newMarket(20, 2, 10, 6)
	m.SetMaxAccounts(11)
	first := protocol.Part{Legs: m.legs[:6]}
	m.instruct(protocol.Stage{Part: first})
	story.Want(t, "the stage", m.Staged(), first.Root())
	m.instruct(protocol.Stage{Part: protocol.Part{Staged: first.Root(), Legs: m.legs[6:]}})
	story.Want(t, "the stage", m.Staged(), noStage)
}
