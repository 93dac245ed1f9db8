package ledger

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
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
	Pledge
	Release
)

// An Entry is what one cause did to one member's accounts.
type Entry struct {
	Cycle        uint64
	Height       uint64 // of the block that applied it
	Cause        Cause
	ID           string // of the transaction or the reservation
	Counterparty string // in a transfer, or the other party to a reservation
	Changes      []Amount
	// FirstMS, unless zero, says that it was applied first by replicas that were then lost. See [Time.Or].
	FirstMS int64
}

// An Amount is a balance in one asset, or a change to it.
type Amount struct {
	Asset  protocol.Asset
	Amount int64
	// Pledged is the part of a balance that is reserved as margin or guarantee, or the change to that.
	Pledged int64
}

func (a Amount) append(b []byte) []byte {
	return wire.AppendInt(wire.AppendInt(wire.AppendUint(b, a.Asset), a.Amount), a.Pledged)
}

func readAmounts(r *wire.Reader) []Amount {
	return wire.List(r, 3, func(r *wire.Reader) Amount {
		return Amount{
			Asset:   protocol.Asset(r.Uint32()),
			Amount:  r.Int(),
			Pledged: r.Int(),
		}
	})
}

// A journal writes each member's entries to the records, for statements, in the order in which they were
// applied. A cycle's entries are those up to the end of the block that commits it. None of it is in a snapshot.
type journal struct {
	filed   atomic.Uint64              // the last cycle whose entries are complete
	unfiled *movement                  // the legs of the cycle after it, once that is committed
	early   map[protocol.Member]bool   // whose legs of those are written already
	steps   map[protocol.Member]uint64 // how many entries that cycle has, where known
}

func balancesKey(cycle uint64, m protocol.Member) []byte {
	return wire.AppendUint(cycleKey(keyBalances, cycle), m)
}

// membersKey is for how many members there were when a cycle was filed.
func membersKey(cycle uint64) []byte { return cycleKey(keyBalances, cycle) }

func entryKey(cycle uint64, m protocol.Member, step uint64) []byte {
	return wire.AppendUint(wire.AppendUint(cycleKey(keyEntry, cycle), m), step)
}

// note writes the entry of a ledger transaction or a reservation. If the same block has already
// committed a cycle, the member's legs go first, since they may have paid for it.
func (l *Ledger) note(m protocol.Member, e Entry) {
	l.awaitTime()
	if j := &l.journal; j.unfiled != nil && !j.early[m] {
		l.writeLegs(m)
		if j.early == nil {
			j.early = map[protocol.Member]bool{}
		}
		j.early[m] = true
	}
	l.write(m, e)
}

// writeLegs writes a member's entries for the commit in the last block.
func (l *Ledger) writeLegs(m protocol.Member) {
	for legs := range slices.Chunk(l.journal.unfiled.of(m), protocol.MaxPostings) {
		changes := make([]Amount, len(legs))
		for i, leg := range legs {
			changes[i] = Amount{Asset: leg.Account.Asset(), Amount: leg.Amount}
		}
		l.write(m, Entry{Cause: Settlement, Changes: changes})
	}
}

// write adds an entry of the last block to the cycle that is under way.
func (l *Ledger) write(m protocol.Member, e Entry) {
	j := &l.journal
	cycle := j.filed.Load() + 1
	step, known := j.steps[m]
	for !known { // There may be some from before a restore.
		if _, taken := l.records.Get(entryKey(cycle, m, step)); !taken {
			break
		}
		step++
	}
	value := wire.AppendUint(make([]byte, 0, 40+8*len(e.Changes)), l.version)
	value = wire.AppendBytes(wire.AppendBytes(append(value, byte(e.Cause)), e.ID), e.Counterparty)
	value = wire.AppendList(value, e.Changes, Amount.append)
	if ms := l.replay.appliedMS; ms != 0 {
		value = wire.AppendInt(value, ms)
	}
	l.records.Put(entryKey(cycle, m, step), value)
	if j.steps == nil {
		j.steps = map[protocol.Member]uint64{}
	}
	j.steps[m] = step + 1
}

// noteTransaction writes the entries of a ledger transaction that was carried out: one for each run of postings to one member.
func (l *Ledger) noteTransaction(o *protocol.Transaction) {
	cause := [...]Cause{protocol.Mint: Deposit, protocol.Burn: Withdrawal, protocol.Transfer: Transfer}[o.Kind]
	for rest := o.Postings; len(rest) > 0; {
		name := rest[0].Member
		var gains, losses []Amount
		for ; len(rest) > 0 && rest[0].Member == name; rest = rest[1:] {
			asset, _ := l.net.Asset(rest[0].Asset)
			gains = append(gains, Amount{Asset: asset, Amount: int64(rest[0].Amount)})
			losses = append(losses, Amount{Asset: asset, Amount: -int64(rest[0].Amount)})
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
	l.note(holder, Entry{Cause: Draw, ID: r.id, Counterparty: l.net.MemberName(r.beneficiary), Changes: []Amount{{Asset: asset, Amount: -r.amount, Pledged: -r.amount}}})
	l.note(r.beneficiary, Entry{Cause: Draw, ID: r.id, Counterparty: l.net.MemberName(holder), Changes: []Amount{{Asset: asset, Amount: r.amount}}})
}

// notePledge writes the entry of a reservation that was made or released. The member's total stays the same.
func (l *Ledger) notePledge(cause Cause, r reservation, by int64) {
	changes := []Amount{{Asset: r.account.Asset(), Pledged: by}}
	l.note(r.account.Member(), Entry{Cause: cause, ID: r.id, Counterparty: l.net.MemberName(r.beneficiary), Changes: changes})
}

// File posts a cycle that the last block committed, and completes its journal. Members wait for the
// commit and not for this, so call it once they have been told. It may run while others
// read the ledger. If it is not called, the next block or snapshot does the same first.
func (l *Ledger) File() {
	j := &l.journal
	if j.filed.Load() == l.settled {
		return
	}
	l.postAll()
	if l.isTooOld(l.settled - min(l.settled, balanceCycles-1)) { // So may be the last turn of a member who is yet to be admitted.
		l.records.Put(membersKey(l.settled), wire.AppendUint(nil, len(l.portfolios)))
	}
	for m := range protocol.Member(len(l.portfolios)) {
		if !j.early[m] {
			l.writeLegs(m)
		}
		if h, turn := l.portfolio(m), lastBalanced(l.settled, m); turn == l.settled && len(h.totals) > 0 || l.isTooOld(turn) {
			l.records.Put(balancesKey(l.settled, m), wire.AppendList(nil, h.balances(), Amount.append))
		}
	}
	j.resume(l.settled)
}

func (j *journal) resume(filed uint64) {
	j.unfiled = nil
	j.early = nil
	j.steps = nil
	j.filed.Store(filed)
}

// Filed returns the last cycle whose journal can be read. It may be called at any time.
func (l *Ledger) Filed() uint64 { return l.journal.filed.Load() }

// isTooOld reports whether the cycle of a turn may be archived by tomorrow, when a statement opens with the balances
// of the cycle that has just settled. That happens only if cycles are long.
func (l *Ledger) isTooOld(turn uint64) bool {
	return l.net.Day(max(turn, 1)) < l.net.EarliestTradeDate(l.net.Day(l.settled))
}

// lastBalanced returns the last cycle up to this one in which it was the member's turn, or 0.
func lastBalanced(cycle uint64, m protocol.Member) uint64 {
	return cycle - min(cycle, (cycle+uint64(m))%balanceCycles)
}

func (h *portfolio) balances() []Amount {
	list := make([]Amount, 0, len(h.totals))
	for _, asset := range slices.Sorted(maps.Keys(h.totals)) {
		list = append(list, Amount{Asset: asset, Amount: h.totals[asset], Pledged: h.reserved[asset]})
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
		e, ok := entryAt(records, m, next)
		next.Step++
		if ok {
			entries = append(entries, e)
			changes += len(e.Changes)
		} else {
			next = Place{Cycle: next.Cycle + 1}
		}
	}
	return entries, next
}

func entryAt(records machine.Records, m protocol.Member, at Place) (Entry, bool) {
	return machine.Lookup(records, entryKey(at.Cycle, m, at.Step), func(r *wire.Reader) Entry {
		e := Entry{
			Cycle:        at.Cycle,
			Height:       r.Uint(),
			Cause:        Cause(r.Byte()),
			ID:           r.Text(),
			Counterparty: r.Text(),
			Changes:      readAmounts(r),
		}
		if r.Len() > 0 {
			e.FirstMS = r.Int()
		}
		return e
	})
}

// Credits is [Entries] for the deposits, transfers and draws that a member has received. It goes on into the cycle after the last, as far as a
// version that the ledger has reached. It reports whether the page has ended before that.
func Credits(records machine.Records, m protocol.Member, from Place, last, version uint64) (credits []Entry, next Place, more bool) {
	next = from
	for changes, steps := 0, 0; changes < pageChanges && steps < pageSteps; steps++ {
		e, ok := entryAt(records, m, next)
		switch {
		case next.Cycle > last && (!ok || e.Height > version || e.Cause == Settlement): // A cycle's legs are written some time after their block.
			return credits, next, false
		case !ok:
			next = Place{Cycle: next.Cycle + 1}
			continue
		case e.Cause != Settlement && len(e.Changes) > 0 && e.Changes[0].Amount > 0:
			credits = append(credits, e)
		}
		changes += len(e.Changes)
		next.Step++
	}
	return credits, next, true
}

// Balances returns what a member held after a cycle that is filed, from a ledger's records.
func Balances(records machine.Records, m protocol.Member, cycle uint64) []Amount {
	var held assetSums
	base := cycle
	balances, written := machine.Lookup(records, balancesKey(base, m), readAmounts)
	if !written {
		if members, counted := machine.Lookup(records, membersKey(cycle), (*wire.Reader).Uint); counted && uint64(m) >= members {
			return []Amount{}
		}
		base = lastBalanced(cycle, m)
		balances, _ = machine.Lookup(records, balancesKey(base, m), readAmounts)
	}
	held.add(balances)
	for at := (Place{Cycle: base + 1}); at.Cycle <= cycle; {
		var entries []Entry
		entries, at = Entries(records, m, at, cycle)
		for _, e := range entries {
			held.add(e.Changes)
		}
	}
	return held.balances()
}

// manyChanges is how many changes are worth a table with a place for every asset.
const manyChanges = 2048

type assetSum struct{ amount, pledged int64 }

// spareTables has tables of zeros. Making one costs more than most members' sums.
var spareTables = sync.Pool{New: func() any { return new([]assetSum) }}

// assetSums adds up one member's changes. The largest member has millions, for which a map is too slow.
type assetSums struct {
	few     []Amount
	byAsset []assetSum
}

func (s *assetSums) add(changes []Amount) {
	if s.byAsset == nil {
		s.few = append(s.few, changes...)
		if len(s.few) < manyChanges {
			return
		}
		changes = s.few
		s.few = nil
		s.byAsset = *spareTables.Get().(*[]assetSum)
	}
	for _, a := range changes {
		if size := int(a.Asset) + 1; size > len(s.byAsset) {
			s.byAsset = slices.Grow(s.byAsset, max(size, 2*len(s.byAsset))-len(s.byAsset))
			s.byAsset = s.byAsset[:cap(s.byAsset)]
		}
		s.byAsset[a.Asset].amount += a.Amount
		s.byAsset[a.Asset].pledged += a.Pledged
	}
}

// balances returns the accounts that are not empty, by asset. The sums must not be used again.
func (s *assetSums) balances() []Amount {
	list := []Amount{}
	for asset, sum := range s.byAsset {
		if sum.amount != 0 {
			list = append(list, Amount{Asset: protocol.Asset(asset), Amount: sum.amount, Pledged: sum.pledged})
		}
	}
	if table := s.byAsset; table != nil {
		clear(table)
		spareTables.Put(&table)
	}
	slices.SortFunc(s.few, func(a, b Amount) int { return cmp.Compare(a.Asset, b.Asset) })
	for _, a := range s.few {
		if len(list) == 0 || list[len(list)-1].Asset != a.Asset {
			list = append(list, Amount{Asset: a.Asset})
		}
		list[len(list)-1].Amount += a.Amount
		list[len(list)-1].Pledged += a.Pledged
	}
	return slices.DeleteFunc(list, func(a Amount) bool { return a.Amount == 0 })
}
