package replica

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica/consensus"
	"korvane.example/korvane/internal/replica/heads"
	"korvane.example/korvane/protocol"
)

// auditLookPatience is how long the guard of the heads waits for an audit record, which may have to be repaired first.
const auditLookPatience = time.Second

// history is a node's log, and the audit log of its council or ledger, as the guard of the heads sees them.
type history struct {
	log       *resumedLog
	followers *Followers
	books     books         // fixed before the node runs; nil if no state machine settles cycles
	reading   chan struct{} // holds a token while an audit record is being read

	lastBlock, lastRecord heads.Mark
}

// books is a follower's audit log.
type books interface {
	// recordedUpTo returns the last block whose effects are in the audit log, and then how many audit records that has.
	recordedUpTo() (height, auditRecords uint64)
	// auditMark reads the mark of an audit record. The finding is Held if it could.
	auditMark(number uint64) (heads.Mark, heads.Finding)
}

// guardHeads has the node keep the other groups' signed heads, and go by those of its own.
func (n *Node) guardHeads(log *resumedLog) error {
	path := filepath.Join(n.Config.DataDir, "heads")
	file, data, err := openSlots(path, n.Log)
	if err != nil {
		return err
	}
	saved, err := parseSealed(path, data, heads.ReadSaved)
	if err != nil {
		return err
	}
	if err := n.loadRuns(log.Height()); err != nil {
		return err
	}
	n.forkedLog = log.Forked
	n.compare = log.compare
	n.history = &history{log: log, followers: n.Followers, reading: make(chan struct{}, 1)}
	n.heads = heads.New(heads.Config{
		Self: n.ID, Net: n.Net, Links: n.Links, Topic: TopicHeads, History: n.history, Starts: func() []protocol.Start { return n.runs.Load().starts },
		Sign: n.Attester.Sign, Hear: n.Registrar.hear, UntilCalm: n.untilCalm, Log: n.Log,
		Stop: log.Abstain, Changed: n.Registrar.wake,
		Save: file.save,
	}, saved)
	n.Monitor.Gauge("signed_head_height", "The last block whose signed head this node has left with another group.", func() float64 { return float64(n.heads.Kept()) })
	n.Go(n.heads.Run)
	n.Go(n.heads.Keep)
	n.Go(n.tellOfNewBlocks)
	n.Go(n.noteRunning)
	return nil
}

// Lack returns how this node's history falls short of its group's signed head, if it does. It is then not [Self.Ready].
func (s *Self) Lack() (heads.Lack, bool) {
	if s.heads == nil {
		return heads.Lack{}, false
	}
	lack, lacks := s.heads.Lack()
	lack.Forked = lack.Forked || lacks && s.forkedLog() // A fork that ends before the head will never reach it.
	return lack, lacks
}

// needsItsBlocks reports whether an authority has yet to hear from a ledger in this run. The council's audit log has
// no batches, so only a block can then show that acknowledged trades were lost.
func (s *Self) needsItsBlocks() bool {
	return s.Group == protocol.Council && s.heads != nil && !s.heads.Heard()
}

// awaitHeads is the part of the signing guard that asks the other groups. A node with a mirror goes by its source.
func (s *Self) awaitHeads(ctx context.Context) error {
	if s.heads == nil {
		return nil
	}
	return s.heads.Await(ctx)
}

// AwaitCovered returns once this node may confirm what the log has ordered up to a height: see [heads.Guard.Cover].
func (s *Self) AwaitCovered(ctx context.Context, height uint64) error {
	switch {
	case !s.Net().CoversConfirmations():
	case s.heads != nil:
		return s.heads.Cover(ctx, height)
	case s.mirror != nil:
		return s.mirror.Cover(ctx, height)
	}
	return nil
}

// AwaitCoveredUnchecked is AwaitCovered for some calls that no worker takes: see [heads.Guard.CoverUnchecked].
func (s *Self) AwaitCoveredUnchecked(ctx context.Context, height uint64) error {
	if s.heads == nil || !s.Net().CoversConfirmations() {
		return nil
	}
	return s.heads.CoverUnchecked(ctx, height)
}

// StartChecked reports whether this process knows that [Self.AwaitCovered] will not fail for want of a ledger's first answer.
func (s *Self) StartChecked() bool {
	switch {
	case !s.Net().CoversConfirmations():
	case s.heads != nil:
		return s.heads.StartChecked()
	case s.mirror != nil:
		return s.mirror.Counterfoil().Height > 0
	}
	return true
}

// Disown has this node tell another group that it is given up, until it has been recovered in some epoch or later. Zero undoes that.
func (s *Self) Disown(g protocol.Group, until uint32) {
	if s.heads != nil {
		s.heads.Disown(g, until)
	}
}

// Disowns reports whether that is in force.
func (s *Self) Disowns(g protocol.Group) bool { return s.heads != nil && s.heads.Disowns(g) }

// BlockHash returns that of a block, which vouches for all before it. It is not for a node with a mirror.
func (n *Node) BlockHash(height uint64) (protocol.Hash, error) { return n.history.log.Hash(height) }

// Progress implements [heads.History].
func (h *history) Progress() (height, applied uint64) {
	height, applied, _ = h.followers.Progress()
	return height, applied
}

// Tip implements [heads.History].
func (h *history) Tip(kind heads.Kind) (heads.Mark, bool) {
	at := heads.Mark{Kind: kind, Height: h.log.Height()}
	if kind == heads.AuditRecord && h.books != nil {
		_, at.Record = h.books.recordedUpTo()
	}
	mark, finding := h.look(at)
	return mark, finding == heads.Held
}

// Block implements [heads.History].
func (h *history) Block(height uint64) (heads.Mark, bool) {
	mark, finding := h.look(heads.Mark{Kind: heads.Block, Height: height})
	return mark, finding == heads.Held
}

// Find implements [heads.History].
func (h *history) Find(m heads.Mark) heads.Finding {
	if m.Height > h.log.Height() {
		return heads.Short
	}
	if m.Kind == heads.AuditRecord && h.books != nil {
		switch height, auditRecords := h.books.recordedUpTo(); {
		case height < m.Height:
			return heads.Pending
		case auditRecords < m.Record:
			return heads.Differs
		}
	}
	own, finding := h.look(m)
	if finding == heads.Held && own != m {
		return heads.Differs
	}
	if finding == heads.Forgotten && m.Kind == heads.Block {
		if _, differs := h.log.compare(m); differs {
			return heads.Differs
		}
	}
	return finding
}

// look returns this node's own mark in the place of another. It remembers the last of each kind, so an idle node reads no disk.
func (h *history) look(at heads.Mark) (own heads.Mark, finding heads.Finding) {
	last := &h.lastBlock
	if at.Kind == heads.AuditRecord {
		last = &h.lastRecord
	}
	switch {
	case at.Height == 0 || at.Kind == heads.AuditRecord && (at.Record == 0 || h.books == nil):
		return own, heads.Forgotten
	case at.Kind == heads.Block && at.Height == last.Height || at.Kind == heads.AuditRecord && at.Record == last.Record:
		return *last, heads.Held
	case at.Kind == heads.Block:
		own, finding = h.blockMark(at.Height)
	default:
		own, finding = h.auditMark(at.Record)
	}
	if finding == heads.Held && own.Height > last.Height {
		*last = own
	}
	return own, finding
}

func (h *history) blockMark(height uint64) (heads.Mark, heads.Finding) {
	hash, err := h.log.Hash(height)
	if _, pruned := errors.AsType[consensus.PrunedError](err); pruned {
		return heads.Mark{}, heads.Forgotten
	} else if err != nil {
		return heads.Mark{}, heads.Pending // The log repairs itself.
	}
	return heads.Mark{Kind: heads.Block, Height: height, Hash: hash}, heads.Held
}

func (h *history) auditMark(number uint64) (heads.Mark, heads.Finding) {
	select {
	case h.reading <- struct{}{}:
	default:
		return heads.Mark{}, heads.Pending
	}
	var mark heads.Mark
	read := make(chan heads.Finding, 1)
	go func() {
		var finding heads.Finding
		mark, finding = h.books.auditMark(number)
		<-h.reading
		read <- finding
	}()
	select {
	case finding := <-read:
		return mark, finding
	case <-time.After(auditLookPatience):
		return heads.Mark{}, heads.Pending
	}
}

func (f *Follower[M, Out]) recordedUpTo() (height, auditRecords uint64) {
	height = f.recorded.Load()
	return height, f.auditLog.Head().AuditRecords
}

func (f *Follower[M, Out]) auditMark(number uint64) (mark heads.Mark, finding heads.Finding) {
	if !f.restoring.TryRLock() {
		return mark, heads.Pending
	}
	defer f.restoring.RUnlock()
	if AtHand(f.records(), func(records machine.Records) {
		if head, height, ok := f.auditLog.In(records).At(number); ok {
			mark = heads.Mark{Kind: heads.AuditRecord, Height: height, Record: number, Hash: head.Chain}
			finding = heads.Held
		}
	}) != nil {
		return mark, heads.Forgotten
	}
	return mark, finding
}
