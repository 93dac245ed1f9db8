package ledger

import (
	"fmt"

	"korvane.example/korvane/protocol"
)

// books are the accounts, and enough of their recent past that two replicas, or
// two ledgers, can be read as of the same moment.
//
// What a proposal locks is kept beside the accounts and not in them. So a lock only
// reads them, an abort does not touch them, and a commit is posted to them afterwards.
type books struct {
	version    uint64      // the last height applied
	settled    uint64      // the last cycle committed
	booked     uint64      // the legs of the cycles committed since the genesis or the last Restore
	portfolios []portfolio // by member; they lack what has yet to be posted
	posting    posting
	staged     stage
	held       holding // for the pending proposal
	supply     []int64 // by asset
	unreported unreported
	past       past
	// credited says that the present block has freed funds in some account, other than by a cycle.
	credited bool
}

// A portfolio is one member's accounts. What is reserved or held is part of the total.
type portfolio struct {
	totals, reserved amounts
}

// amounts has no zeros, and no pointers for the garbage collector to follow.
type amounts map[protocol.Asset]int64

// add returns the new amount.
func (m *amounts) add(asset protocol.Asset, by int64) int64 {
	sum := (*m)[asset] + by
	switch {
	case sum == 0:
		delete(*m, asset)
	case *m == nil:
		*m = amounts{asset: sum}
	default:
		(*m)[asset] = sum
	}
	return sum
}

// free is what an account has that is not reserved.
func (h *portfolio) free(asset protocol.Asset) int64 { return h.totals[asset] - h.reserved[asset] }

func newBooks(net *protocol.Network) books {
	return books{portfolios: make([]portfolio, len(net.Members)), supply: make([]int64, len(net.Securities)+1)}
}

// begin starts a block. The last commit must have been posted.
func (b *books) begin(version uint64) {
	b.posting = posting{}
	b.version = version
	b.credited = false
	b.past.begin(undo{version: version, settled: b.settled, held: b.held})
}

func (b *books) total(a protocol.Account) int64 {
	return b.free(a) + b.portfolios[a.Member()].reserved[a.Asset()]
}

// available is what an account has that is neither reserved nor locked by a cycle.
func (b *books) available(a protocol.Account) int64 { return b.free(a) - b.held.amount(a) }

// change edits an account for any cause but a cycle, and notes that for the council.
func (b *books) change(a protocol.Account, total, reserved int64) {
	h := &b.portfolios[a.Member()]
	h.totals.add(a.Asset(), total)
	r := h.reserved.add(a.Asset(), reserved)
	free := b.free(a)
	if r < 0 || free < b.held.amount(a) {
		panic(fmt.Sprintf("account %x would have %d, with %d reserved and %d locked", a, free+r, r, b.held.amount(a)))
	}
	b.credited = b.credited || total > reserved
	b.posting.mostAccounts++
	b.staged.watch(a, free)
	b.past.changed(a.Member(), change{version: b.version, asset: a.Asset(), total: total, reserved: reserved})
	b.unreported.add(a)
}

func (b *books) move(a protocol.Account, amount int64) { b.change(a, amount, 0) }

// issue adds to an account, and so to its asset's supply.
func (b *books) issue(a protocol.Account, amount int64) {
	b.move(a, amount)
	b.supply[a.Asset()] += amount
}

// hold replaces what is locked for a proposal.
func (b *books) hold(held holding) {
	b.past.replacing(b.held)
	b.held = held
}

// commit applies a cycle's legs, which the council knows. Nothing may be held.
func (b *books) commit(cycle uint64, legs movement) {
	b.beginPosting(legs)
	b.settled = cycle
	b.booked += uint64(legs.count)
	b.past.committed(legs)
}

// Version returns the last height applied.
func (b *books) Version() uint64 { return b.version }

// Settled returns the last cycle committed.
func (b *books) Settled() uint64 { return b.settled }

// effortPerLeg is about how many obligations the council nets in the time that a ledger takes to lock, book and file one leg.
const effortPerLeg = 2

// Effort implements machine.Settler. The block that commits a cycle is the ledger's last part in its finality.
func (b *books) Effort() (total uint64, finished bool) { return b.booked * effortPerLeg, true }

// Held returns the sum of what is locked for the pending proposal, over all assets.
func (b *books) Held() (sum int64) {
	for m := range protocol.Member(len(b.portfolios)) {
		for _, leg := range b.held.of(m) {
			sum += leg.Amount
		}
	}
	return sum
}
