package recovery

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/consensus"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/protocol"
)

// The head that covers a confirmation is that of a block, and audit logs have no blocks. So a salvage also writes the end of the log.
// A plan holds that against the signed heads, and a rehearsal holds the audit logs against it.

func blocksFile(g protocol.Group) string { return g.String() + ".blocks" }

// writeBlocks writes the longest run of blocks that the disks have up to a height.
func writeBlocks(path string, w *replica.Workshop, last uint64) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	first := last + 1
	for first > 1 && w.EncodedBlock(first-1) != nil {
		first--
	}
	out := bufio.NewWriterSize(file, 1<<20)
	for height := first; height <= last; height++ {
		_ = auditlog.WriteChunk(out, w.EncodedBlock(height)) // Flush has the error.
	}
	return errors.Join(out.Flush(), file.Close())
}

// logBegan returns the height and the epoch of the group's last recovery up to a height, or zeros.
func (s source) logBegan(upTo uint64) (height uint64, epoch uint32) {
	for _, h := range s.net.HandoversAfter(0) {
		if r := h.Recovery; r != nil && r.Group == s.group && r.Height <= upTo {
			height = r.Height
			epoch = h.Attestation.Epoch + 1
		}
	}
	return height, epoch
}

// blocks yields the salvaged blocks up to a height, each of which follows from the last. An export of running nodes has none.
func (s source) blocks(upTo uint64) iter.Seq2[consensus.Link, error] {
	return func(yield func(consensus.Link, error) bool) {
		file, err := os.Open(filepath.Join(s.dir, blocksFile(s.group)))
		if err != nil {
			if !errors.Is(err, fs.ErrNotExist) {
				yield(consensus.Link{}, err)
			}
			return
		}
		defer file.Close()
		height, epoch := s.logBegan(upTo)
		var last consensus.Link
		for from := bufio.NewReader(file); ; {
			if _, err := from.Peek(1); err == io.EOF {
				return
			}
			data, _ := auditlog.ReadChunk(from) // What is cut short is no block.
			link, err := consensus.ParseLink(data)
			link.Height += height
			link.Epoch += epoch
			if err != nil || last.Height > 0 && link.Parent != last.Hash {
				yield(link, s.contradicted(fmt.Errorf("%s is damaged after block %d", blocksFile(s.group), last.Height)))
				return
			}
			if link.Height > upTo || !yield(link, nil) {
				return
			}
			last = link
		}
	}
}

func (s source) contradicted(cause error) error {
	return fmt.Errorf("%w: export another disk, or remove %s and plan with a gap", cause, blocksFile(s.group))
}

// proves reports whether the history up to a height is bound to every signed block that it reaches. It has settled so many cycles.
func (s source) proves(ctx context.Context, height uint64, signed []protocol.Mark, settled uint64) (bool, error) {
	bound, err := s.boundUpTo(ctx, height, signed, settled)
	if err != nil {
		return false, err
	}
	for link, err := range s.blocks(height) {
		if err != nil {
			return false, err
		}
		if slices.ContainsFunc(signed, func(m protocol.Mark) bool {
			return m.Kind == protocol.BlockMark && m.Height == link.Height && m.Hash != link.Hash
		}) {
			return false, s.contradicted(fmt.Errorf("%s is not the history for which a quorum signed at block %d", blocksFile(s.group), link.Height))
		}
		if link.Height == bound+1 {
			bound++
		}
	}
	return !slices.ContainsFunc(signed, func(m protocol.Mark) bool {
		return m.Kind == protocol.BlockMark && bound < m.Height && m.Height <= height
	}), nil
}

// boundUpTo returns the height up to which the audit logs need no blocks. A signed head binds the council's or a ledger's, and a commit binds the shards' up to its cut.
func (s source) boundUpTo(ctx context.Context, height uint64, signed []protocol.Mark, settled uint64) (bound uint64, err error) {
	for _, m := range signed {
		if m.Kind == protocol.AuditMark && m.Height <= height {
			bound = max(bound, m.Height)
		}
	}
	if s.group == protocol.Council {
		cuts := func(a protocol.Attestation) bool { return a.Claim.Kind == protocol.Cut && a.Claim.Number >= settled }
		before, known := s.beforeCut(settled)
		early := func(b *auditlog.Block) bool { return b.Height <= before+1 }
		_, err = s.read(ctx, auditlog.Council, reading{early: early, upTo: bound}, func(_ *auditlog.Reader, b *auditlog.Block) error {
			if b != nil && slices.ContainsFunc(b.Attestations(), cuts) {
				bound = min(bound, b.Height-1)
			}
			return nil
		})
		if settled == 0 || !known {
			bound = 0
		}
	}
	began, _ := s.logBegan(height)
	if r := slices.IndexFunc(s.net.Recoveries(), func(r protocol.Recovery) bool { return r.Group == s.group && r.Height == began }); err == nil && bound < began {
		earlier := s.net.Recoveries()[r]
		if _, hash, err := s.upTo(ctx, earlier.Kept.Height, nil); err != nil || hash == earlier.History {
			return began, err
		}
	}
	return bound, err
}

// beforeCut returns a height at which a cycle had not been cut, and reports whether the export has the council's audit log from there on.
func (s source) beforeCut(cycle uint64) (height uint64, known bool) {
	shard, _ := s.log(auditlog.Shard(0)) // It has been read.
	for _, file := range slices.Backward(shard.Closings) {
		if c, err := file.Signed(s.net); err == nil && c.Cycle < cycle {
			height = c.Height
			break
		}
	}
	return height, s.heightBefore(auditlog.Council) <= height
}

// A logReader gives a state machine the salvaged blocks in the place of the audit records that they should lead to.
type logReader struct {
	next func() (consensus.Link, error, bool)
	head *consensus.Block // has been read, and not given yet
	// after is the height of the closing state at which the state machine began.
	after uint64
}

// upTo gives feed the next blocks up to a height, and reports whether it came to that very one. The audit record is of that block, or nil.
func (r *logReader) upTo(height uint64, record *auditlog.Block, feed func(consensus.Block) error) (reached bool, _ error) {
	for r != nil && !reached {
		if r.head == nil {
			link, err, more := r.next()
			if err != nil || !more {
				return false, err
			}
			r.head = &link.Block
		}
		b := *r.head
		if b.Height > height {
			break
		}
		r.head = nil
		if b.Height <= r.after {
			continue
		}
		reached = b.Height == height
		b.Maker = consensus.NoMaker
		// An export lacks the blobs of a long entry that had no effect. Those that had one are held against the group that sent them.
		b.Entries = slices.DeleteFunc(b.Entries, func(data []byte) bool {
			e, _ := machine.ParseEntry(data)
			return e.Stored != nil && (!reached || record == nil ||
				!slices.ContainsFunc(record.Attestations(), func(a protocol.Attestation) bool { return a.Claim == e.Claim }))
		})
		if err := feed(b); err != nil {
			return false, err
		}
	}
	return reached, nil
}
