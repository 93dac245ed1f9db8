package ledger

import (
	"bytes"
	"maps"
	"math"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// Busy implements machine.StateMachine. It holds from the first stage or the balance check of a cycle until its commit.
func (l *Ledger) Busy() bool { return l.staged.legs != nil || l.balanceChecked || l.pending != nil }

// Serials implements machine.Dated.
func (l *Ledger) Serials() []byte { return []byte{keyBalances, keyEntry, keyTime} }

// Days implements machine.Dated.
func (l *Ledger) Days() (today, retentionCutoff protocol.Date) {
	return l.net.Day(l.settled + 1), l.net.RetentionCutoff(l.settled + 1)
}

// Snapshot implements machine.StateMachine. It holds only each account's total: what is reserved and
// locked follows from the reservations and the pending proposal.
func (l *Ledger) Snapshot() []byte {
	l.File()
	b := wire.AppendUint(wire.AppendUint(wire.AppendUint(l.net.AppendAmendments(nil), l.version), l.settled), l.taken)
	b = wire.AppendBool(append(b, l.previous[:]...), l.balanceChecked)
	if l.net.BlursItsRoom() {
		b = append(b, l.secret[:]...)
	}
	b = l.appendNotices(l.appendRecovery(l.times.append(b, l.net)))
	b = protocol.AppendAccounts(protocol.AppendAccounts(b, l.unreported.queue), l.unreported.laterAccounts())
	b = l.appendTotals(wire.AppendUint(l.usage.Append(b), l.issuerUsage))
	digests := slices.SortedFunc(maps.Keys(l.reservations), func(a, b protocol.Hash) int { return bytes.Compare(a[:], b[:]) })
	b = wire.AppendList(b, digests, func(digest protocol.Hash, b []byte) []byte {
		r := l.reservations[digest]
		b = wire.AppendUint(wire.AppendUint(append(b, digest[:]...), r.account), r.beneficiary)
		return wire.AppendBytes(wire.AppendInt(b, r.amount), r.id)
	})
	b = wire.AppendBool(b, l.pending != nil)
	if l.pending != nil {
		p := l.pending
		b = wire.AppendBool(wire.AppendUint(wire.AppendUint(append(b, p.digest[:]...), p.cycle), p.attempt), p.locked)
		b = protocol.AppendLegs(b, l.gather(p.legs.count, p.legs.of).byAccount())
		b = protocol.AppendLegs(b, l.gather(p.legs.count, l.held.of).byAccount())
		b = l.waiting.append(b)
	}
	return l.appendStage(b)
}

// appendTotals appends a list for each member, of assets and totals.
func (b *books) appendTotals(snapshot []byte) []byte {
	accounts := 0
	for _, h := range b.portfolios {
		accounts += len(h.totals)
	}
	lists := make([][]byte, len(b.portfolios))
	eachMember(len(lists), accounts, func(m protocol.Member) {
		totals := b.portfolios[m].totals
		assets := slices.AppendSeq(make([]protocol.Asset, 0, len(totals)), maps.Keys(totals))
		slices.Sort(assets)
		lists[m] = wire.AppendList(make([]byte, 0, 8*len(assets)), assets, func(a protocol.Asset, b []byte) []byte {
			return wire.AppendInt(wire.AppendUint(b, a), totals[a])
		})
	})
	return slices.Concat(append([][]byte{snapshot}, lists...)...)
}

// Restore implements machine.StateMachine.
func (l *Ledger) Restore(snapshot []byte) error {
	r := wire.NewReader(snapshot)
	n := New(l.net.ReadConfigVersion(r), l.group, l.records)
	machine.RequireKnown(n.net)
	n.version = r.Uint()
	n.settled = r.Uint()
	n.taken = r.Uint()
	n.previous = r.Hash()
	n.balanceChecked = r.Bool()
	if n.net.BlursItsRoom() {
		copy(n.secret[:], r.Take(len(n.secret)))
	}
	n.times = readTimetable(r, n.net)
	n.readRecovery(r)
	n.readNotices(r)
	n.past.oldest = n.version
	n.unreported.queue = n.readAccounts(r)
	for _, a := range n.readAccounts(r) {
		n.unreported.add(a)
	}
	n.usage = machine.ReadUsage(r)
	n.issuerUsage = r.Uint()
	for m := range protocol.Member(len(n.portfolios)) {
		n.readTotals(r, m)
	}
	// Totals come first, so what is reserved or held must already be there.
	spare := func(a protocol.Account, amount int64) bool {
		ok := n.net.Holds(l.group, a) && 0 < amount && amount <= n.available(a)
		r.Require(ok)
		return ok
	}
	var last protocol.Hash
	for range r.Count(35) {
		digest := r.Hash()
		res := reservation{
			account:     protocol.Account(r.Uint()),
			beneficiary: protocol.Member(r.Uint32()),
			amount:      r.Int(),
			id:          r.Text(),
		}
		r.Require(bytes.Compare(last[:], digest[:]) < 0)
		n.reservations[digest] = res
		last = digest
		if spare(res.account, res.amount) {
			n.portfolios[res.account.Member()].reserved.add(res.account.Asset(), res.amount)
		}
	}
	if r.Bool() {
		n.pending = &pending{
			digest:  r.Hash(),
			cycle:   r.Uint(),
			attempt: r.Uint32(),
			locked:  r.Bool(),
		}
		legs := n.readLegs(r)
		n.pending.legs = movement{rest: spreadOut(legs, len(n.portfolios)), count: len(legs)}
		held := n.readLegs(r)
		for _, leg := range held {
			spare(leg.Account, leg.Amount)
		}
		n.held = holding{cover: spreadOut(held, len(n.portfolios))}
		n.readWaiting(r)
	}
	n.readStage(r)
	if err := r.Done(); err != nil {
		return err
	}
	// Reads may be called at any time, so the fields that never change are left alone.
	l.net = n.net
	l.noticed = n.noticed
	l.stopped = n.stopped
	l.usage = n.usage
	l.issuerUsage = n.issuerUsage
	l.books = n.books
	l.taken = n.taken
	l.previous = n.previous
	l.secret = n.secret
	l.balanceChecked = n.balanceChecked
	l.pending = n.pending
	l.waiting = n.waiting
	l.replay = n.replay
	l.advances = n.advances
	l.trace = n.trace
	l.dismissal = n.dismissal
	l.countersigning = n.countersigning
	l.reservations = n.reservations
	l.journal.resume(l.settled)
	l.times = n.times
	l.publishTimed()
	return nil
}

// readLegs takes legs on this ledger's accounts.
func (l *Ledger) readLegs(r *wire.Reader) []protocol.Leg {
	legs := protocol.ReadLegs(r)
	if slices.ContainsFunc(legs, func(leg protocol.Leg) bool { return !l.net.Holds(l.group, leg.Account) }) {
		r.Require(false)
		return nil
	}
	return legs
}

// readAccounts takes a list of this ledger's accounts.
func (l *Ledger) readAccounts(r *wire.Reader) []protocol.Account {
	accounts := protocol.ReadAccounts(r)
	if slices.ContainsFunc(accounts, func(a protocol.Account) bool { return !l.net.Holds(l.group, a) }) {
		r.Require(false)
		return nil
	}
	return accounts
}

func (l *Ledger) readTotals(r *wire.Reader, m protocol.Member) {
	count := r.Count(2)
	totals := make(amounts, count)
	var last protocol.Asset
	for i := range count {
		asset := protocol.Asset(r.Uint32())
		total := r.Int()
		if i > 0 && asset <= last || !l.net.Holds(l.group, protocol.AccountOf(m, asset)) || total <= 0 || total > math.MaxInt64-l.supply[asset] {
			r.Require(false)
			return
		}
		totals[asset] = total
		last = asset
		l.supply[asset] += total
	}
	l.portfolios[m].totals = totals
}
