package audit

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"reflect"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/storage/archive"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/protocol"
)

// A result is all that one audit hands to the next. Its file is named by its hash, and names the others by theirs.
type result struct {
	genesis     protocol.Hash
	cycle, base uint64
	handovers   []byte
	logs        []keptEnd
}

// A keptEnd says where an audit log ended, and names its keptLog.
type keptEnd struct {
	end  auditlog.Place
	hash protocol.Hash
}

// A keptLog is a state machine, its records and the audit's books beside it, where an audit log ended.
type keptLog struct {
	cycle, attestations uint64
	days                []protocol.Date
	contents            []byte
	snapshot, books     []byte
	vetter              *vetter
}

// resultTitle names the shape of the books. A release that keeps others cannot go on from these.
func resultTitle() []byte {
	shape := sha256.New()
	for _, kept := range []any{result{}, keptLog{}, shardAudit{}, councilAudit{}, ledgerAudit{}} {
		codecOf(reflect.TypeOf(kept), shape)
	}
	return fmt.Appendf(nil, "korvane audit result 1 %x\n", shape.Sum(nil)[:8])
}

// KeepResult has the audit of a sound history leave its result in a folder, beside any that are there. The report gives its hash.
func (a *Audit) KeepResult(dir string) error {
	a.results = store(dir)
	return disk.MkdirAll(dir)
}

// GoOnFrom has the audit begin where an earlier one ended, whose result is in the folder of [Audit.KeepResult]. The hash must
// come from the auditor's own record of that audit: all else is checked against it. The days that it covers need not be there.
func (a *Audit) GoOnFrom(hash protocol.Hash) error {
	file, err := a.results.get(hash)
	if err != nil {
		return err
	}
	a.earlier = new(result)
	data, known := bytes.CutPrefix(file, resultTitle())
	if !known || readBooks(data, a.earlier) != nil {
		return fmt.Errorf("%s is no result that this release can go on from: audit from a base, or from the genesis", a.results.path(hash))
	}
	if a.earlier.genesis != a.genesis.ID {
		return fmt.Errorf("that result is of genesis %x, and not of %x", a.earlier.genesis[:], a.genesis.ID[:])
	}
	for i, r := range a.replayedLogs {
		r.start = a.earlier.logs[i].end
	}
	handovers, err := wire.Parse(a.earlier.handovers, protocol.ReadHandovers)
	a.start = Start{After: a.earlier.cycle, Result: hash, Base: a.earlier.base}
	if err := cmp.Or(err, a.genesis.Learn(handovers...), a.findDays(a.start.After)); err != nil {
		return err
	}
	if len(a.days) == 0 {
		return fmt.Errorf("that result ends with cycle %d, and %s has no later day", a.start.After, a.dir)
	}
	return nil
}

func restoreResult[Books any](r *replayedLog, m resumable, books *Books) error {
	a := r.audit
	data, err := a.results.get(a.earlier.logs[slices.Index(a.replayedLogs, r)].hash)
	var kept keptLog
	if err := cmp.Or(err, readBooks(data, &kept)); err != nil {
		return err
	}
	r.cycle = kept.cycle
	r.vetter = kept.vetter
	r.attestations = kept.attestations
	r.records.shelves.days = kept.days
	r.records.shelves.contents, err = wire.Parse(kept.contents, archive.ReadContents)
	if err := cmp.Or(err, r.records.index()); err != nil {
		return err
	}
	return cmp.Or(m.Restore(kept.snapshot), readBooks(kept.books, books))
}

// keep stores the audit log's part of the result.
func keep[Books any](r *replayedLog, m resumable, books *Books) error {
	kept := keptLog{cycle: r.cycle, attestations: r.attestations, vetter: r.vetter, snapshot: m.Snapshot(), books: appendBooks(nil, books)}
	r.records.flush() // A snapshot may put records.
	r.records.writing.Wait()
	kept.days = r.records.shelves.days
	kept.contents = r.records.shelves.contents.Append(nil)
	hashes, err := r.audit.results.put(appendBooks(nil, &kept))
	if err == nil {
		r.kept = hashes[0]
	}
	return err
}

// moveParts adds to each offset in the shard's report.
func (s *shardAudit) moveParts(by int64) {
	for i := range s.cycles {
		s.cycles[i] += by
	}
	s.open.offset += by
}

// keep stores the shard, with those parts of its report that the council has yet to settle.
func (s *shardAudit) keep() error {
	settled := min(int(s.audit.lastCycle()-s.audit.start.After), len(s.cycles)) // The council finds any that are missing.
	from := append(slices.Clip(s.cycles), s.open.offset)[settled]
	s.cycles = slices.Clone(s.cycles[settled:])
	s.governed = s.governed[settled:]
	s.moveParts(-from)
	s.unsettled = make([]byte, s.out.offset-from)
	if err := s.out.out.Flush(); err != nil {
		return err
	}
	if _, err := s.out.file.ReadAt(s.unsettled, from); err != nil {
		return err
	}
	return keep(s.replayedLog, s.Shard, s)
}

// keepResult completes the result of a sound history. It drops from the books whatever both sides have been compared on.
func (a *Audit) keepResult(c *councilAudit, ledgers []*ledgerAudit) (protocol.Hash, error) {
	agreed := min(len(ledgers[0].verdicts), len(ledgers[1].verdicts))
	var err error
	for _, l := range ledgers {
		g := l.name.Group
		answered := c.Received(g) - c.compared[g]
		c.compared[g] = c.Received(g)
		c.said[g] = c.said[g][answered:]
		c.heard[g] = nil
		l.said = l.said[answered:]
		l.heard = slices.DeleteFunc(l.heard, func(h hearing) bool { return h.number <= c.Issued(g) })
		for _, v := range l.verdicts[:agreed] {
			delete(l.offered, v.Digest)
		}
		l.verdicts = l.verdicts[agreed:]
		err = cmp.Or(err, keep(l.replayedLog, l.Ledger, l))
	}
	if err := cmp.Or(err, keep(c.replayedLog, c.Council, c)); err != nil {
		return protocol.Hash{}, err
	}
	all := result{genesis: a.genesis.ID, cycle: a.lastCycle(), base: a.start.Base}
	epoch := uint32(0)
	for _, r := range a.replayedLogs {
		all.logs = append(all.logs, keptEnd{end: r.end, hash: r.kept})
		epoch = max(epoch, r.signedHead.Epoch)
	}
	all.handovers = wire.AppendList(nil, a.genesis.HandoversAfter(0)[:epoch], protocol.Handover.Append)
	hashes, err := a.results.put(appendBooks(resultTitle(), &all))
	if err != nil {
		return protocol.Hash{}, err
	}
	return hashes[0], nil
}
