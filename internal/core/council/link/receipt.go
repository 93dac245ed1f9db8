package link

import (
	"slices"

	"korvane.example/korvane/internal/base/sorted"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// Every instruction ends with an inquiry, and a receipt may hold only what its instruction asked for.
// The balance check and each lock ask for a full page of changed accounts. If that is not enough, the
// council asks for one page after another until the ledger has no more.

const (
	// shortPage is how many changed accounts any other instruction asks for, beside one for each reservation, draw or release in it. Members can
	// cause many such instructions, so their receipts have to stay small.
	shortPage = 256
	// Each balance check reconciles enough members that all have a turn in reconcileBalanceChecks, and
	// more if all their possible accounts come to less than reconcileAccounts.
	reconcileBalanceChecks = 288
	reconcileAccounts      = 8192
)

// An expectation is what the council remembers of an instruction until it has the receipt.
type expectation struct {
	limit                  protocol.ReceiptLimit
	firstMember, endMember protocol.Member // those whose accounts are reconciled
	moves                  []protocol.Leg  // as in its draft
}

// paging follows the pages that a balance check or a lock has called for.
type paging struct {
	from  uint64 // that instruction, or zero once a receipt has said that there is no more
	asked uint64 // the last instruction that asked for a full page
	// left is how many more pages may be asked for. It starts at what an honest ledger can
	// need, so one that always says "more" is left to the deadline and costs nothing further.
	left uint64
}

// Incomplete reports whether a balance check or a lock has been answered, and not in full.
func (s *Stream) Incomplete() bool { return s.paging.from != 0 && s.Received >= s.paging.from }

// Answered reports whether the council has the receipts up to an instruction, and lacks none of their pages.
func (s *Stream) Answered(instruction uint64) bool {
	return s.Received >= instruction && !s.Incomplete()
}

// assetsOn returns how many assets a ledger has.
func assetsOn(net *protocol.Network, ledger protocol.Group) int {
	if ledger == protocol.TitleNet {
		return len(net.Securities)
	}
	return 1
}

// possibleAccounts returns how many accounts a ledger could have.
func possibleAccounts(net *protocol.Network, ledger protocol.Group) int {
	return len(net.Members) * assetsOn(net, ledger)
}

// startPaging has the present block's instruction ask for the first of a series of pages.
func (l *Ledgers) startPaging(net *protocol.Network, ledger protocol.Group) {
	s := &l.Streams[ledger]
	accounts := min(possibleAccounts(net, ledger), protocol.MaxAccounts)
	s.paging = paging{from: s.Next(), asked: s.Next(), left: uint64(accounts / l.PageSize)}
}

// reconcile has the present block's instruction ask for all the accounts of the next few members.
func (l *Ledgers) reconcile(net *protocol.Network, ledger protocol.Group) {
	s, members := &l.Streams[ledger], len(net.Members)
	count := max((members+reconcileBalanceChecks-1)/reconcileBalanceChecks, reconcileAccounts/max(1, assetsOn(net, ledger)))
	if int(s.reconciled) >= members {
		s.reconciled = 0
	}
	s.inquiry.FirstMember = s.reconciled
	s.inquiry.EndMember = protocol.Member(min(int(s.reconciled)+count, members))
	s.reconciled = s.inquiry.EndMember
}

// CheckBalances has the present block's instructions ask both ledgers for their changes.
func (l *Ledgers) CheckBalances(net *protocol.Network) {
	for _, ledger := range protocol.Ledgers {
		// A ledger that owes receipts will report anyway, and one that is away needs no pile of balance checks.
		if s := &l.Streams[ledger]; s.Issued-s.Received <= 1 {
			s.Add(protocol.BalanceCheck{}.Append(nil))
			// Pages that are under way are not begun again, or a verdict could wait for ever.
			if s.paging.from == 0 || s.paging.left == 0 && s.Incomplete() && s.Received >= s.paging.asked {
				l.startPaging(net, ledger)
				l.reconcile(net, ledger)
			}
		}
	}
}

// InquireWithLock prepares for the receipt of a lock that names so many accounts, and asks for some sorted accounts besides.
func (l *Ledgers) InquireWithLock(net *protocol.Network, ledger protocol.Group, named int, salt protocol.Salt, accounts []protocol.Account) {
	l.startPaging(net, ledger)
	l.Streams[ledger].lockAccounts = named
	l.inquire(ledger, salt, accounts)
}

// InquireWithStage asks for some sorted accounts. It also asks for all that have changed, since its receipt may replace the closing balances.
func (l *Ledgers) InquireWithStage(net *protocol.Network, ledger protocol.Group, salt protocol.Salt, accounts []protocol.Account) {
	if l.Streams[ledger].paging.from == 0 {
		l.startPaging(net, ledger)
	}
	l.inquire(ledger, salt, accounts)
}

func (l *Ledgers) inquire(ledger protocol.Group, salt protocol.Salt, accounts []protocol.Account) {
	s := &l.Streams[ledger]
	s.inquiry.Salt = salt
	bonds, _ := slices.BinarySearch(accounts, protocol.AccountOf(0, protocol.Cash+1))
	own := accounts[:bonds]
	if ledger == protocol.TitleNet {
		own = accounts[bonds:]
	}
	s.inquiry.Accounts = sorted.Union(s.inquiry.Accounts, own)
}

// wantsPage reports whether it is time to ask for the next page.
func (s *Stream) wantsPage() bool {
	return s.Incomplete() && s.Received >= s.paging.asked && s.paging.left > 0
}

// WillIssue reports whether the present block has anything to tell the ledger.
func (s *Stream) WillIssue() bool {
	return s.wantsPage() || s.paging.asked == s.Next() || len(s.forReservations)+len(s.forCycle) > 0
}

// Issue makes an instruction of the steps that the present block has gathered for a ledger, if there is any need.
func (l *Ledgers) Issue(net *protocol.Network, records machine.Records, ledger protocol.Group) (instruction machine.Bulletin, issued bool) {
	s := &l.Streams[ledger]
	if s.wantsPage() {
		s.paging.asked = s.Next()
		s.paging.left--
	}
	steps, inquiry := slices.Concat(s.forReservations, s.forCycle), s.inquiry
	switch {
	case s.paging.asked == s.Next():
		inquiry.Changed = uint32(l.PageSize)
	case len(steps) > 0:
		inquiry.Changed = uint32(min(shortPage+len(s.moves), l.PageSize))
	default:
		s.draft = draft{}
		return machine.Bulletin{}, false
	}
	balances := int(inquiry.Changed) + len(inquiry.Accounts) + s.lockAccounts + int(inquiry.EndMember-inquiry.FirstMember)*assetsOn(net, ledger)
	s.expected = append(s.expected, expectation{
		limit:       protocol.ReceiptLimit{Results: len(steps), Balances: min(balances, max(shortPage, possibleAccounts(net, ledger)))},
		firstMember: inquiry.FirstMember,
		endMember:   inquiry.EndMember,
		moves:       s.moves,
	})
	s.LastVerdict = s.LatestVerdict()
	s.Issued++
	s.draft = draft{}
	return machine.Issue(records, InstructionSlot(ledger, s.Issued), append(steps, inquiry.Append(nil))), true
}

// ReceiptLimits returns the limits of up to so many of a ledger's next receipts, in order.
func (l *Ledgers) ReceiptLimits(net *protocol.Network, ledger protocol.Group, count int) []protocol.ReceiptLimit {
	expected := l.Streams[ledger].expected
	limits := make([]protocol.ReceiptLimit, min(count, len(expected)))
	for i := range limits {
		limits[i] = expected[i].limit
		limits[i].Traced = net.LeavesTraces()
	}
	return limits
}

// Receive takes a ledger's next receipt, and returns what it says. A whole ledger may be corrupt, so
// nothing in it may do more than stall cycles or misstate that ledger's own books.
func (l *Ledgers) Receive(net *protocol.Network, records machine.Records, e machine.Entry) (report protocol.Report, taken bool) {
	ledger := e.Claim.Speaker()
	s := &l.Streams[ledger]
	if e.Claim.Number != s.Received+1 || e.Claim.Number > s.Issued {
		e.Ignore()
		return report, false
	}
	expected, bytes := s.expected[0], 0
	for _, item := range e.Items {
		bytes += len(item)
	}
	limit := l.ReceiptLimits(net, ledger, 1)[0]
	report, err := limit.Parse(e.Items) // one that cannot be read locks nothing
	limit.Traced = limit.Traced && err == nil
	if !limit.Allows(len(e.Items), bytes) {
		e.Ignore()
		return protocol.Report{}, false
	}
	s.Received++
	s.Heard = true
	s.expected = s.expected[1:]
	machine.Take(records, e.Attestation)

	if err == nil {
		l.learn(net, ledger, report, expected)
	}
	if s.Incomplete() && !report.More {
		s.paging.from = 0
	}
	if l.KnowLastCommit() {
		l.book()
		l.lastLegs = nil
	}
	return report, true
}

// KnowsLastCommit reports whether the ledger had applied the last commit when it wrote its latest receipt.
func (s *Stream) KnowsLastCommit() bool { return s.Received >= s.LastCommit }

// KnowLastCommit reports whether both ledgers have reported the last commit.
func (l *Ledgers) KnowLastCommit() bool {
	return l.Streams[protocol.TitleNet].KnowsLastCommit() && l.Streams[protocol.ReserveLedger].KnowsLastCommit()
}

// Commit notes that the present block's instructions commit these legs.
func (l *Ledgers) Commit(legs []protocol.Leg) {
	l.lastLegs = legs
	l.booked = false
	for _, ledger := range protocol.Ledgers {
		s := &l.Streams[ledger]
		s.LastCommit = s.Next()
		s.closing = closing{}
	}
}

// book adds the legs of the last commit to the funds, if they are not there yet.
func (l *Ledgers) book() {
	if !l.booked {
		l.Funds.Move(l.lastLegs)
		l.booked = true
	}
}

// learn replaces the council's figures by the balances in a receipt, and counts
// those that differ although the ledger says that they have not changed.
func (l *Ledgers) learn(net *protocol.Network, ledger protocol.Group, report protocol.Report, expected expectation) {
	s := &l.Streams[ledger]
	l.book()
	var emptied []protocol.Leg
	for _, a := range l.Funds.accountsOf(ledger, expected.firstMember, expected.endMember) {
		_, changed := protocol.FindLeg(report.Changed, a)
		_, unchanged := protocol.FindLeg(report.Unchanged, a)
		if !changed && !unchanged {
			emptied = append(emptied, protocol.Leg{Account: a})
		}
	}
	set := func(balances []protocol.Leg) (differences int) {
		balances = slices.DeleteFunc(slices.Clone(balances), func(b protocol.Leg) bool { return !net.Holds(ledger, b.Account) })
		if !s.KnowsLastCommit() {
			for i, balance := range balances {
				if j, moved := protocol.FindLeg(l.lastLegs, balance.Account); moved {
					balances[i].Amount = addWithinRange(balance.Amount, l.lastLegs[j].Amount)
				}
			}
		}
		return l.Funds.Set(balances, protocol.MaxAccounts)
	}
	set(report.Changed)
	s.Repaired += uint64(set(report.Unchanged))
	// While the ledger has more pages, an emptied account may yet be on one of them.
	differences := set(emptied)
	if !report.More {
		s.Repaired += uint64(differences)
	}
}
