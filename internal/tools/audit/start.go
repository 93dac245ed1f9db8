package audit

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/governance"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/storage/archive"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/storage/daily"
	"korvane.example/korvane/protocol"
)

// A Start says where an audit began, if not at the genesis.
type Start struct {
	// AfterCycle is that of the council's closing state at which it began.
	AfterCycle uint64 `json:"after_cycle"`
	// Result is the file of the earlier audit from which it went on, if it did.
	Result string `json:"result,omitempty"`
	// Unchecked is nil if the first of those audits began at the genesis. Otherwise it is the cycle up to which no audit has looked.
	Unchecked *uint64 `json:"unchecked_up_to,omitempty"`
}

// verdict says what a sound history has been shown to be, and no more.
func (s *Start) verdict(last uint64) string {
	switch {
	case s == nil:
		return fmt.Sprintf("PASSED: the history is sound, from the genesis to the end of cycle %d.\n", last)
	case s.Unchecked == nil:
		return fmt.Sprintf("PASSED: the history is sound, from the genesis to the end of cycle %d.\nThis audit went on from the result %s, after cycle %d.\n", last, s.Result, s.AfterCycle)
	}
	text := fmt.Sprintf("PASSED: the history up to the end of cycle %d follows from the closing state of cycle %d.\n", last, *s.Unchecked)
	if s.Result != "" {
		text += fmt.Sprintf("This audit went on from the result %s, after cycle %d.\n", s.Result, s.AfterCycle)
	}
	return text + "NOT CHECKED: that closing state is its groups' word. All later signatures were verified and the nodes' rules were run again, " +
		"but the audit kept no second books, which only the genesis can open.\n"
}

func (a *Audit) start() *Start {
	if !slices.ContainsFunc(a.replayedLogs, func(r *replayedLog) bool { return r.days.from != nil }) {
		return nil
	}
	s := &Start{AfterCycle: a.replayedLogs[0].days.start.Cycle}
	if a.unbooked {
		s.Unchecked = new(s.AfterCycle)
		for _, r := range a.replayedLogs {
			*s.Unchecked = max(*s.Unchecked, r.days.start.Cycle)
		}
	}
	if a.results != nil && a.results.earlier != nil {
		s.Result = a.results.earlierPath
		s.Unchecked = a.results.earlier.unchecked
	}
	return s
}

// FromClosingState has the audit begin at each state machine's latest closing state, even if the export goes further back.
// It does nothing to an audit that goes on from a result.
func (a *Audit) FromClosingState() error {
	if a.results != nil && a.results.earlier != nil {
		return nil
	}
	for _, r := range a.replayedLogs {
		if len(r.files.Closings) == 0 {
			return fmt.Errorf("%s has no closing state of %s: export it with --daily, once a day has ended", a.dir, r.name.File())
		}
		if err := r.beginAt(&r.files.Closings[len(r.files.Closings)-1]); err != nil {
			return err
		}
	}
	a.unbooked = true
	return nil
}

// BeginsAtClosingState reports whether the audit is to take a closing state on its group's word, or an earlier one has.
func (a *Audit) BeginsAtClosingState() bool { return a.unbooked }

// beginAtFirst has the audit of an audit log begin as early as the export allows.
func (r *replayedLog) beginAtFirst() error {
	first := slices.IndexFunc(r.files.Closings, func(c daily.ClosingFile) bool { return r.files.PartsAfter(c.After) != nil })
	if first < 0 || r.files.PartsAfter(0) != nil {
		return r.beginAt(nil)
	}
	r.audit.unbooked = true
	return r.beginAt(&r.files.Closings[first])
}

func (r *replayedLog) beginAt(from *daily.ClosingFile) error {
	r.days.from = from
	r.audit.Size -= r.size
	r.size = 0
	for _, part := range r.files.PartsAfter(r.after()) {
		info, err := os.Stat(part.Path)
		if err != nil {
			return err
		}
		r.size += info.Size()
	}
	r.audit.Size += r.size
	return nil
}

// after returns how many audit records the audit passes over.
func (r *replayedLog) after() uint64 {
	if r.days.from == nil {
		return 0
	}
	return r.days.from.After
}

var errDivided = errors.New("only an audit from the genesis that leaves no result can be divided among hosts")

// checkUse refuses what cannot be done from where the audit begins.
func (a *Audit) checkUse() error {
	switch {
	case (a.unbooked || a.results != nil) && slices.ContainsFunc(a.shards, func(s *shardPart) bool { return s.reportPath != "" }):
		return errDivided
	case a.unbooked && a.listing != nil:
		return errors.New("an audit that began at a closing state keeps no books of its own, so it lists no balances")
	}
	return nil
}

// readStart reads the description of the closing state at which the audit begins.
func (r *replayedLog) readStart() (err error) {
	d := &r.days
	if d.from == nil {
		return nil
	}
	d.start, err = d.from.Signed(r.audit.genesis)
	if err == nil && d.earlier != nil && d.start.Digest() != d.earlier.digest() {
		err = fmt.Errorf("%s is not the closing state that the last audit checked", filepath.Base(d.from.Path))
	}
	return err
}

// checkStartSigners refuses to take retired keys' word for a closing state that no audit has checked.
func (r *replayedLog) checkStartSigners() {
	if d := &r.days; d.from != nil && d.earlier == nil {
		if err := r.audit.genesis.VerifyCurrent(d.start.Attestation); err != nil {
			r.note(&Finding{What: fmt.Sprintf("%s is of epoch %d, and %v; begin at a later closing state", filepath.Base(d.from.Path), d.start.Attestation.Epoch, err)})
		}
	}
}

// begin brings the council and the ledgers to where the audit starts. It reports whether they can be played.
func (a *Audit) begin(c *councilAudit, ledgers []*ledgerAudit) bool {
	var all sync.WaitGroup
	begun := make([]bool, len(ledgers)+1)
	all.Go(func() { begun[len(ledgers)] = c.begin(c.player()) })
	for i, l := range ledgers {
		all.Go(func() { begun[i] = l.begin(l.player()) })
	}
	all.Wait()
	if slices.Contains(begun, false) {
		return false
	}
	forgetCompared(c, ledgers)
	return true
}

// forgetCompared drops what the groups said to each other before both their starts. An earlier audit has compared that.
func forgetCompared(c *councilAudit, ledgers []*ledgerAudit) {
	agreed := min(len(ledgers[0].verdicts), len(ledgers[1].verdicts))
	for _, l := range ledgers {
		g := l.name.Group
		c.heard[g] = nil
		l.heard = slices.DeleteFunc(l.heard, func(h hearing) bool { return h.number <= c.Issued(g) })
		c.said[g].forget(l.Taken())
		l.said.forget(c.Received(g))
		for _, v := range l.verdicts[:agreed] {
			delete(l.offered, v.Digest)
		}
		l.verdicts = l.verdicts[agreed:]
		// One that the other ledger has yet to take is kept for as long as it keeps any other verdict.
		l.strays = slices.DeleteFunc(l.strays, func(v verdict) bool { return v.cycle <= min(ledgers[0].Settled(), ledgers[1].Settled()) })
	}
}

// begin brings a new state machine, its records and its books to where the audit starts. It reports whether the audit log can be played.
func (r *replayedLog) begin(p player) bool {
	err := guarded(func() error { return r.restore(p) })
	if err != nil && !errors.Is(err, errBlocked) {
		r.blame(Finding{}, fmt.Errorf("the closing state at which the audit begins: %w", err))
	}
	return err == nil
}

func (r *replayedLog) restore(p player) (err error) {
	d, s := &r.days, r.records
	d.blobs = r.files.Blobs()
	d.log = auditlog.New(r.name.StateMachine, nil)
	if d.from != nil {
		var state daily.State
		_, state, err = d.from.State(r.audit.genesis)
		if err != nil {
			return err
		}
		d.contents = state.Contents
		d.height = d.start.Height
		d.log.Restore(d.start.Head)
		r.cycle = d.start.Cycle + 1
		if err := s.openAt(state.Contents, auditlog.Series(p), d.blobs); err != nil {
			return err
		}
		if err := p.Restore(state.Snapshot); err != nil {
			return err
		}
		r.restoreBooks(p)
		if err := p.takeUp(); err != nil {
			return err
		}
	}
	if len(d.all) == 0 {
		d.kept = d.earlier
		if d.from != nil && d.earlier == nil {
			r.keep(p, protocol.Hash{})
		}
		return nil
	}
	s.added = newRecordSum()
	d.log = d.log.In(summed{sum: s.added})
	if r.audit.results.leaves() {
		s.fresh, err = archive.Open(filepath.Join(s.dir, "fresh"), s.failed)
		s.must(err)
		s.fresh.MemoryBytes = 4 * scratchBytes
	}
	return nil
}

// An opening has the records of the closing state at which an audit begins, as a node that was rebuilt from it would.
type opening struct {
	*archive.Archive
	blobs *daily.Blobs
	// last is the blob that was last read. A retried batch asks for many rows of the same.
	mu       sync.Mutex
	last     []byte
	lastHash protocol.Hash
}

func (s *scratch) openAt(contents archive.Contents, series archive.Series, blobs *daily.Blobs) error {
	records, err := archive.Open(filepath.Join(s.dir, "opening"), s.failed)
	s.must(err)
	records.Series = series
	s.opening = &opening{Archive: records, blobs: blobs}
	_, err = records.Load(contents, blobs.Volume, blobs.Volume)
	return err
}

func (o *opening) blob(hash protocol.Hash) (_ []byte, err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.last == nil || o.lastHash != hash {
		o.last, err = o.blobs.Kept(hash)
		o.lastHash = hash
	}
	return o.last, err
}

// resume has a vetter go on from a copy of a state machine's governance.
func (v *vetter) resume(genesis *protocol.Network, from *governance.StateMachine) {
	v.governance = governance.Read(genesis, wire.NewReader(from.Append(nil)))
}

func (s *shardAudit) books() any       { return s }
func (c *councilAudit) books() any     { return c }
func (l *ledgerAudit) books() any      { return l }
func (c *councilAudit) keptBooks() any { return c }
func (l *ledgerAudit) keptBooks() any  { return l }

// keptBooks leaves out the cycles that the next audit of the council will not need, and has the others' parts of the report.
func (s *shardAudit) keptBooks() any {
	kept := *s
	settled := min(s.audit.replayedLogs[0].days.last().Cycle-s.before, uint64(len(s.cycles)))
	from := append(slices.Clip(s.cycles), s.open.offset)[settled]
	kept.before += settled
	kept.cycles = slices.Clone(s.cycles[settled:])
	kept.governed = s.governed[min(settled, uint64(len(s.governed))):]
	kept.moveParts(-from)
	kept.unsettled = make([]byte, s.out.offset-from)
	s.records.must(s.out.out.Flush())
	_, err := s.out.file.ReadAt(kept.unsettled, from)
	s.records.must(err)
	return &kept
}

// moveParts adds to each offset in the shard's report.
func (s *shardAudit) moveParts(by int64) {
	for i := range s.cycles {
		s.cycles[i] += by
	}
	s.open.offset += by
}

func (s *shardAudit) takeUp() error {
	s.vetter.resume(s.audit.genesis, s.Governance())
	s.moveParts(s.out.offset)
	s.out.write(s.unsettled)
	s.unsettled = nil
	return nil
}

func (c *councilAudit) takeUp() error {
	c.own.resume(c.audit.genesis, c.Governance())
	return nil
}

func (l *ledgerAudit) takeUp() error {
	l.noteBalances(l.cycle - 1)
	return nil
}

// guarded runs a state machine, which crashes on what no honest quorum signs. Here that is a finding.
func guarded(run func() error) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case blocked:
			err = cause.error
		default:
			err = fmt.Errorf("no state machine can take this: %v", cause)
		}
	}()
	defer machine.CatchUnknown(&err)
	return run()
}
