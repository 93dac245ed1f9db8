package audit

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/storage/archive"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/storage/daily"
	"korvane.example/korvane/protocol"
)

// days is how far the audit of one audit log has come among its closing states.
type days struct {
	// from is nil if the audit begins at the genesis. Otherwise start describes it, once the audit log is skimmed.
	from  *daily.ClosingFile
	start daily.Signed
	// earlier is nil unless the audit goes on from a result that has this audit log, and kept until it has passed the last closing state.
	earlier, kept *keptLog

	// all has the closing states after the start, of which so many have been passed.
	all    []closing
	passed int
	// contents are those of the last that was passed, or of the start.
	contents archive.Contents
	blobs    *daily.Blobs
	// log puts in the sum of added records what a node's audit log puts in its own.
	log *auditlog.Log

	// height and epoch are those of the last block.
	height uint64
	epoch  uint32
}

type closing struct {
	daily.Signed
	file daily.ClosingFile
}

// last describes the closing state at which a result is left. It is zero for the genesis.
func (d *days) last() daily.Signed {
	if len(d.all) == 0 {
		return d.start
	}
	return d.all[len(d.all)-1].Signed
}

// admit holds a block to the order that the reader of the parts cannot see across a closing state.
func (d *days) admit(b *auditlog.Block) error {
	if b.Height <= d.height && d.height > 0 || b.Epoch < d.epoch {
		return errors.New("the audit record is of an earlier block or roster than the closing state before it")
	}
	d.height = b.Height
	d.epoch = b.Epoch
	return nil
}

// skimClosings makes sure that the closing states which the audit will pass are whole, and signed.
func (r *replayedLog) skimClosings(ctx context.Context) error {
	r.days.all = nil
	for _, file := range r.files.Closings {
		if file.After <= r.after() || file.After > r.signedHead.Claim.Number || ctx.Err() != nil {
			continue
		}
		signed, err := file.Check(r.audit.genesis)
		if err != nil {
			return err
		}
		r.days.all = append(r.days.all, closing{Signed: signed, file: file})
	}
	return nil
}

// afterBlock holds the state machine against the closing state that follows a block, if one does.
func (r *replayedLog) afterBlock(p player, b *loaded, effective []machine.Entry, blobs []protocol.Hash) error {
	d := &r.days
	if d.passed == len(d.all) {
		return nil
	}
	d.log.Record(b.Height, b.Epoch, effective, blobs, b.Choice...)
	next := d.all[d.passed]
	if b.AuditRecord < next.Head.AuditRecords {
		return nil
	}
	if err := r.checkClosing(p, next); err != nil {
		return fmt.Errorf("the closing state of cycle %d: %w", next.Cycle, err)
	}
	d.passed++
	if d.passed < len(d.all) {
		r.records.added.reset()
		return nil
	}
	r.records.added = nil
	r.keep(p, b.mandates)
	return nil
}

func (r *replayedLog) checkClosing(p player, c closing) error {
	d := &r.days
	_, state, err := c.file.State(r.audit.genesis)
	switch {
	case err != nil:
		return err
	case c.Head != d.log.Head() || c.Height != d.height || c.Cycle != r.cycle-1:
		return errors.New("it is not of this place in the history")
	case !bytes.Equal(p.Snapshot(), state.Snapshot): // That may put records.
		return errors.New("it is not the state to which the history leads")
	}
	// The nodes cut their records into volumes by blocks that no audit log has, so only the records themselves can be compared.
	own, series := r.records.added, archive.Series(auditlog.Series(p))
	signed := own.another()
	added, extends, err := state.Contents.Since(d.contents, d.blobs.Volume)
	if err == nil {
		err = signed.read(&series, added, d.blobs.Volume)
	}
	if err == nil && !extends { // A recovery from the genesis has cut them all anew.
		added, _, err = d.contents.Since(archive.Contents{}, d.blobs.Volume)
		if err == nil {
			err = own.read(&series, added, d.blobs.Volume)
		}
	}
	if err == nil && (signed.total != own.total || !maps.Equal(signed.kept, own.kept)) {
		err = errors.New("its records are not those to which the history leads")
	}
	d.contents = state.Contents
	return err
}

// A recordSum stands for some records, in any order, and for the blobs that they keep. It adds up their hashes under a key
// that is drawn after the export was made, so nobody can have chosen other records with the same sum.
type recordSum struct {
	secret [32]byte
	total  [2]uint64
	kept   map[protocol.Hash]bool
	buffer []byte
}

func newRecordSum() *recordSum {
	return &recordSum{secret: config.NewSeed(), kept: map[protocol.Hash]bool{}}
}

// another returns an empty sum that can be compared with this one.
func (s *recordSum) another() *recordSum {
	return &recordSum{secret: s.secret, kept: map[protocol.Hash]bool{}}
}

func (s *recordSum) reset() { *s = *s.another() }

func (s *recordSum) put(key, value []byte) {
	s.buffer = binary.BigEndian.AppendUint32(append(s.buffer[:0], s.secret[:16]...), uint32(len(key)))
	s.buffer = append(append(s.buffer, key...), value...)
	sum := sha256.Sum256(s.buffer)
	s.total[0] += binary.BigEndian.Uint64(sum[:])
	s.total[1] += binary.BigEndian.Uint64(sum[8:])
}

func (s *recordSum) keep(blob protocol.Hash) { s.kept[blob] = true }

func (s *recordSum) read(series *archive.Series, days []archive.Day, fetch archive.Fetch) error {
	for _, day := range days {
		if err := series.Read(day, fetch, s.keep, s.put); err != nil {
			return err
		}
	}
	return nil
}

// summed are the records of an audit log that is only to be added up.
type summed struct {
	machine.Records
	sum *recordSum
}

func (s summed) Put(key, value []byte)   { s.sum.put(key, value) }
func (s summed) Keep(blob protocol.Hash) { s.sum.keep(blob) }

// ClosingStates says which of them an audit has held against the history.
type ClosingStates struct {
	Checked int `json:"checked"`
	// LastCycle is the last by which every state machine has one, checked now or begun at. It is zero if some have none.
	LastCycle uint64 `json:"last_cycle"`
}

func (a *Audit) closingStates() *ClosingStates {
	if !slices.ContainsFunc(a.replayedLogs, func(r *replayedLog) bool { return r.days.last().Height > 0 }) {
		return nil
	}
	c := &ClosingStates{LastCycle: a.replayedLogs[0].days.last().Cycle}
	for _, r := range a.replayedLogs {
		c.Checked += r.days.passed
		c.LastCycle = min(c.LastCycle, r.days.last().Cycle)
	}
	return c
}
