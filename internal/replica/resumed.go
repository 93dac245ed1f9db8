package replica

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"path/filepath"

	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/replica/consensus"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
	"korvane.example/korvane/protocol"
)

// recoveryMarker, and then an epoch, is the name of a folder. It says that the data folder's history goes on from that epoch's recovery.
const recoveryMarker = "recovery-"

// findRecovery returns the epoch of the recovery from which the folder's history goes on, or 0. It marks a new folder with the group's latest.
func (f *DataFolder) findRecovery() (marked uint32, _ error) {
	c := f.config
	latest := c.Network.Roster().Recovered(c.ID.Group())
	marked, err := markedRecovery(c.DataDir)
	if err != nil || marked == latest {
		return marked, cmp.Or(err, markRecovery(c.DataDir, marked))
	}
	_, used, err := f.survey()
	switch until, listed := c.HoldsSeat(); {
	case err != nil:
		return 0, err
	case marked > latest:
		return 0, fmt.Errorf("%s goes on from the recovery in epoch %d, which the genesis file lacks: bring that up to date with korvane roster --save", c.DataDir, marked)
	case !used && marked == 0:
		return latest, markRecovery(c.DataDir, latest)
	case listed && until == 0:
		return 0, fmt.Errorf("%s is from before its group's recovery in epoch %d: keep it, and give this node an empty folder", c.DataDir, latest)
	}
	return marked, nil // Its node is retired, and is about to say so, or the folder is only being read.
}

// markRecovery puts a file in the marker, since some backups drop empty folders.
func markRecovery(dataDir string, epoch uint32) error {
	path := filepath.Join(dataDir, fmt.Sprint(recoveryMarker, epoch), "keep")
	if epoch == 0 {
		return nil
	}
	if _, err := vfs.Stat(path); err == nil {
		return nil
	}
	return cmp.Or(disk.MkdirAll(filepath.Dir(path)), disk.WriteFile(path, nil))
}

func markedRecovery(dataDir string) (epoch uint32, _ error) {
	entries, err := vfs.ReadDir(dataDir)
	for _, e := range entries {
		_, _ = fmt.Sscanf(e.Name(), recoveryMarker+"%d", &epoch) // Any other name leaves it alone.
	}
	return epoch, err
}

// GapSince returns a recovery of a process's group that came after its folder was in use, and has given up history, if only some that this folder has. It is nil if there is none.
func GapSince(c *config.Node) (*protocol.Recovery, error) {
	marked, err := markedRecovery(c.DataDir)
	for _, h := range c.Network.HandoversAfter(marked) {
		if r := h.Recovery; r != nil && r.Group == c.ID.Group() && (r.HasGap() || logEnd(c, marked).Height > r.Kept.Height) {
			return r, err
		}
	}
	return nil, err
}

// A resumedLog is a group's log since its last recovery, if it has had one. To the consensus that is a new log, which
// counts its heights and epochs from the start. To everything else they go on from the recovery's.
type resumedLog struct {
	*consensus.Log
	height uint64
	epoch  uint32
	own    ownBatches
}

// openResumed opens the log that began with an epoch. The configuration is that of the group's first log.
func (r *Registrar) openResumed(epoch uint32, c consensus.Config) (_ *resumedLog, err error) {
	l := &resumedLog{epoch: epoch}
	if recovery := r.Net().RecoveryIn(epoch); recovery != nil {
		first := c
		l.height = recovery.Height
		c.Chain = fmt.Sprint(c.Chain, "-", epoch)
		c.Validators = r.validators(epoch)
		c.Handover = func(later uint32, entry []byte) ([]ed25519.PublicKey, bool) {
			return first.Handover(epoch+later, entry)
		}
		c.VotedTwice = func(node int, later uint64, proof []byte) { first.VotedTwice(node, l.height+later, proof) }
		c.SignedIn = func(later uint32, entry []byte) bool { return first.SignedIn(epoch+later, entry) }
	}
	l.Log, err = consensus.Open(c)
	return l, err
}

// inner returns the consensus's number for a height, which is 0 for any up to the recovery's.
func (l *resumedLog) inner(height uint64) uint64 { return max(height, l.height) - l.height }

func (l *resumedLog) outer(err error) error {
	if pruned, ok := errors.AsType[consensus.PrunedError](err); ok {
		return consensus.PrunedError{Base: pruned.Base + l.height}
	}
	return err
}

func (l *resumedLog) precedes(height uint64) bool { return l.height > 0 && height <= l.height }

func (l *resumedLog) Read(ctx context.Context, height uint64) (consensus.Block, error) {
	if l.precedes(height) {
		return consensus.Block{}, consensus.PrunedError{Base: l.Status().Base}
	}
	b, err := l.Log.Read(ctx, l.inner(height))
	b.Height += l.height
	b.Epoch += l.epoch
	return b, l.outer(err)
}

func (l *resumedLog) Hash(height uint64) (protocol.Hash, error) {
	if l.precedes(height) {
		return protocol.Hash{}, consensus.PrunedError{Base: l.Status().Base}
	}
	hash, err := l.Log.Hash(l.inner(height))
	return hash, l.outer(err)
}

// compare reports whether the log ends before a mark's block, or is known to have another there.
func (l *resumedLog) compare(m protocol.Mark) (short, differs bool) {
	return m.Height > l.Height(), l.Differs(l.inner(m.Height), m.Hash)
}

func (l *resumedLog) Status() consensus.Status {
	s := l.Log.Status()
	s.Height += l.height
	s.Base += l.height
	return s
}

func (l *resumedLog) CaughtUp(ctx context.Context) (uint64, error) {
	height, err := l.Log.CaughtUp(ctx)
	return height + l.height, err
}

func (l *resumedLog) Proposed() (uint64, bool) {
	height, imminent := l.Log.Proposed()
	return height + l.height, imminent
}

func (l *resumedLog) Epochs() (ordered, deciding uint32) {
	ordered, deciding = l.Log.Epochs()
	return ordered + l.epoch, deciding + l.epoch
}

func (l *resumedLog) Backfill(height uint64) {
	if !l.precedes(height) {
		l.Log.Backfill(l.inner(height))
	}
}

func (l *resumedLog) Height() uint64        { return l.Log.Height() + l.height }
func (l *resumedLog) Prune(below uint64)    { l.Log.Prune(l.inner(below)) }
func (l *resumedLog) Applied(height uint64) { l.Log.Applied(l.inner(height)) }
func (l *resumedLog) Blame(height uint64, maker, bytes int) {
	l.Log.Blame(l.inner(height), maker, bytes)
}
