// Package ledger is the pure state machine of TitleNet and of ReserveLedger.
//
// A ledger takes one numbered stream of instructions from the council, and
// number k+1 only after k. That one rule answers replays, an abort that
// overtakes its lock, and cycles out of order. It has no clock: what it has
// locked stays locked until an instruction brings the certificate. The times
// that its replicas agree on afterwards are only for statements.
package ledger

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// The first byte of each kind of record.
const (
	keyBalances    = 'b' // a cycle and a member: all that it held, now and then; a cycle alone: how many members there were
	keyCommit      = 'c' // a cycle: the version in which it was committed
	keyEntry       = 'e' // a cycle, a member and a step: an entry of the journal
	keyFinal       = 'f' // a cycle that was replayed: when the lost replicas committed it, or lostMS
	keyLost        = 'l' // a payment's tag: lost replicas had carried it out
	keyTransaction = 'o' // a signer and an id: the answer
	keyPaid        = 'p' // a payer and an account: a transfer has paid it
	keyLostTime    = 'r' // an instruction: when lost replicas applied it
	keyTime        = 't' // a height: when that block was applied
	keyUndated     = 'u' // a height: the time of that block is lost
	keyVerdict     = 'v' // a cycle and an attempt: the certificate applied
)

// A Ledger holds the accounts of cash, or of all securities.
type Ledger struct {
	net         *protocol.Network
	group       protocol.Group
	records     machine.Records
	maxAccounts int
	issuerQuota uint64

	books
	noticed        *protocol.Network // what notices have told of beyond net, or nil
	stopped        []string          // signers whose keys were ended by amendments that the council has lost
	taken          uint64            // the number of the last instruction
	previous       protocol.Hash     // the digest of the last commit
	secret         protocol.Salt     // that of the last lock, which no member has seen
	balanceChecked bool              // whether the balance check of a cycle has come since then
	usage          machine.Usage     // of each member's quota of transfers
	issuerUsage    uint64            // of the issuer's quota
	pending        *pending
	reservations   map[protocol.Hash]reservation
	waiting        waitingQueue
	replay         replay
	advances       advances
	trace          tracer
	dismissal      dismissal
	countersigning countersigning
	journal        journal
	times          timetable
	timedCycle     atomic.Uint64 // see Timed
}

// pending is the one proposal that awaits its certificate. The council decides
// each attempt before it makes the next, so there are never two.
type pending struct {
	digest  protocol.Hash
	cycle   uint64
	attempt uint32
	locked  bool     // whether the ledger has promised to take a commit
	legs    movement // what a commit applies
}

type reservation struct {
	account     protocol.Account
	beneficiary protocol.Member
	amount      int64
	id          string
}

// New returns a ledger as it is at genesis.
func New(net *protocol.Network, group protocol.Group, records machine.Records) *Ledger {
	return &Ledger{net: net, group: group, records: records, maxAccounts: protocol.MaxAccounts, issuerQuota: protocol.IssuerQuota, books: newBooks(net), reservations: map[protocol.Hash]reservation{}, advances: advances{}}
}

// Reads implements machine.StateMachine. A handover is for the log, which counts the epochs.
func (l *Ledger) Reads(slot protocol.Slot) bool { return slot.Kind != protocol.NewRoster }

// Wants implements machine.StateMachine. An instruction counts only in its turn, and a replay only once.
func (l *Ledger) Wants(s protocol.Claim, earlier uint64) bool {
	if machine.IsReplay(s) {
		return slices.ContainsFunc(l.net.Recoveries(), func(r protocol.Recovery) bool {
			return r.Group == l.group && r.Replay == s.Root && l.version < r.Height
		})
	}
	return s.Kind != protocol.Instruction || s.Number == l.taken+earlier+1
}

// Taken returns the number of the last instruction carried out.
func (l *Ledger) Taken() uint64 { return l.taken }

// Pending returns the digest of the proposal that awaits its certificate, or zero.
func (l *Ledger) Pending() protocol.Hash {
	if l.pending == nil {
		return protocol.Hash{}
	}
	return l.pending.digest
}

// Locked reports whether the ledger has promised to take a commit of the pending proposal.
func (l *Ledger) Locked() bool { return l.pending != nil && l.pending.locked }

// Apply implements machine.StateMachine. It returns a receipt for each instruction taken.
func (l *Ledger) Apply(height uint64, entries []machine.Entry) (receipts []machine.Bulletin) {
	l.File()
	l.replay.appliedMS = 0
	pendingBefore := l.pending
	l.begin(height)
	transactions := l.transactionRows()
	settledBefore := l.settled
	for _, e := range entries {
		if e.Claim.Kind == protocol.ClockReadings {
			l.takeReadings(e)
		} else if e.Claim.Kind == protocol.Recovering {
			l.takeRecovering(e)
		} else if e.Claim.Kind != protocol.Instruction {
			if !l.takeRing(e) {
				transactions.Apply(e)
			}
		} else if l.settled > settledBefore && l.net.EndsBlocksAtCommits() {
			e.Postpone()
		} else if in, ok := l.read(e); ok && len(receipts) > 0 && l.replaysACommit(in.steps) {
			e.Postpone()
		} else if ok {
			machine.Take(l.records, e.Attestation)
			receipts = append(receipts, l.carryOut(in))
			assert(l.taken == e.Claim.Number, "instructions are taken in the order of their numbers")
		} else {
			e.Ignore()
		}
	}
	l.decideFunded()
	l.past.end()
	l.assertAfterBlock(pendingBefore, len(receipts))
	return receipts
}

// read drops, with no receipt and no number used, an instruction that is out of
// turn, or whose legs or amendments are not the ones approved. A relayer cannot cause an abort.
func (l *Ledger) read(e machine.Entry) (instruction, bool) {
	if e.Claim.Number != l.taken+1 || l.Dismissed(e.Epoch) {
		return instruction{}, false
	}
	in, prepared := e.Prepared.(instruction)
	if !prepared {
		in = readInstruction(l.net, l.group, e.Items)
	}
	return in, !in.malformed && l.permits(in.steps)
}

func (l *Ledger) carryOut(in instruction) machine.Bulletin {
	var report protocol.Report
	var asked question
	aborted := false
	l.beginInstruction()
	for i, step := range in.steps {
		var result protocol.Result
		switch step := step.(type) {
		case protocol.Stage:
			l.stage(step.Part.Root(), l.current(in.surveys[i]))
			continue
		case protocol.Lock:
			asked.locks = true
			result, asked.short = l.lock(&step.Proposal, l.current(in.surveys[i]))
		case protocol.Reserve:
			result = l.reserveAgain(&step.Request)
		case protocol.Split:
			l.split(step)
			continue
		case protocol.Certificate:
			before := l.pending
			result = protocol.Result{Digest: step.Digest, Outcome: l.obey(step)}
			switch {
			case l.pending == before: // It was for a reservation.
			case step.Verdict == protocol.Commit:
				l.decideWaiting()
			default:
				aborted = true
			}
		case protocol.Amendment:
			l.amend(step)
			continue
		case protocol.Inquiry:
			asked.Inquiry = step
			continue
		case protocol.BalanceCheck:
			if l.balanceChecked && (l.net.Halted || !l.net.KeepsQuotasSpentInOutages()) {
				l.renewQuotas() // No commit has renewed the quotas since the last balance check.
			}
			l.balanceChecked = true
			continue
		}
		l.noteResult(result)
		report.Results = append(report.Results, result)
	}
	if !l.replaying() {
		l.report(asked, &report)
	}
	if aborted {
		l.decideWaiting()
	}

	return l.issueReceipt(report)
}

func (l *Ledger) reserve(q *protocol.Request) protocol.Result {
	result := protocol.Result{Digest: l.net.ReservationDigest(q), Outcome: protocol.Refused}
	if _, again := l.reservations[result.Digest]; again || !q.Action.Reserves() || l.net.CheckRequestTerms(q) != protocol.OK {
		return result
	}
	r := reservation{account: l.account(q.Member, q.Asset), amount: int64(q.Amount), id: q.ID}
	r.beneficiary, _ = l.net.Member(q.Beneficiary)
	switch {
	case !l.net.Holds(l.group, r.account) || l.free(r.account) < r.amount:
	case l.available(r.account) < r.amount:
		result.Outcome = protocol.Blocked
	default:
		l.reservations[result.Digest] = r
		result.Outcome = protocol.Locked
		l.change(r.account, 0, r.amount)
		l.notePledge(Pledge, r, r.amount)
	}
	return result
}

// split sets a part of a reservation apart for its own certificate. Both stay locked, and keep the reservation's id and parties.
func (l *Ledger) split(s protocol.Split) {
	digest := l.net.ReservationDigest(&s.Request)
	rest, held := l.reservations[s.Reservation]
	if _, again := l.reservations[digest]; again || !held || s.Request.Amount == 0 || s.Request.Amount >= uint64(rest.amount) {
		return
	}
	part := rest
	part.amount = int64(s.Request.Amount)
	rest.amount -= part.amount
	l.reservations[s.Reservation] = rest
	l.reservations[digest] = part
}

// obey applies a certificate. It is the only way in which anything is unlocked.
func (l *Ledger) obey(c protocol.Certificate) protocol.Outcome {
	commit := c.Verdict == protocol.Commit
	if r, ok := l.reservations[c.Digest]; ok {
		delete(l.reservations, c.Digest)
		l.change(r.account, 0, -r.amount)
		if commit {
			l.move(r.account, -r.amount)
			l.move(protocol.AccountOf(r.beneficiary, r.account.Asset()), r.amount)
			l.noteDraw(r)
		} else {
			l.notePledge(Release, r, -r.amount)
		}
	} else if p := l.pending; p != nil && p.digest == c.Digest && (p.locked || !commit) {
		l.settle(p, c)
	} else if commit {
		// No quorum with an honest majority signs this, and no book could be right after it.
		panic(fmt.Sprintf("the council certified commit for %x, which this ledger has not locked", c.Digest))
	}
	if commit {
		return protocol.Committed
	}
	return protocol.Aborted
}

func (l *Ledger) settle(p *pending, c protocol.Certificate) {
	l.assertMaySettle(p, c)
	l.hold(holding{})
	if c.Verdict == protocol.Commit {
		l.File()
		l.awaitTime()
		l.commit(p.cycle, p.legs)
		l.journal.unfiled = &p.legs
		l.previous = p.digest
		l.balanceChecked = false
		l.renewQuotas()
		l.records.Put(cycleKey(keyCommit, p.cycle), wire.AppendUint(nil, l.version))
		if ms := l.replay.appliedMS; ms != 0 {
			l.records.Put(cycleKey(keyFinal, p.cycle), wire.AppendInt(nil, ms))
		}
	}
	l.pending = nil
	l.records.Put(verdictKey(p.cycle, p.attempt), wire.AppendUint(c.Append(nil), l.version))
}

// Applied is a certificate on a cycle, and the version of the ledger that first reflects it.
type Applied struct {
	protocol.Certificate
	Version uint64
}

// Verdict returns the certificate that the ledger applied to an attempt.
func (l *Ledger) Verdict(cycle uint64, attempt uint32) (Applied, bool) {
	if cycle > l.settled+1 || l.pending != nil && cycle == l.pending.cycle && attempt >= l.pending.attempt {
		return Applied{}, false
	}
	return machine.Lookup(l.records, verdictKey(cycle, attempt), func(r *wire.Reader) Applied {
		c, _ := protocol.ReadStep(r).(protocol.Certificate)
		return Applied{Certificate: c, Version: r.Uint()}
	})
}

// account resolves names that have been checked.
func (l *Ledger) account(member, asset string) protocol.Account {
	m, _ := l.net.Member(member)
	a, _ := l.net.Asset(asset)
	return protocol.AccountOf(m, a)
}

func cycleKey(kind byte, cycle uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{kind}, cycle)
}

func verdictKey(cycle uint64, attempt uint32) []byte {
	return binary.BigEndian.AppendUint32(cycleKey(keyVerdict, cycle), attempt)
}
