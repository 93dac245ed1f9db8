package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// keyPlaced begins the audit's own record of the version in which a ledger transaction was applied.
const keyPlaced = 'P'

// A ledgerAudit keeps a second set of books, in which nothing moves but by a ledger transaction or a
// commit certificate, and holds the ledger's own against them.
type ledgerAudit struct {
	*replayedLog
	*ledger.Ledger
	said  gists
	heard []hearing

	balances map[protocol.Account]int64
	supply   map[protocol.Asset]int64 // what was minted, less what was burnt
	reserved map[protocol.Account]int64
	// misreported is the first balance in a receipt that these books contradict. It is
	// named last, because any other finding is nearer to the cause.
	misreported error
	// overdraft is the first debit that was not there when it was applied, even if the same block made up for it.
	overdraft error
	// repeated is the first ledger transaction that was applied again in a later block, or reservation that was locked after its certificate.
	repeated error
	staged   stagedParts
	// locks has what a commit would move, for each digest that the ledger has locked.
	locks map[protocol.Hash]lock
	// offered has the digest of each proposal that the ledger was asked to lock, and says whether it did.
	offered map[protocol.Hash]bool
	// proposed is the latest cycle of those proposals.
	proposed uint64
	// verdicts has the certificates on those proposals, in order.
	verdicts []verdict
	// strays has the certificates on digests that the ledger had neither locked nor been offered as proposals.
	strays []verdict
	// certified has the verdict of every certificate that the ledger took, whatever its digest is of.
	certified verdictBook
	// waiting has the ledger transactions that the ledger did not decide when it took them, oldest first.
	waiting []protocol.Transaction

	// funding has the deposits that a recovery has yet to make, and funded those that recoveries have made.
	funding []protocol.Funding
	funded  []Deposit
	// lost has the payments that replays have named. While repayable, the deposits of a replay are added to owed.
	lost      map[protocol.PaymentTag]bool
	repayable bool
	owed      map[protocol.Account]int64 // below zero if it is withheld
	withheld  []protocol.Account         // those that may be so, in order
	// early has what the present instruction withholds. That is booked before its steps, which may bring it.
	early map[protocol.Account]int64
	// noted has the balances that the report is to list.
	noted []Balance

	transactions, reservations uint64
}

type lock struct {
	legs  []protocol.Leg
	cycle uint64 // zero for a reservation
}

// A verdict is a certificate, and where a ledger took it.
type verdict struct {
	protocol.Certificate
	auditRecord, cycle uint64
}

func newLedger(r *replayedLog) *ledgerAudit {
	r.cycle = 1
	return &ledgerAudit{
		replayedLog: r, Ledger: ledger.New(r.audit.genesis, r.name.Group, r.records),
		balances: map[protocol.Account]int64{}, supply: map[protocol.Asset]int64{}, locks: map[protocol.Hash]lock{},
		reserved: map[protocol.Account]int64{}, offered: map[protocol.Hash]bool{}, certified: verdictBook{records: r.records},
		lost: map[protocol.PaymentTag]bool{}, owed: map[protocol.Account]int64{}, early: map[protocol.Account]int64{},
	}
}

func (l *ledgerAudit) run(ctx context.Context) {
	l.replayedLog.run(ctx, l.player())
	if l.finding == nil && !l.audit.unbooked {
		l.fail(l.balance())
	}
}

func (l *ledgerAudit) play(b *loaded) error {
	receipts := l.Apply(b.Height, b.entries)
	cycle := l.cycle
	for _, e := range b.entries {
		switch s := e.Claim; s.Kind {
		case protocol.Instruction:
			l.heard = append(l.heard, l.hear(s))
			if len(receipts) == 0 || receipts[0].Claim.Number != s.Number {
				continue // The ledger refused it, and so it should not be on the audit log.
			}
			l.say(e, receipts[0])
			if err := l.follow(s.Number, e.Items, receipts[0].Items); err != nil {
				return err
			}
			clear(l.early)
			receipts = receipts[1:]
			// Version 2 replays many cycles in one block, which the lost replicas had taken one at a time.
			if l.cycle > cycle && s.Number <= l.Replayed() {
				l.noteBalances(cycle)
				cycle = l.cycle
			}
		case protocol.Recovering:
			if err := l.beginReplay(b, e); err != nil {
				return err
			}
		case 0:
			rows, earlier := machine.FromMembers(e, protocol.ReadTransaction), l.overdraft
			for _, o := range rows {
				if answer, ok := l.Answer(&o); !ok || answer.Instruction != 0 {
					l.waiting = append(l.waiting, o)
				} else {
					l.placeIfApplied(&o, 0)
				}
			}
			if l.overdraft != earlier && l.isRing(rows) {
				l.overdraft = earlier
			}
		}
	}
	for pass := range ledger.FundedPasses {
		for i := range l.waiting {
			if o := &l.waiting[i]; !l.Waiting(o) {
				l.placeIfApplied(o, ledger.FundedIn(pass))
			}
		}
	}
	l.waiting = slices.DeleteFunc(l.waiting, func(o protocol.Transaction) bool { return !l.Waiting(&o) })
	if l.cycle > cycle {
		l.noteBalances(cycle)
	}
	return cmp.Or(l.repeated, l.overdraft, l.checkObeyed())
}

// checkObeyed holds the ledger's own state against the certificates so far. Its receipts say only that it followed them.
func (l *ledgerAudit) checkObeyed() error {
	if commits := l.cycle - 1; l.Settled() != commits {
		return fmt.Errorf("the ledger's count of settled cycles is %d, and of commit certificates %d", l.Settled(), commits)
	}
	_, decided := l.certified.of(l.Pending())
	if pending := l.Pending() != (protocol.Hash{}); pending && decided || !pending && l.Held() != 0 {
		return errors.New("a proposal keeps its lock after its certificate")
	}
	return nil
}

// placeIfApplied books a ledger transaction once, if the ledger says that it applied it in this block, after the verdict
// in this instruction. The instruction is zero for one that did not wait.
func (l *ledgerAudit) placeIfApplied(o *protocol.Transaction, instruction uint64) {
	// The same terms may have waited under a former key, and been dropped with it.
	if answer, _ := l.Answer(o); answer != (ledger.Answer{Version: l.Version(), Instruction: instruction}) || !l.Took(o) {
		return
	}
	key := append(wire.AppendBytes([]byte{keyPlaced}, o.From), o.ID...)
	switch version, placed := machine.Lookup(l.notes(), key, (*wire.Reader).Uint); {
	case !placed:
		l.notes().Put(key, wire.AppendUint(nil, l.Version()))
		made := l.lessRepaid(o)
		l.place(made)
		if l.repays(o) {
			l.repay(made)
		}
		l.giveBack()
	case version != l.Version() && l.repeated == nil:
		l.repeated = fmt.Errorf("the ledger transaction %q is applied a second time", o.ID)
	}
}

func (l *ledgerAudit) account(member, asset string) protocol.Account {
	m, _ := l.Network().Member(member)
	a, _ := l.Network().Asset(asset)
	return protocol.AccountOf(m, a)
}

func (l *ledgerAudit) move(a protocol.Account, amount int64) {
	l.balances[a] += amount
	if l.balances[a] < l.early[a] && l.overdraft == nil {
		l.overdraft = fmt.Errorf("%s is overdrawn", describeAccount(l.Network(), a))
	}
}

func (l *ledgerAudit) place(o *protocol.Transaction) {
	l.transactions++
	for _, p := range o.Postings {
		account, amount := l.account(p.Member, p.Asset), int64(p.Amount)
		if o.Kind == protocol.Burn {
			back := min(amount, max(0, -l.owed[account]))
			if back > 0 {
				l.owed[account] += back
			}
			amount = back - amount
		}
		l.move(account, amount)
		if o.Kind == protocol.Transfer {
			l.move(l.account(o.From, p.Asset), -amount)
		} else {
			l.supply[account.Asset()] += amount
		}
	}
}

// follow takes each step of an instruction to its result in the receipt. What waited for a cycle is booked
// straight after a commit, or after all of an instruction that has an abort.
func (l *ledgerAudit) follow(number uint64, instruction, receipt [][]byte) error {
	placeWaiting := func() {
		for i := range l.waiting {
			l.placeIfApplied(&l.waiting[i], number)
		}
	}
	report, err := protocol.ParseReport(receipt)
	if err != nil {
		return fmt.Errorf("a receipt: %w", err)
	}
	results := make(map[protocol.Result]bool, len(report.Results))
	for _, result := range report.Results {
		results[result] = true
	}
	offer := func(digest protocol.Hash, what lock) {
		if results[protocol.Result{Digest: digest, Outcome: protocol.Locked}] {
			l.locks[digest] = what
			l.reserve(what, 1)
		}
	}
	net := l.Network()
	for i, item := range instruction {
		step, _ := wire.Parse(item, protocol.ReadStep)
		switch step := step.(type) {
		case protocol.Split:
			if err := l.split(step, instruction[i+1:]); err != nil {
				return err
			}
		case protocol.Stage:
			l.staged.stage(step.Part)
		case protocol.Lock:
			digest := net.ProposalDigest(&step.Proposal)
			legs, known := l.staged.use(step.Part)
			if !known && results[protocol.Result{Digest: digest, Outcome: protocol.Locked}] {
				return fmt.Errorf("%x is locked, though its legs do not follow from those that were staged", digest)
			}
			offer(digest, lock{legs: legs, cycle: step.Proposal.Cycle})
			_, l.offered[digest] = l.locks[digest]
			l.proposed = max(l.proposed, step.Proposal.Cycle)
		case protocol.Amendment:
			if markOf(step).EnactedBy <= l.proposed {
				return fmt.Errorf("it is given amendment %d only after a proposal for cycle %d, by whose cut that had been enacted", step.ConfigVersion, l.proposed)
			}
		case protocol.Reserve:
			q := &step.Request
			digest := net.ReservationDigest(q)
			locked := results[protocol.Result{Digest: digest, Outcome: protocol.Locked}]
			if locked && !signed(net, q) {
				return fmt.Errorf("five authorities asked for the reservation %q, which %q did not sign", q.ID, q.Member)
			}
			if _, ended := l.certified.of(digest); locked && ended && l.repeated == nil {
				l.repeated = fmt.Errorf("the reservation %q is locked after its certificate", q.ID)
			}
			offer(digest, lock{legs: []protocol.Leg{
				{Account: l.account(q.Member, q.Asset), Amount: -int64(q.Amount)},
				{Account: l.account(q.Beneficiary, q.Asset), Amount: int64(q.Amount)},
			}})
			if !results[protocol.Result{Digest: digest, Outcome: protocol.Blocked}] {
				l.reservations++
			}
		case protocol.Certificate:
			outcome := protocol.Aborted
			if step.Verdict == protocol.Commit {
				outcome = protocol.Committed
			}
			if !results[protocol.Result{Digest: step.Digest, Outcome: outcome}] {
				return fmt.Errorf("the receipt does not follow the certificate to %s %x", step.Verdict, step.Digest)
			}
			cycle := l.cycle
			taken := verdict{Certificate: step, auditRecord: l.auditRecord, cycle: cycle}
			if _, onProposal := l.offered[step.Digest]; onProposal {
				l.verdicts = append(l.verdicts, taken)
			} else if _, locked := l.locks[step.Digest]; !locked {
				l.strays = append(l.strays, taken)
			}
			if err := l.obey(step); err != nil {
				return err
			}
			if l.cycle > cycle {
				placeWaiting()
			}
		}
	}
	for _, b := range slices.Concat(report.Changed, report.Unchanged) {
		if want := l.balances[b.Account] - l.reserved[b.Account]; b.Amount != want && l.misreported == nil {
			l.misreported = fmt.Errorf("receipt %d gives %d for %s, which had %d", l.said.count(), b.Amount, describeAccount(net, b.Account), want)
		}
	}
	placeWaiting()
	return nil
}

// signed reports whether any key that a member has had signed its request. A ledger takes the council's word
// for that, and the council's audit log may end before the request. The key may have been replaced since.
func signed(net *protocol.Network, q *protocol.Request) bool {
	reason := net.CheckRequests([]protocol.Request{*q})[0]
	return reason != protocol.BadSignature && reason != protocol.MissingSignature
}

// reserve counts a reservation as made, with a sign of 1, or as ended, with -1. It ignores a cycle's lock.
func (l *ledgerAudit) reserve(what lock, sign int64) {
	if what.cycle == 0 && len(what.legs) > 0 {
		l.reserved[what.legs[0].Account] -= sign * what.legs[0].Amount
	}
}

func (l *ledgerAudit) obey(c protocol.Certificate) error {
	if _, again := l.certified.of(c.Digest); again {
		return fmt.Errorf("digest %x has a second certificate", c.Digest)
	}
	l.certified.note(c)
	held, locked := l.locks[c.Digest]
	delete(l.locks, c.Digest)
	l.reserve(held, -1)
	switch {
	case c.Verdict == protocol.Abort:
		return nil
	case !locked:
		return fmt.Errorf("%x is committed, and was not locked", c.Digest)
	case held.cycle != 0 && held.cycle != l.cycle:
		return fmt.Errorf("cycle %d is committed out of turn", held.cycle)
	}
	byAsset := tally{}
	for _, leg := range held.legs {
		byAsset.add(protocol.AccountOf(0, leg.Account.Asset()), leg.Amount)
		l.move(leg.Account, leg.Amount)
	}
	if a, found := byAsset.uneven(); found {
		return fmt.Errorf("the commit of %x changes the supply of %s", c.Digest, l.Network().AssetName(a.Asset()))
	}
	if held.cycle != 0 {
		l.cycle++
	}
	return nil
}

// compareVerdicts holds the ledger's verdicts against the other ledger's, as far as both go. The audit of
// the council does that too, but whoever certified two verdicts can also end the council's audit log before them.
func (l *ledgerAudit) compareVerdicts(other *ledgerAudit) {
	for i, v := range l.verdicts {
		var wrong string
		theirs, certified := other.certified.of(v.Digest)
		switch locked, offered := other.offered[v.Digest]; {
		case certified && theirs != v.Verdict, i < len(other.verdicts) && v.Certificate != other.verdicts[i].Certificate:
			wrong = "the two ledgers are given different certificates"
		case v.Verdict == protocol.Commit && offered && !locked:
			wrong = fmt.Sprintf("%x is committed, though %s had refused to lock it", v.Digest, other.name.Group)
		default:
			continue
		}
		l.note(&Finding{AuditRecord: v.auditRecord, Cycle: v.cycle, What: wrong})
		return
	}
	for _, v := range l.strays {
		// The other ledger's own comparison names one that is on a proposal.
		_, onProposal := other.offered[v.Digest]
		if theirs, certified := other.certified.of(v.Digest); certified && !onProposal && theirs != v.Verdict {
			l.note(&Finding{AuditRecord: v.auditRecord, Cycle: v.cycle, What: "the two ledgers are given different certificates"})
			return
		}
	}
}

// balance compares the two sets of books at the end, account by account and asset by asset.
func (l *ledgerAudit) balance() error {
	net := l.Network()
	byAccount, byAsset := make(tally, len(l.balances)), tally{}
	reserved := tally{}
	for m := range protocol.Member(len(net.Members)) {
		positions, _, _ := l.Positions(m, l.Version())
		for _, p := range positions {
			byAccount.add(protocol.AccountOf(m, p.Asset), p.Available+p.Locked)
			byAsset.add(protocol.AccountOf(0, p.Asset), p.Available+p.Locked)
			if p.Reserved != 0 {
				reserved.add(protocol.AccountOf(m, p.Asset), p.Reserved)
			}
		}
	}
	for a, amount := range l.reserved {
		reserved.add(a, -amount)
	}
	for a, balance := range l.balances {
		byAccount.add(a, -balance)
	}
	for asset, supply := range l.supply {
		byAsset.add(protocol.AccountOf(0, asset), -supply)
	}
	if a, found := byAsset.uneven(); found {
		return fmt.Errorf("the supply of %s is not what was minted, less what was burnt", net.AssetName(a.Asset()))
	}
	if a, found := byAccount.uneven(); found {
		return fmt.Errorf("the balance of %s is not the sum of its ledger transactions and committed legs", describeAccount(net, a))
	}
	if a, found := reserved.uneven(); found {
		return fmt.Errorf("what is reserved of %s is not the sum of its reservations that have no certificate", describeAccount(net, a))
	}
	return l.misreported
}
