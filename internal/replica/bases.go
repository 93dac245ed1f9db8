package replica

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
)

// A base is the checkpoint that is taken at a day's end. It is kept for longer than the others, so that
// the group can attest it whenever an export asks. A short file beside it describes it. No node needs either.
const (
	keptBases  = 3
	noteSuffix = ".note"
)

// A dayEnd is the cycles that one block settled, or for a shard cut, if a day's last is among them. Otherwise it is zero.
type dayEnd struct{ after, last uint64 }

// lastCycle returns the last that the state machine has settled, or for a shard cut.
func (f *Follower[M, Out]) lastCycle() uint64 {
	if shard, ok := any(f.stateMachine).(interface{ Open() uint64 }); ok && f.unsettledDay() == 0 {
		return shard.Open() - 1
	}
	return f.settled()
}

// dayEnd is that of the last block. A checkpoint is due at once if it is not zero.
func (f *Follower[M, Out]) dayEnd() dayEnd {
	turned := f.unsettledDay() != f.since.unsettled || f.unsettledDay() == 0 && f.days().today != f.since.began.today
	if !turned || f.lastCycle() <= f.cycleBefore {
		return dayEnd{}
	}
	return dayEnd{after: f.cycleBefore, last: f.lastCycle()}
}

type baseNote struct {
	dayEnd
	auditlog.Base
}

func readBaseNote(r *wire.Reader) (n baseNote) {
	n.after = r.Uint()
	n.Base = auditlog.ReadBase(r)
	n.last = n.Cycle
	return n
}

func (c *checkpoints) basePath(last uint64) string {
	return filepath.Join(filepath.Dir(c.dir), "bases", fmt.Sprintf("%020d", last))
}

// keepBase saves a checkpoint as a base, if it is one. That comes before the checkpoint itself, so that a restart makes up for a crash.
func (c *checkpoints) keepBase(next checkpoint) error {
	if next.ends == (dayEnd{}) {
		return nil
	}
	head := auditlog.ReadHead(wire.NewReader(next.snapshot))
	base := auditlog.Base{Name: auditlog.Name{Group: c.self.Group, StateMachine: c.name}, Cycle: next.ends.last, Head: head, End: head, Height: next.height}
	parts, sum := next.parts(), sha256.New()
	for _, part := range parts {
		sum.Write(part)
		base.Size += uint64(len(part))
	}
	sum.Sum(base.Hash[:0])
	path := c.basePath(base.Cycle)
	if err := disk.MkdirAll(filepath.Dir(path)); err != nil {
		return err
	}
	if err := writeSealed(path, parts...); err != nil {
		return err
	}
	if err := writeSealed(path+noteSuffix, base.Append(wire.AppendUint(nil, next.ends.after))); err != nil {
		return err
	}
	files, err := c.baseFiles()
	notes := 0
	for _, file := range files {
		if strings.HasSuffix(file, noteSuffix) {
			notes++
		}
		if notes > keptBases {
			err = errors.Join(err, vfs.RemoveAll(strings.TrimSuffix(file, noteSuffix)), vfs.RemoveAll(file))
		}
	}
	return err
}

// baseFiles returns the paths of the bases and their notes, newest first.
func (c *checkpoints) baseFiles() (paths []string, _ error) {
	dir := filepath.Dir(c.basePath(0))
	files, err := vfs.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, file := range slices.Backward(files) {
		paths = append(paths, filepath.Join(dir, file.Name()))
	}
	return paths, err
}

// findBase returns the note of a cycle's base, or for zero of the latest. The note is zero if there is none.
func (c *checkpoints) findBase(cycle uint64) (baseNote, error) {
	files, err := c.baseFiles()
	for _, file := range files {
		if !strings.HasSuffix(file, noteSuffix) {
			continue
		}
		if n, err := loadSealed(file, c.self.Log, readBaseNote); err != nil || cycle == 0 || n.after < cycle && cycle <= n.last {
			return n, err
		}
	}
	return baseNote{}, err
}

// Base describes the base of the day that ends with a cycle, or for zero the latest, if this disk has it.
// For a shard, height is that of the council's base, and otherwise it is zero.
func (f *Follower[M, Out]) Base(ctx context.Context, cycle, height uint64) (_ auditlog.Base, found bool, _ error) {
	n, err := f.findBase(cycle)
	if err != nil || n.last == 0 || height != 0 && height < n.Height {
		return n.Base, false, err
	}
	if cycle != 0 {
		n.Cycle = cycle
	}
	if height == 0 {
		return n.Base, n.Cycle == n.last, nil
	}
	if err := f.recorded.Await(ctx, height); err != nil {
		return n.Base, false, err
	}
	n.Height = height
	err = Recall(ctx, ArchivePatience, f.History(), func(records machine.Records) { n.End = f.auditLog.In(records).HeadBy(height, n.Head) })
	return n.Base, err == nil, err
}

// BaseCheckpoint returns the checkpoint that [Follower.Base] describes, or nil.
func (c *checkpoints) BaseCheckpoint(cycle uint64) (auditlog.Name, []byte, error) {
	n, err := c.findBase(cycle)
	if err != nil || n.last == 0 {
		return n.Name, nil, err
	}
	data, err := readSealed(c.basePath(n.last), c.self.Log)
	return n.Name, data, err
}
