package audit

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"korvane.example/korvane/internal/base/sorted"
	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/storage/daily"
	"korvane.example/korvane/protocol"
)

// Remains is what a sound history holds of a group that is lost.
type Remains struct {
	// These are as their audit logs leave them.
	Council council.Inline
	Ledgers [len(protocol.Groups)]*ledger.Ledger
	// Silence is, by ledger, how many cycles and vote rounds have ended since the council took its last receipt.
	Silence [len(protocol.Groups)]uint64
	// Beyond has, by ledger, the instructions and receipts that the other groups hold, from the first of which the lost group's history lacks either.
	Beyond [len(protocol.Groups)][]ledger.Exchange
	// Began has the closing state at which the audit of each of the lost group's audit logs began, or zero. Checked has the digests
	// of the last few that this audit or an earlier one has checked.
	Began   []daily.Signed
	Checked []protocol.Hash
	// TakenBefore is how many instructions a lost ledger had taken where its audit began.
	TakenBefore uint64
}

// ErrBeganTooLate says that another group's audit began after something that the lost group's history lacks. One from an earlier result may not.
var ErrBeganTooLate = errors.New("the last audit's result is from after the end of the lost group's history")

// A loss is a group whose part of the export may end before the others'.
type loss struct {
	group   protocol.Group
	confirm func(protocol.Claim) error
	take    func(*Remains) error
	Remains
	// reached is, by ledger, the last exchange that the lost group's history has. It is set once that has been played.
	reached [len(protocol.Groups)]uint64
	late    bool
}

// Lost says that a group is to be recovered from this export. Its part alone may be one node's word, or that of retired keys.
// If all else is sound, take is called, and may change the state machines.
// Another group's part may be from a disk. Unless a quorum has signed its end, confirm must find that this group has it.
func (a *Audit) Lost(g protocol.Group, confirm func(end protocol.Claim) error, take func(*Remains) error) {
	a.loss = &loss{group: g, confirm: confirm, take: take}
}

func (s *loss) is(g protocol.Group) bool { return s != nil && s.group == g }

// note is told of each instruction or receipt in a group's history, in order. A nil loss keeps none.
func (s *loss) note(in protocol.Group, b machine.Bulletin) {
	g := protocol.Group(b.Claim.Stream)
	if !s.is(g) && !s.is(protocol.Council) || s.is(in) || b.Claim.Number <= s.reached[g] {
		return
	}
	if i := int(b.Claim.Number - s.reached[g] - 1); b.Claim.Kind == protocol.Instruction {
		s.Beyond[g] = append(s.Beyond[g], ledger.Exchange{Instruction: b.Items})
	} else if i < len(s.Beyond[g]) {
		s.Beyond[g][i].Receipt = b.Items
	}
}

// play has the lost group's history played before the others'.
func (s *loss) play(c *councilAudit, ledgers []*ledgerAudit, play func(protocol.Group)) {
	if s != nil {
		if s.group.IsLedger() {
			s.TakenBefore = ledgers[s.group-protocol.TitleNet].Taken()
		}
		play(s.group)
		s.Council = c.Inline
		s.Council.Chooser = nil
		for _, l := range ledgers {
			g := l.name.Group
			s.Ledgers[g] = l.Ledger
			if s.is(g) {
				s.reached[g] = l.Taken()
				s.late = s.late || c.Issued(g) > l.Taken()
			} else if s.is(protocol.Council) {
				s.reached[g] = c.Received(g)
				s.late = s.late || l.Taken() > c.Received(g)
			}
		}
		for _, r := range c.audit.replayedLogs {
			if s.is(r.name.Group) {
				s.Began = append(s.Began, r.days.start)
				s.Checked = append(s.Checked, r.checked()...)
				// Only a commit binds a shard's audit log to what the other groups hold.
				s.late = s.late || s.is(protocol.Council) && r.days.start.Cycle > c.Settled()
			}
		}
		if s.late {
			c.audit.fail(ErrBeganTooLate)
			return
		}
	}
	var all sync.WaitGroup
	for _, g := range protocol.Groups {
		if !s.is(g) {
			all.Go(func() { play(g) })
		}
	}
	all.Wait()
	if s != nil {
		for _, g := range protocol.Ledgers {
			s.Silence[g] = c.ticks() - c.lastHeard[g]
		}
	}
}

func (c *councilAudit) ticks() uint64 { return c.Closed() + c.Governance().Round() }

func (s *loss) conclude() (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("what the other groups hold cannot follow from this history: %v", cause)
		}
	}()
	return s.take(&s.Remains)
}

// beginReplay holds a ledger's recovery against the history before it, and notes the deposits for which the issuer has signed.
func (l *ledgerAudit) beginReplay(b *loaded, e machine.Entry) error {
	replay, ok := machine.ReplayIn(e)
	if !ok {
		return nil
	}
	l.funding = replay.Funding
	l.repayable = l.repayable || len(replay.Trace.Payments) > 0
	for _, tag := range replay.Trace.Payments {
		l.lost[tag] = true
	}
	if auditlog.HashOf(b.Before) != l.Network().RecoveryIn(b.Epoch).History {
		return errors.New("the ledger is recovered from another history than the one that was approved")
	}
	return nil
}

// say notes the receipt of an instruction, and books the deposits that it needs if it is replayed.
func (l *ledgerAudit) say(instruction machine.Entry, receipt machine.Bulletin) {
	l.audit.loss.note(l.name.Group, machine.Bulletin{Claim: instruction.Claim, Items: instruction.Items})
	l.audit.loss.note(l.name.Group, receipt)
	if receipt.Claim.Number > l.Replayed() {
		l.said.add(gistOf(receipt.Claim))
		return
	}
	l.said.add(resultsOf(receipt.Items))
	for ; len(l.funding) > 0 && l.funding[0].Instruction == receipt.Claim.Number; l.funding = l.funding[1:] {
		f := l.funding[0]
		if f.Amount < 0 {
			l.early[f.Account] += f.Amount
			l.withheld = sorted.Union(l.withheld, []protocol.Account{f.Account})
		}
		l.move(f.Account, f.Amount)
		l.supply[f.Account.Asset()] += f.Amount
		l.funded = append(l.funded, DescribeFunding(l.Network(), f))
		if l.repayable {
			l.owed[f.Account] += f.Amount
		}
	}
}

// lessRepaid returns a ledger transaction as it is made. A lost one takes back only as much of an advance as is still owed.
func (l *ledgerAudit) lessRepaid(o *protocol.Transaction) *protocol.Transaction {
	if !o.TakesBackAdvance() || !l.lost[l.Network().PaymentTag(o)] {
		return o
	}
	made, taken := *o, map[protocol.Account]uint64{}
	made.Postings = nil
	for _, p := range o.Postings {
		account := l.account(p.Member, p.Asset)
		p.Amount = min(p.Amount, uint64(max(0, l.owed[account]))-taken[account])
		taken[account] += p.Amount
		made.Postings = append(made.Postings, p)
	}
	return &made
}

// repays reports whether a ledger transaction goes towards the recoveries' deposits.
func (l *ledgerAudit) repays(o *protocol.Transaction) bool {
	if o.TakesBackAdvance() {
		return !l.lost[l.Network().PlainBurnTag(o)]
	}
	return len(l.owed) > 0 && o.Kind != protocol.Burn && l.lost[l.Network().PaymentTag(o)]
}

// repay books what such a one pays back.
func (l *ledgerAudit) repay(o *protocol.Transaction) {
	for _, p := range o.Postings {
		account := l.account(p.Member, p.Asset)
		amount := min(int64(p.Amount), max(0, l.owed[account]))
		if o.Kind == protocol.Burn && l.repayable && amount < int64(p.Amount) && l.overdraft == nil {
			l.overdraft = fmt.Errorf("the burn %q takes back more than is owed", o.ID)
		}
		l.owed[account] -= amount
		if o.Kind != protocol.Burn {
			l.move(account, -amount)
			l.supply[account.Asset()] -= amount
		}
	}
}

// isRing reports whether the rows of an entry, once booked, are lost transfers that leave no payer overdrawn. They may be so on the way.
func (l *ledgerAudit) isRing(rows []protocol.Transaction) bool {
	return !slices.ContainsFunc(rows, func(o protocol.Transaction) bool {
		return o.Kind != protocol.Transfer || !l.lost[l.Network().PaymentTag(&o)] ||
			slices.ContainsFunc(o.Postings, func(p protocol.Posting) bool { return l.balances[l.account(o.From, p.Asset)] < 0 })
	})
}

// giveBack books as much of what recoveries have withheld as the supplies have room for.
func (l *ledgerAudit) giveBack() {
	l.withheld = slices.DeleteFunc(l.withheld, func(a protocol.Account) bool { return l.owed[a] >= 0 })
	for _, a := range l.withheld {
		back := min(-l.owed[a], math.MaxInt64-l.supply[a.Asset()])
		l.owed[a] += back
		l.move(a, back)
		l.supply[a.Asset()] += back
	}
}

func (l *ledgerAudit) unrepaid() (deposits []Deposit) {
	for _, account := range slices.Sorted(maps.Keys(l.owed)) {
		if leg := (protocol.Leg{Account: account, Amount: l.owed[account]}); leg.Amount != 0 {
			deposits = append(deposits, DescribeFunding(l.Network(), protocol.Funding{Leg: leg}))
		}
	}
	return deposits
}

// A Deposit is a [protocol.Funding] in words.
type Deposit struct {
	Member string `json:"member"`
	Asset  string `json:"asset"`
	Amount int64  `json:"amount"`
}

// DescribeFunding names the account of a deposit, which the network must have.
func DescribeFunding(net *protocol.Network, f protocol.Funding) Deposit {
	return Deposit{Member: net.MemberName(f.Account.Member()), Asset: net.AssetName(f.Account.Asset()), Amount: f.Amount}
}

func (d Deposit) String() string {
	if d.Amount < 0 {
		return fmt.Sprintf("the issuer withholds %d of %s from %+q", -d.Amount, d.Asset, d.Member)
	}
	return fmt.Sprintf("the issuer deposits %d of %s for %+q", d.Amount, d.Asset, d.Member)
}

// Recovered describes a recovery.
type Recovered struct {
	Group string `json:"group"`
	// Gap says that Signed goes further than Kept, and what lay between is lost.
	Gap     bool            `json:"gap"`
	Kept    protocol.Extent `json:"kept"`
	Signed  protocol.Extent `json:"signed"`
	Summary string          `json:"summary"`
}

// Recoveries describes those that a network knows, oldest first.
func Recoveries(net *protocol.Network) (all []Recovered) {
	for _, r := range net.Recoveries() {
		all = append(all, Recovered{Group: r.Group.String(), Gap: r.HasGap(), Kept: r.Kept, Signed: r.Signed, Summary: r.Summary()})
	}
	return all
}
