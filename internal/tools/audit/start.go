package audit

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/governance"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/storage/daily"
	"korvane.example/korvane/protocol"
)

// A Start says where an audit began. It is zero for the genesis.
type Start struct {
	// After is the last cycle that this audit has not looked at.
	After uint64 `json:"after_cycle"`
	// Result is that of the earlier audit from which it went on, if it did.
	Result protocol.Key `json:"result,omitzero"`
	// Base is the cycle of the base at which the first of those audits began, or zero if that began at the genesis.
	Base uint64 `json:"base_cycle,omitzero"`
}

// verdict says what a sound history has been shown to be, and no more.
func (s Start) verdict(last uint64) string {
	if s.After == 0 {
		return fmt.Sprintf("PASSED: the history is sound, from the genesis to the end of cycle %d.\n", last)
	}
	from := fmt.Sprintf("the base of cycle %d", s.Base)
	if s.Result != (protocol.Key{}) {
		if s.Base == 0 {
			from = "the genesis"
		}
		from = fmt.Sprintf("the result %x, of audits that began at %s", s.Result[:], from)
	}
	text := fmt.Sprintf("PASSED: cycles %d to %d follow from %s.\n", s.After+1, last, from)
	if last == s.After {
		text = fmt.Sprintf("PASSED: %s is what its groups signed. No cycle follows it here.\n", from)
	}
	if s.Base > 0 {
		text += fmt.Sprintf("NOT CHECKED: anything up to cycle %d. The base's balances, keys and open business are its groups' word. "+
			"Later obligations were put through the nodes' own rules again, and not through the audit's second books.\n", s.Base)
	}
	return text
}

// keepsBooks reports whether the audit has its own books of obligations. A base has nothing from which to open them that the state machines do not say.
func (a *Audit) keepsBooks() bool { return a.start.Base == 0 }

// A resumable player can begin elsewhere than at the genesis.
type resumable interface {
	machine.Dated
	Snapshot() []byte
	Restore(snapshot []byte) error
}

// begin brings a new state machine, its records and its books to where the audit starts. Open is then called, unless
// that is the genesis. It reports whether the audit log can be played.
func begin[Books any](r *replayedLog, m resumable, books *Books, open func(atBase bool) error) bool {
	a := r.audit
	if a.results != "" || a.start.After > 0 {
		on := &shelves{store: a.results, days: []protocol.Date{a.genesis.Day(1)}}
		if on.store == "" {
			on.store = store(r.records.dir)
		}
		r.records.shelve(on, m)
	}
	if a.start.After == 0 {
		return true
	}
	err := func() (err error) {
		defer catch(&err)
		defer machine.CatchUnknown(&err)
		if a.earlier != nil {
			err = restoreResult(r, m, books)
		} else {
			err = r.restoreBase(m)
		}
		if err != nil || r.finding != nil {
			return err
		}
		return open(a.earlier == nil)
	}()
	if err != nil {
		a.fail(fmt.Errorf("%s: %w", r.name.File(), err))
	}
	return err == nil && r.finding == nil
}

func (r *replayedLog) restoreBase(m resumable) error {
	on, path := r.records.shelves, r.audit.days[0].BaseFile(r.name)
	read := func(batches bool, take func(protocol.Hash, []byte) error) (daily.State, error) {
		file, err := os.Open(path)
		if err != nil {
			return daily.State{}, err
		}
		defer file.Close()
		return daily.ReadBase(file, r.base.Base, daily.Taker{Blob: func(hash protocol.Hash, blob []byte, isBatch bool) error {
			if isBatch != batches {
				return nil
			}
			return take(hash, blob)
		}})
	}
	state, err := read(false, func(_ protocol.Hash, blob []byte) error {
		_, err := on.store.put(blob)
		return err
	})
	switch {
	case errors.Is(err, fs.ErrNotExist) && !daily.Exists(path):
		r.noteIn(path, errMissing)
		return nil
	case errors.Is(err, daily.ErrDamaged):
		r.noteIn(path, err)
		return nil
	case err != nil:
		return err
	}
	on.contents = state.Contents
	on.days = []protocol.Date{protocol.Date(state.Contents.Today.Date)}
	r.start.Height = state.Height
	r.cycle = r.base.Cycle + 1
	err = r.records.index()
	if err == nil && r.vetter != nil {
		_, err = read(true, func(hash protocol.Hash, batch []byte) error {
			r.records.shelveBatch(hash, batch)
			return nil
		})
	}
	if err != nil {
		return err
	}
	return m.Restore(state.Snapshot)
}

// resume has the vetter go on from a copy of a state machine's governance.
func (v *vetter) resume(a *Audit, from *governance.StateMachine) {
	v.governance = governance.Read(a.genesis, wire.NewReader(from.Append(nil)))
	v.fromBase = !a.keepsBooks()
}

// openBooks writes what the council has yet to settle into the shard's report.
func (s *shardAudit) openBooks(atBase bool) error {
	s.vetter.resume(s.audit, s.Governance())
	if !atBase {
		s.moveParts(s.out.offset)
		s.out.write(s.unsettled)
		s.unsettled = nil
	}
	for s.cycle < s.Open() {
		if err := s.cut(protocol.Hash{}); err != nil {
			return err
		}
	}
	return nil
}

func (c *councilAudit) openBooks(atBase bool) error {
	c.own.resume(c.audit, c.Governance())
	if !atBase {
		return nil
	}
	c.commits = c.cycle - 1
	committed := c.Cycle(c.commits).Attempts
	c.previous = committed[len(committed)-1].Digest
	for _, a := range c.Cycle(c.cycle).Attempts {
		if a.Verdict == 0 {
			c.attempts[a.Digest] = &attempt{proposal: a.Proposal}
		}
	}
	for _, g := range protocol.Ledgers {
		c.compared[g] = c.Received(g)
		for number := c.Received(g) + 1; number <= c.Issued(g); number++ {
			instruction, _ := machine.Published(c.records, protocol.Slot{Kind: protocol.Instruction, Stream: uint16(g), Number: number})
			c.said[g] = append(c.said[g], gistOf(instruction.Claim))
		}
	}
	return nil
}

// openBooks copies a base into the ledger's second books. The council had taken so many of its receipts.
func (l *ledgerAudit) openBooks(atBase bool, received uint64) error {
	defer l.noteBalances(l.cycle - 1)
	if !atBase {
		return nil
	}
	if l.Replayed() > received {
		return errors.New("the base was taken in the middle of a recovery: audit from another")
	}
	for m := range protocol.Member(len(l.Network().Members)) {
		positions, _, _ := l.Positions(m, l.Version())
		for _, p := range positions {
			l.move(protocol.AccountOf(m, p.Asset), p.Available+p.Locked)
			l.supply[p.Asset] += p.Available + p.Locked
		}
	}
	open := l.Unfinished()
	for digest, legs := range open.Reservations {
		l.locks[digest] = lock{legs: legs}
		l.reserve(l.locks[digest], 1)
	}
	if l.Locked() {
		l.locks[l.Pending()] = lock{legs: open.Locked, cycle: l.cycle}
	}
	if l.Pending() != (protocol.Hash{}) {
		l.offered[l.Pending()] = l.Locked()
	}
	l.staged = stagedParts{root: l.Staged(), legs: open.Staged}
	l.waiting = open.Waiting
	for number := received + 1; number <= l.Taken(); number++ {
		receipt, _ := machine.Published(l.records, protocol.Slot{Kind: protocol.Receipt, Stream: uint16(l.name.Group), Number: number})
		l.said = append(l.said, gistOf(receipt.Claim))
	}
	return nil
}
