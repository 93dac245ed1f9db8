package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/storage/daily"
	"korvane.example/korvane/protocol"
)

// A stretch of an audit log has its signatures checked by one core, in one go.
const (
	stretchBytes        = 512 << 10
	stretchAuditRecords = 256
)

// A replayedLog is one audit log under audit.
type replayedLog struct {
	// earlier has the ends that the audit log must extend.
	earlier    []*earlierEnd
	signedHead protocol.Attestation
	salvage    *auditlog.Salvage
	audit      *Audit
	name       auditlog.Name
	files      daily.Log
	size       int64
	records    *scratch
	// stretchesAhead is how many stretches may have their signatures checked before the state machine needs them.
	stretchesAhead int
	// vetter is nil unless it is a shard's. The other state machines verify members' signatures themselves.
	vetter *vetter
	days   days

	auditRecord, cycle uint64 // how far the audit has come
	finished           bool   // whether the state machine has been given all of it
	attestations       uint64
	finding            *Finding
}

func (r *replayedLog) path() string { return filepath.Join(r.audit.dir, r.name.File()) }

// note keeps the earliest finding.
func (r *replayedLog) note(f *Finding) {
	f.File = r.name.File()
	if r.finding == nil || f.AuditRecord < r.finding.AuditRecord {
		r.finding = f
	}
}

// errBlocked ends the audit of an audit log that needs another, in which something is wrong.
var errBlocked = errors.New("another audit log is at fault")

func (r *replayedLog) fail(err error) {
	if err != nil && !errors.Is(err, errBlocked) {
		r.blame(Finding{AuditRecord: r.auditRecord, Cycle: r.cycle}, err)
	}
}

// blame notes an error as a finding. One that is the host's, or says that only a later release can judge the history, ends the audit instead.
func (r *replayedLog) blame(f Finding, err error) {
	if _, host := errors.AsType[*fs.PathError](err); host {
		r.audit.fail(err)
	}
	if errors.Is(err, protocol.ErrUnknownVersion) {
		r.audit.fail(fmt.Errorf("%s: %w", r.name.File(), err))
	}
	f.What = err.Error()
	r.note(&f)
}

// read gives each block to more, until that has had enough. It returns the audit record that it has reached.
func (r *replayedLog) read(ctx context.Context, more func(*auditlog.Block) bool) (auditRecord uint64, err error) {
	return r.walk(ctx, func(blocks *auditlog.Reader) error {
		b, err := blocks.Next()
		if err == nil && !more(b) {
			return io.EOF
		}
		return err
	})
}

// walk opens the file, and calls step until that returns io.EOF. It returns the audit record that it has reached.
func (r *replayedLog) walk(ctx context.Context, step func(*auditlog.Reader) error) (auditRecord uint64, err error) {
	blocks, err := r.files.Open(r.audit.genesis, r.days.start.Head)
	if err != nil {
		return 0, err
	}
	defer blocks.Close()
	r.signedHead = blocks.SignedHead
	r.salvage = blocks.Salvage
	for ctx.Err() == nil {
		if err := step(blocks.Reader); err == io.EOF {
			return 0, nil
		} else if err != nil {
			return min(blocks.AuditRecords()+1, blocks.SignedHead.Claim.Number), err
		}
	}
	return 0, ctx.Err()
}

func (r *replayedLog) skim(ctx context.Context) {
	if err := r.readStart(); err != nil {
		r.blame(Finding{}, err)
	} else if auditRecord, err := r.walk(ctx, func(blocks *auditlog.Reader) error { return skim(r.audit.genesis, blocks, r.earlier...) }); err != nil {
		r.blame(Finding{AuditRecord: auditRecord}, err)
	} else if err := r.skimClosings(ctx); err != nil {
		r.blame(Finding{}, err)
	}
}

// checkSigners refuses a signed head that retired keys could have signed, unless the running group has it. It must follow the skim of
// every audit log, so that it goes by the latest roster that the genesis or any part of the export has.
func (r *replayedLog) checkSigners(ctx context.Context) {
	if r.finding == nil {
		r.checkStartSigners()
	}
	if r.finding != nil || r.audit.loss.is(r.name.Group) {
		return
	}
	if r.salvage != nil {
		r.checkSalvage()
	} else if err := r.audit.genesis.VerifyCurrent(r.signedHead); err != nil {
		if err = r.confirm(ctx, err); err != nil {
			r.note(&Finding{What: fmt.Sprintf("its signed head is of epoch %d, and %v; export it again", r.signedHead.Epoch, err)})
		}
	}
}

// confirm returns what is left of the doubt about a signed head. After one failure the audit fails, so it asks no more.
func (r *replayedLog) confirm(ctx context.Context, doubt error) error {
	a := r.audit
	if a.Confirm == nil || a.unconfirmed.Load() || !errors.Is(doubt, protocol.ErrRetiredSigners) {
		return doubt
	}
	var shard *uint32
	if i := slices.Index(auditlog.Names(a.genesis, r.name.Group), r.name); i > 0 {
		shard = new(uint32(i - 1))
	}
	if err := a.Confirm(ctx, r.signedHead.Claim, shard); err != nil {
		a.unconfirmed.Store(true)
		return fmt.Errorf("%w, and the network does not confirm it (%w)", doubt, err)
	}
	return nil
}

// A player is a state machine under audit, with the books that are kept beside it.
type player interface {
	machine.Reader
	machine.Dated
	Network() *protocol.Network
	Snapshot() []byte
	Restore(snapshot []byte) error
	// books returns a pointer to the struct that has them, and keptBooks to one that has what a result is to keep of them.
	books() any
	keptBooks() any
	// takeUp is called once the state machine and any books are as at the closing state at which the audit begins.
	takeUp() error
	// play applies a block, and checks what comes of it.
	play(b *loaded) error
}

// A loaded block has had its signatures checked.
type loaded struct {
	*auditlog.Block
	checked machine.Loaded
	entries []machine.Entry // those of checked
	err     error

	// A vetter sets these.
	configVersion *protocol.Network
	cuts          []cut
	mandates      protocol.Hash           // the vetter's, after the block
	batches       [][]protocol.Obligation // by entry
}

type stretch struct {
	blocks []*loaded
	bytes  int
	ready  chan struct{}
}

// run plays the whole audit log. Signatures are most of the work, so other cores check them ahead.
func (r *replayedLog) run(ctx context.Context, p player) {
	ctx, stop := context.WithCancel(ctx)
	ahead := make(chan *stretch, r.stretchesAhead)
	var unread error
	go func() {
		defer close(ahead)
		unread = r.readAhead(ctx, p, ahead)
	}()
	err := guarded(func() error { return r.playAll(p, ahead) })
	stop()
	for range ahead {
	}
	if err == nil {
		err = unread
	}
	r.finished = err == nil
	r.fail(err)
}

func (r *replayedLog) readAhead(ctx context.Context, p player, ahead chan<- *stretch) (err error) {
	defer machine.CatchUnknown(&err)
	s := new(stretch)
	send := func() {
		full := s
		s = new(stretch)
		full.ready = make(chan struct{})
		go func() {
			r.audit.cores <- struct{}{}
			r.load(p, full.blocks)
			<-r.audit.cores
			close(full.ready)
		}()
		ahead <- full
	}
	_, err = r.read(ctx, func(b *auditlog.Block) bool {
		next := &loaded{Block: b}
		if r.vetter != nil {
			r.vetter.foresee(next)
		}
		s.blocks = append(s.blocks, next)
		s.bytes += b.Size
		if s.bytes >= stretchBytes || len(s.blocks) == stretchAuditRecords {
			send()
		}
		return true
	})
	send()
	return err
}

func (r *replayedLog) load(p player, blocks []*loaded) {
	var attestations []protocol.Attestation
	for _, b := range blocks {
		attestations = append(attestations, b.Attestations()...)
	}
	net := r.audit.genesis.Primed(attestations)
	for _, b := range blocks {
		b.checked, b.err = b.Load(net, r.name.Group, p.Reads)
		b.entries = b.checked.Entries
		if b.err == nil && len(b.entries) != b.Len() {
			b.err = errors.New("an entry lacks a quorum's signatures, or does not belong on this audit log")
		}
	}
	if r.vetter != nil {
		r.vetter.vet(blocks)
	}
}

func (r *replayedLog) playAll(p player, ahead <-chan *stretch) error {
	for s := range ahead {
		<-s.ready
		for _, b := range s.blocks {
			r.auditRecord = b.AuditRecord
			if b.err != nil {
				return b.err
			}
			if err := machine.Unwanted(p, b.entries); err != nil {
				return fmt.Errorf("the history holds junk: %w", err)
			}
			if err := r.days.admit(b.Block); err != nil {
				return err
			}
			if err := p.play(b); err != nil {
				return err
			}
			effective, blobs := b.checked.Effective()
			if !b.HoldsOnly(effective, blobs) {
				return errors.New("the history holds junk: an entry, a row or a blob that had no effect")
			}
			if !bytes.Equal(b.Choice, machine.ChoiceOf(p)) {
				return errors.New("the history holds junk: a choice of exclusions that no attempt made")
			}
			for _, e := range b.entries {
				if len(e.Shares) > 0 {
					r.attestations++
				}
			}
			if err := r.afterBlock(p, b, effective, blobs); err != nil {
				return err
			}
		}
		r.audit.Done.Add(int64(s.bytes))
	}
	return nil
}

// blocked carries an error out of a state machine that has called back, and cannot be answered.
type blocked struct{ error }

func (r *replayedLog) hear(s protocol.Claim) hearing {
	return hearing{gist: gistOf(s), number: s.Number, auditRecord: r.auditRecord, cycle: r.cycle}
}
