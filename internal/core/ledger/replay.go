package ledger

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A replay is what is left to do of a recovery. The council has acted on receipts that the surviving history does not reach,
// so the ledger takes those instructions again, and nothing else meanwhile. Each step ends as its receipt said. Where
// that takes money which came by a ledger transaction that is lost, the issuer deposits it.
type replay struct {
	protocol.Replay
	through uint64 // the last of those instructions
	// enacted is how many of its recoveries the ledger knows to be enacted once it has taken the amendment of this one.
	enacted uint32
	// rehearsing has the deposits noted as they are needed, where they would be held against those that the issuer has signed for.
	rehearsing bool
	surplus    surplus
	// repayable says that this replay or an earlier one has named lost payments, and so the deposits are advances.
	repayable bool
	// traced says that the lost replicas had come to version 3, though the surviving history may not.
	traced bool
	// appliedMS is when the lost replicas applied the present block's last instruction, or lostMS, or 0. It is not in a snapshot.
	appliedMS int64
}

// Replayed returns the last instruction that the ledger has taken again, or will. The receipts that count for those are the lost nodes'.
func (l *Ledger) Replayed() uint64 { return l.replay.through }

func (l *Ledger) replaying() bool { return l.taken < l.replay.through }

// Recovering reports whether the ledger has yet to take the instruction that tells of its own recovery. Until then its
// balances are of the past, and keys may have been replaced, so it takes no ledger transaction and should answer no member.
func (l *Ledger) Recovering() bool { return l.net.RecoveriesEnacted(l.group) < l.replay.enacted }

// beginReplay takes an entry that is the replay of its epoch's recovery.
func (l *Ledger) beginReplay(e machine.Entry, p protocol.Replay) {
	if recovery := l.net.RecoveryIn(e.Epoch); l.version == recovery.Height {
		l.startReplay(replay{Replay: p, through: recovery.Taken[l.group], enacted: recovery.Earlier + 1}, recovery.HasGap())
	} else {
		e.Ignore()
	}
}

// startReplay is for a rehearsal too, which must do just as the replay will.
func (l *Ledger) startReplay(p replay, gap bool) {
	p.repayable = l.replay.repayable || len(p.Trace.Payments) > 0
	l.replay = p
	l.replay.traced = !p.Trace.Empty()
	l.replay.Trace = protocol.Trace{}
	l.recallPayments(p.Trace.Payments)
	if l.replaysTraces() {
		l.recallTimes(p.Trace.Times)
	}
	if gap || l.replaying() {
		l.dropDoubtful()
	}
}

func (l *Ledger) replaysTraces() bool { return l.replay.traced || l.net.LeavesTraces() }

func (l *Ledger) beginInstruction() {
	l.trace.moved = false
	l.replay.appliedMS = 0
	if l.replaying() && l.replaysTraces() {
		l.replay.appliedMS = cmp.Or(l.lostTime(l.taken+1), lostMS)
	}
}

// replaysACommit reports whether an instruction must begin a block. A cycle's positions are those of the block before the next commit, with its lock.
func (l *Ledger) replaysACommit(steps []protocol.Step) bool {
	return l.replaying() && l.net.EndsBlocksAtCommits() && slices.ContainsFunc(steps, func(step protocol.Step) bool {
		c, ok := step.(protocol.Certificate)
		return ok && c.Verdict == protocol.Commit && c.Digest == l.Pending()
	})
}

// grants reports whether to lock a proposal's legs, given whether the accounts can bear them.
func (l *Ledger) grants(affordable bool, legsOf func(protocol.Member) []protocol.Leg) bool {
	if !l.replaying() {
		return affordable
	}
	if l.replay.next() != protocol.Locked {
		return false
	}
	for m := range protocol.Member(len(l.portfolios)) {
		for _, leg := range legsOf(m) {
			if leg.Amount < 0 {
				l.fund(leg.Account, -leg.Amount-l.free(leg.Account), legsOf)
			}
		}
	}
	return true
}

// reserveAgain is reserve for an instruction that may be replayed.
func (l *Ledger) reserveAgain(q *protocol.Request) protocol.Result {
	if l.replaying() {
		if outcome := l.replay.next(); outcome != protocol.Locked {
			return protocol.Result{Digest: l.net.ReservationDigest(q), Outcome: outcome}
		}
		account := l.account(q.Member, q.Asset)
		debit := []protocol.Leg{{Account: account, Amount: -int64(q.Amount)}}
		l.fund(account, int64(q.Amount)-l.available(account), func(protocol.Member) []protocol.Leg { return debit })
	}
	return l.reserve(q)
}

func (p *replay) next() protocol.Outcome {
	assert(len(p.Outcomes) > 0, "a replay has an outcome for each step")
	return p.Outcomes[0]
}

// fund has the issuer deposit what an account lacks, if anything.
func (l *Ledger) fund(a protocol.Account, lack int64, legsOf func(protocol.Member) []protocol.Leg) {
	if lack <= 0 {
		return
	}
	deposit := protocol.Leg{Account: a, Amount: lack}
	l.makeRoom(deposit, legsOf)
	assert(lack <= l.roomIn(a.Asset()), "no supply overflows")
	l.advance(deposit)
}

func (l *Ledger) advance(leg protocol.Leg) {
	p := &l.replay
	deposit := protocol.Funding{Instruction: l.taken + 1, Leg: leg}
	if p.rehearsing {
		p.Funding = append(p.Funding, deposit)
	} else {
		assert(len(p.Funding) > 0 && p.Funding[0] == deposit, "a replay deposits only what the issuer has signed for")
		p.Funding = p.Funding[1:]
	}
	l.issue(leg.Account, leg.Amount)
	if p.repayable {
		l.advances.add(leg.Account, leg.Amount)
	}
	l.noteAdvance(leg.Account, leg.Amount, deposit.Instruction)
}

// noteResult is told how each step has ended.
func (l *Ledger) noteResult(result protocol.Result) {
	if l.replaying() {
		assert(result.Outcome == l.replay.next(), "a step that is replayed ends as it did")
		l.replay.Outcomes = l.replay.Outcomes[1:]
	}
}

// issueReceipt ends an instruction. The receipt of one that is replayed is not kept, so that no replica can be asked to sign it.
func (l *Ledger) issueReceipt(report protocol.Report) machine.Bulletin {
	records := l.records
	if l.replaying() {
		records = machine.Memory{}
	}
	report.Trace = l.takeTrace()
	l.taken++
	return machine.Issue(records, protocol.Slot{Kind: protocol.Receipt, Stream: uint16(l.group), Number: l.taken}, report.Items())
}

// An Exchange is the items of an instruction, and of its receipt.
type Exchange struct{ Instruction, Receipt [][]byte }

// Rehearse works out the replay of the exchanges that follow the ledger's last. It leaves the ledger fit for nothing else.
func (l *Ledger) Rehearse(exchanges []Exchange) (p protocol.Replay, _ error) {
	for i, x := range exchanges {
		report, err := protocol.ParseReport(x.Receipt)
		if err != nil {
			return p, fmt.Errorf("receipt %d: %w", l.taken+uint64(i)+1, err)
		}
		for _, result := range report.Results {
			p.Outcomes = append(p.Outcomes, result.Outcome)
		}
		p.Trace.Payments = append(p.Trace.Payments, report.Trace.Payments...)
		p.Trace.Times = append(p.Trace.Times, report.Trace.Times...)
	}
	if len(p.Trace.Payments) == 0 && !l.net.LeavesTraces() && l.switchesIn(exchanges) {
		p.Trace.Payments = []protocol.PaymentTag{{}} // It names nothing, and has the deposits kept as advances.
	}
	l.startReplay(replay{Replay: p, through: l.taken + uint64(len(exchanges)), rehearsing: true}, false)
	more := &l.replay.surplus
	more.of = map[protocol.Account]int64{}
	for _, x := range exchanges {
		report, _ := protocol.ParseReport(x.Receipt) // It was read above.
		more.listed = slices.Concat(report.Changed, report.Unchanged)
		e := machine.Entry{Items: x.Instruction}
		e.Claim.Slot = protocol.Slot{Kind: protocol.Instruction, Stream: uint16(l.group), Number: l.taken + 1}
		e.Epoch = l.net.Epoch()
		if receipts := l.Apply(l.version+1, []machine.Entry{e}); len(receipts) != 1 || protocol.ResultsOf(receipts[0].Items) != protocol.ResultsOf(x.Receipt) {
			return p, fmt.Errorf("receipt %d cannot follow from its instruction", e.Claim.Number)
		}
		more.update(l)
	}
	p.Funding = l.replay.Funding
	return p, nil
}

// switchesIn reports whether some instructions take the ledger to a version that leaves traces.
func (l *Ledger) switchesIn(exchanges []Exchange) bool {
	net := l.net
	for _, x := range exchanges {
		for _, item := range x.Instruction {
			step, _ := wire.Parse(item, protocol.ReadStep)
			if a, amends := step.(protocol.Amendment); amends {
				next, _ := net.Amend(a) // The rehearsal fails if that does.
				net = cmp.Or(next, net)
			}
		}
	}
	return net.LeavesTraces()
}

// knowsRecovery is also true of a ledger that is recovered from a history of version 1, and has yet to replay the switch.
func (l *Ledger) knowsRecovery() bool {
	return l.net.Recovers() || slices.ContainsFunc(l.net.Recoveries(), func(r protocol.Recovery) bool { return r.Group == l.group && r.Height <= l.version })
}

// tracedAhead marks the snapshot of a ledger that has yet to replay its switch to version 3.
const tracedAhead = 1 << 31

// appendRecovery appends what only a network that recovers has.
func (l *Ledger) appendRecovery(b []byte) []byte {
	if !l.knowsRecovery() {
		return b
	}
	enacted := l.replay.enacted
	if l.replay.traced && !l.net.LeavesTraces() {
		enacted |= tracedAhead
	}
	b = l.dismissal.append(wire.AppendUint(wire.AppendUint(l.replay.AppendSteps(b), l.replay.through), enacted))
	if l.replaysTraces() {
		b = protocol.AppendLegs(wire.AppendBool(l.trace.append(b), l.replay.repayable), l.advances.legs())
	}
	return l.appendCountersigning(b)
}

func (l *Ledger) readRecovery(r *wire.Reader) {
	if l.knowsRecovery() {
		l.replay.Replay = protocol.ReadReplaySteps(r)
		l.replay.through = r.Uint()
		enacted := r.Uint32()
		l.replay.enacted = enacted &^ tracedAhead
		l.replay.traced = enacted&tracedAhead != 0
		r.Require(!l.replay.traced || !l.net.LeavesTraces())
		l.dismissal = readDismissal(r)
	}
	if l.replaysTraces() {
		l.trace = readTracer(r)
		l.replay.repayable = r.Bool()
		for _, leg := range l.readLegs(r) {
			r.Require(leg.Amount != 0 && leg.Amount != math.MinInt64)
			l.advances[leg.Account] = leg.Amount
		}
	}
	l.readCountersigning(r)
}
