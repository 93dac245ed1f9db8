package ledger

import (
	"maps"
	"slices"
	"sync/atomic"

	"korvane.example/korvane/internal/machine"
	"korvane.example/korvane/internal/wire"
	"korvane.example/korvane/protocol"
)

const (
	// balanceCycles is how often each member's balances are written down in full. Members
	// take turns. Any other cycle's balances are the last of those and the entries since.
	balanceCycles = 64
	// A page ends when it has so many changes, or so many records have been looked for.
	// With protocol.MaxPostings, the most in one entry, these are part of the protocol.
	pageChanges = 3 * protocol.MaxPostings
	pageSteps   = 8192
)

// A Cause says why a member's balances changed.
type Cause uint8

// The causes, numbered as in the API.
const (
	Deposit Cause = iota + 1
	Withdrawal
	Transfer
	Draw
	Settlement
)

// An Entry is what one cause did to one member's accounts.
type Entry struct {
	Cycle        uint64
	Cause        Cause
	ID           string // of the order or the reservation
	Counterparty string // in a transfer or a draw
	Changes      []Amount
}

// An Amount is a balance in one asset, or a change to it.
type Amount struct {
	Asset  protocol.Asset
	Amount int64
}

func (a Amount) append(b []byte) []byte { return wire.AppendInt(wire.AppendUint(b, a.Asset), a.Amount) }

func readAmounts(r *wire.Reader) []Amount {
	return wire.List(r, 2, func(r *wire.Reader) Amount { return Amount{protocol.Asset(r.Uint32()), r.Int()} })
}

// A journal writes each member's entries to the records, for statements. A cycle's entries
// are those up to the end of the block that commits it. None of it is in a snapshot.
type journal struct {
	filed   atomic.Uint64              // the last cycle whose entries are complete
	unfiled spread                     // the legs of the cycle after it, once that is committed
	steps   map[protocol.Member]uint64 // how many entries that cycle has, where known
}

func balancesKey(cycle uint64, m protocol.Member) []byte {
	return wire.AppendUint(cycleKey(keyBalances, cycle), m)
}

func entryKey(cycle uint64, m protocol.Member, step uint64) []byte {
	return wire.AppendUint(wire.AppendUint(cycleKey(keyEntry, cycle), m), step)
}

// note writes an entry of the cycle that is under way.
func (l *Ledger) note(m protocol.Member, e Entry) {
	j := &l.journal
	cycle := j.filed.Load() + 1
	step, known := j.steps[m]
	for !known { // There may be some from before a restore.
		if _, taken := l.records.Get(entryKey(cycle, m, step)); !taken {
			break
		}
		step++
	}
	value := wire.AppendBytes(wire.AppendBytes(append(make([]byte, 0, 32+8*len(e.Changes)), byte(e.Cause)), e.ID), e.Counterparty)
	l.records.Put(entryKey(cycle, m, step), wire.AppendList(value, e.Changes, Amount.append))
	if j.steps == nil {
		j.steps = map[protocol.Member]uint64{}
	}
	j.steps[m] = step + 1
}

// noteOrder writes the entries of an order that was carried out: one for each run of postings to one member.
func (l *Ledger) noteOrder(o *protocol.Order) {
	cause := [...]Cause{protocol.Mint: Deposit, protocol.Burn: Withdrawal, protocol.Transfer: Transfer}[o.Kind]
	for rest := o.Postings; len(rest) > 0; {
		name := rest[0].Member
		var gains, losses []Amount
		for ; len(rest) > 0 && rest[0].Member == name; rest = rest[1:] {
			asset, _ := l.net.Asset(rest[0].Asset)
			gains, losses = append(gains, Amount{asset, int64(rest[0].Amount)}), append(losses, Amount{asset, -int64(rest[0].Amount)})
		}
		member, _ := l.net.Member(name)
		switch cause {
		case Withdrawal:
			gains = losses
		case Transfer:
			payer, _ := l.net.Member(o.From)
			l.note(payer, Entry{Cause: cause, ID: o.ID, Counterparty: name, Changes: losses})
		}
		l.note(member, Entry{Cause: cause, ID: o.ID, Counterparty: o.From, Changes: gains})
	}
}

func (l *Ledger) noteDraw(r reservation) {
	holder, asset := r.account.Member(), r.account.Asset()
	l.note(holder, Entry{Cause: Draw, ID: r.id, Counterparty: l.net.MemberName(r.beneficiary), Changes: []Amount{{asset, -r.amount}}})
	l.note(r.beneficiary, Entry{Cause: Draw, ID: r.id, Counterparty: l.net.MemberName(holder), Changes: []Amount{{asset, r.amount}}})
}

// File completes the journal of a cycle that the last block committed. Members wait for the
// commit and not for this, so call it once they have been told. It may run while others
// read the ledger. If it is not called, the next block or snapshot does the same first.
func (l *Ledger) File() {
	j := &l.journal
	if j.filed.Load() == l.settled {
		return
	}
	var changes []Amount
	for m := range protocol.Member(len(l.portfolios)) {
		for legs := range slices.Chunk(j.unfiled.of(m), protocol.MaxPostings) {
			changes = changes[:0]
			for _, leg := range legs {
				changes = append(changes, Amount{leg.Account.Asset(), leg.Amount})
			}
			l.note(m, Entry{Cause: Settlement, Changes: changes})
		}
		if totals := l.portfolios[m].totals; lastBalanced(l.settled, m) == l.settled && len(totals) > 0 {
			l.records.Put(balancesKey(l.settled, m), wire.AppendList(nil, totals.sorted(), Amount.append))
		}
	}
	j.resume(l.settled)
}

func (j *journal) resume(filed uint64) {
	j.unfiled, j.steps = nil, nil
	j.filed.Store(filed)
}

// Filed returns the last cycle whose journal can be read. It may be called at any time.
func (l *Ledger) Filed() uint64 { return l.journal.filed.Load() }

// lastBalanced returns the last cycle up to this one in which it was the member's turn, or 0.
func lastBalanced(cycle uint64, m protocol.Member) uint64 {
	return cycle - min(cycle, (cycle+uint64(m))%balanceCycles)
}

func (m amounts) sorted() []Amount {
	list := make([]Amount, 0, len(m))
	for _, asset := range slices.Sorted(maps.Keys(m)) {
		list = append(list, Amount{asset, m[asset]})
	}
	return list
}

// A Place is where an entry is among a member's.
type Place struct{ Cycle, Step uint64 }

// Entries returns a page of a member's entries from a ledger's records, and where to go on.
// The last cycle must be filed.
func Entries(records machine.Records, m protocol.Member, from Place, last uint64) (entries []Entry, next Place) {
	next = from
	for changes, steps := 0, 0; next.Cycle <= last && changes < pageChanges && steps < pageSteps; steps++ {
		e, ok := machine.Lookup(records, entryKey(next.Cycle, m, next.Step), func(r *wire.Reader) Entry {
			return Entry{next.Cycle, Cause(r.Byte()), r.Text(), r.Text(), readAmounts(r)}
		})
		if next.Step++; ok {
			entries, changes = append(entries, e), changes+len(e.Changes)
		} else {
			next = Place{Cycle: next.Cycle + 1}
		}
	}
	return entries, next
}

// Balances returns what a member held after a cycle that is filed, from a ledger's records.
func Balances(records machine.Records, m protocol.Member, cycle uint64) []Amount {
	var totals amounts
	book := func(list []Amount) {
		for _, a := range list {
			totals.add(a.Asset, a.Amount)
		}
	}
	base := lastBalanced(cycle, m)
	balances, _ := machine.Lookup(records, balancesKey(base, m), readAmounts)
	book(balances)
	for at := (Place{Cycle: base + 1}); at.Cycle <= cycle; {
		var entries []Entry
		entries, at = Entries(records, m, at, cycle)
		for _, e := range entries {
			book(e.Changes)
		}
	}
	return totals.sorted()
}
