package consensus

import (
	"encoding/binary"
	"errors"
	"os"

	"korvane.example/korvane/internal/storage/vfs"
)

// Scrub reads every block from the disk, and reports whether the log is whole there. A damaged block is written
// again if it is still in memory. Any other is fetched in the background, so a later call may succeed.
func (l *Log) Scrub() (whole bool) {
	whole = true
	base, top := l.store.span()
	for height := base; height <= top; height++ {
		if l.ctx.Err() != nil {
			return false
		}
		err := l.store.mend(height)
		if errors.Is(err, errDamaged) {
			l.reportDamage(height)
		}
		whole = whole && err == nil
	}
	return whole && !l.store.hasGap() && !l.Short()
}

// mend checks a block's copy on the disk, and replaces a damaged one from memory. If it cannot, the copy in memory stays, since it may be the last.
func (s *store) mend(height uint64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	seg := s.holder(height)
	if seg == nil {
		return nil // It has just been pruned.
	}
	_, err := s.read(seg, height)
	b, ok := s.remembered(height)
	if !errors.Is(err, errDamaged) || !ok {
		return err
	}
	s.log.Warn("a stored block is damaged, and will be written again", "height", height)
	return s.rewrite(seg, b)
}

func (s *store) rewrite(seg *segment, b stored) error {
	f, err := vfs.OpenFile(s.path(seg.first), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	data := seal(nil, binary.BigEndian.AppendUint64(nil, b.Height), b.record)
	return errors.Join(writeSynced(f, data, seg.offsets[b.Height-seg.first]), f.Close())
}
