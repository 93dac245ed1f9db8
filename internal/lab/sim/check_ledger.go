package sim

import (
	"math"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council/reservation"
	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/protocol"
)

// books are the model of one ledger. A commit moves them by the obligations that
// members were told had settled, and not by the legs that the ledger was sent.
type books struct {
	*checker
	ledger protocol.Group
	sheet
	history []sheet // by version

	supply        [assets]int64
	taken         uint64
	configVersion int // that its instructions have brought
	lock          *lock
	usedIDs       map[[2]string]bool
	waiting       []protocol.Transaction // for a cycle's verdict
	credited      bool                   // whether the present block has freed any funds, other than by a cycle
	answers       []answer               // those that the present block must have given
	reservations  map[protocol.Hash]protocol.Request
	stages        map[protocol.Hash]reservation.Stage
}

// An answer is whether the model applied a ledger transaction.
type answer struct {
	protocol.Transaction
	applied bool
}

// A sheet is all that can be read at one moment.
type sheet struct {
	accounts [assets][firms]balance
	cycle    uint64
}

type balance struct{ total, reserved, locked int64 }

func (b *balance) unreserved() int64 { return b.total - b.reserved }
func (b *balance) available() int64  { return b.unreserved() - b.locked }

func (s *sheet) at(a protocol.Account) *balance { return &s.accounts[a.Asset()][a.Member()] }

type lock struct {
	digest  protocol.Hash
	cycle   uint64
	granted bool
}

func newBooks(c *checker, g protocol.Group) *books {
	return &books{
		checker: c, ledger: g, history: []sheet{{}}, usedIDs: map[[2]string]bool{},
		reservations: map[protocol.Hash]protocol.Request{}, stages: map[protocol.Hash]reservation.Stage{},
	}
}

// follow applies a block to the model, and holds the ledger against it.
func (b *books) follow(entries []machine.Entry) {
	issued, spoilt := b.instructions[b.ledger], false
	cycle := b.cycle
	for _, e := range entries {
		if e.Claim.Kind == 0 {
			spoilt = spoilt || !b.rows(e.Items)
		} else if b.cycle > cycle && b.Net.EndsBlocksAtCommits() {
			continue
		} else if b.taken < uint64(len(issued)) && e.Claim == issued[b.taken].Claim {
			b.taken++
			b.instruction(stepsOf(e.Items))
		}
	}
	b.payFunded()
	b.history = append(b.history, b.sheet)
	b.compareAnswers(b.replicas[b.ledger].ledger)
	b.compare(b.replicas[b.ledger].ledger)
	b.compareJournal()
}

// rows carries out new ledger transactions, and reports whether none was forged. A forged one ends the
// block for members' entries.
func (b *books) rows(items [][]byte) bool {
	good := true
	for _, item := range items {
		o, err := wire.Parse(item, protocol.ReadTransaction)
		switch {
		case err != nil || b.usedIDs[[2]string{o.From, o.ID}]:
		case b.transactions[string(item)] && o.Ledger == b.ledger && b.knows(o, b.signedBy[string(item)]):
			b.transaction(o)
		default:
			good = false
		}
	}
	return good
}

// knows reports whether the ledger's configuration version has a ledger transaction's accounts, and the key that signed it.
func (b *books) knows(o protocol.Transaction, signer string) bool {
	l := &b.laws[b.configVersion]
	return l.key(o.From) == signer && !slices.ContainsFunc(o.Postings, func(p protocol.Posting) bool { return !l.has(b.Account(p.Member, p.Asset)) })
}

// try returns the books as a ledger transaction would leave them, and says whether it is good and whether a lock is in its way.
func (b *books) try(o protocol.Transaction) (after sheet, supply [assets]int64, ok, blocked bool) {
	after = b.sheet
	supply = b.supply
	ok = true
	for _, p := range o.Postings {
		account, amount := b.Account(p.Member, p.Asset), int64(p.Amount)
		switch o.Kind {
		case protocol.Mint:
			ok = ok && amount <= math.MaxInt64-supply[account.Asset()] && !b.laws[b.configVersion].delisted[account.Asset()]
			supply[account.Asset()] += amount
			after.at(account).total += amount
		case protocol.Burn:
			ok = ok && amount <= after.at(account).unreserved()
			blocked = blocked || amount > after.at(account).available()
			supply[account.Asset()] -= amount
			after.at(account).total -= amount
		case protocol.Transfer:
			from := after.at(b.Account(o.From, p.Asset))
			ok = ok && amount <= from.unreserved() && !b.laws[b.configVersion].suspended[b.Account(o.From, p.Asset).Member()]
			blocked = blocked || amount > from.available()
			from.total -= amount
			after.at(account).total += amount
		}
	}
	return after, supply, ok, blocked
}

func (b *books) transaction(o protocol.Transaction) {
	b.usedIDs[[2]string{o.From, o.ID}] = true
	after, supply, ok, blocked := b.try(o)
	if ok && blocked {
		b.note("transaction waits", o.ID)
		b.waiting = append(b.waiting, o)
		return
	}
	if ok {
		b.sheet = after
		b.supply = supply
		b.credited = b.credited || o.Kind != protocol.Burn
		b.recordTransaction(o)
	}
	b.answers = append(b.answers, answer{Transaction: o, applied: ok})
}

// compareAnswers checks that the ledger has answered what the model decided in this block, and nothing that still waits.
func (b *books) compareAnswers(l *ledger.Ledger) {
	for _, want := range b.answers {
		if got, answered := l.Answer(&want.Transaction); !answered || want.applied != (got.Reason == protocol.OK) {
			b.fail(conservation, "transaction %s on %s is answered with %q", want.ID, b.ledger, got.Reason)
		}
	}
	b.answers = nil
	for _, o := range b.waiting {
		if got, answered := l.Answer(&o); answered || !l.Waiting(&o) {
			b.fail(lockHolds, "transaction %s on %s should wait for a lock, and is answered with %q", o.ID, b.ledger, got.Reason)
		}
	}
}

// retryWaiting tries again the ledger transactions that waited for a verdict.
func (b *books) retryWaiting() {
	waiting := b.waiting
	b.waiting = nil
	for _, o := range waiting {
		b.transaction(o)
	}
}

// payFunded carries out the waiting ledger transactions that the block's credits have covered.
func (b *books) payFunded() {
	for pass := 0; pass < ledger.FundedPasses && b.credited && b.replicas[b.ledger].ledger.Network().EndsWaitsEarly(); pass++ {
		b.credited = false
		b.waiting = slices.DeleteFunc(b.waiting, func(o protocol.Transaction) bool {
			_, _, ok, blocked := b.try(o)
			if ok && !blocked {
				b.transaction(o)
			}
			return ok && !blocked
		})
	}
	b.credited = false
}

// dropReplaced forgets the waiting ledger transactions whose keys have been replaced.
func (b *books) dropReplaced() {
	b.waiting = slices.DeleteFunc(b.waiting, func(o protocol.Transaction) bool {
		replaced := !b.knows(o, b.signedBy[string(o.Append(nil))])
		b.usedIDs[[2]string{o.From, o.ID}] = !replaced
		return replaced
	})
}

func (b *books) instruction(steps []protocol.Step) {
	aborted := false
	for _, step := range steps {
		switch step := step.(type) {
		case protocol.Amendment:
			b.configVersion++
			b.dropReplaced()
		case protocol.Lock:
			step.Part = b.staged.whole(step.Part)
			b.hold(step)
		case protocol.Reserve:
			q, digest := step.Request, b.Net.ReservationDigest(&step.Request)
			b.stages[digest] = reservation.Refused
			if account := b.at(b.Account(q.Member, q.Asset)); account.available() >= int64(q.Amount) {
				account.reserved += int64(q.Amount)
				b.reservations[digest] = q
				b.stages[digest] = reservation.Held
				b.shared.reservedBy[digest] = b.recordEvent(workload.Reserve, q.Member, q.Asset, q.Amount, q.Beneficiary)
			} else if account.unreserved() >= int64(q.Amount) {
				b.note("reservation waits", q.ID)
				delete(b.stages, digest) // The council must ask again, unless it is barred by then.
			}
		case protocol.Certificate:
			ofCycle := b.lock != nil && b.lock.digest == step.Digest
			b.recordCertificate(step)
			b.obey(step)
			if ofCycle && step.Verdict == protocol.Commit {
				b.retryWaiting()
			}
			aborted = aborted || ofCycle && step.Verdict == protocol.Abort
		}
	}
	if aborted {
		b.retryWaiting()
	}
}

func (b *books) hold(step protocol.Lock) {
	if b.lock != nil {
		b.fail(cycleOrder, "%s is asked for a second lock", b.ledger)
		return
	}
	b.lock = &lock{digest: b.Net.ProposalDigest(&step.Proposal), cycle: step.Proposal.Cycle, granted: true}
	model := b.cycles[b.lock.cycle-1]
	for _, a := range accountsOf(b.ledger) {
		if least, seen := model.least[a]; !seen || b.at(a).available() < least {
			model.least[a] = b.at(a).available()
		}
	}
	for _, leg := range step.Part.Legs {
		b.lock.granted = b.lock.granted && b.at(leg.Account).available() >= -leg.Amount
	}
	for _, cover := range step.Part.Cover {
		b.at(cover.Account).locked = min(cover.Amount, b.at(cover.Account).available())
	}
	for _, leg := range step.Part.Legs {
		if b.lock.granted {
			b.at(leg.Account).locked = max(b.at(leg.Account).locked, -leg.Amount)
		}
	}
}

func (b *books) obey(c protocol.Certificate) {
	if q, ok := b.reservations[c.Digest]; ok {
		delete(b.reservations, c.Digest)
		from, amount := b.at(b.Account(q.Member, q.Asset)), int64(q.Amount)
		from.reserved -= amount
		b.credited = true
		b.note("reservation ended by "+c.Verdict.String(), q.ID)
		b.stages[c.Digest] = reservation.Released
		if c.Verdict == protocol.Commit {
			b.stages[c.Digest] = reservation.Drawn
			from.total -= amount
			b.at(b.Account(q.Beneficiary, q.Asset)).total += amount
		}
		return
	}
	if b.lock == nil || b.lock.digest != c.Digest {
		b.fail(oneCertificate, "%s gets a certificate for %.4x, which awaits none", b.ledger, c.Digest)
		return
	}
	for _, a := range accountsOf(b.ledger) {
		b.at(a).locked = 0
		if c.Verdict == protocol.Commit {
			b.at(a).total += b.cycles[b.lock.cycle-1].settled.at(a).Int64()
		}
	}
	if c.Verdict == protocol.Commit {
		b.cycle++
		if b.cycle != b.lock.cycle {
			b.fail(cycleOrder, "%s is told to commit cycle %d in place of %d", b.ledger, b.lock.cycle, b.cycle)
		}
	}
	b.lock = nil
}

// positions reads a member's positions into a row of balances, all that is held counting as locked.
func positions(l *ledger.Ledger, m protocol.Member, version uint64) (row [assets]balance, cycle uint64, ok bool) {
	if int(m) >= len(l.Network().Members) {
		return row, 0, false
	}
	list, cycle, ok := l.Positions(m, version)
	for _, p := range list {
		row[p.Asset] = balance{total: p.Available + p.Locked, reserved: p.Reserved, locked: p.Locked}
	}
	return row, cycle, ok
}

func (s *sheet) row(m protocol.Member) (row [assets]balance) {
	for asset := range row {
		b := s.accounts[asset][m]
		row[asset] = balance{total: b.total, reserved: b.reserved, locked: b.reserved + b.locked}
	}
	return row
}

func (b *books) compare(l *ledger.Ledger) {
	if l.Settled() != b.cycle || l.Taken() != b.taken {
		b.fail(cycleOrder, "%s is at cycle %d and instruction %d, not %d and %d", b.ledger, l.Settled(), l.Taken(), b.cycle, b.taken)
	}
	var supply [assets]int64
	for m := range protocol.Member(firms) {
		got, _, _ := positions(l, m, l.Version())
		for asset, want := range b.row(m) {
			supply[asset] += got[asset].total
			switch {
			case got[asset].locked < want.locked:
				b.fail(lockHolds, "member %d has %d of asset %d locked, not %d", m, got[asset].locked, asset, want.locked)
			case got[asset] != want:
				b.fail(oneCertificate, "member %d has %+v of asset %d, but the certificates make it %+v", m, got[asset], asset, want)
			}
		}
	}
	if supply != b.supply {
		b.fail(conservation, "%s holds %v in all, but %v were issued", b.ledger, supply, b.supply)
	}
}

// compareJournal checks, when a block has committed a cycle, that a statement would end with the model's balances.
func (b *books) compareJournal() {
	if b.cycle == b.history[len(b.history)-2].cycle {
		return
	}
	for m := range protocol.Member(firms) {
		var got [assets]int64
		for _, held := range ledger.Balances(&b.replicas[b.ledger].main().records, m, b.cycle) {
			got[held.Asset] = held.Amount
		}
		for asset, want := range b.row(m) {
			if got[asset] != want.total {
				b.fail(conservation, "member %d's journal comes to %d of asset %d in cycle %d, not %d", m, got[asset], asset, b.cycle, want.total)
			}
		}
	}
}

// read checks that a replica shows a member exactly the cycles up to the one named.
func (c *checker) read(n *node, m protocol.Member, version, cycle uint64) {
	got, included, kept := positions(n.ledger, m, version)
	if !kept {
		return
	}
	c.Counts["read"]++
	if want := &c.books[n.id.Group()].history[version]; included != cycle || want.cycle != cycle || got != want.row(m) {
		c.fail(cycleOrder, "%s, asked for cycle %d, shows cycle %d with %v, not %v", n.id, cycle, included, got, want.row(m))
	}
}
